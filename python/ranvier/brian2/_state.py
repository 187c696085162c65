"""The one table of all state that both Brian's objects and a simulation have.

Whenever the script has control, each piece is current or its use is refused. That is so in a pause, in a
report, at the end of a run, and after any exception.
"""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple, Protocol

import numpy as np

from ranvier.brian2._errors import refusal
from ranvier.brian2._in_flight import fingerprint
from ranvier.brian2._monitors import Recorder, Records
from ranvier.brian2._names import age_of
from ranvier.brian2._populations import Indices, Population
from ranvier.brian2._tasks import firing_group
from ranvier.brian2._terms import unit_for
from ranvier.brian2._translation import Translation
from ranvier.simulation import Simulation


class Engine(Records, Protocol):
    """What the table needs of a segment."""

    taken: int
    simulation: Simulation

    def catch_up(self) -> None:
        """Take the steps that the script takes for done."""

    def spikes_of_phase(self, population: str, first: int, end: int, phase: int) -> tuple[Indices, Indices]:
        """Return the spikes that are fired in a phase of some of Brian's steps: those steps, and neurons."""


class _Entry(NamedTuple):
    """How an array gets the engine's values, unless it has them, and how the engine gets the script's.

    An array that cannot be given is built into the model.
    """

    take: Callable[[], None] | None = None
    give: Callable[[], None] | None = None


