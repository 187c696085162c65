"""The spikes of generators, made in the script's process.

That is for trains that have to exist as spikes, such as given or recorded ones. Poisson input to neurons
never comes here, since the ranks draw it where it arrives.
"""

from __future__ import annotations

from collections.abc import Iterator
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from ranvier._clock import Clock
from ranvier._tree import Tree
from ranvier.nest import _signals
from ranvier.nest._arrays import Flags, Floats, Ints, join
from ranvier.nest._errors import NESTErrors, refuse
from ranvier.nest._network import Network
from ranvier.nest._nodes import Block
from ranvier.nest._parameters import generator as random


class Fired(NamedTuple):
    """Spikes, each with its train, its stamp, and the factor by which its weight is multiplied."""

    trains: Ints
    steps: Ints
    factors: Floats


def has_one_train(block: Block, indices: Ints) -> Flags:
    """Tell for each generator whether all its targets get the same spikes."""
    if "individual_spike_trains" in block.values:
        return ~block.column("individual_spike_trains", indices)
    return np.full(len(indices), "spike_times" in block.values or "pulse_times" in block.values)


class Trains:
    """Some trains of one block of generators. `generators` has the index of the one that sends each."""

    def __init__(self, network: Network, block: Block, generators: Ints) -> None:
        self._network, self.block, self.generators = network, block, generators
        self._alike: list[tuple[Ints, Tree]] = []
        self._given, self.is_off_grid = _joined([]), False
        # For each pulse's time, the trains that have drawn it.
        self._pulses: dict[float, Flags] = {}
        # What each process of a renewal train remembers: see `_gamma` and `_dead_time`.
        self._memory = np.empty((0, 0))
        self.update()

    def update(self) -> None:
        """Take the present properties of the generators."""
        strength = _signals.STRENGTHS.get(self.block.model.base, "")
        self._alike = list(self.block.alike(self.generators, but_for=[strength]))
        if "spike_times" in self.block.values:
            self._given = _joined([self._listed(*it) for it in self._alike])

    def fire(self, after: int, until: int) -> Fired:
        """Return the spikes of the next steps, through `until`."""
        fired, base = [], self.block.model.base
        for trains, generator in [] if "spike_times" in self.block.values else self._alike:
            if base == "pulsepacket_generator":
                self._given = _joined([self._given, *self._packets(trains, generator, until)])
                continue
            active = _signals.stamps(self._network, self.block.model, generator)
            first, end = np.clip([active.start, active.stop], after + 1, until + 1)
            self._age(trains, generator, np.arange(after + 1, first))
            if len(steps := np.arange(first, end)):
                draw = (
                    self._gamma
                    if "gamma" in base
                    else {"mip": self._copies, "ppd": self._dead_time}.get(base[:3], self._poisson)
                )
                fired += [
                    Fired(own, stamps, np.ones(len(own))) for own, stamps in draw(trains, generator, steps)
                ]
            self._age(trains, generator, np.arange(end, until + 1))
        due = slice(*self._given.steps.searchsorted([after, until], "right"))
        return _joined([*fired, Fired(*(it[due] for it in self._given))])  # type: ignore[arg-type]

    def _listed(self, trains: Ints, generator: Tree) -> Fired:
        network, times = self._network, generator["spike_times"]
        if generator["precise_times"]:
            # Neurons on the grid only see the step of such a spike.
            steps = Clock(network.dt).steps_until(times).astype(np.int64)
            self.is_off_grid |= not np.allclose(steps * network.dt, times, rtol=1e-12)
        else:
            steps = network.steps("a spike time", times, rounds_up=generator["allow_offgrid_times"])
        if (np.diff(times) < 0).any() or (0 in times and not generator["shift_now_spikes"]):
            raise NESTErrors.BadProperty("spike_times must be sorted, and none can be 0")
        steps += network.steps("an origin", generator["origin"])
        steps += (steps == network.step) & generator["shift_now_spikes"]
        counts, factors = (
            it if len(it := generator.get(name, ())) else np.ones(len(times))
            for name in ("spike_multiplicities", "spike_weights")
        )
        if not len(times) == len(counts) == len(factors):
            raise NESTErrors.BadProperty("spike_weights and spike_multiplicities need an entry for each time")
        start, stop = network.active_span(generator)
        counts = np.where((start < steps) & (steps <= stop), counts, 0).astype(np.int64)
        return Fired(
            trains.repeat(counts.sum()), *(np.tile(it.repeat(counts), len(trains)) for it in (steps, factors))
        )

    def _packets(self, trains: Ints, generator: Tree, until: int) -> Iterator[Fired]:
        network, spread = self._network, generator["sdev"]
        start, stop = network.active_span(generator)
        times, counts = np.unique(generator["pulse_times"], return_counts=True)
        for time, count in zip(times[times - 10 * spread <= until * network.dt], counts, strict=False):
            is_drawn = self._pulses.setdefault(time, np.zeros(len(self.generators), bool))
            own, is_drawn[trains] = trains[~is_drawn[trains]].repeat(count * generator["activity"]), True
            steps = network.steps("a pulse", random.normal(time, spread, len(own)), rounds_up=True) + 1
            is_sent = (start < steps) & (steps <= stop)
            yield Fired(own[is_sent], steps[is_sent], np.ones(is_sent.sum()))

    def _per_step(self, generator: Tree, steps: Ints) -> Floats:
        """Return the mean number of spikes in each step."""
        is_steady = self.block.model.base in ("gamma_sup_generator", "mip_generator")
        hz = (
            np.full(len(steps), generator["rate"])
            if is_steady
            else _signals.sampled(self.block.model, generator, steps, self._network.dt)
        )
        return hz * self._network.dt / 1000

    def _poisson(self, trains: Ints, generator: Tree, steps: Ints) -> Iterator[tuple[Ints, Ints]]:
        expected = np.cumsum(self._per_step(generator, steps))
        means = expected[-1] * _signals.strengths(self.block, self.generators[trains])
        if not (means >= 0).all():
            raise NESTErrors.BadProperty(f"the rate of a {self.block.model.name} cannot be negative")
        own = trains.repeat(random.poisson(means))
        yield own, steps[expected.searchsorted(random.random(len(own)) * expected[-1], "right")]

    def _copies(self, trains: Ints, generator: Tree, steps: Ints) -> Iterator[tuple[Ints, Ints]]:
        """Each generator has one Poisson train, from which each of its targets gets a random share."""
        trains = trains[np.argsort(self.generators[trains], kind="stable")]
        _, firsts = np.unique(self.generators[trains], return_index=True)
        [(parents, stamps)] = self._poisson(trains[firsts], generator, steps)
        spikes, places = join(self.generators[parents], self.generators[trains])
        is_copied = random.random(len(spikes)) < generator["p_copy"]
        yield trains[places[is_copied]], stamps[spikes[is_copied]]

    def _gamma(self, trains: Ints, generator: Tree, steps: Ints) -> Iterator[tuple[Ints, Ints]]:
        """Time is counted as the integral of order times rate, in which intervals have the scale 1.

        A process of a superposition remembers the time to its next spike. A single one remembers the time
        since its last, so its order may change.
        """
        order, is_single = generator["order" if "order" in generator else "gamma_shape"], "order" in generator
        if order < 1:
            raise NESTErrors.BadProperty("the order of a gamma process must be at least 1")
        memory, clock = (
            self._memory_of(trains, generator),
            np.cumsum(order * self._per_step(generator, steps)),
        )
        due, last = memory[trains].ravel(), -memory[trains].ravel()
        if is_single:
            ages, hazard = _integrated_hazard(order)
            reached = np.interp(-last, ages, hazard) + random.exponential(size=len(last))
            due = np.maximum(last + np.interp(reached, hazard, ages), 0)
        waiting = np.arange(len(due))
        while len(waiting := waiting[due[waiting] < clock[-1]]):
            yield trains[waiting // memory.shape[1]], steps[clock.searchsorted(due[waiting], "right")]
            last[waiting] = due[waiting]
            due[waiting] += random.gamma(order, size=len(waiting))
        memory[trains] = (clock[-1] - last if is_single else due - clock[-1]).reshape(len(trains), -1)

    def _age(self, trains: Ints, generator: Tree, steps: Ints) -> None:
        """A single gamma process grows older also while its generator is off."""
        if "order" in generator:
            self._memory_of(trains, generator)[trains] += (
                generator["order"] * self._per_step(generator, steps).sum()
            )

    def _dead_time(self, trains: Ints, generator: Tree, steps: Ints) -> Iterator[tuple[Ints, Ints]]:
        """A process remembers for how many more steps it is dead."""
        dt, rate = self._network.dt, generator["rate"] / 1000
        dead_steps, dead_share = int(generator["dead_time"] / dt), generator["dead_time"] * rate
        if dead_share >= 1:
            raise NESTErrors.BadProperty("the rate of a ppd_sup_generator must leave room for its dead_time")
        dead = self._memory_of(trains, generator)
        swing = generator["relative_amplitude"] * np.sin(
            2e-3 * np.pi * generator["frequency"] * (steps - 1) * dt
        )
        chances = np.minimum(dt * rate / (1 - dead_share) * (1 + swing), 1 - 1e-15)
        clock, since = (
            np.append(0, np.cumsum(-np.log1p(-chances))),
            dead[trains].ravel().astype(np.int64),
        )
        waiting = np.arange(len(since))
        while len(waiting := waiting[since[waiting] < len(steps)]):
            due = (
                clock.searchsorted(clock[since[waiting].clip(0)] + random.exponential(size=len(waiting))) - 1
            )
            waiting, due = waiting[due < len(steps)], due[due < len(steps)]
            yield trains[waiting // dead.shape[1]], steps[due]
            since[waiting] = due + 1 + dead_steps
        dead[trains] = (since - len(steps)).reshape(len(trains), -1)

    def _memory_of(self, trains: Ints, generator: Tree) -> Floats:
        """Return a number for each process of each train. Those of these trains begin as they do in NEST."""
        count = generator.get("n_proc", 1)
        if not self._memory.size:
            self._memory = np.full((len(self.generators), count), np.nan)
        if self._memory.shape[1] != count:
            refuse("changing n_proc after Simulate", "create another generator")
        new, numbers = trains[np.isnan(self._memory[trains, 0])], np.arange(count)
        if shape := generator.get("gamma_shape"):
            stages = np.where(numbers < count - count % shape, 1 + numbers % shape, 1)
            self._memory[new] = random.gamma(stages, size=(len(new), count))
        elif in_each_step := "dead_time" in generator and int(
            generator["rate"] / 1000 * count * self._network.dt
        ):
            steps = 1 + numbers // in_each_step
            self._memory[new] = steps * (steps * self._network.dt <= generator["dead_time"])
        else:
            self._memory[new] = 0
        return self._memory


def _joined(pieces: list[Fired]) -> Fired:
    """Return all spikes in the order of time."""
    nothing = Fired(np.empty(0, np.int64), np.empty(0, np.int64), np.empty(0))
    trains, steps, factors = map(np.concatenate, zip(nothing, *pieces, strict=True))
    order = np.argsort(steps, kind="stable")
    return Fired(trains[order], steps[order], factors[order])


@lru_cache(maxsize=64)
def _integrated_hazard(order: float) -> tuple[Floats, Floats]:
    """Return ages, and for each -log of the share of a gamma distribution's intervals that reach it."""
    edges = np.linspace(0, np.sqrt(4 * order + 400), 30_000) ** 2
    middles = (edges[1:] + edges[:-1]) / 2
    masses = (order - 1) * np.log(middles) - middles + np.log(np.diff(edges))
    survival = np.logaddexp.accumulate(masses[::-1])[::-1]
    return edges[:-1], survival[0] - survival
