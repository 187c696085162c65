"""Time what one bad machine costs a run, with machines as processes that have cores of their own.

    python -m tools.benchmarks.slow_machine MODEL... --duration MS [--programs OLD NEW] [--faults FAULT...]

A fault strikes one machine from its first step to the end of the run:

    stutter    it pauses for 1.5 s of every 2
    pauses     it pauses for 1.5 s of every 5
    half       it shares each of its cores with a busy loop
    throttled  it pauses for 20 ms of every 40, as under a CPU quota
    wandering  the busy loops go on to another machine every 20 s

Each run is compared with the same program's calm run, in time and in its spikes. Without a spare, the best
that can be done for one machine of four is 1.33 times the calm run if it stands by, and 1.14 at half speed.
"""

import argparse
import itertools
import json
import os
import shlex
import signal
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

# For how long a machine pauses, and for how long it then runs.
PAUSES_S = {"stutter": (1.5, 0.5), "pauses": (1.5, 3.5), "throttled": (0.02, 0.02)}
# For how long the busy loops stay with one machine.
BUSY_S = {"half": None, "wandering": 20.0}
FAULTS = [*PAUSES_S, *BUSY_S]


@dataclass
class Machine:
    """A `ranvier run`, whose children are its ranks."""

    process: subprocess.Popen[bytes]
    cores: list[int]
    has_begun: threading.Event = field(default_factory=threading.Event)
    epochs: list[tuple[float, dict[str, Any]]] = field(default_factory=list)

    def signal(self, number: int) -> None:
        children = Path(f"/proc/{self.process.pid}/task").glob("*/children")
        with suppress(OSError):
            for pid in [self.process.pid, *(int(it) for path in children for it in path.read_text().split())]:
                os.kill(pid, number)

    def follow(self, began_s: float) -> None:
        for event in (json.loads(line) for line in self.process.stderr or () if line.startswith(b"{")):
            if event["event"] == "epoch":
                self.epochs.append((time.monotonic() - began_s, event))
            elif event.get("simulated_ms"):
                self.has_begun.set()
        self.has_begun.set()


def pinned(cores: list[int], command: list[str], running: ExitStack) -> subprocess.Popen[bytes]:
    words = ["taskset", "-c", ",".join(map(str, cores)), *command]
    process = running.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE))
    running.callback(process.kill)
    return process


def strike(fault: str, machines: list[Machine], is_over: threading.Event) -> None:
    """Begins with the last machine, which was launched too late to lead."""
    machines[-1].has_begun.wait()
    while fault in PAUSES_S and not is_over.wait(PAUSES_S[fault][1]):
        machines[-1].signal(signal.SIGSTOP)
        is_over.wait(PAUSES_S[fault][0])
        machines[-1].signal(signal.SIGCONT)
    for machine in itertools.cycle(reversed(machines)) if fault in BUSY_S else ():
        with ExitStack() as loops:
            for core in machine.cores:
                pinned([core], ["sh", "-c", "while :; do :; done"], loops)
            if is_over.wait(BUSY_S[fault]):
                return


def run(program: str, model: str, fault: str, arguments: argparse.Namespace) -> tuple[float, str, str]:
    """The time until the first machine ends, the digest of the spikes, and when the plan changed."""
    cores, is_over = sorted(os.sched_getaffinity(0)), threading.Event()
    with tempfile.TemporaryDirectory(dir=arguments.folder) as store, ExitStack() as running:
        command = [program, "run", model, f"--out={store}", f"--duration={arguments.duration}", "--json"]
        command += [f"--machines={arguments.machines}", "--address=127.0.0.1", "--progress=json"]
        command += [f"--memory={arguments.memory}", *shlex.split(arguments.options)]
        began_s, machines = time.monotonic(), list[Machine]()
        for nth in range(arguments.machines + arguments.spares):
            own = cores[nth * arguments.cores :][: arguments.cores]
            role = ["--spare"] * (nth >= arguments.machines)
            machines.append(Machine(pinned(own, [*command, *role], running), own))
            threading.Thread(target=machines[-1].follow, args=(began_s,), daemon=True).start()
            time.sleep(0.1 if nth == 0 else 0)
        striking = threading.Thread(target=strike, args=(fault, machines[: arguments.machines], is_over))
        striking.start()
        first = machines[0].process
        summary = first.stdout.read() if first.stdout else b""
        took_s = time.monotonic() - began_s
        is_over.set()
        striking.join()
        if first.wait():
            sys.exit(f"{program} failed with the exit code {first.returncode}")
        plans = ", ".join(f"{it['working_machines']} from {at_s:.1f} s" for at_s, it in machines[0].epochs)
        return took_s, json.loads(summary)["spike_digest"], plans


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("models", nargs="+")
    parser.add_argument("--duration", type=float, required=True, help="in ms")
    parser.add_argument("--programs", nargs="+", default=["target/release/ranvier"])
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=["stutter", "half"])
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--spares", type=int, default=0)
    parser.add_argument("--cores", type=int, default=1, help="of each machine")
    parser.add_argument("--memory", default="4GiB", help="of each machine")
    parser.add_argument("--options", default="", help="further options of `ranvier run`, as one word")
    parser.add_argument("--folder", help="where the stores lie while they are in use")
    arguments = parser.parse_args()
    if (arguments.machines + arguments.spares) * arguments.cores > len(os.sched_getaffinity(0)):
        parser.error("there are not enough cores for each machine to have its own")
    for model in arguments.models:
        calm_s, digests = dict[str, float](), set()
        for fault, program in itertools.product(["calm", *arguments.faults], arguments.programs):
            took_s, digest, plans = run(program, model, fault, arguments)
            digests.add(digest)
            print(
                f"{Path(model).stem}, {fault}, {program}: {took_s:.1f} s,",
                f"{took_s / calm_s.setdefault(program, took_s):.2f} times; working machines: {plans}",
                flush=True,
            )
        if len(digests) > 1:
            sys.exit(f"the spikes differ: {sorted(digests)}")


if __name__ == "__main__":
    main()
