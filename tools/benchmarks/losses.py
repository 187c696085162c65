"""Time what the loss of machines costs, with machines as processes of one host.

    python -m tools.benchmarks.losses MODEL --duration 5000 --machines 4 --kill-at 20
    python -m tools.benchmarks.losses MODEL --duration 20000 --machines 16 --kill-every 30 --back-after 3
    python -m tools.benchmarks.losses MODEL --duration 2000 --machines 8 --window 2000 --kill-in-save
    python -m tools.benchmarks.losses MODEL --duration 3000 --machines 16 --harshness 4 --kill-at-ms 2000

It makes an undisturbed run and one with losses, and compares their times, spikes and weights.
Only working machines are killed. With a `--harshness`, packets are delayed as in `tools.benchmarks.cloud`.
Other options go to `ranvier run`.
"""

import argparse
import itertools
import json
import os
import random
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

from .cloud import prepared_cloud

ROOT = Path(__file__).parents[2]
RANVIER = os.environ.get("RANVIER", str(ROOT / "target/release/ranvier"))
# All machines have read an epoch's record after this time.
NEWS_S = 0.1


@dataclass
class Result:
    """The time to the last commit, and the digests of the spikes and the weights."""

    took_s: float
    digests: tuple[str, str]


def output(*words: str) -> str:
    return subprocess.run([RANVIER, *words], capture_output=True, text=True, check=False).stdout


def costs(commit: dict[str, Any]) -> str:
    """What a step of a window took the ranks, and the longest build in it."""
    timing, steps = commit["timing"], commit["state"]["end"] - commit["start"]
    busy_us = [(a + b) / steps for a, b in zip(timing["update_us"], timing["deliver_us"], strict=True)]
    build_s = max(timing.get("build_us", [0])) / 1e6
    return (
        f"a step is {sum(busy_us):.0f} us of work, {max(busy_us):.0f} on one rank; built in {build_s:.1f} s"
    )


@dataclass
class Host:
    """Where a machine is launched: the words that go before its command, and its address."""

    prefix: list[str]
    address: str


@contextmanager
def test_hosts(count: int, harshness: float | None) -> Iterator[list[Host]]:
    if harshness is None:
        yield [Host([], "127.0.0.1")] * count
        return
    with prepared_cloud() as cloud:
        script = 'echo "$$ $ADDRESS"; exec sleep infinity'
        network = subprocess.Popen(
            cloud.command(count, harshness, 0, script), stdout=subprocess.PIPE, text=True
        )
        try:
            hosts = []
            for pid, address in map(str.split, itertools.islice(network.stdout or [], count)):
                cores = ",".join(map(str, os.sched_getaffinity(int(pid))))
                hosts.append(Host(["nsenter", "--net", "--uts", "-t", pid, "taskset", "-c", cores], address))
            yield hosts
        finally:
            network.kill()
            network.wait()


def records(store: Path) -> list[dict[str, Any]]:
    return [json.loads(path.read_text())["body"]["record"] for path in sorted(store.glob("log/*.json"))]


def working_pids(store: Path) -> set[int]:
    """Those of the latest epoch that has members."""
    members = [
        record["epoch"]["members"] for record in records(store) if record.get("epoch", {}).get("members")
    ]
    return {member["details"]["process"]["pid"] for member in members[-1]} if members else set()


def history(store: Path, began_s: float) -> Iterator[tuple[float, str]]:
    """The log's epochs and commits, each with its time since the launch."""
    for record in records(store):
        if commit := record.get("commit"):
            text = f"step {commit['state']['end']} is committed; {costs(commit)}"
            yield commit["timing"]["unix_ms"] / 1000 - began_s, text
        elif (epoch := record.get("epoch")) and epoch["members"]:
            details = epoch["plan"]
            kind = "a handover" if "handover" in epoch else "from the last commit"
            if "recovery" in details:
                kind = f"a recovery through step {details['recovery']['reached']}"
            text = f"{len(epoch['members'])} machines work, {kind}: {details['reason']}"
            yield details["unix_ms"] / 1000 - began_s, text


def follow(messages: IO[bytes], began_s: float, progress: list[tuple[float, float]]) -> None:
    """Notes when a machine has reached which time of the model."""
    for message in (json.loads(line) for line in messages if line.startswith(b"{")):
        if message["event"] == "progress":
            progress.append((time.time() - began_s, message["simulated_ms"]))
        elif message["event"] == "failed" or "goes back" in message["text"]:
            print(message["text"])


def standstill(progress: list[tuple[float, float]], killed_s: float, epochs_s: list[float]) -> str:
    """Word of the last steps before a kill may come until the next epoch has begun."""
    epoch_s = min((at_s for at_s in epochs_s if at_s > killed_s), default=killed_s)
    first_word_s = min((at_s for at_s, _ in progress if at_s > epoch_s + NEWS_S), default=epoch_s)
    reached_ms = max((time_ms for at_s, time_ms in progress if at_s <= first_word_s), default=0)
    passed_s = min((at_s for at_s, time_ms in progress if time_ms > reached_ms), default=None)
    after = "" if passed_s is None else f", and the run is beyond that {passed_s - killed_s:.1f} s later"
    return f"at {reached_ms} ms{after}"


