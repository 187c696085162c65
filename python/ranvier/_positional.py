"""Connections that go by the positions of neurons among the sources and the targets: arrays and matrices.

A model file counts those positions in the order of the model. A script counts them in the order in which it
chose the neurons, as in `E[[5, 2]]` or `I + E`. Where the two differ, the rule becomes a list.
"""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from dataclasses import replace
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ranvier._lists import check_unmasked, neuron_column
from ranvier._tree import parse, to_json
from ranvier._units import holds_unit
from ranvier.errors import ModelError
from ranvier.population import Population
from ranvier.rules import AllToAll, FromArrays, FromParquet, OneToOne, Rule

_ENDS = "target", "source"


class Connection(NamedTuple):
    """A rule, with the weight and the delay that are left for its projection."""

    rule: Rule
    weight: object
    delay: object


def with_values(rule: Any, values: Mapping[str, object], shape: tuple[int, int]) -> FromArrays:
    """Return a rule as a list with these `values` of its synapses, which are arrays, matrices or numbers."""
    if isinstance(rule, AllToAll):
        target, source = np.indices(shape).reshape(2, -1)
        rule = FromArrays(source, target)
    elif not isinstance(rule, OneToOne | FromArrays):
        raise ModelError(
            f"{min(values)} is given for each synapse, but this rule chooses its own synapses; list them "
            "with FromArrays, or give a parameter a number or a distribution"
        )
    listed = _as_list(rule, shape)
    columns, count = dict(listed.values or {}), np.size(listed.source)
    for name, given in values.items():
        if name in columns:
            raise ModelError(f"{name} is given twice; leave it out of `connect` or of FromArrays")
        array: Any = given if _is_sparse(given) else _plain(given)
        if array.ndim == 2:
            target, source = (
                _positions(it, getattr(listed, it), size) for it, size in zip(_ENDS, shape, strict=True)
            )
            array = _values(name, _matrix(name, array, shape), target, source)
        if array.shape not in ((), (count,)):
            raise ModelError(
                f"{name} has the shape {array.shape}, but there are {count} synapses; give one value for "
                f"each, or a matrix of the shape {shape}"
            )
        columns[name] = np.broadcast_to(array, count).astype(np.float64, copy=False)
    return replace(listed, values=columns)


def without_arrays(rule: Any, weight: Any, delay: Any, shape: tuple[int, int]) -> Connection:
    """Move matrices and arrays of weights and delays into the rule. `shape` counts targets and sources."""
    if isinstance(rule, str):
        rule = {OneToOne.key: OneToOne(), AllToAll.key: AllToAll()}.get(rule, rule)
    if isinstance(rule, type) and issubclass(rule, Rule):
        raise ModelError(f"the rule is a class; call it, as in {rule.__name__}(...)")
    arrays = {name: it for name, it in {"weight": weight, "delay": delay}.items() if is_array(it)}
    if is_array(rule):
        rule = _matrix("the rule", rule, shape)
        if weight is None and rule.dtype != bool:
            return without_arrays(None, rule, delay, shape)
        target, source = _nonzero(rule)
        if np.any(_entries(rule, target, source) != 1):
            raise ModelError(
                "the matrix holds weights, and so does `weight`; leave that out, or give `matrix != 0`"
            )
    elif rule is None and "weight" in arrays:
        target, source = _nonzero(_matrix("weight", weight, shape))
    elif rule is None:
        raise ModelError("there is no rule; give one such as FixedIndegree(100), or a matrix as the weight")
    elif not arrays:
        return Connection(rule, weight, delay)
    elif isinstance(rule, AllToAll):
        target, source = np.indices(shape).reshape(2, -1)
        # This rule asks for just the synapses that a sparse matrix of weights leaves out.
        if _is_sparse(weight):
            arrays["weight"] = _matrix("weight", weight, shape).toarray()
    elif isinstance(rule, OneToOne | FromArrays):
        listed = _as_list(rule, shape)
        for name in arrays:
            if getattr(listed, name) is not None:
                raise ModelError(f"the {name} is given twice; leave it out of `connect` or of FromArrays")
        return _with_columns(listed, {name: _plain(it) for name, it in arrays.items()}, weight, delay)
    else:
        raise ModelError(
            f"the {min(arrays)} is an array, but this rule chooses its own synapses; give a number or a "
            "distribution, or leave out the rule and give a matrix of weights"
        )
    columns = {name: _values(name, _matrix(name, it, shape), target, source) for name, it in arrays.items()}
    return _with_columns(FromArrays(source, target), columns, weight, delay)


