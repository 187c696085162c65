"""Background input: Poisson sources that only give each neuron of a population a train of its own."""

from __future__ import annotations

from typing import TYPE_CHECKING

from pyNN.connectors import OneToOneConnector
from pyNN.standardmodels.synapses import StaticSynapse

from ranvier._tree import Tree, given
from ranvier.pynn.distributions import Distribution
from ranvier.pynn.sources import RateHistory, RateSpan, SpikeSourcePoisson, switched_rate
from ranvier.pynn.unsupported import refuse
from ranvier.pynn.values import by_neuron, part

if TYPE_CHECKING:
    from ranvier.pynn.projections import Projection


class Drive:
    """Takes the place of such sources and their projection.

    Its events are drawn where they arrive, so they cost no spikes, and there can be any number in a step.
    """

    def __init__(self, projection: Projection) -> None:
        self.projection = projection
        [(self.source, _)] = projection.sources.parts()
        [(self.target, self._indices)] = projection.targets.parts()
        # What the sources fired before a change still arrives after it.
        self._history = RateHistory()

    @staticmethod
    def can_replace(projection: Projection) -> bool:
        """Whether it is static and one to one, with one delay, from a population of unrecorded sources."""
        if type(projection._connector) is not OneToOneConnector or not isinstance(
            projection.synapse_type, StaticSynapse
        ):
            return False
        ends = projection.sources, projection.targets
        source, _ = next(projection.sources.parts())
        return (
            isinstance(source.celltype, SpikeSourcePoisson)
            and not any(source.recorder.recorded.values())
            and all(len(it) == source.size and it.is_ascending and len(list(it.parts())) == 1 for it in ends)
            and not isinstance(projection.shared.get("delay"), Distribution)
            and len(set(projection.delay_extremes())) == 1
        )

    def native_entries(self, now: float) -> list[Tree]:
        """Return the target's entries of `poisson` from `now` on."""
        if any(self.source.recorder.recorded.values()):
            refuse(f"recording {self.source.name} only after run()", "Call record() before the first run.")
        projection = self.projection
        delay, way = (
            projection.delay_extremes()[0],
            self.target.celltype.native_input(projection.receptor_type),
        )
        shared = projection.shared.get("weight")
        weight = by_neuron(
            way.factor * (shared if isinstance(shared, float) else projection.column("weight"))
        )
        entries = []
        for hz, start, stop in self._history.spans(self.source.parameters, now, delay):
            rate = switched_rate(RateSpan(hz, start + delay, stop + delay))
            entries.append(given(**rate, weight=weight, receptor=way.receptor, neurons=part(self._indices)))
        return entries
