"""Where the spikes that the script's process makes go: to recorders, and to neurons that fire them."""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np

from ranvier.nest._arrays import Flags, Floats, Ints, groups, join
from ranvier.nest._network import Network
from ranvier.nest._nodes import Block
from ranvier.nest._processes import Trains, has_one_train

_OUTLET = np.dtype(
    [
        ("train", np.int64),
        ("neuron", np.int64),
        ("tap", np.int64),
        ("delay", np.int64),
        ("factor", np.float64),
    ]
)


class Spikes(NamedTuple):
    """What generators send in some steps."""

    neurons: Ints
    """The neurons of the model that are to fire."""
    steps: Ints
    """When each does."""
    recorded: tuple[Ints, Ints, Ints]
    """The row of the table that leads to a recorder, the sender and the step of each event."""
    injected: int
    """How many spikes a `spike_train_injector` has fired, which is a neuron to NEST."""


class Feeds:
    """Trains with their outlets.

    An outlet is a `tap`, which is a row of the table that leads to a recorder.
    Or it is a neuron of the model that fires the train's spikes after a delay.
    With a factor, it takes only the spikes that have this one of the `spike_weights`.
    """

    def __init__(self, network: Network) -> None:
        self._network = network
        self._outlets: dict[Trains, Any] = {}
        # Those of generators that have one process for all their targets.
        self._shared: dict[Block, Trains] = {}
        # The ascending neurons whose spikes other neurons repeat, those, and the delays.
        self._repeats = np.empty((3, 0), np.int64)

    def __bool__(self) -> bool:
        return bool(self._outlets or self._shared)

    @property
    def are_random(self) -> bool:
        """Whether any of the trains that go somewhere is drawn."""
        return any("spike_times" not in it.block.values for it in self._outlets)

    def add(
        self, senders: Ints, *, neuron: Any = -1, tap: Any = -1, delay: Any = 0, factor: Any = np.nan
    ) -> None:
        """Add an outlet for each of these generators. Those that send individual trains make one more."""
        nodes, outlets = self._network.nodes, np.empty(len(senders), _OUTLET)
        outlets["neuron"], outlets["tap"], outlets["delay"], outlets["factor"] = (
            neuron,
            tap,
            delay,
            factor,
        )
        for of_block in groups(nodes.block_numbers(senders)):
            block = nodes.block_of(senders[of_block[0]])
            indices = senders[of_block] - block.first
            is_shared = has_one_train(block, indices)
            for at in groups(
                is_shared, *([block.column("n_proc", indices)] if "n_proc" in block.values else [])
            ):
                new = outlets[of_block[at]]
                trains, new["train"] = self._trains_of(block, indices[at], are_shared=is_shared[at[0]])
                trains.is_idle[new["train"]] = False
                known = np.append(self._outlets.get(trains, new[:0]), new)
                self._outlets[trains] = known[np.argsort(known["train"], kind="stable")]

    def repeat(self, neurons: Ints, repeaters: Ints, delays: Ints) -> None:
        """Have other neurons fire the spikes of these again. They must form no circle."""
        repeats = np.append(self._repeats, [neurons, repeaters, delays], axis=1)
        self._repeats = repeats[:, np.argsort(repeats[0], kind="stable")]

    def begin(self, block: Block) -> None:
        """Start the processes that these generators have even without a target."""
        generators = np.flatnonzero(has_one_train(block, np.arange(block.size)))
        if len(generators) or block.model.base == "mip_generator":
            self._shared[block] = Trains(self._network, block, generators)

    def update(self, block: Block, changes: dict[str, list[Ints]]) -> None:
        """Take the present properties of these generators."""
        for trains in self._all_trains():
            if trains.block is block:
                trains.update()
                for name in changes.keys() & {"pulse_times", "activity", "sdev"}:
                    trains.forget_packets(np.concatenate(changes[name]))

    def fire(self, after: int, until: int) -> Iterator[Spikes]:
        """Yield what is sent in the next steps, through `until`."""
        for trains in self._all_trains():
            if not len((fired := trains.fire(after, until)).steps):
                continue
            outlets = self._outlets.get(trains, np.empty(0, _OUTLET))
            spikes, places = join(fired.trains, outlets["train"])
            wanted = outlets["factor"][places]
            is_taken = np.isnan(wanted) | (wanted == fired.factors[spikes])
            spikes, taken = spikes[is_taken], outlets[places[is_taken]]
            steps, fires = fired.steps[spikes] + taken["delay"], taken["neuron"] >= 0
            senders = trains.block.first + trains.generators[taken["train"][~fires]]
            recorded = taken["tap"][~fires], senders, steps[~fires]
            yield Spikes(
                *self._with_repeats(taken["neuron"][fires], steps[fires]),
                recorded,
                0 if trains.block.model.is_device else len(fired.steps),
            )

    def _with_repeats(self, neurons: Ints, steps: Ints) -> tuple[Ints, Ints]:
        (sources, repeaters, delays), found = self._repeats, [(neurons, steps)]
        while len(neurons) and len(sources):
            spikes, at = join(neurons, sources)
            found.append((neurons := repeaters[at], steps := steps[spikes] + delays[at]))
        neurons, steps = map(np.concatenate, zip(*found, strict=True))
        return neurons, steps

    def _all_trains(self) -> list[Trains]:
        return list(dict.fromkeys([*self._outlets, *self._shared.values()]))

    def _trains_of(self, block: Block, generators: Ints, *, are_shared: bool) -> tuple[Trains, Ints]:
        """Return the trains that these generators send to a new target each, and their numbers there."""
        if are_shared:
            return self._shared[block], self._shared[block].generators.searchsorted(generators)
        if block.model.base == "mip_generator":
            return self._shared[block], self._shared[block].extend(generators)
        return Trains(self._network, block, generators), np.arange(len(generators))


def has_spike_weights(block: Block, indices: Ints) -> Flags:
    """Tell for each of these nodes whether it has any."""
    if "spike_weights" not in block.values:
        return np.zeros(len(indices), bool)
    return np.fromiter(map(len, block.column("spike_weights", indices)), bool)


def with_factors(network: Network, rows: Ints) -> tuple[Ints, Floats]:
    """Return each of these rows of the table once for each of its generator's `spike_weights`, and that."""
    senders, found = network.table.source[rows], []
    for at in groups(senders):
        block = network.nodes.block_of(senders[at[0]])
        factors = np.unique(block.status(senders[at[0]] - block.first).get("spike_weights", []))
        factors = factors if len(factors) else np.ones(1)
        found.append((rows[at].repeat(len(factors)), np.tile(factors, len(at))))
    rows, factors = map(np.concatenate, zip(*found, strict=True))
    return rows, factors
