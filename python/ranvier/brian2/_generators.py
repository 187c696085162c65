"""The spikes of a `SpikeGeneratorGroup`."""

from __future__ import annotations

from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ranvier.brian2._errors import refusal
from ranvier.brian2._populations import Indices, Population
from ranvier.brian2._rules import descents_within
from ranvier.brian2._schedule import Timeline
from ranvier.model import Model


class Generator:
    """Gives a population the spikes that fall into a stretch of time, with any period unrolled.

    Attributes:
        changed_arrays: Those that its code changes.
        arrays: Those, and the ones that it reads.
        earlier_orders: The `order` of each of its pathways' queues when the segment began.
    """

    def __init__(self, group: Any, population: Population, timeline: Timeline) -> None:
        self._group, self._population, self._timeline = group, population, timeline
        self.changed_arrays = [group.variables[it] for it in ("_spikespace", "_lastindex")]
        read = ("neuron_index", "_timebins", "_period_bins")
        self.arrays, self._taken = self.changed_arrays + [group.variables[it] for it in read], 0
        self._period, phase = timeline.schedule.period(group.clock), timeline.schedule.fire_phase
        self._first, end = (-(-it // self._period) for it in (timeline.first(phase), timeline.end))
        ticks, neurons = (self._array(it).astype(np.int64) for it in ("_timebins", "neuron_index"))
        if (np.diff(ticks) < 0).any():
            problem = "it was given more spikes during a run, and Brian works out their steps before a run"
            raise refusal(group, problem, "call set_spikes between two runs")
        if cycle := int(self._array("_period_bins")[0]):
            beginnings = np.arange(self._first // cycle * cycle, end, cycle)
            ticks, neurons = np.add.outer(beginnings, ticks).ravel(), np.tile(neurons, len(beginnings))
        else:
            # After a time in which it was not active, Brian's generator makes up for what it has missed.
            done = self._array("_lastindex")[0]
            ticks, neurons = np.maximum(ticks[done:], self._first), neurons[done:]
        is_due = (ticks >= self._first) & (ticks < end)
        self._ticks, self._neurons = ticks[is_due], neurons[is_due]
        population.given_spikes.append((timeline.index(self._ticks * self._period, phase), self._neurons))
        population.generator = self
        self.earlier_orders: list[Indices] = []

    def order_of(self, steps: Indices, neurons: Indices) -> Indices:
        """Return the order of some of its spikes in Brian, which has those of one step by their times."""
        size = len(self._group)
        own = np.append(self._ticks * self._period * size + self._neurons, np.iinfo(np.int64).max)
        by_key = np.argsort(own)
        return np.lexsort([by_key[np.searchsorted(own, steps * size + neurons, sorter=by_key)], steps])

    def stand_in(self, model: Model) -> tuple[str, Indices] | None:
        """Return a source with the same spikes, whose numbers ascend in Brian's order within each step.

        The engine takes a step's spikes by their sources. So a neuron has a further stand-in for each place
        in that order at which it is needed.

        Returns:
            Its name, and the neuron for which each of its own stands. `None` if the group itself will do.
        """
        indices, neurons, rounds = self._spikes_in_order
        if not rounds.any():
            return None
        name, size = f"{self._population.name} in order", len(self._group)
        used, sources = np.unique(rounds * size + neurons, return_inverse=True)
        if name not in model.populations:
            trains = self._population.trains(indices, sources, len(used))
            model.add_spike_source(name, trains, record_spikes=False)
        return name, used % size

    def mixes_up(self, senders: NDArray[np.int32], receivers: NDArray[np.int32]) -> bool:
        """Tell whether some synapses may bring a neuron two spikes out of the order of their senders."""
        indices, neurons, rounds = self._spikes_in_order
        is_involved = np.isin(senders, neurons[np.isin(indices, indices[rounds > 0])])
        return bool(np.bincount(receivers[is_involved], minlength=1).max() > 1)

    def recent(self, step: int, longest_delay: int) -> Indices:
        """Return the age and the neuron of each spike that may be on its way at a step, in Brian's order."""
        indices, neurons, _ = self._spikes_in_order
        ages = step - self._steps_of(indices)
        # The schedule may have the generator on either side of the pathways.
        is_recent = (ages >= -1) & (ages <= longest_delay + 1)
        return np.column_stack([ages[is_recent], neurons[is_recent]])

    def _steps_of(self, indices: Indices) -> Indices:
        schedule = self._timeline.schedule
        return np.asarray((indices - self._timeline.index(0, schedule.fire_phase)) // schedule.stride)

    @cached_property
    def _spikes_in_order(self) -> tuple[Indices, Indices, Indices]:
        """The engine's step and the neuron of each, and how often the neurons have descended in that step."""
        indices, neurons = self._population.all_given_spikes()
        # Those that are repeated from an earlier run come after its own. Its list may no longer have them.
        own, first = len(self._ticks), self._timeline.first(self._timeline.schedule.delivery_phase)
        earlier = zip((first - self._steps_of(indices[own:])).tolist(), neurons[own:].tolist(), strict=True)
        rows = (row for it in self.earlier_orders for row in it.tolist())
        places = {(age, neuron): place for place, (age, neuron) in enumerate(rows)}
        ranks = np.append(np.arange(own), [places.get(it, 0) for it in earlier])
        order = np.lexsort((ranks, indices))
        return indices[order], neurons[order], descents_within(indices[order], neurons[order])

    def catch_up(self, taken: int) -> None:
        """Leave in the group what it would hold after so many steps of the engine."""
        last = (self._timeline.reached(taken, self._timeline.schedule.fire_phase) - 1) // self._period
        # The script may have changed the arrays since the last call for these steps.
        is_new, self._taken = taken != self._taken, taken
        if is_new and last >= self._first:
            fired = self._neurons[slice(*np.searchsorted(self._ticks, [last, last + 1]))]
            space, cycle = self._array("_spikespace"), self._array("_period_bins")[0]
            space[: len(fired)], space[-1] = fired, len(fired)
            done = np.searchsorted(self._array("_timebins"), last % cycle if cycle else last, "right")
            self._array("_lastindex")[0] = done

    def _array(self, name: str) -> Any:
        return self._group.variables[name].get_value()
