"""Reading the parameters and the initial values of neurons from a model."""

from __future__ import annotations

import contextlib
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ranvier import _native, _units
from ranvier._by_neuron import ByNeuron, is_distribution
from ranvier._contents import Contents, Names
from ranvier._indices import as_index, from_tree
from ranvier._stand_ins import SOURCES, of_few
from ranvier._tree import given, to_json
from ranvier.errors import ModelError, UnknownNameError
from ranvier.population import Population

# A model file has no infinity, which is how a neuron without a floor has its V_min.
_NO_FLOOR_MV = -1e9
_PARAMETERS_OF_SOURCES = frozenset({"rate", "order", "dead_time"})


def names_of(model: Contents, population: str) -> Names:
    """Return those of a population, which are kept until its neuron model may have changed."""
    if population not in model._names:
        entry = model._entries[population]
        if entry["model"] in SOURCES:
            own = _PARAMETERS_OF_SOURCES.intersection(entry["params"])
            model._names[population] = Names(own, frozenset(), frozenset())
        else:
            [alone] = model._stand_ins([population], with_positions=False)
            params, initial, variables = _native.neuron_values(to_json(model._alone([alone])))
            model._names[population] = Names(*map(frozenset, (dict(params), dict(initial), variables)))
    return model._names[population]


def get_values(model: Contents, part: Population, name: str, seeds: tuple[int, int]) -> NDArray[np.float64]:
    """Return a parameter or a variable for each neuron, as a run with this seed and trial begins with it."""
    own = as_index(part._places)
    if not model._entries[part.name].get("assignments"):
        with contextlib.suppress(ModelError):
            if not np.isnan(
                numbers := by_neuron(model, part.name, name, for_a_file=False).numbers[own]
            ).any():
                return np.array(numbers)
    unconnected = to_json({**model._tree, "projections": []})
    return _native.values_at_start(unconnected, seeds, model._places[part.name], name)[own]


def by_neuron(model: Contents, population: str, name: str, *, for_a_file: bool = True) -> ByNeuron:
    """Return a value for each neuron: the very object that the model has, or else a new one."""
    entry, names = model._entries[population], names_of(model, population)
    value = entry.get("initial" if name in names.initial else "params", {}).get(name)
    if isinstance(value, ByNeuron):
        return value
    if value is None:
        if name not in names.params | names.initial:
            known = sorted({*names.params, *names.initial})
            raise UnknownNameError(f"{population}: {_native.suggest('parameter', name, known)}")
        alone = of_few(entry, None) | given(positions=entry.get("positions"))
        params, initial, _ = _native.neuron_values(to_json(model._alone([alone])))
        value = dict(params + initial)[name] or None
    whole = model._populations[population]
    values, has_exceptions = ByNeuron(np.empty(whole.size)), isinstance(value, dict) and "except" in value
    for layer in [{"value": value.get("all")}, *value["except"]] if has_exceptions else [{"value": value}]:
        own = layer["value"]
        if (
            not is_distribution(own)
            and (own := held_numbers(name, own, is_source=entry["model"] in SOURCES)[0]) is None
        ):
            raise ModelError(
                f'the model has no numbers for {name} of "{population}", since the run works them out; '
                "first set it for the whole population, to a number or an array"
            )
        values.put(whole[from_tree(layer.get("neurons", {}))]._places, own)
    if for_a_file:
        values.numbers[np.isneginf(values.numbers)] = _NO_FLOOR_MV
    return values


def is_left_to_the_run(model: Contents, population: str, name: str) -> bool:
    """Return whether the model has neither numbers nor a distribution for a value, but a formula."""
    try:
        by_neuron(model, population, name)
    except ModelError:
        return True
    return False


def held_numbers(name: str, value: Any, *, is_source: bool) -> tuple[NDArray[np.float64] | None, str]:
    """Return a number or a list of them as it is held, and its unit. Anything else gives `None`."""
    items = value if isinstance(value, list) else [value]
    if not set(map(type, items)) <= {int, float, str, bool}:
        return None, "1"
    if is_source:
        # The plain rates of sources are in Hz, and those of equations in kHz.
        items = [
            _units.plain(it, "Hz" if name == "rate" else "ms") if type(it) is str else it for it in items
        ]
    numbers, unit = _units.held(items) if _units.holds_unit(items) else (items, "1")
    return np.array(numbers, np.float64), unit
