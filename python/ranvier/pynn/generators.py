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
from ranvier.pynn import attempts

# It raises NumPy's errors for wrong arguments. What it draws is dropped.
_CHECKER = np.random.RandomState(0)
_METHODS = [it for it in dir(np.random.RandomState) if not it.startswith("_")]
# Fewer values are drawn one by one. So many uniform draws are looked at together.
_FEWEST_AT_ONCE, _DRAWS_AT_ONCE = 20, 2**14


def _as_numpys(method: Callable[..., Any]) -> Any:
    """Give a method the checks and the type of result of the one that it replaces."""
    replaced = getattr(np.random.RandomState, method.__name__)

    @wraps(method)
    def draw(self: PortableState, *arguments: Any, **keywords: Any) -> Any:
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
        """Return one that draws from a `RandomState`. Anything else is left as it is."""
        if type(state) is not np.random.RandomState:
            return state
        made = cls(state._bit_generator)
        # Its spare normal draw is no part of the bit generator, and the script may use or seed it too.
        vars(made).update({it: getattr(state, it) for it in _METHODS if it not in vars(cls)})
        return made

    @contextmanager
    def _spare_taken(self) -> Iterator[None]:
        """Between calls it is in NumPy's own state, where all its other methods look for it."""
        state: Any = self.get_state(legacy=False)
        self._spare = (state["gauss"],) if state["has_gauss"] else ()
        if self._spare:
            self.set_state(state | {"has_gauss": 0, "gauss": 0.0})
        yield
        for spare in self._spare:
            state = self.get_state(legacy=False)
            self.set_state(state | {"has_gauss": 1, "gauss": spare})

    @_as_numpys
    def standard_normal(self, size: Any = None) -> Any:
        """Draw as NumPy does."""
        return self._normals(_shape(size))

    def randn(self, *shape: int) -> Any:
        """Draw as NumPy does."""
        return self.standard_normal(shape or None)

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
        drawn = self._rejecting(self._gamma, attempts.of_gamma, _shape(size, shape, scale), shape)
        return np.asarray(scale, float) * drawn

    @_as_numpys
    def vonmises(self, mu: Any, kappa: Any, size: Any = None) -> Any:
        """Draw as NumPy does."""
        angles = self._rejecting(self._von_mises, attempts.of_von_mises, _shape(size, mu, kappa), kappa)
        moved = np.asarray(mu, float) + angles
        wrapped = np.sign(moved) * (np.fmod(abs(moved) + np.pi, math.tau) - np.pi)
        return np.where(np.asarray(kappa) < attempts.FLAT_KAPPA, angles, wrapped)

    def _rejecting(
        self, draw: Callable[[float], float], tried: attempts.Method, shape: tuple[int, ...], parameter: Any
    ) -> NDArray[np.float64]:
        """Draw values one by one, or the same values many at once while they share their parameter."""
        each, found, count = np.broadcast_to(np.asarray(parameter, float), shape).ravel(), [], 0
        are_alike = len(each) > _FEWEST_AT_ONCE and attempts.FLAT_KAPPA <= each.min() == each.max() < math.inf
        while are_alike and len(each) - count > _FEWEST_AT_ONCE:
            # A spare normal draw comes before all uniform ones, if the method takes any.
            spare = self._spare
            found.append(np.array([draw(each.item(0))]))
            if spare == self._spare or not self._spare:
                # Attempts that fail after the last of these belong to a further value.
                found.append(self._at_once(tried, each.item(0), len(each) - count - 2))
                count += len(found[-1])
            count += 1
        return np.concatenate([*found, [*map(draw, each[count:].tolist())]]).reshape(shape)

    def _at_once(self, tried: attempts.Method, parameter: float, most: int) -> NDArray[np.float64]:
        before = self.get_state(legacy=False)
        values, used = tried(self.random_sample(min(5 * most, _DRAWS_AT_ONCE)), parameter).in_turn(most)
        self.set_state(before)
        self.random_sample(used)
        return values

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

    def _von_mises(self, kappa: float) -> float:
        """Draw around 0, as Best and Fisher (1979) do."""
        if math.isnan(kappa):
            return kappa
        if kappa < attempts.FLAT_KAPPA:
            return math.pi * (2 * self.random_sample() - 1)
        s = attempts.von_mises_constant(kappa)
        while True:
            z = _at("cos", math.pi * self.random_sample())
            w = (1 + s * z) / (s + z)
            y, v = kappa * (s - w), self.random_sample()
            if y * (2 - y) >= v or _at("log", y / v) + 1 >= y:
                return math.copysign(_at("acos", w), self.random_sample() - 0.5)


def _shape(size: Any, *parameters: Any) -> tuple[int, ...]:
    return np.broadcast_shapes(*(map(np.shape, parameters) if size is None else [size]))


def _at(function: str, *arguments: float) -> float:
    return _native.portable(function, *(np.array([it]) for it in arguments)).item()
