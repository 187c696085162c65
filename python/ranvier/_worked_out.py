"""Notes in a population's entry on what cannot follow a new size or new positions, which are then refused.

A model spells a region or a slice as it is. But its values are by neuron, and a union of them is indices.
A note names such things by their paths within the entry, as in `params.I_e`.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence

from ranvier._tree import Tree, parse
from ranvier.population import Assembly, Neurons, Population

NOTES = "worked_out_from"


def note_values(entry: Tree, part: Population, names: Iterable[str], is_running: bool) -> None:
    """Note that a `part` of the population of this `entry`, or all of it, has been given values."""
    of_variables = "assignments" if is_running else "initial"
    paths = [f"{'params' if name in entry.get('params', {}) else of_variables}.{name}" for name in names]
    if not part._whole:
        forget(entry, paths)
    if part._follows == "positions":
        _note(entry, "positions", paths)
    elif part._choice and not part._whole:
        # One number stands for all, where a smaller part would have an array that no other size fits.
        _note(entry, "size", paths)


def note_joined(entries: Mapping[str, Tree], members: Sequence[Population], paths: Collection[str]) -> None:
    """Note that those `members` which are parts of one population have been joined into indices."""
    for name, parts in _unions(members):
        sources = {it._follows for it in parts if it._follows}
        # A model spells a union that holds all neurons as the population.
        if _count(parts) == (size := entries[name]["size"]):
            without_regions = [it for it in parts if it._follows != "positions"]
            is_always_all = _count(without_regions) == size and _hold_all_beyond(size, parts)
            sources = set() if is_always_all else {*sources, "size"}
        for source in sources:
            _note(entries[name], source, paths)


def note_apart(entries: Mapping[str, Tree], members: Sequence[Population], path: str) -> None:
    """Note that each of the `members` has its own entry under `path`, since they share no neuron."""
    for name, parts in _unions(members):
        if any(it._follows for it in parts):
            _note(entries[name], "overlap", [path])


def note_passed_over(entries: Mapping[str, Tree], neurons: Neurons) -> None:
    """Note the populations that an assembly has left out because none of their neurons was in its region."""
    for name, region in neurons._passed_over if isinstance(neurons, Assembly) else ():
        notes = entries.get(name, {}).get(NOTES, {})
        if name in entries and (tree := parse(region)) not in notes.get("outside", ()):
            entries[name][NOTES] = {**notes, "outside": [*notes.get("outside", ()), tree]}


def sources_of(entry: Tree, path: str) -> list[str]:
    """Return what the thing at this `path` was worked out from."""
    return [source for source, noted in entry.get(NOTES, {}).items() if path in noted]


def note_as_initial(entry: Tree, variable: str, sources: Iterable[str]) -> None:
    """Note that a `variable` which was worked out from these `sources` has become an initial value."""
    for source in sources:
        _note(entry, source, [f"initial.{variable}"])


def forget(entry: Tree, paths: Collection[str]) -> None:
    """Drop the notes about what has been replaced."""
    notes = {
        source: [it for it in noted if it not in paths] for source, noted in entry.pop(NOTES, {}).items()
    }
    if notes := {source: noted for source, noted in notes.items() if noted}:
        entry[NOTES] = notes


def _count(parts: Sequence[Population]) -> int:
    return len({neuron for it in parts for neuron in it.neurons})


def _hold_all_beyond(size: int, parts: Sequence[Population]) -> bool:
    """Return whether the slices without an end would hold every neuron that a larger population adds."""
    slices = [it._choice for it in parts if isinstance(it._choice, slice)]
    added = range(size, size + math.lcm(*(it.step for it in slices)))
    return all(any((index - it.start) % it.step == 0 for it in slices) for index in added)


def _unions(members: Sequence[Population]) -> list[tuple[str, list[Population]]]:
    """Return the populations that have several parts among the `members`, and are not there as a whole."""
    by_name = defaultdict(list)
    for it in members:
        by_name[it.name].append(it)
    several = [(name, parts) for name, parts in by_name.items() if len(parts) > 1]
    return [(name, parts) for name, parts in several if all(it._choice or it._whole for it in parts)]


def _note(entry: Tree, source: str, paths: Collection[str]) -> None:
    if paths:
        notes = entry.get(NOTES, {})
        entry[NOTES] = {**notes, source: sorted({*notes.get(source, ()), *paths})}
