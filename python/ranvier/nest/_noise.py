"""The `noise_generator`, which holds each current that it has drawn, with its mean, until the next draw."""

from __future__ import annotations

from collections.abc import Hashable
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from ranvier._fronts.spelling import by_neuron
from ranvier._tree import Tree
from ranvier.nest import _signals
from ranvier.nest._arrays import Floats, Ints, distinct, groups
from ranvier.nest._network import LAST_STEP, NEVER, Network
from ranvier.nest._stimuli import Channel


class _Draws(NamedTuple):
    """For each generator, the stamp of a draw, for how many steps that holds, and its distribution."""

    stamp: Ints
    interval: Ints
    mean: Floats
    std: Floats


@dataclass(eq=False)
class NoiseChannel(Channel):
    """The ranks key a draw by its time, the place of its entry, and the neuron's place in that.

    So an entry keeps its neurons, and a connection its entry, for as long as the draws stay on one grid.
    Where the generators of an entry differ otherwise, it is replaced whenever one of them changes.
    """

    def __post_init__(self) -> None:
        self._indices, self._owners = distinct(self.generators)
        never, nothing = np.zeros(len(self._indices), np.int64), np.zeros(len(self._indices))
        # The last draw before the last update, the first after it, and the stamps in which each is on.
        self._last = self._next = _Draws(never, never + 1, nothing, nothing)
        self._firsts = self._ends = never
        # The entry of each connection, or -1, and the phase and the interval of its draws there.
        self._homes, self._grids = np.full(len(self.rows), -1), np.zeros((2, len(self._indices)), np.int64)
        self._members: list[Ints] = []

    def update(self, network: Network, reconnected: Ints | None = None) -> None:
        """Take the present properties. The generators that have been `reconnected` draw anew at once."""
        block, indices, last = self.block, self._indices, self._draws_at(network.step)
        if reconnected is not None:
            last = last._replace(stamp=np.where(np.isin(indices, reconnected), -last.interval, last.stamp))
        self._firsts, self._ends = np.empty((2, len(indices)), np.int64)
        for at, generator in block.alike(indices, but_for=["mean", "std"]):
            active = _signals.stamps(network, block.model, generator)
            self._firsts[at], self._ends[at] = max(active.start, network.step + 1), active.stop
        intervals = network.steps("the dt of a noise_generator", block.column("dt", indices))
        stamps = np.maximum(last.stamp + last.interval, self._firsts)
        self._last = last
        self._next = _Draws(stamps, intervals, block.column("mean", indices), block.column("std", indices))

    def entries(self, network: Network) -> dict[Hashable, Tree]:
        """Return those that hold until the `alarm`."""
        now, owners, ends = network.step + 1, self._owners, self._ends
        begins = np.maximum(self._firsts, now)
        draws = self._draws_at(begins)
        dues, is_ahead = draws.stamp + draws.interval, begins < np.minimum(ends, LAST_STEP)
        # An entry begins with a draw, so it cannot wait for a generator that comes back between two.
        is_ready = is_ahead & ((begins == now) | (begins == draws.stamp))
        is_stale = np.any([a != b for a, b in zip(draws[1:], self._next[1:], strict=True)], axis=0)
        changes = [begins[is_ahead & ~is_ready], dues[is_ahead & is_stale & (dues < ends)]]

        grids = np.array([draws.stamp % draws.interval, draws.interval])
        self._homes[((grids != self._grids).any(axis=0) | (dues <= now))[owners]] = -1
        self._grids = grids
        homeless = np.flatnonzero((self._homes < 0) & is_ahead[owners])
        alike = groups(*(it[owners[homeless]] for it in (draws.stamp, draws.interval, ends)))
        self._house([homeless[at] for at in sorted(alike, key=lambda it: it[0])])

        entries: dict[Hashable, Tree] = {it: {"amplitude": 0} for it in range(len(self._members))}
        ready = np.flatnonzero(is_ready[owners])
        for at in (ready[it] for it in groups(self._homes[ready])):
            is_first = (own := begins[owners[at]]) == own.min()
            at, own_ends = at[is_first], ends[owners[at[is_first]]]
            changes += [own[~is_first], own_ends[own_ends < own_ends.max()]]
            span = self._span(network, draws.stamp[owners[at[0]]], own_ends.max())
            entries[int(self._homes[at[0]])] = span | self._current(network, at, draws)
        self.alarm = int(np.concatenate(changes).min(initial=NEVER + 1)) - 1
        return entries

    def _draws_at(self, stamps: Ints | int) -> _Draws:
        """Return the last draw of each generator up to a stamp."""
        first = self._next
        waited = np.minimum(stamps, self._ends - 1) - first.stamp
        latest = first._replace(stamp=first.stamp + waited // first.interval * first.interval)
        return _Draws._make(np.where(waited < 0, a, b) for a, b in zip(self._last, latest, strict=True))

    def _house(self, sets: list[Ints]) -> None:
        """Give each set of connections an entry that no other has."""
        vacant = iter(np.setdiff1d(np.arange(len(self._members)), self._homes).tolist() if sets else [])
        for at in sets:
            self._homes[at] = home = next(vacant, len(self._members))
            self._members[home : home + 1] = [distinct(self.neurons[at])[0]]

    def _current(self, network: Network, at: Ints, draws: _Draws) -> Tree:
        neurons, weights = self._members[self._homes[at[0]]], network.table.weight[self.rows[at]]
        places = neurons.searchsorted(self.neurons[at])
        mean, std = (weights * it[self._owners[at]] for it in (draws.mean, draws.std))
        entry = {"amplitude": by_neuron(np.bincount(places, mean, len(neurons)))}
        if std.any():
            spread = by_neuron(np.sqrt(np.bincount(places, std * std, len(neurons))))
            interval = network.ms(draws.interval[self._owners[at[0]]])
            entry["noise"] = {"gaussian": {"std": spread, "interval": interval}}
        return entry | self._part(neurons)
