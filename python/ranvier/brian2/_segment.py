"""The simulation of one translation, and the exchange of values between it and Brian's arrays."""

from __future__ import annotations

import re
from bisect import bisect_left
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ranvier.activity import Spikes
from ranvier.brian2._errors import NotSupportedError, refusal
from ranvier.brian2._in_flight import fingerprint
from ranvier.brian2._names import age_of
from ranvier.brian2._populations import Indices, Population, Probe
from ranvier.brian2._schedule import Position
from ranvier.brian2._tasks import firing_group
from ranvier.brian2._translation import Translation
from ranvier.errors import RunError
from ranvier.reading import Run
from ranvier.simulation import Simulation

# The parts of the engine's error for a value that has ended a run.
_NEURON = re.compile(r'neuron (\d+) of "(\w+)"')
_PROJECTION = re.compile(r"projections\[(\d+)\]")
_NOT_FINITE = re.compile(r": (\w+).* became (NaN|-?inf)")


class Segment:
    """Takes a simulation forward. While it stands still, the script can borrow arrays and change them.

    Most runs are one segment. Another begins where a `network_operation` changes what was built into the
    model.

    Attributes:
        has_failed: Whether the engine has ended the run with an error.
    """

    def __init__(self, translation: Translation, simulation: Simulation, *, is_spread: bool) -> None:
        self._translation, self._timeline, self._simulation = translation, translation.timeline, simulation
        # `advance` brings the spikes along and spares a launch. But with `run`, the planner knows how long
        # the machines will work, and their spikes go only to the store.
        self._advances = bool(self._timeline.schedule.scripted) or not is_spread
        # The steps that the engine has taken, and those that the script takes for done.
        self._taken = self._due = 0
        self._fixed, self.has_failed = translation.fixed, False
        # The spikes of each call of `advance` that had any.
        self._advanced: list[Spikes] = []
        # The arrays that are up to date, each with its contents from before the script got it.
        self._lent: dict[Any, bytes] = {}
        self._takers: dict[Any, Callable[[], None]] = {}
        self._givers: dict[Any, Callable[[], None]] = {}
        for population in translation.populations.values():
            for array in population.state:
                self._takers[array] = partial(self._take, population, array)
                self._givers[array] = partial(self._give, population, array)
        for synapses in translation.plastic:
            for array in synapses.state:
                self._takers[array] = partial(synapses.take, simulation, array)
                self._givers[array] = partial(synapses.give, simulation, array)
        # Brian's array already has the values of a variable that only the script changes.
        self._takers = {it: self._takers[it] for it in translation.written if it in self._takers}
        for array, generator in translation.generators.items():
            self._takers[array] = lambda it=generator: it.catch_up(self._taken)  # type: ignore[misc]
        is_paused = bool(self._timeline.schedule.scripted)
        self._tables = {it: it.values.copy() for it in translation.tables if is_paused}
        self._in_flight = {it: it.queue.spikes for it, _ in translation.pathways}
        self._recorders = {array: it for it in translation.recorders for array in it.arrays}
        polls = ((taken, it) for it in translation.synapse_recorders for taken in it.polls)
        self._polls = sorted(polls, key=lambda it: -it[0])

    @property
    def arrays(self) -> set[Any]:
        """Those whose values it uses or changes, apart from the monitors'."""
        return self._fixed | self._takers.keys() | self._givers.keys()

    @property
    def results(self) -> Run:
        """All that has been recorded, once it is committed."""
        return self._simulation.results

    def go_to(self, position: Position, *, is_lazy: bool) -> None:
        """Simulate up to a position. If it `is_lazy`, that waits until the script needs anything of it."""
        self._due = self._timeline.steps_to(position)
        self._lent.clear()
        if not is_lazy:
            self._catch_up()

    def lend(self, array: Any) -> None:
        """Bring an array up to date, since the script is about to read or change it."""
        if recorder := self._recorders.get(array):
            self._catch_up()
            recorder.catch_up(self, self._taken)
        elif array not in self._lent and (
            array in self._takers or array in self._givers or array in self._fixed
        ):
            if take := self._takers.get(array):
                self._catch_up()
                take()
            self._lent[array] = array.get_value().tobytes()

    def take_back(self) -> tuple[set[Any], set[Any]]:
        """Pass on the script's changes, unless some need another model.

        Returns:
            The arrays that were lent, and those among them whose changes need another model.
        """
        changed = {array for array, before in self._lent.items() if before != array.get_value().tobytes()}
        built_in = {it for it in changed if it in self._fixed or it not in self._givers}
        if changed:
            self._catch_up()
        # A rerun of the script has to give its inputs in the same order.
        for array in () if built_in else sorted(changed, key=lambda it: (age_of(it.owner), it.name)):
            self._givers[array]()
        return set(self._lent), built_in

    def finish(self) -> None:
        """Commit, and leave all state and all records with Brian's objects."""
        translation, simulation = self._translation, self._simulation
        self._catch_up()
        _ = self.results
        for table, before in self._tables.items():
            if not np.array_equal(table.values, before, equal_nan=True):
                problem = "the values of a TimedArray were changed during a run"
                raise refusal(None, problem, "set a variable of the group in their place")
        for recorder in translation.recorders:
            recorder.catch_up(self, self._taken)
        for generator in translation.generators.values():
            generator.catch_up(self._taken)
        behind = self._takers.keys() - self._lent.keys()
        for population in translation.populations.values():
            for array in (it for it in population.state if it in behind):
                self._take(population, array)
        for synapses in translation.plastic:
            synapses.take_last(simulation, *(it for it in synapses.state if it in behind))
        self.keep_spikes_in_flight()

    def keep_spikes_in_flight(self) -> None:
        """Give each pathway's queue the spikes that it has yet to deliver."""
        self._catch_up()
        timeline = self._timeline
        # These spikes count by the step in which Brian hands them to its pathways.
        phase = timeline.schedule.delivery_phase - 1
        next_delivery = timeline.reached(self._taken, phase + 1)
        first = timeline.first(phase + 1)
        for pathway, wiring in self._translation.pathways:
            group = self._translation.populations[firing_group(pathway).name]
            if group.keeps_spikes:
                # Earlier spikes of the group may have been repeated only for another pathway.
                longest, earlier = wiring.longest_delay(pathway), self._in_flight[pathway]
                end = timeline.reached(self._taken, phase)
                steps, neurons = self._spikes(group.name, max(next_delivery - longest, first), end, phase)
                fired = np.column_stack([next_delivery - steps, neurons])
                spikes = np.concatenate([earlier + np.array([next_delivery - first, 0]), fired])
                pathway.queue.spikes = pathway.queue.among(spikes, longest)
                pathway.queue.fingerprint = fingerprint(pathway, wiring.rule, timeline.schedule.dt)

    def spikes(self, population: str, first: int, end: int) -> tuple[Indices, Indices]:
        """Return the steps of Brian and the neurons of the spikes in some of Brian's steps."""
        return self._spikes(population, first, end, self._timeline.schedule.fire_phase)

    def _spikes(self, population: str, first: int, end: int, phase: int) -> tuple[Indices, Indices]:
        timeline = self._timeline
        low, high = max(timeline.index(first, phase), 0), min(timeline.index(end, phase), self._taken)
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
        stored, dt_ms = sampled_at[sampled_at <= self._taken], self._timeline.dt_ms
        rows = []
        if len(stored):
            span = float((stored[0] - 1) * dt_ms), float(stored[-1] * dt_ms)
            values = self.results.samples(probe.name, population, *span).values
            rows.append(values.reshape(len(stored), len(probe.neurons)))
        if len(stored) < len(indices):
            neurons = self._translation.model.populations[population][probe.neurons]
            rows.append(self._simulation.get(neurons, probe.name)[np.newaxis])
        return np.concatenate(rows) if len(rows) > 1 else rows[0]

    def _catch_up(self) -> None:
        while self._polls and self._polls[-1][0] <= self._due:
            taken, recorder = self._polls.pop()
            self._step_to(taken)
            recorder.poll(self._simulation)
        self._step_to(self._due)

    def _step_to(self, taken: int) -> None:
        if not (duration_ms := (taken - self._taken) * self._timeline.dt_ms):
            return
        try:
            if not self._advances:
                self._simulation.run(duration_ms)
            elif len(spikes := self._simulation.advance(duration_ms)):
                self._advanced.append(spikes)
        except RunError as error:
            self.has_failed = True
            raise self._in_brians_terms(error) or error from None
        self._taken = taken

    def _in_brians_terms(self, error: RunError) -> NotSupportedError | None:
        """Explain a value that the engine does not allow, at the line of the object that has it."""
        if not (neuron := _NEURON.match(error.message)):
            return None
        culprit = next(it.group for it in self._translation.populations.values() if it.name == neuron[2])
        if projection := _PROJECTION.search(error.message):
            culprit = next(it.synapses for it in self._translation.plastic if it.has(int(projection[1])))
        if found := _NOT_FINITE.search(error.message):
            subject = found[1][:-1] if found[1].endswith("_") else "a recorded value or a condition"
            problem = f"{subject} became {found[2]} at neuron {neuron[1]}, which ends a run on Ranvier"
            return refusal(culprit, problem, "check the equations and their parameters, or shorten dt")
        if projection:
            problem = (
                "a synapse adds over a thousand times more to its target than its initial values suggest"
            )
            return refusal(culprit, problem, "give its weight a bound, as in w = clip(w + a, 0, w_max)")
        return None

    def _take(self, population: Population, array: Any) -> None:
        population.put(array, self._simulation.get(population.name, population.state[array]))

    def _give(self, population: Population, array: Any) -> None:
        self._simulation.set(population.name, {population.state[array]: population.values_of(array)})
