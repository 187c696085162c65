"""The spikes of a `SpikeGeneratorGroup`."""

from __future__ import annotations

from typing import Any

import numpy as np

from ranvier.brian2._populations import Population
from ranvier.brian2._schedule import Timeline


class Generator:
    """Gives a population the spikes that fall into a stretch of time, with any period unrolled."""

    def __init__(self, group: Any, population: Population, timeline: Timeline) -> None:
        self._group, self._timeline = group, timeline
        self._period, phase = timeline.schedule.period(group.clock), timeline.schedule.fire_phase
        self._first, end = (-(-it // self._period) for it in (timeline.first(phase), timeline.end))
        ticks, neurons = (self._array(it).astype(np.int64) for it in ("_timebins", "neuron_index"))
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

    def catch_up(self, taken: int) -> None:
        """Leave in the group what it would hold after so many steps of the engine."""
        last = (self._timeline.reached(taken, self._timeline.schedule.fire_phase) - 1) // self._period
        if last >= self._first:
            fired = self._neurons[slice(*np.searchsorted(self._ticks, [last, last + 1]))]
            space, cycle = self._array("_spikespace"), self._array("_period_bins")[0]
            space[: len(fired)], space[-1] = fired, len(fired)
            done = np.searchsorted(self._array("_timebins"), last % cycle if cycle else last, "right")
            self._array("_lastindex")[0] = done

    def _array(self, name: str) -> Any:
        return self._group.variables[name].get_value()