class State:
    """Lends Brian's arrays to the script with their present values, and takes its changes back.

    Attributes:
        shown_step: While the engine stands within a step of Brian, that step. Only monitors can be read then.
    """

    def __init__(self, translation: Translation, engine: Engine) -> None:
        self._translation, self._engine, simulation = translation, engine, engine.simulation
        self.shown_step: int | None = None
        self._table: dict[Any, _Entry] = {}
        for population in translation.populations.values():
            for array in population.state:
                self._table[array] = _Entry(
                    *(partial(it, population, array) for it in (self._take, self._give))
                )
        for synapses in translation.plastic:
            for array in synapses.state:
                self._table[array] = _Entry(
                    *(partial(it, simulation, array) for it in (synapses.take, synapses.give))
                )
        for array in self._table.keys() - translation.written:
            self._table[array] = self._table[array]._replace(take=None)
        for array in translation.fixed:
            self._table[array] = self._table.get(array, _Entry())._replace(give=None)
        for generator in translation.generators:
            entry = _Entry(lambda it=generator: it.catch_up(engine.taken))  # type: ignore[misc]
            self._table |= dict.fromkeys(generator.arrays, entry)
        self._recorders = {array: it for it in translation.recorders for array in it.arrays}
        # The arrays that are up to date, each with its contents from before the script got it.
        self._lent: dict[Any, bytes] = {}
        # What `undo` brings back.
        self._first_values: dict[Any, Any] = {}
        self._first_spikes = {it: it.queue.spikes for it, _ in translation.pathways}
        self._first_orders = {it: it.queue.order for it, _ in translation.pathways}
        for array in (array for it in translation.generators for array in it.changed_arrays):
            self._note_first_values(array)
        is_paused = bool(translation.timeline.schedule.scripted)
        self._timed_arrays = {it: it.values.copy() for it in translation.tables if is_paused}

    @property
    def arrays(self) -> set[Any]:
        """Those that the script could use through memory that it has taken earlier."""
        return self._table.keys() | {it for it in self._recorders if not it.dynamic}

    def lend(self, array: Any) -> None:
        """Bring an array up to date, since the script is about to read or change it."""
        if recorder := self._recorders.get(array):
            self._record(recorder)
        elif array in self._table and array not in self._lent:
            self._note_first_values(array)
            if take := self._table[array].take:
                if self.shown_step is not None:
                    problem = f"a report uses {array.name}, which is known only between the steps of a run"
                    raise refusal(None, problem, "read a monitor there, or use a network_operation")
                self._engine.catch_up()
                take()
            self._lent[array] = array.get_value().tobytes()

    def take_back(self) -> tuple[set[Any], set[Any]]:
        """Pass on the script's changes, unless some need another model.

        Returns:
            The arrays that were lent, and those among them whose changes need another model.
        """
        changed = {array for array, before in self._lent.items() if before != array.get_value().tobytes()}
        if changed and self.shown_step is not None:
            raise refusal(None, "a report changes a variable", "do that in a network_operation")
        givers = {it: self._table[it].give for it in changed}
        # Only a new model can scale values that are too large to be set.
        built_in = {it for it, give in givers.items() if not give or unit_for(it.get_value()) != 1}
        if changed:
            self._engine.catch_up()
        # A rerun of the script has to give its inputs in the same order.
        for array in () if built_in else sorted(changed, key=lambda it: (age_of(it.owner), it.name)):
            givers[array]()  # type: ignore[misc]
        return set(self._lent), built_in

    def expire(self) -> None:
        """Take note that the engine moves on, so that no array is up to date."""
        self._lent.clear()
        self.shown_step = None

    def take_all(self) -> None:
        """Leave all state and all records with Brian's objects."""
        translation = self._translation
        for table, before in self._timed_arrays.items():
            if not np.array_equal(table.values, before, equal_nan=True):
                problem = "the values of a TimedArray were changed during a run"
                raise refusal(None, problem, "set a variable of the group in their place")
        for recorder in translation.recorders:
            self._record(recorder)
        self.take_spikes_in_flight()
        behind = {array: it.take for array, it in self._table.items() if it.take and array not in self._lent}
        # The synapses of a rule that is not listed have empty arrays, which stay so.
        for array in (it for it in behind if it.size and not it.read_only):
            self._note_first_values(array)
        of_synapses = [(it, [own for own in it.state if behind.pop(own, None)]) for it in translation.plastic]
        for take in behind.values():
            take()
        for synapses, arrays in of_synapses:
            synapses.take_last(self._engine.simulation, *arrays)

    def take_spikes_in_flight(self) -> None:
        """Give each pathway's queue the spikes that it has yet to deliver."""
        engine, timeline = self._engine, self._translation.timeline
        engine.catch_up()
        # These spikes count by the step in which Brian hands them to its pathways.
        phase = timeline.schedule.delivery_phase - 1
        first, next_delivery = timeline.first(phase + 1), timeline.reached(engine.taken, phase + 1)
        end = timeline.reached(engine.taken, phase)
        for pathway, wiring in self._translation.pathways:
            group = self._translation.populations[firing_group(pathway).name]
            pathway.queue.order = group.given_spikes.recent(next_delivery, wiring.longest_delay(pathway))
            if group.keeps_spikes:
                # Earlier spikes of the group may have been repeated only for another pathway.
                longest, queue = wiring.longest_delay(pathway), pathway.queue
                earlier = self._first_spikes[pathway] + np.array([next_delivery - first, 0])
                steps, neurons = engine.spikes_of_phase(
                    group.name, max(next_delivery - longest, first), end, phase
                )
                fired = np.column_stack([next_delivery - steps, neurons])
                queue.spikes = queue.among(np.concatenate([earlier, fired]), longest)
                queue.fingerprint = fingerprint(pathway, wiring.rule, timeline.schedule.dt)

    def undo(self) -> None:
        """Leave Brian's objects as they were before the segment, since the engine cannot say how they are."""
        for array, values in self._first_values.items():
            if array.dynamic:
                array.resize(len(values))
            array.get_value()[:] = values
        for recorder in self._translation.recorders:
            recorder.undo()
        for pathway, spikes in self._first_spikes.items():
            pathway.queue.spikes, pathway.queue.order = spikes, self._first_orders[pathway]

    def _note_first_values(self, array: Any) -> None:
        if array not in self._first_values:
            self._first_values[array] = array.get_value().copy()

    def _record(self, recorder: Recorder) -> None:
        self._engine.catch_up()
        recorder.catch_up(self._engine, self._engine.taken, self.shown_step)

    def _take(self, population: Population, array: Any) -> None:
        population.put(array, self._engine.simulation.get(population.name, population.state[array]))

    def _give(self, population: Population, array: Any) -> None:
        self._engine.simulation.set(population.name, {population.state[array]: population.values_of(array)})
