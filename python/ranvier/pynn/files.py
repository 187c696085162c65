"""The files that `record` is given, and `end` writes."""

from __future__ import annotations

import os
from collections import defaultdict
from collections.abc import Iterable
from typing import Any, NamedTuple

from pyNN.recording import get_io

from ranvier.pynn import blocks
from ranvier.pynn.protocols import Population


class _Wanted(NamedTuple):
    population: Population
    cells: Iterable[int]
    variables: list[str]


class Files:
    """Each file gets all that was recorded to it, by however many calls."""

    def __init__(self) -> None:
        self._wanted: dict[Any, list[_Wanted]] = defaultdict(list)

    def add(self, file: Any, population: Population, cells: Iterable[int], variables: list[str]) -> None:
        """Note what goes to a file, which is a path or one of Neo's writers."""
        self._wanted[file].append(_Wanted(population, cells, variables))

    def write(self) -> None:
        """Write the files, and forget each that is written."""
        by_place = defaultdict(list)
        for file in self._wanted:
            by_place[os.path.realpath(getattr(file, "filename", file))].append(file)
        for spellings in by_place.values():
            block = _block([it for file in spellings for it in self._wanted[file]])
            write(block, spellings[0])
            for file in spellings:
                del self._wanted[file]


def write(block: Any, file: Any) -> None:
    """Write a block to a path or to one of Neo's writers."""
    (get_io(os.fspath(file)) if isinstance(file, str | os.PathLike) else file).write_block(block)


def _block(wanted: list[_Wanted]) -> Any:
    ids: dict[Population, dict[str, set[int]]] = defaultdict(lambda: defaultdict(set))
    for population, cells, variables in wanted:
        for variable in variables:
            ids[population][variable].update(cells)
    parts, offset = [], 0
    for population, by_variable in ids.items():
        for variable, cells_of_variable in by_variable.items():
            block = population.recorder.get(variable, filter_ids=cells_of_variable)
            parts.append(blocks.shifted(block, offset))
        offset += population.size
    return blocks.joined(parts)
