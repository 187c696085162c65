"""A script on three machines gets the bits of an undisturbed one, while they and the script are struck.

The fault campaign has the longer scenario `brian`. BRIAN_FAULT_SEEDS=5:9 tries other orders.
"""

import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from typing import Any

import pytest

import ranvier as rv
from tools.faults.campaign.processes import descendants, send, wait_for

SEEDS = range(*map(int, os.environ.get("BRIAN_FAULT_SEEDS", "0:2").split(":")))
FAULTS = ["kill a rank", "kill a machine", "kill all machines", "stop a machine", "pause", "kill the script"]
# Each fault comes once in a run with a `network_operation`, and once in a run without.
RUNS = 2 * len(FAULTS) + 1
# It starts a machine again when that is killed or stopped.
LAUNCHER = 'for n in 1 2 3; do while "$@"; [ $? -gt 128 -o $? -eq 75 ]; do sleep 0.5; done & done; wait'
SPREAD = {"machines": 3, "launcher": ["bash", "-c", LAUNCHER, "launcher"], "address": "127.0.0.1"}
SPREAD |= {"placement": "interleaved", "timeout": 2}


class Script:
    def __init__(self, options: dict[str, Any]) -> None:
        command = [sys.executable, "-m", "tests.brian.struck_script", json.dumps(options)]
        root, pipe = Path(__file__).parents[2], subprocess.PIPE
        self.process = subprocess.Popen(command, cwd=root, stdin=pipe, stdout=pipe, text=True)

    def begin_run(self) -> None:
        print(file=self.process.stdin, flush=True)

    def answer(self) -> str:
        assert self.process.stdout
        return self.process.stdout.readline()

    def take_runs(self, count: int) -> list[str]:
        for _ in range(count):
            self.begin_run()
        return [self.answer() for _ in range(count)]

    def processes(self, word: str) -> list[int]:
        """Its descendants that have this word on their command line, but for any shell."""
        own = {pid: words_of(pid) for pid in descendants(self.process.pid)}
        return [pid for pid, words in own.items() if word in words and words[0] != "bash"]


def words_of(pid: int) -> list[str]:
    try:
        return Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    except OSError:
        return []


@contextmanager
def running(options: dict[str, Any]) -> Iterator[Script]:
    script = Script(options)
    with script.process:
        try:
            yield script
        finally:
            below = descendants(script.process.pid)
            script.process.kill()
            send(below, SIGCONT)
    assert wait_for(lambda: not any(any(words_of(it)) for it in below), 120), "processes outlive their script"


@pytest.fixture(scope="module")
def undisturbed() -> list[str]:
    with running({}) as script:
        answers = script.take_runs(RUNS)
    assert int(answers[-1].split()[0]) > 3000
    return answers


@pytest.mark.parametrize("seed", SEEDS)
def test_a_script_gets_the_same_bits_whatever_is_struck(
    undisturbed: list[str], seed: int, tmp_path: Path
) -> None:
    draw = Random(seed)
    faults = [
        it for pair in zip(*(draw.sample(FAULTS, len(FAULTS)) for _ in "ab"), strict=True) for it in pair
    ]
    done = 1
    while done < RUNS:
        with running(SPREAD | {"out": str(tmp_path)}) as script:
            assert script.take_runs(done) == undisturbed[:done]
            while done < RUNS:
                script.begin_run()
                fault, done = faults[done - 1], done + 1
                paused = strike(script, fault, draw, tmp_path / f"segment{done - 1:03}")
                if fault == "kill the script":
                    break
                assert script.answer() == undisturbed[done - 1], fault
                send(paused, SIGCONT)
    # On one machine, a finished script gets all its answers from the stores.
    with running({"out": str(tmp_path)}) as script:
        assert script.take_runs(RUNS) == undisturbed
    rv.open(tmp_path / "segment001").verify(sample=5)


def strike(script: Script, fault: str, draw: Random, store: Path) -> list[int]:
    """Strike while the machines begin a run or work on it, and return the processes that stay paused."""
    assert wait_for(lambda: store.exists() and script.processes("worker"), 120)
    time.sleep(draw.uniform(0, 0.6))
    machines, ranks = (wait_for(lambda word=it: script.processes(word), 120) for it in ("serve", "worker"))  # type: ignore[misc]
    machine = [one := draw.choice(machines), *descendants(one)]
    match fault:
        case "kill a rank":
            send([draw.choice(ranks)], SIGKILL)
        case "kill a machine":
            send(machine, SIGKILL)
        case "kill all machines":
            send(machines + ranks, SIGKILL)
        case "stop a machine":
            send([one], SIGTERM)
        case "pause":
            send(machine, SIGSTOP)
            return machine
    return []
