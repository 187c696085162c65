"""Generators of currents and of Poisson spikes, as the `currents` and `poisson` drives of their targets.

Those have no delay. So an entry is shifted in time by the delay of its connections, and a change of a
generator reaches the model only when what it has sent before has arrived.
"""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np

from ranvier._fronts.spelling import by_neuron, part
from ranvier._tree import Tree, given
from ranvier.nest import _signals
from ranvier.nest._arrays import Floats, Ints, distinct, groups, repeats_before
from ranvier.nest._catalog import Role
from ranvier.nest._errors import refuse
from ranvier.nest._network import NEVER, Network
from ranvier.nest._nodes import Block
from ranvier.nest._placement import Placement, Population

MOST_FOR_A_PARROT = 0.1
"""The mean number of a drive's events in a step up to which a parrot, which fires once, keeps up with it."""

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
    """

    block: Block
    population: Population
    delay: int
    receptor: str | int | None
    rows: Ints
    generators: Ints
    neurons: Ints
    slots: dict[int, Tree] = field(default_factory=dict)

    @property
    def key(self) -> str:
        """The population's list that it adds to."""
        return "currents" if self.block.model.role == Role.CURRENT_GENERATOR else "poisson"

    @property
    def lag(self) -> int:
        """What has the stamp n acts in the step that begins at n + lag."""
        return self.delay if self.key == "currents" else self.delay - 1

    def entries(self, network: Network) -> list[Tree]:
        """Return those for all that the generators send from now on."""
        model, entries = self.block.model, []
        for at, generator in self.block.alike(
            self.generators, but_for=[_signals.STRENGTHS.get(model.base, ""), "std"]
        ):
            active = _signals.stamps(network, model, generator)
            if (first := max(active.start, network.step + 1)) >= active.stop:
                continue
            stop = network.ms(active.stop + self.lag) if active.stop < min(NEVER, 2**32) else None
            span = given(start=network.ms(first + self.lag), stop=stop)
            weights, strengths = (
                network.table.weight[self.rows[at]],
                _signals.strengths(self.block, self.generators[at]),
            )
            if self.key == "currents":
                entries.append(span | self._current(network, generator, at, weights, strengths))
                continue
            for neurons, weight, factors in _drives(self.neurons[at], self._counted(weights), strengths):
                rate = _signals.native(model, generator, factors, self.lag, network.dt)
                self._check_for_parrots(rate, network.dt)
                own = given(rate=rate, weight=by_neuron(weight), receptor=self.receptor)
                entries.append(span | own | self._part(neurons))
        return entries

    def place(self, entries: list[Tree], lengths: dict[tuple[str, str], int]) -> list[Stimulus]:
        """Put entries in the place of its earlier ones, in lists of these `lengths`. Return what changes."""
        where = self.population.name, self.key
        while len(self.slots) < len(entries):
            self.slots[lengths.setdefault(where, 0)] = {}
            lengths[where] += 1
        # An entry's place keys its random numbers, so one that is no longer needed stays, and is silent.
        silent = [it | {"rate": 0} if "rate" in it else {"amplitude": 0} for it in self.slots.values()]
        earlier, self.slots = self.slots, dict(zip(self.slots, entries + silent[len(entries) :], strict=True))
        return [(*where, slot, it) for slot, it in self.slots.items() if it != earlier[slot]]

    def _current(
        self, network: Network, generator: Tree, at: Ints, weights: Floats, strengths: Floats
    ) -> Tree:
        neurons, places = distinct(self.neurons[at])
        factors: Floats = np.bincount(places, weights * strengths)  # type: ignore[assignment]
        entry = {"amplitude": _signals.native(self.block.model, generator, factors, self.lag, network.dt)}
        if generator.get("std_mod"):
            refuse("the std_mod of a noise_generator", "set its std between calls of Simulate")
        if "std" in generator and (std := weights * self.block.column("std", self.generators[at])).any():
            interval = network.ms(network.steps("the dt of a noise_generator", generator["dt"]))
            entry["noise"] = {
                "gaussian": {"std": by_neuron(np.bincount(places, std**2) ** 0.5), "interval": interval}
            }
        return entry | self._part(neurons)

    def _part(self, neurons: Ints) -> Tree:
        return {"neurons": part(neurons)} if len(neurons) < self.population.size else {}

    def _counted(self, weights: Floats) -> Floats:
        return np.ones(len(weights)) if self.receptor == "drive" else weights

    def _check_for_parrots(self, rate: Tree | float | list[float], dt: float) -> None:
        if self.receptor != "drive":
            return
        sine = rate.get("sine") if isinstance(rate, dict) else None
        values = (
            np.abs(sine["amplitude"]) + sine["offset"]
            if sine
            else rate["values"]
            if isinstance(rate, dict)
            else rate
        )
        if (hz := np.max(values)) * dt / 1000 > MOST_FOR_A_PARROT:
            refuse(
                f"{hz:g} Hz into these parrots, which fire at most once in a step",
                "give them only generators as input, and such a rate from the start",
            )


def channels_of(network: Network, placement: Placement, rows: Ints) -> Iterator[Channel]:
    """Yield the channels that these rows of the table make up."""
    table = network.table
    sources, numbers, delays = table.source[rows], placement.numbers(table.target[rows]), table.delay[rows]
    owners, ports = (
        placement.population_numbers(numbers),
        np.array([it.receptor for it in table.kinds], int)[table.kind[rows]],
    )
    for at in groups(network.nodes.block_numbers(sources), owners, delays, ports):
        block, population, port = (
            network.nodes.block_of(sources[at[0]]),
            placement.populations[owners[at[0]]],
            ports[at[0]],
        )
        is_current = block.model.role == Role.CURRENT_GENERATOR
        if is_current and port:
            refuse(f"a current into receptor_type {port}", "leave that out, and it goes into the membrane")
        receptor = None if is_current else population.receptor(port)
        ends = sources[at] - block.first, numbers[at] - population.first
        yield Channel(
            block,
            population,
            int(delays[at[0]]),
            "drive" if receptor == "input" else receptor,
            rows[at],
            *ends,
        )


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
