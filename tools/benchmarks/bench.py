"""Time Ranvier and NEST in turn on the same cores, and check that their answers agree.

    python -m tools.benchmarks.bench microcircuit halvard-small:500
    python -m tools.benchmarks.bench halvard-medium --no-nest --variant='--ranks 1' --variant='--ranks 32'
    python -m tools.benchmarks.bench microcircuit --no-nest --variant='mpirun -n 32 ranvier'

Each round draws a fresh seed. Ranvier records and commits every spike; NEST keeps its spikes in memory, and
runs with pinned threads and jemalloc. Figures are medians, with the worst run in brackets.
The five phases are in seconds for each biological second. Memory is that of the largest process.
"""

import argparse
import json
import os
import secrets
import shlex
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from statistics import median

from tools.simulators.activity import ROOT, Json, load_model, populations
from tools.simulators.commands import RANVIER, jemalloc, run_nest, run_ranvier

NEST = "NEST"
PHASES = ("update", "deliver", "exchange", "wait", "commit")

Runs = dict[str, list[Json]]


def make_model(name: str, duration_ms: float, folder: Path) -> Path:
    """`learning` is a fresh network of that family, in a folder. Any other is only found."""
    if name == "learning":
        seed = secrets.randbelow(10**6)
        family = [sys.executable, str(ROOT / "examples/family.py"), str(seed), "--learning"]
        path = folder / f"learning-{seed}.json"
        path.write_bytes(
            subprocess.check_output([*family, "--neurons=100000", f"--duration={duration_ms:.0f}"])
        )
        return path
    return find_model(name)


def find_model(name: str) -> Path:
    """A file, or else the example of that name."""
    for path in [Path(name), *sorted((ROOT / "examples").glob(f"{Path(name).name}.*"))]:
        if path.is_file():
            return path
    sys.exit(f"{name} is neither a model file nor the name of an example")


def misplaced_share(model: Json, ours: Json, theirs: Json) -> float:
    """The differences in the populations' spike counts, as a share of all spikes."""
    sizes = {name: len(neurons) for name, neurons in populations(model).items()}
    apart = sum(size * abs(ours["rates_hz"][name] - theirs["rates_hz"][name]) for name, size in sizes.items())
    return float(apart / max(sum(size * theirs["rates_hz"][name] for name, size in sizes.items()), 1e-9))


def split_variant(variant: str) -> tuple[list[object], list[str]]:
    """The program, after its launcher if the word `ranvier` follows one, and its options."""
    words = shlex.split(variant)
    if "ranvier" not in words:
        return [RANVIER], words
    program = words.index("ranvier")
    return [*words[:program], RANVIER], words[program + 1 :]


def play_round(args: argparse.Namespace, path: Path, duration_ms: float) -> dict[str, Json]:
    """One run of each contestant, with one seed."""
    seed, results = 1 + secrets.randbelow(2**31 - 1), {}
    programs = {variant or "Ranvier": split_variant(variant) for variant in args.variant or [""]}
    if args.baseline:
        programs["baseline"] = ([args.baseline], [])
    for label, (program, options) in programs.items():
        with tempfile.TemporaryDirectory(dir=args.stores) as folder:
            store = Path(folder) / "store"
            results[label] = run_ranvier(path, store, duration_ms, "--seed", seed, *options, program=program)
    if not args.no_nest:
        # NEST does not count its events. The same model at the same rates has as many.
        events = {"synaptic_events": next(iter(results.values()))["synaptic_events"]}
        results[NEST] = events | run_nest(
            path, duration_ms, "--seed", seed, "--threads", args.cores, pinned=True
        )
    for label, run in results.items():
        figures = f"build {run['build_s']:.3g} s, run {run['wall_s']:.3g} s, {run['spikes']} spikes"
        print(f"{path.stem}, seed {seed}, {label}: {figures}", flush=True)
    return results


def check(model: Json, runs: Runs, tolerance: float) -> tuple[bool, str]:
    """Whether the answers agree, and in words. A baseline's numerics may differ, so only its rates count."""
    peers = [label for label in (NEST, "baseline") if label in runs]
    first, *variants = (rounds for label, rounds in runs.items() if label not in peers)
    same = all(
        a["spike_digest"] == b["spike_digest"] for each in variants for a, b in zip(first, each, strict=True)
    )
    findings = [(same, "digests agree" if same else "DIGESTS DIFFER")] if variants else []
    for peer in peers:
        worst = max(misplaced_share(model, a, b) for a, b in zip(first, runs[peer], strict=True))
        findings.append(
            (
                worst <= tolerance,
                f"rates {'within' if worst <= tolerance else 'OFF BY'} {worst:.1%} of {peer}",
            )
        )
    return all(good for good, _ in findings), ", ".join(words for _, words in findings) or "unchecked"