def in_model_order(rule: Rule, sources: Sequence[Population], targets: Sequence[Population]) -> Rule | None:
    """Return the same synapses with positions in the model's order. `None` if they are so already."""
    is_file = isinstance(rule, FromParquet) or (isinstance(rule, Mapping) and "list" in rule)
    if not (is_file or isinstance(rule, OneToOne | FromArrays)) or (_ascends(sources) and _ascends(targets)):
        return None
    if not isinstance(rule, OneToOne | FromArrays):
        raise ModelError("a file counts neurons in the order of the model; choose them in that order")
    source_places, target_places = _places(sources), _places(targets)
    listed = _as_list(rule, (len(target_places), len(source_places)))
    return replace(
        listed,
        source=source_places[_positions("source", listed.source, len(source_places))],
        target=target_places[_positions("target", listed.target, len(target_places))],
    )


def is_array(value: object) -> bool:
    return isinstance(value, list | tuple) or getattr(value, "ndim", 0) > 0


def _is_sparse(value: object) -> bool:
    """Recognise SciPy's matrices and arrays without importing it."""
    return hasattr(value, "tocsr")


def _plain(values: Any) -> NDArray[Any]:
    """Convert to NumPy. An array with a unit is read like any value, since NumPy would drop the unit."""
    if holds_unit(values):
        values = parse(to_json({"values": values}))["values"]
    check_unmasked(values)
    try:
        array = np.asarray(values)
    except ValueError:
        raise ModelError("the rows of this array differ in length; give a rectangular one") from None
    if array.dtype.kind not in "biuf":
        raise ModelError("an array for synapses holds plain numbers; give them in ms, mV, pA or nS")
    return array


def _matrix(name: str, values: Any, shape: tuple[int, int]) -> Any:
    matrix: Any = values if _is_sparse(values) else _plain(values)
    if matrix.shape != shape:
        fix = "give its transpose" if matrix.shape == shape[::-1] else f"give the shape {shape}"
        raise ModelError(
            f"{name} has the shape {matrix.shape}, but needs a row for each target and a column for each "
            f"source; {fix}"
        )
    if _is_sparse(matrix):
        # The copy spares the caller's matrix, since SciPy adds up repeated entries in place.
        matrix = matrix.tocsr(copy=True)
        matrix.sum_duplicates()
    return matrix


def _nonzero(matrix: Any) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    target, source = matrix.nonzero()
    return target, source


def _entries(matrix: Any, target: NDArray[np.intp], source: NDArray[np.intp]) -> NDArray[np.float64]:
    return np.asarray(matrix[target, source] if len(target) else [], np.float64).ravel()


def _values(
    name: str, matrix: Any, target: NDArray[np.intp], source: NDArray[np.intp]
) -> NDArray[np.float64]:
    """Return the value of each synapse. A sparse matrix has to have an entry for each, which may be 0."""
    values = _entries(matrix, target, source)
    if _is_sparse(matrix) and not values.all():
        pattern = matrix.astype(bool)
        pattern.data[:] = True
        if (missing := np.flatnonzero(_entries(pattern, target, source) == 0)).size:
            raise ModelError(
                f"the sparse matrix for {name} has no entry at [{target[missing[0]]}, {source[missing[0]]}], "
                "where there is a synapse; give it one for each synapse by [target, source], or give "
                "`.toarray()` if the missing ones are to be 0"
            )
    return values


def _with_columns(listed: FromArrays, columns: dict[str, Any], weight: object, delay: object) -> Connection:
    weight, delay = (None if name in columns else it for name, it in (("weight", weight), ("delay", delay)))
    return Connection(replace(listed, **columns), weight, delay)


def _as_list(rule: OneToOne | FromArrays, shape: tuple[int, int]) -> FromArrays:
    if isinstance(rule, FromArrays):
        return rule
    targets, sources = shape
    if sources != targets:
        raise ModelError(f"OneToOne cannot join {sources} neurons to {targets}; choose as many of each")
    return FromArrays(np.arange(sources), np.arange(targets))


def _ascends(members: Sequence[Population]) -> bool:
    return all(it._ascending() == it for it in members) and all(
        earlier.neurons[-1] < later.neurons[0] for earlier, later in pairwise(members)
    )


def _places(members: Sequence[Population]) -> NDArray[np.intp]:
    """Return, for each neuron in the order in which they were chosen, its position in the model's order."""
    return np.unique(np.concatenate([it.neurons for it in members]), return_inverse=True)[1]


def _positions(name: str, positions: Any, neurons: int) -> NDArray[np.intp]:
    """Return the sources or the targets of a list, which have to lie among so many `neurons`."""
    column = neuron_column(name, positions)
    if column.size and column.max() >= neurons:
        raise ModelError(f"{name} holds {column.max()}, but there are {neurons} neurons; count them from 0")
    return column.astype(np.intp)
