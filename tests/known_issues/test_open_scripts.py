"""The store of a `Simulation` that is still open."""

import shutil
from contextlib import suppress
from pathlib import Path

import ranvier as rv

from .expecting import fails_with, require, require_success
from .lab import PATIENCE_S, QUIET, RANVIER, Lab, call
from .models import learning, pair


@fails_with("is_forked", True, control=False)
def test_an_open_simulation_keeps_its_run_after_it_was_forked_by_path(is_forked: bool) -> None:
    """It leaves its store for that, and takes it back only at its next call."""
    model = rv.Model.from_dict(pair(20))
    with suppress(rv.NoRunError), rv.Simulation(model, "store", **QUIET) as simulation:
        simulation.run(5)
        if is_forked:
            rv.run(model.copy(), "fork", 6, start_from="store", **QUIET)
        is_removed = call("remove", "store").returncode == 0
    require(not is_removed, "its run was removed")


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


@fails_with("is_closed", False, control=True)
def test_a_follower_ends_in_the_copy_of_a_finished_stage(lab: Lab, is_closed: bool) -> None:
    """Any mark of a script counts, so in a copy that has one no wait is long enough."""
    with rv.Simulation(rv.Model.from_dict(pair(20)), "store", **QUIET) as simulation:
        simulation.run(5)
        if is_closed:
            simulation.close()
        shutil.copytree("store", "copy", ignore=shutil.ignore_patterns("*~*", "notices"))
    code = lab.start(RANVIER, "spikes", "copy", "--follow").exit_code(PATIENCE_S if is_closed else 3)
    require(code is not None, "it still waits")
    assert code == 0


@fails_with("lost", "provenance/*-before-inputs", control="state/*/*.part")
def test_verify_notices_that_the_weights_after_the_last_step_are_lost(lost: str) -> None:
    """Their file has no copy, and the log does not name it."""
    with rv.Simulation(rv.Model.from_dict(learning(20, 5)), "store", **QUIET) as simulation:
        simulation.run(1)
        simulation.set_weights(0)
    next(Path("store").glob(lost)).unlink()
    require(call("verify", "store").returncode == 1, "the store passes for sound")


@fails_with("names_the_store", False, control=True)
def test_an_extension_has_the_weights_that_were_set_after_the_last_step(names_the_store: bool) -> None:
    """`end_with_inputs` applies only if the model is the store itself."""
    with rv.Simulation(model := rv.Model.from_dict(learning(20, 5)), "store", **QUIET) as simulation:
        simulation.run(1)
        simulation.set_weights(0)
    run = rv.run("store" if names_the_store else model, "store", 1.1, **QUIET)
    require(not run.weights().weight.any(), "it has the old weights")
