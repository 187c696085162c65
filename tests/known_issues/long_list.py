"""The memory that a script's ranks take for a long list."""

from collections.abc import Callable

import numpy as np

import ranvier as rv

from .lab import QUIET, children_of
from .peaks import resident_mib

LONG_LIST = 8_000_000
# What the pages of the program usually take in a rank that Python has started.
PROGRAM_MIB = 25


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
        return max(map(resident_mib, pids)) + PROGRAM_MIB, planned_mib
