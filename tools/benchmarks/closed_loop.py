"""Time the step of a closed loop beside NEST's: read ten voltages, set ten currents, simulate, count spikes.

A step's cost beyond its computing is its time less its share of one straight run of the same length.
"""

import argparse
import os
import time
from collections.abc import Callable

import numpy as np

import ranvier as rv

INDEGREE, RATE_HZ, WEIGHT_PA = 100, 8000.0, 23.0

# One step of the loop, and a plain run, each for so many ms.
Loop = tuple[Callable[[float], object], Callable[[float], object]]


def in_ranvier(neurons: int, threads: int, ranks: int) -> Loop:
    """Build the network."""
    model = rv.Model()
    cells = model.add_population("cells", neurons, poisson=rv.Poisson(RATE_HZ, WEIGHT_PA))
    model.connect(cells, cells, rv.FixedIndegree(INDEGREE), weight=-5, delay=1)
    simulation, probed = rv.Simulation(model, threads=threads, ranks=ranks, progress=False), cells[:10]

    def step(ms: float) -> int:
        simulation.set(probed, I_e=-60 - simulation.get(probed, "V_m"))
        return len(simulation.advance(ms))

    return step, simulation.advance


def in_nest(neurons: int, threads: int, ranks: int) -> Loop:
    """Build the same. A script has one process there, so it gets the threads of all ranks."""
    os.environ["PYNEST_QUIET"] = "1"
    import nest

    nest.ResetKernel()
    nest.set(verbosity=nest.VerbosityLevel.ERROR, local_num_threads=threads * ranks)
    cells, recorder = nest.Create("iaf_psc_exp", neurons), nest.Create("spike_recorder")
    nest.Connect(
        nest.Create("poisson_generator", params={"rate": RATE_HZ}), cells, syn_spec={"weight": WEIGHT_PA}
    )
    nest.Connect(
        cells, cells, {"rule": "fixed_indegree", "indegree": INDEGREE}, {"weight": -5.0, "delay": 1.0}
    )
    nest.Connect(cells, recorder)
    probed = cells[:10]

    def step(ms: float) -> int:
        probed.set(I_e=(-60 - np.array(probed.get("V_m"))).tolist())
        nest.Run(ms)
        # Only their number is fetched, since a recorder cannot be emptied between two calls of `Run`.
        return int(recorder.n_events)

    # This spares each step the preparation that `Simulate` would repeat.
    nest.Prepare()
    return step, nest.Run


def timed(work: Callable[[float], object], ms: float) -> float:
    """Return the wall time in ms."""
    began = time.perf_counter()
    work(ms)
    return 1000 * (time.perf_counter() - began)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--neurons", type=int, nargs="+", default=[100, 10_000, 100_000])
    parser.add_argument("--step", type=float, default=1, metavar="MS")
    parser.add_argument("--steps", type=int, default=500)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--ranks", type=int, default=1)
    options = parser.parse_args()
    print("| neurons | simulator | a step, ms: median | mean | beyond its computing |\n|--:|---|--:|--:|--:|")
    for neurons in options.neurons:
        for name, build in ("Ranvier", in_ranvier), ("NEST", in_nest):
            step, run = build(neurons, options.threads, options.ranks)
            run(100)
            times = [timed(step, options.step) for _ in range(options.steps)]
            computing = timed(run, options.step * options.steps) / options.steps
            figures = np.median(times), np.mean(times), np.mean(times) - computing
            print(f"| {neurons:,} | {name} | {' | '.join(f'{it:.2f}' for it in figures)} |", flush=True)
            del step, run
