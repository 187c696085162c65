"""The receptors of a population, in the order in which Brian runs its pathways."""

from __future__ import annotations

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ranvier.brian2._populations import Population
from ranvier.brian2._terms import Term, choice, form, number

# Weights of so many magnitudes onto one variable get a receptor each. A receptor costs time in each step.
_MOST_EXACT_MAGNITUDES = 4

# The engine's sums have some 50 bits. The weights of one list may span so many powers of two in one receptor,
_LISTED_EXPONENTS = 24
# and the heaviest weights of the projections that share it so many.
_SHARED_EXPONENTS = 6


class Sum:
    """A receptor that adds weights to a variable, each multiplied by the same factor.

    The engine sums the weights onto a population as multiples of one quantum, whatever they measure. So it
    gets them divided by a `scale`, which brings them close to 1.
    """

    def __init__(self, population: Population, variable: Term, factor: Term, condition: Term) -> None:
        self._variable, self._factor, self._condition = variable, factor, condition
        self._lightest, self._heaviest = math.inf, 0.0
        self.name = population.add_receptor(self._statement)

    @property
    def scale(self) -> float:
        """Weights of one magnitude become exactly 1. Others are divided by a power of two, which is exact."""
        if self._lightest == self._heaviest:
            return self._heaviest
        return math.ldexp(1, math.frexp(self._heaviest)[1])

    def make_room_for(self, weights: Any) -> None:
        """Take note of weights that will arrive, before the `scale` is used."""
        self._lightest = min(self._lightest, float(np.min(np.abs(weights))))
        self._heaviest = max(self._heaviest, float(np.max(np.abs(weights))))

    def _statement(self) -> str:
        factor = choice(self._condition, form("{} * {}", self.scale, self._factor), number(0))
        return f"{self._variable.text} += weight * {factor.text}"


class Receptors:
    """Gives each pathway a receptor. Those that only add to a variable share one where the order allows."""

    def __init__(self, population: Population) -> None:
        self.population = population
        # For each addition, the receptors by the magnitude of their weights, or by its range of exponents.
        self._sums: dict[tuple[Term, Term, Term], dict[float | str, Sum]] = {}

    def sum(self, variable: Term, factor: Term, condition: Term, weights: Any) -> Sum:
        """Return one that adds `factor` times the weights to a variable, where a condition holds."""
        if factor.reads:
            self._sums.clear()
        sums = {} if factor.reads else self._sums.setdefault((variable, factor, condition), {})
        sizes = np.abs(weights)
        kind: float | str = (heaviest := float(np.max(sizes)))
        if np.min(sizes) < heaviest or (heaviest not in sums and len(sums) >= _MOST_EXACT_MAGNITUDES):
            kind = f"range {math.frexp(heaviest)[1] // _SHARED_EXPONENTS}"
        if kind not in sums:
            sums[kind] = Sum(self.population, variable, factor, condition)
        sums[kind].make_room_for(weights)
        return sums[kind]

    def for_each_spike(self, statements: list[str]) -> str:
        """Return the name of one that runs statements once for each spike with the weight 1."""
        self._sums.clear()
        return self.population.add_receptor(lambda: "\n".join(statements))


def by_magnitude(weights: NDArray[np.float64]) -> list[Any]:
    """Return indices that part a list of weights into those that can share a receptor.

    A few magnitudes get a receptor each, and then arrive to the bit. Otherwise only the weights that are too
    light for the others' quantum are set apart.
    """
    sizes = np.abs(weights)
    if all(len(np.unique(it[it > 0])) <= _MOST_EXACT_MAGNITUDES for it in (sizes[:100], sizes)):
        return [sizes == it for it in np.unique(sizes[sizes > 0])]
    exponent = math.frexp(np.max(sizes))[1]
    if math.frexp(np.min(sizes, where=sizes > 0, initial=math.inf))[1] > exponent - _LISTED_EXPONENTS:
        return [slice(None)]
    ranges = np.where(sizes > 0, (exponent - np.frexp(sizes)[1]) // _LISTED_EXPONENTS, 0)
    return [ranges == it for it in np.unique(ranges)]
