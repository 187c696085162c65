"""Runs that are taken for stopped."""

import os
import time

import pytest

from .expecting import fails, mostly_fails, mostly_passes, require
from .faults import calls_fail, on_host, with_clock
from .lab import Lab, call, ranvier
from .models import pair

with_and_without_touches = pytest.mark.parametrize(
    "calls",
    [
        pytest.param("/rename", id="control", marks=mostly_passes),
        pytest.param("/rename,utimensat", marks=mostly_fails),
    ],
)


@with_and_without_touches
def test_a_run_on_another_host_that_cannot_reach_its_store_is_not_removed(lab: Lab, calls: str) -> None:
    """It can neither write nor touch its heartbeat, so the store is just as if it had died."""
    machine = lab.launch(pair(20), prefix=on_host("elsewhere"))
    lab.wait_for(lab.committed)
    with calls_fail(machine, calls):
        lab.wait_for(lambda: machine.says("for the store"))
        time.sleep(1)
        require(call("remove", lab.store, "--force").returncode == 1, "a live run was removed")


@with_and_without_touches
def test_a_run_on_another_host_that_waits_for_its_store_is_not_called_stopped(lab: Lab, calls: str) -> None:
    """A full bucket takes no touches either."""
    machine = lab.launch(pair(20), "--timeout", 2, prefix=on_host("elsewhere"))
    lab.wait_for(lab.committed)
    with calls_fail(machine, calls):
        lab.wait_for(lambda: machine.says("for the store"))
        time.sleep(3)
        require("stopped" not in ranvier("status", lab.store), "a live run was called stopped")


@pytest.mark.parametrize("dates_files", [pytest.param(False, id="control"), pytest.param(True, marks=fails)])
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
