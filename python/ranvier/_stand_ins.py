"""Small stand-ins for the entries of large populations, which make a check of one change quick."""

from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ranvier._by_neuron import ByNeuron
from ranvier._tree import Tree

SOURCES = ("poisson_source", "gamma_source", "refractory_source", "spike_source")

# A longer list has an item for each neuron. A shorter one may have one for each receptor.
MOST_RECEPTORS = 127


def stand_in(entry: Tree, *, with_positions: bool) -> Tree:
    """Return all of a population that the check of an input looks at. Parameters can add receptors."""
    keys = "name", "size", "model", *(["positions"] if with_positions else [])
    kept: Tree = {key: entry[key] for key in keys if key in entry}
    if entry["model"] in SOURCES:
        return {**kept, "model": "poisson_source", "params": {"rate": 0}}
    return {**kept, "params": {name: _of_one_neuron(it) for name, it in entry.get("params", {}).items()}}


def of_few(entry: Tree, indices: NDArray[np.intp] | None) -> Tree:
    """Return the parameters and initial values of the neurons at these indices, as a population of its own.

    Without indices that is all neurons.
    """
    few: Tree = {key: entry[key] for key in ("name", "size", "model", "method") if key in entry}
    tables: Tree = {key: entry[key] for key in ("params", "initial") if key in entry}
    if indices is None:
        return {**few, **{key: dict(table) for key, table in tables.items()}}
    size = int(entry["size"])
    cut = {key: {name: _of(it, indices, size) for name, it in table.items()} for key, table in tables.items()}
    return {**few, "size": len(indices), **cut}


def _of(value: Any, indices: NDArray[np.intp], size: int) -> Any:
    if isinstance(value, ByNeuron):
        return value.of(indices)
    if isinstance(value, list):
        return (
            [value[at] for at in indices] if len(value) == size else [_of(it, indices, size) for it in value]
        )
    if not isinstance(value, dict):
        return value
    # The `times` and the `values` of a schedule run over time, and not over neurons.
    return {
        key: it
        if key == "times"
        else [_of(at, indices, size) for at in it]
        if key == "values"
        else _of(it, indices, size)
        for key, it in value.items()
    }


def _of_one_neuron(value: Any) -> Any:
    """A parameter of 0 may switch an input off, so this is a neuron that has another number, if any has."""
    if isinstance(value, ByNeuron):
        return value.any_but_zero()
    if isinstance(value, dict) and "except" in value:
        return _of_one_neuron(value["all"])
    if not isinstance(value, list):
        return value
    return (
        next(filter(None, value), 0) if len(value) > MOST_RECEPTORS else [_of_one_neuron(it) for it in value]
    )