def run(
    args: argparse.Namespace,
    options: list[str],
    kills_s: Iterator[float],
    is_first_kill_due: Callable[[Path, list[tuple[float, float]]], bool],
) -> Result:
    with (
        tempfile.TemporaryDirectory() as folder,
        test_hosts(args.machines + args.spares, args.harshness) as free_hosts,
    ):
        store, rng = Path(folder, "store"), random.Random(args.victims)
        command = [RANVIER, "run", args.model, "--out", str(store), "--duration", args.duration, *options]
        command += ["--machines", str(args.machines), "--progress", "json"]
        began_s, progress = time.time(), list[tuple[float, float]]()
        hosts = dict[int, Host]()

        def launch(*more: str) -> subprocess.Popen[bytes]:
            host = free_hosts.pop()
            words = [*host.prefix, *command, "--address", host.address, *more]
            machine = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
            hosts[machine.pid] = host
            threading.Thread(target=follow, args=(machine.stderr, began_s, progress), daemon=True).start()
            return machine

        killed, returns_s = list[tuple[float, int]](), list[float]()
        machines = [launch() for _ in range(args.machines)]
        spares = [launch("--spare") for _ in range(args.spares)]
        next_kill_s = next(kills_s, None)
        try:
            while all(machine.poll() is None for machine in machines):
                now_s = time.time() - began_s
                if now_s > args.give_up_after:
                    raise SystemExit(f"not finished after {now_s:.0f} s: {output('status', str(store))}")
                if not killed and is_first_kill_due(store, progress):
                    next_kill_s = now_s
                if next_kill_s is not None and now_s >= next_kill_s:
                    working = working_pids(store)
                    victim = rng.choice([it for it in machines if it.pid in working] or machines)
                    machines.remove(victim)
                    free_hosts.append(hosts[victim.pid])
                    victim.kill()
                    victim.wait()
                    killed.append((now_s, victim.pid))
                    returns_s.append(now_s + args.back_after)
                    next_kill_s = next(kills_s, None)
                if returns_s and now_s >= returns_s[0]:
                    returns_s.pop(0)
                    machines.append(launch())
                time.sleep(0.02)
        finally:
            for machine in machines + spares:
                machine.kill()
                machine.wait()
        logged = list(history(store, began_s))
        epochs_s = [at_s for at_s, text in logged if "machines" in text]
        events = [
            (at_s, f"pid {pid} is killed {standstill(progress, at_s, epochs_s)}") for at_s, pid in killed
        ]
        for at_s, text in sorted(events + logged):
            print(f"{at_s:7.1f} s  {text}")
        status = json.loads(output("verify", str(store), "--json"))
        if status["committed_ms"] != float(args.duration):
            raise SystemExit("THE RUN DID NOT FINISH")
        return Result(logged[-1][0], (status["spike_digest"], output("weights", str(store), "--digest")))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("model")
    parser.add_argument("--duration", required=True, metavar="MS")
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--spares", type=int, default=0)
    parser.add_argument("--kill-at", type=float, nargs="*", default=[], metavar="S")
    parser.add_argument("--kill-every", type=float, metavar="S")
    parser.add_argument("--kill-in-save", action="store_true", help="once the first state is being written")
    parser.add_argument("--kill-at-ms", type=float, default=float("inf"), help="of the model's time")
    parser.add_argument(
        "--harshness", type=float, help="of the delays; it needs root and at most 16 machines"
    )
    parser.add_argument("--back-after", type=float, default=float("inf"), metavar="S")
    parser.add_argument("--victims", type=int, default=0, metavar="SEED")
    parser.add_argument("--give-up-after", type=float, default=600, metavar="S")
    args, options = parser.parse_known_args()
    kills_s = itertools.count(args.kill_every, args.kill_every) if args.kill_every else iter(args.kill_at)

    def is_first_kill_due(store: Path, progress: list[tuple[float, float]]) -> bool:
        is_saving = args.kill_in_save and any(store.glob("state/*/*"))
        return is_saving or any(time_ms >= args.kill_at_ms for _, time_ms in progress[-1:])

    print("undisturbed")
    calm = run(args, options, iter([]), lambda *_: False)
    print("with losses")
    rough = run(args, options, kills_s, is_first_kill_due)
    if calm.digests != rough.digests:
        raise SystemExit(f"THE DIGESTS DIFFER: {calm.digests} and {rough.digests}")
    speed = calm.took_s / rough.took_s
    print(f"{calm.took_s:.1f} s became {rough.took_s:.1f} s, or {speed:.0%} of the speed, with equal digests")


if __name__ == "__main__":
    main()
