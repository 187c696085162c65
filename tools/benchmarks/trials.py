"""Time 30 trials of a second on a list of 15 million edges, each in its own store, and measure the disk."""

import argparse
import subprocess
import time
from pathlib import Path
from tempfile import TemporaryDirectory

import ranvier as rv
from examples.connectome import brain, random_edges

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--neurons", type=int, default=140_000)
parser.add_argument("--edges", type=int, default=15_000_000)
parser.add_argument("--trials", type=int, default=30)
parser.add_argument("--duration", type=float, default=1000, metavar="MS")
parser.add_argument("--threads", type=int, default=4)
options = parser.parse_args()

edges, began = random_edges(options.neurons, options.edges), time.perf_counter()
model, _ = brain(options.neurons, edges)
print(f"the model: {time.perf_counter() - began:.1f} s")
with TemporaryDirectory() as folder:
    with rv.Simulation(model, threads=options.threads, progress=False) as simulation:
        for trial in range(options.trials):
            simulation.reset(Path(folder, str(trial)), trial=trial)
            run = simulation.run(options.duration)
            spikes, computing = len(run.spikes()), run.summary["wall_s_per_bio_s"] * options.duration / 1000
            since = time.perf_counter() - began
            print(
                f"trial {trial}: {spikes:,} spikes, {computing:.2f} s of computing, {since:.1f} s in all",
                flush=True,
            )
    print("on the disk:", subprocess.check_output(["du", "-sh", folder], text=True).split()[0])
