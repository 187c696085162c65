"""The rates of the parrots that the ranks draw. Each is the sum of all Poisson rates that reach it."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from ranvier._fronts.spelling import by_neuron
from ranvier._tree import Tree
from ranvier.nest import _signals
from ranvier.nest._arrays import Floats, Ints, distinct
from ranvier.nest._catalog import Model
from ranvier.nest._network import NEVER, Network
from ranvier.nest._stimuli import Channel

# A schedule is given to the ranks in pieces of about so many numbers.
_SENT_AT_ONCE = 200_000


class Term(NamedTuple):
    """What alike generators send: their signal, times a factor for each of some neurons.

    A step is named by its beginning here. It is `active` in some, and has the value of `lag` steps before.
    """

    model: Model
    generator: Tree
    active: range
    lag: int
    neurons: Ints
    factors: Floats

    @property
    def is_sine(self) -> bool:
        """Whether it changes in each step."""
        return "frequency" in self.generator

    def changes(self, first: int, most: int) -> Ints:
        """Return steps at which it changes. Among them are the first `most` from `first` on."""
        if self.is_sine:
            return max(first, self.active.start) + np.arange(most)
        stamps = self.generator.get("_schedule", [np.empty(0, np.int64)])[0]
        stamps = stamps[stamps.searchsorted(first - self.lag) :][:most]
        return np.append(stamps + self.lag, [self.active.start, self.active.stop])

    def signal(self, steps: Ints, dt: float) -> Floats:
        """Return it in these steps, without the factors."""
        is_on, values = (self.active.start <= steps) & (steps < self.active.stop), np.zeros(len(steps))
        values[is_on] = _signals.sampled(self.model, self.generator, steps[is_on] - self.lag, dt)
        return values


@dataclass(eq=False)
class RateChannel(Channel):
    """Its targets are such parrots."""

    def terms(self, network: Network) -> list[Term]:
        """Return what its generators send from now on."""
        model, terms = self.block.model, []
        for at, generator in self.block.alike(self.generators, [_signals.STRENGTHS.get(model.base, "")]):
            stamps, (neurons, places) = _signals.stamps(network, model, generator), distinct(self.neurons[at])
            factors = np.bincount(places, _signals.strengths(self.block, self.generators[at]))
            active = range(stamps.start + self.lag, stamps.stop + self.lag)
            terms.append(Term(model, generator, active, self.lag, neurons, np.asarray(factors, np.float64)))
        return terms


class Rates:
    """Those of one population of so many parrots.

    Attributes:
        terms: What has arrived from each channel.
        until: The step at which the ranks need the next `piece`.
    """

    def __init__(self, size: int, dt: float) -> None:
        self._size, self._dt, self.until = size, dt, NEVER
        self.terms: dict[Channel, list[Term]] = {}

    def piece(self, now: int) -> Any:
        """Spell the population's `rate` from this step on, for as long as one sine or schedule can."""
        terms = [it for own in self.terms.values() for it in own if it.active.stop > now]
        if not any(it.is_sine for it in terms):
            self.until = NEVER
            return self._schedule(terms, now)
        self.until = min(it.active.stop if now in it.active else it.active.start for it in terms)
        terms = [it for it in terms if now in it.active]
        are_sines = bool(terms) and all(it.is_sine for it in terms)
        if are_sines and np.bincount(np.concatenate([it.neurons for it in terms])).max() == 1:
            return self._sines(terms)
        return self._schedule(terms, now)

    def _sines(self, terms: list[Term]) -> Tree:
        keys = {name: np.zeros(self._size) for name in ("offset", "amplitude", "frequency", "phase")}
        for it in terms:
            sine = _signals.native(it.model, it.generator, it.factors, it.lag, self._dt)["sine"]
            for name, values in keys.items():
                values[it.neurons] = sine[name]
        return {"sine": {name: by_neuron(it) for name, it in keys.items()}}

    def _schedule(self, terms: list[Term], now: int) -> Any:
        are_equal = all(len(it.neurons) == self._size and not np.ptp(it.factors) for it in terms)
        width = 1 if are_equal else self._size
        most = _SENT_AT_ONCE // width + 1
        steps = np.unique(np.concatenate([[now], *(it.changes(now, most + 1) for it in terms)]))
        steps = steps[(now <= steps) & (steps < min(self.until, 2**32 - 1))]
        steps, self.until = steps[:most], int(steps[most:].min(initial=self.until))
        hz = np.zeros((len(steps), width))
        for it in terms:
            hz[:, it.neurons[:width]] += np.outer(it.signal(steps, self._dt), it.factors[:width])
        values = list(map(by_neuron, hz))
        return {"times": (steps * self._dt).tolist(), "values": values} if len(steps) > 1 else values[0]
