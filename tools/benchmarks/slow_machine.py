"""Measure how much of its speed a run keeps if one of its four machines has half of its own.

    python tools/benchmarks/slow_machine.py MODEL [--cores 2] [--seconds 12]

The machines are processes with cores of their own. The slow one shares each of its cores with a busy loop,
or has half its cores taken away once it has begun. Speeds are from the commits of the second half of each
run. The ideal is 87.5%.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

MACHINES = 4


def confine(pid: int, cores: list[int]) -> None:
    """Moves a process to these cores, with its threads and its descendants."""
    for task in Path(f"/proc/{pid}/task").iterdir():
        os.sched_setaffinity(int(task.name), cores)
    for child in subprocess.run(["pgrep", "-P", str(pid)], capture_output=True, check=False).stdout.split():
        confine(int(child), cores)


def ms_a_second(arguments: argparse.Namespace, handicap: str) -> tuple[float, int]:
    """The speed of one run, and its number of plans."""
    cores = sorted(os.sched_getaffinity(0))
    pins = [cores[nth * arguments.cores :][: arguments.cores] for nth in range(MACHINES)]
    with tempfile.TemporaryDirectory() as store, ExitStack() as running:

        def start(pin: list[int], command: list[str]) -> subprocess.Popen[bytes]:
            pinned = ["taskset", "-c", ",".join(map(str, pin)), *command]
            process = running.enter_context(subprocess.Popen(pinned, stderr=subprocess.PIPE))
            running.callback(process.kill)
            return process

        run = [
            arguments.program,
            "run",
            arguments.model,
            "--out",
            store,
            "--duration",
            "1e6",
            "--machines",
            "4",
        ]
        slow, *_ = [start(pin, [*run, "--progress", "none"]) for pin in pins[1:]]
        commits: list[tuple[float, float]] = []
        plans = 0
        for line in start(pins[0], [*run, "--progress", "json"]).stderr or ():
            event = json.loads(line)
            plans += event["event"] == "epoch"
            if event.get("committed_ms", 0) <= (commits[-1][1] if commits else 0):
                continue
            if not commits and handicap == "busy loops":
                for core in pins[1]:
                    start([core], ["sh", "-c", "while :; do :; done"])
            elif not commits and handicap == "half its cores":
                confine(slow.pid, pins[1][: arguments.cores // 2])
            commits.append((time.monotonic(), event["committed_ms"]))
            if commits[-1][0] - commits[0][0] >= arguments.seconds:
                break
    (began_s, from_ms), (ended_s, to_ms) = commits[(len(commits) - 1) // 2], commits[-1]
    return (to_ms - from_ms) / (ended_s - began_s), plans


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model")
    parser.add_argument("--cores", type=int, default=2, help="of each machine")
    parser.add_argument("--seconds", type=float, default=12)
    parser.add_argument("--program", default="target/release/ranvier")
    arguments = parser.parse_args()
    calm, _ = ms_a_second(arguments, "none")
    print(f"undisturbed: {calm:.1f} ms a second")
    for handicap in "busy loops", "half its cores":
        speed, plans = ms_a_second(arguments, handicap)
        print(f"{handicap}: {speed / calm:.1%} with {plans} plans")


if __name__ == "__main__":
    main()
