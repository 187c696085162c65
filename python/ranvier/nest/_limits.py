"""What cannot change once a network has been simulated. It is refused before it takes any effect."""

from __future__ import annotations

from collections.abc import Collection
from dataclasses import replace
from functools import lru_cache

import numpy as np

from ranvier._tree import checked
from ranvier.errors import ModelError
from ranvier.nest import _coupling, _installed
from ranvier.nest._arrays import Floats, Ints, among
from ranvier.nest._catalog import Role, learns
from ranvier.nest._errors import NESTErrors, Unsupported, refuse
from ranvier.nest._network import Network
from ranvier.nest._nodes import Block, Part
from ranvier.nest._pairings import check_recorded
from ranvier.nest._placement import Placement, is_structural
from ranvier.nest._synapses import Kind
from ranvier.nest._translation import Translation

OF_TRACES = {"tau_minus", "tau_minus_triplet"}
"""The properties of a neuron that only its synapses use."""

# The properties of a neuron that the state of synapses depends on, if their model has this in its name.
_OF_LEARNING = {
    "tau_minus": "",
    "tau_minus_triplet": "triplet",
    "theta_minus": "clopath",
    "delay_u_bars": "clopath",
}
_OF_PROCESSES = {"n_proc", "gamma_shape", "dead_time"}


def check_synapses(kind: Kind, name: str) -> None:
    """Refuse a new value of this property for synapses that have been simulated."""
    if name == "delay":
        refuse("new delays after Simulate", "set them before")
    if name == "weight" and kind.base in _coupling.SYNAPSES:
        refuse(f"a new weight for these {kind.model} after Simulate", "set it before")
    is_drawn = any(isinstance(it, str) for _, it in kind.params)
    if own := _installed.models.get(kind.base):
        shapes_state = own.shapes_its_state(name)
    else:
        shapes_state = name.startswith("tau") or name in ("U", "Wmin", "Wmax", "b")
    if shapes_state or is_drawn:
        refuse(f"a new {name} for these {kind.model} after Simulate", "set it before")


@lru_cache
def check_params(kind: Kind, dt: float) -> None:
    """Refuse those of synapses that the ranks would, which would end the simulation."""
    if kind.base in _installed.models:
        # Its equations may read any variable of the target, so only the whole model can be checked.
        return
    if "Wmax" in kind.by_row:
        kind = kind.with_values({"Wmax": kind.bounds.clip(-1, 1).sum()})
    cell = {
        "name": "neuron",
        "size": 1,
        "model": "aeif_psc_delta_clopath" if "clopath" in kind.base else "iaf_psc_delta",
    }
    synapse = {
        "source": "neuron",
        "target": "neuron",
        "rule": "one_to_one",
        "weight": kind.bounds.clip(-1e9, 1e9)[0],
        "delay": dt,
    }
    synapse |= {"modulator": "neuron", "modulator_delay": dt} if "dopamine" in kind.base else {}
    try:
        checked({"dt": dt, "populations": [cell], "projections": [synapse | kind.native_keys()]})
    except ModelError as error:
        raise NESTErrors.BadProperty(f"{kind.model}: {error.message}") from None


def check_neurons(network: Network, copies: Block) -> None:
    """The same for the properties of these neurons."""
    block = replace(copies, layer=None)
    entries = Placement(network).add_neurons(block, np.arange(block.size), at_rest=False)
    try:
        checked({"dt": network.dt, "populations": entries, **_installed.definitions([block.model.base])})
    except ModelError as error:
        raise NESTErrors.BadProperty(error.message) from None


def check_collectives(network: Network) -> None:
    """Refuse new neurons that have to be one population, and differ in what a population has only one of."""
    for block in network.nodes.blocks:
        if block.first <= network.simulated_nodes or not block.model.is_collective:
            continue
        everyone = np.arange(block.size)
        for name in (it for it in block.each if is_structural(block, it)):
            differs = block.differs(name, everyone, block.some(0 * everyone)).any()
            if differs and (name not in OF_TRACES or _is_learnt_by(network, block.first + everyone, name)):
                refuse(
                    f"different values of {name} among the {block.model.name} of one Create, since their "
                    "equations have i, N or shared variables",
                    "give all the same, or call Create for each value",
                )


def _is_learnt_by(network: Network, ids: Ints, name: str) -> bool:
    """Tell whether the state of any synapse onto these neurons depends on this property of theirs."""
    table = network.table
    kinds = [table.kinds[it] for it in np.unique(table.kind[table.between(None, ids)])]
    kinds += [it.kind for it in network.rules if it.may_join(None, ids)]
    return any(
        f"{name}_post" in _installed.names_in(own.definition, own.definition)
        if (own := _installed.models.get(it.base))
        else learns(it.base) and _OF_LEARNING[name] in it.base
        for it in kinds
    )


