"""Input from outside the network. Names and units are NEST's."""

from __future__ import annotations

from collections.abc import Collection, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, replace
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ranvier import _units
from ranvier._indices import Indices, ascending_tree, is_empty, sorting_order
from ranvier.errors import ModelError
from ranvier.values import NeuronValue, Part


@dataclass(frozen=True)
class Schedule(Part):
    """A rate or a current that changes. Each of `values` holds from its entry in `times` (ms), and 0 before.

    A value may be a distribution or an array by neuron, so `values` may be an array by `[time, neuron]`.
    """

    times: ArrayLike
    values: ArrayLike | Sequence[NeuronValue]


@dataclass(frozen=True)
class Sampled(Part):
    """The same, but each of `values` holds for `interval` ms, from the input's `start`. Then it is 0.

    As a parameter of a `NeuronModel` it is a function of time, which begins at 0 and keeps its last value.
    """

    values: ArrayLike | Sequence[NeuronValue]
    interval: float


@dataclass(frozen=True)
class Sine(Part):
    """`offset + amplitude * sin(2π * frequency * t + phase)`, in Hz and degrees.

    The time t counts from 0, whenever the input starts. A rate is 0 while its sine is negative.
    """

    key = "sine"
    amplitude: NeuronValue
    frequency: NeuronValue
    _: KW_ONLY
    offset: NeuronValue | None = None
    phase: NeuronValue | None = None


Signal: TypeAlias = NeuronValue | Schedule | Sampled | Sine
"""A rate in Hz or a current in pA: steady, or as a function of time."""


@dataclass(frozen=True)
class GaussianNoise(Part):
    """Gives each neuron its own current with the deviation `std` (pA), drawn anew every `interval` ms."""

    key = "gaussian"
    std: NeuronValue
    interval: float


@dataclass(frozen=True)
class OrnsteinUhlenbeck(Part):
    """Gives each neuron its own current with the deviation `std` (pA) and the correlation time `tau` (ms)."""

    key = "ornstein_uhlenbeck"
    std: NeuronValue
    tau: float


class _Input(Part):
    def to_tree(self) -> Any:
        tree = {key: as_signal(value) for key, value in super().to_tree().items()}
        if "neurons" not in tree:
            return tree
        if is_empty(neurons := tree.pop("neurons")):
            # An entry's place keys the random numbers of the later ones, so a silent one keeps that place.
            return {**self._silent(tree), "neurons": {"stop": 1}}
        if (order := sorting_order(neurons)) is not None:
            # A model file lists neurons in ascending order, so their arrays are sorted along with them.
            tree = {key: share_of(value, order, len(order)) for key, value in tree.items()}
        return {**tree, "neurons": ascending_tree(neurons)}

    def _silent(self, tree: dict[str, Any]) -> dict[str, Any]:
        return {"amplitude": 0}


@dataclass(frozen=True)
class Poisson(_Input):
    """Gives each neuron its own Poisson train at `rate` (Hz), from `start` to `stop` (ms).

    With `neurons` (a slice, indices or a mask) only those get it, and arrays are for those.
    A neuron model with several receptors needs the name of one as `receptor`, or its number from 1.
    """

    rate: Signal
    weight: NeuronValue
    start: float | None = None
    stop: float | None = None
    _: KW_ONLY
    neurons: Indices | None = None
    receptor: str | int | None = None

    def _silent(self, tree: dict[str, Any]) -> dict[str, Any]:
        receptor = {} if self.receptor is None else {"receptor": self.receptor}
        return {"rate": 0, "weight": self.weight if np.size(self.weight) else 1, **receptor}  # type: ignore[arg-type]


@dataclass(frozen=True)
class Current(_Input):
    """Adds `amplitude` (pA) and any `noise` to `I_e`, as `Poisson` gives its events."""

    amplitude: Signal | None = None
    start: float | None = None
    stop: float | None = None
    _: KW_ONLY
    noise: GaussianNoise | OrnsteinUhlenbeck | None = None
    neurons: Indices | None = None


def as_signal(value: Any) -> Any:
    """Return a `TimedArray` as a schedule. Unlike `Sampled`, both count from 0 and keep their last value."""
    if not _units.is_timed_array(value):
        return value
    samples: Any = _units.spelt(value)
    return Schedule(samples["interval"] * np.arange(len(samples["values"])), samples["values"])


def with_signals(value: Any, keys: Sequence[str], functions: Collection[str]) -> Any:
    """Apply `as_signal` to each rate and amplitude in a piece of a model, which lies at these `keys`.

    The parameters that are named in `functions` belong to equations, which take samples.
    """
    if isinstance(value, Mapping):
        return {key: with_signals(it, [*keys, key], functions) for key, it in value.items()}
    if isinstance(value, list | tuple) and value and isinstance(value[0], Mapping):
        return [with_signals(it, keys, functions) for it in value]
    *tables, key = "", *keys
    is_function = (
        "neuron_models" in tables or "synapse_models" in tables or ("params" in tables and key in functions)
    )
    return as_signal(value) if key in ("rate", "amplitude") and not is_function else value


def share_of(value: Any, own: slice | NDArray[np.intp], size: int) -> Any:
    """Return an input for `size` neurons, or a piece of it, with its arrays cut to the `own` ones."""
    if value is None or type(value) in (int, float):
        return value
    value = _by_position(value)
    if isinstance(value, Poisson | Current | Schedule | Sampled | Sine | GaussianNoise | OrnsteinUhlenbeck):
        return replace(value, **share_of(vars(value), own, size))
    if isinstance(value, Mapping):
        return {key: _share_of_entry(key, it, own, size) for key, it in value.items()}
    if np.ndim(value) == 0:
        return value
    if len(value) != size:
        raise ModelError(
            f"there are {len(value)} numbers for {size} neurons; give one for each, or one for all"
        )
    return (
        value[own] if isinstance(own, slice) or isinstance(value, np.ndarray) else [value[at] for at in own]
    )


def _share_of_entry(key: str, value: Any, own: slice | NDArray[np.intp], size: int) -> Any:
    """The `times` and the `values` of a schedule run over time, and not over neurons."""
    if key == "values":
        return [share_of(it, own, size) for it in _by_position(value)]
    return value if key == "times" else share_of(value, own, size)


def _by_position(value: Any) -> Any:
    """Drop the labels by which pandas would index a series, and iterate over a data frame."""
    return value.to_numpy() if hasattr(value, "to_numpy") else value