def describe(label: str, runs: Runs, cores: int) -> list[str]:
    """A contestant's row of the table."""
    rounds = runs[label]

    def typical(key: str) -> float:
        return float(median(run[key] for run in rounds))

    def with_worst(key: str) -> str:
        return f"{typical(key):.3g} ({max(run[key] for run in rounds):.3g})"

    def gain(key: str) -> str:
        return f"{median(run[key] for run in runs[NEST]) / typical(key):.3g}"

    events = median(run["synaptic_events"] / run["wall_s"] / cores for run in rounds)
    row = [label, with_worst("build_s"), with_worst("wall_s_per_bio_s")]
    row += [f"{max(run['peak_rss_mib'] for run in rounds):.0f}", f"{events / 1e6:.3g}"]
    if label != NEST:
        row.append(
            "/".join(f"{typical(f'{phase}_s') / typical('simulated_ms') * 1000:.2g}" for phase in PHASES)
        )
        row += [f"{gain('build_s')}x, {gain('wall_s_per_bio_s')}x"] if NEST in runs else []
    return row


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add(
        "models",
        nargs="*",
        default=["microcircuit", "halvard-small", "learning"],
        metavar="MODEL[:MS]",
        help="file, example or `learning`",
    )
    add("--duration", type=float, default=1000, metavar="MS", help="for models that give none (1000)")
    add("--repeats", type=int, default=3, help="rounds for each model (3)")
    add("--cores", type=int, default=len(os.sched_getaffinity(0)), help="use only the first so many (all)")
    add(
        "--variant",
        action="append",
        metavar="OPTIONS",
        help="options of `ranvier run` to compare, after `LAUNCHER ranvier` if any; repeatable",
    )
    add("--baseline", type=Path, metavar="PROGRAM", help="another build of ranvier to compare")
    add("--no-nest", action="store_true")
    add(
        "--tolerance",
        type=float,
        default=0.1,
        help="share of the spikes by which populations may differ (0.1)",
    )
    add(
        "--stores", type=Path, default=ROOT / "scratch", metavar="DIR", help="where Ranvier commits (scratch)"
    )
    add("--json", type=Path, metavar="FILE", help="also save every run's summary")
    return parser.parse_args()


def main() -> None:
    args = parse_arguments()
    available = sorted(os.sched_getaffinity(0))
    if not 1 <= args.cores <= len(available):
        sys.exit(f"--cores must be between 1 and {len(available)}")
    if not args.no_nest and not jemalloc():
        sys.exit(
            "NEST would be at a disadvantage: install jemalloc (libjemalloc2 on Debian), or give --no-nest"
        )
    os.sched_setaffinity(0, available[: args.cores])
    args.stores.mkdir(parents=True, exist_ok=True)
    durations_ms = {job: float(job.partition(":")[2] or args.duration) for job in args.models}
    jobs = [(job, make_model(job.partition(":")[0], ms, args.stores), ms) for job, ms in durations_ms.items()]

    header = ["  who", "build s", "s/bio s", "most MiB", "Mev/core s", "/".join(PHASES)]
    lines = [f"{args.cores} cores, {args.repeats} runs: median (worst)"]
    lines.append(" | ".join(header + ([] if args.no_nest else ["gain: build, run"])))
    all_agree, everything = True, {}
    for job, path, duration_ms in jobs:
        runs: Runs = defaultdict(list)
        for _ in range(args.repeats):
            for label, summary in play_round(args, path, duration_ms).items():
                runs[label].append(summary)
        agree, verdict = check(load_model(path), runs, args.tolerance)
        all_agree, everything[job] = all_agree and agree, runs
        lines.append(f"{path.stem}, {duration_ms:g} ms: {verdict}")
        lines += ["  " + " | ".join(describe(label, runs, args.cores)) for label in runs]
        if args.json:
            args.json.write_text(json.dumps(everything))
    print("", *lines, sep="\n")
    sys.exit(0 if all_agree else 1)


if __name__ == "__main__":
    main()
