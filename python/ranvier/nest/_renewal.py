"""Generators whose processes remember their last spike. As in NEST, each makes one attempt in a step."""

from __future__ import annotations

import math
from abc import ABC, abstractmethod
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from ranvier._fronts import portable
from ranvier._tree import Tree
from ranvier.nest._arrays import Floats, Ints


@dataclass
class Renewal(ABC):
    """Alike generators during some `stamps`, in the `active` ones of which they are on."""

    generator: Tree
    dt: float
    stamps: range
    active: range
    random: np.random.Generator

    @abstractmethod
    def fire(self, memory: Floats) -> Iterator[tuple[Ints, Ints]]:
        """Yield flat places in `memory` with the stamp of a spike for each, and bring that up to date.

        It has a number for each train and process, which is NaN at first.
        """

    def _successes(self, chances: Floats, since: Ints) -> Iterator[tuple[Ints, Ints]]:
        """Yield the processes whose attempt succeeds once more, and when. Each active step has its chance.

        `since` has the place among those steps of each one's next attempt, and may be raised meanwhile.
        """
        clock = np.append(0, np.cumsum(-portable.log1p(-np.minimum(chances, 1 - 1e-15))))
        waiting = np.arange(len(since))
        while len(waiting := waiting[since[waiting] < len(chances)]):
            due = clock.searchsorted(clock[since[waiting]] + self.random.exponential(size=len(waiting))) - 1
            waiting, due = waiting[due < len(chances)], due[due < len(chances)]
            since[waiting] = due + 1
            yield waiting, self.active.start + due


class _Stages(Renewal):
    """A process passes through `gamma_shape` stages between two spikes, and remembers how many are left."""

    def fire(self, memory: Floats) -> Iterator[tuple[Ints, Ints]]:
        shape, numbers = self.generator["gamma_shape"], np.arange(count := memory.shape[1])
        memory[np.isnan(memory[:, 0])] = np.where(numbers < count - count % shape, 1 + numbers % shape, 1)
        chances = np.full(len(self.active), self.generator["rate"] * shape * self.dt / 1000)
        left = memory.ravel()
        for processes, stamps in self._successes(chances, np.zeros(memory.size, np.int64)):
            left[processes] -= 1
            if (fires := left[processes] == 0).any():
                left[processes[fires]] = shape
                yield processes[fires], stamps[fires]


class _DeadTime(Renewal):
    """A process remembers for how many more steps it is dead."""

    def fire(self, memory: Floats) -> Iterator[tuple[Ints, Ints]]:
        generator, dt, rate = self.generator, self.dt, self.generator["rate"] / 1000
        dead_steps, in_each_step = int(generator["dead_time"] / dt), int(rate * memory.shape[1] * dt)
        first = 1 + np.arange(memory.shape[1]) // max(in_each_step, 1)
        memory[np.isnan(memory[:, 0])] = first * (first <= dead_steps) * (in_each_step > 0)
        steps = np.arange(self.active.start, self.active.stop) - 1
        swing = generator["relative_amplitude"] * portable.sin(
            2e-3 * np.pi * generator["frequency"] * steps * dt
        )
        chances = dt * rate / (1 - generator["dead_time"] * rate) * (1 + swing)
        since = memory.ravel().astype(np.int64)
        for processes, stamps in self._successes(chances, since):
            since[processes] += dead_steps
            yield processes, stamps
        if rate:
            memory.flat[:] = np.maximum(since - len(steps), 0)


class _Hazard(Renewal):
    """A process remembers its age: the integral of order times rate since its last spike, on or off."""

    def fire(self, memory: Floats) -> Iterator[tuple[Ints, Ints]]:
        generator, before = self.generator, self.stamps.start - 1
        order, omega = generator["order"], 2e-3 * np.pi * generator["frequency"]
        rate, swing = (order * generator[it] / 1000 for it in ("rate", "amplitude"))
        times = np.arange(before, self.stamps.stop) * self.dt
        angles = omega * times + math.radians(generator["phase"])
        clock = rate * times - (omega and swing / omega) * portable.cos(angles)
        # An old process has this chance to fire in a step, and a younger one a share of it.
        most = self.dt * (rate + swing * portable.sin(angles))
        births = clock[0] - np.nan_to_num(memory.ravel())
        chances = most[self.active.start - before : self.active.stop - before]
        for processes, stamps in self._successes(chances, np.zeros(memory.size, np.int64)):
            at = stamps - before
            shares = np.maximum(most[at], 1) * _hazard(order, clock[at] - births[processes])
            if (fires := self.random.random(len(at)) < shares).any():
                births[processes[fires]] = clock[at[fires]]
                yield processes[fires], stamps[fires]
        memory.flat[:] = clock[-1] - births


RENEWALS: dict[str, type[Renewal]] = {
    "gamma_sup_generator": _Stages,
    "ppd_sup_generator": _DeadTime,
    "sinusoidal_gamma_generator": _Hazard,
}


def _hazard(order: float, ages: Floats) -> Floats:
    """Return that of the gamma distribution with the scale 1."""
    return np.interp(ages, *_hazard_table(order))


@lru_cache(maxsize=64)
def _hazard_table(order: float) -> tuple[Floats, Floats]:
    reach = 8 * math.sqrt(order) + 30
    edges = np.square(np.linspace(0, math.sqrt(order + 2 * reach), 30_000))
    ages = (edges[1:] + edges[:-1]) / 2
    logs = (order - 1) * portable.log(ages) - ages
    densities = portable.exp(logs - logs.max())
    masses = densities * np.diff(edges)
    hazards = densities / (np.cumsum(masses[::-1])[::-1] - masses / 2)
    # Far out, two terms of the continued fraction of the incomplete gamma function do.
    far, is_near = (order + reach) * np.cumprod(np.full(1000, 1.02)), ages < order + reach
    beyond = (far + 1 - order + (order - 1) / (far + 3 - order)) / far
    return np.append(ages[is_near], far), np.append(hazards[is_near], beyond)
