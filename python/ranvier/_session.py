"""The processes of a `Simulation`, and the native controller that steers them."""

from __future__ import annotations

import contextlib
import copy
import os
import re
import signal
import sys
import threading
import weakref
from collections.abc import Callable
from pathlib import Path
from subprocess import Popen, TimeoutExpired
from typing import Any, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

import ranvier.launch as launch
from ranvier import _command, _holders, _native, _process, _progress, _request
from ranvier._assignments import Point
from ranvier._backlog import Backlog, edit_and_note
from ranvier._clock import Clock
from ranvier._output import Output
from ranvier._room import once_there_is_room
from ranvier._sockets import kept_from_children
from ranvier._stopping import passing_on_stops, stopped
from ranvier._temporary import TemporaryStore
from ranvier.errors import ModelError, RanvierError, RunawayError, StoppedError, StoreUnavailableError
from ranvier.launch import Options, Place
from ranvier.model import Model
from ranvier.reading import Run

_Result = TypeVar("_Result")

# How long processes get to leave after the controller has hung up, and then after each signal.
_ESCALATION = (None, 2), (signal.SIGTERM, 10), (signal.SIGKILL, None)

_MOST_COUNTS_KEPT = 64


class Destination:
    """The store and the options of one run. Places are pinned, since the script may change its directory."""

    def __init__(self, out: Place | None, options: Options) -> None:
        self.options = cast(Options, launch.fixed(options))
        self.what, self.how, self.launcher = launch._sorted_out(self.options, out)
        self.temporary = TemporaryStore() if out is None else TemporaryStore.holding(_command.location(out))
        self.store = _command.location(self.temporary.path if self.temporary and out is None else out or "")
        self.place, parent = _holders.place_of(self.store), self.what["start_from"]
        # This refuses a seed or a trial that is none.
        _request.spelt(self.store, self.store, None, **self.what)
        _request.settle(parent)
        self.start = _request.start_of(parent, self.store, overwrite=bool(self.what["overwrite"]))
        if parent and not isinstance(parent, Run):
            self.what["start_from"] = f"{_request.place_of(parent)}@{self.start!r}"
        elif parent:
            self.what["start_from"] = copy.copy(parent)._ending_at(self.start)
        self.forks_at = _request.point_of(parent, self.start)
        self.unsaved = parent._unsaved if isinstance(parent, Run) else None
        self._parents_temporary = parent and TemporaryStore.holding(_request.place_of(parent))
        self._parents_seeds = _request.patiently(lambda: self._seeds_of(parent)) if parent else None

    def seeds(self, model: Model) -> tuple[int, int]:
        """Return the seed and the trial of a run of this model."""
        seed, trial = (
            int(it if self.what[name] is None else self.what[name])
            for name, it in zip(("seed", "trial"), self._parents_seeds or (model._seed, 0), strict=True)
        )
        return seed, trial

    def _seeds_of(self, parent: Run | Place) -> tuple[int, int]:
        try:
            run = parent if isinstance(parent, Run) else Run(_request.place_of(parent))
        except StoreUnavailableError:
            raise
        except RanvierError:
            # Its start is known, so the fork exists and stands for its parent.
            run = Run(self.store)
        return run.seed, run.trial


