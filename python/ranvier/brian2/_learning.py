"""Brian's statements for the synapses themselves, as a synapse model.

The model has no differential equations. Brian's own statements bring the event-driven variables up to date,
and take the steps of the clock-driven ones in a pass over all synapses.

A spike of the source reaches the synapse after Brian's delay, as an axonal one. The last step of the engine's
delay is dendritic, so a spike of the target reaches the synapse a step after it was fired: later than the
source's spikes of the same step of Brian, and before those of the next. That is Brian's order, also for a
delay of 0.

A sum would see those spikes only a step or two later. So synapses that act on their target only by a sum do
without the dendritic step. They are *prompt*: they take all spikes at the end of the step that fires them.
"""

from __future__ import annotations

from typing import Any, NamedTuple

import numpy as np

from ranvier.brian2._code import OWN, SOURCE, TARGET, clock_of
from ranvier.brian2._distributions import Distribution, differ
from ranvier.brian2._errors import refusal
from ranvier.brian2._expressions import Translator
from ranvier.brian2._integers import lose_bits
from ranvier.brian2._populations import Population
from ranvier.brian2._schedule import Timeline, ticks_between
from ranvier.brian2._tasks import OF_SYNAPSE_MODELS, Kind, Task
from ranvier.brian2._terms import Program, Term, choice, form, number, variable
from ranvier.brian2._traces import Reader, reader_of_trace, sides_of_traces
from ranvier.brian2._unfolding import end_of
from ranvier.brian2._wiring import Wiring
from ranvier.equations import SynapseModel


class Passed(NamedTuple):
    """The `amount` that a statement of a `pathway` adds to the target's variable with this `name`."""

    pathway: Task
    name: str
    amount: Term


