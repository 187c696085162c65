"""Brian's statements for synapses whose variables change at spikes, as a synapse model.

The model has no differential equations. Brian's own statements bring the event-driven variables up to date.

A spike of the source reaches the synapse after Brian's delay, as an axonal one. The last step of the engine's
delay is dendritic, so a spike of the target reaches the synapse a step after it was fired: later than the
source's spikes of the same step of Brian, and before those of the next. That is Brian's order, also for a
delay of 0.
"""

from __future__ import annotations

import ast
import math
from collections.abc import Callable
from typing import Any

import numpy as np
from brian2.utils.stringtools import get_identifiers

from ranvier.brian2._code import clock_of
from ranvier.brian2._distributions import Distribution, differ
from ranvier.brian2._errors import refusal
from ranvier.brian2._expressions import Translator, constants_of, evaluate, is_known, parse
from ranvier.brian2._populations import Population
from ranvier.brian2._schedule import Timeline
from ranvier.brian2._terms import Program, Term, choice, form, number, variable
from ranvier.brian2._wiring import SOURCE, TARGET, Wiring
from ranvier.equations import SynapseModel

# The engine needs a bound on what a synapse passes on. It is so many times the most that we expect.
_ROOM_TO_GROW = 1024


class LearningRule:
    """The pathways of one `Synapses` object that use what spikes change in its synapses.

    Args:
        target: The population that they end on.
        deaf: For so many of Brian's steps the spikes of the source do nothing.

    Attributes:
        before: The pathways for spikes of the source.
        state: The engine's name for each array that it changes.
        initial: The first values of each of the engine's variables: one number, an array, or a distribution.
        passed: For each array of the target, what a spike adds to it.
    """

    def __init__(
        self, pathways: list[Any], wiring: Wiring, target: Population, timeline: Timeline, deaf: int
    ) -> None:
        self._wiring, self._timeline, self._synapses = wiring, timeline, wiring.synapses
        self.program, self._population = Program(), target
        # The engine wants a variable of this name, and clips it. So none of Brian's can be that.
        self.program.declare("w")
        self.state: dict[Any, str] = {}
        self.initial: dict[str, Any] = {}
        self.passed: dict[Any, Term] = {}
        self.before, after = ([it for it in pathways if it.prepost == side] for side in ("pre", "post"))
        self._check(pathways, self.before, after)
        self._sides = self._sides_of_traces(pathways)
        self._on_pre = self._event(self.before, Term("t_in_timesteps"), deaf)
        self._on_post = self._event(after, form("t_in_timesteps - 1"), 0)

    def synapse_model(self, name: str, passed: Term, initial: list[str]) -> SynapseModel:
        """Return a model that passes on a term, which has to lie between -1 and 1."""
        alike = [f"{name} = {number(it).text}" for name, it in self.initial.items() if not differ(it)]
        return SynapseModel(
            name,
            "\n".join(self.program.equations),
            params=self.program.params or None,
            on_pre="\n".join([f"weight = {passed.text}", *self._on_pre]),
            on_post="\n".join(self._on_post) or None,
            initial="\n".join(alike + initial) or None,
            weights={"min": -1, "max": 1},
        )

    def reader_of(self, array: Any) -> Callable[[Callable[[str], Any]], Any]:
        """Return a function that gives an array's values, from one that reads the engine's variables.

        It refers to none of Brian's objects, so it can wait for the script without keeping those alive.
        """
        name, held, side = array.name, self.state[array], self._sides.get(array.name)
        if self._sides and name == "lastupdate":
            return lambda read: np.maximum(read("lastpre"), read("lastpost"))
        if side is None:
            return lambda read: read(held)
        code = self.before[0].codeobj
        decay, constants = _decay_of(name, code), constants_of(code)
        fixed = {
            key: it
            for key, it in code.variables.items()
            if not code.is_array(key) and key in get_identifiers(decay)
        }

        def decayed(read: Callable[[str], Any]) -> Any:
            last = {it: read(f"last{it}") for it in ("pre", "post")}
            values = {name: read(held), "lastupdate": last[side], "t": np.maximum(*last.values())}
            return evaluate(decay, fixed, constants | values, None)

        return decayed

    def bound_of(self, array: Any) -> float:
        """Return a bound on what is added to an array, after trying the statements on large values."""
        heaviest, now = 0.0, self._timeline.begin.step * self._timeline.schedule.dt
        for share, pathway in ((share, it) for share in (0.5, 1) for it in self.before):
            code, values = pathway.codeobj, constants_of(pathway.codeobj)
            for name in (it for it in code.variables if code.is_array(it) and it not in values):
                if name in ("t", "lastupdate"):
                    values[name] = now
                elif code.variables[name] in self.state:
                    values[name] = share * self._largest(name, code.variables[name])
                elif name in code.read:
                    values[name] = self._size_of(code.variables[name])
            for it in code.statements:
                is_passed = code.variables.get(it.var) is array
                text = f"{it.var} {it.op[:-1]} ({it.expr})" if it.inplace and not is_passed else it.expr
                if is_known(text, code.variables, values):
                    with np.errstate(all="ignore"):
                        value = evaluate(text, code.variables, values, self._synapses)
                    if not is_passed:
                        values[it.var] = value
                    elif math.isfinite(value):
                        heaviest = max(heaviest, abs(float(value)))
        return _ROOM_TO_GROW * (heaviest or _usual_size(array))

    def _check(self, pathways: list[Any], before: list[Any], after: list[Any]) -> None:
        synapses, delays = self._synapses, self._wiring.delays
        if [it.name for it in pathways] != [it.name for it in before + after]:
            raise refusal(synapses, "on_post runs before on_pre", "leave the order of the pathways as it is")
        if any(np.any(delays(it)) for it in after):
            raise refusal(synapses, "on_post has a delay", "delay only on_pre")
        if any(not np.array_equal(delays(it), delays(before[0])) for it in before[1:]):
            problem = "pathways with different delays use the same variables of the synapses"
            raise refusal(synapses, problem, "give them one delay")

    def _sides_of_traces(self, pathways: list[Any]) -> dict[str, str]:
        """Return for each event-driven variable the one side, "pre" or "post", whose statements change it.

        Brian brings all of them up to date at each event. If each follows only its own side's events and the
        time since those, the engine keeps it once for a neuron, and not for each synapse. That takes
        variables that begin alike and that nothing looks at during the run. Otherwise this returns none.
        """
        schedule, equations = self._timeline.schedule, self._synapses.event_driven
        if equations is None or schedule.scripted or [it.prepost for it in pathways] != ["pre", "post"]:
            return {}
        names, sides = sorted(equations.diff_eq_names), {}
        for name in names:
            # The first assignment is Brian's own.
            changers = [it for it in pathways if sum(its.var == name for its in it.codeobj.statements) > 1]
            code = pathways[0].codeobj
            known = constants_of(code) | dict.fromkeys([name, "t", "lastupdate"])
            if len(changers) != 1 or not is_known(_decay_of(name, code), code.variables, known):
                return {}
            sides[name] = changers[0].prepost
        uses_of_time = [
            statement
            for it in pathways
            for statement in it.codeobj.statements
            if "lastupdate" in (statement.var, *get_identifiers(statement.expr))
        ]
        arrays = [self._synapses.variables[it] for it in (*names, "lastupdate")]
        traced = {it.source.variables[name] for it in schedule.traced for name in it.record_variables}
        is_unseen = len(uses_of_time) == 2 * len(arrays) and traced.isdisjoint(arrays)
        return sides if is_unseen and not any(np.ndim(self._wiring.values(it)) for it in arrays) else {}

    def _event(self, pathways: list[Any], index: Term, deaf: int) -> list[str]:
        """Return the statements for an event. `index` is that of the step that delivers its spike."""
        if not pathways:
            return []
        values: dict[str, Term] = {}
        for pathway in pathways:
            self._run(pathway, self.program.named(index), values)
        for name, side in self._sides.items():
            if side != pathways[0].prepost:
                del values[f"{name}_"]
        if self.program.draws:
            fix = "draw them before the run, or move them to a Synapses object that does not learn"
            raise refusal(self._synapses, "synapses whose variables change cannot draw random numbers", fix)
        phase = self._timeline.schedule.phase(pathways[0])
        gate = self.program.named(self._timeline.gate(index, phase, pathways[0].clock, deaf))
        return self.program.assignments(
            {name: choice(gate, it, variable(name)) for name, it in values.items()}
        )

    def _run(self, pathway: Any, index: Term, values: dict[str, Term]) -> None:
        code, phase = pathway.codeobj, self._timeline.schedule.phase(pathway)

        def present(name: str) -> Term:
            if name != "lastupdate" or not self._sides:
                return self._present(pathway, name)
            # Brian's statement for the decay of x assigns to _x.
            side = self._sides.get(statement.var.removeprefix("_"), pathway.prepost)
            return self._present(pathway, name, held=f"last{side}")

        def read(name: str) -> Term:
            if clock_of(array := code.variables[name]):
                return self.program.named(self._timeline.time(array, index, phase))
            return values.get((before := present(name)).text, before)

        translator = Translator(pathway, self.program, read)
        for statement in code.statements:
            name = statement.var
            if not code.is_array(name):
                translator.temporaries[name] = self.program.named(translator.assigned_by(statement))
            elif code.indices[name] == "_idx":
                values[present(name).text] = self.program.named(translator.assigned_by(statement))
            elif (pathway.prepost, code.indices[name]) == ("pre", TARGET) and statement.op in ("+=", "-="):
                array, term = code.variables[name], translator.right_side(statement)
                self.passed[array] = form(f"{{}} {statement.op[0]} {{}}", self.passed.get(array, 0), term)
            else:
                problem = (
                    f"synapses whose variables change can only add to their target, in on_pre, but set {name}"
                )
                raise refusal(self._synapses, problem, "move that statement to a Synapses object of its own")

    def _present(self, pathway: Any, name: str, held: str = "") -> Term:
        """Return an array as a synapse has it before an event."""
        code = pathway.codeobj
        array, index, held = code.variables[name], code.indices[name], held or f"{name}_"
        is_changing = array in self._timeline.schedule.written
        if is_changing and index != "_idx":
            return self._of_target(pathway, name)
        if held not in self.initial:
            self._wiring.fixed |= set() if is_changing else {array}
            values = self._drawn_first(array) or self._wiring.values(array, index)
            sizes = values.extremes if isinstance(values, Distribution) else values
            if not is_changing and not differ(values):
                return number(values)
            if not np.isfinite(sizes).all() or (is_changing and np.dtype(array.dtype) == np.float32):
                problem = f"{name} is infinite, NaN, or of single precision"
                raise refusal(self._synapses, problem, "give it finite values of the dtype float64")
            self.initial[held] = values
            self.program.declare(held)
            self.state |= {array: held} if is_changing else {}
        return variable(held, is_whole=np.dtype(array.dtype).kind in "biu")

    def _drawn_first(self, array: Any) -> Distribution | None:
        """Return an array's distribution, unless another has one. The ranks can draw one value a synapse."""
        is_first = not any(isinstance(it, Distribution) for it in self.initial.values())
        return self._wiring.distribution_of(array) if is_first else None

    def _size_of(self, array: Any) -> float:
        """Return the largest magnitude among an array's values."""
        drawn = self._wiring.distribution_of(array)
        return float(
            np.max(np.abs(np.asarray(drawn.extremes if drawn else self._wiring.values(array), float)))
        )

    def _of_target(self, pathway: Any, name: str) -> Term:
        """Return a variable of the target. The synapse sees it as it was before any spike was delivered."""
        array, index = pathway.codeobj.variables[name], pathway.codeobj.indices[name]
        if index == SOURCE or array.owner.name != self._population.name:
            problem = f"{name} changes during the run, and only spikes travel from one neuron to another"
            raise refusal(self._synapses, problem, "make it an (event-driven) variable of the synapses")
        for other in self._timeline.schedule.pathways:
            if any(other.codeobj.variables[it] is array for it in other.codeobj.written):
                problem = (
                    f"synapses that learn cannot read {name}, to which {other.name} adds in the same step"
                )
                fix = "copy it to another variable with run_regularly, and read that"
                raise refusal(self._synapses, problem, fix)
            if other is pathway:
                break
        return Term(f"{self._population.present(array, pathway).text}_post")

    def _largest(self, name: str, array: Any) -> float:
        """Return the largest size that a variable has at first, or to which it is clipped."""
        sizes = [self._size_of(array)]
        for code in (it.codeobj for it in self._synapses._pathways if it.active):
            constants = constants_of(code)
            for statement in (it for it in code.statements if it.var == name):
                match parse(statement.expr):
                    case ast.Call(ast.Name("clip"), [_, *bounds]):
                        known = (
                            it for it in map(ast.unparse, bounds) if is_known(it, code.variables, constants)
                        )
                        sizes += [
                            abs(evaluate(it, code.variables, constants, self._synapses)) for it in known
                        ]
        # A bound far beyond the usual sizes stands for none.
        limit = _ROOM_TO_GROW * max(sizes[0], _usual_size(array))
        return max(it for it in sizes if it <= limit) or _usual_size(array)


def _decay_of(name: str, code: Any) -> str:
    """Return the expression by which Brian brings an event-driven variable up to date."""
    return str(next(it.expr for it in code.statements if it.var == f"_{name}"))


def _usual_size(array: Any) -> float:
    """Return 1 mV, 1 pA, 1 nS or the like, in SI units."""
    _, mass, time, current = array.dim._dims[:4]
    return float(1e-3**mass * 1e-12 ** (current + mass) * 1e-3 ** (time + 3 * mass))
