"""Generators of currents and of Poisson spikes, as the `currents` and `poisson` drives of their targets.

Those have no delay. So an entry is shifted in time by the delay of its connections, and a change of a
generator reaches the model only when what it has sent before has arrived.
"""

from __future__ import annotations

from collections.abc import Hashable, Iterator
from dataclasses import dataclass, field

import numpy as np

from ranvier._fronts.spelling import by_neuron, part
from ranvier._tree import Tree, given
from ranvier.nest import _signals
from ranvier.nest._arrays import Floats, Ints, distinct, groups, repeats_before
from ranvier.nest._catalog import Role
from ranvier.nest._network import LAST_STEP, NEVER, Network
from ranvier.nest._nodes import Block
from ranvier.nest._placement import Population

Stimulus = tuple[str, str, int, Tree]
"""An entry with its population, its list and its place there."""


@dataclass(eq=False)
class Channel:
    """The connections from one block of generators to one population that have one delay and one receptor.

    Attributes:
        rows: The connections, in the table.
        generators: The index of each one's generator in the block.
        neurons: That of its target in the population.
        slots: The places of its entries in the population's list, with what they hold.
        alarm: The step at which it has to be asked again, although its generators have not been changed.
    """

    block: Block
    population: Population
    delay: int
    receptor: str | int | None
    rows: Ints
    generators: Ints
    neurons: Ints
    slots: dict[int, Tree] = field(default_factory=dict)
    alarm: int = NEVER
    _slot_of: dict[Hashable, int] = field(default_factory=dict)

    @property
    def key(self) -> str:
        """The population's list that it adds to."""
        return "currents" if self.block.model.role == Role.CURRENT_GENERATOR else "poisson"

    @property
    def lag(self) -> int:
        """What has the stamp n acts in the step that begins at n + lag."""
        return self.delay if self.key == "currents" else self.delay - 1

    def update(self, network: Network) -> None:
        """Take the present properties of the generators, if it keeps any."""

    def entries(self, network: Network) -> dict[Hashable, Tree]:
        """Return those for what the generators send from now on, each under a name that it keeps."""
        model, entries = self.block.model, dict[Hashable, Tree]()
        for at, generator in self.block.alike(
            self.generators, but_for=[_signals.STRENGTHS.get(model.base, "")]
        ):
            active = _signals.stamps(network, model, generator)
            if (first := max(active.start, network.step + 1)) >= min(active.stop, LAST_STEP):
                continue
            span = self._span(network, first, active.stop)
            weights, strengths = (
                network.table.weight[self.rows[at]],
                _signals.strengths(self.block, self.generators[at]),
            )
            if self.key == "currents":
                neurons, places = distinct(self.neurons[at])
                sums = np.asarray(np.bincount(places, weights * strengths), np.float64)
                amplitude = _signals.native(model, generator, sums, self.lag, network.dt)
                entries[len(entries)] = span | {"amplitude": amplitude} | self._part(neurons)
                continue
            drives = _drives(self.neurons[at], self._counted(weights), strengths)
            for nth, (neurons, weight, factors) in enumerate(drives):
                rate = _signals.native(model, generator, factors, self.lag, network.dt)
                own = given(rate=rate, weight=by_neuron(weight), receptor=self.receptor)
                entries[at[0], nth] = span | own | self._part(neurons)
        return entries

    def place(self, entries: dict[Hashable, Tree], lengths: dict[tuple[str, str], int]) -> list[Stimulus]:
        """Put entries in the place of its earlier ones, in lists of these `lengths`. Return what changes."""
        where = self.population.name, self.key
        while len(self.slots) < len(entries):
            self.slots[lengths.setdefault(where, 0)] = {}
            lengths[where] += 1
        # An entry's place keys its random numbers. So it keeps that, and one that is over stays silent.
        kept = {name: it for name, it in self._slot_of.items() if name in entries}
        free = iter(sorted(self.slots.keys() - kept.values()))
        self._slot_of = {name: kept[name] if name in kept else next(free) for name in entries}
        earlier = self.slots
        self.slots = {
            slot: it | {"rate": 0} if "rate" in it else {"amplitude": 0} for slot, it in earlier.items()
        }
        self.slots |= {self._slot_of[name]: it for name, it in entries.items()}
        return [(*where, slot, it) for slot, it in self.slots.items() if it != earlier[slot]]

    def _span(self, network: Network, first: int, end: int) -> Tree:
        stop = network.ms(end + self.lag) if end < LAST_STEP else None
        return given(start=network.ms(first + self.lag), stop=stop)

    def _part(self, neurons: Ints) -> Tree:
        return {"neurons": part(neurons)} if len(neurons) < self.population.size else {}

    def _counted(self, weights: Floats) -> Floats:
        return np.ones(len(weights)) if self.receptor in ("input", "drive") else weights


def _drives(neurons: Ints, weights: Floats, strengths: Floats) -> Iterator[tuple[Ints, Floats, Floats]]:
    """Yield few drives for these connections. Trains that reach a neuron with one weight add up to one."""
    if (neurons[1:] > neurons[:-1]).all():
        yield neurons, weights, strengths
        return
    order = np.lexsort((weights, neurons))
    neurons, weights = neurons[order], weights[order]
    firsts = np.flatnonzero(np.append(True, (np.diff(neurons) != 0) | (np.diff(weights) != 0)))
    sums = np.add.reduceat(strengths[order], firsts)
    for at in groups(repeats_before(neurons[firsts])):
        yield neurons[firsts[at]], weights[firsts[at]], sums[at]
