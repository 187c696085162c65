"""Parrots. A neuron of the ranks fires at most once in a step, so wherever possible a parrot is a source."""

from __future__ import annotations

from enum import IntEnum

import numpy as np

from ranvier.nest import _signals
from ranvier.nest._arrays import Flags, Ints
from ranvier.nest._catalog import Role, learns
from ranvier.nest._network import Network
from ranvier.nest._nodes import Block
from ranvier.nest._processes import is_poisson
from ranvier.nest._stimuli import MOST_FOR_A_PARROT
from ranvier.nest._synapses import Kind

# Each spike that the script's process makes takes memory. So the ranks draw for larger blocks than this.
_MOST_FED = 100


class Way(IntEnum):
    """The model that stands for a parrot."""

    parrot_neuron = 0
    """It takes synapses."""
    spike_source = 1
    """The script's process works out all that reaches it."""
    gamma_source = 2
    """With the order 1 it fires a Poisson train, at the sum of the rates that reach it."""


def ways_of(network: Network, blocks: list[Block]) -> dict[Block, Ints]:
    """Return the `Way` of each parrot in these blocks."""
    if not (blocks := [it for it in blocks if it.model.role == Role.PARROT]):
        return {}
    nodes, table = network.nodes, network.table

    def flags(ids: Ints) -> Flags:
        return np.bincount(ids, minlength=nodes.count + 1) > 0

    ids = {it: it.first + np.arange(it.size) for it in blocks}
    is_new = flags(np.concatenate(list(ids.values())))
    rows = np.flatnonzero(is_new[table.target])
    facts = [(it.receptor == 0, it.base == "bernoulli_synapse", learns(it.base)) for it in table.kinds]
    repeats, fails, is_plastic = np.array(facts, bool).reshape(-1, 3)[table.kind[rows]].T
    takes_synapses = flags(table.target[rows[is_plastic | (repeats & fails)]])
    source, target = table.source[rows[repeats]], table.target[rows[repeats]]

    is_generator, is_rare = np.zeros((2, nodes.count + 1), bool)
    events = np.zeros(nodes.count + 1)
    for block, indices, _ in nodes.parts(np.unique(source)):
        is_generator[block.first + indices] = block.model.role == Role.SPIKE_GENERATOR
        if len(own := indices[is_poisson(block, indices)]):
            events[block.first + own] = _signals.peak_rates(block, own) * network.dt / 1000
            is_rare[block.first + own] = events[block.first + own] <= MOST_FOR_A_PARROT
    events = np.asarray(np.bincount(target, events[source], nodes.count + 1), np.float64)
    is_sparse = ~flags(target[~is_rare[source]]) & (events <= 1)
    is_sparse &= flags(np.concatenate([it if len(it) > _MOST_FED else it[:0] for it in ids.values()]))

    def foreseen(candidates: Flags) -> Flags:
        """Return those whose spikes all come from generators, directly or by way of others of them."""
        known = is_generator
        while (more := candidates & ~known & ~flags(target[~known[source]])).any():
            known = known | more
        return np.asarray(known)

    # A neuron cannot repeat two spikes in a step, and among many Poisson trains there are always such.
    is_known = foreseen(is_new & ~takes_synapses)
    reaches_neuron = ~is_known
    while (more := flags(source[reaches_neuron[target]]) & ~reaches_neuron).any():
        reaches_neuron |= more
    is_queued = reaches_neuron & is_sparse & flags(target) & (events <= MOST_FOR_A_PARROT)
    is_known = foreseen(is_new & ~takes_synapses & ~is_queued)

    is_drawn = is_known & is_sparse & ~flags(source) & ~flags(_with_recorded_weights(network))
    has_input, ways = flags(target), {}
    for block, own in ids.items():
        ways[block] = np.where(is_known[own], Way.spike_source, Way.parrot_neuron)
        if (is_drawn[own] & has_input[own]).any():
            ways[block][is_drawn[own]] = Way.gamma_source
    return ways


def _with_recorded_weights(network: Network) -> Ints:
    """Return the sources of such synapses. Their spikes have to be known beforehand, for `Bursts`."""

    def is_recorded(kind: Kind) -> bool:
        return bool(len(network.catalog[kind.model].defaults["weight_recorder"]))

    table, parts = (
        network.table,
        [it for rule in network.rules if is_recorded(rule.kind) for it in rule.sources],
    )
    listed = table.source[np.array(list(map(is_recorded, table.kinds)), bool)[table.kind]]
    return np.concatenate([listed, *(it.block.first + it.indices for it in parts)])
