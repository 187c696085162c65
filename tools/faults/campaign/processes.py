"""Commands, signals and waiting."""

import os
import random
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TypeVar

from tools.simulators.commands import RANVIER

T = TypeVar("T")
now = time.time


def shell(command: str, check: bool = True) -> str:
    return subprocess.run(
        command, shell=True, check=check, capture_output=True, text=True, timeout=200
    ).stdout


def ranvier(*words: object, env: dict[str, str] | None = None) -> subprocess.CompletedProcess[str]:
    """Runs a command that may fail."""
    command = [str(word) for word in (RANVIER, *words)]
    return subprocess.run(command, capture_output=True, text=True, timeout=200, env=os.environ | (env or {}))


def false_clock() -> dict[str, str]:
    """The environment in which libfaketime moves the wall clock alone."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    return {"LD_PRELOAD": str(library), "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def descendants(pid: int) -> list[int]:
    found = []
    with suppress(OSError):
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            with suppress(OSError):
                for child in map(int, children.read_text().split()):
                    found += [child, *descendants(child)]
    return found


def send(pids: Iterable[int], number: int) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


@contextmanager
def crowded(pids: list[int]) -> Iterator[None]:
    """These processes share one core with two that never rest."""
    cores = sorted(os.sched_getaffinity(0))
    core = str(random.choice(cores))

    def confine(allowed: str) -> None:
        for pid in pids:
            shell(f"taskset --all-tasks --cpu-list --pid {allowed} {pid}", check=False)

    hogs = [
        subprocess.Popen(["taskset", "--cpu-list", core, "sh", "-c", "while :; do :; done"]) for _ in "ab"
    ]
    confine(core)
    try:
        yield
    finally:
        for hog in hogs:
            hog.kill()
            hog.wait()
        confine(",".join(map(str, cores)))


def wait_for(condition: Callable[[], T], seconds: float, every_s: float = 0.01) -> T:
    """The condition's first true value, or its last."""
    end = now() + seconds
    while not (met := condition()) and now() < end:
        time.sleep(every_s)
    return met
