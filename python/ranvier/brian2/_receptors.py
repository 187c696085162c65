"""The receptors of a population, in the order in which Brian runs its pathways.

Brian adds what each spike brings to a variable in turn, and rounds each time. An ordered receptor does the
same, so it gives Brian's bits for weights of any size. Only weights that the ranks draw are summed first.
"""

from __future__ import annotations

from typing import Any

from brian2.utils.stringtools import get_identifiers

from ranvier.brian2._distributions import Distribution
from ranvier.brian2._integers import as_type
from ranvier.brian2._populations import Population
from ranvier.brian2._terms import Term, choice, form, number

# Like a random number, it has a meaning only within a receptor's own statements.
WEIGHT = Term("weight", draws=True)


class Receptors:
    """Gives each pathway a receptor. Those with the same statements share one where the order allows."""

    def __init__(self, population: Population) -> None:
        self.population = population
        # By its text, each receptor that no later one depends on, with the variables that it uses.
        self._open: dict[str, tuple[str, frozenset[str]]] = {}

    def in_order(self, statements: list[tuple[Term, Term]], *, has_weights: bool) -> str:
        """Return the name of one that gives variables these values, once for each spike.

        If it `has_weights`, a synapse model gives each spike its `WEIGHT`. Otherwise all need the weight 1.
        """
        text = "\n".join(f"{variable.text} = {value.text}" for variable, value in statements)
        used = frozenset().union(*(term.reads for it in statements for term in it))
        # The spikes at one receptor come by their sources, and Brian takes one pathway after the other.
        return self._receptor(text, used, is_ordered=True, may_share=not has_weights)

    def adding(self, variable: Term, dtype: Any, amount: Term, condition: Term) -> str:
        """Return that of one which adds an amount to a variable of some type, where a condition holds."""
        total = as_type(dtype, form("{} + {}", variable, amount), self.population.program)
        return self.in_order(
            [(variable, choice(condition, total, variable))],
            has_weights=WEIGHT.text in get_identifiers(amount.text),
        )

    def sum(self, variable: Term, factor: Term, condition: Term, weights: Distribution) -> str:
        """Return that of one which adds `factor` times some weights, which arrive divided by their `unit`."""
        factor = choice(condition, form("{} * {}", weights.unit, factor), number(0))
        text = f"{variable.text} += weight * {factor.text}"
        return self._receptor(text, variable.reads | factor.reads, is_ordered=False, may_share=True)

    def _receptor(self, text: str, used: frozenset[str], *, is_ordered: bool, may_share: bool) -> str:
        if text not in self._open or not may_share:
            self._open = {key: it for key, it in self._open.items() if it[1].isdisjoint(used)}
            name = self.population.add_receptor(text, is_ordered=is_ordered)
            if not may_share:
                return name
            self._open[text] = name, used
        return self._open[text][0]