class LearningRule:
    """The tasks of one `Synapses` object that run in its synapses.

    Args:
        source: The population that they begin at.
        target: The one that they end on.
        changing: The arrays that the engine or the script changes in the course of the run.
        deaf: By the name of a pathway, for how many of Brian's steps it does nothing.

    Attributes:
        before: The tasks for spikes of the source.
        state: The engine's name for each array that it changes.
        initial: The first values of each of the engine's variables: one number, an array, or a distribution.
        passed: What a spike adds to the target, with one item for each such statement.
        probes: For each monitor, the engine's variables that hold what it last saw.
    """

    def __init__(
        self,
        wiring: Wiring,
        source: Population,
        target: Population,
        timeline: Timeline,
        changing: set[Any],
        deaf: dict[str, int],
    ) -> None:
        self._wiring, self._timeline, self._synapses = wiring, timeline, wiring.synapses
        self._ends, self._changing = {SOURCE: source, TARGET: target}, changing
        self._deaf = deaf
        schedule, self.program = timeline.schedule, Program()
        # The engine wants a variable of this name, and clips it. So none of Brian's can be that.
        self.program.declare("w")
        self.state: dict[Any, str] = {}
        self.initial: dict[str, Any] = {}
        # The engine's name for each array that a synapse holds, by how it is indexed.
        self._names: dict[tuple[Any, str], str] = {}
        self.passed: list[Passed] = []
        self.probes: dict[Task, dict[str, str]] = {}
        self._sums: list[str] = []
        self._passes_read_source = False
        self._dendritic_steps = int(self._synapses.name not in schedule.prompt)

        self.tasks = [
            it for it in schedule.in_engines_order(*OF_SYNAPSE_MODELS) if it.host.name == self._synapses.name
        ]
        events = [it for it in self.tasks if it.kind is Kind.LEARNING]
        self.before, after = ([it for it in events if it.prepost == side] for side in ("pre", "post"))
        self._sides = sides_of_traces(events, wiring, schedule)
        self._on_pre = self._statements(self.before, 0)
        self._ordered_by = source.ordered_by() if self.passed else None
        self._on_post = self._statements(after, -self._dendritic_steps)
        passes = [it for it in self.tasks if it not in events]
        self._update = self._statements(
            [it for it in passes if not schedule.is_periodic(it)], self._dendritic_steps
        )
        self._periodic = [
            entry for it in passes if schedule.is_periodic(it) and (entry := self._periodic_entry(it))
        ]

    @property
    def has_sums(self) -> bool:
        """Whether it has a `(summed)` variable."""
        return bool(self._sums)

    def synapse_model(
        self,
        name: str,
        passed: Term | None,
        from_weights: dict[str, str],
        given: list[str],
        *,
        with_sums: bool,
    ) -> SynapseModel:
        """Return a model that passes on a term.

        `from_weights` has the variables whose first values follow from the projection's weights, or from the
        parameters that it is `given`.
        """
        equations, initial = self.program.equations + self._sums * with_sums, []
        alike = {held: number(it).text for held, it in self.initial.items() if not differ(it)}
        for held, value in (alike | from_weights).items():
            if held in from_weights and held not in self.state.values():
                # A constant needs no room beside the weight.
                equations[equations.index(f"{held} : 1")] = f"{held} = {value} : 1"
            else:
                initial.append(f"{held} = {value}")
        lines = {
            "on_pre": ([f"weight = {passed.text}"] if passed else []) + self._on_pre,
            "on_post": self._on_post,
            "update": self._update,
            "initial": initial,
        }
        parts: dict[str, Any] = {key: "\n".join(it) for key, it in lines.items()}
        parts |= {"periodic": self._periodic, "params": self.program.params | dict.fromkeys(given, 0)}
        parts |= {"ordered_by": self._ordered_by}
        # The sums of the target have room for all that may go to them, and should spare their digits.
        parts |= {} if self.passed else {"weights": {"min": -1, "max": 1}}
        return SynapseModel(
            name, "\n".join(equations), has_weight=False, **{key: it for key, it in parts.items() if it}
        )

    def delay_keys(self, delay: int) -> dict[str, Any]:
        """Return the keys of a projection for a delay of so many of Brian's steps."""
        axonal, dt_ms = self._timeline.schedule.stride * delay, self._timeline.dt_ms
        keys = {"delay": (axonal + self._dendritic_steps) * dt_ms}
        keys |= {"axonal_delay": axonal * dt_ms} if delay else {}
        return keys | ({"value_delay": 0} if self._passes_read_source else {})

    def reader_of(self, array: Any) -> Reader:
        """Return a function that gives an array's values, from one that reads the engine's variables.

        It refers to none of Brian's objects, so it can wait for the script without keeping those alive.
        """
        name, held = array.name, self.state[array]
        if self._sides and name == "lastupdate":
            return lambda read: np.maximum(read("lastpre"), read("lastpost"))
        if name in self._sides:
            return reader_of_trace(name, held, self._sides[name], self.before[0].codeobj)
        return lambda read: read(held)

    def _periodic_entry(self, task: Task) -> dict[str, Any] | None:
        timeline = self._timeline
        period, first = timeline.schedule.period(task.clock), timeline.first(task.phase)
        [tick] = ticks_between(first, first + period, period)
        if not (statements := self._statements([task], 0)):
            return None
        return {
            "every": timeline.schedule.stride * period * timeline.dt_ms,
            "start": int(timeline.index(tick, task.phase) + 1) * timeline.dt_ms,
            "statements": "\n".join(statements),
        }

    def _statements(self, tasks: list[Task], offset: int) -> list[str]:
        """Return statements that run tasks, in the step whose index is the synapse's own plus an `offset`."""
        index = form("t_in_timesteps + {}", offset) if offset else Term("t_in_timesteps")
        values: dict[str, Term] = {}
        for task in tasks:
            deaf = self._deaf.get(task.name, 0)
            gate = self.program.named(
                self._timeline.gate(self.program.named(index), task.phase, task.clock, deaf)
            )
            changed = dict(values)
            temporaries = self._run(task, self.program.named(index), changed)
            if task.kind is Kind.SUM:
                # In any other step a sum may meet a state that Brian's never does, and must not fail.
                term, schedule = temporaries["_synaptic_var"], self._timeline.schedule
                term = (
                    choice(gate, term, number(0))
                    if schedule.stride * schedule.period(task.clock) > 1
                    else term
                )
                self._sums.append(f"{self._ends[TARGET].helper(task).text}_post = {term.text} : 1 (summed)")
            elif task.kind is Kind.PROBE:
                self.probes[task] = {it: self.program.scratch().text for it in sorted(task.record_variables)}
                changed |= {held: temporaries[f"_to_record_{it}"] for it, held in self.probes[task].items()}
            elif task.kind is Kind.LEARNING:
                for name in (name for name, side in self._sides.items() if side != task.prepost):
                    del changed[f"{name}_"]
            for name, value in changed.items():
                if value is not (old := values.get(name)):
                    values[name] = self.program.named(choice(gate, value, old or variable(name)))
        return self.program.assignments(values)

    def _run(self, task: Task, index: Term, values: dict[str, Term]) -> dict[str, Term]:
        """Apply a task's statements to the `values`, and return its temporaries."""
        code, first = task.codeobj, dict(values)

        def present(name: str) -> Term:
            if name != "lastupdate" or not self._sides:
                return self._present(task, name)
            # Brian's statement for the decay of x assigns to _x.
            side = self._sides.get(statement.var.removeprefix("_"), task.prepost)
            return self._present(task, name, held=f"last{side}")

        def read(name: str) -> Term:
            if clock_of(array := code.variables[name]):
                return self.program.named(self._timeline.time(array, index, task.phase))
            seen = first if task.runner.codeobj.is_loaded_once(name) else values
            return seen.get((before := present(name)).text, before)

        translator = Translator(task, self._timeline, self.program, read)
        for statement in code.statements:
            name = statement.var
            if not code.is_array(name):
                translator.temporaries[name] = self.program.named(translator.assigned_by(statement))
            elif code.indices[name] == OWN:
                values[present(name).text] = self.program.named(translator.assigned_by(statement))
            else:
                amount = form(statement.op[0] + "{}", translator.right_side(statement))
                self.passed.append(Passed(task, name, amount))
        return translator.temporaries

    def _present(self, task: Task, name: str, held: str = "") -> Term:
        """Return an array as a synapse has it before a task."""
        code, schedule, end = task.codeobj, self._timeline.schedule, end_of(task, name)
        array, index = code.variables[name], code.indices[name]
        # A spike sees its neurons late, and so might miss what the script has just set.
        is_live = (
            end == OWN
            or (end == TARGET and task.kind is not Kind.LEARNING)
            or (end == SOURCE and task.kind is Kind.SUM)
        )
        is_changing = array in schedule.written or (array in self._changing and is_live and not array.scalar)
        is_whole = np.dtype(array.dtype).kind in "biu"
        if is_changing and end in self._ends:
            self._passes_read_source |= end == SOURCE and task.kind is not Kind.LEARNING
            text = self._ends[end].present(array, task).text
            return Term(f"{text}_pre" if end == SOURCE else f"{text}_post", is_whole=is_whole)
        held = held or self._name_of(array, index, is_own=end == OWN)
        if held not in self.initial:
            self._wiring.fixed |= set() if is_changing else {array}
            values = self._drawn_first(array) or self._wiring.values(array, index)
            sizes = values.extremes if isinstance(values, Distribution) else values
            if lose_bits(sizes):
                raise refusal(self._synapses, f"{array.name} has more than 53 bits", "make it a float")
            if not is_changing and not differ(values):
                return number(values)
            if not np.isfinite(sizes).all() or (is_changing and np.dtype(array.dtype) == np.float32):
                problem = f"{array.name} is infinite, NaN, or of single precision"
                raise refusal(self._synapses, problem, "give it finite values of the dtype float64")
            self.initial[held] = values
            self.program.declare(held)
            self.state |= {array: held} if is_changing else {}
        return variable(held, is_whole=is_whole)

    def _name_of(self, array: Any, index: str, *, is_own: bool) -> str:
        """Brian has several names for an array, such as one within each subexpression. The engine has one."""
        is_named = is_own and array.name != "delay"
        return self._names.setdefault(
            (array, index), f"{array.name}_" if is_named else f"fixed{len(self._names)}"
        )

    def listed(self, held: str) -> Any:
        """Return each synapse's first value of one of the engine's variables, even if it is drawn."""
        [(array, index)] = (key for key, it in self._names.items() if it == held)
        return self._wiring.values(array, index)

    def _drawn_first(self, array: Any) -> Distribution | None:
        """Return an array's distribution, unless another has one. The ranks can draw one value a synapse."""
        is_first = not any(isinstance(it, Distribution) for it in self.initial.values())
        return self._wiring.drawn_weights(array) if is_first else None
