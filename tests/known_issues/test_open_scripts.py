"""The store of a `Simulation` that is still open."""

import shutil
from pathlib import Path

import ranvier as rv

from .expecting import fails_with, require, require_success
from .faults import on_host
from .lab import PATIENCE_S, QUIET, RANVIER, Lab, call, output, python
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


@fails_with("is_elsewhere", True, control=False)
def test_a_follower_ends_with_the_last_stage_of_a_dead_script(lab: Lab, is_elsewhere: bool) -> None:
    """Nothing tells whether a script on another host lives, so there no wait is long enough."""
    script = """
        import os, ranvier as rv
        (model := rv.Model()).add_population("E", 1)
        (simulation := rv.Simulation(model, "store", threads=1)).run(5)
        os._exit(0)
    """
    output(*on_host("elsewhere") * is_elsewhere, *python(script))
    code = lab.start(RANVIER, "spikes", "store", "--follow").exit_code(3 if is_elsewhere else PATIENCE_S)
    require(code is not None, "it still waits")
    assert code == 0
