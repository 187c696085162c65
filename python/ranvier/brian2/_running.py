"""One call of Brian's `run`."""

from __future__ import annotations

import contextlib
import gc
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any, Protocol

from brian2 import Group, Network, second
from brian2.core.network import TextReport

from ranvier.brian2._errors import refusal
from ranvier.brian2._names import age_of, name_objects
from ranvier.brian2._ordering import order_of
from ranvier.brian2._random import NUMBERS
from ranvier.brian2._rules import Rule
from ranvier.brian2._schedule import Position, Schedule
from ranvier.brian2._segment import Segment
from ranvier.brian2._state import State
from ranvier.brian2._stores import Stores, note_moved
from ranvier.brian2._translation import Translation, check_objects
from ranvier.brian2._wiring import Wiring
from ranvier.errors import StoppedError
from ranvier.simulation import Simulation

# A run that reports its progress is taken in so many parts.
_PARTS_OF_A_REPORT = 10

# The engine takes the steps between pauses only once the script needs them, or when it is so many behind.
_MOST_STEPS_OWED = 1000


class Host(Protocol):
    """What a run needs of the device."""

    on_access: Callable[[Any], None] | None
    stores: Stores

    @property
    def is_spread(self) -> bool:
        """Whether several machines take part."""

    @property
    def keeps_results(self) -> bool:
        """Whether the script has given `out`."""

    def rule_of(self, synapses: Any) -> Rule | None:
        """Return the rule of a `Synapses` object, if it has one."""

    def moved_earlier(self) -> list[str] | None:
        """Return the objects that the next run has to move, or `None` if it takes Brian's order."""

    def new_trial(self) -> int:
        """Draw the key for the noise of a run."""

    def simulate(self, translation: Translation, trial: int) -> Simulation:
        """Begin the simulation of a model."""

    def get_random_state(self) -> Any:
        """Return that of the random numbers."""

    def set_random_state(self, state: Any) -> None:
        """Bring that back."""

    def is_viewed(self, array: Any) -> bool:
        """Tell whether the script holds an array's memory, and so could use it without asking the device."""


