"""Where the neurons of a population lie, in two or three dimensions and in any one unit of length."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import KW_ONLY, dataclass

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ranvier import _native
from ranvier.errors import UsageError
from ranvier.values import Part, Value


class Positions(Part):
    """The base of `Random`, `Grid` and `Points`."""


@dataclass(frozen=True)
class Random(Positions):
    """Each neuron lies anywhere within an `extent`, independently of the others.

    The positions belong to the model, so they are the same for every seed of a run.

    Attributes:
        extent: The length of each side, as in `(4, 4)` or `(4, 4, 0.5)`.
        center: Of the extent. The default is the origin.
        wrap: Whether opposite edges meet, for all axes or for each.
        drawn: A number or a distribution for each coordinate, in the place of an even spread.
        seed: Change it for other positions. They also depend on the population's name.
    """

    extent: ArrayLike | None = None
    _: KW_ONLY
    center: ArrayLike | None = None
    wrap: bool | Sequence[bool] | None = None
    drawn: Sequence[Value] | None = None
    seed: int | None = None


@dataclass(frozen=True)
class Grid(Positions):
    """A neuron in the middle of each of so many equal parts of an `extent`. The rest is as for `Random`.

    Neurons are numbered along a curve, and not row by row. `Population.positions` says where each is.

    Attributes:
        grid: The number of neurons along each axis, as in `(100, 50)`.
    """

    grid: Sequence[int]
    extent: ArrayLike
    _: KW_ONLY
    center: ArrayLike | None = None
    wrap: bool | Sequence[bool] | None = None


@dataclass(frozen=True)
class Points(Positions):
    """A row of coordinates for each neuron, in your order. An `extent` is needed only to wrap.

    A large population runs much faster if neighbours in that order lie close together: see `curve_order`.
    """

    points: ArrayLike
    extent: ArrayLike | None = None
    _: KW_ONLY
    center: ArrayLike | None = None
    wrap: bool | Sequence[bool] | None = None


def curve_order(points: ArrayLike) -> NDArray[np.uint32]:
    """Return the order that sorts points along the curve by which `Random` and `Grid` number their neurons.

    Give a population `points[order]`, and sort its other arrays in the same way.
    """
    array = np.asarray(points, np.float64)
    if array.ndim != 2 or array.shape[1] not in (2, 3) or not np.isfinite(array).all():
        raise UsageError("these are not points; give a row of two or three finite coordinates for each")
    return _native.curve_order(np.pad(array, [(0, 0), (0, 3 - array.shape[1])]).ravel())
