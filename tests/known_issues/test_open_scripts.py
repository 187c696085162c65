"""The store of a `Simulation` that is still open."""

import shutil
from pathlib import Path

import ranvier as rv

from .expecting import fails_with, require_success
from .lab import QUIET, call
from .models import pair


@fails_with("stages", 1, control=0)
def test_a_backup_is_repaired_although_an_epoch_has_begun_during_the_copy(stages: int) -> None:
    """Parts of a later epoch look as if the log had lost its end."""
    with rv.Simulation(rv.Model.from_dict(pair(20)), "store", **QUIET) as simulation:
        simulation.run(50)
        for name in "run-log", "headers", "log", "log-copies":
            shutil.copytree(Path("store", name), Path("backup", name))
        for _ in range(stages):
            simulation.run(50)
    for name in "spikes", "state":
        shutil.copytree(Path("store", name), Path("backup", name))
    require_success(call("verify", "--repair", "backup"), "belongs to no epoch")