class Session:
    """Takes one run after the other forward on the same processes, which it starts when it first needs them.

    They end with `close`, when nothing refers to this any more, or with the script. All is committed first.
    It is the `Feed` of its simulation's model.

    Attributes:
        backlog: What the controller has yet to get.
        changes: How often the model has been changed or the run given input since the last step.
    """

    def __init__(self, destination: Destination, progress: bool) -> None:
        self._progress, self._owner_pid = progress, os.getpid()
        self._machines: _Machines | None = None
        self._ending: weakref.finalize[[], Session] | None = None
        # By seed and wiring, the counts of the last choices that were set from arrays. They outlast a run.
        self._counts: dict[tuple[int, str | None], _native.SynapseCounts] = {}
        self.turn_to(destination)

    def turn_to(self, destination: Destination) -> None:
        """Have the next model begin another run."""
        self.destination, self.backlog, self.changes = destination, Backlog(), 0
        if self._machines:
            self._machines.backlog = None
        # Set once it has a model of this run, and until it is closed.
        self._controller: _native.Controller | None = None
        # The store has nothing of this run before its first step.
        self._time, self._point = destination.start, Point(destination.start)

    @property
    def is_inherited(self) -> bool:
        """Whether it belongs to the process from which this one was forked."""
        return os.getpid() != self._owner_pid

    @property
    def time(self) -> float:
        """That of the last step taken, in ms."""
        return self.clock.ms(self.step) if self._controller else self._time

    @property
    def point(self) -> Point:
        """Where its run stands."""
        if self._point.time != self.time:
            self._point = Point(self.time, self.destination.place)
        return self._point

    @property
    def step(self) -> int:
        """The last step taken, once it has a model."""
        return self._running().controller.step

    @property
    def clock(self) -> Clock:
        """That of the run."""
        return Clock(self._running().controller.dt)

    def latest_inputs(self) -> str | None:
        """Return the weights and the spikes that the store cannot pass on to a fork."""
        return self._running().controller.latest_inputs()

    def catch_up(self) -> None:
        """Simulate the whole model as it is now, from the next step on."""
        to = self.destination
        if self._machines and self._machines.launcher != to.launcher:
            self.close()
        machines = self._machines = self._machines or _Machines(to.launcher)
        if not self._controller:
            machines.with_room(lambda: machines.make_folder(to.store))
        path = machines.write_model(self.backlog)
        self.changes += 1
        if self._controller:
            self._controller.use_model(path)
        else:
            self._begin(machines, self.backlog.model, path)
        self.backlog.send_variables(machines.controller)
        self.backlog.is_current = True

    def edit(self, edits: list[_native.Edit], note: Callable[[], None]) -> None:
        """Make all edits and `note` them in the model, or else do neither. `note` may be called twice."""
        self.changes += 1
        edit_and_note(self._running().controller, edits, note)

    def with_known_ranges(self, edit: _native.Edit) -> _native.Edit | None:
        """Add to an edit of weights the range in which it leaves each list, unless only the ranks know."""
        return self._running().controller.with_known_ranges(edit)

    def with_asked_ranges(self, edit: _native.Edit) -> _native.Edit:
        """Ask the ranks for those ranges, and add them."""
        machines = self._running()
        return machines.call(machines.controller.with_asked_ranges, edit)

    def get(self, query: _native.Query) -> _native.Answer:
        """Read the network as it is now."""
        machines = self._running()
        return machines.call(machines.controller.get, query)

    def known_counts(self, chosen: Any) -> _native.SynapseCounts | None:
        """Return how many of the chosen synapses each target has, if they have been counted before."""
        return self._counts.get(self._wiring_of(chosen))

    def count(self, chosen: Any) -> _native.SynapseCounts:
        """Ask the ranks for those counts."""
        counts = self._running().controller.count_synapses(self.get(_native.Query.weights(chosen)))
        if (wiring := self._wiring_of(chosen))[1]:
            self._counts = dict([*self._counts.items(), (wiring, counts)][-_MOST_COUNTS_KEPT:])
        return counts

    def _wiring_of(self, chosen: Any) -> tuple[int, str | None]:
        return self.destination.seeds(self.backlog.model)[0], self._running().controller.wiring_digest(chosen)

    def advance(self, until: int) -> tuple[NDArray[np.uint32], NDArray[np.uint32]]:
        """Go to this step, and return the steps and the neurons of the recorded spikes on the way."""
        machines = self._running()
        return machines.call(machines.controller.advance, until)

    def run(self, until: int) -> Run:
        """Go to this step, commit, and return the results of the whole."""
        machines = self._running()
        quiet, machines.display = machines.display, _progress.display(self._progress)
        try:
            machines.call(machines.controller.run, until)
        finally:
            machines.display.close()
            machines.display = quiet
        summary, run = machines.output.summary, self.commit()
        run.summary = _request.patiently(lambda: summary | run._totals() if run._is_passed() else summary)
        return run

    def commit(self) -> Run:
        """Wait until all steps so far are committed, and return their results."""
        machines = self._running()
        identity = machines.call(machines.controller.commit)
        run = _request.patiently(lambda: Run(self.destination.store, identity))
        self.point.identities.add(run._log.identity)
        return run._ending_at(self.time)

    def begin_commit(self) -> None:
        """Have all steps so far committed, and do not wait for that."""
        if self._controller:
            self._controller.begin_commit()

    def let_go(self, *, leaves: bool) -> None:
        """Commit. If it `leaves`, also end its launch and say in the store that the run has an end here."""
        if self._controller and self._machines:
            if leaves:
                self._machines.send_backlog()
            self._machines.call(self._controller.close if leaves else self._controller.commit)

    def give_up(self) -> None:
        """Leave, and no longer keep followers waiting and removals away."""
        self.let_go(leaves=True)
        if self._controller:
            self._controller.release()

    def finish(self) -> None:
        """End the run, as the script's last word on it unless an exception is on its way."""
        if self._controller and self._machines:
            self._machines.finish_run()
            if identity := self._machines.call(self._controller.commit):
                self.point.identities.add(identity)

    def close(self) -> None:
        """Commit, and end the processes."""
        _holders.forget(self)
        self._time, self._controller = self.time, None
        ending, machines, self._ending, self._machines = self._ending, self._machines, None, None
        if ending and machines and ending.detach():
            machines.end()

    def _begin(self, machines: _Machines, model: Model, path: str) -> None:
        # The processes must not be kept alive by what ends them.
        # At exit the newest finalizer runs first, and they must end before a temporary store is removed.
        earlier, self._ending, to = (
            self._ending,
            weakref.finalize(self, machines.end_unasked),
            self.destination,
        )
        if earlier:
            earlier.detach()
        what: dict[str, Any] = to.what | ({} if to.what["start_from"] else {"seed": to.seeds(model)[0]})
        ports = re.fullmatch(r"(\d+)-(\d+)", str(to.how.get("ports")))
        options = {
            "request": _request.spelt(path, to.store, None, **what),
            "flags": [*_command.flags(to.how), "--json", "--progress=json"],
            "folder": str(machines.folder),
            "is_remote": bool(to.launcher) or to.how.get("machines", 1) > 1,
            "address": str(to.how.get("address")),
            "ports": ports and (int(ports[1]), int(ports[2])),
            "inputs": to.unsaved and to.unsaved.inputs,
        }
        machines.begin(options, path, to.temporary)
        self._controller, machines.backlog = machines.controller, self.backlog

    def _running(self) -> _Machines:
        assert self._controller, "a model is given first"
        assert self._machines
        return self._machines


