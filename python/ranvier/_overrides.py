"""Changing a model by paths, as `--set` does, and scaling it."""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterator, Mapping
from fnmatch import fnmatchcase
from functools import partial
from itertools import groupby
from typing import Any

from ranvier import _native
from ranvier._assignments import Assignment, gained, with_assignments
from ranvier._contents import Contents, names_at
from ranvier._feed import complete
from ranvier._patterns import Pattern, draw_pattern, note_patterns
from ranvier._setting import draw_anew, next_draw
from ranvier._tree import Tree, as_tree, checked, given, parse, to_json
from ranvier._units import is_timed_array
from ranvier._values import names_of
from ranvier.errors import ModelError
from ranvier.rules import FromArrays
from ranvier.stimulus import Sampled, with_signals

# A change below one of these keys cannot make any other population or projection wrong.
_OWN_KEYS = {
    "populations": {"params", "initial", "poisson", "currents", "record", "assignments"},
    "projections": {"weight", "delay", "params", "learning", "record"},
}


def override(model: Contents, changes: Mapping[str, object]) -> None:
    """Give each path its value, and check the outcome of all together."""
    values = {
        path: model._lists.add(it) if isinstance(it, FromArrays) else as_tree(it, model.dt)
        for path, it in spelt(model._tree, changes).items()
    }
    draws = _drawn_anew(model, values) if model._is_under_way else {}
    patterns = _new_patterns(model, values)
    overrides = [f"{path}={to_json(it)}" for path, it in values.items()]
    waiting = [it for it in model._waiting if not _gives_initial_value(model, overrides, it)]
    # If that fails, the whole model says what is wrong, and where.
    if not (change := _change_in_place(model, values)):
        changed = parse(_native.overridden(to_json(model._tree), overrides))
        if any(isinstance(it, FromArrays) for it in changes.values()):
            _refuse_lists_in_another_order(model, changed)
        if waiting:
            checked(with_assignments({**changed, "projections": []}, waiting))
        change = partial(model._adopt, changed)

    def note() -> None:
        model._note_change()
        change()
        model._waiting, model._draws = waiting, model._draws | draws
        note_patterns(model, patterns)

    complete(note)


def scale(model: Contents, factor: float) -> None:
    """Scale a model in place, with the variables that wait."""
    scaled = parse(_native.scaled(to_json(model._tree), factor))
    waiting: list[Assignment] = []
    for point, own in groupby(model._waiting, lambda it: it.set_at):
        with_own = parse(_native.scaled(to_json(with_assignments(model._tree, own)), factor))
        waiting += [it._replace(set_at=point) for it in gained(with_own, scaled)]
    model._waiting = waiting
    model._adopt(scaled)


def spelt(tree: Tree, changes: Mapping[str, object]) -> Tree:
    """Return values by path, each as its place in this model means it."""
    functions = functions_of(tree)
    return {path: with_signals(value, path.split("."), functions) for path, value in changes.items()}


def functions_of(tree: Mapping[str, Any]) -> list[str]:
    """Return the names of the parameters of a model's own equations that are functions of time."""
    return [
        name
        for definitions in (tree.get("neuron_models"), tree.get("synapse_models"))
        for definition in (definitions.values() if isinstance(definitions, Mapping) else ())
        if isinstance(definition, Mapping) and isinstance(params := definition.get("params"), Mapping)
        for name, value in params.items()
        if is_timed_array(value)
        or isinstance(value, Sampled)
        or (isinstance(value, Mapping) and "values" in value)
    ]


def _change_in_place(model: Contents, values: Tree) -> Callable[[], object] | None:
    """Return what changes only the populations and projections that the paths name, if that can be done."""
    # Each override copies all that it is applied to, so those of each item are applied to that item alone.
    by_item: dict[tuple[str, str], Tree] = {}
    for path, value in values.items():
        table, item, *_ = *path.split("."), ""
        by_item.setdefault((table, item), {})[path] = value
    are_apart = all(_is_one_item(model, *it) for it in by_item)
    changes = [_changed_items(model, it) for it in (by_item.values() if are_apart else [values])]

    def change() -> None:
        for entries, projections in filter(None, changes):
            for entry in entries:
                model._entries[entry["name"]].clear()
                model._entries[entry["name"]].update(entry)
            for number, projection in projections.items():
                model._tree["projections"][number] = projection

    return None if None in changes else change


def _is_one_item(model: Contents, table: str, item: str) -> bool:
    """Return whether it means one population or projection, in the only way to spell that."""
    if table == "populations":
        return item in model._entries and not {"*", "?"} & set(item)
    return item.isdecimal() and str(int(item)) == item


