"""The `weight_recorder`, which has an event for each spike that a synapse passes on.

A synapse that learns shows a spike one `min_delay` after it was fired. So the run goes on in such slices, and
the weights of the sources that have fired are read before their next spikes show too.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from ranvier.nest._arrays import Floats, Ints, among, groups, join
from ranvier.nest._network import NEVER
from ranvier.nest._outputs import Output
from ranvier.nest._synapses import ends_of

Reader = Callable[[int, Ints, Ints | None], tuple[Ints, Floats]]
"""Gives the ascending pairs and the weights of a projection between some sources and targets."""


@dataclass
class WeightTap:
    """One projection with its recorder, and the `senders` and `steps` of the spikes that have yet to show.

    If the sources only fire what the script gives them, that `is_foreseen`, and the run needs no slices.
    Spikes of one sender and step show together. `interim` has the weights after each but the last of them.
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

    def next_stop(self, now: int) -> int:
        """Return the last step up to which the run may go before `read` is called."""
        order = np.argsort(self.senders, kind="stable")
        is_repeat = (np.diff(self.senders[order]) == 0) & (np.diff(self.steps[order]) > 0)
        last_shown = self.steps[order][1:][is_repeat] - 1
        return int(last_shown.min(initial=NEVER if self.is_foreseen else now)) + self.latency

    def read(self, now: int, reader: Reader) -> None:
        """Give the recorder the events of the spikes that show by now."""
        if not (shown := int(self.steps.searchsorted(now - self.latency, "right"))):
            return
        (senders, self.senders), (steps, self.steps) = (
            np.split(it, [shown]) for it in (self.senders, self.steps)
        )
        pairs, weights = reader(self.projection, np.unique(senders), self.targets)
        sources, targets = ends_of(pairs)
        spikes, at = join(senders, sources)
        senders, steps, weights = senders[spikes], steps[spikes], weights[at]
        for sender, step in [it for it in self.interim if it[1] <= now - self.latency]:
            known = np.concatenate(self.interim.pop((sender, step)))
            weights[np.flatnonzero((senders == sender) & (steps == step))[: len(known)]] = known
        self.output.add(senders, steps, weights, targets[at], np.full(len(at), self.receptor))
