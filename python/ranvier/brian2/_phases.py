"""Giving each task the step of the engine in which it runs, so that all see what they see in Brian.

The engine does its work in a fixed order of *stages* within each step. A task of Brian's step n runs in the
engine's step `n * stride + phase`. Wherever two tasks use an array and one of them changes it, Brian's order
has to hold, also from one of its steps to the next. Each such pair bounds the difference of two phases. The
shortest stride for which all bounds can be met is found with the algorithm of Bellman and Ford.

All spikes are fired in one phase, and delivered in the next. So the tasks that concern spikes move together.
Only a static pathway can be *late*: if it has to wait for another task, its synapses get a longer delay.

An addition counts as any other change, since each rounds.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator
from enum import Enum, IntEnum, auto
from itertools import count
from typing import Any, NamedTuple

from ranvier.brian2._code import OWN, SOURCE, TARGET
from ranvier.brian2._tasks import DELIVERIES, Kind, Relay, Task, event_space
from ranvier.brian2._unfolding import end_of


class Stage(IntEnum):
    """The parts of a step of the engine, in their order. Within one, the tasks keep Brian's order."""

    PAUSE = auto()
    STEP_PASS = auto()
    """Synapses read their neurons and are updated, and sums are taken."""
    DRAWING_PASS = auto()
    """The same with random numbers. A sum of that step would draw them anew, so it has to wait."""
    ON_POST = auto()
    ON_PRE = auto()
    RECEPTORS = auto()
    NEURONS = auto()
    END = auto()
    """The neurons fire, and periodic passes run."""
    SAMPLES = auto()
    PROMPT_ON_PRE = auto()
    PROMPT_ON_POST = auto()


class _Use(Enum):
    READ = auto()
    WRITE = auto()


class _Access(NamedTuple):
    """A use of an array, so many `steps` of the engine after the task's phase, or after firing."""

    array: Any
    use: _Use
    steps: int
    stage: Stage


class _Bound(NamedTuple):
    """The phase of `later` is at least `gap` more than that of `earlier`, because of an array."""

    earlier: Task
    later: Task
    gap: int
    array: Any


class OrderError(Exception):
    """Two tasks cannot keep their order. `array` is the one that they share, or `None` for a pause."""

    def __init__(self, earlier: Task, later: Task, array: Any) -> None:
        self.earlier, self.later, self.array = earlier, later, array


class Phases(NamedTuple):
    """How Brian's step is spread over the engine's.

    Attributes:
        number: Over how many.
        stride: How many lie between the beginnings of two of Brian's.
        fire_phase: The phase that ends with firing.
        delivery_phase: The one that begins with the delivery of spikes, in the engine's next step.
    """

    number: int
    stride: int
    fire_phase: int
    delivery_phase: int


def is_periodic(task: Task, written: set[Any], prompt: set[str]) -> bool:
    """Tell whether a pass can wait for its ticks at the end of a step, or else has to begin each step."""
    code = task.codeobj
    reads_source = any(code.variables[it] in written and end_of(task, it) == SOURCE for it in code.read)
    return task.kind is not Kind.SUM and task.host.name not in prompt and not reads_source


def assign_phases(tasks: list[Task], written: set[Any], prompt: set[str], *, delivers_first: bool) -> Phases:
    """Set the phase of each task.

    Args:
        tasks: In Brian's order.
        written: The arrays that change in the course of the run.
        prompt: The names of the synapses that take their spikes at once. `_learning.py` explains those.
        delivers_first: Whether Brian delivers before the thresholds, and so the spikes of its last step.
    """
    accesses = {it: list(_accesses(it, written, prompt)) for it in tasks}

    def fire_later_by(steps: int) -> tuple[list[_Bound], list[_Bound]]:
        for task in (it for it in tasks if it.kind is Kind.FIRING):
            accesses[task] = [it._replace(steps=steps) for it in accesses[task]]
        return _bounds(accesses, written)

    # No task waits longer than three steps for the one before it.
    within, across = fire_later_by(3 * len(tasks) * delivers_first)
    _find_late_tasks(tasks, within)
    lowest: dict[Task | None, int] = {None: 0}
    for task, own in accesses.items():
        lowest[_mover(task)] = max(lowest.get(_mover(task), 0), *(-it.steps for it in own))

    has_pauses = any(it.kind is Kind.SCRIPTED for it in tasks)
    for stride in count(1):
        within, across = fire_later_by(stride) if delivers_first else (within, across)
        bounds = within if has_pauses else within + [it._replace(gap=it.gap - stride) for it in across]
        if phases := _least_phases(dict(lowest), bounds):
            break
    assert phases
    number = 1
    for task, own in accesses.items():
        task.phase = phases[_mover(task)] + (task.kind in DELIVERIES)
        last = max(it.steps + (it.stage > Stage.PAUSE) for it in own)
        number = max(number, phases[_mover(task)] + last)
    # A pause has to find one of Brian's steps complete up to there, and the next not begun.
    stride = number if has_pauses else stride
    return Phases(number, stride, phases[None] + stride * delivers_first, phases[None] + 1)


