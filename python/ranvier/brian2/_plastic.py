"""Synapses whose variables change at spikes, as a synapse model.

The model has no differential equations. Brian's own statements bring the event-driven variables up to date.

A spike of the source reaches the synapse after Brian's delay, as an axonal one. The last step of the engine's
delay is dendritic, so a spike of the target reaches the synapse a step after it was fired: later than the
source's spikes of the same step of Brian, and before those of the next. That is Brian's order, also for a
delay of 0.
"""

from __future__ import annotations

import ast
import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ranvier.brian2._code import clock_of
from ranvier.brian2._errors import refusal
from ranvier.brian2._expressions import Translator, constants_of, evaluate, is_known, parse
from ranvier.brian2._receptors import Receptors, Sum
from ranvier.brian2._rules import order_by
from ranvier.brian2._schedule import Timeline
from ranvier.brian2._terms import Program, Term, both, choice, form, number, variable
from ranvier.brian2._wiring import SOURCE, TARGET, Wiring
from ranvier.equations import SynapseModel
from ranvier.model import Model
from ranvier.reading import Run
from ranvier.rules import FromArrays
from ranvier.simulation import Simulation

# The engine needs a bound on what a synapse passes on. It is so many times the most that we expect.
_ROOM_TO_GROW = 1024


class _Projection(NamedTuple):
    """Its place in the model, and Brian's numbers of its synapses in the engine's order. `None` is all."""

    place: int
    rows: NDArray[np.int64] | None


