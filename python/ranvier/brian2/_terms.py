"""Texts in Ranvier's language of equations, and the programs that are made of them.

All values are Brian's plain numbers in SI units, and every variable has the unit 1. So the engine makes the
same operations on the same numbers as Brian.
"""

from __future__ import annotations

import math
import re
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np

from ranvier.stimulus import Sampled

# A model takes no larger values, which is too low for some quantities in SI units.
_LARGEST_VALUE = 1e15


class Term(NamedTuple):
    """An expression, which needs no further brackets as an operand.

    Attributes:
        reads: The engine's variables whose present values it depends on.
        size: About how many operators its text has.
        is_whole: Whether it is known to be an integer or a boolean.
        draws: Whether its text has `rand` or `randn`, so that each copy would draw another number.
    """

    text: str
    reads: frozenset[str] = frozenset()
    size: int = 0
    is_whole: bool = False
    draws: bool = False


def number(value: Any) -> Term:
    """Spell a number, with all of its bits."""
    value = float(value)
    text = "(inf - inf)" if math.isnan(value) else repr(value)
    return Term(f"({text})" if text.startswith("-") else text, is_whole=value.is_integer())


def unit_for(values: Any) -> float:
    """Return a power of two by which finite values can be divided, so that a model takes them."""
    largest = float(np.max(np.abs(np.asarray(values, np.float64)), initial=0))
    return 1.0 if largest <= _LARGEST_VALUE else math.ldexp(1, math.frexp(largest / _LARGEST_VALUE)[1])


def variable(name: str, *, is_whole: bool = False) -> Term:
    """Spell the present value of one of the engine's variables."""
    return Term(name, frozenset([name]), is_whole=is_whole)


def form(template: str, *operands: Term | float, is_whole: bool = False) -> Term:
    """Put operands into the `{}` of a template."""
    terms = [it if isinstance(it, Term) else number(it) for it in operands]
    return Term(
        f"({template.format(*(it.text for it in terms))})",
        frozenset().union(*(it.reads for it in terms)),
        2 + sum(it.size for it in terms),
        is_whole,
        any(it.draws for it in terms),
    )


def both(*conditions: Term | None) -> Term | None:
    """Return the condition that all of these hold. `None` stands for one that always does."""
    given = [it for it in conditions if it is not None]
    if len(given) < 2:
        return given[0] if given else None
    return form(" and ".join("{}" for _ in given), *given, is_whole=True)


def choice(condition: Term | None, chosen: Term, otherwise: Term) -> Term:
    """Return one term where a condition holds, and another elsewhere."""
    if condition is None:
        return chosen
    is_whole = chosen.is_whole and otherwise.is_whole
    return form("{} if {} else {}", chosen, condition, otherwise, is_whole=is_whole)


class Program:
    """The equations and the parameters of a neuron model or a synapse model, while they are gathered.

    The language has no temporary variables. So each intermediate result becomes a named expression in terms
    of the state before the first statement, and the new state is assigned only at the end.

    Attributes:
        draws: Whether anything in it draws random numbers.
        tables: The name for each `TimedArray` that it uses.
    """

    def __init__(self) -> None:
        self.equations: list[str] = []
        self.params: dict[str, Any] = {}
        self.draws = False
        self._named: dict[str, Term] = {}
        self.tables: dict[Any, str] = {}
        # For each drawer, its mark in a text and the streams that it has left.
        self._marks: dict[object, str] = {}
        self._streams: dict[str, Iterator[int]] = {}

    def declare(self, name: str, *, is_shared: bool = False) -> Term:
        """Add a variable."""
        self.equations.append(f"{name} : 1" + " (shared)" * is_shared)
        return variable(name)

    def scratch(self) -> Term:
        """Add a variable that holds an intermediate result."""
        return self.declare(f"scratch{len(self.equations)}")

    def named(self, term: Term, *, is_shared: bool = False) -> Term:
        """Return a name for a term. With `is_shared`, all neurons get the same random numbers in it."""
        if not term.size and not term.draws:
            return term
        if term.draws or term.text not in self._named:
            name = f"x{len(self.equations)}"
            self.equations.append(
                f"{name} = {self.with_streams(term.text)} : 1" + " (shared)" * (is_shared and term.draws)
            )
            self._named[term.text] = Term(name, term.reads, is_whole=term.is_whole)
        return self._named[term.text]

    def draw(self, function: str, drawer: object, streams: range, ticks: tuple[int, int]) -> Term:
        """Return `rand` or `randn`, with a mark where `with_streams` puts the next of a drawer's streams."""
        self.draws, mark = True, self._marks.setdefault(drawer, f"@{len(self._marks)}")
        self._streams.setdefault(mark, iter(streams))
        return Term(f"{function}({mark}, {ticks[0]}, {ticks[1]})", draws=True)

    def with_streams(self, text: str) -> str:
        """Give each draw in a text a stream of its own."""
        return re.sub(r"@\d+", lambda it: str(next(self._streams[it[0]])), text)

    def table(self, timed_array: Any) -> str:
        """Return the name of a function that gives a `TimedArray`'s row number n for the argument n.

        Its values are divided by the `unit_for` them.
        """
        if timed_array not in self.tables:
            name = self.tables[timed_array] = f"table{len(self.tables)}"
            self.params[name] = Sampled(timed_array.values / unit_for(timed_array.values), interval=1)
        return self.tables[timed_array]

    def assignments(self, values: Mapping[str, Term]) -> list[str]:
        """Return statements that give variables new values, which all follow from the old ones."""
        waiting = {name: it for name, it in values.items() if it.text != name}
        statements = []
        while waiting:
            needed = {read for name, it in waiting.items() for read in it.reads - {name}}
            if name := next((it for it in waiting if it not in needed), None):
                statements.append(f"{name} = {waiting.pop(name).text}")
                continue
            # Each is needed by another, as in a swap. So one new value is put aside.
            name = next(name for name, it in waiting.items() if it.reads & waiting.keys() - {name})
            aside = self.scratch()
            statements.append(f"{aside.text} = {waiting[name].text}")
            waiting[name] = aside
        return statements
