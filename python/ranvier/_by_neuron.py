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
        drawn: The distributions, each with a mask of the neurons that have it.
    """

    numbers: NDArray[np.float64]
    drawn: list[tuple[Tree, NDArray[np.bool_]]] = field(default_factory=list)

    def put(self, places: Places, value: Tree | NDArray[np.float64] | float) -> None:
        """Give these neurons a distribution, one number, or a number each."""
        index = as_index(places)
        for _, mask in self.drawn:
            mask[index] = False
        self.numbers[index] = np.nan if isinstance(value, dict) else value
        if isinstance(value, dict):
            self.drawn = [
                *(it for it in self.drawn if it[1].any()),
                (value, np.zeros(len(self.numbers), bool)),
            ]
            self.drawn[-1][1][index] = True

    def of(self, indices: NDArray[np.intp]) -> ByNeuron:
        """Return a copy for some of the neurons."""
        return ByNeuron(self.numbers[indices], [(value, mask[indices]) for value, mask in self.drawn])

    def any_but_zero(self) -> object:
        """Return the value of one neuron, which is 0 only if that of all is."""
        at = 0 if self.numbers[0] else int(np.argmax(self.numbers != 0))
        return next((value for value, mask in self.drawn if mask[at]), float(self.numbers[at]))

    def to_tree(self, unit: str = "1") -> Any:
        """Return it as it stands in a model file, if need be with the numbers in this `unit`."""

        def spelt(numbers: NDArray[np.float64]) -> object:
            return numbers.tolist() if unit == "1" else _units.written(numbers, unit)

        drawn = [(value, mask) for value, mask in self.drawn if mask.any()]
        if not drawn:
            return spelt(self.numbers)
        others: list[Tree] = [
            {"neurons": np.flatnonzero(mask).tolist(), "value": value} for value, mask in drawn[1:]
        ]
        if (given := np.flatnonzero(~np.isnan(self.numbers))).size:
            others.append({"neurons": given.tolist(), "value": spelt(self.numbers[given])})
        return {"all": drawn[0][0], "except": others} if others else drawn[0][0]


def is_distribution(value: object) -> bool:
    """Return whether this piece of a model's tree is one."""
    return isinstance(value, dict) and len(value) == 1 and value.keys() <= DISTRIBUTIONS


def distributions_in(value: object) -> list[Tree]:
    """Return the tables of all distributions in a piece of a model's tree. A schedule may have many."""
    if isinstance(value, ByNeuron):
        return [table for it, _ in value.drawn for table in distributions_in(it)]
    if isinstance(value, dict):
        items = list(value.values())
        return (
            [it for it in items if isinstance(it, dict)]
            if is_distribution(value)
            else distributions_in(items)
        )
    is_nested = isinstance(value, list) and not {dict, list}.isdisjoint(map(type, value))
    return [table for it in value for table in distributions_in(it)] if is_nested else []  # type: ignore[attr-defined]
