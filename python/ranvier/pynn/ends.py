"""Any set of cells, as the parts of populations that a model file names."""

from __future__ import annotations

from collections.abc import Iterator
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from ranvier._fronts.spelling import member
from ranvier.model import Model
from ranvier.pynn.protocols import Population


class CellSet:
    """Cells in PyNN's order. Ranvier counts the same cells in the order of their ids.

    Args:
        ids: Of the cells, each once.
        populations: All that there are.
    """

    def __init__(self, ids: NDArray[np.int64], populations: list[Population]) -> None:
        self.ids, self._all_populations = ids, populations

    def __len__(self) -> int:
        return len(self.ids)

    @cached_property
    def order(self) -> NDArray[np.int64]:
        """For each of Ranvier's positions, PyNN's index."""
        return np.argsort(self.ids, kind="stable")

    @cached_property
    def is_ascending(self) -> bool:
        """Whether the two orders are the same."""
        return bool((np.diff(self.ids) > 0).all())

    def positions(self, ids: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return Ranvier's position of each of these cells."""
        return np.searchsorted(self.ids[self.order], ids)

    def indices(self, ids: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return PyNN's index of each of these cells."""
        return self.order[self.positions(ids)]

    def subset(self, populations: list[Population]) -> CellSet:
        """Return those cells that belong to these populations."""
        parts = [indices + int(it.first_id) for it, indices in self.parts() if it in populations]
        return CellSet(np.concatenate(parts), self._all_populations)

    def union(self, other: CellSet) -> CellSet:
        """Return the cells that are in either set."""
        return CellSet(np.union1d(self.ids, other.ids), self._all_populations)

    def ids_in(self, model: Model) -> NDArray[np.int64]:
        """Return PyNN's id for each neuron of a model that has some of all populations."""
        by_name = {it.name: it for it in self._all_populations}
        return np.concatenate([by_name[it].indices + int(by_name[it].first_id) for it in model.populations])

    def parts(self) -> Iterator[tuple[Population, NDArray[np.int64]]]:
        """Yield each population that has any of the cells, with their ascending indices there."""
        ids = self.ids[self.order]
        for population in self._all_populations:
            first = int(population.first_id)
            start, stop = np.searchsorted(ids, [first, first + population.size])
            if start < stop:
                yield population, ids[start:stop] - first

    def native_end(self) -> list[object]:
        """Spell the cells as the source or the target of a projection."""
        return [member(it.name, it.size, indices) for it, indices in self.parts()]
