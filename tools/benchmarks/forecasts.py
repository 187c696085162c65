"""Compare what `ranvier plan` foretells of runs that learn with what they take.

    python tools/benchmarks/forecasts.py SEED... [--machines 1 4] [--neurons 200000] [--resume] [--loss]

Machines are processes that share this host's cores. Each figure is given as foretold / measured.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

ROOT = Path(__file__).parents[2]
RANVIER = os.environ.get("RANVIER", str(ROOT / "target/release/ranvier"))


def run(words: list[str], machines: int, loss_ms: float | None = None) -> tuple[float, dict[str, Any]]:
    """The time until all machines have ended, and the summary of one. The last is lost at `loss_ms`."""
    began_s, cores = time.monotonic(), sorted(os.sched_getaffinity(0))
    with ExitStack() as running:

        def start(nth: int) -> subprocess.Popen[bytes]:
            own = cores[nth * len(cores) // machines : (nth + 1) * len(cores) // machines]
            command = ["taskset", "-c", ",".join(map(str, own)), RANVIER, "run", *words, "--progress=json"]
            events = subprocess.PIPE if loss_ms and nth == machines - 1 else subprocess.DEVNULL
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=events, start_new_session=True)
            return running.enter_context(process)

        started = [start(nth) for nth in range(machines)]
        if loss_ms:
            next(
                line
                for line in started[-1].stderr or ()
                if json.loads(line).get("simulated_ms", 0) >= loss_ms
            )
            if machines == 1:
                started[-1].kill()
            else:
                # A lost machine falls silent, whereas a killed process is missed at once.
                subprocess.run(["pkill", "-STOP", "--session", str(started[-1].pid)], check=True)
                running.callback(subprocess.run, ["pkill", "-KILL", "--session", str(started[-1].pid)])
        summary = run(words, 1)[1] if loss_ms and machines == 1 else json.loads(started[0].communicate()[0])
    return time.monotonic() - began_s, summary


@contextmanager
def new_store(place: str) -> Iterator[str]:
    store = f"{place}/forecast-{uuid.uuid4().hex}"
    try:
        yield store
    finally:
        removal = [str(RANVIER), "remove", store, "--force"]
        names = subprocess.run(removal, capture_output=True, text=True, check=False).stdout.split()
        subprocess.run([*removal, "--retired", *names], capture_output=True, check=False)


def compare(model: Path, machines: int, arguments: argparse.Namespace) -> str:
    threads, place = len(os.sched_getaffinity(0)) // machines, arguments.out or str(model.parent)
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // machines
    layout = [str(model), "--json", f"--machines={machines}", f"--threads={threads}", f"--memory={memory}"]
    whole = [*layout, f"--duration={arguments.duration}"]
    plan = json.loads(subprocess.check_output([RANVIER, "plan", *whole, "--out", place]))
    with new_store(place) as store:
        took_s, summary = run([*whole, "--out", store], machines)
        stepping_s = sum(summary[f"{phase}_s"] for phase in ("update", "deliver", "exchange", "wait"))
        figures = {
            "run s": (plan["run_s"], took_s),
            "build s": (plan["build_s"], summary["build_s"]),
            "steps s": (plan["wall_s_per_bio_s"] * arguments.duration / 1000, stepping_s),
            "saves s": (plan["saving_s"], took_s - summary["build_s"] - stepping_s),
            "rank MiB": (plan["likely_memory_per_rank_mib"], summary["peak_rss_mib"]),
        }
        if last := max(Path(store).glob("state/*"), default=None, key=os.path.getmtime):
            figures["state MiB"] = plan["state_mib"], sum(it.stat().st_size for it in last.iterdir()) / 2**20
        more = [f"waited {summary['wait_s']:.1f} s, {summary['epochs']} epochs"]
        if arguments.resume:
            _, resumed = run([*layout, f"--duration={arguments.duration + 1}", "--out", store], machines)
            more.append(f"resumed in {resumed['build_s']:.1f} s")
    if arguments.loss:
        with new_store(place) as store:
            disturbed_s, disturbed = run([*whole, "--out", store], machines, arguments.duration / 2)
        figures["loss s"] = plan["recovery_s"], disturbed_s - took_s
        more += ["THE SPIKES DIFFER"] * (disturbed["spike_digest"] != summary["spike_digest"])
    return ", ".join(
        [f"{name} {foretold:.1f}/{taken:.1f}" for name, (foretold, taken) in figures.items()] + more
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("seeds", nargs="+")
    parser.add_argument("--machines", type=int, nargs="+", default=[1])
    parser.add_argument("--neurons", default="200000")
    parser.add_argument("--duration", type=int, default=3000)
    parser.add_argument("--out", help="a folder or an s3:// prefix for the stores")
    parser.add_argument("--loss", action="store_true", help="also lose a machine halfway through")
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
