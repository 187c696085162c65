"""Which connections of a `GetConnections` NEST may list in another order than Ranvier.

NEST keeps connections in the order in which it has made them, apart for each thread and synapse model. It
then sorts those between neurons by their source, with a sort that does not keep the order of equal ones.
"""

from __future__ import annotations

import numpy as np

from ranvier.nest._arrays import Ints
from ranvier.nest._network import Network

# NEST's sort is an insertion sort for up to so many connections, and that keeps the order of equal ones.
_MOST_SORTED_STABLY = 23


def tied_runs(network: Network, columns: dict[str, Ints], threads: int, *, knows_sources: bool) -> Ints:
    """Number the runs of a listing within which NEST's order is not known. Most are single connections.

    Args:
        network: That of the connections.
        columns: Their `source`, `target` and `kind`, and their `rule` or else -1 and their `row`.
        threads: The kernel's `local_num_threads`.
        knows_sources: Whether the script has read their sources, so that the order of those does not matter.
    """
    source, target, rule, nodes = columns["source"], columns["target"], columns["rule"], network.nodes
    from_device, to_device = nodes.are_devices(source), nodes.are_devices(target)
    if len(np.unique(np.where(to_device & ~from_device, source, target) % threads)) > 1:
        is_new_source = np.append(False, source[1:] != source[:-1])
        return np.cumsum(is_new_source & knows_sources)
    names, models = np.unique([it.model for it in network.table.kinds], return_inverse=True)
    models, has_device = models[columns["kind"]], from_device | to_device
    keys = np.array([source, models, has_device])
    is_first = np.append(True, (keys[:, 1:] != keys[:, :-1]).any(axis=0))
    is_shuffled = np.array([*(it.is_spatial for it in network.rules), False])[rule]
    is_shuffled[rule < 0] = network.table.is_shuffled[columns["row"][rule < 0]]
    is_shuffled[1:] |= (rule[1:] != rule[:-1]) & ~is_first[1:]
    for model in np.unique(models[~has_device]):
        if _count_between_neurons(network, names[model]) > _MOST_SORTED_STABLY:
            is_shuffled |= (models == model) & ~has_device
    runs = np.cumsum(is_first) - 1
    return np.asarray(np.cumsum(is_first | (np.bincount(runs, is_shuffled) == 0)[runs]) - 1)


def _count_between_neurons(network: Network, model: str) -> float:
    table, are_devices = network.table, network.nodes.are_devices
    rows = np.array([it.model == model for it in table.kinds], bool)[table.kind]
    listed = np.count_nonzero(~(are_devices(table.source[rows]) | are_devices(table.target[rows])))
    return int(listed) + sum(
        it.expected for it in network.rules if it.rows is None and it.kind.model == model
    )
