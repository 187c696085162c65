"""Shapes that limit a projection, or choose a region of a population."""

from __future__ import annotations

from dataclasses import KW_ONLY, dataclass

from numpy.typing import ArrayLike

from ranvier.values import Part


class Mask(Part):
    """The base of the shapes. Each includes its edge, and is moved by its `anchor`. Angles are in degrees.

    As the `mask` of a projection it lies around each source, or around each target for `FixedIndegree`.
    As an index, in `E[Circular(0.5, anchor=(1, 1))]`, it chooses the neurons of a region.
    A shape in two dimensions goes through all of z.
    """


@dataclass(frozen=True)
class Circular(Mask):
    """A disc."""

    key = "circular"
    radius: float
    _: KW_ONLY
    anchor: ArrayLike | None = None


@dataclass(frozen=True)
class Doughnut(Mask):
    """A disc without its middle."""

    key = "doughnut"
    inner_radius: float
    outer_radius: float
    _: KW_ONLY
    anchor: ArrayLike | None = None


@dataclass(frozen=True)
class Elliptical(Mask):
    """An ellipse with axes of these whole lengths. The major one is turned from x towards y by the angle."""

    key = "elliptical"
    major_axis: float
    minor_axis: float
    _: KW_ONLY
    azimuth_angle: float | None = None
    anchor: ArrayLike | None = None


@dataclass(frozen=True)
class Rectangular(Mask):
    """A rectangle with these corners, and then turned about its middle."""

    key = "rectangular"
    lower_left: ArrayLike
    upper_right: ArrayLike
    _: KW_ONLY
    azimuth_angle: float | None = None
    anchor: ArrayLike | None = None


@dataclass(frozen=True)
class Spherical(Mask):
    """A ball."""

    key = "spherical"
    radius: float
    _: KW_ONLY
    anchor: ArrayLike | None = None


@dataclass(frozen=True)
class Ellipsoidal(Mask):
    """As `Elliptical`, with a third axis that is first tilted from z towards x by the `polar_angle`."""

    key = "ellipsoidal"
    major_axis: float
    minor_axis: float
    polar_axis: float
    _: KW_ONLY
    azimuth_angle: float | None = None
    polar_angle: float | None = None
    anchor: ArrayLike | None = None


@dataclass(frozen=True)
class Box(Mask):
    """A box with these corners, and then turned about its middle as an `Ellipsoidal` is."""

    key = "box"
    lower_left: ArrayLike
    upper_right: ArrayLike
    _: KW_ONLY
    azimuth_angle: float | None = None
    polar_angle: float | None = None
    anchor: ArrayLike | None = None
