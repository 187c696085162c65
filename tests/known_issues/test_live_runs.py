"""Runs that are taken for stopped."""

import os
import subprocess
import time

from .bucket import URL, Bucket, error, on_s3
from .expecting import fails_with, require
from .faults import calls_fail, on_host, with_clock, with_patience
from .lab import FOR_EVER_MS, RANVIER, Lab, Machine, call, execute, ranvier
from .models import pair


def cut_off_run(lab: Lab, has_network: bool) -> Machine:
    """The run is on another host, which may be cut off from ours as well."""
    own_network = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    prefix = on_host("elsewhere") + ([] if has_network else own_network)
    machine = lab.launch(pair(20), "--timeout", 2, prefix=prefix)
    lab.wait_for(lab.committed)
    return machine


def call_beside_a_failing_store(
    lab: Lab, has_network: bool, *words: object
) -> subprocess.CompletedProcess[str]:
    machine = cut_off_run(lab, has_network)
    # A slow write shows itself by a lock, which a machine that is cut off cannot take either.
    with calls_fail(machine, "/rename,utimensat,fcntl"):
        lab.wait_for(lambda: machine.says("Input/output error"))
        time.sleep(3)
        # A busy host must not hide an answer that is to come.
        return execute(*(with_patience() if has_network else []), RANVIER, *words)


@fails_with("has_network", False, control=True)
def test_a_run_on_another_host_that_cannot_reach_its_store_is_not_removed(
    lab: Lab, has_network: bool
) -> None:
    """It can neither touch its heartbeat nor answer a knock, just as if its host had died."""
    removal = call_beside_a_failing_store(lab, has_network, "remove", lab.store, "--force")
    require(removal.returncode != 0, "a live run was removed")
    assert "elsewhere" in removal.stderr


@fails_with("dates_files", True, control=False)
def test_prune_does_not_take_a_new_run_for_old_by_a_clock_that_was_behind(
    lab: Lab, dates_files: bool
) -> None:
    """The log and the files may have the same clock, and only its own host can ask its uptime."""
    lab.store = lab.folder / "runs/new"
    assert (
        lab.launch(pair(20), duration_ms=100, prefix=on_host("elsewhere") + with_clock("-100d")).wait() == 0
    )
    if dates_files:
        then = time.time() - 100 * 24 * 3600
        for file in lab.store.rglob("*"):
            os.utime(file, (then, then))
    call("prune", "runs", "--older-than", "90d", "--delete")
    require(lab.committed(), "a run of a moment ago was deleted")


@fails_with("is_full_at_once", True, control=False)
def test_a_run_is_not_removed_whose_launch_has_found_the_bucket_full(
    lab: Lab, bucket: Bucket, is_full_at_once: bool
) -> None:
    """That takes not even an empty heartbeat, so nothing shows the launch."""

    def fill() -> None:
        bucket.intercept = lambda method, _key: error(403, "QuotaExceeded") if method == "PUT" else None

    ranvier(*on_s3(lab, pair(20), 5))
    if is_full_at_once:
        fill()
    machine = lab.start(RANVIER, *on_s3(lab, pair(20), FOR_EVER_MS), "--progress=json", "--address=127.0.0.1")
    lab.wait_for(lambda: is_full_at_once or machine.reached_ms() > 5)
    fill()
    lab.wait_for(lambda: machine.says("is full"))
    call("remove", URL)
    require(bucket.count("/state/"), "a live run was removed")