class _Machines:
    """The command `serve` on each machine, and its files. The controller calls its last public methods."""

    controller: _native.Controller
    folder: Path

    def __init__(self, launcher: list[str]) -> None:
        self.launcher, self._owner_pid = launcher, os.getpid()
        self._files, self._can_raise = contextlib.ExitStack(), True
        self._invitations = contextlib.ExitStack()
        self.display, self.output = _progress.Display(), Output()
        self._process: Popen[str] | None = None
        self._readers: list[threading.Thread] = []
        self._is_stopping = self._are_several = False
        # Whether the script has had a `StoppedError` since the machines were last at work.
        self._has_heard_of_stop = False
        self._temporary: TemporaryStore | None = None
        self.backlog: Backlog | None = None

    def make_folder(self, store: str) -> None:
        """Under a launcher it lies in the store, and that of an earlier run may be deleted at any time."""
        if self.launcher or not hasattr(self, "folder"):
            self._files.close()
            self.folder = launch._inputs_folder(self._files, store if self.launcher else None)

    def with_room(self, write: Callable[[], _Result]) -> _Result:
        """Wait for as long as the folder lies in a store that is full."""
        return once_there_is_room(write, is_in_store=bool(self.launcher))

    def write_model(self, backlog: Backlog) -> str:
        """Return the path of a file with the whole model."""
        return self.with_room(lambda: backlog.write_model(self.folder))

    def begin(self, options: dict[str, Any], model: str, temporary: TemporaryStore | None) -> None:
        """Turn to a run, which keeps its `temporary` store."""
        if hasattr(self, "controller"):
            self.controller.restart(options, model)
        else:
            self.controller = _native.Controller(options, model)
        self._temporary, self._are_several = temporary, options["is_remote"]

    def call(self, method: Callable[..., _Result], *arguments: object) -> _Result:
        """Call a method of the controller, and raise what the machines have said if it fails."""
        try:
            return self.with_room(lambda: self._call(method, *arguments))
        except StoppedError:
            self._has_heard_of_stop = True
            raise
        except RunawayError:
            self.controller.confirm_runaway()
            raise

    def _call(self, method: Callable[..., _Result], *arguments: object) -> _Result:
        self.output, self._is_stopping = Output(), False
        with passing_on_stops(self._pass_on) if self._can_raise else contextlib.nullcontext():
            try:
                return method(self, *arguments)
            except _native.LaunchFailed as failure:
                (code,) = failure.args
                if code is None and self._process:
                    self._join()
                    code = self._process.returncode
                raise self.output.failure(code) from None

    def send_backlog(self) -> None:
        """Give the run what has been set since the last call, before the script leaves it."""
        # A model with which this run cannot go on is meant for another.
        with contextlib.suppress(ModelError):
            if self.backlog and not self.backlog.is_current:
                self.controller.use_last_model(self.write_model(self.backlog))
                self.backlog.send_variables(self.controller)

    def finish_run(self) -> None:
        """Commit the run, and say in its store that it has ended. A script that failed has meant to go on."""
        # An error that has ended the script is no longer on its way when the finalizers run.
        has_failed = sys.exception() is not None or (not self._can_raise and hasattr(sys, "last_value"))
        self.send_backlog()
        self.call(
            self.controller.finish, "failed" if has_failed else "closed" if self._can_raise else "dropped"
        )

    def end_unasked(self) -> None:
        """End in a finalizer. Python would ignore a `StoppedError` there, so a stop ends the script."""
        self._can_raise = False
        self.end()

    def end(self) -> None:
        """Finish the run, and end the processes."""
        if os.getpid() != self._owner_pid:
            return
        with self._invitations, self._files:
            if not hasattr(self, "controller"):
                return
            try:
                self.finish_run()
            except RanvierError:
                if not self._temporary:
                    raise
            finally:
                have_all_left = not self.are_machines_running()
                self.controller.release()
                self.controller.dismiss()
                code = self._stop()
            # A launcher that still ran may have its exit code from one machine, and the others have gone on.
            is_stopped = code in _command.STOPPED and (have_all_left or not self._are_several)
            if is_stopped and self._can_raise and sys.exception() is None:
                self.heed_stop()

    def _stop(self) -> int | None:
        """Wait for the command to end. Return its exit code, unless it had to be ended by a signal."""
        for number, grace_s in _ESCALATION if self._process else ():
            assert self._process
            if number:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(self._process.pid, number)
            with contextlib.suppress(TimeoutExpired):
                code = self._process.wait(grace_s)
                return None if number else code
        return None

    def _pass_on(self, number: int) -> None:
        if not (self._process and self.are_machines_running()):
            raise stopped()
        self._is_stopping = self._are_several
        self._process.send_signal(number)

    def _join(self) -> None:
        for reader in self._readers:
            reader.join(timeout=1)

    def start_machines(self, invitation: str, controller: int) -> None:
        """Start the command. It has a session of its own, so that Ctrl-C only reaches the script."""
        path, self._has_heard_of_stop = self.folder / "invitation.json", False
        with launch._writing():
            path.write_text(invitation, encoding="utf-8")
        # A launcher may start a machine with this path at any time, so the folder outlasts its run.
        self._invitations.enter_context(self._files.pop_all())
        if self._are_several:
            self._invitations.enter_context(kept_from_children(invitation))
        self._process = _process.start(
            [*self.launcher, *_command.COMMAND, "serve", str(path), str(controller)], background=True
        )
        pipes = self._process.stdout, self._process.stderr
        self._readers = [threading.Thread(target=self._read, args=[pipe], daemon=True) for pipe in pipes]
        for reader in self._readers:
            reader.start()

    def are_machines_running(self) -> bool:
        """Tell whether the command, or its launcher, is still there."""
        return bool(self._process and self._process.poll() is None)

    def were_machines_killed(self) -> bool:
        """Tell whether it has ended by SIGKILL. A launcher gives that as a shell does."""
        return bool(self._process and self._process.returncode in (-signal.SIGKILL, 128 + signal.SIGKILL))

    def heed_stop(self) -> None:
        """Stop the script, since its last machine has left for a signal. Each stop is raised once."""
        if not self._has_heard_of_stop:
            raise stopped()

    def show(self, line: str) -> None:
        """Take in a line that a machine has printed for the present launch."""
        earlier, self._has_heard_of_stop = self.output.progress, False
        if event := self.output.take(line):
            self.display.show(event)
        self.display.stand(self.output.progress)
        # Machines that have joined by hand would go on without ours.
        if self._is_stopping and self.output.progress is not earlier and not self.are_machines_running():
            self._is_stopping = False
            raise stopped()

    def _read(self, pipe: Any) -> None:
        with pipe:
            for line in pipe:
                self.output.take(line)
