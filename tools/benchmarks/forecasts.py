"""Compare what `ranvier plan` foretells of runs that learn with what they take.

    python tools/benchmarks/forecasts.py SEED... [--machines 1 4] [--neurons 200000] [--resume]

Machines are processes that share this host's cores. Each figure is given as foretold / measured.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

ROOT = Path(__file__).parents[2]
RANVIER = os.environ.get("RANVIER", str(ROOT / "target/release/ranvier"))


def run(words: list[str], machines: int) -> tuple[float, dict[str, Any]]:
    """The time until all machines have ended, and the summary of one."""
    began_s = time.monotonic()
    command = [RANVIER, "run", *words, "--progress", "none"]
    started = [
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) for _ in range(machines)
    ]
    summaries = [json.loads(machine.communicate()[0]) for machine in started]
    return time.monotonic() - began_s, summaries[0]


def compare(model: Path, machines: int, arguments: argparse.Namespace) -> str:
    layout = [str(model), "--json", f"--machines={machines}", f"--threads={arguments.cores // machines}"]
    duration = f"--duration={arguments.duration}"
    plan = json.loads(subprocess.check_output([RANVIER, "plan", *layout, duration]))
    with tempfile.TemporaryDirectory(dir=model.parent) as store:
        took_s, summary = run([*layout, duration, "--out", store], machines)
        state_mib = sum(part.stat().st_size for part in Path(store).glob("state/*/*")) / 2**20
        stepping_s = sum(summary[f"{phase}_s"] for phase in ("update", "deliver", "exchange", "wait"))
        figures = {
            "run s": (plan.get("run_s", 0), took_s),
            "build s": (plan.get("build_s", 0), summary["build_s"]),
            "steps s": (plan["wall_s_per_bio_s"] * arguments.duration / 1000, stepping_s),
            "saves s": (plan.get("saving_s", 0), took_s - summary["build_s"] - stepping_s),
            "state MiB": (plan["state_mib"], state_mib),
            "rank MiB": (plan["memory_per_rank_mib"], summary["peak_rss_mib"]),
        }
        words = [f"{name} {foretold:.1f}/{measured:.1f}" for name, (foretold, measured) in figures.items()]
        words.append(f"{summary['synaptic_events'] / 1e9:.1f}G events, digest {summary['spike_digest'][:6]}")
        if arguments.resume:
            _, resumed = run([*layout, f"--duration={arguments.duration + 1}", "--out", store], machines)
            words.append(f"resumed in {resumed['build_s']:.1f} s")
    return ", ".join(words)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("seeds", nargs="+")
    parser.add_argument("--machines", type=int, nargs="+", default=[1])
    parser.add_argument("--neurons", default="200000")
    parser.add_argument("--duration", type=int, default=3000)
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--resume", action="store_true", help="also time a resume, to its first step")
    arguments = parser.parse_args()
    family = [
        sys.executable,
        str(ROOT / "examples/family.py"),
        "--learning",
        f"--neurons={arguments.neurons}",
    ]
    with tempfile.TemporaryDirectory() as folder:
        model = Path(folder, "model.json")
        for seed in arguments.seeds:
            model.write_bytes(subprocess.check_output([*family, seed, f"--duration={arguments.duration}"]))
            for machines in arguments.machines:
                print(f"seed {seed} on {machines}: {compare(model, machines, arguments)}", flush=True)


if __name__ == "__main__":
    main()
