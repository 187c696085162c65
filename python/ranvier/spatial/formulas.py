"""Probabilities, weights and delays that depend on the offset between two neurons."""

from __future__ import annotations

import re
from dataclasses import dataclass
from itertools import accumulate
from numbers import Real
from typing import Any, TypeAlias

from ranvier.errors import ModelError
from ranvier.values import Exponential, Gamma, LogNormal, Normal, Part, Uniform, Value


@dataclass(frozen=True, eq=False)
class Formula(Part):
    """An expression of `distance`, `dx`, `dy` and `dz`. Build one with arithmetic, as in `1 + distance / 2`.

    That of a weight or a delay may hold one distribution, which is drawn for each synapse:
    `Normal(80, 8) * exp(-distance)`. A plain string, such as `"1 + distance / 2"`, does as well.
    """

    formula: str
    draw: Value | None = None

    # NumPy's numbers then leave their arithmetic with a formula to it.
    __array_ufunc__ = None

    def to_tree(self) -> Any:
        """Return the formula as it stands in a model file."""
        return self.formula if self.draw is None else super().to_tree()

    def __bool__(self) -> bool:
        raise ModelError("a formula has no value yet; use `where`, `minimum`, `maximum`, `&` and `|` on it")

    def __neg__(self) -> Formula:
        return _formula("(-{})", self)

    def __abs__(self) -> Formula:
        return _call("abs", self)

    def __add__(self, other: Term) -> Formula:
        return _formula("({} + {})", self, other)

    def __radd__(self, other: Term) -> Formula:
        return _formula("({} + {})", other, self)

    def __sub__(self, other: Term) -> Formula:
        return _formula("({} - {})", self, other)

    def __rsub__(self, other: Term) -> Formula:
        return _formula("({} - {})", other, self)

    def __mul__(self, other: Term) -> Formula:
        return _formula("({} * {})", self, other)

    def __rmul__(self, other: Term) -> Formula:
        return _formula("({} * {})", other, self)

    def __truediv__(self, other: Term) -> Formula:
        return _formula("({} / {})", self, other)

    def __rtruediv__(self, other: Term) -> Formula:
        return _formula("({} / {})", other, self)

    def __pow__(self, other: Term) -> Formula:
        return _formula("({} ** {})", self, other)

    def __rpow__(self, other: Term) -> Formula:
        return _formula("({} ** {})", other, self)

    def __eq__(self, other: Term | None) -> Formula:  # type: ignore[override]
        return NotImplemented if other is None else _formula("({} == {})", self, other)

    def __ne__(self, other: Term | None) -> Formula:  # type: ignore[override]
        return NotImplemented if other is None else _formula("({} != {})", self, other)

    __hash__ = object.__hash__

    def __lt__(self, other: Term) -> Formula:
        return _formula("({} < {})", self, other)

    def __le__(self, other: Term) -> Formula:
        return _formula("({} <= {})", self, other)

    def __gt__(self, other: Term) -> Formula:
        return _formula("({} > {})", self, other)

    def __ge__(self, other: Term) -> Formula:
        return _formula("({} >= {})", self, other)

    def __and__(self, other: Term) -> Formula:
        return _formula("({} and {})", self, other)

    def __or__(self, other: Term) -> Formula:
        return _formula("({} or {})", self, other)


Term: TypeAlias = Formula | Value

distance = Formula("distance")
"""The length of the offset, the short way round where edges wrap."""
dx = Formula("dx")
"""The signed offset along x, from the neuron at the mask's center to its partner. So are `dy` and `dz`."""
dy = Formula("dy")
dz = Formula("dz")


def exponential(x: Term, beta: float = 1) -> Formula:
    """Return `exp(-x / beta)`."""
    return _call("exponential", x, beta)


def gaussian(x: Term, mean: float = 0, std: float = 1) -> Formula:
    """Return a bell whose peak is 1."""
    return _call("gaussian", x, mean, std)


def gaussian2D(
    x: Term, y: Term, mean_x: float = 0, mean_y: float = 0, std_x: float = 1, std_y: float = 1, rho: float = 0
) -> Formula:
    """Return a bell over two axes, with the correlation `rho`. Its peak is 1."""
    return _call("gaussian2D", x, y, mean_x, mean_y, std_x, std_y, rho)


def gabor(
    x: Term, y: Term, theta: float = 0, gamma: float = 1, std: float = 1, lam: float = 1, psi: float = 0
) -> Formula:
    """Return NEST's Gabor patch, without its negative stripes. `theta` and `psi` are in degrees."""
    return _call("gabor", x, y, theta, gamma, std, lam, psi)


def gamma(x: Term, kappa: float = 1, theta: float = 1) -> Formula:
    """Return the density of the gamma distribution with the shape `kappa` and the scale `theta`."""
    return _call("gamma", x, kappa, theta)


def exp(x: Term) -> Formula:
    """Return e to this power."""
    return _call("exp", x)


def log(x: Term) -> Formula:
    """Return the natural logarithm."""
    return _call("log", x)


def sqrt(x: Term) -> Formula:
    """Return the square root."""
    return _call("sqrt", x)


def sin(x: Term) -> Formula:
    """Return the sine of an angle in radians."""
    return _call("sin", x)


def cos(x: Term) -> Formula:
    """Return the cosine of an angle in radians."""
    return _call("cos", x)


def minimum(a: Term, b: Term) -> Formula:
    """Return the smaller of the two."""
    return _call("min", a, b)


def maximum(a: Term, b: Term) -> Formula:
    """Return the greater of the two."""
    return _call("max", a, b)


def where(condition: Formula, a: Term, b: Term) -> Formula:
    """Return `a` where the condition holds, and `b` elsewhere."""
    return _formula("({} if {} else {})", a, condition, b)


def _call(function: str, *terms: Term) -> Formula:
    return _formula(f"{function}({', '.join(['{}'] * len(terms))})", *terms)


def _formula(template: str, *terms: Term) -> Formula:
    formulas = [_as_formula(term) for term in terms]
    draws = [it.draw for it in formulas if it.draw is not None]
    if any(draw is not draws[0] for draw in draws):
        raise ModelError("a formula has one random number for each synapse; use only one distribution in it")
    return Formula(template.format(*(_enclosed(it.formula) for it in formulas)), draws[0] if draws else None)


def _enclosed(text: str) -> str:
    """Put brackets round a text that a script has written, unless it is one name, number, call or bracket."""
    depths = accumulate((it == "(") - (it == ")") for it in text)
    outside = "".join(it for it, depth in zip(text, depths, strict=True) if depth == 0)
    return text if re.fullmatch(r"(?!not\b)\w*\)?|[\d.]+(e[+-]\d+)?", outside) else f"({text})"


def _as_formula(term: object) -> Formula:
    if isinstance(term, Formula):
        return term
    if isinstance(term, Uniform | Normal | LogNormal | Exponential | Gamma):
        return Formula("draw", term)
    if isinstance(term, Real):
        return Formula(f"({float(term)!r})" if term < 0 else repr(float(term)))
    raise ModelError(
        f"{term!r} cannot be part of a formula; give a plain number, a distribution or a formula"
    )
