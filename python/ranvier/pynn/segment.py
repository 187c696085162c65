"""The runs from one `reset()` to the next, and reading what they recorded."""

from __future__ import annotations

import os
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ranvier.activity import Events, Samples
from ranvier.errors import UsageError
from ranvier.model import Model
from ranvier.reading import Run
from ranvier.simulation import Simulation

# Each trial of a script owns so many of Ranvier's trials, one for each segment.
_SEGMENTS_OF_A_TRIAL = 100_000
_TRIALS = 2**32 // _SEGMENTS_OF_A_TRIAL


class Segment:
    """Mostly one store. What a store records is fixed, so a change of that continues in a further one.

    Args:
        store: Below which the stores lie. Without it they are temporary.
        number: Counts from 0. Each segment is another trial, and so has other noise.
        options: Those of `ranvier.run`.
    """

    def __init__(self, store: str | os.PathLike[str] | None, number: int, options: dict[str, Any]) -> None:
        self._store = store and f"{os.fspath(store).rstrip('/')}/segment{number:03}"
        self._options = {"progress": False, **options, "trial": _trial(options.get("trial"), number)}
        self._simulations: list[Simulation] = []

    @property
    def runs(self) -> list[Run]:
        """The results so far, in the order of time."""
        return [it.results for it in self._simulations if it.time > it.start]

    @property
    def model(self) -> Model:
        """That of the last run."""
        return self._simulations[-1].model

    def run_until(self, time: float, model: Model | None) -> None:
        """Go on to this time, with a new `model` if the network was edited."""
        if model and not self.runs:
            self._simulations = [Simulation(model, self._store, **self._options)]
        elif model and _recording(model) != _recording(self.model):
            parent = self.runs[-1]
            store = self._store and f"{self._store}-from-{parent.committed:.15g}ms"
            self._simulations.append(Simulation(model, store, **{**self._options, "start_from": parent}))
        elif model:
            self._simulations[-1].model = model
        self._simulations[-1].run_until(time)

    def spikes(
        self, population: str, start: float, stop: float
    ) -> tuple[NDArray[np.int64], NDArray[np.float64]]:
        """Return the index within the population and the time of each recorded spike in (start, stop]."""
        indices, times = [np.empty(0, np.int64)], [np.empty(0)]
        for run in self.runs:
            if population in run.recorded:
                spikes = run.spikes(population, start, stop)
                indices.append(_indices(spikes, run, population))
                times.append(spikes.times)
        return np.concatenate(indices), np.concatenate(times)

    def samples(
        self, population: str, variable: str, start: float, stop: float
    ) -> Iterator[tuple[NDArray[np.int64], Samples]]:
        """Yield the samples in (start, stop] of each store, each with its index within the population."""
        for run in self.runs:
            neurons = run.populations[population].neurons if population in run.populations else ()
            if any(neuron in neurons for neuron in run.variables.get(variable, [])):
                samples = run.samples(variable, population, start, stop)
                yield _indices(samples, run, population), samples


def _trial(of_script: int | None, segment: int) -> int:
    if of_script is not None and not (0 <= of_script < _TRIALS and segment < _SEGMENTS_OF_A_TRIAL):
        raise UsageError(
            f"a trial must be below {_TRIALS}, and have at most {_SEGMENTS_OF_A_TRIAL} segments; "
            "give repetitions another rng_seed instead"
        )
    return (of_script or 0) * _SEGMENTS_OF_A_TRIAL + segment


def _indices(events: Events, run: Run, population: str) -> NDArray[np.int64]:
    return events.neurons.astype(np.int64) - run.populations[population].first


def _recording(model: Model) -> list[object]:
    return [entry.get("record") for entry in model._tree["populations"]]
