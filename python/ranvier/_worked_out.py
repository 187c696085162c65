"""Notes in a population's entry on what cannot follow a new size or new positions, which are then refused.

A model spells a region or a slice as it is. But its values are by neuron, and a union of them is indices.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence

from ranvier._tree import Tree
from ranvier.population import Population

NOTES = "worked_out_from"


def note_values(entry: Tree, part: Population, names: Collection[str]) -> None:
    """Note that a `part` of the population of this `entry`, or all of it, has been given values."""
    if not part._whole:
        for source in ("size", "positions"):
            _note(entry, source, set(_noted(entry, source)).difference(names))
    if part._follows == "positions":
        _note(entry, "positions", {*_noted(entry, "positions"), *names})
    elif part._choice and not part._whole:
        # One number stands for all, where a smaller part would have an array that no other size fits.
        _note(entry, "size", {*_noted(entry, "size"), *names})


def note_unions(
    entries: Mapping[str, Tree], members: Sequence[Population], key: str, are_joined: bool
) -> None:
    """Note the populations with several parts among the `members`, which have been added to their `key`."""
    counts = Counter(it.name for it in members)
    for it in members:
        if counts[it.name] > 1 and it._follows:
            source = it._follows if are_joined else "overlap"
            _note(entries[it.name], source, {*_noted(entries[it.name], source), key})


def _noted(entry: Tree, source: str) -> list[str]:
    return list(entry.get(NOTES, {}).get(source, ()))


def _note(entry: Tree, source: str, names: Collection[str]) -> None:
    notes = {**entry.pop(NOTES, {}), source: sorted(names)}
    if notes := {key: kept for key, kept in notes.items() if kept}:
        entry[NOTES] = notes
