"""A stimulus that is set to a distribution again draws other numbers than those that were simulated."""

from __future__ import annotations

from collections.abc import Iterable

from ranvier._by_neuron import distributions_in
from ranvier._contents import Contents
from ranvier._setting import draw_anew

Draws = dict[tuple[str, str], int]


def draw_pattern(model: Contents, places: Iterable[tuple[str, str, int]], field: str, value: object) -> Draws:
    """Give the new `value` of a `field` its `draw`, and return what `note_patterns` is to be told.

    Each of the `places` has a population, the key of its list of stimuli, and a position in that.
    """
    draws: Draws = {}
    for population, kind, place in places:
        key, entries = (population, f"{kind}.{place}.{field}"), model._entries[population].get(kind, [])
        present = distributions_in([it.get(field) for it in entries[place : place + 1]])
        is_used = (model._is_under_way or model._was_simulated) and key not in model._new_patterns
        draws[key] = max([model._draws.get(key, 0), *(it.get("draw", 0) + is_used for it in present)])
    draw = max(draws.values(), default=0)
    if draw and distributions_in(value) and not model._is_in_old_run():
        draw_anew(value, draw)
    return dict.fromkeys(draws, draw)


def note_patterns(model: Contents, draws: Draws) -> None:
    """Note that the model has taken those values."""
    model._draws |= draws
    model._new_patterns.update(draws)
