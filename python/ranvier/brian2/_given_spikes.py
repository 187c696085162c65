"""The spikes that a population has to fire: those of a generator, and those from before the run."""

from __future__ import annotations

from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from ranvier.brian2._schedule import Timeline

Indices = NDArray[np.int64]


class GivenSpikes:
    """Keeps those of one step in Brian's order. A generator has them by their times, and not by its neurons.

    So a step's spikes are cut into runs of ascending neurons. The number of its run is a spike's *turn*.

    Attributes:
        indices: The engine's step of each, in ascending order.
        neurons: Which one fires it.
    """

    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self.indices: Indices = np.empty(0, np.int64)
        self.neurons: Indices = np.empty(0, np.int64)

    def add(self, indices: Indices, neurons: Indices) -> None:
        """Add some, which come in Brian's order within each step."""
        indices, neurons = np.append(self.indices, indices), np.append(self.neurons, neurons)
        order = np.argsort(indices, kind="stable")
        self.indices, self.neurons = indices[order], neurons[order]
        vars(self).pop("turns", None)

    def repeat(self, spikes: Indices, orders: list[Indices]) -> None:
        """Add some from before the run, as rows of an age and a neuron. Queues have kept their `orders`."""
        timeline, phase = self._timeline, self._timeline.schedule.delivery_phase
        indices, neurons = timeline.index(timeline.first(phase) - spikes[:, 0], phase) - 1, spikes[:, 1]
        rows = (row for it in orders for row in it.tolist())
        if places := {(age, neuron): place for place, (age, neuron) in enumerate(rows)}:
            own = zip(self._ages(indices, timeline.first(phase)).tolist(), neurons.tolist(), strict=True)
            order = np.argsort([places.get(it, 0) for it in own], kind="stable")
            indices, neurons = indices[order], neurons[order]
        self.add(indices, neurons)

    @cached_property
    def turns(self) -> Indices:
        """That of each spike, from 1 on."""
        is_new = np.diff(self.indices, prepend=-1) != 0
        descents = np.cumsum(np.diff(self.neurons, prepend=0) < 0)
        return np.asarray(1 + descents - np.maximum.accumulate(np.where(is_new, descents, 0)))

    @property
    def are_mixed(self) -> bool:
        """Whether the spikes of any step are not in the order of their neurons."""
        return bool((self.turns > 1).any())

    def mix_up(self, senders: NDArray[np.int32], receivers: NDArray[np.int32]) -> bool:
        """Tell whether some synapses may bring a neuron two spikes out of the order of their senders."""
        mixed = self.neurons[np.isin(self.indices, self.indices[self.turns > 1])]
        return bool(np.bincount(receivers[np.isin(senders, mixed)], minlength=1).max() > 1)

    def recent(self, step: int, longest_delay: int) -> Indices:
        """Return the age and the neuron of each that may be on its way at a step, if their order matters."""
        ages = self._ages(self.indices, step)
        # The schedule may have a generator on either side of the pathways.
        is_recent = (ages >= -1) & (ages <= longest_delay + 1) & self.are_mixed
        return np.column_stack([ages[is_recent], self.neurons[is_recent]])

    def _ages(self, indices: Indices, step: int) -> Indices:
        """Return how many of Brian's steps before this one they were fired."""
        schedule = self._timeline.schedule
        return np.asarray(step - (indices - self._timeline.index(0, schedule.fire_phase)) // schedule.stride)


def trains(indices: Indices, sources: Indices, size: int, dt_ms: float) -> list[list[float]]:
    """Return the times at which each of so many sources has to fire, for spikes in these steps."""
    order = np.argsort(sources, kind="stable")
    # A spike's time is rounded up to the end of its step.
    times = ((indices[order] + 0.5) * dt_ms).tolist()
    bounds = np.searchsorted(sources[order], np.arange(size + 1)).tolist()
    return [times[bounds[it] : bounds[it + 1]] for it in range(size)]
