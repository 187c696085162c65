"""Several spikes of one source and step, on synapses that a `weight_recorder` follows.

The ranks show weights only between steps. So forks that fire fewer of the spikes tell the weights between.
"""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from ranvier.nest._arrays import Ints, repeats_before
from ranvier.nest._feeds import Spikes
from ranvier.nest._network import Network
from ranvier.nest._placement import Placement
from ranvier.nest._ranks import Mark, Ranks
from ranvier.nest._synapses import ends_of, pair_keys
from ranvier.nest._weight_recorders import Reader, WeightTap


class _Burst(NamedTuple):
    """The spikes of one step that were fired after a `mark`. `nth` counts earlier ones of the same neuron."""

    step: int
    neurons: Ints
    nth: Ints
    mark: Mark


class Bursts:
    """Holds such spikes back until the step before theirs. What is `waiting` is called at its step."""

    def __init__(
        self,
        network: Network,
        placement: Placement,
        ranks: Ranks,
        taps: list[WeightTap],
        reader: Reader,
        waiting: dict[int, list[Callable[[], None]]],
    ) -> None:
        self._network, self._placement, self._ranks = network, placement, ranks
        self._taps, self._reader, self._waiting = taps, reader, waiting
        # Coming spikes of recorded sources, as pairs of step and neuron: all, and those that are held back.
        self._coming = self._held = np.empty(0, np.int64)
        self._fired: list[_Burst] = []

    def hold(self, batches: list[Spikes]) -> list[tuple[Ints, Ints]]:
        """Take those of the next spikes that are in bursts. Return the neurons and steps of all others."""
        if not (batches and (tapped := [it.sources for it in self._taps])):
            return [(it.neurons, it.steps) for it in batches]
        each = [pair_keys(it.steps, it.neurons) for it in batches]
        new = np.concatenate(each)
        new = new[np.isin(self._placement.ids[ends_of(new)[1]], np.concatenate(tapped))]
        self._coming = np.append(self._coming[ends_of(self._coming)[0] > self._network.step], new)
        pairs, counts = np.unique(self._coming, return_counts=True)
        new = new[np.isin(new, pairs[counts > 1])]
        for step in np.setdiff1d(ends_of(new)[0], ends_of(self._held)[0]).tolist():
            self._waiting[step - 1].append(partial(self._fire, step))
        self._held = np.sort(np.append(self._held, new))
        return [ends_of(it[~np.isin(it, new)])[::-1] for it in each]

    def read_again(self) -> None:
        """Take note that the synapses have been changed, before which some bursts may not have shown."""
        self._forget_shown()
        for burst in self._fired:
            self._read(burst)

    def _forget_shown(self) -> None:
        shown = self._network.step - self._network.delay_extremes[0]
        self._fired = [it for it in self._fired if it.step > shown]

    def _fire(self, step: int) -> None:
        pairs, self._held = np.split(self._held, [ends_of(self._held)[0].searchsorted(step, "right")])
        coming, neurons = np.sort(self._coming[ends_of(self._coming)[0] == step]), ends_of(pairs)[1]
        # The first spike of a burst may have been fired in an earlier run, when it was still alone.
        after = pairs.searchsorted(pairs, "right") - np.arange(len(pairs))
        nth = repeats_before(coming)[coming.searchsorted(pairs, "right") - after]
        self._forget_shown()
        self._fired.append(_Burst(step, neurons, nth, self._ranks.fire_marked(self._spelt(neurons, step))))
        self._read(self._fired[-1])

    def _read(self, burst: _Burst) -> None:
        step, neurons, nth, mark = burst
        for count in range(1, nth.max() + 1):
            spikes = self._spelt(neurons[nth < count], step)
            with self._ranks.instead(mark, spikes, step + self._network.delay_extremes[0]):
                for tap in self._taps:
                    tap.take_interim(self._placement.ids[neurons[nth == count]], step, count, self._reader)

    def _spelt(self, neurons: Ints, step: int) -> list[tuple[str, Ints, Ints]]:
        owners = self._placement.by_population(neurons)
        return [(it.name, neurons[at] - it.first, np.full(len(at), step)) for it, at in owners]
