"""A value that is set to a distribution again draws other numbers than those that were simulated."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any, NamedTuple

from ranvier._by_neuron import distributions_in
from ranvier._contents import Contents
from ranvier._tree import Tree


class Pattern(NamedTuple):
    """The `draw` of the value at a `path` in a `population`, and whether that `was_given` to it here."""

    population: str
    path: str
    draw: int
    was_given: bool


def draw_pattern(model: Contents, places: Iterable[tuple[str, str]], value: object) -> list[Pattern]:
    """Give a new `value` its `draw`, and return what `note_patterns` is to be told.

    Each of the `places` has a population, and a path in that such as `currents.0.amplitude`.
    """
    keys, draw = list(places), 0
    for key in keys:
        is_used = (model._is_under_way or model._was_simulated) and key not in model._new_patterns
        of_parameter = model._draws.get((key[0], key[1].removeprefix("params.")), 0) if is_used else 0
        present = (it.get("draw", 0) + is_used for it in _distributions_at(model, *key))
        draw = max(draw, model._draws.get(key, 0), of_parameter, *present)
    tables = [it for it in distributions_in(value) if "draw" not in it]
    if is_given := bool(draw and tables):
        for table in tables:
            table["draw"] = draw
    return [Pattern(*key, draw, is_given) for key in keys]


def note_patterns(model: Contents, patterns: list[Pattern]) -> None:
    """Note that the model has taken those values."""
    for population, path, draw, was_given in patterns:
        model._draws[key := (population, path)] = draw
        model._new_patterns.add(key)
        if was_given and path.startswith("params."):
            model._draws[population, path.removeprefix("params.")] = draw + 1


def _distributions_at(model: Contents, population: str, path: str) -> list[Tree]:
    value: Any = model._entries.get(population)
    for key in path.split("."):
        if isinstance(value, list):
            value = value[int(key)] if int(key) < len(value) else None
        else:
            value = value and value.get(key)
    return distributions_in(value)
