"""Nodes as the populations of a model, and the way between NEST's ids and the model's numbers."""

from __future__ import annotations

import re
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

import numpy as np

from ranvier._fronts.spelling import by_neuron, member
from ranvier._tree import Tree, given
from ranvier.nest import _coupling, _installed
from ranvier.nest._arrays import Flags, Ints, groups
from ranvier.nest._catalog import Role, facts_of, needs_receptor_type, original
from ranvier.nest._errors import NESTErrors, refuse, unknown
from ranvier.nest._network import Network
from ranvier.nest._nodes import Block

ARRIVED = "arrived"
"""The variable in which a parrot counts the spikes that it is about to repeat."""

# Unlike the library's, it has NEST's second port, whose spikes only synapses see.
_PARROT = {
    "equations": "arrived : 1\nspikes : 1",
    "receptors": {"input": "arrived += weight", "mute": "arrived += 0 * weight"},
    "update": "spikes = arrived\narrived = 0",
    "threshold": "spikes > 0",
    "spike_count": "spikes",
}

# A population has one value of each of these, as it has of each flag and each list.
_OF_TRACES = "tau_minus", "tau_minus_triplet"
_OF_A_POPULATION = *_OF_TRACES, "alpha", "tau_rise_NMDA", "tau_decay_NMDA"
# Scripts give these an infinite or a huge value to switch them off. A model file takes up to this size.
_BOUNDS, _LARGEST = ("V_th", "V_min"), 1e15
# NEST rounds these to tics before it rounds them up to steps.
_PERIODS = "t_ref", "t_clamp"
# These models are active with their defaults, and not with these parameters.
_AT_REST = {"hh_cond_exp_traub": {"g_Na": 0.0}, "ignore_and_fire": {"rate": 1e-9}}
_AT_REST |= {f"{it}_rate_ipn": {"sigma": 0.0, "g": 0.0} for it in ("lin", "tanh", "sigmoid", "threshold_lin")}


@dataclass(eq=False)
class Population:
    """Neurons of the model with consecutive numbers, from `first`.

    Attributes:
        model: Its name in the model file.
        block: That of its nodes. Without one, its neurons stand for trains that generators send.
        receptors: Their names, if its model has equations.
    """

    name: str
    first: int
    size: int
    model: str
    block: Block | None
    recordables: list[str]
    receptors: list[str]

    def variables_of(self, recordable: str) -> list[str]:
        """Return the variables whose sum NEST records under this name, as it does `I_syn_1` and `I_syn_2`."""
        name = re.escape(recordable)
        for pattern in name, f"{name}_(sum|injected)", rf"{name}_\d+":
            if found := [it for it in self.recordables if re.fullmatch(pattern, it)]:
                return found
        raise NESTErrors.IllegalConnection(
            unknown(f"recordable of {self.model}", recordable, self.recordables)
        )

    def receptor(self, port: int) -> str | int | None:
        """Spell NEST's `receptor_type`."""
        ports: dict[int, Any] = {0: None}
        if self.model == "parrot_neuron":
            ports = {0: "input", 1: "mute"}
        elif self.model in _installed.models:
            ports = dict(enumerate(self.receptors, 1)) if needs_receptor_type(self.receptors) else ports
            # A list of receptors is numbered from 1, also while it has one item.
            ports |= {1: None} if len(self.receptors) == 1 else {}
        elif any(it.isupper() or it.endswith("_1") for it in self.receptors):
            ports = {it: it for it in range(1, len(self.receptors) + 1)}
        if port not in ports:
            raise NESTErrors.UnknownReceptorType(
                f"{self.name} has no receptor_type {port}; give one of {list(ports)}"
            )
        return ports[port]  # type: ignore[no-any-return]


