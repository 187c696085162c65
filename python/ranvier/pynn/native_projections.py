"""A PyNN projection as the projections of a model, and the way back from what the ranks draw and learn."""

from __future__ import annotations

import hashlib
import math
from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ranvier._tree import Tree, given
from ranvier.model import Model, Synapses
from ranvier.pynn.cells import Input
from ranvier.pynn.distributions import Shared, native_value
from ranvier.pynn.ends import CellSet
from ranvier.pynn.unsupported import refuse
from ranvier.rules import FromArrays

if TYPE_CHECKING:
    from ranvier.pynn.populations import Population
    from ranvier.pynn.projections import Projection

# So many targets are listed at a time, so that counting a projection's synapses takes little memory.
_TARGETS_AT_ONCE = 4096
# Each set of parameters becomes a list of its own, and a file in the store.
_MOST_PARAMETER_SETS = 1000


class NativeProjection(NamedTuple):
    """One projection of a model."""

    entry: Tree
    targets: CellSet
    way: Input
    """How they take its weights."""
    rows: NDArray[np.int64] | slice
    """Which rows of PyNN's table it has."""
    tau_minus: Shared | None
    """If it learns. PyNN gives this to synapses, and Ranvier, like NEST, to their targets."""


def inputs(projection: Projection) -> list[tuple[Input, CellSet]]:
    """Return each way in which targets take the weights, with those targets. Mostly there is one."""
    groups: dict[Input, list[Population]] = defaultdict(list)
    for population, _ in projection.targets.parts():
        groups[population.celltype.native_input(projection.receptor_type)].append(population)
    return [(way, projection.targets.subset(populations)) for way, populations in groups.items()]


def of(projection: Projection, running: list[NativeProjection]) -> list[NativeProjection]:
    """Return a rule, or else a list for each way of taking weights and each set of further parameters.

    A run cannot move a synapse to another list, so they keep the rows of those that are `running`.
    """
    if projection.rule and not projection.is_drawn_apart:
        [(way, targets)] = inputs(projection)
        return [
            _native(projection, _rule(projection, way.factor), way, targets, slice(None), projection.shared)
        ]
    table, sources = projection.table, projection.sources
    if running and not len(table):
        return running
    lists: list[NativeProjection] = []
    target_ids = projection.targets.ids[table.targets]
    for way, targets in inputs(projection):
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
            wiring: Tree = {"source": sources.native_end(), "target": targets.native_end()}
            # The next number would not do for a further list, since it may be the next projection's.
            stream = mixed(projection.stream, len(lists)) if lists else projection.stream
            wiring |= {"rule": projection.state.lists.add(synapses), "stream": stream}
            lists.append(_native(projection, wiring, way, targets, rows, projection.shared | values))
    return lists


def mixed(stream: int, number: float | str | None) -> int:
    """Return a stream that depends on another and on a number, and is unrelated to both."""
    return int.from_bytes(hashlib.sha256(f"{stream} {number}".encode()).digest()[:4])


def drawn(projection: Projection) -> Iterator[Synapses]:
    """Yield the synapses that a run will draw for a rule, with PyNN's indices and weights.

    They depend on nothing else in the network, so they are listed from a model of only the two ends.
    If its values are drawn apart, only the pairs count.
    """
    state, pre, post = projection.state, projection.sources, projection.targets
    factor = inputs(projection)[0][0].factor
    populations = [it for it, _ in CellSet(np.union1d(pre.ids, post.ids), state.populations).parts()]
    stand_ins = [{"name": it.name, "size": int(it.size), "model": "iaf_psc_delta"} for it in populations]
    rule = _rule(projection, factor)
    if projection.pairs and projection.is_drawn_apart:
        rule |= {"stream": projection.pairs.stream, "weight": 1.0, "delay": state.dt}
    model = Model.from_dict({"dt": state.dt, "populations": stand_ins, "projections": [rule]})
    ids = _ids(model, state.populations)
    for population, indices in post.parts():
        for first in range(indices[0], indices[-1] + 1, _TARGETS_AT_ONCE):
            some = model.populations[population.name][first : first + _TARGETS_AT_ONCE]
            found = model.synapses(some, seed=state.seed)
            source, target = pre.indices(ids[found.source]), post.indices(ids[found.target])
            yield Synapses(
                source.astype(np.uint32), target.astype(np.uint32), found.weight / factor, found.delay
            )


def drawn_values(projection: Projection, count: int) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return so many weights and delays, drawn as the projection's rule would, within the same bounds."""
    state, factor = projection.state, inputs(projection)[0][0].factor
    stand_in = {"name": "cells", "size": math.isqrt(count) + 1, "model": "iaf_psc_delta"}
    values = {
        key: it for key, it in _rule(projection, factor).items() if key in ("stream", "weight", "delay")
    }
    square = {"source": "cells", "target": "cells", "rule": "all_to_all", **values}
    model = Model.from_dict({"dt": state.dt, "populations": [stand_in], "projections": [square]})
    found = model.synapses(model.populations["cells"], seed=state.seed)
    # An order that depends on the values would favour some of them.
    kept = np.lexsort((found.source, found.target))[:count]
    return found.weight[kept] / factor, found.delay[kept]


def learnt_weights(projection: Projection) -> NDArray[np.float64]:
    """Return the weight that each row of the table has come to."""
    state, table = projection.state, projection.table
    run, model = state.segment.present_state(), state.segment.model
    ids, weights = _ids(model, state.populations), np.empty(len(table))
    for number, native in state.translation.running[projection].items():
        found = run.weights(projection=number)
        sources, targets = (
            projection.sources.indices(ids[found.source]),
            projection.targets.indices(ids[found.target]),
        )
        rows = np.arange(len(table))[native.rows]
        # Synapses of one pair with one delay are saved in the order of the sizes of their initial weights.
        keys = np.abs(table.columns["weight"]), table.columns["delay"], table.targets, table.sources
        rows = rows[np.lexsort([it[rows] for it in keys])]
        weights[rows] = found.weight[np.lexsort((found.delay, targets, sources))] / native.way.factor
    return weights


def _rule(projection: Projection, factor: float) -> Tree:
    assert projection.rule
    weight = native_value(projection.shared["weight"], factor)
    delay = native_value(projection.shared["delay"], least=projection.state.dt / 2)
    return {**projection.rule.keys, "stream": projection.stream, "weight": weight, "delay": delay}


def _native(
    projection: Projection,
    wiring: Tree,
    way: Input,
    targets: CellSet,
    rows: NDArray[np.int64] | slice,
    values: Mapping[str, Shared],
) -> NativeProjection:
    entry = given(**wiring, receptor=way.receptor, **projection.synapse_type.native_keys(values, way.factor))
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


def _ids(model: Model, populations: list[Population]) -> NDArray[np.int64]:
    """Return PyNN's id for each neuron of a model that has some of the populations."""
    by_name = {it.name: it for it in populations}
    return np.concatenate([by_name[it].indices + int(by_name[it].first_id) for it in model.populations])
