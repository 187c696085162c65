"""Synapses that need a synapse model: their projections, and the exchange of their values."""

from __future__ import annotations

from collections.abc import Iterator
from functools import cache, cached_property, partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ranvier.brian2._code import SOURCE, TARGET
from ranvier.brian2._distributions import Distribution, differ
from ranvier.brian2._learning import LearningRule
from ranvier.brian2._names import name_in_model
from ranvier.brian2._populations import Population
from ranvier.brian2._receptors import WEIGHT, Receptors
from ranvier.brian2._rules import order_by, ranks_among_equals
from ranvier.brian2._schedule import Timeline
from ranvier.brian2._tasks import Kind, Task
from ranvier.brian2._terms import Term, both, number, unit_for
from ranvier.brian2._wiring import Wiring
from ranvier.model import Model
from ranvier.reading import Run
from ranvier.rules import FromArrays
from ranvier.simulation import Simulation


class _Projection(NamedTuple):
    """Its place in the model, and Brian's numbers of its synapses in the engine's order. `None` is all."""

    place: int
    rows: NDArray[np.int64] | None


class _Trace(NamedTuple):
    """Brian's numbers of the synapses whose variable the engine records, and the steps between samples."""

    rows: NDArray[np.int64]
    interval: int


class PlasticSynapses:
    """The projections for the synapse model of one `Synapses` object.

    A synapse of the engine passes on one weight. So there is a copy of the synapses for each statement that
    adds to the target. All copies learn the same.

    Args:
        source: The population at which they begin.
        receptors: Those of the population at which they end.
        changing: The arrays that the engine or the script changes in the course of the run.
        deaf: By the name of a pathway, for how many of Brian's steps it does nothing.

    Attributes:
        state: The engine's name for each array that it changes.
    """

    def __init__(
        self,
        wiring: Wiring,
        source: Population,
        receptors: Receptors,
        timeline: Timeline,
        changing: set[Any],
        deaf: dict[str, int],
    ) -> None:
        self._wiring, self._timeline, self.synapses = wiring, timeline, wiring.synapses
        target = receptors.population
        self._learning = learning = LearningRule(wiring, source, target, timeline, changing, deaf)
        self.state, self.program = learning.state, learning.program
        self._delays = wiring.delays(learning.before[0]) if learning.before else 0
        self._copies: list[list[_Projection]] = []
        self._traced: dict[str, _Trace] = {}
        # The variables whose values differ. The projection's weights bring the first, which a rule can draw.
        self._unlike = {name: it for name, it in learning.initial.items() if differ(it)}
        self._is_rule = bool(wiring.rule) and not np.ndim(self._delays)
        self._is_rule &= all(isinstance(it, Distribution) for it in self._unlike.values())
        for name, values in self._unlike.items():
            if isinstance(values, Distribution) and not self._is_rule:
                self._unlike[name] = learning.listed(name)

        self._receptors, self._deaf = receptors, deaf
        # For each copy, its receptor and what it passes on.
        self._outputs: list[tuple[str | None, Term | None]] = []
        if not learning.passed and learning.has_sums:
            self._outputs.append((None, None))
        elif not learning.passed:
            unused = target.program.scratch().text
            self._outputs.append((target.add_receptor(f"{unused} += weight"), number(0)))

    def add_receptors(self, pathway: Task) -> None:
        """Add those of a pathway, which act after all that the target has so far."""
        target, code = self._receptors.population, pathway.codeobj
        for _, name, amount in (it for it in self._learning.passed if it.pathway is pathway):
            array, condition = code.variables[name], code.condition_of(name)
            target.receiving.add(array)
            gate = target.gate(pathway, self._deaf.get(pathway.name, 0))
            allows = None if condition is None else target.present(condition, pathway)
            variable = target.present(array, pathway)
            receptor = self._receptors.adding(variable, array.dtype, WEIGHT, both(gate, allows) or gate)
            self._outputs.append((receptor, amount))

    def add_to(self, model: Model) -> None:
        """Add its projections."""
        wiring = self._wiring
        parts = [(self._delays, None)] if self._is_rule else self._parts()
        weights: Any = 1
        # First values come as the weights, as a parameter if they are too large, or else as they are.
        from_weights, given, initial = {}, {}, {}
        for name, values in self._unlike.items():
            if isinstance(values, Distribution):
                weights, from_weights[name] = values.mapped(1 / values.unit), f"w * {values.unit!r}"
                continue
            values, unit = values.astype(np.float64), unit_for(values)
            if not from_weights and self._learning.passed:
                weights, from_weights[name] = values / unit, f"w * {unit!r}"
            elif unit != 1:
                given[f"first_{name}"], from_weights[name] = values / unit, f"first_{name} * {unit!r}"
            else:
                initial[name] = values
        for nth, (receptor, passed) in enumerate(self._outputs):
            definition = self._learning.synapse_model(
                f"{name_in_model(self.synapses)}_model{nth}",
                passed,
                from_weights,
                list(given),
                with_sums=not nth,
            )
            self._copies.append([])
            for delay, rows in parts:
                keys = self._learning.delay_keys(delay)
                keys |= {"receptor": receptor} if receptor else {}
                keys |= {"weight": weights[rows] if isinstance(weights, np.ndarray) else weights}
                if not nth and (traces := self._traces_among(rows)):
                    keys["record"] = {"weights": traces}
                self._copies[-1].append(_Projection(len(model._tree["projections"]), rows))
                if wiring.rule and rows is None:
                    own = {definition.name: definition.to_tree()}
                    wiring.rule.connect(model, keys | {"synapse_model": definition.name}, own)
                else:
                    pairs = FromArrays(wiring.neurons(SOURCE)[rows], wiring.neurons(TARGET)[rows])
                    source, target = (name_in_model(wiring.group(it)) for it in (SOURCE, TARGET))
                    for key, columns in ("initial", initial), ("params", given):
                        keys[key] = {name: values[rows] for name, values in columns.items()}
                    model.connect(source, target, pairs, synapse_model=definition, **keys)

    def has(self, place: int) -> bool:
        """Tell whether the projection at a place in the model is one of its own."""
        return any(it.place == place for copy in self._copies for it in copy)

    def recorded_by(self, monitor: Task) -> dict[str, str]:
        """Return the engine's variable for each of a monitor's that changes."""
        if monitor.kind is Kind.PROBE:
            return self._learning.probes[monitor]
        arrays = {name: self.synapses.variables[name] for name in sorted(monitor.record_variables)}
        return {name: self.state[it] for name, it in arrays.items() if it in self.state}

    def trace_interval(self, name: str) -> int:
        """Return the steps between the engine's samples of a variable, or 0 if it takes none."""
        return self._traced[name].interval if name in self._traced else 0

    def trace(self, name: str, rows: NDArray[np.int64], interval: int) -> None:
        """Have the engine record a variable also for these synapses, and for all at this interval."""
        self._traced[name] = _Trace(np.union1d(self._traced.get(name, (rows,))[0], rows), interval)

    def traces(self, run: Run, name: str, rows: NDArray[np.int64], indices: NDArray[np.int64]) -> Any:
        """Return what it has recorded after some steps, with a column for each of some synapses."""
        values, dt_ms = np.empty((len(indices), len(rows))), self._timeline.dt_ms
        start, stop = float(indices[0] * dt_ms), float((indices[-1] + 1) * dt_ms)
        for place, columns in self._projections_of(rows):
            found = run.weight_traces(projection=place, variable=name, start=start, stop=stop)
            samples = np.searchsorted(found.times, (indices + 0.5) * dt_ms)
            values[:, columns] = found.weights[np.ix_(samples, self._places(run.model, found, rows[columns]))]
        return values

    def values(self, simulation: Simulation, name: str, rows: NDArray[np.int64]) -> Any:
        """Return the present values of a variable for some synapses."""
        values, model = np.empty(len(rows)), simulation.model
        for place, columns in self._projections_of(rows):
            source, target = (
                model.populations[name_in_model(self._wiring.group(it))][
                    np.unique(self._wiring.neurons(it)[rows[columns]])
                ]
                for it in (SOURCE, TARGET)
            )
            found = simulation.weights(source, target, projection=place, variable=name)
            values[columns] = found.weight[self._places(model, found, rows[columns])]
        return values

    def give(self, simulation: Simulation, array: Any) -> None:
        """Give a simulation the present values of an array."""
        for place, rows in (it for copy in self._copies for it in copy):
            ordered = array.get_value()[self._all_rows if rows is None else rows].astype(np.float64)
            simulation.set_weights(ordered, projection=place, variable=self.state[array])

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
        repeats = ranks_among_equals(sources[rows], targets[rows])
        delays = np.broadcast_to(self._delays, len(rows))[rows]
        order = order_by(delays, repeats)
        firsts = np.flatnonzero((np.diff(delays[order]) != 0) | (np.diff(repeats[order]) != 0)) + 1
        return [(int(delays[it[0]]), rows[it]) for it in np.split(order, firsts)]

    def _projections_of(self, rows: NDArray[np.int64]) -> Iterator[tuple[int, NDArray[np.int64]]]:
        """Yield the place of each projection that has any of some synapses, and which of them it has."""
        for place, own in self._copies[0]:
            if len(columns := np.arange(len(rows)) if own is None else np.flatnonzero(np.isin(rows, own))):
                yield place, columns

    def _places(self, model: Model, found: Any, rows: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return where some synapses are among those that the engine has `found` in their projection."""
        sources, targets = (
            self._wiring.neurons(it)[rows].astype(np.int64)
            + model.populations[name_in_model(self._wiring.group(it))].first
            for it in (SOURCE, TARGET)
        )
        return np.searchsorted(found.target.astype(np.int64) << 32 | found.source, targets << 32 | sources)

    def _traces_among(self, rows: NDArray[np.int64] | None) -> list[dict[str, Any]]:
        """Spell what a projection with these synapses has to record. That may be more than is wanted."""
        traces = []
        for name, (traced, steps) in self._traced.items():
            if len(own := traced if rows is None else traced[np.isin(traced, rows)]):
                sources, targets = (
                    np.unique(self._wiring.neurons(it)[own]).tolist() for it in (SOURCE, TARGET)
                )
                interval = steps * self._timeline.dt_ms
                traces.append(
                    {"variable": name, "sources": sources, "targets": targets, "interval": interval}
                )
        return traces

    @cached_property
    def _all_rows(self) -> NDArray[np.int64]:
        return order_by(self._wiring.neurons(TARGET), self._wiring.neurons(SOURCE))


def _weights(source: Simulation | Run, place: int, variable: str) -> NDArray[np.float64]:
    return source.weights(projection=place, variable=variable).weight
