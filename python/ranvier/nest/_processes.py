"""The spikes of generators, made in the script's process.

That is for trains that have to exist as spikes, such as given or recorded ones. Poisson input to neurons
never comes here, since the ranks draw it where it arrives.
"""

from __future__ import annotations

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from ranvier._tree import Tree
from ranvier.nest import _signals
from ranvier.nest._arrays import Flags, Floats, Ints, groups, join
from ranvier.nest._errors import NESTErrors
from ranvier.nest._network import Network
from ranvier.nest._nodes import Block
from ranvier.nest._parameters import generator as random
from ranvier.nest._renewal import RENEWALS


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


def is_poisson(block: Block, indices: Ints) -> Flags:
    """Tell for each node whether it sends each target a Poisson train of its own."""
    if block.model.is_installed or not block.model.base.endswith("poisson_generator"):
        return np.zeros(len(indices), bool)
    return ~has_one_train(block, indices)


class Trains:
    """Some trains of one block of generators.

    Attributes:
        generators: The index of the one that sends each.
        is_idle: Whether each has yet to get a target. Its process goes on all the same.
    """

    def __init__(self, network: Network, block: Block, generators: Ints) -> None:
        self._network, self.block, self.generators = network, block, generators
        self.is_idle = np.ones(len(generators), bool)
        self._alike: list[tuple[Ints, Tree]] = []
        self._given = _joined([])
        # For each pulse's time, the trains that have drawn it since the `Prepare` at this step.
        self._pulses: dict[float, Flags] = {}
        self._prepared_at = network.prepared_at
        # What each process of a renewal train remembers.
        processes = block.value("n_proc", generators[0]) if "n_proc" in block.values else 1
        self._memory = np.full((len(generators), processes), np.nan)
        self.update()

    def extend(self, generators: Ints) -> Ints:
        """Add trains that remember nothing, and return their numbers."""
        self.generators = np.append(self.generators, generators)
        self.is_idle = np.append(self.is_idle, np.ones(len(generators), bool))
        self.update()
        return np.arange(len(self.generators) - len(generators), len(self.generators))

    def update(self) -> None:
        """Take the present properties of the generators."""
        strength = _signals.STRENGTHS.get(self.block.model.base, "")
        self._alike = list(self.block.alike(self.generators, but_for=[strength]))
        if "spike_times" in self.block.values:
            self._given = _joined([self._listed(*it) for it in self._alike])

    def forget_packets(self, generators: Ints) -> None:
        """Drop the spikes that these pulsepacket_generators have drawn ahead."""
        is_kept = ~np.isin(self.generators, generators)
        self._given = Fired._make(it[is_kept[self._given.trains]] for it in self._given)
        self._pulses = {time: it & is_kept for time, it in self._pulses.items()}

    def fire(self, after: int, until: int) -> Fired:
        """Return the spikes of the next steps, through `until`."""
        if self._prepared_at != self._network.prepared_at:
            self._prepared_at, self._pulses = self._network.prepared_at, {}
        draw, drawn = self._packets if "pulse_times" in self.block.values else self._drawn, list[Fired]()
        for trains, generator in [] if "spike_times" in self.block.values else self._alike:
            for own in (trains[at] for at in groups(np.where(self.is_idle[trains], trains, -1))):
                drawn += draw(own, generator, range(after + 1, until + 1))
        given = _joined([self._given, *drawn]) if drawn else self._given
        first, end = given.steps.searchsorted([after, until], "right")
        self._given = Fired._make(it[end:] for it in given)
        due = Fired._make(it[first:end] for it in given)
        is_sent = self._are_on(due) if "pulse_times" in self.block.values else slice(None)
        return Fired._make(it[is_sent] for it in due)

    def _random_of(self, trains: Ints) -> np.random.Generator:
        """A train that nobody gets has its own random numbers, so that it changes no other."""
        if not self.is_idle[trains[0]]:
            return random
        node = self.block.first + int(self.generators[trains[0]])
        return np.random.default_rng([self._network.rng_seed, node, self._network.step])

    def _listed(self, trains: Ints, generator: Tree) -> Fired:
        network, times = self._network, generator["spike_times"]
        # Neurons on the grid only see the step of a precise spike.
        steps = network.stamps(times) if generator["precise_times"] else network.steps("a spike time", times)
        if (np.diff(times) < 0).any() or (0 in times and not generator["shift_now_spikes"]):
            raise NESTErrors.BadProperty("spike_times must be sorted, and none can be 0")
        steps += network.steps("an origin", generator["origin"])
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

    def _packets(self, trains: Ints, generator: Tree, stamps: range) -> Iterator[Fired]:
        """NEST draws a packet in the first slice that begins near enough, and again after each `Prepare`."""
        network, spread, random = self._network, generator["sdev"], self._random_of(trains)
        active, length = _signals.stamps(network, self.block.model, generator), network.delay_extremes[0]
        reach, prepared = 10 * spread or 1.0, network.ms(self._prepared_at)
        times = generator["pulse_times"]
        is_near = (prepared - times <= reach) & (times - reach <= stamps.stop * network.dt)
        for time, count in zip(*np.unique(times[is_near], return_counts=True), strict=True):
            near = 0 if time - prepared <= reach else network.steps("a pulse", time - reach, rounds_up=True)
            begin = max(near + -near % length, (stamps.start - 1) // length * length, active.start - 1)
            if begin + 1 >= min(stamps.stop, active.stop):
                continue
            is_drawn = self._pulses.setdefault(time, np.zeros(len(self.generators), bool))
            own, is_drawn[trains] = trains[~is_drawn[trains]].repeat(count * generator["activity"]), True
            ms = random.normal(time, spread, len(own))
            steps = network.steps("a pulse", ms, rounds_up=True) + 1
            is_ahead = steps + network.is_on_grid(ms) > begin + 1
            yield Fired(own[is_ahead], steps[is_ahead], np.ones(is_ahead.sum()))

    def _are_on(self, fired: Fired) -> Flags:
        """Tell for each spike of a packet whether its generator is on in its slice."""
        firsts, ends = np.empty((2, len(self.generators)), np.int64)
        for trains, generator in self._alike:
            active = _signals.stamps(self._network, self.block.model, generator)
            firsts[trains], ends[trains] = active.start, active.stop
        return np.asarray((firsts[fired.trains] <= fired.steps) & (fired.steps < ends[fired.trains]))

    def _drawn(self, trains: Ints, generator: Tree, stamps: range) -> Iterator[Fired]:
        network, base = self._network, self.block.model.base
        span = _signals.stamps(network, self.block.model, generator)
        active = range(*np.clip([span.start, max(span.start, span.stop)], stamps.start, stamps.stop))
        if base in RENEWALS:
            memory = self._memory[trains]
            renewal = RENEWALS[base](generator, network.dt, stamps, active, self._random_of(trains))
            found = [(trains[it // memory.shape[1]], steps) for it, steps in renewal.fire(memory)]
            self._memory[trains] = memory
        else:
            draw = self._copies if base == "mip_generator" else self._poisson
            found = list(draw(trains, generator, np.arange(active.start, active.stop))) if active else []
        return (Fired(own, steps, np.ones(len(own))) for own, steps in found)

    def _poisson(self, trains: Ints, generator: Tree, steps: Ints) -> Iterator[tuple[Ints, Ints]]:
        model, dt = self.block.model, self._network.dt
        is_steady = model.base == "mip_generator"
        hz = (
            np.full(len(steps), generator["rate"])
            if is_steady
            else _signals.sampled(model, generator, steps, dt)
        )
        expected = np.cumsum(hz * dt / 1000)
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


def _joined(pieces: list[Fired]) -> Fired:
    """Return all spikes in the order of time."""
    nothing = Fired(np.empty(0, np.int64), np.empty(0, np.int64), np.empty(0))
    trains, steps, factors = map(np.concatenate, zip(nothing, *pieces, strict=True))
    order = np.argsort(steps, kind="stable")
    return Fired(trains[order], steps[order], factors[order])
