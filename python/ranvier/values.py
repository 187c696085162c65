"""Numbers that may be drawn from a distribution."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import KW_ONLY, dataclass
from typing import Any, ClassVar, TypeAlias

from numpy.typing import ArrayLike

from ranvier._units import in_cycles, in_degrees

# A unit alone cannot tell degrees from radians, nor turns from radians, so these fields say which they take.
_CONVERSIONS = {
    "phase": in_degrees,
    "azimuth_angle": in_degrees,
    "polar_angle": in_degrees,
    "frequency": in_cycles,
}


def reusable(value: Any) -> Any:
    """List an iterator, also within a dictionary. It would give its items only to the first who asks."""
    if type(value) is dict:
        return {key: reusable(it) for key, it in value.items()}
    return list(value) if isinstance(value, Iterator) else value


class Part:
    """A piece of a model that knows how a model file spells it."""

    key: ClassVar[str | None] = None

    def __post_init__(self) -> None:
        vars(self).update(reusable(vars(self)))

    def to_tree(self) -> Any:
        """Return the piece as it stands in a model file."""
        given = {name: value for name, value in vars(self).items() if value is not None}
        given |= {name: _CONVERSIONS[name](given[name]) for name in given.keys() & _CONVERSIONS.keys()}
        return {self.key: given} if self.key else given


@dataclass(frozen=True)
class Uniform(Part):
    """Draws evenly from `min` to `max`."""

    key = "uniform"
    min: float
    max: float


@dataclass(frozen=True)
class Normal(Part):
    """Draws `offset + scale * x`, where x is Gaussian.

    The bounds are on the final number. They cut the distribution off, like NEST's `redraw`, so no draws
    pile up on them. With `clip`, a draw beyond a bound is moved onto it.
    """

    key = "normal"
    mean: float
    std: float
    min: float | None = None
    max: float | None = None
    _: KW_ONLY
    # `clip` and `negative` are off in all of these families. crates/model/src/check/value.rs says for each
    # what it gains, why it is off, when to turn it on, and its entry in the journal.
    clip: bool | None = None
    scale: float | None = None
    offset: float | None = None


@dataclass(frozen=True)
class LogNormal(Part):
    """Draws exp(x), where x is Gaussian with this `mean` and `std`; or -exp(x), if `negative`.

    The other arguments are those of `Normal`. The bounds are on the final, signed number.
    """

    key = "lognormal"
    mean: float
    std: float
    min: float | None = None
    max: float | None = None
    negative: bool = False
    _: KW_ONLY
    clip: bool | None = None
    scale: float | None = None
    offset: float | None = None


@dataclass(frozen=True)
class Exponential(Part):
    """Draws from the exponential distribution with this `mean`. The rest is as for `LogNormal`."""

    key = "exponential"
    mean: float
    min: float | None = None
    max: float | None = None
    _: KW_ONLY
    negative: bool | None = None
    clip: bool | None = None
    scale: float | None = None
    offset: float | None = None


@dataclass(frozen=True)
class Gamma(Part):
    """Draws from the gamma distribution, whose mean is `shape * scale`. The rest is as for `LogNormal`."""

    key = "gamma"
    shape: float
    scale: float | None = None
    min: float | None = None
    max: float | None = None
    _: KW_ONLY
    negative: bool | None = None
    clip: bool | None = None
    offset: float | None = None


Value: TypeAlias = float | str | Uniform | Normal | LogNormal | Exponential | Gamma
"""A number, perhaps with a unit as in `"10*ms"`, or a distribution to draw for each neuron or synapse."""

NeuronValue: TypeAlias = Value | ArrayLike
"""The same, or an array with a number for each neuron."""
