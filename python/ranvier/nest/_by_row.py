"""Parameters that differ between the listed connections of one synapse model.

Each `Kind` of connections becomes a projection of its own. That is the quickest way for a few sets of
parameters, but not for many. So many sets become one kind, whose values are `ByRow`.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Mapping

import numpy as np

from ranvier._fronts.library import library_synapses
from ranvier.nest import _installed
from ranvier.nest._arrays import Floats, Ints, groups
from ranvier.nest._network import Network
from ranvier.nest._synapses import ByRow, Kind

# Up to so many sets of parameters have a kind each.
_MOST_SETS = 16
# Of the library, only these rules take a bound for each synapse.
_BUILT_IN = "stdp_synapse", "stdp_triplet_synapse", "vogels_sprekeler_synapse"
# The texts of a synapse model whose parameters have to be the same in all synapses of a projection.
_FOR_ALL_SYNAPSES = "weights", "post_update", "post_event", "post_delays"


def set_values(network: Network, rows: Ints, values: Mapping[str, Floats]) -> None:
    """Give each of some rows of the table its own value of these properties."""
    table = network.table
    for at in groups(table.kind[rows]):
        kind, own = table.kinds[table.kind[rows[at[0]]]], {name: it[at] for name, it in values.items()}
        listed = {name: it for name, it in own.items() if name in _listable(network, kind)}
        if not (kind.by_row or (not network.has_run and _are_many(list(listed.values())))):
            listed = {}
        for name in listed.keys() - kind.by_row if network.has_run else ():
            # The rows of a running projection have to stay one kind.
            alike = np.flatnonzero(table.kind == table.number_of(kind))
            table.put(name, alike, dict(kind.params)[name])
            table.kind[alike] = table.number_of(kind := kind.with_values({name: ByRow.POSITIVE}))
        for name, column in listed.items():
            table.put(name, rows[at], column)
        keys = [_is_negative(name, it) if name in listed else it for name, it in own.items()]
        for some in groups(*keys):
            firsts = {name: float(it[some[0]]) for name, it in own.items()}
            firsts |= {name: _mark(name, firsts[name]) for name in listed}  # type: ignore[misc]
            table.kind[rows[at[some]]] = table.number_of(kind.with_values(firsts))


def are_too_many(network: Network, kind: Kind, values: Mapping[str, Floats]) -> bool:
    """Tell whether new synapses with these values of their own become one kind, not one for each set."""
    listable = _listable(network, kind) if values and not network.has_run else []
    return _are_many([it for name, it in values.items() if name in listable])


def merge_kinds(network: Network) -> None:
    """Make one kind of many that differ only in their numbers, as those that a loop has connected or set."""
    table, families = network.table, defaultdict[Kind, list[int]](list)
    for number in np.flatnonzero(np.bincount(table.kind)).tolist():
        kind = table.kinds[number]
        params = dict(kind.params)
        marks = {name: _mark(name, float(params[name])) for name in _listable(network, kind)}
        families[kind.with_values(marks)].append(number)
    for family, numbers in families.items():
        if len(numbers) <= _MOST_SETS:
            continue
        rows = np.flatnonzero(np.isin(table.kind, numbers))
        places, members = np.searchsorted(numbers, table.kind[rows]), [table.kinds[it] for it in numbers]
        common = {}
        for name in family.by_row:
            each = np.array([dict(it.params)[name] for it in members], object)
            is_number = np.array([not isinstance(it, ByRow) for it in each])
            if is_number.all() and (each == each[0]).all():
                common[name] = each[0]
            else:
                table.put(name, rows[is_number[places]], each.astype(np.float64)[places[is_number[places]]])
        table.kind[rows] = table.number_of(family.with_values(common))


def _listable(network: Network, kind: Kind) -> list[str]:
    """Return the parameters of a kind for which the ranks take a value for each synapse."""
    if kind.base == "bernoulli_synapse" or any(isinstance(it, str) for _, it in kind.params):
        return []
    # The ranks cannot end such synapses on an NMDA receptor.
    models = (it.model for it in network.nodes.blocks) if kind.receptor else ()
    if any(it.fixed.get("receptor_types", {}).get("NMDA") == kind.receptor for it in models):
        return []
    common = network.catalog[kind.model].shared
    if kind.base not in _BUILT_IN:
        own = _installed.models.get(kind.base)
        definition = own.definition if own else library_synapses().get(kind.base, {}).get("definition")
        common |= _installed.names_in(definition, _FOR_ALL_SYNAPSES) if definition else {"Wmin", "Wmax"}
    return [name for name, _ in kind.params if name not in common]


def _are_many(columns: list[Floats]) -> bool:
    """Tell whether these columns have more than `_MOST_SETS` different rows."""
    if any(len(np.unique(it)) > _MOST_SETS for it in columns):
        return True
    return bool(columns) and len(groups(*columns)) > _MOST_SETS


def _is_negative(name: str, values: Floats) -> Ints:
    return ((values < 0) & (name == "Wmax")).astype(np.int64)


def _mark(name: str, value: float) -> ByRow:
    return ByRow.NEGATIVE if name == "Wmax" and value < 0 else ByRow.POSITIVE
