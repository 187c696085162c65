"""The receptors of a population, in the order in which Brian runs its pathways."""

from __future__ import annotations

import math
from typing import Any

import numpy as np

from ranvier.brian2._populations import Population
from ranvier.brian2._terms import Term, choice, form, number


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
        self._sums: dict[tuple[Term, Term, Term], Sum] = {}

    def sum(self, variable: Term, factor: Term, condition: Term) -> Sum:
        """Return one that adds `factor` times the weights to a variable, where a condition holds."""
        if factor.reads:
            self._sums.clear()
            return Sum(self.population, variable, factor, condition)
        if (key := (variable, factor, condition)) not in self._sums:
            self._sums[key] = Sum(self.population, *key)
        return self._sums[key]

    def for_each_spike(self, statements: list[str]) -> str:
        """Return the name of one that runs statements once for each spike with the weight 1."""
        self._sums.clear()
        return self.population.add_receptor(lambda: "\n".join(statements))
