"""Strings for the values of synapses that amount to a distribution, which the ranks can draw from."""

from __future__ import annotations

import ast
import math
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ranvier._fronts import portable

# The engine's draws end within so many deviations of the mean.
_NORMAL_REACH = 5.5


class Distribution(NamedTuple):
    """`middle + width * x`, clipped to `low` and `high`. The x is standard normal, or uniform from -1 to 1.

    Attributes:
        stream: Keys its random numbers.
    """

    is_normal: bool
    middle: float
    width: float
    low: float = -math.inf
    high: float = math.inf
    stream: int = 0

    @property
    def extremes(self) -> tuple[float, float]:
        """Bounds on what is drawn."""
        reach = self.width * (_NORMAL_REACH if self.is_normal else 1)
        return max(self.middle - reach, self.low), min(self.middle + reach, self.high)

    @property
    def unit(self) -> float:
        """The power of two by which all draws have to be divided to lie between -1 and 1."""
        return math.ldexp(1, math.frexp(max(map(abs, self.extremes)))[1])

    def mapped(self, factor: float = 1, offset: float = 0) -> Distribution:
        """Return that of `factor * value + offset`. With a factor above 0, each synapse keeps its rank."""
        low, high = sorted(it * factor + offset for it in (self.low, self.high))
        middle, width = self.middle * factor + offset, self.width * abs(factor)
        return self._replace(middle=middle, width=width, low=low, high=high)

    def rounding_to(self, steps: NDArray[np.float64], step: float) -> NDArray[np.float64]:
        """Draw a value for each of these multiples of a `step`, among those that are nearest to it."""
        random, (least, most) = np.random.default_rng(self.stream), self.extremes
        reach = self.width * (_NORMAL_REACH if self.is_normal else 1)
        # The margin keeps a value with its step when it is rounded again.
        lower, upper = (steps - 0.499999) * step, (steps + 0.499999) * step
        # The steps at the bounds also have all that is clipped.
        low = np.where(lower <= least, self.middle - reach, lower)
        high = np.where(upper >= most, self.middle + reach, upper)
        likeliest, values = np.clip(self.middle, low, high), np.empty(len(steps))
        left = np.arange(len(steps))
        while len(left):
            values[left] = low[left] + random.random(len(left)) * (high - low)[left]
            excess = (values[left] - self.middle) ** 2 - (likeliest[left] - self.middle) ** 2
            left = left[
                random.random(len(left))
                > portable.exp(-self.is_normal * excess / (2 * self.width * self.width))
            ]
        return np.clip(np.clip(values, least, most), lower, upper)

    def to_tree(self) -> dict[str, Any]:
        """Spell it for a model."""
        if not self.is_normal:
            return {"uniform": dict(zip(("min", "max"), self.extremes, strict=True))}
        bounds = {key: it for key, it in (("min", self.low), ("max", self.high)) if math.isfinite(it)}
        return {
            "normal": {"mean": self.middle, "std": self.width, **bounds, **({"clip": True} if bounds else {})}
        }


def differ(values: Any) -> bool:
    """Tell whether the values of synapses are an array or a distribution, and not one number."""
    return isinstance(values, Distribution) or np.ndim(values) > 0


def distribution_of(node: ast.expr, constant: Callable[[ast.expr], float | None]) -> Distribution | None:
    """Read `rand()` or `randn()` with constants added and multiplied, and the latter within a `clip`."""
    match node:
        case ast.Call(ast.Name("rand"), []):
            return Distribution(is_normal=False, middle=0.5, width=0.5)
        case ast.Call(ast.Name("randn"), []):
            return Distribution(is_normal=True, middle=0, width=1)
        case ast.UnaryOp(ast.USub(), operand):
            inner = distribution_of(operand, constant)
            return inner and inner.mapped(-1)
        case ast.Call(ast.Name("clip"), [operand, lower, upper]):
            inner, low, high = distribution_of(operand, constant), constant(lower), constant(upper)
            if inner and inner.is_normal and low is not None and high is not None:
                clipped = inner._replace(low=max(low, inner.low), high=min(high, inner.high))
                return clipped if clipped.low <= clipped.middle <= clipped.high > clipped.low else None
        case ast.BinOp(left, operator, right):
            for operand, other, sign in (left, right, 1), (right, left, -1):
                inner, number = distribution_of(operand, constant), constant(other)
                if inner is None or number is None or not math.isfinite(number):
                    continue
                match operator:
                    case ast.Add():
                        return inner.mapped(offset=number)
                    case ast.Sub():
                        return inner.mapped(sign, -sign * number)
                    case ast.Mult() if number:
                        return inner.mapped(number)
                    case ast.Div() if number and operand is left:
                        return inner.mapped(1 / number)
    return None
