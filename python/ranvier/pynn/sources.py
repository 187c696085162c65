"""PyNN's sources of spikes."""

from __future__ import annotations

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from pyNN.standardmodels import cells

from ranvier._fronts.spelling import by_neuron
from ranvier._tree import Tree
from ranvier.pynn import grid
from ranvier.pynn.unsupported import refuse
from ranvier.pynn.values import Parameters, Untranslated, as_matrix

__all__ = [
    "SpikeSourceArray",
    "SpikeSourceGamma",
    "SpikeSourceInhGamma",
    "SpikeSourcePoisson",
    "SpikeSourcePoissonRefractory",
]

# A schedule has the rate of every source at each of its times, and each takes about 200 bytes on its way.
_MOST_SWITCHED_RATES = 25_000_000
# A model has no infinities. No run comes to this time.
_NEVER_MS = 1e15


class Source(Untranslated):
    """A cell type without a membrane."""

    def native_definition(self) -> None:
        """Sources have no equations."""


class RateSpan(NamedTuple):
    """A rate that each neuron has from its own start to its own stop."""

    rate: NDArray[np.float64]
    start: NDArray[np.float64]
    stop: NDArray[np.float64]


class RateHistory:
    """The parameters that a script has given some sources, as far as they still act."""

    def __init__(self) -> None:
        self._changes: list[tuple[float, Parameters]] = []

    def spans(self, current: Parameters, now: float, memory: float) -> list[RateSpan]:
        """Return the rates that are `current` from `now` on, and those of `memory` ms before they were set.

        A span's place decides its random numbers, so only a change drops any.
        """
        changes = self._changes = [it for it in self._changes if it[0] < now]
        if not changes or any((changes[-1][1][it] != current[it]).any() for it in current):
            changes.append((now, {name: values.copy() for name, values in current.items()}))
        if changes[-1][0] == now:
            while len(changes) > 1 and changes[1][0] + memory <= now:
                del changes[0]
        ends = [time for time, _ in changes[1:]] + [np.inf]
        return [
            RateSpan(it["rate"], np.maximum(it["start"], since), np.minimum(_stop(it), end))
            for (since, it), end in zip(changes, ends, strict=True)
        ]


class TimelyParameters:
    """The parameters of some sources, without the past if a change could be new only there."""

    def __init__(self) -> None:
        self._given: Parameters = {}
        self._since = 0.0

    def of(self, current: Parameters, now: float) -> Parameters:
        """Return what a model is to have `now`. It must not bring something new only to the past."""
        stop = _stop(current)
        if not all(np.array_equal(self._given.get(it, ()), current[it]) for it in current):
            began = np.maximum(self._given.get("start", 0.0), self._since)
            has_new_past = np.any((current["start"] != began) & (current["start"] <= now))
            self._given = {name: values.copy() for name, values in current.items()}
            self._since = now if stop.min() <= now or has_new_past else 0.0
        if not self._since:
            return current
        start = np.maximum(current["start"], self._since)
        return {**current, "start": start, "duration": np.maximum(stop - start, 0)}


def switched_rate(span: RateSpan) -> Tree:
    """Spell the rate of neurons that each have their own start and stop."""
    rate, start, stop = span
    if np.ptp(start) == np.ptp(stop) == 0:
        # A living simulation takes a new rate in place only from a source that is always on.
        if start[0] == 0 and stop[0] >= 2**32 * grid.dt:
            return {"rate": by_neuron(rate)}
        return {"rate": by_neuron(rate), "start": float(start[0]), "stop": float(max(start[0], stop[0]))}
    times = np.unique([start, stop])
    if len(times) * len(rate) > _MOST_SWITCHED_RATES:
        refuse(
            f"{len(rate)} sources in one population that start or stop at {len(times)} different times",
            "Split it into populations of 1000, or use a SpikeSourceArray.",
        )
    values = [by_neuron(rate * ((start <= time) & (time < stop))) for time in times]
    return {"rate": {"times": times.tolist(), "values": values}}


def _stop(parameters: Parameters) -> NDArray[np.float64]:
    stop = parameters["start"] + parameters["duration"]
    return np.where(np.isposinf(stop), _NEVER_MS, stop)


def _while_on(rate: NDArray[np.float64], parameters: Parameters) -> Tree:
    return switched_rate(RateSpan(rate, parameters["start"], _stop(parameters)))


class SpikeSourcePoisson(Source, cells.SpikeSourcePoisson):
    """Fires at random."""

    def native_entry(self, parameters: Parameters) -> Tree:
        """Return the `model` and the `params` of a population."""
        return {"model": "poisson_source", "params": _while_on(parameters["rate"], parameters)}


class SpikeSourcePoissonRefractory(Source, cells.SpikeSourcePoissonRefractory):
    """Fires at random, but never within a dead time after its last spike."""

    def native_entry(self, parameters: Parameters) -> Tree:
        """Return the `model` and the `params` of a population."""
        params = {
            **_while_on(parameters["rate"], parameters),
            "dead_time": by_neuron(parameters["tau_refrac"]),
        }
        return {"model": "refractory_source", "params": params}


class SpikeSourceGamma(Source, cells.SpikeSourceGamma):
    """Fires at intervals with a gamma distribution, whose shape is `alpha` and whose rate is `beta`."""

    def native_entry(self, parameters: Parameters) -> Tree:
        """Return the `model` and the `params` of a population."""
        rate = _while_on(parameters["beta"] / parameters["alpha"], parameters)
        return {"model": "gamma_source", "params": {**rate, "order": by_neuron(parameters["alpha"])}}


class SpikeSourceInhGamma(Source, cells.SpikeSourceInhGamma):
    """A gamma process with the shape `a`, whose scale `b` changes at the times `tbins`."""

    def native_entry(self, parameters: Parameters) -> Tree:
        """Return the `model` and the `params` of a population."""
        shapes, scales_s, times = (as_matrix(name, parameters[name]) for name in ("a", "b", "tbins"))
        start, stop = parameters["start"], _stop(parameters)
        if np.ptp(shapes, axis=1).any() or np.ptp(times, axis=0).any() or np.ptp(start) or np.ptp(stop):
            refuse(
                "this SpikeSourceInhGamma",
                "Only b may change in time, and only a and b may differ by neuron.",
            )
        rate = {"times": times[0].tolist(), "values": [by_neuron(hz) for hz in (1 / (shapes * scales_s)).T]}
        params = {
            "rate": rate,
            "order": by_neuron(shapes[:, 0]),
            "start": float(start[0]),
            "stop": float(stop[0]),
        }
        return {"model": "gamma_source", "params": params}


class SpikeSourceArray(Source, cells.SpikeSourceArray):
    """Fires at given times, which are rounded up to the grid."""

    def native_entry(self, parameters: Parameters) -> Tree:
        """Return the `model` and the `params` of a population."""
        return {
            "model": "spike_source",
            "params": {"times": [it.value.tolist() for it in parameters["spike_times"]]},
        }
