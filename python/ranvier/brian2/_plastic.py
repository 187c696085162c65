"""Synapses whose variables change at spikes: their projections, and the exchange of their values."""

from __future__ import annotations

import math
from functools import cache, cached_property, partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ranvier.brian2._distributions import Distribution, differ
from ranvier.brian2._learning import LearningRule
from ranvier.brian2._receptors import Receptors, Sum
from ranvier.brian2._rules import order_by
from ranvier.brian2._schedule import Timeline
from ranvier.brian2._terms import Term, both, form, number
from ranvier.brian2._wiring import SOURCE, TARGET, Wiring
from ranvier.model import Model
from ranvier.reading import Run
from ranvier.rules import FromArrays
from ranvier.simulation import Simulation


class _Projection(NamedTuple):
    """Its place in the model, and Brian's numbers of its synapses in the engine's order. `None` is all."""

    place: int
    rows: NDArray[np.int64] | None


class PlasticSynapses:
    """The projections for those pathways of one `Synapses` object that learn.

    A synapse of the engine passes on one weight. So there is a copy of the synapses for each variable of the
    target that they add to. All copies learn the same.

    Args:
        deaf: For so many of Brian's steps the spikes of the source do nothing.

    Attributes:
        state: The engine's name for each array that it changes.
    """

    def __init__(
        self, pathways: list[Any], wiring: Wiring, receptors: Receptors, timeline: Timeline, deaf: int
    ) -> None:
        self._wiring, self._timeline, self.synapses = wiring, timeline, wiring.synapses
        target = receptors.population
        self._learning = learning = LearningRule(pathways, wiring, target, timeline, deaf)
        self.state, self.program = learning.state, learning.program
        self._delays = wiring.delays(learning.before[0]) if learning.before else 0
        self._copies: list[list[_Projection]] = []
        self._traced: dict[str, NDArray[np.int64]] = {}
        self._trace_interval = 0
        # The variables whose values differ. The projection's weights bring the first, which is quicker.
        self._unlike = {name: it for name, it in learning.initial.items() if differ(it)}
        self._is_rule = bool(wiring.rule) and not np.ndim(self._delays)
        self._is_rule &= all(isinstance(it, Distribution) for it in self._unlike.values())
        for name, values in self._unlike.items():
            if isinstance(values, Distribution) and not self._is_rule:
                self._unlike[name] = self.synapses.variables[name.removesuffix("_")].get_value().copy()

        self._outputs: list[tuple[Sum | str, Term]] = []
        for array, passed in learning.passed.items():
            pathway = next(it for it in learning.before if array in it.codeobj.used)
            target.receiving.add(array)
            gate, condition = target.gate(pathway, deaf), array.conditional_write
            allows = None if condition is None else target.present(condition, pathway)
            receptor = receptors.sum(target.present(array, pathway), number(1), both(gate, allows) or gate)
            receptor.make_room_for([0, learning.bound_of(array)])
            self._outputs.append((receptor, passed))
        if not self._outputs:
            unused = target.program.scratch().text
            self._outputs.append((target.add_receptor(lambda: f"{unused} += weight"), number(0)))

    def add_to(self, model: Model) -> None:
        """Add its projections."""
        wiring, stride = self._wiring, self._timeline.schedule.stride
        parts = [(self._delays, None)] if self._is_rule else self._parts()
        weights: Any = 1
        from_weights = []
        for name, values in list(self._unlike.items())[:1]:
            if isinstance(values, Distribution):
                unit, weights = values.unit, values.mapped(1 / values.unit)
            else:
                unit = math.ldexp(1, math.frexp(np.max(np.abs(np.float64(values))))[1])
                weights = values / unit
            from_weights.append(f"{name} = w * {unit!r}")
        for nth, (receptor, passed) in enumerate(self._outputs):
            if isinstance(receptor, Sum):
                passed, receptor = form("{} / {}", passed, receptor.scale), receptor.name
            definition = self._learning.synapse_model(
                f"{self.synapses.name}_model{nth}", passed, from_weights
            )
            self._copies.append([])
            for delay, rows in parts:
                keys: dict[str, Any] = {"delay": (stride * delay + 1) * model.dt, "receptor": receptor}
                keys |= {"weight": weights[rows] if isinstance(weights, np.ndarray) else weights}
                keys |= {"axonal_delay": stride * delay * model.dt} if delay else {}
                if not nth and (traces := self._traces_among(rows)):
                    keys["record"] = {"weights": traces}
                self._copies[-1].append(_Projection(len(model._tree["projections"]), rows))
                if wiring.rule and rows is None:
                    own = {definition.name: definition.to_tree()}
                    wiring.rule.connect(model, keys | {"synapse_model": definition.name}, own)
                else:
                    pairs = FromArrays(wiring.neurons(SOURCE)[rows], wiring.neurons(TARGET)[rows])
                    source, target = (wiring.group(it).name for it in (SOURCE, TARGET))
                    model.connect(source, target, pairs, synapse_model=definition, **keys)

    def has(self, place: int) -> bool:
        """Tell whether the projection at a place in the model is one of its own."""
        return any(it.place == place for copy in self._copies for it in copy)

    def trace(self, array: Any, rows: NDArray[np.int64], indices: NDArray[np.int64]) -> None:
        """Have the engine record an array for some synapses, after its steps with these `indices`."""
        name = self.state[array]
        self._traced[name] = np.union1d(self._traced.get(name, rows), rows)
        self._trace_interval = math.gcd(self._trace_interval, *(indices[:2] + 1).tolist())

    def traces(self, run: Run, array: Any, rows: NDArray[np.int64], indices: NDArray[np.int64]) -> Any:
        """Return what that has recorded, with a row for each step and a column for each synapse."""
        values, model = np.empty((len(indices), len(rows))), run.model
        sources, targets = (
            self._wiring.neurons(end)[rows] + model.populations[self._wiring.group(end).name].first
            for end in (SOURCE, TARGET)
        )
        for place, own in self._copies[0]:
            if len(columns := np.arange(len(rows)) if own is None else np.flatnonzero(np.isin(rows, own))):
                found = run.weight_traces(projection=place, variable=self.state[array])
                pairs = found.target.astype(np.int64) << 32 | found.source
                wanted = targets[columns].astype(np.int64) << 32 | sources[columns]
                samples = np.searchsorted(found.times, (indices + 0.5) * model.dt)
                values[:, columns] = found.weights[np.ix_(samples, np.searchsorted(pairs, wanted))]
        return values

    def begin(self, simulation: Simulation) -> None:
        """Give a simulation at time 0 the values that differ between synapses."""
        for name, values in list(self._unlike.items())[1:]:
            self._set(simulation, name, values)

    def give(self, simulation: Simulation, array: Any) -> None:
        """Give a simulation the present values of an array."""
        self._set(simulation, self.state[array], array.get_value())

    def take(self, simulation: Simulation, *arrays: Any) -> None:
        """Fill arrays with the engine's values."""
        for place, rows in self._copies[0]:
            # Several arrays may follow from one of the engine's variables.
            read = cache(partial(_weights, simulation, place))
            for array in arrays:
                learnt = self._learning.reader_of(array)(read)
                array.get_value()[self._all_rows if rows is None else rows] = learnt

    def take_last(self, simulation: Simulation, *arrays: Any) -> None:
        """The same at the end of a run. Those of a rule are read only if the script comes to need them."""
        if (rule := self._wiring.rule) and not rule.is_listed:
            read = cache(partial(_weights, simulation.results, self._copies[0][0].place))
            rule.learnt.update({it: partial(self._learning.reader_of(it), read) for it in arrays})
        else:
            self.take(simulation, *arrays)

    def _parts(self) -> list[tuple[int, Any]]:
        """Part the synapses so that each projection has one delay, and joins no two neurons twice."""
        sources, targets, rows = self._wiring.neurons(SOURCE), self._wiring.neurons(TARGET), self._all_rows
        places = np.arange(len(rows))
        is_new = np.append(True, (np.diff(sources[rows]) != 0) | (np.diff(targets[rows]) != 0))
        repeats = places - np.maximum.accumulate(np.where(is_new, places, 0))
        delays = np.broadcast_to(self._delays, len(rows))[rows]
        order = order_by(delays, repeats)
        firsts = np.flatnonzero((np.diff(delays[order]) != 0) | (np.diff(repeats[order]) != 0)) + 1
        return [(int(delays[it[0]]), rows[it]) for it in np.split(order, firsts)]

    def _traces_among(self, rows: NDArray[np.int64] | None) -> list[dict[str, Any]]:
        """Spell what a projection with these synapses has to record. That may be more than is wanted."""
        interval, traces = self._trace_interval * self._timeline.dt_ms, []
        for name, traced in self._traced.items():
            if len(own := traced if rows is None else traced[np.isin(traced, rows)]):
                sources, targets = (
                    np.unique(self._wiring.neurons(it)[own]).tolist() for it in (SOURCE, TARGET)
                )
                traces.append(
                    {"variable": name, "sources": sources, "targets": targets, "interval": interval}
                )
        return traces

    @cached_property
    def _all_rows(self) -> NDArray[np.int64]:
        return order_by(self._wiring.neurons(TARGET), self._wiring.neurons(SOURCE))

    def _set(self, simulation: Simulation, name: str, values: NDArray[Any]) -> None:
        for place, rows in (it for copy in self._copies for it in copy):
            ordered = values[self._all_rows if rows is None else rows].astype(np.float64)
            simulation.set_weights(ordered, projection=place, variable=name)


def _weights(source: Simulation | Run, place: int, variable: str) -> NDArray[np.float64]:
    return source.weights(projection=place, variable=variable).weight
