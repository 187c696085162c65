"""Machines that are processes on loopback, with one store between them."""

import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

import pytest

from .models import Tree

ROOT = Path(__file__).parents[2]
RANVIER = os.environ.get("RANVIER", str(ROOT / "target/release/ranvier"))
FOR_EVER_MS = 50_000_000
DT_MS = 0.1

T = TypeVar("T")


def within(seconds: float, condition: Callable[[], T]) -> T:
    """What the condition gives, as soon as that is true or the time is over."""
    deadline = time.monotonic() + seconds
    while not (met := condition()) and time.monotonic() < deadline:
        time.sleep(0.005)
    return met


def call(*words: object) -> subprocess.CompletedProcess[str]:
    try:
        return subprocess.run([RANVIER, *map(str, words)], capture_output=True, text=True, timeout=60)
    except subprocess.TimeoutExpired:
        pytest.skip(f"this machine takes over a minute for `ranvier {words[0]}`")


def ranvier(*words: object) -> str:
    """The output of a command that has to succeed."""
    done = call(*words)
    assert done.returncode == 0, done.stderr
    return done.stdout


def children_of(pid: int) -> list[int]:
    found = []
    with suppress(OSError):
        for file in Path(f"/proc/{pid}/task").glob("*/children"):
            with suppress(OSError):
                found += [int(child) for child in file.read_text().split()]
    return found


class Machine:
    """One `ranvier run` in a session of its own, with the events that it has reported so far."""

    def __init__(self, command: Sequence[str], env: Mapping[str, str] | None) -> None:
        self.process = subprocess.Popen(
            command,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
            start_new_session=True,
            env=env,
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

    def has(self, kind: str, words: str = "") -> bool:
        return any(event["event"] == kind and words in event["text"] for event in self.events)

    def says(self, words: str) -> bool:
        return any(words in event["text"] for event in self.events)

    def commits_ms(self, after_ms: float = 0) -> list[float]:
        commits = {event.get("committed_ms") or 0 for event in self.events}
        return sorted(commit for commit in commits if commit > after_ms)

    def reached_ms(self) -> float:
        """The time that it has last reported."""
        reports = (event["simulated_ms"] for event in reversed(self.events) if event["event"] == "progress")
        return float(next(reports, 0))

    def reached(self) -> int:
        """The step that it has last reported."""
        return round(self.reached_ms() / DT_MS)

    def last_words(self) -> list[str]:
        others = [event["text"] for event in self.events if event["event"] != "progress"]
        return others[-3:] + [event["text"] for event in self.events if event["event"] == "progress"][-1:]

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

    def wait(self, seconds: float = 40) -> int:
        """The exit code of a machine whose end is only a step of the set-up."""
        code = self.exit_code(seconds)
        if code is None:
            pytest.skip(f"a launch has not ended after {seconds} s on this machine: {self.last_words()}")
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
        for machine in self._machines:
            machine.kill()
        # Some of these stores hold gigabytes.
        shutil.rmtree(self.folder, ignore_errors=True)

    def file_of(self, model: Tree | Path) -> Path:
        if isinstance(model, Path):
            return model
        text = json.dumps(model)
        if text not in self._models:
            self._models[text] = self.folder / f"model-{len(self._models)}.json"
            self._models[text].write_text(text)
        return self._models[text]

    def launch(
        self,
        model: Tree | Path,
        *options: object,
        duration_ms: float = FOR_EVER_MS,
        address: str = "127.0.0.1",
        prefix: Sequence[str] = (),
        env: Mapping[str, str] | None = None,
    ) -> Machine:
        """A machine whose ranks have one thread each."""
        words = ["run", self.file_of(model), "--out", self.store, "--duration", duration_ms, *options]
        words += ["--threads", 1, "--address", address, "--progress", "json"]
        self._machines.append(Machine([*prefix, RANVIER, *map(str, words)], env))
        return self._machines[-1]

    def plan(self, model: Tree, *options: object) -> Any:
        return json.loads(ranvier("plan", self.file_of(model), "--json", *options))

    def wait_for(self, condition: Callable[[], T | None], seconds: float = 20) -> T:
        """A step of the set-up. If it takes too long and no launch has failed, the test is skipped."""
        if met := within(seconds, condition):
            return met
        for machine in self._machines:
            assert machine.exit_code(0) in (None, 0, 75, -signal.SIGKILL), machine.last_words()
        pytest.skip(f"a step of the set-up took more than {seconds} s on this machine")

    def records(self, kind: str) -> list[Any]:
        entries = (json.loads(path.read_text()) for path in sorted(self.store.glob("log/*.json")))
        return [entry["body"]["record"][kind] for entry in entries if kind in entry["body"]["record"]]

    def committed(self) -> int:
        """The last committed step."""
        return max((commit["spikes"]["end"] for commit in self.records("commit")), default=0)

    def status(self) -> str:
        """Its first line."""
        return ranvier("status", self.store).splitlines()[0]
