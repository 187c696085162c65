"""How Brian's steps map onto those of the engine.

A step of Brian solves the equations, tests the thresholds, delivers spikes, and resets. A spike may be
delivered in the step in which it was fired. A step of the engine takes its input first and fires last, and a
spike arrives in the next step at the earliest. So Brian's step is cut into *phases*, just before the spikes
are delivered, and each phase belongs to another step of the engine:

    Brian    | solve, threshold ; deliver, reset | solve, threshold ; deliver, reset |
    engine   |                  |                                   |                   |

One step of the engine does the second phase of one step of Brian and the first phase of the next. A delay of
d steps becomes one of d + 1, which makes a delay of 0 exact.

Some networks need further cuts, and then more than one step of the engine for each of Brian's. That number is
the *stride*. A `network_operation` has to see the state between two steps of Brian, for example, and a value
takes a step of the engine to get from one population to another. `_phases.py` works out where to cut.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from fractions import Fraction
from typing import Any, NamedTuple, Protocol

import numpy as np
from brian2 import Synapses, get_logger
from brian2.synapses.synapses import SynapticPathway

from ranvier.brian2._code import SOURCE, clock_of, whole_group
from ranvier.brian2._errors import NotSupportedError, refusal
from ranvier.brian2._phases import OrderError, assign_phases, changed_by_threshold, is_periodic
from ranvier.brian2._streams import assign_streams
from ranvier.brian2._tasks import (
    DELIVERIES,
    Kind,
    Relay,
    Task,
    firing_group,
    has_code,
    is_scripted,
    synapses_of,
    tasks_of,
)
from ranvier.brian2._terms import Term, both, form, number
from ranvier.brian2._unfolding import end_of, reasons_to_unfold

# The clocks must all tick on a grid that is at most so many times finer than the fastest of them.
_MOST_SUBDIVISIONS = 20


class Position(NamedTuple):
    """A moment of a run: before this phase of this step of Brian."""

    step: int
    phase: int


class _Wiring(Protocol):
    @property
    def is_empty(self) -> bool:
        """Whether there are no synapses."""

    def delays(self, pathway: Any) -> Any:
        """Return the delays in Brian's steps."""


