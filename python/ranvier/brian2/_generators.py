"""The spikes of a `SpikeGeneratorGroup`."""

from __future__ import annotations

from typing import Any

import numpy as np

from ranvier.brian2._errors import refusal
from ranvier.brian2._populations import Indices, Population
from ranvier.brian2._schedule import Timeline


class Generator:
    """Gives a population the spikes that fall into a stretch of time, with any period unrolled.

    Attributes:
        changed_arrays: Those that its code changes.
        arrays: Those, and the ones that it reads.
    """

    def __init__(self, group: Any, population: Population, timeline: Timeline) -> None:
        self._group, self._timeline = group, timeline
        self.changed_arrays = [group.variables[it] for it in ("_spikespace", "_lastindex")]
        read = ("neuron_index", "_timebins", "_period_bins")
        self.arrays, self._taken = self.changed_arrays + [group.variables[it] for it in read], 0
        self._period, phase = timeline.schedule.period(group.clock), timeline.schedule.fire_phase
        self._first, end = (-(-it // self._period) for it in (timeline.first(phase), timeline.end))
        ticks, neurons = (self._array(it).astype(np.int64) for it in ("_timebins", "neuron_index"))
        if (np.diff(ticks) < 0).any():
            problem = "it was given more spikes during a run, and Brian works out their steps before a run"
            raise refusal(group, problem, "call set_spikes between two runs")
        done = int(self._array("_lastindex")[0])
        if cycle := int(self._array("_period_bins")[0]):
            # Brian begins the list anew if the last spike that it has fired does not lie behind it.
            done = done if done and ticks[done - 1] < self._first % cycle else 0
            # `restore` can leave steps beyond the period, which Brian never reaches.
            ticks, neurons = ticks[ticks < cycle], neurons[ticks < cycle]
            beginnings = np.arange(self._first // cycle * cycle, end, cycle)
            ticks, neurons = np.add.outer(beginnings, ticks).ravel(), np.tile(neurons, len(beginnings))
        # In its first step, Brian's generator makes up for what it has missed.
        ticks, neurons = np.maximum(ticks[done:], self._first), neurons[done:]
        self._ticks, self._neurons = ticks[ticks < end], neurons[ticks < end]
        self._refuse_double_spikes()
        population.given_spikes.add(timeline.index(self._ticks * self._period, phase), self._neurons)
        population.generator = self

    def order_of(self, steps: Indices, neurons: Indices) -> Indices:
        """Return the order of some of its spikes in Brian, which has those of one step by their times."""
        size = len(self._group)
        own = np.append(self._ticks * self._period * size + self._neurons, np.iinfo(np.int64).max)
        by_key = np.argsort(own)
        return np.lexsort([by_key[np.searchsorted(own, steps * size + neurons, sorter=by_key)], steps])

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

    def _refuse_double_spikes(self) -> None:
        """A neuron of the engine fires once in a step. Brian checks only spikes that follow each other."""
        size = len(self._group)
        keys = np.sort(self._ticks * size + self._neurons)
        if len(doubles := keys[1:][keys[1:] == keys[:-1]]):
            tick, neuron = divmod(int(doubles[0]), size)
            time_ms = 1e3 * tick * self._group.clock.dt_
            problem = f"its neuron {neuron} would fire twice in the step at {time_ms:.12g} ms"
            fix = "keep one spike of a neuron in each step, or take a shorter dt"
            if tick == self._first:
                problem += ", where Brian also makes up for any missed spikes"
                fix += ". None is missed after set_spikes, in a run that begins at a multiple of any period"
            raise refusal(self._group, problem, fix)

    def _array(self, name: str) -> Any:
        return self._group.variables[name].get_value()
