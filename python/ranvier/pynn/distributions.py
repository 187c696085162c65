"""PyNN's random distributions, as those that every rank can draw from by itself."""

from __future__ import annotations

import math
from copy import deepcopy
from dataclasses import dataclass
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray
from pyNN import random

from ranvier._tree import Tree, given

_NATIVE = (
    "uniform",
    "normal",
    "normal_clipped",
    "normal_clipped_to_boundary",
    "lognormal",
    "exponential",
    "gamma",
)
# No draw of Ranvier's lies so many standard deviations from the mean.
_NORMAL_REACH = 7
# Beyond 4.8 deviations a rule's weights have one size, and a wider lognormal has too much of its mean there.
_WIDEST_LOGNORMAL = 3


class NativeRNG(random.NumpyRNG):
    """Asks for the simulator's own random numbers. Ranvier uses those with any generator, wherever it can."""

    def __deepcopy__(self, memo: Any) -> NativeRNG:
        copy = NativeRNG(self.seed, self.parallel_safe)
        copy.rng = deepcopy(self.rng)
        return copy


class _QuickState(np.random.RandomState):
    """A subclass is not made portable. That suits draws which only serve a check."""


@dataclass(frozen=True)
class Distribution:
    """A `RandomDistribution` without its generator. The parameters have PyNN's names and units."""

    name: str
    parameters: dict[str, float]

    @classmethod
    def of(cls, lazy_array: Any) -> Distribution | None:
        """Return the distribution that a `LazyArray` holds, if Ranvier has it."""
        source = lazy_array.base_value
        if (
            lazy_array.operations
            or not isinstance(source, random.RandomDistribution)
            or source.name not in _NATIVE
            or (source.name == "lognormal" and source.parameters["sigma"] > _WIDEST_LOGNORMAL)
        ):
            return None
        return cls(source.name, {name: float(value) for name, value in source.parameters.items()})

    def sample(self, count: int) -> NDArray[np.float64]:
        """Return typical draws, and always the same, by which to check a projection that is never listed."""
        generator = random.NumpyRNG(seed=0)
        generator.rng = _QuickState(0)
        return np.atleast_1d(generator.next(count, self.name, self.parameters))

    def with_sign(self, sign: float) -> Distribution:
        """Return it without the draws of the other sign."""
        p, bound, tighter = self.parameters, *(("low", max) if sign > 0 else ("high", min))
        if self.name == "normal" and sign * p["mu"] < _NORMAL_REACH * p["sigma"]:
            return Distribution("normal_clipped", {**p, "low": -math.inf, "high": math.inf, bound: 0.0})
        return Distribution(self.name, {**p, bound: tighter(p[bound], 0.0)}) if bound in p else self

    def up_to(self, limit: float) -> Distribution:
        """Return it without the draws beyond a positive or negative `limit`, if it is a normal one."""
        p, bound, tighter = self.parameters, *(("high", min) if limit > 0 else ("low", max))
        if not self.name.startswith("normal") or abs(limit - p["mu"]) >= _NORMAL_REACH * p["sigma"]:
            return self
        p = {"low": -math.inf, "high": math.inf, **p}
        name = "normal_clipped" if self.name == "normal" else self.name
        return Distribution(name, {**p, bound: tighter(p[bound], limit)})

    def native(self, factor: float = 1.0, least: float = -math.inf) -> Tree | float:
        """Spell it with each draw times `factor`. Results below `least` are drawn again."""
        p, size, negative = self.parameters, abs(factor), factor < 0 or None
        low, high = sorted([p.get("low", -math.inf) * factor, p.get("high", math.inf) * factor])
        low = max(low, least)
        bounds = given(min=low if math.isfinite(low) else None, max=high if math.isfinite(high) else None)
        match self.name:
            case "uniform":
                return {"uniform": bounds} if low < high else low
            case "lognormal":
                return {
                    "lognormal": given(mean=p["mu"], std=p["sigma"], scale=size, negative=negative, **bounds)
                }
            case "exponential":
                return {"exponential": given(mean=p["beta"] * size, negative=negative, **bounds)}
            case "gamma":
                return {"gamma": given(shape=p["k"], scale=p["theta"] * size, negative=negative, **bounds)}
        if p["sigma"] == 0:
            return min(max(p["mu"] * factor, low), high)
        clip = (self.name == "normal_clipped_to_boundary" and bool(bounds)) or None
        return {"normal": given(mean=p["mu"] * factor, std=p["sigma"] * size, clip=clip, **bounds)}


Shared: TypeAlias = float | Distribution
"""A parameter of synapses that needs no number for each of them."""


def native_value(value: Shared, factor: float = 1.0, least: float = -math.inf) -> Tree | float:
    """Spell a number or a distribution, as `Distribution.native` does."""
    return value.native(factor, least) if isinstance(value, Distribution) else value * factor