class Schedule:
    """The tasks of a network's active objects, in Brian's order, each with its phase.

    Args:
        wiring_of: Gives the wiring of a `Synapses` object.

    Attributes:
        pathways: All of the network's, also those that are not active.
        dt: The longest step, in seconds, of which that of each clock is a multiple. Steps count in this.
        first: The first step of the run.
        end: The first that is not a part of it.
        written: The arrays that the objects' code changes, other than those of synapses by the script.
        unfolded: The names of the `Synapses` objects that are simulated as a population.
        prompt: The names of those that take their spikes at once. `_learning.py` explains those.
        scripted: The tasks that run in the script's process, such as a `network_operation`.
        phases: Over how many steps of the engine one of Brian's is spread.
        stride: How many lie between the beginnings of two of Brian's.
        fire_phase: The phase that ends with firing.
        delivery_phase: The one that begins with the delivery of spikes, in the engine's next step.
    """

    def __init__(
        self, objects: list[Any], start_s: float, end_s: float, wiring_of: Callable[[Any, Schedule], _Wiring]
    ) -> None:
        self.clocks = {it.clock.name: it.clock for it in objects}
        self.pathways = [it for it in objects if isinstance(it, SynapticPathway)]
        self.dt = _common_step(objects)
        self.first, self.end = self._step_at(start_s), self._step_at(end_s)
        active = [it for it in objects if it.active and (is_scripted(it) or has_code(it))]
        self.written = {
            array
            for it in filter(has_code, active)
            for array in changed_by(it)
            if not (is_scripted(it) and isinstance(array.owner, Synapses))
        }
        self.unfolded: set[str] = set()
        of_synapses = ((it, synapses_of(it)) for it in active if not is_scripted(it))
        self._empty = {
            it.name for it, own in of_synapses if own is not None and wiring_of(own, self).is_empty
        }

        def delays(pathway: Any) -> Any:
            return wiring_of(pathway.synapses, self).delays(pathway)

        for synapses, reason in reasons_to_unfold(self._tasks_of(active), self.written, delays):
            self._unfold(synapses, reason)
        while True:
            self.tasks = self._tasks_of(active)
            self.scripted = self.of_kind(Kind.SCRIPTED)
            delivers_first = self._delivers_first()
            _check_events(
                [it for it in self.tasks if not (delivers_first and it.codeobj.template == "synapses")]
            )
            self.prompt = {it.host.name for it in self.of_kind(Kind.SUM) if self._can_be_prompt(it.host)}
            for task in (it for it in self.of_kind(Kind.TRACE) if it.host.name in self.prompt):
                task.kind = Kind.PROBE
            try:
                phases = assign_phases(self.tasks, self.written, self.prompt, delivers_first=delivers_first)
                self.phases, self.stride, self.fire_phase, self.delivery_phase = phases
                break
            except OrderError as error:
                learning = [it for it in (error.later, error.earlier) if it.kind is Kind.LEARNING]
                if not learning:
                    raise _out_of_order(error) from None
                reason = f"{error.later.name} has to come after {error.earlier.name}"
                self._unfold(learning[0].host, reason)
        assign_streams(self.tasks)
        for task in (it for it in self.scripted if it.codeobj and it.codeobj.needs_numpy):
            _note(task, "it needs NumPy for a function, so the run pauses at each of its ticks")

    def of_kind(self, *kinds: Kind) -> list[Task]:
        """Return the tasks of some kinds."""
        return [it for it in self.tasks if it.kind in kinds]

    def in_engines_order(self, *kinds: Kind) -> list[Task]:
        """The same in the order of a step of the engine, which begins with what is left of earlier steps."""
        return sorted(self.of_kind(*kinds), key=lambda it: -it.phase)

    def is_periodic(self, task: Task) -> bool:
        """Tell whether a pass over synapses comes at the end of a step, and only at its ticks."""
        return is_periodic(task, self.written, self.prompt)

    def period(self, clock: Any) -> int:
        """Return the number of steps between the ticks of a clock."""
        return round(float(clock.dt_) / self.dt)

    def pauses(self) -> Iterator[tuple[Position, Any]]:
        """Yield each scripted object at each position at which it runs."""
        first, periods = self.first, [self.period(it.clock) for it in self.scripted]
        while periods and (step := min(-(-first // it) * it for it in periods)) < self.end:
            for it, period in zip(self.scripted, periods, strict=True):
                if step % period == 0:
                    yield Position(step, it.phase), it
            first = step + 1

    def _step_at(self, seconds: float) -> int:
        """Return the first step that begins no earlier than a time, with Brian's tolerance."""
        nearest = round(seconds / self.dt)
        return nearest if abs(nearest - seconds / self.dt) <= 1e-4 else math.ceil(seconds / self.dt)

    def _tasks_of(self, active: list[Any]) -> list[Task]:
        tasks: list[Task] = []
        for it in active:
            if is_scripted(it):
                tasks.append(Task(it, Kind.SCRIPTED, codeobj=vars(it).get("codeobj")))
                continue
            synapses = synapses_of(it)
            own = tasks_of(
                it, self.written, is_unfolded=synapses is not None and synapses.name in self.unfolded
            )
            is_empty = it.name in self._empty
            tasks += [its for its in own if not is_empty or its.kind in (Kind.SUM, Kind.TRACE, Kind.PROBE)]
        heard = {firing_group(it).name for it in tasks if it.kind in DELIVERIES}
        tasks = [it for it in tasks if not isinstance(it.host, Relay) or it.host.name in heard]
        for task in (it for it in tasks if it.kind is Kind.PROBE):
            # To see a few sources, a pass would have the values of all sent in each step.
            code = task.codeobj
            if {end_of(task, it) for it in code.read if code.variables[it] in self.written} & {None, SOURCE}:
                task.kind = Kind.SCRIPTED
        return tasks

    def _delivers_first(self) -> bool:
        """Tell whether all spikes are delivered in the step after the one that fires them, as in NEST."""
        kinds = [it.kind is Kind.FIRING for it in self.of_kind(Kind.FIRING, *DELIVERIES)]
        is_even = all(self.period(it.clock) == 1 for it in self.of_kind(Kind.FIRING))
        return len(set(kinds)) == 2 and kinds == sorted(kinds) and is_even and not self.scripted

    def _can_be_prompt(self, synapses: Any) -> bool:
        events = [it.codeobj for it in self.of_kind(Kind.LEARNING) if it.host.name == synapses.name]
        is_apart = all(it.owner.name == synapses.name for code in events for it in code.used & self.written)
        return not events or (is_apart and not self.scripted)

    def _unfold(self, synapses: Any, reason: str) -> None:
        if synapses.name not in self.unfolded and len(synapses):
            self.unfolded.add(synapses.name)
            _note(synapses, f"{reason}, so each of its synapses takes a neuron's time in every step")


@dataclass(frozen=True)
class Timeline:
    """The steps of the engine for a stretch of Brian's. Each has an *index*, from 0.

    Attributes:
        begin: Where the stretch begins.
        end: The first of Brian's steps that is not taken.
        lead: The steps of the engine before `begin`. In them the neurons only fire again the spikes that an
            earlier run has left on their way.
        noise_begin: From where the random numbers are counted: the run's beginning, or a later `seed`.
    """

    schedule: Schedule
    begin: Position
    end: int
    lead: int
    noise_begin: Position

    @property
    def dt_ms(self) -> float:
        """The length of the engine's step."""
        return as_ms(self.schedule.dt) / self.schedule.stride

    @property
    def origin_ms(self) -> float:
        """What has to be added to the time of a spike in the store, to get Brian's."""
        return -float(self.index(0, self.schedule.fire_phase) + 1) * self.dt_ms

    def index(self, step: Any, phase: int) -> Any:
        """Return the index of the engine's step that does a phase of some of Brian's steps."""
        return (step - self.begin.step) * self.schedule.stride + phase - self.begin.phase + self.lead

    def steps_to(self, position: Position) -> int:
        """Return how many steps the engine must have taken to be at a position."""
        if self.schedule.scripted:
            return int(self.index(*position))
        return int(self.index(position.step - 1, self.schedule.phases))

    def first(self, phase: int) -> int:
        """Return the first of Brian's steps of which this phase belongs to the stretch."""
        return self.begin.step + (phase < self.begin.phase)

    def reached(self, taken: int, phase: int) -> int:
        """Return the first of Brian's steps whose phase is still to come, after so many of the engine's."""
        step: int = -((self.index(0, phase) - taken) // self.schedule.stride)
        return min(max(step, self.first(phase)), self.end)

    def gate(self, index: Term, phase: int, clock: Any, skipped: int = 0) -> Term:
        """Return the condition under which the engine's step with an `index` does a phase for a clock.

        It does not hold for the first `skipped` of Brian's steps.
        """
        low, high = self.index(self.first(phase) + skipped, phase), self.index(self.end, phase)
        every = self.schedule.stride * self.schedule.period(clock)
        since = form("{} - {}", index, self.index(0, phase))
        condition = both(
            form("{} >= {}", index, low) if low else None,
            form("{} < {}", index, high),
            form("floor({} / {}) * {} == {}", since, every, every, since) if every > 1 else None,
        )
        assert condition
        return condition

    def ticks(self, phase: int, clock: Any) -> tuple[int, int]:
        """Return the index of a phase at a clock's first tick since `noise_begin`, and that tick's length."""
        period, first = self.schedule.period(clock), self.noise_begin.step + (phase < self.noise_begin.phase)
        return int(self.index(-(-first // period) * period, phase)), self.schedule.stride * period

    def time(self, variable: Any, index: Term, phase: int) -> Term:
        """Return a clock's `t`, `dt` or `timestep` in such a step. It has the bits that it has in Brian."""
        clock = clock_of(variable)
        if variable.name == "dt" or clock.name not in self.schedule.clocks:
            return number(variable.get_value()[0])
        ticks = form("{} - {}", index, self.index(0, phase), is_whole=True)
        if (every := self.schedule.stride * self.schedule.period(clock)) > 1:
            # Between its ticks, a clock shows the time of the next.
            ticks = form("ceil({} / {})", ticks, every, is_whole=True)
        return ticks if variable.name == "timestep" else form("{} * {}", ticks, clock.dt_)


def as_ms(seconds: float) -> float:
    """Convert a time, without the rounding error that would make 0.1 ms a number of 17 digits."""
    return float(f"{1e3 * seconds:.15g}")


def ticks_between(first: int, end: int, period: int) -> Any:
    """Return the steps from `first` and before `end` at which a clock with this period ticks."""
    return np.arange(-(-first // period) * period, end, period)


def changed_by(it: Any) -> list[Any]:
    """Return the arrays that the code of an object or of a task changes."""
    code = it.codeobj
    arrays = [code.variables[name] for name in code.written]
    arrays += changed_by_threshold(it) if code.template == "threshold" else []
    return arrays + ([it.target_var] if code.template == "summed_variable" else [])


def _check_events(tasks: list[Task]) -> None:
    """Refuse a task that comes before the threshold or the generator whose events it needs."""
    later: set[tuple[str, str]] = set()
    for task in reversed(tasks):
        if task.kind in (Kind.THRESHOLD, Kind.FIRING):
            later.add((task.host.name, getattr(task.runner, "event", "spike")))
        elif task.codeobj and task.codeobj.template in ("reset", "spikemonitor", "ratemonitor", "synapses"):
            group = whole_group(task.group if task.codeobj.template == "reset" else task.source)
            if (group.name, getattr(task.runner, "event", "spike")) in later:
                fix = "make it later; only a network with one clock and no pauses can have all synapses first"
                raise refusal(task, "it runs before the threshold whose events it needs", fix)


def _out_of_order(error: OrderError) -> NotSupportedError:
    earlier, later = error.earlier, error.later
    if error.array is None:
        place = "other synapses" if later.kind in DELIVERIES else "other thresholds"
        problem = f"the run would have to pause for {earlier.name} between {place} and {later.name}"
    else:
        problem = f"it runs between other synapses and {later.name}, with which it shares {error.array.name}"
    return refusal(earlier, problem, 'run it with when="start" or "after_synapses"')


def _note(culprit: Any, text: str) -> None:
    get_logger("brian2.devices.ranvier").info(f"{culprit.name} is slow: {text}.", once=True)


def _common_step(objects: list[Any]) -> float:
    shortest, subdivisions = float(min(it.clock.dt_ for it in objects)), 1
    for it in objects:
        ratio = float(it.clock.dt_) / shortest
        fraction = Fraction(ratio).limit_denominator(_MOST_SUBDIVISIONS)
        subdivisions = math.lcm(subdivisions, fraction.denominator)
        if abs(fraction / ratio - 1) > 1e-12 or subdivisions > _MOST_SUBDIVISIONS:
            problem = f"its dt of {1e3 * it.clock.dt_:g} ms does not fit one of {1e3 * shortest:g} ms"
            raise refusal(it, problem, "make each dt a whole multiple of the shortest")
    return shortest / subdivisions
