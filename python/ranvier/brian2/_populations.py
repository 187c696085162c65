"""One of Brian's groups as a population of a model.

Its neuron model has no differential equations. Brian's own statements for each integration step, threshold
and reset become the model's `update`, so every method and every order of the schedule gives Brian's numbers.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from brian2 import Subgroup
from numpy.typing import NDArray

from ranvier.brian2._code import ALL, clock_of
from ranvier.brian2._errors import refusal
from ranvier.brian2._expressions import Translator
from ranvier.brian2._given_spikes import GivenSpikes, trains
from ranvier.brian2._integers import as_type, lose_bits
from ranvier.brian2._links import Link
from ranvier.brian2._names import name_in_model
from ranvier.brian2._schedule import Timeline
from ranvier.brian2._tasks import Task
from ranvier.brian2._terms import Program, Term, both, choice, form, number, unit_for, variable
from ranvier.equations import NeuronModel
from ranvier.model import Model
from ranvier.rules import FromArrays
from ranvier.stimulus import Sampled

Indices = NDArray[np.int64]

# The turn of the given spike that a neuron fires in this step, or 0.
_PROMPTED = variable("prompted")


@dataclass(frozen=True, kw_only=True)
class _ExactNeuronModel(NeuronModel):
    """A model with the two keys of a model file that give Brian's arithmetic to the bit."""

    ordered_receptors: list[str] | None
    keeps_tiny_values: bool


class Probe(NamedTuple):
    """A variable of the engine that holds what a monitor last saw, and how it is recorded.

    Attributes:
        neurons: Whose samples are kept, in ascending order.
        interval: The engine's steps between samples.
    """

    name: str
    neurons: Indices
    interval: int


