"""Background input: Poisson sources that only give each neuron of a population a train of its own."""

from __future__ import annotations

from itertools import zip_longest

import numpy as np
from pyNN.connectors import OneToOneConnector
from pyNN.standardmodels.synapses import StaticSynapse

from ranvier._fronts.spelling import by_neuron, part
from ranvier._tree import Tree, given
from ranvier.pynn.distributions import Distribution
from ranvier.pynn.protocols import Population
from ranvier.pynn.sources import RateHistory, RateSpan, SpikeSourcePoisson, switched_rate
from ranvier.pynn.wiring import NativeProjection, Wiring


class Drive:
    """Takes the place of such sources and their projection.

    Its events are drawn where they arrive, so they cost no spikes, and there can be any number in a step.
    Once the sources are recorded they have to fire themselves, and it brings only what is still on its way.
    """

    def __init__(self, projection: Wiring) -> None:
        self.projection = projection
        [(self.source, _)] = projection.sources.parts()
        [(self.target, self._indices)] = projection.targets.parts()
        # What the sources fired before a change still arrives after it.
        self._history = RateHistory()
        # The weight as it was last spelt, and since when it holds.
        self._weight: tuple[object, float] = None, 0.0

    @staticmethod
    def can_replace(projection: Wiring) -> bool:
        """Whether it is static and one to one, with one delay, from a population of unrecorded sources."""
        if type(projection.connector) is not OneToOneConnector or not isinstance(
            projection.synapse_type, StaticSynapse
        ):
            return False
        ends = projection.sources, projection.targets
        source, _ = next(projection.sources.parts())
        return (
            isinstance(source.celltype, SpikeSourcePoisson)
            and not _is_recorded(source)
            and all(len(it) == source.size and it.is_ascending and len(list(it.parts())) == 1 for it in ends)
            and not isinstance(projection.shared.get("delay"), Distribution)
            and len(set(projection.delay_extremes())) == 1
        )

    @property
    def is_recorded(self) -> bool:
        """Whether a script now asks for the spikes of the sources."""
        return _is_recorded(self.source)

    def native_entries(self, projection: Wiring, now: float, *, has_ended: bool) -> list[Tree]:
        """Return the target's entries of `poisson` from `now` on, with the weights of this `projection`."""
        delay, way = (
            projection.delay_extremes()[0],
            self.target.celltype.native_input(projection.receptor_type),
        )
        weight = self.native_weight(projection)
        if weight != self._weight[0]:
            self._weight = weight, now
        entries, parameters = [], self.source.parameters
        if has_ended:
            parameters = {**parameters, "rate": np.zeros(self.source.size)}
        for hz, start, stop in self._history.spans(parameters, now, delay):
            # A model must not bring a new weight only to the past.
            is_over = 0 < self._weight[1] > stop[hz > 0].max(initial=0) + delay - projection.dt
            rate = switched_rate(RateSpan(hz * (not is_over), start + delay, stop + delay))
            entries.append(given(**rate, weight=weight, receptor=way.receptor, neurons=part(self._indices)))
        return entries

    def native_weight(self, projection: Wiring) -> object:
        """Spell the weights of its projection, or of a copy of that."""
        shared, way = (
            projection.shared.get("weight"),
            self.target.celltype.native_input(projection.receptor_type),
        )
        return by_neuron(
            way.factor * (shared if isinstance(shared, float) else projection.table.columns["weight"])
        )

    def silent_entries(self, native: NativeProjection) -> tuple[Tree, Tree]:
        """Return the sources and their `native` projection as a model has them in which they do nothing."""
        population = {"name": self.source.name, "size": int(self.source.size), "model": "poisson_source"}
        wiring = {"rule": "one_to_one", "weight": 0, "delay": self.projection.delay_extremes()[0]}
        return {**population, "params": {"rate": 0}, "record": {"spikes": False}}, native.entry | wiring


def interleaved(entries: list[list[Tree]]) -> list[Tree]:
    """Join the entries of a population's drives, each at a place that the other drives cannot move."""
    places = [it for row in zip_longest(*entries) for it in row]
    while places[-1] is None:
        places.pop()
    return [it or {**entries[at % len(entries)][0], "rate": 0} for at, it in enumerate(places)]


def _is_recorded(source: Population) -> bool:
    return any(source.recorder.recorded.values())
