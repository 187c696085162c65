"""A PyNN projection as the projections of a model, and the way back from what the ranks learn."""

from __future__ import annotations

from collections.abc import Callable, Mapping

import numpy as np
from numpy.typing import NDArray

from ranvier._fronts import beyond_wmax
from ranvier._fronts.spelling import mixed
from ranvier._lists import Lists
from ranvier._tree import Tree, given
from ranvier.model import Model
from ranvier.pynn.cells import Input
from ranvier.pynn.distributions import Shared
from ranvier.pynn.ends import CellSet
from ranvier.pynn.unsupported import refuse
from ranvier.pynn.wiring import NativeProjection, Wiring
from ranvier.rules import FromArrays
from ranvier.simulation import Simulation

# Each set of parameters becomes a list of its own, and a file in the store.
_MOST_PARAMETER_SETS = 1000


def of(wiring: Wiring, running: list[NativeProjection], files: Lists) -> list[NativeProjection]:
    """Return a rule, or else a list for each way of taking weights and each set of further parameters.

    A run cannot move a synapse to another list, so they keep the rows of those that are `running`.
    """
    if wiring.native is None:
        wiring.native = [_as_rule(wiring)] if wiring.rule else _as_lists(wiring, running, files)
    return wiring.native


def _as_rule(wiring: Wiring) -> NativeProjection:
    [(way, targets)] = wiring.inputs()
    return _native(wiring, wiring.rule_entry(way.factor), way, targets, slice(None), wiring.shared)


def _as_lists(wiring: Wiring, running: list[NativeProjection], files: Lists) -> list[NativeProjection]:
    table, sources = wiring.table, wiring.sources
    if running and not len(table):
        return running
    lists: list[NativeProjection] = []
    target_ids = wiring.targets.ids[table.targets]
    for way, targets in wiring.inputs():
        if running:
            groups = [np.arange(len(table))[it.rows] for it in running if it.way == way]
        else:
            groups = _parameter_sets(table.columns, np.flatnonzero(np.isin(target_ids, targets.ids)))
        for rows in groups:
            values = _common_values(table.columns, rows)
            synapses = FromArrays(
                sources.positions(sources.ids[table.sources[rows]]),
                targets.positions(target_ids[rows]),
                table.columns["weight"][rows] * way.factor,
                table.columns["delay"][rows],
            )
            streams = {name: it for name, it in wiring.streams.items() if name not in ("weight", "delay")}
            if lists:
                streams["pairs"] = mixed(streams["pairs"], len(lists))
            keys: Tree = {"source": sources.native_end(), "target": targets.native_end()}
            keys |= {"rule": files.add(synapses), "stream": streams}
            lists.append(_native(wiring, keys, way, targets, rows, wiring.shared | values))
    return lists


def learnt_weights(
    wiring: Wiring, running: Mapping[int, NativeProjection], model: Model, ahead: Callable[[int], Simulation]
) -> NDArray[np.float64]:
    """Return the weight that each row of the table has come to, in the projections with these numbers."""
    table = wiring.table
    ids, weights = wiring.sources.ids_in(model), np.empty(len(table))
    # A spike shows in the weights only when it can first act on the targets, and with NEST at once.
    parts = [(lag, at, target) for at, it in running.items() for lag, target in wiring.learning_lags(it)]
    for steps, number, target in sorted(parts, key=lambda it: it[0]):
        native = running[number]
        found = ahead(steps).weights(target=target.name, projection=number)
        sources = wiring.sources.indices(ids[found.source])
        targets = wiring.targets.indices(ids[found.target])
        rows = wiring.rows_onto(native, target)
        # Synapses of one pair with one delay are saved in the order of the sizes of their initial weights.
        keys = np.abs(table.columns["weight"]), table.columns["delay"], table.targets, table.sources
        rows = rows[np.lexsort([it[rows] for it in keys])]
        weights[rows] = found.weight[np.lexsort((found.delay, targets, sources))] / native.way.factor
    return weights


def _native(
    wiring: Wiring,
    keys: Tree,
    way: Input,
    targets: CellSet,
    rows: NDArray[np.int64] | slice,
    values: Mapping[str, Shared],
) -> NativeProjection:
    entry = given(**keys, receptor=way.receptor, **wiring.synapse_type.native_keys(values, way.factor))
    if wiring.synapse_type.learns:
        weights = (
            wiring.typical(wiring.shared["weight"]) if wiring.rule else wiring.table.columns["weight"][rows]
        )
        # Twice the heaviest of some draws leaves room for the rarer ones of a rule.
        if (heaviest := float(np.abs(weights * way.factor).max())) > abs(entry["params"]["Wmax"]):
            entry = beyond_wmax.with_limit(entry, 2 * heaviest)
    return NativeProjection(entry, targets, way, rows, values.get("tau_minus"))


def _parameter_sets(
    columns: Mapping[str, NDArray[np.float64]], rows: NDArray[np.int64]
) -> list[NDArray[np.int64]]:
    """Group `rows` by their parameters other than the weight and the delay."""
    if not len(rows):
        return []
    others = _further(columns)
    varying = [name for name, it in others.items() if np.ptp(it[rows])]
    groups = [rows]
    if varying:
        _, set_of = np.unique(
            np.column_stack([others[it][rows] for it in varying]), axis=0, return_inverse=True
        )
        if set_of.max() >= _MOST_PARAMETER_SETS:
            what = f"more than {_MOST_PARAMETER_SETS} values of {' and '.join(varying)} in one projection"
            refuse(what, "Round them to fewer. TsodyksMarkramSynapse also takes a RandomDistribution.")
        groups = np.split(rows[np.argsort(set_of, kind="stable")], np.cumsum(np.bincount(set_of))[:-1])
    return groups


def _common_values(columns: Mapping[str, NDArray[np.float64]], rows: NDArray[np.int64]) -> dict[str, Shared]:
    """Return the parameters of one list, other than the weight and the delay."""
    for name, values in _further(columns).items():
        if np.ptp(values[rows]):
            refuse(
                f"giving synapses that had the same parameters different values of {name} after run()",
                "Let them differ from the first run on, or do that after reset().",
            )
    return {name: float(it[rows[0]]) for name, it in _further(columns).items()}


def _further(columns: Mapping[str, NDArray[np.float64]]) -> dict[str, NDArray[np.float64]]:
    return {name: it for name, it in columns.items() if name not in ("weight", "delay")}
