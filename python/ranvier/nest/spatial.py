"""`nest.spatial`: where nodes lie, and parameters that depend on it."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from ranvier.nest._parameters import Parameter

__all__ = ["distance", "free", "grid", "pos", "source_pos", "target_pos"]


class _Coordinates:
    def __init__(self, name: str) -> None:
        self.x, self.y, self.z = (Parameter(name, axis) for axis in range(3))

    def n(self, dimension: int) -> Parameter:
        """Return the coordinate along this axis, counted from 0."""
        return (self.x, self.y, self.z)[dimension]


class _Distance(Parameter):
    def __init__(self) -> None:
        super().__init__("distance")
        self.x, self.y, self.z = (Parameter("offset", axis) for axis in range(3))

    def n(self, dimension: int) -> Parameter:
        """Return the distance along this axis, counted from 1."""
        return (self, self.x, self.y, self.z)[dimension]


pos, source_pos, target_pos = map(_Coordinates, ("pos", "source_pos", "target_pos"))
distance = _Distance()


@dataclass
class grid:
    """Nodes on a grid, numbered column by column from the top left."""

    shape: Sequence[int]
    center: Sequence[float] | None = None
    extent: Sequence[float] | None = None
    edge_wrap: bool = False


@dataclass
class free:
    """Nodes at listed positions, or at those that one parameter, or one for each axis, gives."""

    pos: Any
    extent: Sequence[float] | None = None
    edge_wrap: bool = False
    num_dimensions: int | None = None