def check_weights(kind: Kind, weights: Floats) -> None:
    """The same for new weights of synapses."""
    low, high = kind.bounds
    if kind.clips_later:
        if high >= -low:
            high = np.inf
        elif "Wmin" not in dict(kind.params):
            low = -np.inf
    if len(wrong := weights[~((low <= weights) & (weights <= high) & np.isfinite(weights))]):
        refuse(f"a weight of {wrong[0]:g} for these {kind.model}", f"give one from {low:g} to {high:g}")


class Limits:
    """Those that follow from the way in which a network has been translated."""

    def __init__(self, network: Network, translation: Translation) -> None:
        self._network, self._table = network, network.table
        self._placement, self._projections = translation.placement, translation.projections

    def check_nodes(self, part: Part, copies: Block, names: Collection[str]) -> None:
        """Refuse to give these nodes the values that their copies have under these names."""
        (block, indices, _), network, table = part, self._network, self._table
        ids = block.first + indices
        for name in _OF_LEARNING.keys() & names:
            if _is_learnt_by(network, ids[block.differs(name, indices, copies)], name):
                refuse(f"a new {name} after Simulate, where synapses learn", "set it before")
        for name in names if block in self._placement.blocks and block.model.role == Role.NEURON else ():
            if np.size(block.value(name, indices[0])) != np.size(copies.value(name, 0)):
                refuse(f"another length of {name} after Simulate", "set it before")
        for at in (
            np.flatnonzero(block.differs("rate_times", indices, copies)).tolist()
            if "rate_times" in names
            else ()
        ):
            if (network.steps("a time", copies.value("rate_times", at)) <= network.step).any():
                raise NESTErrors.BadProperty(f"new rate_times must lie after {network.ms(network.step):g} ms")
        if block.first > network.simulated_nodes:
            return
        if "deliver_interval" in names and block.differs("deliver_interval", indices, copies).any():
            refuse("a new deliver_interval after Simulate", "set it before")
        if block.model.role != Role.SPIKE_GENERATOR:
            return
        for name in _OF_PROCESSES.intersection(names):
            if len(table.between(ids[block.differs(name, indices, copies)], None)):
                refuse(f"changing {name} after Simulate", "create another generator")
        if "spike_weights" in names:
            for at in np.flatnonzero(block.differs("spike_weights", indices, copies)).tolist():
                self._check_factors(ids[at : at + 1], copies.value("spike_weights", at))
        if "spike_times" in names and copies.column("precise_times", np.arange(len(ids))).any():
            rows = table.between(ids, None)
            recorded = table.source[rows[network.nodes.roles(table.target[rows]) == Role.SPIKE_RECORDER]]
            check_recorded(network, copies, ids.searchsorted(recorded))

    def allow_changes(self) -> bool:
        """Tell whether `check_changes` would pass."""
        try:
            self.check_changes()
        except Unsupported:
            return False
        return True

    def check_changes(self) -> None:
        """Refuse what has been set for only some of those that must agree. One call alone does not tell."""
        network, placement = self._network, self._placement
        for projection in self._projections.all if network.are_kinds_changed else ():
            self._projections.present_kind(projection)
        for block, changes in network.changed_nodes.items():
            names = [it for it in changes if block.model.role == Role.NEURON and is_structural(block, it)]
            for name in set(names) - OF_TRACES:
                for population in (it for it in placement.populations if it.block is block):
                    own = placement.ids[population.first :][: population.size] - block.first
                    if block.differs(name, own, block.some(own[:1].repeat(len(own)))).any():
                        refuse(
                            f"giving single neurons another {name} after Simulate",
                            "set it before, or for all",
                        )

    def _check_factors(self, generator: Ints, factors: Ints) -> None:
        """Each value of `spike_weights` has synapses of its own."""
        table, wanted = self._table, np.unique(factors) if len(factors) else np.ones(1)
        rows = table.between(generator, None)
        known = [
            np.ones(1)
            for it in self._network.rules
            if it.projection is not None and it.may_join(generator, None)
        ]
        for projection in (self._projections.all[it] for it in np.unique(table.projection[rows]) if it >= 0):
            known.append(
                np.ones(1) if projection.factors is None else projection.factors[among(projection.rows, rows)]
            )
        if any(len(np.setdiff1d(wanted, it)) for it in known):
            refuse("new values of spike_weights after Simulate", "create another generator for them")
