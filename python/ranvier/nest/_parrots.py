"""Parrots. Each is a neuron of the ranks, or else a source that is fed what generators send to it."""

from __future__ import annotations

import numpy as np

from ranvier.nest import _signals
from ranvier.nest._arrays import Flags, Ints
from ranvier.nest._catalog import Role, learns
from ranvier.nest._network import Network
from ranvier.nest._nodes import Block
from ranvier.nest._processes import is_poisson
from ranvier.nest._synapses import Kind

# Each spike that the script's process makes takes memory. So the ranks draw for larger blocks than this.
_MOST_FED = 100
# But only for rates of up to so many events in a step, which leaves a neuron room for all spikes.
_MOST_EVENTS_DRAWN = 0.1


def fed_parrots(network: Network, blocks: list[Block]) -> dict[Block, Flags]:
    """Tell for each parrot in these blocks whether the script's process works out all that reaches it."""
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
    for block, indices, _ in nodes.parts(np.unique(table.source[rows])):
        is_generator[block.first + indices] = block.model.role == Role.SPIKE_GENERATOR
        if len(own := indices[is_poisson(block, indices)]):
            events[block.first + own] = _signals.peak_rates(block, own) * network.dt / 1000
            is_rare[block.first + own] = events[block.first + own] <= _MOST_EVENTS_DRAWN
    is_drawn = ~flags(target[~is_rare[source]]) & (np.bincount(target, events[source], nodes.count + 1) <= 1)
    is_recorded = flags(_with_recorded_weights(network))
    while (more := flags(source[is_recorded[target]]) & ~is_recorded).any():
        is_recorded |= more
    is_drawn &= ~is_recorded

    has_input = flags(target)
    for own in ids.values():
        is_drawn[own] &= len(own) > _MOST_FED and (is_drawn[own] & has_input[own]).any()
    # All spikes of a fed one come from generators, directly or by way of other fed ones.
    candidates, is_known = is_new & ~takes_synapses & ~is_drawn, is_generator
    while (more := candidates & ~is_known & ~flags(target[~is_known[source]])).any():
        is_known = is_known | more
    return {block: is_known[own] for block, own in ids.items()}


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
