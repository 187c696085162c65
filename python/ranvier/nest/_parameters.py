"""NEST's `Parameter`s: expressions of random numbers and positions, and their evaluation in the script."""

from __future__ import annotations

import math
from collections.abc import Callable, Mapping
from numbers import Real
from typing import Any, NamedTuple

import numpy as np

from ranvier._fronts import portable
from ranvier.nest._arrays import Floats, Ints
from ranvier.nest._errors import NESTErrors

generator = np.random.default_rng(0)
"""All random numbers that are drawn in the script's process come from here. It follows `rng_seed`."""

_MOST_REDRAWS = 1000
_PLACES = "pos", "source_pos", "target_pos", "offset", "distance"


def reseed(seed: int) -> None:
    """Begin the script's random numbers anew."""
    generator.bit_generator.state = np.random.PCG64(seed).state


def is_fresh(seed: int) -> bool:
    """Tell whether none has been drawn since they began with this seed."""
    return generator.bit_generator.state == np.random.PCG64(seed).state


class Sites(NamedTuple):
    """So many nodes or synapses, with any rows of `pos`, `source_pos`, `target_pos` or `offset`."""

    size: int
    places: Mapping[str, Floats] = {}

    def some(self, rows: Ints) -> Sites:
        """Return those at these rows."""
        return Sites(len(rows), {name: it[rows] for name, it in self.places.items()})


def _operator(name: str, *, is_reflected: bool = False) -> Callable[[Parameter, Any], Parameter]:
    def method(self: Parameter, other: Any) -> Any:
        if not isinstance(other, Parameter | Real):
            return NotImplemented
        return Parameter(name, other, self) if is_reflected else Parameter(name, self, other)

    return method


class Parameter:
    """A value that is worked out for each node or synapse. Each random term in it is drawn by itself."""

    # NumPy's numbers then leave their arithmetic with a parameter to it.
    __array_ufunc__ = None

    def __init__(self, operation: str, *arguments: Any) -> None:
        self.operation = operation
        self.arguments: list[Any] = [it if isinstance(it, Parameter) else float(it) for it in arguments]

    __add__, __radd__ = _operator("add"), _operator("add", is_reflected=True)
    __sub__, __rsub__ = _operator("subtract"), _operator("subtract", is_reflected=True)
    __mul__, __rmul__ = _operator("multiply"), _operator("multiply", is_reflected=True)
    __truediv__, __rtruediv__ = _operator("divide"), _operator("divide", is_reflected=True)
    __pow__ = _operator("power")
    __lt__, __le__ = _operator("less"), _operator("less_equal")
    __gt__, __ge__ = _operator("greater"), _operator("greater_equal")
    __eq__, __ne__ = _operator("equal"), _operator("not_equal")  # type: ignore[assignment]
    __hash__ = object.__hash__

    def __neg__(self) -> Parameter:
        return self * -1

    def __pos__(self) -> Parameter:
        return self

    def __repr__(self) -> str:
        return f"{self.operation}({', '.join(map(repr, self.arguments))})"

    def GetValue(self) -> float:
        """Draw one value."""
        return float(evaluate(self, Sites(1))[0])

    def is_spatial(self) -> bool:
        """Tell whether it depends on positions."""
        inner = (it.is_spatial() for it in self.arguments if isinstance(it, Parameter))
        return self.operation in _PLACES or any(inner)

    def apply(self, spatial_nc: Any, positions: Any = None) -> tuple[float, ...]:
        """Return its value for each node, or for the way from one node to each of the `positions`."""
        layer, own = spatial_nc._geometry()
        if positions is None:
            return tuple(evaluate(self, Sites(len(own), {"pos": own})).tolist())
        if len(own) != 1:
            raise ValueError("with positions, give a single node")
        others = np.asarray(positions, float)
        own = np.broadcast_to(own, others.shape)
        places = {"source_pos": own, "target_pos": others, "offset": layer.shortest(others - own)}
        return tuple(evaluate(self, Sites(len(own), places)).tolist())


def evaluate(value: Parameter | float, sites: Sites) -> Floats:
    """Return a number for each site."""
    return np.full(sites.size, _evaluate(value, sites), np.float64)


def _evaluate(value: Parameter | float, sites: Sites) -> Any:
    if not isinstance(value, Parameter):
        return value
    name = value.operation
    if name == "redraw":
        return _redraw(sites, *value.arguments)
    arguments = [_evaluate(it, sites) for it in value.arguments]
    if name == "lognormal":
        return portable.exp(generator.normal(arguments[0], arguments[1], sites.size))
    if name in ("uniform", "normal", "lognormal", "exponential", "integers"):
        return getattr(generator, name)(*arguments, size=sites.size)
    if name in _PLACES:
        return _coordinate(sites, name, *arguments)
    module = portable if name in ("cos", "exp", "power", "sin") else np
    return np.asarray((_FUNCTIONS.get(name) or getattr(module, name))(*arguments), np.float64)


def _redraw(sites: Sites, value: Parameter, low: float, high: float) -> Floats:
    values, open_rows = np.empty(sites.size), np.arange(sites.size)
    for _ in range(_MOST_REDRAWS):
        values[open_rows] = drawn = evaluate(value, sites.some(open_rows))
        if not len(open_rows := open_rows[(drawn < low) | (drawn > high)]):
            return values
    raise NESTErrors.KernelException(f"{value} gave nothing from {low} to {high} in {_MOST_REDRAWS} draws")


def _coordinate(sites: Sites, name: str, axis: float = 0) -> Any:
    rows = sites.places.get("offset" if name == "distance" else name)
    if rows is None or axis >= rows.shape[1]:
        raise NESTErrors.BadParameterValue(
            "a spatial parameter needs nodes that have such a coordinate; "
            "nodes take pos, and synapses take source_pos, target_pos and distance"
        )
    if name == "distance":
        return np.sqrt((rows * rows).sum(axis=1))
    return np.abs(rows[:, int(axis)]) if name == "offset" else rows[:, int(axis)]


def _gaussian_2d(x: Any, y: Any, mean_x: float, mean_y: float, std_x: float, std_y: float, rho: float) -> Any:
    x, y = (x - mean_x) / std_x, (y - mean_y) / std_y
    return portable.exp(-(x * x + y * y - 2 * rho * x * y) / (2 * (1 - rho * rho)))


def _gabor(x: Any, y: Any, theta: float, gamma: float, std: float, lam: float, psi: float) -> Any:
    cos, sin = portable.cos(math.radians(theta)), portable.sin(math.radians(theta))
    x, y = x * cos + y * sin, y * cos - x * sin
    stripes = np.maximum(portable.cos(2 * np.pi * y / lam + math.radians(psi)), 0)
    return stripes * portable.exp(-(gamma * gamma * x * x + y * y) / (2 * std * std))


def _gamma(x: Any, kappa: float, theta: float) -> Any:
    area = portable.power(theta, kappa) * portable.apply("tgamma", kappa)
    return portable.power(x, kappa - 1) * portable.exp(-x / theta) / area


# Any other operation is the function of that name in `portable`, or one of NumPy's that is exactly rounded.
_FUNCTIONS: dict[str, Callable[..., Any]] = {
    "exponential_profile": lambda x, beta: portable.exp(-x / beta),
    "gaussian_profile": lambda x, mean, std: portable.exp(-np.square(x - mean) / (2 * std * std)),
    "gamma_profile": _gamma,
    "gaussian2D_profile": _gaussian_2d,
    "gabor_profile": _gabor,
}
