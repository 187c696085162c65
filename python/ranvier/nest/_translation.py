"""From what a script has created and connected to populations, projections, stimuli and feeds."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np

from ranvier._tree import Tree
from ranvier.nest import _signals
from ranvier.nest._arrays import Flags, Ints, groups
from ranvier.nest._by_row import merge_kinds
from ranvier.nest._catalog import Role
from ranvier.nest._feeds import Feeds, has_spike_weights, with_factors
from ranvier.nest._network import Network
from ranvier.nest._nodes import Block
from ranvier.nest._noise import NoiseChannel
from ranvier.nest._parrots import fed_parrots
from ranvier.nest._placement import Placement
from ranvier.nest._processes import is_poisson
from ranvier.nest._projections import Projections
from ranvier.nest._stimuli import Channel
from ranvier.nest._synapses import MOST_LISTED


@dataclass
class Addition:
    """What is new in a model: entries, channels, blocks of neurons, and the rows that are synapses."""

    populations: list[Tree] = field(default_factory=list)
    projections: list[Tree] = field(default_factory=list)
    channels: list[Channel] = field(default_factory=list)
    blocks: list[Block] = field(default_factory=list)
    synapses: Ints = field(default_factory=lambda: np.empty(0, np.int64))


class Translation:
    """It takes in all of the network at the first `Simulate`, and what is new at each later one.

    What comes later has to do nothing until then. So such neurons rest, and such synapses have the weight 0.
    """

    def __init__(self, network: Network) -> None:
        self._network, self._table = network, network.table
        self.placement, self.feeds, self.channels = Placement(network), Feeds(network), list[Channel]()
        self.projections = Projections(network, self.placement)
        self._blocks = self._rules = self._rows = 0

    def is_behind(self) -> bool:
        """Tell whether the script has created or connected anything since."""
        network = self._network
        return (self._blocks, self._rules, self._rows) != (
            len(network.nodes.blocks),
            len(network.rules),
            self._table.size,
        )

    def extend(self) -> Addition:
        """Take in all that is new."""
        network, table, added = self._network, self._table, Addition()
        blocks, rules = network.nodes.blocks[self._blocks :], network.rules[self._rules :]
        for rule in rules:
            if network.has_run or any(_need_relays(it.block)[it.indices].any() for it in rule.sources):
                rule.move_to(table)
        if not network.has_run:
            merge_kinds(network)
        for block in blocks:
            block.is_open = False
            _signals.update_schedules(network, block, np.arange(block.size))
        # A spatial rule's draws follow from the places of its populations, so those are known beforehand.
        are_fed = fed_parrots(network, blocks)
        for block in sorted(blocks, key=lambda it: not it.is_sheet):
            self._place(block, are_fed.get(block), added)
        for rule in (it for it in rules if it.rows is None):
            if entry := self.projections.add_rule(rule):
                added.projections.append(entry)
            else:
                rule.move_to(table)
        self._take_rows(self._rows + np.flatnonzero(table.projection[self._rows :] < 0), added)
        if self.projections.silent and not network.has_run:
            names = [it.name for it in self.placement.populations]
            added.populations.insert(names.index(self.projections.silent["name"]), self.projections.silent)
        self._blocks, self._rules, self._rows = len(network.nodes.blocks), len(network.rules), table.size
        return added

    def as_list(self, number: int) -> tuple[Tree, float] | None:
        """Make a list of a static projection that has yet to run. Return its new keys, and its sign."""
        projection = self.projections.all[number]
        rule, keys = projection.rule, dict[str, object]()
        if projection.kind.base != "static_synapse" or (rule and rule.expected > MOST_LISTED):
            return None
        if rule:
            rows = rule.move_to(self._table)
            self.projections.adopt_rows(projection, np.arange(rows.start, rows.stop), rule.first_weights)
            self._rows, keys = self._table.size, self.projections.as_list(projection)
        return keys, float(np.sign(projection.weights.sum()) or 1)

    def _place(self, block: Block, are_fed: Flags | None, added: Addition) -> None:
        placement, is_late, everyone = self.placement, self._network.has_run, np.arange(block.size)
        if block.model.role == Role.NEURON:
            added.populations += placement.add_neurons(block, everyone, at_rest=is_late)
            added.blocks.append(block)
        elif are_fed is not None:
            for places in sorted(groups(are_fed := are_fed[block.indices(everyone)]), key=lambda it: it[0]):
                if are_fed[places[0]]:
                    added.populations.append(placement.add_sources(block, places))
                else:
                    added.populations += placement.add_neurons(block, places, at_rest=is_late)
        elif block.model.role == Role.SPIKE_GENERATOR:
            self.feeds.begin(block)
            if "spike_times" in block.values and not is_late:
                self._place_generators(block, added)

    def _place_generators(self, block: Block, added: Addition) -> None:
        """Make sources of those that send all their spikes with the same weight."""
        if len(places := np.flatnonzero(~_need_relays(block)[block.indices(np.arange(block.size))])):
            added.populations.append(self.placement.add_sources(block, places))
            ids = block.first + np.sort(block.indices(places))
            self.feeds.add(ids, neuron=self.placement.numbers(ids))

    def _take_rows(self, rows: Ints, added: Addition) -> None:
        network, table, placement = self._network, self._table, self.placement
        sources, targets = table.source[rows], table.target[rows]
        from_, onto = network.nodes.roles(sources), network.nodes.roles(targets)
        facts = [(it.base == "static_synapse", it.receptor == 0) for it in table.kinds]
        is_static, is_first_port = np.array(facts, bool).reshape(-1, 2)[table.kind[rows]].T
        from_generator = from_ == Role.SPIKE_GENERATOR

        is_recorded = from_generator & (onto == Role.SPIKE_RECORDER)
        self.feeds.add(sources[is_recorded], tap=rows[is_recorded])
        onto_fed = placement.have_model(targets, "spike_source")
        fed, chained = (rows[onto_fed & is_first_port & it] for it in (from_generator, ~from_generator))
        self.feeds.add(table.source[fed], neuron=placement.numbers(table.target[fed]), delay=table.delay[fed])
        self.feeds.repeat(
            placement.numbers(table.source[chained]),
            placement.numbers(table.target[chained]),
            table.delay[chained],
        )

        onto_neuron = (onto <= Role.PARROT) & ~onto_fed
        are_poisson = np.concatenate(
            [[False], *(is_poisson(it, np.arange(it.size)) for it in network.nodes.blocks)]
        )
        is_stimulus = from_ == Role.CURRENT_GENERATOR
        is_stimulus |= are_poisson[sources] & onto_neuron & is_static
        added.channels = list(self._channels_of(rows[is_stimulus]))
        self.channels += added.channels

        is_synapse = (placement.numbers(sources) >= 0) & onto_neuron & ~(from_generator & network.has_run)
        if is_synapse.any():
            added.projections += self.projections.add_rows(rows[is_synapse])
        if len(relayed := rows[from_generator & onto_neuron & ~is_stimulus & ~is_synapse]):
            self._relay(relayed, added)
        added.synapses = rows[table.projection[rows] >= 0]

    def _relay(self, rows: Ints, added: Addition) -> None:
        """Give each of these connections from generators a neuron of its own, which fires its train."""
        rows, factors = with_factors(self._network, rows)
        neurons = self.placement.size + np.arange(len(rows))
        added.populations.append(self.placement.add_relays(len(rows)))
        added.projections += self.projections.add_relays(rows, neurons, factors)
        self.feeds.add(self._table.source[rows], neuron=neurons, factor=factors)

    def _channels_of(self, rows: Ints) -> Iterator[Channel]:
        nodes, table, placement = self._network.nodes, self._table, self.placement
        sources, numbers, delays = (
            table.source[rows],
            placement.numbers(table.target[rows]),
            table.delay[rows],
        )
        owners = placement.population_numbers(numbers)
        ports = np.array([it.receptor for it in table.kinds], int)[table.kind[rows]]
        for at in groups(nodes.block_numbers(sources), owners, delays, ports):
            block, population = nodes.block_of(sources[at[0]]), placement.populations[owners[at[0]]]
            receptor = (
                None if block.model.role == Role.CURRENT_GENERATOR else population.receptor(ports[at[0]])
            )
            yield (NoiseChannel if "std" in block.values else Channel)(
                block,
                population,
                int(delays[at[0]]),
                receptor,
                rows[at],
                sources[at] - block.first,
                numbers[at] - population.first,
            )


def _need_relays(block: Block) -> Flags:
    """Tell for each node whether its `spike_weights` keep it from being one source."""
    return has_spike_weights(block, np.arange(block.size))
