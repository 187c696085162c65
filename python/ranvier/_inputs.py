"""The spikes and the weights that a script gives to a living simulation, in the form that its ranks take."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from ranvier._arguments import expect_name, refuse
from ranvier._clock import Clock
from ranvier._contents import Contents
from ranvier._indices import as_array, taken
from ranvier._lists import check_unmasked
from ranvier._time_grid import on_grid
from ranvier._units import holds_unit, plain
from ranvier.errors import ModelError
from ranvier.population import Neurons, Selection, bounds, select, terms
from ranvier.values import reusable

_Ranges: TypeAlias = list[tuple[int, int]] | None


def spikes_to_fire(
    model: Contents, neurons: Neurons, times: Any
) -> list[tuple[int, NDArray[np.uint32], NDArray[np.uint32]]]:
    """Return for each member the place of its population, and the neuron and the step of each spike."""
    members, clock, times = model._members(neurons), Clock(model.dt), reusable(times)
    size = sum(it.size for it in members)

    def in_ms(value: Any) -> NDArray[np.float64]:
        check_unmasked(value)
        if (ms := np.asarray(plain(on_grid(value, model.dt), "ms"))).dtype.kind not in "biuf":
            refuse("times", value, "one time in ms for all, one for each, or a list for each")
        return ms.astype(np.float64)

    if isinstance(times, list | tuple) and any(
        isinstance(it, Iterable) and not isinstance(it, str) for it in times
    ):
        trains = [in_ms(it).ravel() for it in times]
        counts, all_ms = np.array(list(map(len, trains))), np.concatenate(trains)
    else:
        all_ms = in_ms(times)
        all_ms = np.full(size, all_ms) if all_ms.ndim == 0 else all_ms
        counts = np.full(len(all_ms), all_ms.size // max(len(all_ms), 1))
    if len(counts) != size:
        fix = "give one time for all, one for each, or a list of times for each"
        raise ModelError(f"there are {len(counts)} times or lists of times for {size} neurons; {fix}")
    if not np.isfinite(all_ms).all():
        raise ModelError("a time of these spikes is not finite; leave out the neurons that are not to fire")
    steps, batches = clock.steps_until(all_ms.ravel()), []
    for part in members:
        own, counts = np.repeat(as_array(part._places), counts[: part.size]), counts[part.size :]
        batches.append((model._places[part.name], own.astype(np.uint32), steps[: len(own)]))
        steps = steps[len(own) :]
    return batches


def check_projection(projection: int | None) -> None:
    """Refuse what cannot be the place of a projection in any model."""
    if projection is not None and not (isinstance(projection, int | np.integer) and 0 <= projection < 2**32):
        raise ModelError(f"projection={projection!r} is no place in the model; count the projections from 0")


def chosen_synapses(
    model: Contents, source: Selection, target: Selection, projection: int | None, variable: str
) -> tuple[list[int] | None, _Ranges, _Ranges, str]:
    """Return the numbers of the projections, the sources, the targets and the variable. `None` is all."""
    check_projection(projection)
    expect_name("variable", variable)
    sources, targets = (
        None if it is None else bounds(select(model._populations, it)) for it in (source, target)
    )
    return None if projection is None else [projection], sources, targets, variable


def plain_weights(values: Any) -> NDArray[np.float64]:
    """Return weights or factors as plain numbers."""
    check_unmasked(values)
    if holds_unit(values) or (numbers := np.asarray(values)).dtype.kind not in "biuf":
        raise ModelError("weights and their factors are plain numbers here; give them in mV, pA or nS")
    return numbers.astype(np.float64)


def factors_by_target(model: Contents, target: Selection, factor: Any) -> NDArray[np.float64] | float:
    """Return one factor, or one for each target in the order of the model."""
    if (factors := plain_weights(factor)).ndim == 0:
        return float(factors)
    named = [None] if target is None else terms(target)
    parts = [part for it in named for part in select(model._populations, it)]
    numbers = np.concatenate(
        [np.empty(0, np.intp), *(as_array(taken(it._everyone, it._places)) for it in parts)]
    )
    if factors.shape != numbers.shape or len(np.unique(numbers)) < len(numbers):
        fix = "give one for all, or name each target once and give one for each"
        raise ModelError(f"there are {factors.size} factors for {len(numbers)} targets; {fix}")
    return factors[np.argsort(numbers)]
