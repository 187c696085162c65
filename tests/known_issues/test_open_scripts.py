"""The store of a `Simulation` that is still open."""

import os
import shutil
import signal
from contextlib import suppress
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


@fails_with("has_child", True, control=False)
def test_a_guest_ends_with_a_killed_script(lab: Lab, has_child: bool) -> None:
    """A child that the script has forked keeps a copy of its sockets, so the guest sees no end of them."""
    script = f"""
        import os, pathlib, time, ranvier as rv
        (model := rv.Model()).add_population("E", 200)
        both = dict(machines=2, min_machines=2, address="127.0.0.1", placement="interleaved")
        simulation = rv.Simulation(model, "store", threads=1, progress=False, **both)
        simulation.advance(5)
        if not {has_child} or os.fork():
            pathlib.Path("ready").touch()
        time.sleep(1e6)
    """
    guest, job = lab.start(RANVIER, "join", "store", "--address=127.0.0.1"), lab.start(*python(script))
    lab.wait_for(Path("ready").exists)
    os.kill(job.pid, signal.SIGKILL)
    code = guest.exit_code(20 if has_child else PATIENCE_S)
    with suppress(ProcessLookupError):
        os.killpg(job.pid, signal.SIGKILL)
    require(code is not None, "the guest outlives its script")
