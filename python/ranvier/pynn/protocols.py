"""What a model is made from. PyNN's classes import the simulator, so it knows them only by these."""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from ranvier._tree import Tree


class Population(Protocol):
    """Cells of one type. `populations.Population` describes the attributes."""

    name: str
    size: int
    first_id: int
    indices: NDArray[np.int64]
    celltype: Any
    recorder: Any
    parameters: dict[str, NDArray[Any]]
    first_values: dict[str, NDArray[np.float64]]
    assignments: list[Tree]

    def rewind(self) -> None:
        """Go back to time 0."""


class CurrentSource(Protocol):
    """A current, which may be injected into cells."""

    def rewind(self) -> None:
        """Go back to time 0."""

    def next_change(self) -> int | None:
        """Return the step at which the model has to change, although the script does nothing."""

    def prepare(self, until: int) -> None:
        """Get ready for a run through this step."""

    def native_currents(self) -> Iterator[tuple[Population, Tree]]:
        """Yield each population that gets it, with an entry of its `currents`."""
