"""The values that the `initial` of an installed neuron model gives to single nodes.

NEST's variables begin with what the default parameters give them, and can be read before `Simulate`. So the
script's process works them out. A model's `internals` follow each node's own parameters, also later.
"""

from __future__ import annotations

from collections.abc import Collection

import numpy as np

from ranvier._fronts.spelling import by_neuron
from ranvier._tree import Tree
from ranvier.nest import _installed
from ranvier.nest._arrays import Floats
from ranvier.nest._catalog import Model
from ranvier.nest._errors import refuse
from ranvier.nest._geometry import Layer
from ranvier.nest._nodes import Block, Part


def of_new_nodes(model: Model, size: int, layer: Layer | None, dt: float) -> dict[str, Floats]:
    """Return the variables in which the nodes of one call of `Create` differ from their model's defaults."""
    own = _installed.models.get(model.base)
    if not (own and own.has_places):
        return {}
    if layer and (layer.order != np.arange(size)).any():
        refuse(f"these positions for a {model.name}, which reads i or N", "make that a parameter")
    found = own.at_start(model.unset - own.internals, dt, size, {})
    found |= own.at_start(own.internals, dt, size, _given(model, size, model.defaults, dt))
    return {name: it for name, it in found.items() if (it != model.defaults[name]).any()}


def check_not_internal(model: Model, name: str, *, is_new: bool) -> None:
    """Refuse a new value of a variable that follows the parameters."""
    if is_new and model.is_installed and name in _installed.models[model.base].internals:
        refuse(f"setting the {name} of a {model.name}, which follows from its parameters", "set those")


def follow_parameters(part: Part, copies: Block, names: Collection[str], dt: float) -> list[str]:
    """Give copies of some nodes the internals for their new values under these names. Return which."""
    (block, indices, _), everyone = part, np.arange(copies.size)
    own = _installed.models.get(block.model.base)
    if not (own and own.internals):
        return []
    if own.params.keys().isdisjoint(names):
        expected = {it: block.column(it, indices) for it in own.internals}
    else:
        whole, places = copies, everyone
        if own.has_places:
            whole, places = block.some(np.arange(block.size)), indices
            for name in names:
                whole.take(name, indices, copies)
        expected = {name: it[places] for name, it in _internals(own, whole, dt).items()}
    for name, values in expected.items():
        # Scripts pass on what `get` or `GetDefaults` gave them.
        given = copies.column(name, everyone)
        is_new = (given != values) & (given != block.column(name, indices))
        check_not_internal(block.model, name, is_new=bool(is_new.any()))
        copies.put_each(name, everyone, values)
    return [it for it in sorted(expected) if it not in names and block.differs(it, indices, copies).any()]


def _internals(own: _installed.Installed, block: Block, dt: float) -> dict[str, Floats]:
    """Work them out for all nodes. A population has one value of each flag and each list."""
    everyone, found = np.arange(block.size), {it: np.empty(block.size) for it in own.internals}
    numbers = [name for name, it in own.params.items() if isinstance(it, float)]
    each = {it: by_neuron(block.column(it, everyone)) for it in numbers}
    for places, values in block.alike(everyone, but_for=[*numbers, *own.variables]):
        given = _given(block.model, block.size, values | each, dt)
        for name, column in own.at_start(own.internals, dt, block.size, given).items():
            found[name][places] = column[places]
    return found


def _given(model: Model, size: int, values: Tree, dt: float) -> Tree:
    """Return these parameters, and the other variables as `Create` makes them, for working out internals."""
    own = _installed.models[model.base]
    initial = {it: model.defaults[it] for it in model.variables - model.unset - own.internals}
    for name, column in own.at_start(model.unset & own.computed - own.internals, dt, size, {}).items():
        initial[name] = by_neuron(column)
    return {"params": {it: values[it] for it in own.params}, "initial": initial}
