"""Adding a projection to a model."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

from ranvier import _native
from ranvier._contents import Contents
from ranvier._indices import indices_tree
from ranvier._positional import in_model_order, is_array, with_values, without_arrays
from ranvier._tree import Tree, as_tree, given, to_json
from ranvier._worked_out import note_joined, note_limits
from ranvier.errors import ModelError
from ranvier.population import Neurons, Population, select
from ranvier.rules import FromArrays


def connect(
    model: Contents,
    source: Neurons,
    target: Neurons,
    rule: Any,
    keys: Tree,
    *,
    own: Tree | None = None,
    modulator: Neurons | None = None,
    initial: Mapping[str, object] | None = None,
) -> None:
    """Add a projection with these further `keys`, and the synapse model of its `own` that it may bring."""
    known = model._tree.get("synapse_models", {})
    for name, definition in (own or {}).items():
        is_used = name not in known and any(
            it.get("synapse_model") == name for it in model._tree.get("projections", [])
        )
        if is_used or known.get(name, definition) != definition:
            raise ModelError(f'there is another synapse model "{name}" already; choose another name')
    definitions = {**known, **(own or {})} or None
    modulators = [] if modulator is None else model._members(modulator)
    named = model._members(source), model._members(target)
    sources, targets = ([it for it in members if it.size] for members in named)
    shape = sum(it.size for it in targets), sum(it.size for it in sources)
    connection = without_arrays(rule, keys.get("weight"), keys.get("delay"), shape)
    keys, arrays = _without_arrays_of_params(keys, definitions or {})
    if twice := arrays.keys() & (initial or {}):
        raise ModelError(f"{min(twice)} is in `params` and in `initial`; give it once")
    if values := {**(initial or {}), **arrays}:
        connection = connection._replace(rule=with_values(connection.rule, values, shape))
    if reordered := in_model_order(connection.rule, sources, targets):
        connection = connection._replace(rule=reordered)
        sources, targets = select(model._populations, sources), select(model._populations, targets)
    keys = given(**{**keys, "weight": connection.weight, "delay": connection.delay})
    rule = model._lists.add(connection.rule) if isinstance(connection.rule, FromArrays) else connection.rule
    if 0 in shape and all(named):
        sources, targets = (
            sources or _first_neuron(model, named[0]),
            targets or _first_neuron(model, named[1]),
        )
        rule, keys = _without_synapses(rule, keys, shape)
    projection = {"source": _end(sources), "target": _end(targets), "rule": rule, **keys}
    if modulators:
        projection["modulator"] = _end(modulators)
    # Each definition that the check is given is compiled. An unknown name needs them all, for a suggestion.
    chosen = str(keys.get("synapse_model"))
    needed = {chosen: definitions[chosen]} if definitions and chosen in definitions else definitions
    rest = {"projections": [projection], "synapse_models": needed if "synapse_model" in keys else None}

    # Positions may be many numbers, so they are left out of the check unless it fails without them.
    names = [it.name for it in sources + targets + modulators]
    try:
        alone = model._checked_alone(model._stand_ins(names, with_positions=False), **rest)
    except ModelError:
        alone = None
    alone = alone or model._checked_alone(model._stand_ins(names, with_positions=True), **rest)
    [projection] = alone["projections"]
    if "list" in projection["rule"] and (ignored := _native.ignored_keys(to_json(alone))):
        raise ModelError(ignored[0])

    if own:
        model._tree["synapse_models"] = definitions
    if reordered and "list" in projection["rule"]:
        projection["rule"]["list"]["renumbered"] = True
    model._add_projection(projection)
    for end, members in zip((source, target), named, strict=True):
        note_joined(model._entries, members if reordered else [], ["list"])
        note_limits(model._entries, end, members)


def _without_arrays_of_params(keys: Tree, definitions: Tree) -> tuple[Tree, dict[str, object]]:
    """Take out of a projection's `keys` those `params` that have a value for each synapse."""
    if not isinstance(params := keys.get("params"), Mapping):
        return keys, {}
    # The items of a parameter that is declared as `tau[k]` are a list too.
    declared = definitions.get(str(keys.get("synapse_model")), {}).get("params", {})
    lists = {it.partition("[")[0] for it in declared if "[" in it}
    arrays = {name: it for name, it in params.items() if is_array(it) and name not in lists}
    rest = {name: it for name, it in params.items() if name not in arrays}
    return given(**{**keys, "params": rest or None}) if arrays else keys, arrays


def _end(members: list[Population]) -> object:
    """Spell the source or the target of a projection."""
    spelt = [
        it.name if (part := it._spelt) is None else {"population": it.name, "neurons": indices_tree(part)}
        for it in map(Population._ascending, members)
    ]
    return spelt[0] if len(spelt) == 1 else spelt


def _first_neuron(model: Contents, members: list[Population]) -> list[Population]:
    return [model._populations[members[0].name][:1]]


def _without_synapses(rule: Any, keys: Tree, shape: tuple[int, int]) -> tuple[object, Tree]:
    """Return the rule and the keys of a projection with an empty end.

    It keeps its place in the model, since that keys the random numbers of the later ones.
    """
    (targets, sources), spelt = shape, as_tree(rule)
    name, argument = next(iter(spelt.items())) if isinstance(spelt, dict) else (spelt, None)
    is_asked_for = {
        "fixed_indegree": targets and argument,
        "fixed_outdegree": sources and argument,
        "fixed_total_number": argument,
        "one_to_one": sources != targets,
        "list": not isinstance(argument, dict) or argument["rows"],
    }
    if is_asked_for.get(name):
        raise ModelError(
            f"{name} asks for synapses, but there are {sources} sources and {targets} targets; "
            "choose some neurons, or leave this projection out"
        )
    if name == "list":
        return rule, keys
    return {"pairwise_bernoulli": 0}, {key: it for key, it in keys.items() if key not in _OF_THE_RULE}


_OF_THE_RULE = "p", "mask", "allow_autapses", "allow_multapses"