class Population:
    """Gathers all that a group does in a step, and then adds it to a model.

    Receptors are added first, and then the code of the group in the order in which the engine runs it.

    Args:
        group: A whole group of neurons or of spike sources, unfolded `Synapses`, or a `Relay`.
        changing: The arrays that change in the course of the run. The others become constants.
        population_of: Gives the population of another group.

    Attributes:
        state: The engine's name for each of the group's arrays that it holds as a variable.
        fixed: The arrays whose present values are built into the model.
        given_spikes: Those that it has to fire, whatever its threshold says.
        generator: What gives it its spikes, if it is a `SpikeGeneratorGroup`.
        links: The projections that bring it the values of other populations.
    """

    def __init__(
        self, group: Any, timeline: Timeline, changing: set[Any], population_of: Callable[[Any], Population]
    ) -> None:
        self.group, self.name, self.size = group, name_in_model(group), len(group)
        self._timeline, self._changing, self.program = timeline, changing, Program()
        self.program.equations.append("index = t_in_timesteps : 1 (constant over dt)")
        self.state: dict[Any, str] = {}
        self.fixed: set[Any] = set()
        self.given_spikes = GivenSpikes(timeline)
        self.keeps_spikes, self._population_of = False, population_of
        self.links: list[Link] = []
        self.generator: Any = None
        # The engine's variables that stand for none of Brian's, by what they are for.
        self._helpers: dict[object, Term] = {}
        self._params: dict[str, Any] = {}
        self._receptors: dict[str, str] = {}
        self._ordered_receptors: list[str] = []
        self._probes: list[Probe] = []
        # The arrays that receptors change, and the values that the code so far has given to variables.
        self.receiving: set[Any] = set()
        self._values: dict[str, Term] = {}
        self._fires: Term | None = None

    def gate(self, runner: Any, skipped: int = 0) -> Term:
        """Return the condition under which an object runs in the engine's present step."""
        phase = runner.phase
        return self.program.named(self._timeline.gate(Term("index"), phase, runner.clock, skipped))

    def present(self, array: Any, runner: Any) -> Term:
        """Return the value of an array, as a receptor for the object `runner` sees it."""
        if clock_of(array):
            phase = runner.phase
            return self.program.named(self._timeline.time(array, Term("index"), phase))
        is_whole = np.dtype(array.dtype).kind in "biu"
        if array in self._changing:
            return variable(self._held(array), is_whole=is_whole)
        if array.name == "i":
            return Term("i", is_whole=True)
        self.fixed.add(array)
        return self._parameter(f"{array.name}_", array.get_value())

    def linked(self, task: Task, name: str) -> Term:
        """Return a variable of other neurons, as it was at the end of the engine's last step."""
        code = task.codeobj
        array, index = code.variables[name], code.indices[name]
        indexer = index if index in (ALL, task.end, "_sub_idx") else code.variables[index]
        if (key := (array, indexer)) in self._helpers:
            return self._helpers[key]
        if isinstance(indexer, str):
            sources = np.zeros(self.size, np.int64) if index == ALL else np.arange(self.size)
        elif indexer in self._timeline.schedule.written:
            raise refusal(task, f"the index of the linked variable {name} changes", "keep it constant")
        else:
            self.fixed.add(indexer)
            sources = indexer.get_value() % array.size
        if array in self._changing:
            source = self._population_of(array.owner)
            term = self.helper(key)._replace(is_whole=np.dtype(array.dtype).kind in "biu")
            own = np.arange(self.size)
            self.links.append(Link(source.name, source._held(array), sources, self.name, term.text, own))
        else:
            self.fixed.add(array)
            term = self.parameter(array.get_value()[sources])
        self._helpers[key] = term
        return term

    def parameter(self, values: NDArray[Any]) -> Term:
        """Return a parameter with a value for each neuron, which stands for none of the group's arrays."""
        return self._parameter(f"given{len(self._params)}", values)

    def helper(self, purpose: object) -> Term:
        """Return a variable of the engine that stands for none of Brian's."""
        if purpose not in self._helpers:
            self._helpers[purpose] = self.program.declare(f"helper{len(self._helpers)}")
        return self._helpers[purpose]

    def ordered_by(self) -> str | None:
        """Return that of a synapse model which begins here, if the neurons' order is not Brian's.

        Call it once all given spikes are known, and before `add_to`.
        """
        return f"{self.show('turn', _PROMPTED).text}_pre" if self.given_spikes.are_mixed else None

    def show(self, purpose: object, value: Term) -> Term:
        """Return a helper that holds a value after each step."""
        self._values[self.helper(purpose).text] = value
        return self.helper(purpose)

    def add_receptor(self, statements: str, *, is_ordered: bool = False) -> str:
        """Add one that acts after those so far, and return its name."""
        name = f"input{len(self._receptors) + 1:04}"
        self._receptors[name] = self.program.with_streams(statements)
        self._ordered_receptors += [name] * is_ordered
        return name

    def run(self, task: Task) -> None:
        """Add statements, such as those of a state updater or a reset."""
        code = task.codeobj
        condition = gate = self.gate(task)
        if code.template == "reset":
            condition = self.program.named(form("{} and {}", gate, self._flag(task.event)))
        elif task.follows:
            arrived = self.helper(task.follows)
            condition = self.program.named(form("{} and {} != 0", gate, arrived))
            self._values[arrived.text] = choice(gate, number(0), arrived)
        before = dict(self._values)
        temporaries, additions = self._statements(task)
        for array in (code.variables[it] for it in code.written if not code.is_linked(it, self.group)):
            if array.scalar and code.template == "reset":
                raise refusal(task, f"a reset changes the shared variable {array.name}", "make it not shared")
            name, where = self._held(array), None if array.scalar else _within(task.group)
            old = before.get(name) or self._before(array, task)
            self._values[name] = self.program.named(choice(both(condition, where), self._values[name], old))
        if code.template == "summed_variable":
            sent = self.helper((task, task.target_varname)).text
            self._values[sent] = choice(gate, temporaries["_synaptic_var"], Term(f"previous({sent})"))
        for place, value in additions.items():
            amount = self.helper((task, place))
            self._values[amount.text] = choice(condition, value, number(0))
            self._fires = form("{} or {} != 0", self._fires or 0, amount)

    def gather(self, task: Task, synapses: Population, neurons: NDArray[np.int32]) -> None:
        """Sum what unfolded synapses have worked out. `neurons` has the one for which each has done so."""
        sent, total = synapses.helper((task.follows, task.variable)), self.helper(task)
        self.links.append(
            Link(synapses.name, sent.text, np.arange(synapses.size), self.name, total.text, neurons)
        )
        self.take_sum(task)

    def take_sum(self, task: Task) -> None:
        """Give a variable the sum that projections put into the task's `helper`."""
        array = task.codeobj.variables[task.variable]
        total, old = as_type(array.dtype, self.helper(task), self.program), self._value(array, task)
        condition = both(self.gate(task), _within(task.target))
        self._values[self._held(array)] = self.program.named(choice(condition, total, old))

    def test_threshold(self, runner: Any) -> None:
        """Add the condition of an event. If that is the spike, the neuron fires."""
        gate, holds = self.gate(runner), self._statements(runner)[0]["_cond"]
        happens = self.program.named(form("{} and {}", gate, holds, is_whole=True))
        flag = self._held(self.group.variables[f"_{runner.event}space"])
        schedule = self._timeline.schedule
        # An event has to be remembered until the group's next tick, unless that is the next step.
        is_kept = schedule.stride * schedule.period(runner.clock) > 1
        self._values[flag] = choice(gate, holds, self._flag(runner.event)) if is_kept else happens
        if runner.event == "spike":
            self._fire_if(variable(flag), runner)
        if runner.template_kwds["_uses_refractory"]:
            time = self.present(self.group.variables["t"], runner)
            for name, value in ("not_refractory", number(0)), ("lastspike", time):
                array = self.group.variables[name]
                old = self._value(array, runner)
                self._values[self._held(array)] = self.program.named(choice(happens, value, old))

    def relay(self, task: Task) -> None:
        """Have each neuron fire when the one that it stands for has had an event."""
        source, own = self._population_of(task.group), np.arange(self.size)
        happened, flag = self.helper(task), source._held(source.group.variables[f"_{task.event}space"])
        self.links.append(Link(source.name, flag, own, self.name, happened.text, own))
        self._fire_if(happened, task)

    def probe(self, monitor: Any, names: list[str], neurons: Indices) -> dict[str, Probe]:
        """Record these of a monitor's variables where it stands in the schedule."""
        temporaries, _ = self._statements(monitor)
        seen = {name: temporaries[f"_to_record_{name}"] for name in names}
        for name in (it for it in names if not monitor.codeobj.is_array(f"_source_{it}")):
            # A subexpression may be NaN where nobody looks, and a variable must not.
            is_wanted = self.parameter(np.isin(np.arange(self.size), neurons))
            happened = self._flag(monitor.event) if monitor.codeobj.template == "spikemonitor" else None
            seen[name] = choice(both(is_wanted, happened), seen[name], number(0))
        return {name: self._probe(monitor, name, it, neurons) for name, it in seen.items()}

    def probe_event(self, monitor: Any, neurons: Indices) -> Probe:
        """Record in each step whether the event of a monitor has happened."""
        return self._probe(monitor, f"had_{monitor.event}", self._flag(monitor.event), neurons)

    def add_to(self, model: Model) -> None:
        """Add the population."""
        indices, neurons = self.given_spikes.indices, self.given_spikes.neurons
        if len(indices) and self._is_passive():
            times = trains(indices, neurons, self.size, model.dt)
            model.add_spike_source(self.name, times, record_spikes=self.keeps_spikes)
            return
        receptors = dict(self._receptors)
        conditions = [self._fires.text] if self._fires else []
        if len(indices):
            conditions.append(f"{self.program.declare(_PROMPTED.text).text} != 0")
            receptors["prompt"] = "prompted += weight"
        if not self.state:
            self.program.declare("unused")
        update = self.program.assignments(self._values)
        initial = {name: self.values_of(array) for array, name in self.state.items()}
        if (is_first := indices == 0).any():
            initial[_PROMPTED.text] = np.bincount(
                neurons[is_first], self.given_spikes.turns[is_first], self.size
            )
        huge = [name for name, it in initial.items() if unit_for(it) != 1]
        setting = [f"{it} = {self.parameter(np.atleast_1d(initial.pop(it))).text}" for it in huge]
        first_rows = {
            it: Sampled(self.program.params[it].values[:1], interval=1) for it in self.program.tables.values()
        }
        neuron_model = _ExactNeuronModel(
            f"{self.name}_model",
            "\n".join(self.program.equations),
            params=(self.program.params | first_rows) or None,
            threshold=" or ".join(conditions) or None,
            reset="prompted = 0" if len(indices) else None,
            receptors=receptors or None,
            ordered_receptors=self._ordered_receptors or None,
            keeps_tiny_values=True,
            update="\n".join(update) or None,
            initial="\n".join(setting) or None,
        )
        population = model.add_population(
            self.name, self.size, neuron_model, self._params, initial=initial, record_spikes=self.keeps_spikes
        )
        for probe in self._probes:
            population[probe.neurons].record(probe.name, interval=probe.interval * model.dt)

    def add_sources_to(self, model: Model) -> None:
        """Add its links, and the source that prompts its given spikes, once the model has all populations."""
        for link in self.links:
            link.add_to(model)
        given = self.given_spikes
        # Those of the first step are in the initial state.
        if (is_later := given.indices > 0).any() and not self._is_passive():
            # There is a source for each neuron and turn.
            used, sources = np.unique(
                (given.turns * self.size + given.neurons)[is_later], return_inverse=True
            )
            times = trains(given.indices[is_later] - 1, sources, len(used), model.dt)
            source = model.add_spike_source(f"{self.name} prompts", times, record_spikes=False)
            turns, prompted = np.divmod(used, self.size)
            pairs = FromArrays(np.arange(len(used)), prompted)
            model.connect(
                source, self.name, pairs, weight=turns.astype(np.float64), delay=model.dt, receptor="prompt"
            )

    def whole_tables(self) -> dict[str, Sampled]:
        """Return its tables by their paths in the model.

        Each addition to a model checks them again. So `add_to` gives only their first rows, and these come
        last.
        """
        names = self.program.tables.values()
        return {f"neuron_models.{self.name}_model.params.{it}": self.program.params[it] for it in names}

    def values_of(self, array: Any) -> Any:
        """Return what the engine's variable for an array has to hold: one number, or one for each neuron."""
        values = array.get_value()
        if _is_event_space(array):
            values = np.isin(np.arange(self.size), values[: values[-1]]) if values[-1] else np.zeros(1)
        self._check_bits(values)
        if not np.isfinite(values).all():
            problem = f"{array.name} is infinite or NaN, which Ranvier takes for a failure"
            raise refusal(
                self.group, problem, "give it a finite value, such as -1e4*second for a time long ago"
            )
        return float(values[0]) if (values == values[0]).all() else values.astype(np.float64)

    def put(self, array: Any, values: NDArray[np.float64]) -> None:
        """Give an array the values of the engine's variable for it."""
        held = array.get_value()
        if _is_event_space(array):
            neurons = np.flatnonzero(values)
            held[: len(neurons)], held[-1] = neurons, len(neurons)
        else:
            held[:] = values[: len(held)]

    def _is_passive(self) -> bool:
        """Tell whether it does nothing but fire any given spikes."""
        return not (self._values or self._receptors or self._fires)

    def _fire_if(self, flag: Term, task: Task) -> None:
        may_fire = self._timeline.gate(Term("index"), self._timeline.schedule.fire_phase, task.clock)
        self._fires = form("{} and {} != 0", may_fire, flag)

    def _check_bits(self, values: NDArray[Any]) -> None:
        if lose_bits(values):
            raise refusal(self.group, "an integer has more than 53 bits", "make it a float, or smaller")

    def _parameter(self, name: str, values: NDArray[Any]) -> Term:
        self._check_bits(values)
        if (values == values[0]).all():
            return number(values[0])
        # A model takes only finite values.
        if (is_infinite := np.isinf(values)).any():
            sign = self._parameter(f"sign_of_{name}", np.sign(values) * is_infinite)
            return choice(
                sign, form("{} * inf", sign), self._parameter(name, np.where(is_infinite, 0, values))
            )
        if (unit := unit_for(values)) != 1:
            return form("{} * {}", self._parameter(name, values / unit), unit)
        self.program.params[name], self._params[name] = 0, values.astype(np.float64)
        return Term(name, is_whole=values.dtype.kind in "biu")

    def _statements(self, runner: Task) -> tuple[dict[str, Term], dict[int, Term]]:
        """Apply a task's statements, whether or not it runs in this step.

        Returns:
            Its temporaries, and what unfolded synapses add to their neurons, by the place of the statement.
        """
        code, additions, first = runner.codeobj, dict[int, Term](), dict(self._values)

        def read(name: str) -> Term:
            if code.is_linked(name, self.group):
                return self.linked(runner, name)
            if runner.runner.codeobj.is_loaded_once(name):
                return first.get(self.state.get(code.variables[name], "")) or self._before(
                    code.variables[name], runner
                )
            return self._value(code.variables[name], runner)

        translator = Translator(runner, self._timeline, self.program, read)
        for place, statement in enumerate(code.statements):
            if code.is_array(name := statement.var) and code.is_linked(name, self.group):
                additions[place] = form(f"0 {statement.op[0]} {{}}", translator.right_side(statement))
                continue
            value = self.program.named(translator.assigned_by(statement), is_shared=statement.scalar)
            if not code.is_array(statement.var):
                translator.temporaries[statement.var] = value
                continue
            array = code.variables[statement.var]
            if (condition := code.condition_of(statement.var)) is not None:
                old = self._value(array, runner)
                value = self.program.named(choice(self._value(condition, runner), value, old))
            self._values[self._held(array)] = value
        return translator.temporaries, additions

    def _value(self, array: Any, runner: Any) -> Term:
        return self._values.get(self.state.get(array, "")) or self._before(array, runner)

    def _before(self, array: Any, runner: Any) -> Term:
        """Return an array's value before the update. `previous` spares the update an order of assignments."""
        present = self.present(array, runner)
        if array not in self.state or array in self.receiving:
            return present
        return Term(f"previous({present.text})", is_whole=present.is_whole)

    def _flag(self, event: str) -> Term:
        name = self._held(self.group.variables[f"_{event}space"])
        return self._values.get(name) or Term(f"previous({name})", is_whole=True)

    def _held(self, array: Any) -> str:
        if array not in self.state:
            if np.dtype(array.dtype) == np.float32:
                problem = f"{array.name} has single precision, and Ranvier computes in double"
                raise refusal(
                    self.group, problem, "leave its dtype, and core.default_float_dtype, at float64"
                )
            # The underscore keeps Brian's names apart from those that mean something to the engine.
            self.state[array] = f"had{array.name}" if _is_event_space(array) else f"{array.name}_"
            self.program.declare(self.state[array], is_shared=array.scalar)
        return self.state[array]

    def _probe(self, monitor: Any, subject: str, value: Term, neurons: Indices) -> Probe:
        schedule, name = self._timeline.schedule, f"{subject}_in_{name_in_model(monitor)}"
        self.program.declare(name)
        self._values[name] = choice(self.gate(monitor), value, Term(f"previous({name})"))
        self._probes.append(Probe(name, neurons, schedule.stride * schedule.period(monitor.clock)))
        return self._probes[-1]


def _within(group: Any) -> Term | None:
    """Return the condition that a neuron belongs to a subgroup, or `None` for a whole group."""
    return form("i >= {} and i < {}", group.start, group.stop) if isinstance(group, Subgroup) else None


def _is_event_space(array: Any) -> bool:
    """Tell whether an array lists the neurons that have had an event, with their number at its end."""
    return bool(array.name.startswith("_") and array.name.endswith("space"))
