"""The memory that a script's ranks take for a long list."""

import re
from collections.abc import Callable
from pathlib import Path

import numpy as np

import ranvier as rv

from .lab import QUIET, children_of

LONG_LIST = 8_000_000


def peak_and_plan(
    action: Callable[[rv.Simulation], object], *, sets_weights: bool, ranks: int = 1
) -> tuple[float, float]:
    """Return the most MiB that a rank takes if a script does this between two steps, and what `plan` says."""
    model, places = rv.Model(), np.arange(LONG_LIST)
    neurons = model.add_population("E", 4000)
    model.connect(neurons, neurons, rv.FromArrays(places % 4000, places // 2000, 1 + places % 7), delay=1)
    planned_mib = rv.plan(model, 2, threads=1, ranks=ranks, sets_weights=sets_weights)["memory_per_rank_mib"]
    with rv.Simulation(model, "store", ranks=ranks, **QUIET) as simulation:
        simulation.advance(1)
        action(simulation)
        simulation.advance(1)
        pids = children_of(simulation.results.status()["machines"][0]["pid"])
        texts = [Path(f"/proc/{pid}/status").read_text() for pid in pids]
    return max(int(re.findall(r"VmHWM:\s*(\d+)", it)[0]) for it in texts) / 1024, planned_mib
