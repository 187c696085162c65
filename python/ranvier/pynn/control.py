"""The functions with which a script begins, runs and ends a simulation."""

from __future__ import annotations

import os
import warnings
from typing import Any

from pyNN import common
from pyNN.connectors import FixedProbabilityConnector

from ranvier.launch import Options
from ranvier.pynn import simulator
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


def setup(
    timestep: float = common.control.DEFAULT_TIMESTEP,
    min_delay: float | str = "auto",
    *,
    max_delay: float | str = "auto",
    store: str | os.PathLike[str] | None = None,
    rng_seed: int | None = None,
    **options: Any,
) -> int:
    """Forget any network, and begin a new one.

    Args:
        timestep: In ms.
        min_delay: The delay of synapses that are given none. Ranvier needs no limits on delays.
        max_delay: What `get_max_delay` reports.
        store: A directory or an `s3://` URL, below which each segment is kept for good. The same script
            then resumes where it was cut short. The default is a temporary place.
        rng_seed: NEST's name for `seed`.
        **options: `ranks`, `threads`, `seed`, `overwrite`, `progress` and the others of `ranvier.run`. Those
            of other backends are ignored, as PyNN asks.

    Returns:
        The rank of the script, which is always 0.
    """
    timestep, min_delay, max_delay = in_unit("a time", (timestep, min_delay, max_delay), "ms")
    common.setup(timestep, min_delay, max_delay=max_delay, **options)
    if options.get("spike_precision") == "off_grid":
        warnings.warn("spike_precision='off_grid' is ignored: Ranvier's spikes lie on the grid", stacklevel=2)
    ours = {name: it for name, it in options.items() if name in Options.__annotations__ or name == "progress"}
    if "start_from" in ours:
        raise ValueError("setup() takes no start_from, since a PyNN simulation begins at time 0")
    if rng_seed is not None:
        ours.setdefault("seed", rng_seed)
    # PyNN numbers populations without a label through the whole process. They would get other names each time
    # that a script is run in a notebook, and so the store would take it for another model.
    common.Population._nPop = 0
    simulator.state = simulator.State(timestep, min_delay, max_delay, store, ours)
    return 0


def end(compatible_output: bool = True) -> None:
    """Write the files that `record` was given. The results can be read until the next `setup`."""
    simulator.state.files.write()


def get_runs() -> list[Run]:
    """Return the results since the last `reset` as Ranvier's own, for its reports, statistics and exports.

    There is one `Run`, and a further one for each time that the recording was changed between two runs.
    """
    return simulator.state.segment.runs


run, run_until = common.build_run(simulator)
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
