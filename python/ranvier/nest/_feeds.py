"""Where the spikes that the script's process makes go: to recorders, and to neurons that fire them."""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np

from ranvier.nest._arrays import Floats, Ints, groups, join
from ranvier.nest._errors import refuse
from ranvier.nest._network import Network
from ranvier.nest._nodes import Block
from ranvier.nest._processes import Trains, has_one_train

_OUTLET = np.dtype(
    [
        ("train", np.int64),
        ("neuron", np.int64),
        ("recorder", np.int64),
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
    """The recorder, the sender and the step of each event."""


class Feeds:
    """Trains with their outlets.

    An outlet is a recorder, or a neuron of the model that fires the train's spikes after a delay. With a
    factor, it takes only the spikes that have this one of the `spike_weights`.
    """

    def __init__(self, network: Network) -> None:
        self._network = network
        self._outlets: dict[Trains, Any] = {}
        self._shared: dict[Block, Trains] = {}

    def __bool__(self) -> bool:
        return bool(self._outlets)

    def add(
        self, senders: Ints, *, neuron: Any = -1, recorder: Any = 0, delay: Any = 0, factor: Any = np.nan
    ) -> None:
        """Add an outlet for each of these generators. Those that send individual trains make one more."""
        nodes, outlets = self._network.nodes, np.empty(len(senders), _OUTLET)
        outlets["neuron"], outlets["recorder"], outlets["delay"], outlets["factor"] = (
            neuron,
            recorder,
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
                trains = (
                    self._one_each(block) if is_shared[at[0]] else Trains(self._network, block, indices[at])
                )
                new = outlets[of_block[at]]
                new["train"] = (
                    trains.generators.searchsorted(indices[at]) if is_shared[at[0]] else np.arange(len(at))
                )
                known = np.append(self._outlets.get(trains, new[:0]), new)
                self._outlets[trains] = known[np.argsort(known["train"], kind="stable")]

    def update(self, block: Block) -> None:
        """Take the present properties of these generators."""
        for trains in self._outlets:
            if trains.block is block:
                trains.update()

    def fire(self, after: int, until: int) -> Iterator[Spikes]:
        """Yield what is sent in the next steps, through `until`."""
        for trains, outlets in self._outlets.items():
            if not len((fired := trains.fire(after, until)).steps):
                continue
            if trains.is_off_grid and outlets["recorder"].any():
                refuse("recording precise spike times", "put a parrot_neuron before the recorder")
            spikes, places = join(fired.trains, outlets["train"])
            wanted = outlets["factor"][places]
            is_any, is_same = np.isnan(wanted), wanted == fired.factors[spikes]
            if not (is_any | is_same).all() and len(np.setdiff1d(spikes[~is_any], spikes[is_same])):
                refuse("new values of spike_weights after Simulate", "create another generator for them")
            spikes, taken = spikes[is_any | is_same], outlets[places[is_any | is_same]]
            steps, fires = fired.steps[spikes] + taken["delay"], taken["neuron"] >= 0
            senders = trains.block.first + trains.generators[taken["train"][~fires]]
            yield Spikes(
                taken["neuron"][fires], steps[fires], (taken["recorder"][~fires], senders, steps[~fires])
            )

    def _one_each(self, block: Block) -> Trains:
        if block not in self._shared:
            generators = np.flatnonzero(has_one_train(block, np.arange(block.size)))
            self._shared[block] = Trains(self._network, block, generators)
        return self._shared[block]


def has_spike_weights(block: Block) -> bool:
    """Tell whether any of these generators has them."""
    return "spike_weights" in block.values and any(
        map(len, block.each.get("spike_weights", [block.values["spike_weights"]]))
    )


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
