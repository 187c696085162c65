"""Parameters as the distributions and formulas of a model file, from which the ranks draw by themselves."""

from __future__ import annotations

import math
import operator
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any

import ranvier.spatial as spatial
from ranvier._tree import Tree, given
from ranvier.errors import ModelError
from ranvier.nest._parameters import Parameter, Sites, evaluate

_ARGUMENTS = {
    "uniform": ("min", "max"),
    "normal": ("mean", "std"),
    "lognormal": ("mean", "std"),
    "exponential": ("mean",),
}

# Any other operation is the function of that name in `ranvier.spatial`.
_OPERATORS: dict[str, Callable[..., Any]] = {
    "add": operator.add,
    "subtract": operator.sub,
    "multiply": operator.mul,
    "divide": operator.truediv,
    "power": operator.pow,
    "less": operator.lt,
    "less_equal": operator.le,
    "greater": operator.gt,
    "greater_equal": operator.ge,
    "equal": operator.eq,
    "not_equal": operator.ne,
    "distance": lambda: spatial.distance,
    "offset": lambda axis: abs((spatial.dx, spatial.dy, spatial.dz)[int(axis)]),
}


@dataclass(frozen=True)
class _Law:
    """`offset + scale * x` for a draw x, cut off at `low` and `high`, or with `clip` moved onto them."""

    family: str
    arguments: tuple[float, ...]
    scale: float = 1.0
    offset: float = 0.0
    low: float = -math.inf
    high: float = math.inf
    clip: bool = False

    def mapped(self, factor: float, shift: float = 0.0) -> _Law | float:
        if factor == 0:
            return shift
        low, high = sorted(it * factor + shift for it in (self.low, self.high))
        scale, offset = self.scale * factor, self.offset * factor + shift
        return replace(self, scale=scale, offset=offset, low=low, high=high)

    def bounded(self, low: float, high: float, *, clip: bool) -> _Law:
        if low <= self.low and self.high <= high:
            return self
        if clip != self.clip and (self.low, self.high) != (-math.inf, math.inf):
            raise ModelError("a distribution is both cut off and clipped")
        return replace(self, low=max(low, self.low), high=min(high, self.high), clip=clip)

    def to_tree(self) -> Tree:
        bounds = {name: it for name, it in (("min", self.low), ("max", self.high)) if abs(it) < 1e15}
        if self.family == "uniform":
            return {"uniform": bounds}
        own = dict(zip(_ARGUMENTS[self.family], self.arguments, strict=True))
        if self.family == "normal":
            own = {"mean": self.offset + self.scale * own["mean"], "std": abs(self.scale) * own["std"]}
        else:
            own |= {"scale": self.scale, "offset": self.offset}
        return {self.family: given(**own, **bounds, clip=(self.clip and bool(bounds)) or None)}


def native_value(value: Parameter | float) -> Any:
    """Spell a number, a distribution or a formula. It is a `ModelError` if a model file has no such thing."""
    found = _term(value)
    return found if isinstance(found, float) else found.to_tree()


def _term(value: Parameter | float) -> Any:
    """Return a number, a `_Law` or a `Formula`."""
    if not isinstance(value, Parameter):
        return float(value)
    name, terms = value.operation, [_term(it) for it in value.arguments]
    if value.is_spatial():
        if name == "redraw" and terms[0].draw is None:
            # Without a random term, NEST fails unless each value lies within the bounds already.
            return spatial.minimum(spatial.maximum(terms[0], max(terms[1], -1e15)), min(terms[2], 1e15))
        function = _OPERATORS.get(name) or getattr(spatial, name.removesuffix("_profile"), None)
        if function is None:
            raise ModelError(f"a formula of distance cannot have {name}")
        draws = (spatial.Formula("draw", it) if isinstance(it, _Law) else it for it in terms)  # type: ignore[arg-type]
        formula = function(*draws)
        return replace(formula, draw=formula.draw.to_tree()) if isinstance(formula.draw, _Law) else formula
    match name, *terms:
        case "uniform", float(low), float(high):
            return _Law(name, (), low=low, high=high)
        case _ if name in _ARGUMENTS:
            return _Law(name, tuple(terms))
        case _ if name != "integers" and all(isinstance(it, float) for it in terms):
            return float(evaluate(Parameter(name, *terms), Sites(1))[0])
        case ("add", _Law() as law, float(number)) | ("add", float(number), _Law() as law):
            return law.mapped(1, number)
        case ("multiply", _Law() as law, float(number)) | ("multiply", float(number), _Law() as law):
            return law.mapped(number)
        case "subtract", _Law() as law, float(number):
            return law.mapped(1, -number)
        case "subtract", float(number), _Law() as law:
            return law.mapped(-1, number)
        case "divide", _Law() as law, float(number):
            return law.mapped(1 / number)
        case "redraw", _Law() as law, float(low), float(high):
            return law.bounded(low, high, clip=False)
        case "maximum", _Law() as law, float(number):
            return law.bounded(number, math.inf, clip=True)
        case "minimum", _Law() as law, float(number):
            return law.bounded(-math.inf, number, clip=True)
    raise ModelError(f"{value} is not one distribution with a factor, an offset and bounds")
