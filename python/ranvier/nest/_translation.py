"""From what a script has created and connected to populations, projections, stimuli and feeds."""

from __future__ import annotations

from dataclasses import dataclass, field

import numpy as np

from ranvier._tree import Tree
from ranvier.nest import _signals
from ranvier.nest._arrays import Flags, Ints
from ranvier.nest._catalog import Role, learns
from ranvier.nest._errors import refuse
from ranvier.nest._feeds import Feeds, has_spike_weights, with_factors
from ranvier.nest._network import Network
from ranvier.nest._nodes import Block
from ranvier.nest._placement import Placement
from ranvier.nest._processes import has_one_train
from ranvier.nest._projections import Projections
from ranvier.nest._stimuli import MOST_FOR_A_PARROT, Channel, channels_of

# Up to so many parrots get Poisson spikes from the script's process, which is exact. More draw their own.
_MOST_FED_PARROTS = 100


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
        self.placement, self.feeds, self.channels = Placement(), Feeds(network), list[Channel]()
        self.projections = Projections(network, self.placement)
        # The rows whose trains are fired by neurons of their own.
        self.relayed = np.empty(0, np.int64)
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
            if network.has_run or any(has_spike_weights(it.block) for it in rule.sources):
                rule.move_to(table)
        for block in blocks:
            block.is_open = False
            _signals.update_schedules(network, block, np.arange(block.size))
        # A spatial rule's draws follow from the places of its populations, so those are known beforehand.
        for block in sorted(blocks, key=lambda it: not it.is_sheet):
            self._place(block, added)
        for rule in (it for it in rules if it.rows is None):
            if entry := self.projections.add_rule(rule):
                added.projections.append(entry)
            else:
                rule.move_to(table)
        self._take_rows(self._rows + np.flatnonzero(table.projection[self._rows :] < 0), added)
        self._blocks, self._rules, self._rows = len(network.nodes.blocks), len(network.rules), table.size
        return added

    def _place(self, block: Block, added: Addition) -> None:
        role, is_late = block.model.role, self._network.has_run
        if role == Role.NEURON or (role == Role.PARROT and not self._can_be_fed(block)):
            added.populations += self.placement.add_neurons(block, at_rest=is_late)
            added.blocks.append(block)
        elif role == Role.PARROT:
            added.populations.append(self.placement.add_sources(block, block.size))
        elif "spike_times" in block.values and not has_spike_weights(block) and not is_late:
            added.populations.append(self.placement.add_sources(block, block.size))
            ids = block.first + np.arange(block.size)
            self.feeds.add(ids, neuron=self.placement.numbers(ids), factor=1)

    def _can_be_fed(self, parrots: Block) -> bool:
        """Tell whether these parrots are best given their spikes. They can then fire many in one step."""
        network, table = self._network, self._table
        sources = table.source[
            (table.target >= parrots.first) & (table.target < parrots.first + parrots.size)
        ]
        blocks = [network.nodes.blocks[it] for it in np.unique(network.nodes.block_numbers(sources))]
        if any(it.model.role != Role.SPIKE_GENERATOR for it in blocks):
            return False
        are_drives = blocks and all(
            _is_poisson(it) and _peak_hz(it) * network.dt / 1000 <= MOST_FOR_A_PARROT for it in blocks
        )
        return parrots.size <= _MOST_FED_PARROTS or not are_drives

    def _take_rows(self, rows: Ints, added: Addition) -> None:
        network, table, placement = self._network, self._table, self.placement
        blocks = network.nodes.blocks
        sources, targets = (network.nodes.block_numbers(it[rows]) for it in (table.source, table.target))

        def of_blocks(ends: Ints, flags: list[bool]) -> Flags:
            return np.array(flags, bool)[ends]

        def of_kinds(flags: list[bool]) -> Flags:
            return np.array(flags, bool)[table.kind[rows]]

        is_static = of_kinds([it.base == "static_synapse" for it in table.kinds])
        from_generator = of_blocks(sources, [it.model.role == Role.SPIKE_GENERATOR for it in blocks])
        onto_fed = of_blocks(targets, [placement.is_source(it) for it in blocks])
        onto_neuron = of_blocks(targets, [it.model.role <= Role.PARROT for it in blocks]) & ~onto_fed
        from_placed = of_blocks(sources, [it in placement.blocks for it in blocks])
        if (from_placed & ~from_generator & onto_fed).any():
            refuse("connecting a neuron to a parrot after Simulate", "connect them before")

        if network.has_run and of_blocks(targets, [it.model.role == Role.TRANSMITTER for it in blocks]).any():
            refuse("connecting to a volume_transmitter after Simulate", "connect to it before")

        recorded = rows[
            from_generator & of_blocks(targets, [it.model.role == Role.SPIKE_RECORDER for it in blocks])
        ]
        self.feeds.add(table.source[recorded], recorder=table.target[recorded])
        repeated = rows[from_generator & onto_fed & of_kinds([it.receptor == 0 for it in table.kinds])]
        if any(table.kinds[it].base != "static_synapse" for it in np.unique(table.kind[rows[onto_fed]])):
            refuse(
                "other synapses than static ones from a generator to a parrot", "put a parrot between them"
            )
        self.feeds.add(
            table.source[repeated],
            neuron=placement.numbers(table.target[repeated]),
            delay=table.delay[repeated],
        )

        is_stimulus = of_blocks(sources, [it.model.role == Role.CURRENT_GENERATOR for it in blocks])
        is_stimulus |= of_blocks(sources, [_is_poisson(it) for it in blocks]) & onto_neuron & is_static
        added.channels = list(channels_of(network, placement, rows[is_stimulus]))
        self.channels += added.channels

        is_synapse = from_placed & onto_neuron & ~(from_generator & network.has_run)
        if is_synapse.any():
            if network.has_run and not is_static[is_synapse].all():
                refuse(
                    "new synapses with a state after Simulate", "connect them before, or use a static_synapse"
                )
            added.synapses = rows[is_synapse]
            added.projections += self.projections.add_rows(added.synapses, are_silent=network.has_run)
        if len(relayed := rows[from_generator & onto_neuron & ~is_stimulus & ~is_synapse]):
            self._relay(relayed, added)

    def _relay(self, rows: Ints, added: Addition) -> None:
        """Give each of these connections from generators a neuron of its own, which fires its train."""
        if any(learns(self._table.kinds[it].base) for it in np.unique(self._table.kind[rows])):
            refuse("synapses that learn from this generator", "put a parrot_neuron between them")
        self.relayed = np.append(self.relayed, rows)
        rows, factors = with_factors(self._network, rows)
        neurons = self.placement.size + np.arange(len(rows))
        added.populations.append(self.placement.add_sources(None, len(rows)))
        added.projections += self.projections.add_relays(rows, neurons, factors)
        self.feeds.add(self._table.source[rows], neuron=neurons, factor=factors)


def _is_poisson(block: Block) -> bool:
    """Tell whether these nodes send each target a Poisson train of its own."""
    return (
        block.model.base.endswith("poisson_generator")
        and not has_one_train(block, np.arange(block.size)).any()
    )


def _peak_hz(block: Block) -> float:
    generators = (it for _, it in block.alike(np.arange(block.size), but_for=["rate"]))
    swing = max(abs(it.get("amplitude", 0)) + max(it.get("rate_values", []), default=0) for it in generators)
    return float(swing + np.max(block.each.get("rate", block.values.get("rate", 0))))
