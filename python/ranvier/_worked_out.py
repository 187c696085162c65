"""Notes in a population's entry on what cannot follow a new size or new positions, which are then refused.

A model spells a region or a slice as it is. But its values are by neuron, and a union of them is indices.
A note names such things by their paths within the entry, as in `params.I_e`.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence

from ranvier._indices import largest_size
from ranvier._tree import Tree, as_tree
from ranvier.population import Assembly, Neurons, Population
from ranvier.spatial.masks import Mask

NOTES = "worked_out_from"


def note_values(entry: Tree, part: Population, paths: Collection[str]) -> None:
    """Note that a `part` of the population of this `entry`, or all of it, has been given values."""
    if part._holds_all and NOTES in entry:
        forget(entry, paths)
    if _follows(part) == "positions":
        _note(entry, "positions", paths)
    elif part._is_part and not (part._holds_all and part._choice):
        # Only a list refuses another size by itself, and this may be one number or a distribution.
        _note(entry, "size", [it for it in paths if part._holds_all or _is_drawn(entry, it)])


def note_joined(entries: Mapping[str, Tree], members: Sequence[Population], paths: Collection[str]) -> None:
    """Note that those `members` which are parts of one population have been joined into indices."""
    for name, parts in _unions(members):
        sources = {source for it in parts if (source := _follows(it))}
        # A model spells a union that holds all neurons as the population.
        if _count(parts) == (size := entries[name]["size"]):
            without_regions = [it for it in parts if _follows(it) != "positions"]
            is_always_all = _count(without_regions) == size and _hold_all_beyond(size, parts)
            sources = set() if is_always_all else {*sources, "size"}
        for source in sources:
            _note(entries[name], source, paths)


def note_apart(entries: Mapping[str, Tree], members: Sequence[Population], path: str) -> None:
    """Note that each of the `members` has its own entry under `path`, since they share no neuron."""
    for name, parts in _unions(members):
        if any(it._choice for it in parts):
            _note(entries[name], "overlap", [path])


def note_limits(entries: Mapping[str, Tree], neurons: Neurons, members: Sequence[Population]) -> None:
    """Note the parts that a model cannot spell as they were chosen: empty regions, and slices beyond the end.

    `members` are the `neurons` within this model.
    """
    for part in (*members, *(neurons._passed_over if isinstance(neurons, Assembly) else ())):
        if not part._choice or (entry := entries.get(part.name)) is None:
            continue
        notes = entry.get(NOTES, {})
        if isinstance(part._choice, slice):
            if (limit := largest_size(part._choice, int(entry["size"]))) is not None:
                entry[NOTES] = {**notes, "max_size": min(limit, notes.get("max_size", limit))}
        elif not part.size and (region := as_tree(part._choice)) not in notes.get("outside", ()):
            entry[NOTES] = {**notes, "outside": [*notes.get("outside", ()), region]}


def forget(entry: Tree, paths: Collection[str]) -> None:
    """Drop the notes about what has been replaced."""
    notes = entry.pop(NOTES, {})
    notes |= {it: [path for path in notes[it] if path not in paths] for it in notes.keys() - {"max_size"}}
    if notes := {source: noted for source, noted in notes.items() if noted}:
        entry[NOTES] = notes


def _follows(part: Population) -> str | None:
    """Return what the neurons of a part depend on, as a key of the notes."""
    return "positions" if isinstance(part._choice, Mask) else "size" if part._choice else None


def _is_drawn(entry: Tree, path: str) -> bool:
    table, _, name = path.partition(".")
    return bool(getattr(entry[table][name], "drawn", False))


def _count(parts: Sequence[Population]) -> int:
    return len({index for it in parts for index in it.indices})


def _hold_all_beyond(size: int, parts: Sequence[Population]) -> bool:
    """Return whether the slices without an end would hold every neuron that a larger population adds."""
    slices = [spelt for it in parts if isinstance(spelt := it._spelt, slice)]
    added = range(size, size + math.lcm(*(it.step for it in slices)))
    return all(any((index - it.start) % it.step == 0 for it in slices) for index in added)


def _unions(members: Sequence[Population]) -> list[tuple[str, list[Population]]]:
    """Return the populations that have several parts among the `members`, and are not there as a whole."""
    by_name = defaultdict(list)
    for it in members:
        by_name[it.name].append(it)
    several = [(name, parts) for name, parts in by_name.items() if len(parts) > 1]
    return [(name, parts) for name, parts in several if all(it._is_part for it in parts)]


def _note(entry: Tree, source: str, paths: Collection[str]) -> None:
    if paths:
        notes = entry.get(NOTES, {})
        entry[NOTES] = {**notes, source: sorted({*notes.get(source, ()), *paths})}
