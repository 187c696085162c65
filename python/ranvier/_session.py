"""The processes of a `Simulation`, and the native controller that steers them."""

from __future__ import annotations

import contextlib
import itertools
import os
import re
import signal
import threading
import weakref
from collections.abc import Callable
from pathlib import Path
from subprocess import Popen, TimeoutExpired
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

import ranvier.launch as launch
from ranvier import _command, _native, _process, _progress, _request
from ranvier._clock import Clock
from ranvier._output import Output
from ranvier._temporary import TemporaryStore
from ranvier.errors import RanvierError
from ranvier.launch import Options, Place
from ranvier.model import Model
from ranvier.reading import Run

_Result = TypeVar("_Result")

# How long processes get to leave after the controller has hung up, and then after each signal.
_ESCALATION = (None, 2), (signal.SIGTERM, 10), (signal.SIGKILL, None)


class Session:
    """Takes one run after the other forward on the same processes, which it starts when it first needs them.

    They end with `close`, when nothing refers to this any more, or with the script. All is committed first.
    """

    _what: dict[str, Any]
    _how: dict[str, Any]
    _launcher: list[str]
    _has_model: bool
    _step: int

    def __init__(self, model: Model, out: Place | None, options: Options, progress: bool) -> None:
        self._progress = progress
        self._machines: _Machines | None = None
        self._ending: weakref.finalize[[], Session] | None = None
        self._begin(model, out, options)

    @property
    def step(self) -> int:
        """The last step taken."""
        return self._machines.controller.step if self._machines and self._has_model else self._step

    @property
    def seed(self) -> int:
        """That of the run."""
        parent = self._what["start_from"]
        if self._what["seed"] is not None or not parent:
            return int(self._model_seed if self._what["seed"] is None else self._what["seed"])
        return (parent if isinstance(parent, Run) else Run(_request.place_of(parent))).seed

    def use_model(self, model: Model) -> None:
        """Simulate this whole model from now on. It replaces the edits that were made at this step."""
        machines = self._machines = self._machines or _Machines(self._launcher, self._store)
        path = machines.write(model)
        if self._has_model:
            return machines.controller.use_model(path)
        what: dict[str, Any] = self._what | ({} if self._what["start_from"] else {"seed": self.seed})
        ports = re.fullmatch(r"(\d+)-(\d+)", str(self._how.get("ports")))
        options = {
            "request": _request.spelt(path, self._store, None, **what),
            "flags": [*_command.flags(self._how), "--json", "--progress=json"],
            "model": path,
            "folder": machines.folder,
            "is_remote": bool(self._launcher) or self._how.get("machines", 1) > 1,
            "ports": ports and (int(ports[1]), int(ports[2])),
            "start": self._step,
            "dt": self._clock.dt,
        }
        machines.begin(options, self._temporary)
        self._has_model = True
        # The processes must not be kept alive by what ends them.
        # At exit the newest finalizer runs first, and they must end before a temporary store is removed.
        if self._ending:
            self._ending.detach()
        self._ending = weakref.finalize(self, machines.end)
        return None

    def edit(self, edit: _native.Edit) -> None:
        """Change the model from now on. An error changes nothing."""
        machines = self._running()
        machines.call(machines.controller.edit, edit)

    def get(self, query: _native.Query) -> _native.Answer:
        """Read the network as it is now."""
        machines = self._running()
        return machines.call(machines.controller.get, query)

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
        run.summary = summary | run._totals() if run._is_passed() else summary
        return run

    def commit(self) -> Run:
        """Wait until all steps so far are committed, and return their results."""
        machines = self._running()
        identity = machines.call(machines.controller.commit)
        return Run(self._store, identity)._ending_at(self._clock.ms(self.step))

    def restart(self, model: Model, out: Place | None, options: Options) -> None:
        """End the run, and begin another. The processes stay unless the launcher is another."""
        launcher = self._launcher
        if self._machines:
            self._machines.finish_run()
        self._begin(model, out, options)
        if self._launcher != launcher:
            self.close()

    def close(self) -> None:
        """Commit, and end the processes."""
        self._step, self._has_model = self.step, False
        ending, self._ending, self._machines = self._ending, None, None
        if ending:
            ending()

    def _begin(self, model: Model, out: Place | None, options: Options) -> None:
        """Places are pinned now, since the script may change its working directory."""
        what, self._how, self._launcher = launch._sorted_out(options, out)
        self._temporary = TemporaryStore() if out is None else TemporaryStore.holding(_command.location(out))
        self._store = _command.location(
            self._temporary.path if self._temporary and out is None else out or ""
        )
        self._clock, self._model_seed, self._has_model = Clock(model.dt), model._seed, False
        start = _request.start_of(
            parent := what["start_from"], self._store, overwrite=bool(what["overwrite"])
        )
        if parent and not isinstance(parent, Run):
            what["start_from"] = f"{_request.place_of(parent)}@{start!r}"
        self._parents_temporary = parent and TemporaryStore.holding(_request.place_of(parent))
        self._what, self._step = what, round(start / model.dt)

    def _running(self) -> _Machines:
        assert self._machines, "a model is given first"
        return self._machines


