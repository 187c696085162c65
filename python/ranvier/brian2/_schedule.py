"""How Brian's steps map onto those of the engine.

A step of Brian solves the equations, tests the thresholds, delivers spikes, and resets. A spike may be
delivered in the step in which it was fired. A step of the engine takes its input first and fires last, and a
spike arrives in the next step at the earliest. So Brian's step is cut into *phases*, just before the spikes
are delivered, and each phase belongs to another step of the engine:

    Brian    | solve, threshold ; deliver, reset | solve, threshold ; deliver, reset |
    engine   |                  |                                   |                   |

One step of the engine does the second phase of one step of Brian and the first phase of the next. A delay of
d steps becomes one of d + 1, which makes a delay of 0 exact.

The engine's state is then never that between two steps of Brian, which a `network_operation` has to see. So
with one of those, the step is also cut wherever the script wants to act, and each phase gets a step of the
engine to itself. The number of the engine's steps for each of Brian's is the *stride*.

Two more things take a stride of 2. A monitor of synapses must not see the events of two of Brian's steps in
one of the engine's. And synapses that learn see their target's variables a step late, so if they read one, an
idle phase comes between the threshold and firing.
"""

from __future__ import annotations

import math
from collections.abc import Iterator
from dataclasses import dataclass
from fractions import Fraction
from typing import Any, NamedTuple

import numpy as np
from brian2 import BrianObject, StateMonitor, Synapses
from brian2.synapses.synapses import SynapticPathway

from ranvier.brian2._code import Code, clock_of
from ranvier.brian2._errors import refusal
from ranvier.brian2._terms import Term, both, form, number

# The clocks must all tick on a grid that is at most so many times finer than the fastest of them.
_MOST_SUBDIVISIONS = 20

# For fewer samples than this, a monitor of synapses pauses the run, and reads them all.
_FEWEST_TRACED = 10


class Position(NamedTuple):
    """A moment of a run: before this phase of this step of Brian."""

    step: int
    phase: int


