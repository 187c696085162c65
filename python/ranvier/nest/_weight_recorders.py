"""The `weight_recorder`, which has an event for each spike that a synapse passes on.

A synapse that learns takes a spike one `min_delay` after it was fired. The ranks then sample its weight, as
the projection's `record.at_spikes` tells them to. Several spikes of one source and step give one sample.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

import numpy as np

from ranvier.nest._arrays import Floats, Ints, among, groups, join
from ranvier.nest._outputs import Output
from ranvier.nest._placement import Placement
from ranvier.nest._synapses import ends_of, pair_keys
from ranvier.reading import Run

Reader = Callable[[int, Ints, Ints | None], tuple[Ints, Floats]]
"""Gives the ascending pairs and the weights of a projection between some sources and targets."""

Stretches = Callable[[int, int], Iterable[tuple[Run, int, int]]]
"""Divides the steps after one and through another among the runs that have them."""

# Only stores of the first formats know samples by a number, and none has this one.
_NO_NUMBER = 2**31


@dataclass
class WeightTap:
    """One projection with its recorder, and the `senders` and `steps` of the spikes that have yet to show.

    Attributes:
        latency: After how many steps a spike shows in the weights.
        is_foreseen: Whether the sources only fire what the script gives them, so that spikes are known ahead.
        shown: The steps and senders of the spikes that show and that the recorder lacks, as `pair_keys`.
        interim: Spikes of one sender and step show together. These are the weights after each but the last.
    """

    output: Output
    projection: int
    receptor: int
    sources: Ints
    targets: Ints | None
    latency: int
    is_foreseen: bool
    senders: Ints = field(default_factory=lambda: np.empty(0, np.int64))
    steps: Ints = field(default_factory=lambda: np.empty(0, np.int64))
    shown: list[Ints] = field(default_factory=list)
    interim: dict[tuple[int, int], list[Floats]] = field(default_factory=dict)

    def take_interim(self, senders: Ints, step: int, count: int, reader: Reader) -> None:
        """Keep the weights of some senders after so many of their spikes of this step."""
        pairs, weights = reader(self.projection, senders, self.targets)
        sources = ends_of(pairs)[0]
        for at in groups(sources):
            self.interim.setdefault((int(sources[at[0]]), step), [])[count - 1 :] = [weights[at]]

    def take_spikes(self, senders: Ints, steps: Ints) -> None:
        """Take the next spikes of any neurons."""
        is_own = among(senders, self.sources)
        senders, steps = np.append(self.senders, senders[is_own]), np.append(self.steps, steps[is_own])
        order = np.argsort(steps, kind="stable")
        self.senders, self.steps = senders[order], steps[order]

    def note_shown(self, now: int) -> None:
        """Set aside the spikes that show by now."""
        if count := int(self.steps.searchsorted(now - self.latency, "right")):
            self.shown.append(pair_keys(self.steps[:count], self.senders[:count]))
            self.senders, self.steps = self.senders[count:], self.steps[count:]

    def events(self, placement: Placement, stretches: Stretches) -> tuple[Ints, Ints, Floats, Ints, Ints]:
        """Return the senders, steps, weights, targets and receptors for the `shown` spikes."""
        shown = np.sort(np.concatenate(self.shown))
        steps, senders = ends_of(shown)
        spikes, targets, weights = self._samples(placement, stretches, int(steps[0]), int(steps[-1]))
        order = np.lexsort((targets, spikes))
        nth, at = join(shown, spikes[order])
        keys, targets, weights = shown[nth], targets[order[at]], weights[order[at]]
        for (sender, step), known in self.interim.items():
            key = pair_keys(np.array([step]), np.array([sender]))[0]
            own = weights[keys.searchsorted(key) : keys.searchsorted(key, "right")]
            own[: sum(map(len, known))] = np.concatenate(known)[: len(own)]
        return senders[nth], steps[nth], weights, targets, np.full(len(at), self.receptor)

    def forget_shown(self) -> None:
        """Take note that the recorder has those events."""
        last = ends_of(self.shown[-1])[0].max()
        self.shown, self.interim = [], {key: it for key, it in self.interim.items() if key[1] > last}

    def _samples(
        self, placement: Placement, stretches: Stretches, first: int, last: int
    ) -> tuple[Ints, Ints, Floats]:
        """Return the spike, the target and the weight of each synapse's samples for these steps' spikes."""
        owners = placement.by_population(placement.numbers(self.sources))
        names = [f"projections.{self.projection}.at_spikes.{it.name}" for it, _ in owners]
        found = [
            run._log.samples(after, through, [(0, placement.size)], (name, _NO_NUMBER))
            for run, after, through in stretches(first + self.latency - 1, last + self.latency)
            for name in names
        ]
        steps, targets, values = map(np.concatenate, zip(*found, strict=True))
        # Each synapse has two samples: its source, and its weight.
        senders = placement.ids[values[::2].astype(np.int64)]
        spikes = pair_keys(steps[::2].astype(np.int64) - self.latency, senders)
        return spikes, placement.ids[targets[::2]], values[1::2]


def give_events(taps: list[WeightTap], placement: Placement, stretches: Stretches) -> None:
    """Give the one recorder of some taps the events of their `shown` spikes, in the order of time."""
    if taps := [it for it in taps if it.shown]:
        each = (it.events(placement, stretches) for it in taps)
        columns = [np.concatenate(it) for it in zip(*each, strict=True)]
        order = np.argsort(columns[1], kind="stable")
        taps[0].output.add(*(it[order] for it in columns))
        for tap in taps:
            tap.forget_shown()
