"""Runs that are taken for stopped."""

import os
import subprocess
import time

from .expecting import fails_with, require
from .faults import calls_fail, on_host, with_clock, with_patience
from .lab import RANVIER, Lab, call, execute
from .models import pair


def call_beside_a_failing_store(
    lab: Lab, can_touch: bool, *words: object
) -> subprocess.CompletedProcess[str]:
    """The run is on another host, and its heartbeat is overdue."""
    machine = lab.launch(pair(20), "--timeout", 2, prefix=on_host("elsewhere"))
    lab.wait_for(lab.committed)
    # A slow write shows itself by a lock, which a machine that is cut off cannot take either.
    with calls_fail(machine, "/rename" if can_touch else "/rename,utimensat,fcntl"):
        lab.wait_for(lambda: machine.says("Input/output error"))
        time.sleep(3)
        # A busy host must not hide a touch that is to come.
        return execute(*(with_patience() if can_touch else []), RANVIER, *words)


@fails_with("can_touch", False, control=True)
def test_a_run_on_another_host_that_cannot_reach_its_store_is_not_removed(lab: Lab, can_touch: bool) -> None:
    """It can neither write nor touch its heartbeat, so the store is just as if it had died."""
    removal = call_beside_a_failing_store(lab, can_touch, "remove", lab.store, "--force")
    require(removal.returncode != 0, "a live run was removed")
    assert "elsewhere" in removal.stderr


@fails_with("can_touch", False, control=True)
def test_a_run_on_another_host_that_waits_for_its_store_is_not_called_stopped(
    lab: Lab, can_touch: bool
) -> None:
    """A full bucket takes no touches either."""
    status = call_beside_a_failing_store(lab, can_touch, "status", lab.store)
    require("stopped" not in status.stdout, "a live run was called stopped")
    assert "waiting" in status.stdout, status


@fails_with("dates_files", True, control=False)
def test_prune_does_not_take_a_new_run_for_old_by_a_clock_that_was_behind(
    lab: Lab, dates_files: bool
) -> None:
    """`prune` checks the dates in the log against those of the files, which may have the same clock."""
    lab.store = lab.folder / "runs/new"
    assert lab.launch(pair(20), duration_ms=100, prefix=with_clock("-100d")).wait() == 0
    if dates_files:
        then = time.time() - 100 * 24 * 3600
        for file in lab.store.rglob("*"):
            os.utime(file, (then, then))
    call("prune", "runs", "--older-than", "90d", "--delete")
    require(lab.committed(), "a run of a moment ago was deleted")