class Schedule:
    """The active objects of a network, in Brian's order, each with its phase.

    Attributes:
        dt: The longest step, in seconds, of which that of each clock is a multiple. Steps count in this.
        first: The first step of the run.
        end: The first that is not a part of it.
        simulated: The objects whose code the engine runs.
        scripted: Those that run in the script's process, such as a `network_operation`.
        traced: The monitors of synapses whose samples the engine takes.
        pathways: Those among the `simulated` that deliver spikes.
        firing: Those that fire them.
        written: The arrays that the engine changes.
        fire_phase: The phase that ends with firing. The next begins with the delivery of spikes.
    """

    def __init__(self, objects: list[Any], start_s: float, end_s: float) -> None:
        self.clocks = {it.clock.name: it.clock for it in objects}
        self.dt = _common_step(objects)
        self.first, self.end = self._step_at(start_s), self._step_at(end_s)
        active = [it for it in objects if it.active and (_is_scripted(it) or _has_code(it))]
        self.scripted = [it for it in active if _is_scripted(it)]
        if all(self._can_be_traced(it, active) for it in self.scripted):
            self.traced, self.scripted = self.scripted, []
        else:
            self.traced = []
        self.simulated = [it for it in active if not _is_scripted(it)]
        self.pathways = [it for it in self.simulated if isinstance(it, SynapticPathway)]
        self.firing = [it for it in self.simulated if _fires(it)]
        self.written = {it.codeobj.variables[name] for it in self.simulated for name in it.codeobj.written}
        for it in self.firing:
            if it.codeobj.template == "threshold" and it.template_kwds["_uses_refractory"]:
                self.written |= {it.group.variables[name] for name in ("lastspike", "not_refractory")}

        learning = [it for it in self.pathways if self.learns(it)]
        are_targets_read = any(self._reads_neurons(it) for it in learning)
        self._phases: dict[str, int] = {}
        self.phases = self._cut(active, learns=bool(learning), are_targets_read=are_targets_read)
        if self.scripted:
            self.stride = self.phases
        else:
            self.stride = 2 if are_targets_read or (self.traced and learning) else 1
        if self.pathways:
            self.fire_phase = self.phase(self.pathways[0]) - 1
        else:
            self.fire_phase = self.phase(self.firing[0]) if self.firing else 0
        is_interrupted = are_targets_read and self.fire_phase in map(self.phase, self.scripted)
        for it in self.firing:
            if is_interrupted or self.phase(it) != self.fire_phase - are_targets_read:
                problem = "spikes have to be fired just before they are delivered"
                fix = "keep Brian's default schedule, and put no network_operation between the two"
                raise refusal(it, problem, fix)

    def learns(self, pathway: Any) -> bool:
        """Tell whether a pathway uses a variable of its synapses that the engine changes."""
        return any(it.owner.name == pathway.synapses.name for it in pathway.codeobj.used & self.written)

    def phase(self, it: Any) -> int:
        """Return the phase in which an object runs. A scripted one runs just before that phase."""
        return self._phases[it.name]

    def period(self, clock: Any) -> int:
        """Return the number of steps between the ticks of a clock."""
        return round(float(clock.dt_) / self.dt)

    def pauses(self) -> Iterator[tuple[Position, Any]]:
        """Yield each scripted object at each position at which it runs."""
        first, periods = self.first, [self.period(it.clock) for it in self.scripted]
        while periods and (step := min(-(-first // it) * it for it in periods)) < self.end:
            for it, period in zip(self.scripted, periods, strict=True):
                if step % period == 0:
                    yield Position(step, self.phase(it)), it
            first = step + 1

    def _step_at(self, seconds: float) -> int:
        """Return the first step that begins no earlier than a time, with Brian's tolerance."""
        nearest = round(seconds / self.dt)
        return nearest if abs(nearest - seconds / self.dt) <= 1e-4 else math.ceil(seconds / self.dt)

    def _can_be_traced(self, it: Any, active: list[Any]) -> bool:
        """Tell whether an object is a monitor of synapses whose samples the engine had better take."""
        place = [other.name for other in active].index(it.name)
        is_later = [nth > place for nth, other in enumerate(active) if isinstance(other, SynapticPathway)]
        return (
            isinstance(it, StateMonitor)
            and (all(is_later) or not any(is_later))
            and self.end - self.first >= _FEWEST_TRACED * self.period(it.clock)
            and all(
                it.source.variables[name] in it.source._registered_variables for name in it.record_variables
            )
        )

    def _reads_neurons(self, pathway: Any) -> bool:
        """Tell whether a pathway reads a variable of a neuron that the engine changes."""
        code = pathway.codeobj
        return any(code.variables[it] in self.written and code.indices[it] != "_idx" for it in code.read)

    def _cut(self, active: list[Any], *, learns: bool, are_targets_read: bool) -> int:
        """Give each object its phase, and return the number of phases."""
        phase, has_work, delivery = 0, False, None

        def after_this() -> int:
            # Learning from a target's spike takes one more step of the engine than its delivery.
            return phase + has_work + (has_work and learns and phase == delivery)

        for it in active:
            if self.scripted and _is_scripted(it):
                phase, has_work = after_this(), False
            elif not isinstance(it, SynapticPathway):
                has_work = True
            elif delivery is None:
                phase = delivery = max(phase + has_work, 1) + are_targets_read
                has_work = True
            elif phase != delivery:
                problem = "a network_operation or a monitor of synapses runs between other synapses and these"
                raise refusal(it, problem, 'run it with when="before_synapses" or "after_synapses"')
            self._phases[it.name] = phase
        return max(after_this(), 1)


@dataclass(frozen=True)
class Timeline:
    """The steps of the engine for a stretch of Brian's. Each has an *index*, from 0.

    Attributes:
        begin: Where the stretch begins.
        end: The first of Brian's steps that is not taken.
        lead: The steps of the engine before `begin`. In them the neurons only fire again the spikes that an
            earlier run has left on their way.
    """

    schedule: Schedule
    begin: Position
    end: int
    lead: int

    @property
    def dt_ms(self) -> float:
        """The length of the engine's step."""
        return as_ms(self.schedule.dt) / self.schedule.stride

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


def _is_scripted(it: Any) -> bool:
    if isinstance(it, StateMonitor):
        return isinstance(it.source, Synapses)
    if _has_code(it):
        return it.codeobj.template == "stateupdate" and isinstance(it.group, Synapses)
    return type(it).run is not BrianObject.run


def _has_code(it: Any) -> bool:
    return isinstance(vars(it).get("codeobj"), Code)


def _fires(it: Any) -> bool:
    template = it.codeobj.template
    return bool(template == "spikegenerator" or (template == "threshold" and it.event == "spike"))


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
