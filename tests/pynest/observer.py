"""Runs a script on one simulator, and keeps all that its recorders have whenever it resets the kernel.

observer.py ranvier.nest|nest SCRIPT LONGEST_MS

It writes `observed.pickle`. A call of `Simulate` is cut to the longest time, and the script is ended before
one that would go beyond.
"""

import importlib
import pickle
import runpy
import sys
from pathlib import Path
from typing import Any

import numpy as np

nest: Any = importlib.import_module(sys.argv[1])
script, time_left = Path(sys.argv[2]), float(sys.argv[3])
simulate, reset, networks = nest.Simulate, nest.ResetKernel, list[Any]()


def observe() -> None:
    if nest.network_size:
        recorders = nest.GetNodes({"element_type": "recorder"})
        facts = nest.GetKernelStatus(["network_size", "biological_time", "num_connections"])
        networks.append(
            (
                *facts,
                {
                    it.global_id: (it.n_events, it.events if it.record_to == "memory" else {})
                    for it in recorders
                },
            )
        )
    reset()


def simulate_within_limit(ms: float) -> None:
    global time_left
    simulate(min(ms, round(time_left)))
    if (time_left := time_left - ms) < 0:
        sys.exit()


# NEST's module refuses new attributes.
vars(nest).update(ResetKernel=observe, Simulate=simulate_within_limit)
sys.argv, sys.path[0] = [str(script)], str(script.parent)
np.random.seed(1)  # noqa: NPY002
try:
    runpy.run_path(str(script), run_name="__main__")
finally:
    observe()
    Path("observed.pickle").write_bytes(pickle.dumps(networks))