def _mover(task: Task) -> Task | None:
    """Return the task itself, or `None` if it moves with the phase of firing."""
    return None if task.kind in (Kind.FIRING, *DELIVERIES) and not task.is_late else task


def _bounds(accesses: dict[Task, list[_Access]], written: set[Any]) -> tuple[list[_Bound], list[_Bound]]:
    """Return the bounds within a step of Brian, and those from one to the next for a stride of 0."""
    users: dict[Any, list[tuple[Task, _Access]]] = defaultdict(list)
    for task, own in accesses.items():
        # A pause may change anything. So it writes to `None`, which all others read whenever they act.
        for steps, stage in dict.fromkeys((it.steps, it.stage) for it in own):
            use = _Use.WRITE if stage is Stage.PAUSE else _Use.READ
            users[None].append((task, _Access(None, use, steps, stage)))
        for access in (it for it in own if it.array in written or isinstance(it.array, Task)):
            users[access.array].append((task, access))

    def bound(earlier: Task, one: _Access, later: Task, other: _Access) -> _Bound:
        return _Bound(earlier, later, one.steps - other.steps + (one.stage > other.stage), one.array)

    within, across = list[_Bound](), list[_Bound]()
    for own_users in users.values():
        for place, (later, other) in enumerate(own_users):
            for earlier, one in own_users[:place]:
                if one.use is other.use is _Use.READ:
                    continue
                across.append(bound(later, other, earlier, one))
                (across if earlier is later else within).append(bound(earlier, one, later, other))
    return within, across


def _find_late_tasks(tasks: list[Task], within: list[_Bound]) -> None:
    """Mark the static pathways that have to wait, and raise an error if other tasks with spikes have to.

    None can wait for a pause, which has to find either all spikes of a step delivered, or none.
    """
    onto: dict[Task, list[_Bound]] = defaultdict(list)
    for it in within:
        onto[it.later].append(it)
    after_firing: dict[Task | None, int] = {None: 0}
    for task in tasks:
        for earlier, _, gap, array in (it for it in onto[task] if _mover(it.earlier) in after_firing):
            least = after_firing[_mover(earlier)] + gap
            if task.kind in (Kind.FIRING, *DELIVERIES) and least > 0:
                if task.kind is not Kind.STATIC or array is None:
                    raise OrderError(earlier, task, array)
                task.is_late = True
            after_firing[_mover(task)] = max(after_firing.get(_mover(task), least), least)


def _least_phases(phases: dict[Task | None, int], bounds: list[_Bound]) -> dict[Task | None, int] | None:
    """Raise the phases until they meet all bounds. Return `None` if that does not end."""
    gaps: dict[tuple[Task | None, Task | None], int] = {}
    for it in bounds:
        pair = _mover(it.earlier), _mover(it.later)
        gaps[pair] = max(gaps.get(pair, it.gap), it.gap)
    for _ in range(len(phases) + 1):
        before = dict(phases)
        for (earlier, later), gap in gaps.items():
            phases[later] = max(phases[later], phases[earlier] + gap)
        if phases == before:
            return phases
    return None