class PlasticSynapses:
    """The pathways of one `Synapses` object that read or change what a spike changes in its synapses.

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
        self.program, self._population = Program(), receptors.population
        # The engine wants a variable of this name, and clips it. So none of Brian's can be that.
        self.program.declare("w")
        self.state: dict[Any, str] = {}
        self._initial: dict[str, Any] = {}
        self._passed: dict[Any, Term] = {}
        self._copies: list[list[_Projection]] = []
        self._traced: dict[str, NDArray[np.int64]] = {}
        self._trace_interval = 0
        self._in_column: str | None = None
        self._column_scale = 1.0
        before, after = ([it for it in pathways if it.prepost == side] for side in ("pre", "post"))
        self._check(pathways, before, after)
        self._delays = wiring.delays(before[0]) if before else 0
        self._on_pre = self._event(before, Term("t_in_timesteps"), deaf)
        self._on_post = self._event(after, form("t_in_timesteps - 1"), 0)

        self._outputs: list[tuple[Sum | str, Term]] = []
        for array, passed in self._passed.items():
            pathway = next(it for it in before if array in it.codeobj.used)
            self._population.receiving.add(array)
            is_held = array.conditional_write is not None
            allows = self._population.present(array.conditional_write, pathway) if is_held else None
            gate = self._population.gate(pathway, deaf)
            receptor = receptors.sum(
                self._population.present(array, pathway), number(1), both(gate, allows) or gate
            )
            receptor.make_room_for([0, _ROOM_TO_GROW * self._heaviest_passed(before, array)])
            self._outputs.append((receptor, passed))
        if not self._outputs:
            unused = self._population.program.scratch().text
            self._outputs.append((self._population.add_receptor(lambda: f"{unused} += weight"), number(0)))

    def add_to(self, model: Model) -> None:
        """Add its projections."""
        wiring, stride = self._wiring, self._timeline.schedule.stride
        is_alike = all(np.ndim(it) == 0 for it in (self._delays, *self._initial.values()))
        parts = [(self._delays, None)] if wiring.rule and is_alike else self._parts()
        self._choose_column()
        for nth, (receptor, passed) in enumerate(self._outputs):
            if isinstance(receptor, Sum):
                passed, receptor = form("{} / {}", passed, receptor.scale), receptor.name
            definition = self._synapse_model(f"{self.synapses.name}_model{nth or ''}", passed)
            self._copies.append([])
            for delay, rows in parts:
                keys: dict[str, Any] = {
                    "weight": 1,
                    "delay": (stride * delay + 1) * model.dt,
                    "receptor": receptor,
                }
                keys |= {"axonal_delay": stride * delay * model.dt} if delay else {}
                if not nth and (traces := self._traces_among(rows)):
                    keys["record"] = {"weights": traces}
                self._copies[-1].append(_Projection(len(model._tree["projections"]), rows))
                if wiring.rule and rows is None:
                    own = {definition.name: definition.to_tree()}
                    wiring.rule.connect(model, keys | {"synapse_model": definition.name}, own)
                else:
                    pairs = FromArrays(wiring.neurons(SOURCE)[rows], wiring.neurons(TARGET)[rows])
                    source = wiring.group(SOURCE).name
                    if self._in_column:
                        keys["weight"] = self._initial[self._in_column][rows] / self._column_scale
                    model.connect(source, self._population.name, pairs, synapse_model=definition, **keys)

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
        for name, values in self._initial.items():
            if np.ndim(values) and name != self._in_column:
                self._set(simulation, name, values)

    def give(self, simulation: Simulation, array: Any) -> None:
        """Give a simulation the present values of an array."""
        self._set(simulation, self.state[array], array.get_value())

    def take(self, source: Simulation | Run, array: Any) -> None:
        """Fill an array with the engine's values."""
        for place, rows in self._copies[0]:
            learnt = source.weights(projection=place, variable=self.state[array]).weight
            array.get_value()[self._all_rows() if rows is None else rows] = learnt

    def take_last(self, simulation: Simulation, array: Any) -> None:
        """The same at the end of a run. Those of a rule are read only if the script comes to need them."""
        if (rule := self._wiring.rule) and not rule.is_listed:
            run, place, name = simulation.results, self._copies[0][0].place, self.state[array]
            rule.learnt[array] = lambda: run.weights(projection=place, variable=name).weight
        else:
            self.take(simulation, array)

    def _check(self, pathways: list[Any], before: list[Any], after: list[Any]) -> None:
        synapses, delays = self.synapses, self._wiring.delays
        if [it.name for it in pathways] != [it.name for it in before + after]:
            raise refusal(synapses, "on_post runs before on_pre", "leave the order of the pathways as it is")
        if any(np.any(delays(it)) for it in after):
            raise refusal(synapses, "on_post has a delay", "delay only on_pre")
        if any(not np.array_equal(delays(it), delays(before[0])) for it in before[1:]):
            problem = "pathways with different delays use the same variables of the synapses"
            raise refusal(synapses, problem, "give them one delay")

    def _event(self, pathways: list[Any], index: Term, deaf: int) -> list[str]:
        """Return the statements for an event. `index` is that of the step that delivers its spike."""
        if not pathways:
            return []
        values: dict[str, Term] = {}
        for pathway in pathways:
            self._run(pathway, self.program.named(index), values)
        if self.program.draws:
            fix = "draw them before the run, or move them to a Synapses object that does not learn"
            raise refusal(self.synapses, "synapses whose variables change cannot draw random numbers", fix)
        phase = self._timeline.schedule.phase(pathways[0])
        gate = self.program.named(self._timeline.gate(index, phase, pathways[0].clock, deaf))
        return self.program.assignments(
            {name: choice(gate, it, variable(name)) for name, it in values.items()}
        )

    def _run(self, pathway: Any, index: Term, values: dict[str, Term]) -> None:
        code = pathway.codeobj

        def read(name: str) -> Term:
            if clock_of(array := code.variables[name]):
                return self.program.named(
                    self._timeline.time(array, index, self._timeline.schedule.phase(pathway))
                )
            present = self._present(pathway, name)
            return values.get(present.text, present)

        translator = Translator(pathway, self.program, read)
        for statement in code.statements:
            name = statement.var
            if not code.is_array(name):
                translator.temporaries[name] = self.program.named(translator.assigned_by(statement))
            elif code.indices[name] == "_idx":
                values[self._present(pathway, name).text] = self.program.named(
                    translator.assigned_by(statement)
                )
            elif (pathway.prepost, code.indices[name]) == ("pre", TARGET) and statement.op in ("+=", "-="):
                array, term = code.variables[name], translator.right_side(statement)
                self._passed[array] = form(f"{{}} {statement.op[0]} {{}}", self._passed.get(array, 0), term)
            else:
                problem = (
                    f"synapses whose variables change can only add to their target, in on_pre, but set {name}"
                )
                raise refusal(self.synapses, problem, "move that statement to a Synapses object of its own")

    def _present(self, pathway: Any, name: str) -> Term:
        """Return an array as a synapse has it before an event."""
        code = pathway.codeobj
        array, index, held = code.variables[name], code.indices[name], f"{name}_"
        is_changing = array in self._timeline.schedule.written
        if is_changing and index != "_idx":
            return self._of_target(pathway, name)
        if held not in self._initial:
            values = self._wiring.values(array) if is_changing else self._wiring.fixed_values(array, index)
            if not is_changing and not np.ndim(values):
                return number(values)
            if not np.isfinite(values).all() or (is_changing and np.dtype(array.dtype) == np.float32):
                problem = f"{name} is infinite, NaN, or of single precision"
                raise refusal(self.synapses, problem, "give it finite values of the dtype float64")
            self._initial[held] = values
            self.program.declare(held)
            self.state |= {array: held} if is_changing else {}
        return variable(held, is_whole=np.dtype(array.dtype).kind in "biu")

    def _of_target(self, pathway: Any, name: str) -> Term:
        """Return a variable of the target. The synapse sees it as it was before any spike was delivered."""
        array, index = pathway.codeobj.variables[name], pathway.codeobj.indices[name]
        if index == SOURCE or array.owner.name != self._population.name:
            problem = f"{name} changes during the run, and only spikes travel from one neuron to another"
            raise refusal(self.synapses, problem, "make it an (event-driven) variable of the synapses")
        for other in self._timeline.schedule.pathways:
            if any(other.codeobj.variables[it] is array for it in other.codeobj.written):
                problem = (
                    f"synapses that learn cannot read {name}, to which {other.name} adds in the same step"
                )
                fix = "copy it to another variable with run_regularly, and read that"
                raise refusal(self.synapses, problem, fix)
            if other is pathway:
                break
        return Term(f"{self._population.present(array, pathway).text}_post")

    def _choose_column(self) -> None:
        """Put one variable's values into the list's column of weights. Setting them takes longer."""
        self._in_column = next((name for name, it in self._initial.items() if np.ndim(it)), None)
        if self._in_column:
            largest = np.max(np.abs(self._initial[self._in_column].astype(np.float64)))
            self._column_scale = math.ldexp(1, math.frexp(largest)[1])

    def _synapse_model(self, name: str, passed: Term) -> SynapseModel:
        initial = [f"{name} = {number(it).text}" for name, it in self._initial.items() if not np.ndim(it)]
        initial += [f"{self._in_column} = w * {self._column_scale!r}"] if self._in_column else []
        return SynapseModel(
            name,
            "\n".join(self.program.equations),
            params=self.program.params or None,
            on_pre="\n".join([f"weight = {passed.text}", *self._on_pre]),
            on_post="\n".join(self._on_post) or None,
            initial="\n".join(initial) or None,
            weights={"min": -1, "max": 1},
        )

    def _parts(self) -> list[tuple[int, Any]]:
        """Part the synapses so that each projection has one delay, and joins no two neurons twice."""
        sources, targets, rows = self._wiring.neurons(SOURCE), self._wiring.neurons(TARGET), self._all_rows()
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

    def _all_rows(self) -> NDArray[np.int64]:
        return order_by(self._wiring.neurons(TARGET), self._wiring.neurons(SOURCE))

    def _set(self, simulation: Simulation, name: str, values: NDArray[Any]) -> None:
        for place, rows in (it for copy in self._copies for it in copy):
            ordered = values[self._all_rows() if rows is None else rows].astype(np.float64)
            simulation.set_weights(ordered, projection=place, variable=name)

    def _heaviest_passed(self, pathways: list[Any], array: Any) -> float:
        """Estimate the most that is added to an array, by trying the statements on large values."""
        heaviest, now = 0.0, self._timeline.begin.step * self._timeline.schedule.dt
        for share, pathway in ((share, it) for share in (0.5, 1) for it in pathways):
            code, values = pathway.codeobj, constants_of(pathway.codeobj)
            for name in (it for it in code.variables if code.is_array(it) and it not in values):
                if name in ("t", "lastupdate"):
                    values[name] = now
                elif code.variables[name] in self.state:
                    values[name] = share * self._largest(name, code.variables[name])
                elif name in code.read:
                    values[name] = np.max(np.abs(np.float64(self._wiring.values(code.variables[name]))))
            for it in code.statements:
                is_passed = code.variables.get(it.var) is array
                text = f"{it.var} {it.op[:-1]} ({it.expr})" if it.inplace and not is_passed else it.expr
                if is_known(text, code.variables, values):
                    with np.errstate(all="ignore"):
                        value = evaluate(text, code.variables, values, self.synapses)
                    if not is_passed:
                        values[it.var] = value
                    elif math.isfinite(value):
                        heaviest = max(heaviest, abs(float(value)))
        return heaviest or _usual_size(array)

    def _largest(self, name: str, array: Any) -> float:
        """Return the largest size that a variable has at first, or to which it is clipped."""
        sizes = [float(np.max(np.abs(np.float64(self._initial[self.state[array]]))))]
        for code in (it.codeobj for it in self.synapses._pathways if it.active):
            constants = constants_of(code)
            for statement in (it for it in code.statements if it.var == name):
                match parse(statement.expr):
                    case ast.Call(ast.Name("clip"), [_, *bounds]):
                        known = (
                            it for it in map(ast.unparse, bounds) if is_known(it, code.variables, constants)
                        )
                        sizes += [abs(evaluate(it, code.variables, constants, self.synapses)) for it in known]
        # A bound far beyond the usual sizes stands for none.
        limit = _ROOM_TO_GROW * max(sizes[0], _usual_size(array))
        return max(it for it in sizes if it <= limit) or _usual_size(array)


def _usual_size(array: Any) -> float:
    """Return 1 mV, 1 pA, 1 nS or the like, in SI units."""
    _, mass, time, current = array.dim._dims[:4]
    return float(1e-3**mass * 1e-12 ** (current + mass) * 1e-3 ** (time + 3 * mass))