class NetworkRun:
    """Takes a network through a duration, with a pause wherever a part of it runs in the script's process.

    Attributes:
        wall_s: How long that took.
    """

    def __init__(self, host: Host, network: Any, duration: Any, report: Any, report_period: Any) -> None:
        if duration < 0:
            raise ValueError(f"Function 'run' expected a non-negative duration but got '{duration}'")
        self._host, self._network, self._duration = host, network, duration
        self._report, self._report_period = _callback(report), float(report_period)
        self._start = network.t
        self._segment: Segment | None = None
        self._state: State | None = None
        self._is_interrupted = False
        self._moved: list[str] = []
        # The key for the noise of all segments since the last `seed`, once one of them draws.
        self._trial: int | None = None
        self._set_by_script: set[Any] = set()
        self._viewed: set[Any] = set()
        self.wall_s = 0.0

    def run(self, namespace: Any) -> None:
        """Do what Brian's own `Network.run` does."""
        network, objects, end_time = self._network, self._network.sorted_objects, self._start + self._duration
        check_objects(objects)
        names = name_objects(objects, is_kept=self._host.keeps_results)
        network._clocks = {it.clock for it in objects}
        for clock in network._clocks:
            clock.set_interval(self._start, end_time)
        network.before_run(namespace)
        if not objects:
            return
        objects, self._moved = order_of(objects, names, self._host.moved_earlier())
        self._schedule = schedule = Schedule(objects, float(self._start), float(end_time), self._wiring_of)
        self._first, self._end = schedule.first, schedule.end
        self._position, self._began = Position(self._first, 0), time.monotonic()
        self._shown_step, self._seedings = self._first, NUMBERS.seedings
        self._tell(0.0)
        self._first_random_state, self._stores_before = self._host.get_random_state(), self._host.stores.given
        try:
            with self._stopping_at_ctrl_c():
                is_stopped = self._take_steps()
        except BaseException as error:
            self._is_interrupted |= isinstance(error, KeyboardInterrupt | SystemExit | StoppedError)
            self._settle()
            raise
        finally:
            has_begun = self._position.step > self._first or self._host.stores.given > self._stores_before
            if self._is_interrupted and has_begun and self._position.step < self._end:
                self._host.stores.note_interruption(1e3 * self._position.step * schedule.dt)
        self._show_time(self._position.step)
        network.t_ = min(it.t_ for it in network._clocks) if is_stopped else float(end_time)
        self.wall_s = time.monotonic() - self._began
        for group in (it for it in objects if isinstance(it, Group)):
            group._check_for_invalid_states()
        self._tell(self.completed)
        network.after_run()
        network._profiling_info = None

    @property
    def completed(self) -> float:
        """The share of the duration that has been simulated."""
        return float((self._network.t - self._start) / self._duration) if self._duration > 0 else 1.0

    def catch_up(self) -> None:
        """Take the engine to this pause, and give the pathways' queues the spikes that are on their way."""
        on_access, self._host.on_access = self._host.on_access, None
        try:
            if self._state:
                self._state.take_spikes_in_flight()
        finally:
            self._host.on_access = on_access

    def _wiring_of(self, synapses: Any, schedule: Schedule) -> Wiring:
        return Wiring(synapses, self._host.rule_of(synapses), schedule)

    def _take_steps(self) -> bool:
        """Go to the end, and return whether the script has called `stop` on the way."""
        end, is_stopped = self._end, False
        for position, scripted in self._schedule.pauses():
            if position.step >= end:
                break
            self._go_to(position)
            self._pause_for(scripted)
            if is_stopped := self._network._stopped or Network._globally_stopped:
                end = position.step + 1
        parts = _PARTS_OF_A_REPORT if self._report and not self._schedule.scripted else 1
        for part in range(1, parts + 1):
            self._go_to(Position(self._first + (end - self._first) * part // parts, 0))
        self._finish_segment()
        return is_stopped

    def _go_to(self, position: Position) -> None:
        schedule = self._schedule
        if position.phase == schedule.phases:
            position = Position(position.step + 1, 0)
        if position <= self._position:
            return
        if self._state:
            self._take_changes(self._state)
        if not self._segment:
            self._begin_segment()
        # Many operations only look at the time in most steps. Still, the engine has to keep near it.
        is_near = position.step // _MOST_STEPS_OWED == self._position.step // _MOST_STEPS_OWED
        if self._state:
            self._state.expire()
        self._position, self._shown_step = position, position.step
        if self._segment:
            self._segment.go_to(position, is_lazy=bool(schedule.scripted) and is_near)
        if self._report and position.step < self._end and time.monotonic() > self._next_report:
            if self._state and not schedule.scripted:
                self._state.shown_step = position.step
            with self._lending(None):
                self._tell((position.step - self._first) / (self._end - self._first))

    def _take_changes(self, state: State) -> None:
        """Pass on what the script has changed, and finish the segment if that needs another model."""
        lent, built_in = state.take_back()
        self._viewed = {it for it in self._viewed | lent if self._host.is_viewed(it)}
        for array in (it for it in built_in if it.name == "delay" and it.constant):
            problem = "its delays are changed during a run, which Brian would ignore until the next"
            self._undo_segment()
            raise refusal(array.owner, problem, "change them between two runs")
        self._set_by_script |= built_in
        if built_in or (self._trial is not None and self._is_seeded_anew()):
            self._finish_segment()

    def _is_seeded_anew(self) -> bool:
        return bool(self._schedule.scripted) and self._seedings != NUMBERS.seedings

    def _begin_segment(self) -> None:
        host, schedule = self._host, self._schedule
        if self._trial is None or self._is_seeded_anew():
            self._trial, self._noise_begin = None, self._position
        self._first_random_state, self._seedings = host.get_random_state(), NUMBERS.seedings
        translation = Translation(
            schedule, self._position, self._end, self._noise_begin, self._wiring_of, self._set_by_script
        )
        if not translation.populations:
            return
        if translation.draws and self._trial is None:
            self._trial = host.new_trial()
        note_moved(translation.model, self._moved)
        segment = Segment(translation, host.simulate(translation, self._trial or 0), is_spread=host.is_spread)
        self._state = state = State(translation, segment)
        self._segment = segment
        if schedule.scripted:
            # Brian's code objects for setting values hold arrays until they are collected.
            gc.collect()
            self._viewed = {it for it in state.arrays if host.is_viewed(it)}

    def _finish_segment(self) -> None:
        if self._segment and self._state:
            try:
                self._segment.commit()
                self._state.take_all()
            except BaseException:
                self._undo_segment()
                raise
            self._segment = self._state = None
            self._host.stores.note_commit()

    def _undo_segment(self) -> None:
        if self._segment and self._state:
            self._state.undo()
            self._position = self._segment.timeline.begin
            self._segment, self._state, self._shown_step = None, None, self._position.step

    def _settle(self) -> None:
        """After an exception, leave all state and the clocks at one moment.

        That is the pause if the engine can get there. Without pauses it stands within a step of Brian, and
        the run is undone. It then resumes from its store if the script calls it again.
        """
        try:
            if self._segment and self._schedule.scripted and not self._segment.has_failed:
                # Ctrl-C may have come before the segment heard of the position.
                self._segment.go_to(self._position, is_lazy=True)
                self._finish_segment()
            else:
                self._undo_segment()
                # Ctrl-C may also have come while the segment was begun or finished.
                is_undone = self._position.step == self._first and not self._schedule.scripted
                if self._is_interrupted and is_undone:
                    self._host.set_random_state(self._first_random_state)
                    self._host.stores.note_undoing(self._stores_before)
        finally:
            self._show_time(self._shown_step)

    def _pause_for(self, scripted: Any) -> None:
        self._shown_step = self._position.step - (scripted.phase == self._schedule.phases)
        with self._lending(scripted):
            scripted.run()

    @contextlib.contextmanager
    def _lending(self, borrower: Any) -> Iterator[None]:
        """Give the script control, with each array brought up to date when it asks for that."""
        host, state = self._host, self._state

        def lend(array: Any) -> None:
            # The table itself asks for arrays, too.
            host.on_access = None
            assert state
            try:
                state.lend(array)
            finally:
                host.on_access = lend

        self._show_time(self._shown_step)
        steps = [it.dt_ for it in self._schedule.clocks.values()]
        try:
            if state:
                host.on_access = lend
                for array in sorted(self._viewed, key=lambda it: (age_of(it.owner), it.name)):
                    lend(array)
            yield
        finally:
            host.on_access = None
        if steps != [it.dt_ for it in self._schedule.clocks.values()]:
            raise refusal(borrower, "it changes dt during a run", "change it between two runs")

    @contextlib.contextmanager
    def _stopping_at_ctrl_c(self) -> Iterator[None]:
        """Have Brian turn Ctrl-C into a `stop` if a pause would notice that, and take note of it."""
        handler = signal.getsignal(signal.SIGINT)

        def note(number: int, frame: Any) -> None:
            self._is_interrupted = True
            handler(number, frame)  # type: ignore[misc, operator]

        with contextlib.ExitStack() as stack:
            if self._schedule.scripted:
                Network._globally_running = True
                stack.callback(setattr, Network, "_globally_running", False)
                if callable(handler) and threading.current_thread() is threading.main_thread():
                    stack.callback(signal.signal, signal.SIGINT, signal.signal(signal.SIGINT, note))
            yield

    def _show_time(self, step: int) -> None:
        self._network.t_ = step * self._schedule.dt
        for clock in self._schedule.clocks.values():
            ticks = -(-step // self._schedule.period(clock))
            clock.variables["timestep"].set_value(ticks)
            clock.variables["t"].set_value(ticks * clock.dt_)

    def _tell(self, completed: float) -> None:
        self._next_report = time.monotonic() + self._report_period
        if self._report:
            elapsed = time.monotonic() - self._began if completed else 0
            self._report(elapsed * second, completed, self._start, self._duration)
            if (self._network._stopped or Network._globally_stopped) and not self._schedule.scripted:
                raise refusal(None, "a report cannot stop a run", "call stop in a network_operation")


def _callback(report: Any) -> Callable[..., None] | None:
    if report is None or callable(report):
        return report  # type: ignore[no-any-return]
    if report in ("text", "stdout", "stderr"):
        return TextReport(sys.stderr if report == "stderr" else sys.stdout)  # type: ignore[no-any-return]
    wrong = ValueError if isinstance(report, str) else TypeError
    raise wrong(f'report={report!r} is unknown; give "text", "stdout", "stderr" or a function')
