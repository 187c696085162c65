"""NumPy's `RandomState`, with the same bits on any CPU.

Its own takes `log` and the like from the C library, which rounds them by the CPU. This one makes the same
values of the same uniform draws with the engine's functions, so only last bits differ from NumPy's.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import wraps
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ranvier import _native
from ranvier._fronts import portable
from ranvier.pynn import old_runs

# Below these, NumPy takes a von Mises distribution for uniform, and computes its constant by a series.
_FLAT_KAPPA, _SMALL_KAPPA = 1e-8, 1e-5
# It raises NumPy's errors for wrong arguments. What it draws is dropped.
_CHECKER = np.random.RandomState(0)


def _as_numpys(method: Callable[..., Any]) -> Any:
    """Give a method the checks and the type of result of the one that it replaces."""
    replaced = getattr(np.random.RandomState, method.__name__)

    @wraps(method)
    def draw(self: PortableState, *arguments: Any, **keywords: Any) -> Any:
        if old_runs.is_resumed:
            return replaced(self, *arguments, **keywords)
        is_one = isinstance(replaced(_CHECKER, *arguments, **keywords), float)
        with self._spare_taken():
            values = method(self, *arguments, **keywords)
        return float(values) if is_one else np.asarray(values)

    return draw


class PortableState(np.random.RandomState):
    """It replaces the methods behind PyNN's continuous distributions. A copy is NumPy's own again."""

    # Normal draws come in pairs.
    _spare: tuple[float, ...] = ()

    @classmethod
    def of(cls, state: Any) -> Any:
        """Return one that goes on where a `RandomState` is. Anything else is left as it is."""
        if type(state) is not np.random.RandomState:
            return state
        made = cls(state._bit_generator)
        made.set_state(state.get_state(legacy=False))
        return made

    @contextmanager
    def _spare_taken(self) -> Iterator[None]:
        """Between calls it is in NumPy's own state, where all its other methods look for it."""
        state: Any = self.get_state(legacy=False)
        self._spare = (super().standard_normal(),) if state["has_gauss"] else ()
        yield
        for spare in self._spare:
            state = self.get_state(legacy=False)
            self.set_state(state | {"has_gauss": 1, "gauss": spare})

    @_as_numpys
    def standard_normal(self, size: Any = None) -> Any:
        """Draw as NumPy does. Its `randn` calls this."""
        return self._normals(_shape(size))

    @_as_numpys
    def normal(self, loc: Any = 0.0, scale: Any = 1.0, size: Any = None) -> Any:
        """Draw as NumPy does."""
        return np.asarray(loc, float) + np.asarray(scale, float) * self._normals(_shape(size, loc, scale))

    @_as_numpys
    def lognormal(self, mean: Any = 0.0, sigma: Any = 1.0, size: Any = None) -> Any:
        """Draw as NumPy does."""
        normals = self._normals(_shape(size, mean, sigma))
        return portable.exp(np.asarray(mean, float) + np.asarray(sigma, float) * normals)

    @_as_numpys
    def exponential(self, scale: Any = 1.0, size: Any = None) -> Any:
        """Draw as NumPy does."""
        return np.asarray(scale, float) * -portable.log(1 - self.random_sample(_shape(size, scale)))

    @_as_numpys
    def gamma(self, shape: Any, scale: Any = 1.0, size: Any = None) -> Any:
        """Draw as NumPy does."""
        return np.asarray(scale, float) * _each(self._gamma, _shape(size, shape, scale), shape)

    @_as_numpys
    def vonmises(self, mu: Any, kappa: Any, size: Any = None) -> Any:
        """Draw as NumPy does."""
        return _each(self._von_mises, _shape(size, mu, kappa), mu, kappa)

    def _normals(self, shape: tuple[int, ...]) -> NDArray[np.float64]:
        """Draw by Marsaglia's polar method."""
        count, values = math.prod(shape), np.array(self._spare)
        while len(values) < count:
            x, y = 2 * self.random_sample(((count - len(values) + 1) // 2, 2)).T - 1
            squares = x * x + y * y
            is_inside = (squares > 0) & (squares < 1)
            factors = np.sqrt(-2 * portable.log(squares[is_inside]) / squares[is_inside])
            values = np.append(values, (factors * [y[is_inside], x[is_inside]]).T)
        self._spare = tuple(values[count:].tolist())
        return values[:count].reshape(shape)

    def _gamma(self, shape: float) -> float:
        """Draw as Marsaglia and Tsang (2000) do, or for a shape up to 1 from an exponential draw."""
        if shape in (0, 1):
            return shape and -_at("log", 1 - self.random_sample())
        while shape < 1:
            u, v = self.random_sample(), self._gamma(1)
            y = 0.0 if u <= 1 - shape else -_at("log", (1 - u) / shape)
            x = _at("pow", u if u <= 1 - shape else 1 - shape + shape * y, 1 / shape)
            if x <= v + y:
                return x
        b = shape - 1 / 3
        while True:
            x = float(self._normals(()))
            if (v := 1 + 1 / math.sqrt(9 * b) * x) <= 0:
                continue
            v, u = v * v * v, self.random_sample()
            if u < 1 - 0.0331 * (x * x) * (x * x) or _at("log", u) < x * x / 2 + b * (1 - v + _at("log", v)):
                return b * v

    def _von_mises(self, mu: float, kappa: float) -> float:
        """Draw as Best and Fisher (1979) do."""
        if math.isnan(kappa):
            return kappa
        if kappa < _FLAT_KAPPA:
            return math.pi * (2 * self.random_sample() - 1)
        r = 1 + math.sqrt(1 + 4 * kappa * kappa)
        rho = (r - math.sqrt(2 * r)) / (2 * kappa)
        s = 1 / kappa + kappa if kappa < _SMALL_KAPPA else (1 + rho * rho) / (2 * rho)
        while True:
            z = _at("cos", math.pi * self.random_sample())
            w = (1 + s * z) / (s + z)
            y, v = kappa * (s - w), self.random_sample()
            if y * (2 - y) >= v or _at("log", y / v) + 1 >= y:
                angle = math.copysign(_at("acos", w), self.random_sample() - 0.5)
                return math.remainder(mu + angle, math.tau)


def _shape(size: Any, *parameters: Any) -> tuple[int, ...]:
    return np.broadcast_shapes(*(map(np.shape, parameters) if size is None else [size]))


def _each(draw: Callable[..., float], shape: tuple[int, ...], *parameters: Any) -> NDArray[np.float64]:
    columns = (np.broadcast_to(np.asarray(it, float), shape).ravel().tolist() for it in parameters)
    return np.fromiter(map(draw, *columns), float).reshape(shape)


def _at(function: str, *arguments: float) -> float:
    return _native.portable(function, *(np.array([it]) for it in arguments)).item()
