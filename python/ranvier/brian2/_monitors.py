"""Filling Brian's monitors with what the engine has recorded."""

from __future__ import annotations

from typing import Any, Protocol

import numpy as np
from brian2.core.variables import ArrayVariable
from numpy.typing import NDArray

from ranvier.brian2._populations import Indices, Population, Probe
from ranvier.brian2._schedule import Timeline, ticks_between
from ranvier.reading import Run


class Records(Protocol):
    """What a simulation has recorded so far."""

    @property
    def results(self) -> Run:
        """All of it, once it is committed."""

    def spikes(self, population: str, first: int, end: int) -> tuple[Indices, Indices]:
        """Return the steps of Brian and the neurons of the spikes in some of Brian's steps."""

    def samples(self, population: str, probe: Probe, indices: Indices) -> NDArray[np.float64]:
        """Return a row for each of these evenly spaced steps of the engine, with a column for each neuron."""


class Recorder:
    """Appends to one monitor.

    Attributes:
        arrays: Those of the monitor.
    """

    def __init__(self, monitor: Any, timeline: Timeline) -> None:
        self._monitor, self._timeline = monitor, timeline
        self._phase, self._period = monitor.phase, timeline.schedule.period(monitor.clock)
        self._next = timeline.first(self._phase)
        own = (it for it in monitor.variables.values() if isinstance(it, ArrayVariable))
        self.arrays = [it for it in own if it.owner.name == monitor.name]
        self._first_counts = {
            it: it.get_value().copy() for it in self.arrays if it.name in ("N", "count") and not it.dynamic
        }

    def catch_up(self, records: Records, taken: int, before: int | None = None) -> None:
        """Append what has happened in so many steps of the engine, perhaps only `before` one of Brian's."""
        end = self._timeline.reached(taken, self._phase)
        end = end if before is None else min(end, before)
        if len(steps := ticks_between(self._next, end, self._period)):
            self._append(records, steps)
        self._next = end

    def undo(self) -> None:
        """Drop all that it has appended."""
        self._monitor.resize(int(self._first_counts[self._monitor.variables["N"]][0]))
        for array, values in self._first_counts.items():
            array.get_value()[:] = values

    def _append(self, records: Records, steps: Indices) -> None:
        raise NotImplementedError

    def _times(self, steps: Indices) -> Any:
        return steps // self._period * self._monitor.clock.dt_

    def _extend(self, count: int, columns: dict[str, Any]) -> None:
        variables = self._monitor.variables
        before = int(variables["N"].get_value()[0])
        self._monitor.resize(before + count)
        variables["N"].set_value(before + count)
        for name, values in columns.items():
            variables[name].get_value()[before:] = values


class GroupRecorder(Recorder):
    """For a monitor of neurons."""

    def __init__(self, monitor: Any, population: Population, timeline: Timeline) -> None:
        super().__init__(monitor, timeline)
        # Unfolded synapses are a group with no `start`.
        self._population, self._start = population.name, getattr(monitor.source, "start", 0)
        self._stop = self._start + len(monitor.source)

    def _spikes(self, records: Records, steps: Indices) -> tuple[Indices, Indices]:
        """Return the steps of the source's spikes, and their neurons within the source."""
        fired, neurons = records.spikes(self._population, int(steps[0]), int(steps[-1]) + 1)
        is_ours = (neurons >= self._start) & (neurons < self._stop)
        return fired[is_ours], neurons[is_ours] - self._start

    def _samples(self, records: Records, probe: Probe, steps: Indices) -> NDArray[np.float64]:
        return records.samples(self._population, probe, self._timeline.index(steps, self._phase))


class StateRecorder(GroupRecorder):
    """For a `StateMonitor` of neurons."""

    def __init__(self, monitor: Any, population: Population, timeline: Timeline) -> None:
        super().__init__(monitor, population, timeline)
        neurons, self._columns = np.unique(monitor.record.astype(np.int64) + self._start, return_inverse=True)
        self._probes = (
            population.probe(monitor, sorted(monitor.record_variables), neurons) if len(neurons) else {}
        )

    def _append(self, records: Records, steps: Indices) -> None:
        columns = {
            name: self._samples(records, it, steps)[:, self._columns] for name, it in self._probes.items()
        }
        self._extend(len(steps), columns | {"t": self._times(steps)})


class EventRecorder(GroupRecorder):
    """For a `SpikeMonitor` or an `EventMonitor`.

    The engine keeps only spikes. So any other event, and any variable, is sampled in each step.
    """

    def __init__(self, monitor: Any, population: Population, timeline: Timeline) -> None:
        super().__init__(monitor, population, timeline)
        neurons, names = np.arange(self._start, self._stop), sorted(monitor.record_variables - {"i", "t"})
        self._probes = population.probe(monitor, names, neurons) if names else {}
        self._flag = None if monitor.event == "spike" else population.probe_event(monitor, neurons)
        population.keeps_spikes |= not self._flag
        self._source = population

    def _append(self, records: Records, steps: Indices) -> None:
        if self._flag:
            rows, neurons = np.nonzero(self._samples(records, self._flag, steps))
        else:
            fired, neurons = self._spikes(records, steps)
            if self._source.generator:
                neurons = neurons[self._source.generator.order_of(fired, neurons + self._start)]
            rows = (fired - steps[0]) // self._period
        columns: dict[str, Any] = {
            name: self._samples(records, it, steps)[rows, neurons] for name, it in self._probes.items()
        }
        columns |= {"i": neurons, "t": self._times(steps[rows])}
        self._extend(len(rows), {name: columns[name] for name in self._monitor.record_variables})
        self._monitor.variables["count"].get_value()[:] += np.bincount(
            neurons, minlength=self._stop - self._start
        )


class RateRecorder(GroupRecorder):
    """For a `PopulationRateMonitor`."""

    def __init__(self, monitor: Any, population: Population, timeline: Timeline) -> None:
        super().__init__(monitor, population, timeline)
        population.keeps_spikes = True

    def _append(self, records: Records, steps: Indices) -> None:
        fired, _ = self._spikes(records, steps)
        counts = np.bincount((fired - steps[0]) // self._period, minlength=len(steps))
        rates = counts / self._monitor.clock.dt_ / (self._stop - self._start)
        self._extend(len(steps), {"t": self._times(steps), "rate": rates})


RECORDERS: dict[str, type[GroupRecorder]] = {
    "statemonitor": StateRecorder,
    "spikemonitor": EventRecorder,
    "ratemonitor": RateRecorder,
}
"""By the name of Brian's template for the monitor."""
