"""Holds a script to what it does undisturbed, when it is run again after faults, or beside a second writer.

A script is lines of Python. Each pass is a process, which prints the value or the error of each line.
All passes but the undisturbed one also overwrite the arguments and the results of each line after it.
"""

from __future__ import annotations

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from itertools import zip_longest
from pathlib import Path
from typing import Any

import pytest
import spoiling

import ranvier as rv

FIRST_SEED, LAST_SEED = map(int, os.environ.get("SEEDS", "0-0").split("-"))
PATIENCE_S = 300
# The interpreter of an earlier release, if the scripts are to meet its stores too.
OLD_PYTHON = os.environ.get("OLD_PYTHON")
# Runs a command in a copy of the present folder on a small disk, and keeps what it leaves there.
ON_SMALL_DISK = [
    *["unshare", "--map-root-user", "--mount", "sh", "-c"],
    "mkdir disk left && mount -t tmpfs -o size=32m disk disk && cp script.py disk && cd disk"
    ' && "$@" && cp -a . ../left',
    "sh",
]

# It waits for its test before the line that is its argument.
PRELUDE = """
import hashlib, itertools, json, os, sys
import numpy as np
import ranvier as rv

_is_spoiling = os.path.basename(os.getcwd()) not in ("calm", "old")

def _plain(value):
    if isinstance(value, rv.Spikes):
        return _plain((value.steps, value.neurons))
    if isinstance(value, tuple):
        return [_plain(it) for it in value]
    if isinstance(value, np.ndarray):
        _spoilable.extend([value] * _owns_results)
        return [len(value), hashlib.sha256(np.asarray(value).tobytes()).hexdigest()[:12]]
    return value if isinstance(value, int | float | str) else None

def _say(call, lines=itertools.count()):
    if next(lines) == int(sys.argv[1]):
        print('"waiting"', flush=True)
        sys.stdin.readline()
    try:
        value = _plain(call())
    except rv.RunawayError as error:
        value = str(error).partition(", above")[0]
    print(json.dumps([value, float(_time())]), flush=True)
    _spoil()
"""

# The signal, and whether the script and its machines get it.
FAULTS = {
    "crash": (signal.SIGKILL, True, True),
    "kill": (signal.SIGKILL, True, False),
    "stop": (signal.SIGTERM, True, False),
    "Ctrl-C": (signal.SIGINT, True, False),
    "lost machine": (signal.SIGKILL, False, True),
}
REFUSALS = "DifferentRunError", "NoRunError", "StoreError"


def seeds(in_ci: range) -> range:
    """`SEEDS=100-400` in the environment tries other scripts."""
    return range(FIRST_SEED, LAST_SEED + 1) if LAST_SEED else in_ci


def in_turns(draw: random.Random, line: Callable[[], str], step: str, reads: str) -> list[str]:
    """A body of four turns, each with some lines, a `step` that takes its duration in ms, and the `reads`."""
    body = ["None"]
    for _ in range(4):
        body += [*(line() for _ in range(draw.randint(0, 3))), step.format(draw.choice([5, 10, 25])), reads]
    return body


@dataclass
class Script:
    """`head` is statements, and `body` expressions, within a `block` if there is one. `time` gives the time.

    The names of its stores begin with "out", and that of any parent is "parent".
    """

    head: list[str]
    body: list[str]
    time: str
    store: str
    block: str = "if True:"
    # A launch with another would begin the count of the rate limit anew.
    window: float | None = None
    # Brian's arrays are views of its variables.
    owns_results: bool = True
    # What stands for the lines at which earlier releases did something else.
    for_earlier_releases: dict[str, str] = field(default_factory=dict)

    def text(self, after_statement: str = "") -> str:
        calls = [f"    _say(lambda: {line})" for line in [*self.body, "None"]]
        return "\n".join([*(it + after_statement for it in self.head), self.block, *calls, ""])

    def program(self) -> str:
        facts = f"_time, _owns_results = lambda: {self.time}, {self.owns_results}"
        return "\n".join([spoiling.PRELUDE, PRELUDE, facts, spoiling.lending(self.text("\n_spoil()"))])


