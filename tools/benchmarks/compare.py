"""Compare builds of Ranvier on networks that nobody has tuned for: fresh seeds of `examples/family.py`.

    python -m tools.benchmarks.compare old/ranvier target/release/ranvier
    python -m tools.benchmarks.compare older/ranvier old/ranvier new/ranvier --cores 8 --seeds 1 2 3
    python -m tools.benchmarks.compare ranvier 'ranvier --synapses drawn' --model examples/microcircuit.json

The last build is the candidate. Each runs with default options, or those that follow its path. A time is in
seconds from launch to exit, and builds are compared by their medians. Only the standard library is needed.
"""

import argparse
import json
import os
import secrets
import shlex
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from statistics import geometric_mean, median

FAMILY = Path(__file__).parents[2] / "examples/family.py"


@dataclass
class Run:
    """What one run took, and what it found."""

    seconds: float
    peak_mib: float
    digest: str
    rate_hz: float


def run(build: str, model: Path, duration_ms: int) -> Run:
    program, *options = shlex.split(build)
    with tempfile.TemporaryDirectory() as folder:
        command = [program, "run", str(model), "--out", f"{folder}/store", "--duration", str(duration_ms)]
        began = time.perf_counter()
        done = subprocess.run([*command, "--json", *options], capture_output=True, text=True, check=False)
        seconds = time.perf_counter() - began
    if done.returncode != 0:
        sys.exit(f"{build} failed on {model.name}:\n{done.stderr}")
    summary = json.loads(done.stdout.splitlines()[-1])
    return Run(seconds, summary["peak_rss_mib"], summary["spike_digest"], summary["mean_rate_hz"])


def agreement(runs: list[list[Run]]) -> str:
    """Builds with different numerics have different spikes, but their rates must be close."""
    if any(len({run.digest for run in repeats}) > 1 for repeats in runs):
        sys.exit("one build gave different spikes for the same seed")
    if len({repeats[0].digest for repeats in runs}) == 1:
        return "same spikes"
    rates_hz = [repeats[0].rate_hz for repeats in runs]
    return f"rates {min(rates_hz):.2f} to {max(rates_hz):.2f} Hz"


def describe(repeats: list[Run]) -> str:
    """The time of each run, and the most memory that any took."""
    times = " ".join(f"{run.seconds:.3g}" for run in repeats)
    return f"{times} s, {max(run.peak_mib for run in repeats):.0f} MiB"


def compare(name: str, model: Path, args: argparse.Namespace) -> list[float]:
    """Prints a line for one model, and returns each build's time. The builds take turns."""
    rounds = [[run(build, model, args.duration) for build in args.builds] for _ in range(args.repeats)]
    runs = [list(repeats) for repeats in zip(*rounds, strict=True)]
    seconds = [median(run.seconds for run in repeats) for repeats in runs]
    print(name, *map(describe, runs), agreement(runs), sep=" | ", flush=True)
    return seconds


def summarize(label: str, speeds: dict[str, float]) -> None:
    worst, best = min(speeds, key=speeds.__getitem__), max(speeds, key=speeds.__getitem__)
    print(
        f"against {label}: {geometric_mean(speeds.values()):.2f} times as fast in the geometric mean, "
        f"{speeds[worst]:.2f} at worst ({worst}), {speeds[best]:.2f} at best ({best})"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("builds", nargs="+", help="paths of ranvier, each perhaps with options")
    parser.add_argument("--count", type=int, default=20, help="how many fresh seeds to draw")
    parser.add_argument("--seeds", type=int, nargs="+", help="in place of fresh ones")
    parser.add_argument("--plain", action="store_true", help="only the networks of family.py --plain")
    parser.add_argument("--learning", action="store_true", help="those of family.py --learning")
    parser.add_argument(
        "--model", type=Path, nargs="+", default=[], help="model files, in place of the family"
    )
    parser.add_argument("--duration", type=int, default=5000, help="in ms")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cores", type=int, help="use only so many")
    args = parser.parse_args()
    if args.cores:
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: args.cores])

    seconds = {model.stem: compare(model.stem, model, args) for model in args.model}
    fresh = [] if args.model else [secrets.randbelow(10**6) for _ in range(args.count)]
    with tempfile.TemporaryDirectory() as folder:
        for seed in args.seeds or fresh:
            options = [str(seed), "--duration", str(args.duration), *["--plain"] * args.plain]
            options += ["--learning"] * args.learning
            model = Path(folder) / f"family-{seed}.json"
            model.write_bytes(subprocess.check_output([sys.executable, FAMILY, *options]))
            seconds[f"seed {seed}"] = compare(f"seed {seed}", model, args)

    for nth, build in enumerate(args.builds[:-1]):
        summarize(build, {name: times[nth] / times[-1] for name, times in seconds.items()})
    if len(args.builds) > 2:
        summarize("the quickest", {name: min(times[:-1]) / times[-1] for name, times in seconds.items()})


if __name__ == "__main__":
    main()