class _Machines:
    """The command `serve` on each machine, and its files. The controller calls the last three methods."""

    controller: _native.Controller

    def __init__(self, launcher: list[str], store: str) -> None:
        self._launcher, self._owner_pid = launcher, os.getpid()
        self._files = contextlib.ExitStack()
        self.folder = launch._inputs_folder(self._files, store if launcher else None)
        self.display, self.output = _progress.Display(), Output()
        self._numbers = itertools.count()
        self._process: Popen[str] | None = None
        self._readers: list[threading.Thread] = []
        self._temporary: TemporaryStore | None = None

    def write(self, model: Model) -> Path:
        """Write a model file, which the controller is to delete."""
        return launch._write_model(model, self.folder / f"{next(self._numbers)}.json")

    def begin(self, options: dict[str, Any], temporary: TemporaryStore | None) -> None:
        """Turn to a run, which keeps its `temporary` store."""
        if hasattr(self, "controller"):
            self.controller.restart(options)
        else:
            self.controller = _native.Controller(options)
        self._temporary = temporary

    def call(self, method: Callable[..., _Result], *arguments: object) -> _Result:
        """Call a method of the controller, and raise what the machines have said if it fails."""
        self.output = Output()
        try:
            return method(self, *arguments)
        except _native.LaunchFailed as failure:
            (code,) = failure.args
            if code is None and self._process:
                self._join()
                code = self._process.returncode
            raise self.output.failure(code) from None

    def finish_run(self) -> None:
        """Commit the run, and say in its store that it has ended."""
        self.call(self.controller.close)

    def end(self) -> None:
        """Finish the run, and end the processes."""
        if os.getpid() != self._owner_pid:
            return
        with self._files:
            try:
                self.finish_run()
            except RanvierError:
                if not self._temporary:
                    raise
            finally:
                self.controller.dismiss()
                self._stop()

    def _stop(self) -> None:
        for number, grace_s in _ESCALATION if self._process else ():
            assert self._process
            if number:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(self._process.pid, number)
            with contextlib.suppress(TimeoutExpired):
                self._process.wait(grace_s)
                return

    def _join(self) -> None:
        for reader in self._readers:
            reader.join(timeout=1)

    def start_machines(self, invitation: str, controller: int) -> None:
        """Start the command. It has a session of its own, so that Ctrl-C only reaches the script."""
        path = self.folder / "invitation.json"
        with launch._writing():
            path.write_text(invitation, encoding="utf-8")
        self._process = _process.start(
            [*self._launcher, *_command.COMMAND, "serve", str(path), str(controller)], background=True
        )
        pipes = self._process.stdout, self._process.stderr
        self._readers = [threading.Thread(target=self._read, args=[pipe], daemon=True) for pipe in pipes]
        for reader in self._readers:
            reader.start()

    def are_machines_running(self) -> bool:
        """Tell whether the command, or its launcher, is still there."""
        return bool(self._process and self._process.poll() is None)

    def show(self, line: str) -> None:
        """Take in a line that a machine has printed for the present launch."""
        if event := self.output.take(line):
            self.display.show(event)
        self.display.stand(self.output.progress)

    def _read(self, pipe: Any) -> None:
        with pipe:
            for line in pipe:
                self.output.take(line)