class Placement:
    """The populations so far. New ones come last, so that no number ever changes."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self.populations: list[Population] = []
        self.blocks: dict[Block, Population] = {}
        self.size = 0
        self._ids: list[Ints] = [np.empty(0, np.int64)]
        self._numbers = np.empty(0, np.int64)

    @property
    def ids(self) -> Ints:
        """For each neuron of the model, its node, or 0."""
        if len(self._ids) > 1:
            self._ids = [np.concatenate(self._ids)]
            self._numbers = np.full(self._ids[0].max() + 2, -1)
            self._numbers[self._ids[0]] = np.arange(self.size)
        return self._ids[0]

    def numbers(self, ids: Ints) -> Ints:
        """Return the model's number of each node, or -1."""
        return self._numbers.take(ids, mode="clip") if len(self.ids) else np.full(len(ids), -1)

    def population_numbers(self, numbers: Ints) -> Ints:
        """Return the place in `populations` of the one that has each neuron."""
        return np.searchsorted([it.first for it in self.populations], numbers, "right") - 1

    def by_population(self, numbers: Ints) -> Iterator[tuple[Population, Ints]]:
        """Yield each population that has some of these neurons, with their places in `numbers`."""
        owners = self.population_numbers(numbers)
        return ((self.populations[owners[it[0]]], it) for it in groups(owners))

    def end(self, numbers: Ints) -> list[object]:
        """Spell ascending neurons as the source or the target of a projection."""
        return [member(it.name, it.size, numbers[at] - it.first) for it, at in self.by_population(numbers)]

    def have_model(self, ids: Ints, *models: str) -> Flags:
        """Tell for each node whether a neuron of one of these models stands for it."""
        flags = np.array([*(it.model in models for it in self.populations), False])
        return np.asarray(flags[self.population_numbers(self.numbers(ids))])

    def add_relays(self, size: int) -> Tree:
        """Add neurons that stand for no node and fire what they are given, and return their entry."""
        return self._add(None, np.zeros(size, np.int64), "spike_source", ([], [])) | {
            "params": {"times": [[]] * size}
        }

    def add_sources(self, block: Block, places: Ints) -> Tree:
        """Add the nodes at some places of a block as silent sources, and return their entry."""
        entry = self._add(block, block.first + block.indices(places), "spike_source", ([], []))
        entry["params"] = {"times": [[]] * len(places)}
        return entry | given(positions=block.layer and block.layer.native(places))

    def add_neurons(self, block: Block, places: Ints, *, at_rest: bool) -> list[Tree]:
        """Add them as neurons, and return their entries. Those `at_rest` lack all that can be set later."""
        indices, defaults = block.indices(places), original(block.model.base).defaults
        # No values are known that keep an installed neuron at rest, so its equations are switched off.
        is_held, at_rest = at_rest and block.model.is_installed, at_rest and not block.model.is_installed
        structural = [name for name in defaults if is_structural(block, name)]
        # As in NEST, a variable does not follow the parameters from which its default was worked out.
        pinned = _installed.models[block.model.base].computed if block.model.is_installed else ()
        entries = []
        for start, stop in pairwise(_cuts(block, indices, [] if block.model.is_collective else structural)):
            own = indices[start:stop]
            tables: Tree = {
                "params": dict(_AT_REST.get(block.model.base, {}) if at_rest else {}),
                "initial": {},
            }
            for name in structural if at_rest else defaults:
                if name in block.each or block.values[name] is not defaults[name] or name in pinned:
                    table = "initial" if name in block.model.variables else "params"
                    tables[table][name] = native_values(self._network, block, name, own)
            is_parrot, lists = (
                block.model.role == Role.PARROT,
                {it: tables["params"].get(it) for it in structural},
            )
            facts = ([], []) if is_parrot else facts_of(block.model.base, given(**lists))
            tables |= self._add(block, own + block.first, block.model.base, facts)
            tables |= {"model": _installed.late_name(block.model.base)} if is_held else {}
            entries.append(tables | given(positions=block.layer and block.layer.native(places[start:stop])))
        return entries

    def _add(self, block: Block | None, ids: Ints, model: str, facts: tuple[list[str], list[str]]) -> Tree:
        name = f"{block.model.base}_{ids.min()}" if block else f"trains_{len(self.populations)}"
        self.populations.append(Population(name, self.size, len(ids), model, block, *facts))
        if block:
            self.blocks[block], block.is_open = self.populations[-1], False
        self._ids.append(ids)
        self.size += len(ids)
        return {"name": name, "size": len(ids), "model": model, "record": {"spikes": False}}


def neuron_models(used: set[str]) -> Tree:
    """Return those that take the place of the library's models with these names."""
    own = {it: _PARROT if it == "parrot_neuron" else _coupling.neuron_model(it) for it in sorted(used)}
    return {name: it for name, it in own.items() if it}


def is_structural(block: Block, name: str) -> bool:
    """Tell whether all neurons of a population have to agree in this property."""
    names = _OF_TRACES if block.model.is_installed else _OF_A_POPULATION
    return name in names or isinstance(block.model.defaults[name], bool | np.ndarray)


def native_values(network: Network, block: Block, name: str, indices: Ints) -> Any:
    """Spell a property of these nodes, which lie in one population."""
    if name == "asc_init" and not block.model.is_installed:
        # NEST's neurons take their state from the prototype, before this can be set.
        return [0.0] * len(block.value(name, indices[0]))
    if name == "alpha" and block.model.base == "threshold_lin_rate_ipn":
        return min(float(block.value(name, indices[0])), _LARGEST)
    if is_structural(block, name):
        return np.asarray(block.value(name, indices[0])).tolist()
    values = block.each[name][indices] if name in block.each else block.values[name]
    if name in _PERIODS:
        whole = network.steps(name, values, rounds_up=True) * network.dt
        values = np.where(whole < values - 1e-9, whole, values)
    return by_neuron(np.clip(values, -_LARGEST, _LARGEST) if name in _BOUNDS else values)


def _cuts(block: Block, indices: Ints, structural: list[str]) -> list[int]:
    """Return the places at which a population begins or ends."""
    differs = np.zeros(len(indices) - 1, bool)
    for name in block.each.keys() & structural:
        values = block.each[name][indices]
        if values.dtype == object:
            differs |= np.fromiter(
                (a is not b and not np.array_equal(a, b) for a, b in pairwise(values)), bool
            )
        else:
            differs |= values[1:] != values[:-1]
        if differs.sum() > 10_000:
            refuse(f"more than 10,000 neurons with a {name} of their own", "give neighbours the same one")
    return [0, *(np.flatnonzero(differs) + 1).tolist(), len(indices)]
