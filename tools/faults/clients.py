"""Real clients, each of which writes down what it asked and what it got."""

import json
import random
import re
import secrets
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from io import BufferedIOBase

from .record import Entry, Recorder
from .stream import SLICE_STEPS, SPIKES, command_for, slices

ANSWER_FIELDS = ("committed_ms", "dt_ms", "spikes", "spike_digest", "epochs", "finished")
STATUS_FIELDS = (
    "state",
    "waiting",
    "waiting_for_machine",
    "machines",
    "machines_wanted",
    "damaged",
    "window_ends_ms",
)


def launch(recorder: Recorder, command: list[str]) -> int:
    """Runs a `ranvier run`, passes it the signals that ask it to stop, and returns its exit code."""
    host = socket.gethostname()
    command = [*command, "--json", "--progress", "json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as run:
        assert run.stdout
        assert run.stderr
        for stop in (signal.SIGTERM, signal.SIGUSR1):
            signal.signal(stop, lambda number, _: run.send_signal(number))
        recorder.write("launch", host=host, pid=run.pid, command=command)
        for line in run.stderr:
            said = json.loads(line) if line.startswith("{") else {"event": "text", "text": line.strip()}
            recorder.write("said", host=host, **{key: said[key] for key in said if key != "kind"})
        summary = _answer(run.stdout.read())
    recorder.write("exit", host=host, code=run.returncode, **summary)
    return run.returncode


class Observer:
    """Watches a store with `status`, `verify`, `weights`, followers and ranged readers, all at once."""

    def __init__(self, recorder: Recorder, ranvier: str, store: str, traces: list[str]) -> None:
        self._recorder, self._ranvier, self._store = recorder, ranvier, store
        self._outputs = [SPIKES, *traces]
        self._latest: Entry = {}

    def watch(
        self, status_every_s: float, read_every_s: float, verify_every_s: float, weights_every_s: float | None
    ) -> None:
        """Returns when the followers do, which should be at the end of the run."""
        done = threading.Event()

        def repeat(call: Callable[[], object], every_s: float) -> None:
            while not done.wait(every_s):
                call()

        chores: list[tuple[Callable[[], object], float]] = [
            (partial(self.ask, "status"), status_every_s),
            (partial(self.ask, "verify"), verify_every_s),
            *((partial(self.read_at_random, output), read_every_s) for output in self._outputs),
            *([(self.read_weights, weights_every_s)] if weights_every_s else []),
        ]
        threads = [threading.Thread(target=repeat, args=chore, daemon=True) for chore in chores]
        for thread in threads:
            thread.start()
        self.read_to_the_end()
        done.set()
        for thread in threads:
            thread.join()
        self.ask("status")
        self.ask("verify")
        if weights_every_s:
            self.read_weights()

    def read_to_the_end(self) -> None:
        """Follows the outputs side by side. `weights` cannot follow, so its tables are read afterwards."""
        afterwards = [output for output in self._outputs if output.startswith("weights")]
        with ThreadPoolExecutor(len(self._outputs)) as pool:
            live = [output for output in self._outputs if output not in afterwards]
            list(pool.map(lambda output: self.read(output, ["--follow"], 0, None), live))
        for output in afterwards:
            self.read(output, [], 0, None)

    def ask(self, verb: str) -> None:
        asked_s = time.time()
        done = subprocess.run([self._ranvier, verb, self._store, "--json"], capture_output=True, text=True)
        answer = _answer(done.stdout)
        self._latest = answer or self._latest
        self._recorder.write(verb, asked_s=asked_s, code=done.returncode, error=done.stderr, **answer)

    def read_weights(self) -> None:
        """The command names the commit whose weights it read, unless that ended the run."""
        if not self._latest.get("committed_ms"):
            return
        asked_s = time.time()
        command = command_for(self._ranvier, "weights --digest", self._store)
        done = subprocess.run(command, capture_output=True, text=True)
        answer: Entry = {}
        if done.returncode == 0:
            named = re.search(r"its weights at (\S+) ms", done.stderr)
            answer = {"digest": done.stdout.strip()}
            answer |= {"committed_ms": float(named[1])} if named else {}
        self._recorder.write("weights", asked_s=asked_s, code=done.returncode, error=done.stderr, **answer)

    def read_at_random(self, output: str) -> None:
        """Half of the ranges reach past the last commit, where a careless reader would find saved parts."""
        if not self._latest:
            return
        dt_ms = self._latest["dt_ms"]
        committed = round(self._latest["committed_ms"] / dt_ms) // SLICE_STEPS
        first = random.choice([random.randint(0, committed), max(0, committed - 5)])
        start, end = first * SLICE_STEPS, (first + random.randint(1, 100)) * SLICE_STEPS
        self.read(output, ["--from", f"{start * dt_ms:.6f}", "--to", f"{end * dt_ms:.6f}"], start, end)

    def read(self, output: str, options: list[str], start: int, end: int | None) -> None:
        reader, asked_s = secrets.token_hex(4), time.time()
        command = command_for(self._ranvier, output, self._store, *options)
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            assert isinstance(process.stdout, BufferedIOBase)
            for found in slices(process.stdout):
                self._recorder.write("slice", reader=reader, output=output, **found)
        asked = {"output": output, "asked_s": asked_s, "start": start, "end": end}
        self._recorder.write("read", reader=reader, code=process.returncode, **asked)


def _answer(stdout: str) -> Entry:
    whole = json.loads(stdout.splitlines()[-1]) if stdout else {}
    return {field: whole[field] for field in ANSWER_FIELDS + STATUS_FIELDS if field in whole}
