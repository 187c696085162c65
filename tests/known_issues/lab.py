"""Machines that are processes on loopback, with one store between them."""

import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from textwrap import dedent
from typing import Any, TypeVar

from .models import Tree

ROOT = Path(__file__).parents[2]
RANVIER = os.environ.get("RANVIER", str(ROOT / "target/release/ranvier"))
FOR_EVER_MS = 50_000_000
# No step of a test takes this long on any machine, unless it hangs.
PATIENCE_S = 300
QUIET: dict[str, Any] = {"threads": 1, "progress": False}

T = TypeVar("T")


def within(seconds: float, condition: Callable[[], T]) -> T:
    """What the condition gives, as soon as that is true or the time is over."""
    deadline = time.monotonic() + seconds
    while not (met := condition()) and time.monotonic() < deadline:
        time.sleep(0.005)
    return met


def execute(*command: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([*map(str, command)], capture_output=True, text=True, timeout=PATIENCE_S)


def call(*words: object) -> subprocess.CompletedProcess[str]:
    return execute(RANVIER, *words)


def python(script: str) -> list[str]:
    """The command that runs a script in a process of its own."""
    return [sys.executable, "-c", dedent(script)]


def output(*command: object) -> str:
    """Of a command that has to succeed."""
    done = execute(*command)
    assert done.returncode == 0, done.stderr
    return done.stdout


def ranvier(*words: object) -> str:
    return output(RANVIER, *words)


def retired_in(store: object) -> list[str]:
    """The names of the retired runs, the latest first."""
    return [it["run"] for it in json.loads(ranvier("status", store, "--json"))["retired"]]


def children_of(pid: int) -> list[int]:
    found = []
    with suppress(OSError):
        for file in Path(f"/proc/{pid}/task").glob("*/children"):
            with suppress(OSError):
                found += [int(child) for child in file.read_text().split()]
    return found


class Machine:
    """One command in a session of its own, with the events that it has reported so far."""

    def __init__(self, command: Sequence[str]) -> None:
        self.process = subprocess.Popen(
            command,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )
        self.pid = self.process.pid
        self.events: list[dict[str, Any]] = []
        self._listener = threading.Thread(target=self._listen, daemon=True)
        self._listener.start()

    def _listen(self) -> None:
        assert self.process.stderr
        with self.process.stderr as lines:
            for line in lines:
                is_event = line.startswith("{") and line.endswith("}\n")
                self.events.append(json.loads(line) if is_event else {"event": "text", "text": line})

    def says(self, words: str) -> bool:
        return any(words in event["text"] for event in self.events)

    def reached_ms(self) -> float:
        """The time that it has last reported."""
        reports = (event["simulated_ms"] for event in reversed(self.events) if event["event"] == "progress")
        return float(next(reports, 0))

    def last_words(self) -> list[str]:
        """Among them are any reports of a stall."""
        others = [event["text"] for event in self.events if event["event"] != "progress"]
        stalls = [it for it in others[:-3] if "has seen no progress" in it]
        return (
            stalls
            + others[-3:]
            + [event["text"] for event in self.events if event["event"] == "progress"][-1:]
        )

    def ranks(self) -> list[int]:
        return children_of(self.pid)

    def is_alive(self) -> bool:
        return self.process.poll() is None

    def exit_code(self, within_s: float) -> int | None:
        """`None` if it is still running by then."""
        with suppress(subprocess.TimeoutExpired):
            self.process.wait(within_s)
            self._listener.join(5)
        return self.process.poll()

    def wait(self) -> int:
        """The exit code of a machine that has to end."""
        code = self.exit_code(PATIENCE_S)
        assert code is not None, f"a launch hangs: {self.last_words()}"
        return code

    def send(self, number: int) -> None:
        """To the command and its ranks."""
        if self.is_alive():
            os.killpg(self.pid, number)

    def kill(self) -> None:
        # Under `mpirun`, the ranks have process groups of their own.
        ranks = self.ranks() if self.is_alive() else []
        self.send(signal.SIGKILL)
        for rank in ranks:
            with suppress(ProcessLookupError):
                os.kill(rank, signal.SIGKILL)
        self.process.wait()


class Lab:
    """Launches machines into its `store`, and reads the log there."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.store = folder / "store"
        self._machines: list[Machine] = []
        self._models: dict[str, Path] = {}

    def close(self) -> None:
        if any(machine.is_alive() for machine in self._machines):
            # Pytest shows this if the test has failed.
            subprocess.run(["timeout", "20", RANVIER, "status", self.store], check=False)
        for machine in self._machines:
            machine.kill()
        # Some of these stores hold gigabytes.
        shutil.rmtree(self.folder, ignore_errors=True)

    def file_of(self, model: Tree) -> Path:
        text = json.dumps(model)
        if text not in self._models:
            self._models[text] = self.folder / f"model-{len(self._models)}.json"
            self._models[text].write_text(text)
        return self._models[text]

    def start(self, *command: object) -> Machine:
        self._machines.append(Machine([*map(str, command)]))
        return self._machines[-1]

    def words(self, model: Tree, *options: object, duration_ms: float) -> list[object]:
        """Those of a launch whose ranks have one thread each."""
        words = ["run", self.file_of(model), "--out", self.store, "--duration", duration_ms, *options]
        return [*words, "--threads", 1, "--address", "127.0.0.1"]

    def run(self, model: Tree, *options: object, duration_ms: float) -> Any:
        """The summary of a launch that has to finish."""
        return json.loads(ranvier(*self.words(model, *options, "--json", duration_ms=duration_ms)))

    def launch(
        self, model: Tree, *options: object, duration_ms: float = FOR_EVER_MS, prefix: Sequence[str] = ()
    ) -> Machine:
        words = self.words(model, *options, "--progress", "json", duration_ms=duration_ms)
        return self.start(*prefix, RANVIER, *words)

    def plan(self, model: Tree, *options: object) -> Any:
        return json.loads(ranvier("plan", self.file_of(model), "--json", *options))

    def wait_for(self, condition: Callable[[], T | None]) -> T:
        """A step of the set-up, which has to come."""
        met = within(PATIENCE_S, condition)
        assert met, f"the set-up hangs: {[machine.last_words() for machine in self._machines]}"
        return met

    def records(self, kind: str) -> list[Any]:
        entries = (json.loads(path.read_text()) for path in sorted(self.store.glob("log/*.json")))
        return [entry["body"]["record"][kind] for entry in entries if kind in entry["body"]["record"]]

    def committed(self) -> int:
        """The last committed step."""
        return max((commit["spikes"]["end"] for commit in self.records("commit")), default=0)
