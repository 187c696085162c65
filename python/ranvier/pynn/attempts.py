"""Rejection sampling on whole arrays, with the values that it gives one by one.

Where an attempt begins among the uniform draws depends on all earlier ones. So one is made from each place,
and only those count that follow each other from the first.
"""

from __future__ import annotations

import math
from collections.abc import Callable
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from ranvier._fronts import portable

# Below these, NumPy takes a von Mises distribution for uniform, and computes its constant by a series.
FLAT_KAPPA, _SMALL_KAPPA = 1e-8, 1e-5


class Attempts(NamedTuple):
    """For each place, a row of `values`, which of those are accepted, and how many draws that takes."""

    values: NDArray[np.float64]
    is_accepted: Any
    length: Any

    def in_turn(self, most: int) -> tuple[NDArray[np.float64], int]:
        """Return up to so many values of whole attempts, and the number of draws that those have used."""
        end = len(self.values)
        following = np.arange(end) + self.length
        places, jump = np.zeros(1, np.int64), np.append(np.minimum(following, end), end)
        while places[-1] < end:
            places, jump = np.append(places, jump[places]), jump[jump]
        places = places[places < end]
        is_accepted = np.broadcast_to(self.is_accepted, self.values.shape)[places]
        count = np.searchsorted(np.cumsum(is_accepted.sum(axis=1)), most, "right")
        return self.values[places[:count]][is_accepted[:count]], int(following[places[count - 1]])


Method: TypeAlias = Callable[[NDArray[np.float64], float], Attempts]
"""Makes attempts from uniform draws, for one value of a parameter."""


def of_gamma(draws: NDArray[np.float64], shape: float) -> Attempts:
    """Return those of `PortableState._gamma`, for a shape above 0."""
    if shape == 1:
        return Attempts(-portable.log(1 - draws)[:, None], True, 1)
    if shape < 1:
        u, v = draws[:-1], -portable.log(1 - draws[1:])
        y = np.where(u <= 1 - shape, 0, -portable.log((1 - u) / shape))
        x = portable.power(np.where(u <= 1 - shape, u, 1 - shape + shape * y), 1 / shape)
        return Attempts(x[:, None], (x <= v + y)[:, None], 2)
    # Two draws give a pair of normal ones, and each of those may take a further draw.
    first, second = 2 * draws[:-3] - 1, 2 * draws[1:-2] - 1
    squares, b = first * first + second * second, shape - 1 / 3
    is_inside = (squares > 0) & (squares < 1)
    squares[~is_inside] = 1
    x = (np.sqrt(-2 * portable.log(squares) / squares) * [second, first]).T
    v = 1 + 1 / math.sqrt(9 * b) * x
    is_tried, v = is_inside[:, None] & (v > 0), v * v * v
    u = np.array([draws[2:-1], np.where(is_tried[:, 0], draws[3:], draws[2:-1])]).T
    is_accepted = is_tried & (u < 1 - 0.0331 * (x * x) * (x * x))
    at = is_tried & ~is_accepted
    is_accepted[at] = portable.log(u[at]) < x[at] * x[at] / 2 + b * (1 - v[at] + portable.log(v[at]))
    return Attempts(b * v, is_accepted, 2 + is_tried.sum(axis=1))


def von_mises_constant(kappa: float) -> float:
    """Return the one that shapes the envelope of Best and Fisher (1979)."""
    r = 1 + math.sqrt(1 + 4 * kappa * kappa)
    rho = (r - math.sqrt(2 * r)) / (2 * kappa)
    return 1 / kappa + kappa if kappa < _SMALL_KAPPA else (1 + rho * rho) / (2 * rho)


def of_von_mises(draws: NDArray[np.float64], kappa: float) -> Attempts:
    """Return those of `PortableState._von_mises`, unless it is flat."""
    s, z, v = von_mises_constant(kappa), portable.cos(np.pi * draws[:-2]), draws[1:-1]
    w = (1 + s * z) / (s + z)
    y = kappa * (s - w)
    is_accepted = (y * (2 - y) >= v) | (portable.log(y / v) + 1 >= y)
    angles = np.copysign(portable.apply("acos", w), draws[2:] - 0.5)
    return Attempts(angles[:, None], is_accepted[:, None], 2 + is_accepted)
