"""Time runs on test hosts whose packets are delayed as a real cloud's were.

    python -m tools.benchmarks.cloud MODEL... [--programs OLD NEW] [--machines 16] [--harshness 0 4]
    python -m tools.benchmarks.cloud --script 'ranvier run ... --address $ADDRESS'

The programs take turns, and each round begins at the same random moment of the recording for all of them.
A `--script` is run once on each test host instead, with its `$MACHINE` from 0 and its `$ADDRESS`.
"""

import argparse
import itertools
import json
import os
import random
import shlex
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from . import RECORDED_S, Cloud, prepared_cloud


def layout_options(arguments: argparse.Namespace) -> list[str]:
    """Those that `ranvier run` and `ranvier plan` share."""
    threads = max(1, len(os.sched_getaffinity(0)) // arguments.machines)
    words = [f"--duration={arguments.duration}", f"--machines={arguments.machines}", f"--threads={threads}"]
    return [*words, f"--memory={arguments.memory}", "--json"]


def forecast(program: str, model: str, store: Path, arguments: argparse.Namespace) -> str:
    """What `plan` foretells from the delays that the run has measured, if this program can do that."""
    words = [program, "plan", model, *layout_options(arguments), f"--delays-from={store}"]
    planned = subprocess.run(words, capture_output=True, check=False)
    return "" if planned.returncode else f" (foretold {json.loads(planned.stdout)['wall_s_per_bio_s']:.2f})"


def run(
    cloud: Cloud, program: str, model: str, harshness: float, start_s: float, arguments: argparse.Namespace
) -> tuple[str, str]:
    """The digest of the spikes, and a line that says what the run took."""
    with tempfile.TemporaryDirectory(dir=arguments.folder) as folder:
        store, output = Path(folder, "store"), f"{shlex.quote(folder)}/$MACHINE"
        words = [program, "run", model, *layout_options(arguments), f"--out={store}", "--progress=json"]
        words += shlex.split(arguments.options)
        script = f"exec {shlex.join(words)} --address $ADDRESS >{output}.summary 2>{output}.events"
        began_s = time.monotonic()
        ended = subprocess.run(cloud.command(arguments.machines, harshness, start_s, script), check=False)
        took_s = time.monotonic() - began_s
        lines = Path(folder, "0.events").read_text().splitlines()
        if ended.returncode:
            sys.exit("\n".join([f"{program} failed on a test host. The first one said:", *lines[-5:]]))
        working = [it["working_machines"] for it in map(json.loads, lines) if it["event"] == "epoch"]
        summary = json.loads(Path(folder, "0.summary").read_text())
        speed = f"{summary['wall_s_per_bio_s']:.2f} s a biological second"
        speed += forecast(program, model, store, arguments)
        digest = summary["spike_digest"]
        return digest, f"{took_s:.1f} s in all, {speed}, working machines {working}, spikes {digest[:6]}"


def compare(cloud: Cloud, model: str, harshness: float, arguments: argparse.Namespace) -> None:
    digests = set()
    for _ in range(arguments.repeats):
        start_s = random.uniform(0, RECORDED_S)
        for program in arguments.programs:
            digest, line = run(cloud, program, model, harshness, start_s, arguments)
            digests.add(digest)
            print(f"{Path(model).stem}, harshness {harshness:g}, {program}: {line}", flush=True)
    if len(digests) > 1:
        sys.exit(f"the spikes differ: {sorted(digests)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("models", nargs="*")
    parser.add_argument("--programs", nargs="+", default=["target/release/ranvier"])
    parser.add_argument("--machines", type=int, default=16, help="at most 16")
    parser.add_argument("--harshness", type=float, nargs="+", default=[4])
    parser.add_argument("--duration", type=float, default=2000, help="in ms")
    parser.add_argument("--memory", default="4GiB", help="of each machine")
    parser.add_argument("--options", default="", help="further options of `ranvier run`, as one word")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--seed", type=int, help="decides where in the recording the runs begin")
    parser.add_argument("--folder", help="where the stores lie while they are in use")
    parser.add_argument("--script", help="a shell script to run on each test host, in place of models")
    arguments = parser.parse_args()
    if bool(arguments.script) == bool(arguments.models):
        parser.error("give either models or a --script")
    random.seed(arguments.seed)
    with prepared_cloud() as cloud:
        for harshness in arguments.harshness if arguments.script else ():
            start_s = random.uniform(0, RECORDED_S)
            subprocess.run(
                cloud.command(arguments.machines, harshness, start_s, arguments.script), check=True
            )
        for model, harshness in itertools.product(arguments.models, arguments.harshness):
            compare(cloud, model, harshness, arguments)


if __name__ == "__main__":
    main()