def _accesses(task: Task, written: set[Any], prompt: set[str]) -> Iterator[_Access]:
    """Yield all that a task uses, and at least one access. A task stands for the values that it hands on."""
    code = task.codeobj
    match task.kind:
        case Kind.SCRIPTED:
            yield _Access(None, _Use.WRITE, 0, Stage.PAUSE)
        case Kind.FIRING:
            stage = Stage.STEP_PASS if isinstance(task.host, Relay) else Stage.END
            yield _Access(event_space(task), _Use.READ, 0, stage)
        case Kind.STATEMENTS | Kind.THRESHOLD | Kind.MONITOR:
            yield from _in_neurons(task, 0, Stage.NEURONS)
        case Kind.STATIC:
            yield from _in_neurons(task, 1, Stage.RECEPTORS)
        case Kind.ARRIVAL:
            yield _Access(task, _Use.WRITE, 1, Stage.RECEPTORS)
        case Kind.ADDITION:
            yield _Access(task.follows, _Use.READ, 0, Stage.STEP_PASS)
            yield from _changing(task, task.variable, 0, Stage.RECEPTORS)
        case Kind.GATHER:
            yield _Access(task.follows, _Use.READ, 0, Stage.STEP_PASS)
            yield from _changing(task, task.variable, 0, Stage.NEURONS)
        case Kind.LEARNING:
            yield from _at_a_spike(task, written, is_prompt=task.host.name in prompt)
        case Kind.PASS | Kind.SUM | Kind.PROBE | Kind.TRACE:
            stage = Stage.DRAWING_PASS if code.draws and task.kind is Kind.PASS else Stage.STEP_PASS
            stage = Stage.END if is_periodic(task, written, prompt) else stage
            stage = Stage.SAMPLES if task.kind is Kind.TRACE else stage
            yield _Access(None, _Use.READ, 0, stage)
            yield from (_Access(code.variables[it], _Use.READ, 0, stage) for it in code.read)
            yield from (_Access(code.variables[it], _Use.WRITE, 0, stage) for it in code.written)
            if task.kind is Kind.SUM:
                yield from _changing(task, task.variable, 0, Stage.NEURONS)


def _in_neurons(task: Task, steps: int, stage: Stage) -> Iterator[_Access]:
    code, group = task.codeobj, task.host
    yield _Access(task, _Use.WRITE, steps, stage)
    if task.follows:
        yield _Access(task.follows, _Use.WRITE, steps, stage)
    for name in code.read:
        is_linked = code.is_linked(name, group, task.end)
        yield _Access(code.variables[name], _Use.READ, steps, Stage.STEP_PASS if is_linked else stage)
    for name in (it for it in code.written if not code.is_linked(it, group, task.end)):
        yield from _changing(task, name, steps, stage)
    if task.kind is Kind.THRESHOLD:
        yield from (_Access(it, _Use.WRITE, steps, stage) for it in changed_by_threshold(task))
    elif code.template in ("reset", "spikemonitor"):
        yield _Access(event_space(task), _Use.READ, steps, stage)


def _at_a_spike(task: Task, written: set[Any], *, is_prompt: bool) -> Iterator[_Access]:
    code, is_pre = task.codeobj, task.prepost == "pre"
    if is_prompt:
        moment = 0, Stage.PROMPT_ON_PRE if is_pre else Stage.PROMPT_ON_POST
        # A weight that is read lags behind, so the run has to go on for that long.
        yield _Access(None, _Use.READ, 2, Stage.END)
    else:
        moment = (1, Stage.ON_PRE) if is_pre else (2, Stage.ON_POST)
    # A synapse sees its target as it was two steps before, and its source as it was when it fired.
    moments = {OWN: moment, TARGET: (moment[0] - 2, Stage.END), SOURCE: (0, Stage.END)}
    yield _Access(None, _Use.READ, *moment)
    for name in (it for it in code.read if code.variables[it] in written):
        yield _Access(code.variables[name], _Use.READ, *moments[end_of(task, name) or OWN])
    for name in code.written:
        if code.indices[name] == OWN:
            yield _Access(code.variables[name], _Use.WRITE, *moment)
        else:
            yield from _changing(task, name, 1, Stage.RECEPTORS)


def _changing(task: Task, name: str, steps: int, stage: Stage) -> Iterator[_Access]:
    code = task.codeobj
    yield _Access(code.variables[name], _Use.WRITE, steps, stage)
    if name in code.written and (condition := code.condition_of(name)) is not None:
        yield _Access(condition, _Use.READ, steps, stage)


def changed_by_threshold(thresholder: Any) -> list[Any]:
    """Return the arrays that Brian's template for a threshold changes, beside its statements."""
    refractory = ["lastspike", "not_refractory"] if thresholder.template_kwds["_uses_refractory"] else []
    return [thresholder.group.variables[it] for it in (f"_{thresholder.event}space", *refractory)]
