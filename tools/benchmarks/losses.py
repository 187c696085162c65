"""Time what the loss of machines costs, with machines as processes of one host.

    python -m tools.benchmarks.losses MODEL --duration 5000 --machines 4 --kill-at 20
    python -m tools.benchmarks.losses MODEL --duration 20000 --machines 16 --kill-every 30 --back-after 3

It makes an undisturbed run and one with losses, and compares their times, spikes and weights. Other options go to `ranvier run`.
"""

import argparse
import itertools
import json
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).parents[2]
RANVIER = os.environ.get("RANVIER", str(ROOT / "target/release/ranvier"))


@dataclass
class Result:
    took_s: float
    digests: tuple[str, str]


def output(*words: str) -> str:
    return subprocess.run([RANVIER, *words], capture_output=True, text=True, check=False).stdout


def history(store: Path, began_s: float) -> Iterator[tuple[float, str]]:
    """The log's epochs and commits, each with its time since the launch."""
    for path in sorted(store.glob("log/*.json")):
        record = json.loads(path.read_text())["body"]["record"]
        if commit := record.get("commit"):
            yield commit["timing"]["unix_ms"] / 1000 - began_s, f"step {commit['state']['end']} is committed"
        elif (epoch := record.get("epoch")) and epoch["members"]:
            details = epoch["plan"]
            kind = "a handover" if "handover" in epoch else "from the last commit"
            if "recovery" in details:
                kind = f"a recovery through step {details['recovery']['reached']}"
            text = f"{len(epoch['members'])} machines, {kind}: {details['reason']}"
            yield details["unix_ms"] / 1000 - began_s, text


def run(args: argparse.Namespace, options: list[str], kills_s: Iterator[float]) -> Result:
    with tempfile.TemporaryDirectory() as folder:
        store, rng = Path(folder, "store"), random.Random(args.victims)
        command = [RANVIER, "run", args.model, "--out", str(store), "--duration", args.duration, *options]
        command += ["--machines", str(args.machines), "--address", "127.0.0.1", "--progress", "none"]

        def launch(*more: str) -> subprocess.Popen[bytes]:
            return subprocess.Popen([*command, *more], stdout=subprocess.DEVNULL)

        began_s, events, returns_s = time.time(), [], list[float]()
        machines = [launch() for _ in range(args.machines)]
        spares = [launch("--spare") for _ in range(args.spares)]
        next_kill_s = next(kills_s, None)
        try:
            while all(machine.poll() is None for machine in machines):
                now_s = time.time() - began_s
                if now_s > args.give_up_after:
                    raise SystemExit(f"not finished after {now_s:.0f} s: {output('status', str(store))}")
                if next_kill_s is not None and now_s >= next_kill_s:
                    victim = machines.pop(rng.randrange(len(machines)))
                    victim.kill()
                    victim.wait()
                    events.append((now_s, f"pid {victim.pid} is killed"))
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
    parser.add_argument("--back-after", type=float, default=float("inf"), metavar="S")
    parser.add_argument("--victims", type=int, default=0, metavar="SEED")
    parser.add_argument("--give-up-after", type=float, default=600, metavar="S")
    args, options = parser.parse_known_args()
    kills_s = itertools.count(args.kill_every, args.kill_every) if args.kill_every else iter(args.kill_at)
    print("undisturbed")
    calm = run(args, options, iter([]))
    print("with losses")
    rough = run(args, options, kills_s)
    if calm.digests != rough.digests:
        raise SystemExit(f"THE DIGESTS DIFFER: {calm.digests} and {rough.digests}")
    print(
        f"{calm.took_s:.1f} s became {rough.took_s:.1f} s, which is {calm.took_s / rough.took_s:.0%} of the speed, "
        "with the same spikes and weights"
    )


if __name__ == "__main__":
    main()
