"""The functions with which a script begins, runs and ends a simulation."""

from __future__ import annotations

import os
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from pyNN import common
from pyNN.connectors import FixedProbabilityConnector

from ranvier._text import warn
from ranvier.launch import Options
from ranvier.pynn import grid, simulator
from ranvier.pynn.populations import Population
from ranvier.pynn.projections import Projection
from ranvier.pynn.synapses import StaticSynapse
from ranvier.pynn.units import in_unit
from ranvier.reading import Run

__all__ = [
    "connect",
    "create",
    "end",
    "get_current_time",
    "get_max_delay",
    "get_min_delay",
    "get_runs",
    "get_time_step",
    "initialize",
    "num_processes",
    "rank",
    "record",
    "record_gsyn",
    "record_v",
    "reset",
    "run",
    "run_for",
    "run_until",
    "set",
    "setup",
]

# The first that is given counts. NEST's names are in the order in which its backend prefers them.
_NAMES_OF_THE_SEED = "seed", "rng_seeds_seed", "rng_seed", "rng_seeds", "grng_seed", "native_rng_baseseed"


def setup(
    timestep: float = common.control.DEFAULT_TIMESTEP,
    min_delay: float | str = "auto",
    *,
    max_delay: float | str = "auto",
    store: str | os.PathLike[str] | None = None,
    **options: Any,
) -> int:
    """Forget any network, and begin a new one.

    Args:
        timestep: In ms.
        min_delay: The delay of synapses that are given none. With "auto" that is the shortest so far.
        max_delay: What `get_max_delay` reports.
        store: A directory or an `s3://` URL, below which each segment is kept for good. The same script
            then resumes where it was cut short. The default is a temporary place.
        **options: `ranks`, `threads`, `seed`, `overwrite`, `progress` and the others of `ranvier.run`. The
            seed may have any of NEST's names, such as `rng_seed`. All else is ignored, as PyNN asks.

    Returns:
        The rank of the script, which is always 0.
    """
    timestep, min_delay, max_delay = in_unit("a time", (timestep, min_delay, max_delay), "ms")
    common.setup(timestep, min_delay, max_delay=max_delay, **options)
    if options.get("spike_precision") == "off_grid":
        warn("spike_precision='off_grid' is ignored: Ranvier's spikes lie on the grid", stacklevel=2)
    ours = {name: it for name, it in options.items() if name in Options.__annotations__ or name == "progress"}
    if "start_from" in ours:
        raise ValueError("setup() takes no start_from, since a PyNN simulation begins at time 0")
    if seeds := [options[name] for name in _NAMES_OF_THE_SEED if options.get(name) is not None]:
        ours["seed"] = np.ravel(seeds[0]).tolist()[0]
    # PyNN numbers populations without a label through the whole process. They would get other names each time
    # that a script is run in a notebook, and so the store would take it for another model.
    common.Population._nPop = 0
    grid.dt = timestep
    simulator.state.segment.close()
    simulator.state = simulator.State(timestep, min_delay, max_delay, store, ours)
    return 0


def end(compatible_output: bool = True) -> None:
    """End the ranks, and write the files that `record` was given. The results last until the next `setup`."""
    simulator.state.segment.close()
    simulator.state.is_edited = True
    simulator.state.files.write()


def get_runs() -> list[Run]:
    """Return the results since the last `reset` as Ranvier's own, for its reports, statistics and exports.

    There is one `Run`, and a further one for each time that background sources came to be recorded,
    or that the script ran on after `end`.
    """
    simulator.state.has_shown_draws = True
    return simulator.state.segment.runs


def run(simtime: float, callbacks: Sequence[Callable[[float], float]] | None = None) -> float:
    """Simulate so many more ms, as `run_until` does."""
    return run_until(simulator.state.t + in_unit("simtime", simtime, "ms"), callbacks)


def run_until(time_point: float, callbacks: Sequence[Callable[[float], float]] | None = None) -> float:
    """Simulate up to this time. A callback gets the time, and returns that of its next call."""
    state = simulator.state
    time_point = in_unit("time_point", time_point, "ms")
    # PyNN's loop of callbacks would never reach an end that lies a little after its step.
    if time_point > state.t:
        time_point = state.time_of(state.step_at(time_point))
    return float(_run_until(time_point, callbacks))


_, _run_until = common.build_run(simulator)
run_for = run
reset = common.build_reset(simulator)
get_current_time, get_time_step, get_min_delay, get_max_delay, num_processes, rank = (
    common.build_state_queries(simulator)
)

create = common.build_create(Population)
connect = common.build_connect(Projection, FixedProbabilityConnector, StaticSynapse)
initialize, set = common.initialize, common.set
record = common.build_record(simulator)


def record_v(source: object, filename: str) -> None:
    """Record the membrane potential to a file."""
    record(["v"], source, filename)


def record_gsyn(source: object, filename: str) -> None:
    """Record the synaptic conductances to a file."""
    record(["gsyn_exc", "gsyn_inh"], source, filename)
