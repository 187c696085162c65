"""The simulation of one translation."""

from __future__ import annotations

import re
from bisect import bisect_left

import numpy as np
from numpy.typing import NDArray

from ranvier.activity import Spikes
from ranvier.brian2._errors import NotSupportedError, refusal
from ranvier.brian2._populations import Indices, Probe
from ranvier.brian2._schedule import Position
from ranvier.brian2._translation import Translation
from ranvier.errors import RunError
from ranvier.reading import Run
from ranvier.simulation import Simulation

# The parts of the engine's error for a value that has ended a run.
_NEURON = re.compile(r'neuron (\d+) of "(\w+)"')
_PROJECTION = re.compile(r"projections\[(\d+)\]")
_ALSO_INTEGERS = "an integer becomes so if it leaves its type or has over 53 bits"
_NOT_FINITE = re.compile(r": (\w+).* became (NaN|-?inf)")


class Segment:
    """Takes a simulation forward, and reads what it has recorded.

    Most runs are one segment. Another begins where a `network_operation` changes what was built into the
    model.

    Attributes:
        taken: The steps that the engine has taken.
        has_failed: Whether the last attempt to take steps has ended with an exception.
    """

    def __init__(self, translation: Translation, simulation: Simulation, *, is_spread: bool) -> None:
        self._translation, self.timeline, self.simulation = translation, translation.timeline, simulation
        # `advance` brings the spikes along and spares a launch. But with `run`, the planner knows how long
        # the machines will work, and their spikes go only to the store.
        self._advances = bool(self.timeline.schedule.scripted) or not is_spread
        self.taken, self.has_failed = 0, False
        # The steps that the script takes for done.
        self._due = 0
        # The spikes of each call of `advance` that had any.
        self._advanced: list[Spikes] = []
        polls = ((taken, it) for it in translation.synapse_recorders for taken in it.polls)
        self._polls = sorted(polls, key=lambda it: -it[0])

    @property
    def results(self) -> Run:
        """All that has been recorded, once it is committed."""
        return self.simulation.results

    def go_to(self, position: Position, *, is_lazy: bool) -> None:
        """Simulate up to a position. If it `is_lazy`, that waits until the script needs anything of it."""
        self._due = self.timeline.steps_to(position)
        if not is_lazy:
            self.catch_up()

    def commit(self) -> None:
        """Have the store keep all that the script takes for done."""
        self.catch_up()
        _ = self.results

    def spikes(self, population: str, first: int, end: int) -> tuple[Indices, Indices]:
        """Return the steps of Brian and the neurons of the spikes in some of Brian's steps."""
        return self.spikes_of_phase(population, first, end, self.timeline.schedule.fire_phase)

    def spikes_of_phase(self, population: str, first: int, end: int, phase: int) -> tuple[Indices, Indices]:
        """The same, if a spike counts for the step of Brian that has this phase when it is fired."""
        timeline = self.timeline
        low, high = max(timeline.index(first, phase), 0), min(timeline.index(end, phase), self.taken)
        neurons = self._translation.model.populations[population]
        start, stop = low * timeline.dt_ms, high * timeline.dt_ms
        if low >= high:
            parts = []
        elif self._advances:
            parts = self._advanced[bisect_left(self._advanced, low + 1, key=lambda it: it.steps[-1]) :]
        else:
            parts = [self.results.spikes(population, start, stop)]
        indices = np.concatenate([np.empty(0, np.int64), *(it.steps for it in parts)]) - 1
        own = np.concatenate([np.empty(0, np.int64), *(it.neurons for it in parts)]) - neurons.first
        is_wanted = (indices >= low) & (indices < high) & (own >= 0) & (own < neurons.size)
        return (indices[is_wanted] - timeline.index(0, phase)) // timeline.schedule.stride, own[is_wanted]

    def samples(self, population: str, probe: Probe, indices: Indices) -> NDArray[np.float64]:
        """Return a row for each of these evenly spaced steps of the engine, with a column for each neuron."""
        # The engine samples at the multiples of the interval. The probe keeps its value until the next one.
        sampled_at = (indices // probe.interval + 1) * probe.interval
        stored, dt_ms = sampled_at[sampled_at <= self.taken], self.timeline.dt_ms
        rows = []
        if len(stored):
            span = float((stored[0] - 1) * dt_ms), float(stored[-1] * dt_ms)
            values = self.results.samples(probe.name, population, *span).values
            rows.append(values.reshape(len(stored), len(probe.neurons)))
        if len(stored) < len(indices):
            neurons = self._translation.model.populations[population][probe.neurons]
            rows.append(self.simulation.get(neurons, probe.name)[np.newaxis])
        return np.concatenate(rows) if len(rows) > 1 else rows[0]

    def catch_up(self) -> None:
        """Take the steps that the script takes for done."""
        self.has_failed = True
        while self._polls and self._polls[-1][0] <= self._due:
            taken, recorder = self._polls.pop()
            self._step_to(taken)
            recorder.poll(self.simulation)
        self._step_to(self._due)
        self.has_failed = False

    def _step_to(self, taken: int) -> None:
        if not (duration_ms := (taken - self.taken) * self.timeline.dt_ms):
            return
        try:
            if not self._advances:
                self.simulation.run(duration_ms)
            elif len(spikes := self.simulation.advance(duration_ms)):
                self._advanced.append(spikes)
        except RunError as error:
            raise self._in_brians_terms(error) or error from None
        self.taken = taken

    def _in_brians_terms(self, error: RunError) -> NotSupportedError | None:
        """Explain a value that the engine does not allow, at the line of the object that has it."""
        if not (neuron := _NEURON.match(error.message)):
            return None
        culprit = next(it.group for it in self._translation.populations.values() if it.name == neuron[2])
        if projection := _PROJECTION.search(error.message):
            own = (it.synapses for it in self._translation.plastic if it.has(int(projection[1])))
            culprit = next(own, culprit)
        if found := _NOT_FINITE.search(error.message):
            subject = found[1][:-1] if found[1].endswith("_") else "a recorded value or a condition"
            problem = f"{subject} became {found[2]} at neuron {neuron[1]}, which ends a run on Ranvier"
            return refusal(
                culprit, problem, f"{_ALSO_INTEGERS}; check the equations and their parameters, or shorten dt"
            )
        if projection:
            problem = "what a synapse adds to its target is infinite or NaN, which ends a run on Ranvier"
            return refusal(culprit, problem, f"{_ALSO_INTEGERS}; check its statements and its values")
        return None
