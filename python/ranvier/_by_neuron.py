"""A parameter whose neurons have values of their own, held so that a few can be changed in place."""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ranvier import _units
from ranvier._indices import Places, as_index
from ranvier._tree import Tree
from ranvier.values import Part

DISTRIBUTIONS = frozenset({"uniform", "normal", "lognormal", "exponential", "gamma"})


@dataclass(eq=False)
class ByNeuron(Part):
    """It stands in a model's tree in the place of a list, or of a value with exceptions.

    Attributes:
        numbers: In the units in which values are held. NaN for a neuron that draws its own.
        drawn: The distributions in the order in which they were given. Some may have lost all their neurons.
        owners: For each neuron that draws its own, the place of its distribution there.
        next_draw: A `draw` that comes after those of all its distributions.
    """

    numbers: NDArray[np.float64]
    drawn: list[Tree] = field(default_factory=list)
    owners: NDArray[np.intp] = field(default_factory=lambda: np.empty(0, np.intp))
    next_draw: int = 0

    def put(self, places: Places, value: Tree | NDArray[np.float64] | float) -> None:
        """Give these neurons a distribution, one number, or a number each."""
        index = as_index(places)
        if not isinstance(value, dict):
            self.numbers[index] = value
            return
        if not self.drawn or len(self.drawn) > 2 * len(self.numbers):
            self.drawn, self.owners = self._in_use(slice(None))
        self.numbers[index], self.owners[index] = np.nan, len(self.drawn)
        self.drawn.append(value)
        self.next_draw = max(self.next_draw, draw_after(value))

    def of(self, indices: NDArray[np.intp]) -> ByNeuron:
        """Return a copy for some of the neurons."""
        return ByNeuron(self.numbers[indices], *self._in_use(indices), self.next_draw)

    def any_but_zero(self) -> object:
        """Return the value of one neuron, which is 0 only if that of all is."""
        at = 0 if self.numbers[0] else int(np.argmax(self.numbers != 0))
        number = float(self.numbers[at])
        return self.drawn[self.owners[at]] if self.drawn and np.isnan(number) else number

    def _in_use(self, index: NDArray[np.intp] | slice) -> tuple[list[Tree], NDArray[np.intp]]:
        """Return the distributions of some neurons, and each one's place among those, or else -1."""
        is_drawn = np.isnan(self.numbers[index])
        owners = np.full(len(is_drawn), -1, np.intp)
        if not self.drawn:
            return [], owners
        used, owners[is_drawn] = np.unique(self.owners[index][is_drawn], return_inverse=True)
        return [self.drawn[it] for it in used.tolist()], owners

    def to_tree(self, unit: str = "1") -> Any:
        """Return it as it stands in a model file, if need be with the numbers in this `unit`."""

        def spelt(numbers: NDArray[np.float64]) -> object:
            return numbers.tolist() if unit == "1" else _units.written(numbers, unit)

        drawn, owners = self._in_use(slice(None)) if self.drawn else ([], self.owners)
        if not drawn:
            return spelt(self.numbers)
        given, _, *each = np.split(np.argsort(owners, kind="stable"), np.bincount(owners + 1).cumsum()[:-1])
        others: list[Tree] = [
            {"neurons": neurons.tolist(), "value": value}
            for neurons, value in zip(each, drawn[1:], strict=True)
        ]
        if given.size:
            others.append({"neurons": given.tolist(), "value": spelt(self.numbers[given])})
        return {"all": drawn[0], "except": others} if others else drawn[0]


def is_distribution(value: object) -> bool:
    """Return whether this piece of a model's tree is one."""
    return isinstance(value, dict) and len(value) == 1 and value.keys() <= DISTRIBUTIONS


def draw_after(value: object) -> int:
    """Return the first `draw` that comes after those of all distributions in a piece of a model's tree."""
    if isinstance(value, ByNeuron):
        return value.next_draw
    return max((it.get("draw", 0) + 1 for it in distributions_in(value)), default=0)


def distributions_in(value: object) -> list[Tree]:
    """Return the tables of all distributions in a piece of a model's tree. A schedule may have many."""
    if isinstance(value, ByNeuron):
        return distributions_in(value.drawn)
    if isinstance(value, dict):
        items = list(value.values())
        return (
            [it for it in items if isinstance(it, dict)]
            if is_distribution(value)
            else distributions_in(items)
        )
    is_nested = isinstance(value, list) and not {dict, list}.isdisjoint(map(type, value))
    return [table for it in value for table in distributions_in(it)] if is_nested else []  # type: ignore[attr-defined]
