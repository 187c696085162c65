"""Runs that are taken for stopped or old."""

import json
import os
import subprocess
import time

import pytest

from .expecting import fails, mostly_fails, mostly_passes, require
from .faults import on_host, with_a_poor_store, with_clock
from .lab import RANVIER, Lab, call
from .models import pair


@pytest.mark.parametrize(
    "is_full",
    [pytest.param(False, id="control", marks=mostly_passes), pytest.param(True, marks=mostly_fails)],
)
def test_a_run_on_another_host_that_waits_for_a_full_disk_is_not_removed(lab: Lab, is_full: bool) -> None:
    """It can write no heartbeats, so `status` calls it stopped, and `remove --force` deletes it."""
    full = lab.folder / "full"
    env = with_a_poor_store(lab.folder, FULL_WHILE=str(full))
    machine = lab.launch(pair(20), "--timeout", 2, prefix=on_host("elsewhere"), env=env)
    lab.wait_for(lab.committed)
    if is_full:
        full.touch()
        lab.wait_for(lambda: machine.says("full"))
        time.sleep(3)
    assert machine.is_alive(), machine.last_words()
    require(call("remove", lab.store, "--force").returncode == 1, "a live run was removed")


@pytest.mark.parametrize(
    "seconds_ahead",
    [pytest.param(0, id="control", marks=mostly_passes), pytest.param(60, marks=mostly_fails)],
)
def test_status_does_not_call_a_run_stopped_because_its_own_clock_is_ahead(
    lab: Lab, seconds_ahead: int
) -> None:
    """In a directory, it takes a heartbeat's age from its own clock and that of the file."""
    lab.launch(pair(20), prefix=on_host("elsewhere"))
    lab.wait_for(lab.committed)
    status = subprocess.check_output(
        [*with_clock(f"+{seconds_ahead}"), RANVIER, "status", lab.store, "--json"]
    )
    state = json.loads(status)["state"]
    require(state != "stopped", state)


@pytest.mark.parametrize(
    "clients_date_files", [pytest.param(False, id="control"), pytest.param(True, marks=fails)]
)
def test_prune_does_not_take_a_new_run_for_old_by_its_leaders_clock(
    lab: Lab, clients_date_files: bool
) -> None:
    """`prune` checks the dates in the log against those of the files, which may have the same clock."""
    lab.store = lab.folder / "runs/new"
    assert lab.launch(pair(20), duration_ms=100, prefix=with_clock("-100d")).wait() == 0
    if clients_date_files:
        then = time.time() - 100 * 24 * 3600
        for file in lab.store.rglob("*"):
            os.utime(file, (then, then))
    call("prune", "runs", "--older-than", "90d", "--delete")
    require(lab.committed(), "a run of a moment ago was deleted")
