"""Filling a `StateMonitor` of synapses.

The engine records a variable of a projection for one choice of synapses, at the multiples of one interval.
A monitor that does not fit those is *polled*: the simulation stops at each of its ticks, and is asked.
"""

from __future__ import annotations

import math
from typing import Any

import numpy as np

from ranvier.brian2._monitors import Recorder, Records
from ranvier.brian2._plastic import PlasticSynapses
from ranvier.brian2._populations import Indices
from ranvier.brian2._schedule import Timeline, ticks_between
from ranvier.brian2._tasks import Task
from ranvier.simulation import Simulation

# A monitor with fewer samples is polled.
_FEWEST_TRACED = 10

# So is one for which the engine would have to take over so many times more samples than it needs.
_MOST_OVERSAMPLED = 8


class SynapseRecorder(Recorder):
    """Appends to one monitor of synapses. Those with shorter periods are made first.

    Args:
        plastic: `None` if the synapses have no synapse model.

    Attributes:
        polls: After how many steps of the engine it has to be given the simulation, each time.
        fixed: The arrays that it takes to be constant.
    """

    def __init__(self, monitor: Task, plastic: PlasticSynapses | None, timeline: Timeline) -> None:
        super().__init__(monitor, timeline)
        self._rows, self._plastic = monitor.record.astype(np.int64), plastic
        # The engine's variable for each of the monitor's that changes.
        self._held = plastic.recorded_by(monitor) if plastic and len(self._rows) else {}
        others = set(monitor.record_variables if len(self._rows) else ()) - self._held.keys()
        self.fixed = {monitor.source.variables[it] for it in others}
        self._constants = {it: monitor.source.variables[it].get_value()[self._rows] for it in others}
        self._polled: list[dict[str, Any]] = []

        ends = sample_indices(monitor, timeline) + 1
        self.polls: list[int] = ends.tolist() if self._held else []
        if plastic and self._held and len(ends) >= _FEWEST_TRACED:
            interval = math.gcd(*ends[:2].tolist(), *map(plastic.trace_interval, self._held.values()))
            if ends[1] - ends[0] <= _MOST_OVERSAMPLED * interval:
                self.polls = []
                for name in self._held.values():
                    plastic.trace(name, self._rows, interval)

    def poll(self, simulation: Simulation) -> None:
        """Take a sample."""
        assert self._plastic
        held = self._held.items()
        self._polled.append({name: self._plastic.values(simulation, it, self._rows) for name, it in held})

    def _append(self, records: Records, steps: Indices) -> None:
        columns = self._constants | {"t": self._times(steps)}
        for name, held in self._held.items():
            assert self._plastic
            if self.polls:
                columns[name] = [it[name] for it in self._polled[: len(steps)]]
            else:
                indices = self._timeline.index(steps, self._phase)
                columns[name] = self._plastic.traces(records.results, held, self._rows, indices)
        del self._polled[: len(steps)]
        self._extend(len(steps), columns)


def sample_indices(monitor: Task, timeline: Timeline) -> Indices:
    """Return the engine's steps at whose end a monitor of synapses has its samples."""
    period = timeline.schedule.period(monitor.clock)
    return np.asarray(
        timeline.index(ticks_between(timeline.first(monitor.phase), timeline.end, period), monitor.phase)
    )


def aligning_lead(monitors: list[Task], timeline: Timeline) -> int:
    """Return the further idle steps after which the first monitor ticks at the multiples of its interval."""
    ends = sample_indices(monitors[0], timeline) + 1 if monitors else np.empty(0, np.int64)
    return int(-ends[0] % (ends[1] - ends[0])) if len(ends) >= _FEWEST_TRACED else 0