class Pass:
    """One process of the script in a `folder`. It waits before the line `waits_at`."""

    def __init__(self, folder: Path, waits_at: int = -1, python: Sequence[str] = (sys.executable,)) -> None:
        self._folder = folder
        with (folder / "printed").open("w") as out, (folder / "said").open("w") as said:
            command = [*python, "-B", "script.py", str(waits_at)]
            self.process = subprocess.Popen(
                command, cwd=folder, stdin=subprocess.PIPE, stdout=out, stderr=said
            )

    def __enter__(self) -> Pass:
        return self

    def __exit__(self, *_: object) -> None:
        if self.process.poll() is None:
            self.strike("crash")
        self.process.communicate()

    def wait_for(self, condition: Callable[[], object] = lambda: False) -> None:
        """Returns at the latest when the script waits or has ended."""
        self._wait_until(lambda: condition() or "waiting" in self._lines())

    def go_on_until(self, condition: Callable[[], object]) -> None:
        assert self.process.stdin
        self.process.stdin.write(b"\n")
        self.process.stdin.flush()
        self._wait_until(condition)
        assert self.process.poll() is None, f"the script has ended: {self.said()}"

    def _wait_until(self, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while not condition() and self.process.poll() is None:
            assert time.monotonic() < deadline, self.said()
            time.sleep(0.001)

    def strike(self, fault: str) -> list[int]:
        """Returns the processes that the script had started."""
        assert self.process.poll() is None, f"the script has ended before its fault: {self.said()}"
        (number, hits_script, hits_machines), machines = FAULTS[fault], descendants(self.process.pid)
        for pid in [self.process.pid] * hits_script + machines * hits_machines:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        return machines

    def finish(self) -> list[Any]:
        self.process.communicate(b"\n", timeout=PATIENCE_S)
        return [it for it in self._lines() if it != "waiting"]

    def said(self) -> str:
        return (self._folder / "said").read_text()[-2000:]

    def _lines(self) -> list[Any]:
        return [json.loads(it) for it in (self._folder / "printed").read_text().split("\n")[:-1]]


def descendants(pid: int) -> list[int]:
    """Its machines and their ranks. The shell that tidies up after a script is left out."""
    children: list[int] = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            for child in path.read_text().split():
                if b"rm -rf" not in Path(f"/proc/{child}/cmdline").read_bytes():
                    children += [int(child), *descendants(int(child))]
    return children


def await_end(pids: list[int]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    for pid in pids:
        with contextlib.suppress(OSError):
            while Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z":
                assert time.monotonic() < deadline, "a machine outlives its script"
                time.sleep(0.005)


def command(*words: object) -> subprocess.CompletedProcess[str]:
    line = [sys.executable, "-m", "ranvier", *map(str, words)]
    return subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE_S, check=False)


def assert_equal(seen: list[Any], expected: list[Any]) -> None:
    for line, (ours, right) in enumerate(zip_longest(seen, expected)):
        assert ours == right, f"line {line} of the body gives {ours}, not {right}"


class Disturbing:
    """The checks of one script. What it does on an empty store is the oracle."""

    def __init__(self, script: Script, draw: random.Random, folder: Path) -> None:
        print(script.text())
        self._script, self._draw, self._root = script, draw, folder
        self._calm = self._folder("calm")
        self._expected = self._play(self._calm)

    def check(self) -> None:
        self.with_faults()
        self.with_a_second_writer()
        self.with_a_full_store()
        if OLD_PYTHON:
            self.after_an_earlier_release(OLD_PYTHON)

    def with_faults(self) -> None:
        """Two passes meet a fault at some record of a log. They and two more give what the oracle gave."""
        folder, draw = self._folder("struck"), self._draw
        for is_first in True, False:
            # A record of the run log begins a run, which has no commit for a moment.
            log, fault = draw.choice(["log", "run-log"]), draw.choice([*FAULTS, "crash", "crash"])
            most = records(self._calm, log)
            # That number can follow the clock, and must not move the later draws.
            count = records(folder, log) + 1 + int(draw.random() * draw.choice([min(3, most), most]))
            print(f"{fault} at record {count} of about {most} in the {log}")
            with Pass(folder, len(self._script.body)) as struck:
                struck.wait_for(lambda: records(folder, log) >= count)  # noqa: B023
                machines, seen = struck.strike(fault), struck.finish()
                assert machines or not (is_first and fault == "lost machine"), "there was no machine to lose"
                assert_equal(seen, self._expected[: len(seen)])
                assert FAULTS[fault][1] or (struck.process.returncode, seen) == (0, self._expected), (
                    struck.said()
                )
                # The machines of a script that was killed alone may commit while the next pass begins.
                if fault != "kill":
                    await_end(machines)
        assert_equal(self._play(folder), self._expected)
        runs = self._runs(folder)
        assert_equal(self._play(folder), self._expected)
        assert self._runs(folder) == runs, "a script that has finished begins another run"
        self._verify(folder)

    def with_a_second_writer(self) -> None:
        """Between two calls another process changes the run. The script gets its own values, or a refusal."""
        folder, draw = self._folder("shared"), self._draw
        store, times = folder / self._script.store, [0, *(it[1] for it in self._expected)]
        at = draw.choice([it for it in range(len(self._script.body)) if times[it] > times[1]])
        later = [it for it in times[at:] if it > times[at]] or [times[at] + 5]
        until = draw.choice([times[at] - 0.5, times[at], later[0], later[0], later[-1] + 5])
        act = draw.choice(["extend", "begin anew", "replace"])
        print(f"before line {at}, at {times[at]} ms, another process does: {act}, to {until} ms")
        with Pass(folder, at) as script:
            script.wait_for()
            # A launch that extends the run would wait for the script's machines.
            if act == "extend" or draw.random() < 0.5:
                await_end(script.strike("lost machine"))
            theirs = self._meddle(store, act, until)
            seen = script.finish()
            assert_equal(seen, self._expected[: len(seen)])
            is_refused = any(f"{it}:" in script.said() for it in REFUSALS)
            assert is_refused or (script.process.returncode, seen) == (0, self._expected), script.said()
        if theirs:
            run, committed, spikes = theirs
            assert run.spikes(stop=committed).steps.tolist() == spikes
            self._verify(folder)

    def with_a_full_store(self) -> None:
        """The store is full from some line on, until the script says so. It gives what the oracle gave."""
        folder, times = self._folder("full"), [it[1] for it in self._expected]
        # A step comes after that line, so something has to be written.
        at = self._draw.randint(0, times.index(times[-1]))
        print(f"the store is full from line {at}")
        with Pass(folder, at, [*ON_SMALL_DISK, sys.executable]) as script:
            script.wait_for()
            filler = Path(f"/proc/{script.process.pid}/cwd/filler")

            def is_heard() -> bool:
                """It also takes any room that the run has freed, as by deleting an earlier state."""
                with pytest.raises(OSError, match="No space left"), filler.open("ab", buffering=0) as file:  # noqa: PT012
                    while True:
                        file.write(bytes(1 << 16))
                return any(it in script.said() for it in ("the store is full", "waiting for room"))

            is_heard()
            script.go_on_until(is_heard)
            filler.unlink()
            seen = script.finish()
            assert script.process.returncode == 0, script.said()
        assert_equal(seen, self._expected)
        self._verify(folder / "left")

    def after_an_earlier_release(self, python: str) -> None:
        """A script that the release of this `python` has finished gets the same values from its store."""
        script, folder = self._script, self._folder("old")
        program = replace(
            script, body=[script.for_earlier_releases.get(it, it) for it in script.body]
        ).program()
        # With `overwrite` it would be computed anew.
        (folder / "script.py").write_text(program.replace("'overwrite': True", "'overwrite': False"))
        with Pass(folder, python=[python]) as old:
            seen, runs = old.finish(), self._runs(folder)
            assert old.process.returncode == 0, old.said()
        assert_equal(self._play(folder), seen)
        assert self._runs(folder) == runs, "a script that has finished begins another run"

    def _meddle(self, store: Path, act: str, until: float) -> tuple[rv.Run, float, list[int]] | None:
        """Returns the run that is current afterwards, with its spikes."""
        try:
            run = rv.open(store)
        except rv.NoRunError:
            return None
        if act == "extend" and until <= run.committed:
            until = run.committed + 5
        how = ["--out", store, "--duration", until, "--threads=1"]
        how += [f"--window={self._script.window}"] if self._script.window else []
        if act == "extend":
            done = command("run", store, *how)
        else:
            # This run begins as the script's does, and gets none of its later inputs.
            next(iter(run.models().values())).save(model := store.parent / "first.json")
            how += [f"--seed={run.seed}", "--overwrite", *["--trial=77"] * (act == "replace")]
            how += ["--from", store.parent / "parent"] if run.start else []
            assert (removed := command("remove", store, "--force")).returncode == 0, removed.stderr
            done = command("run", model, *how)
        assert done.returncode == 0 or "above the limit" in done.stderr, done.stderr
        with contextlib.suppress(rv.NoRunError):
            run = rv.open(store)
            if run.committed > run.start:
                return run, run.committed, run.spikes().steps.tolist()
        return None

    def _folder(self, name: str) -> Path:
        (folder := self._root / name).mkdir()
        (folder / "script.py").write_text(self._script.program())
        return folder

    def _play(self, folder: Path) -> list[Any]:
        with Pass(folder) as calm:
            seen = calm.finish()
            assert calm.process.returncode == 0, f"after line {len(seen) - 1}: {calm.said()}"
        return seen

    def _runs(self, folder: Path) -> list[str]:
        return sorted(str(it) for it in folder.glob("**/headers/*"))

    def _verify(self, folder: Path) -> None:
        verified = command("verify", folder / self._script.store, "--sample=3")
        assert verified.returncode == 0, verified.stdout + verified.stderr


def records(folder: Path, name: str) -> int:
    """How many records the logs of this `name` have in the script's stores."""
    logs = [it for pattern in (f"out*/{name}", f"out*/segment*/{name}") for it in folder.glob(pattern)]
    with contextlib.suppress(FileNotFoundError):
        return sum(1 for log in logs for it in log.iterdir() if it.suffix == ".json")
    return 0