def _changed_items(model: Contents, values: Tree) -> tuple[list[Tree], dict[int, Tree]] | None:
    """Return the new populations, and the new projections by number, unless that takes the whole model."""
    names: set[str] = set()
    numbers: dict[int, None] = {}
    overrides = []
    for path, value in values.items():
        table, item, key, *rest = *path.split("."), "", ""
        if key not in _OWN_KEYS.get(table, ()):
            return None
        if table == "populations":
            meant = [item] if item in model._entries and "*" not in item else list(model._entries)
            # A list by receptor or a flag may change which inputs the neurons can take.
            if key == "params" and not _is_number(model, meant, rest[0]):
                return None
            # Synapses can read only a parameter that is one number.
            if key == "params" and isinstance(value, list | dict) and _may_be_read(model, meant):
                return None
            names.update(meant)
        elif item.isdecimal() and int(item) < len(model._tree.get("projections", [])):
            numbers[int(item)] = None
            path = path.replace(item, str(list(numbers).index(int(item))), 1)
        elif item in model._projection_numbers:
            numbers |= dict.fromkeys(model._projection_numbers[item])
        else:
            return None
        overrides.append(f"{path}={to_json(value)}")

    projections = [model._tree["projections"][number] for number in numbers]
    ends = {
        name
        for it in projections
        for end in ("source", "target", "modulator")
        if end in it
        for name in names_at(it[end])
    }
    alone = model._stand_ins(names | ends, with_positions=True)
    alone = [model._entries[it["name"]] if it["name"] in names else it for it in alone]
    try:
        changed = parse(_native.overridden(to_json(model._alone(alone, projections=projections)), overrides))
    except ModelError:
        return None
    entries = [entry for entry in changed["populations"] if entry["name"] in names]
    return entries, dict(zip(numbers, changed["projections"], strict=True))


def _may_be_read(model: Contents, populations: list[str]) -> bool:
    """Return whether any synapses may read their parameters: onto them, or from them at a named receptor."""
    return any(
        key in it and not set(names_at(it[end])).isdisjoint(populations)
        for it in model._tree.get("projections", [])
        for key, end in (("synapse_model", "target"), ("receptor", "source"))
    )


def _is_number(model: Contents, populations: list[str], parameter: str) -> bool:
    known = {name for it in populations for name in names_of(model, it).params}
    return parameter in known and f"{parameter}.0" not in known


def _drawn_anew(model: Contents, values: Tree) -> dict[tuple[str, str], int]:
    """Give the distributions of parameters a `draw` that they have not had, and return the new counts."""
    draws: dict[tuple[str, str], int] = {}
    for path, value in values.items():
        head, _, name = path.rpartition(".params.")
        if head.startswith("populations."):
            names = [it] if (it := head.removeprefix("populations.")) in model._entries else model._entries
            draw = draw_anew(value, max(next_draw(model, it, name) for it in names))
            draws |= {(it, name): draw for it in names}
    return draws


def _new_patterns(model: Contents, values: Tree) -> list[Pattern]:
    """The same for the values of stimuli, and for parameters by any other path."""
    patterns = []
    for (_, item, table, *rest), value in (
        it for path in values for it in _fields(path.split("."), values[path])
    ):
        names = (
            [item]
            if item in model._entries
            else [
                name for name, place in model._places.items() if item == str(place) or fnmatchcase(name, item)
            ]
        )
        places = [
            (name, ".".join([table, str(key), *rest[1:]]))
            for name in names
            for key in (range(len(model._entries[name].get(table, []))) if rest[0] == "*" else rest[:1])
        ]
        patterns += draw_pattern(model, places, value)
    return patterns


def _fields(keys: list[str], value: Any) -> Iterator[tuple[list[str], Any]]:
    """Yield the parameters and the values of stimuli in the `value` at these `keys`, with their keys."""
    match keys:
        case ["populations", _, "params", _, *_]:
            yield keys[:4], value
        case ["populations", _, "currents" | "poisson", place, _, *_] if place == "*" or place.isdecimal():
            yield keys[:5], value
        case ["populations"] | ["populations", _] | ["populations", _, "params" | "currents" | "poisson", *_]:
            items = dict(enumerate(value)) if isinstance(value, list) else value
            for key, it in items.items() if isinstance(items, dict) else ():
                yield from _fields([*keys, str(key)], it)


def _gives_initial_value(model: Contents, overrides: list[str], waiting: Assignment) -> bool:
    """Return whether the overrides replace a variable that waits, even if by the value that was there."""
    if (
        not (relevant := [it for it in overrides if "initial" in it])
        or waiting.population not in model._entries
    ):
        return False
    entry, variable = model._entries[waiting.population], waiting.variable
    bare = {**entry, "initial": given(**{**entry.get("initial", {}), variable: None})}
    entries = list({**model._entries, waiting.population: bare}.values())
    for override in relevant:
        with contextlib.suppress(ModelError):
            probe = to_json({**model._tree, "populations": entries, "projections": []})
            found = {it["name"]: it for it in parse(_native.overridden(probe, [override]))["populations"]}
            if variable in found.get(waiting.population, {}).get("initial", {}):
                return True
    return False


def _refuse_lists_in_another_order(model: Contents, changed: Tree) -> None:
    pairs = zip(model._tree.get("projections", []), changed.get("projections", []), strict=False)
    for number, (old, new) in enumerate(pairs):
        has_same_ends = all(old[end] == new[end] for end in ("source", "target"))
        is_renumbered = "list" in old["rule"] and old["rule"]["list"].get("renumbered")
        if is_renumbered and has_same_ends and old["rule"] != new["rule"]:
            raise ModelError(
                f"projection {number} was connected in another order than the model's, so a new list "
                "could count either way; connect it in the model's order, or make the model anew"
            )
