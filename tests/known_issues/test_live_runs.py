"""Runs that are taken for stopped."""

import time

import pytest

from .expecting import mostly_fails, mostly_passes, require
from .faults import calls_fail, on_host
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
