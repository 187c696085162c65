"""Commands that believe what they find, where it may not be what the user means."""

import json
import os
import shutil
import signal

from .expecting import fails_with, require
from .lab import RANVIER, Lab, call, execute, ranvier
from .models import cells, network, pair


@fails_with("is_protected", True, control=False)
def test_a_run_stays_whole_if_one_of_its_files_cannot_be_deleted(lab: Lab, is_protected: bool) -> None:
    """Only a try tells that of such a file, or of a policy on S3 that names it."""
    lab.run(network([cells("E", 1)], []), duration_ms=5)
    part = next(lab.store.glob("state/*/*.part"))
    fail = ["-e", "inject=unlinkat:error=EPERM", "-P", part.name] if is_protected else []
    tracing = ["strace", "-f", "-o", os.devnull, "-e", "trace=unlinkat", *fail]
    assert execute(*tracing, RANVIER, "remove", lab.store).returncode == int(is_protected)
    require(not part.exists() or call("verify", lab.store).returncode == 0, "the run was deleted in part")


def status(lab: Lab, field: str) -> object:
    """`None` if the store is refused, with the command that mends it."""
    done = call("status", lab.store, "--json")
    if done.returncode == 1 and ("verify --repair" in done.stderr or "ranvier restore" in done.stderr):
        return None
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)[field]


@fails_with("ending", signal.SIGKILL, control=signal.SIGTERM)
def test_a_run_that_has_lost_its_last_record_does_not_pass_for_a_shorter_one(lab: Lab, ending: int) -> None:
    """Only `verify` looks for a copy beyond the log's end."""
    machine = lab.launch(pair(20), "--window", 1000, "--timeout", 600)
    lab.wait_for(lambda: len(lab.records("commit")) > 1)
    machine.send(ending)
    machine.wait()
    before = status(lab, "committed_ms")
    assert before
    max(lab.store.glob("log/*.json")).unlink()
    require(status(lab, "committed_ms") in (None, before), "it reads as a shorter run")


@fails_with("lost", "*", control="json")
def test_a_restore_whose_record_is_lost_without_a_copy_is_not_undone(lab: Lab, lost: str) -> None:
    """The last release made no copies."""
    for seed in 1, 2:
        lab.run(pair(20), "--seed", seed, "--overwrite", duration_ms=10)
    ranvier("restore", lab.store)
    for file in lab.store.glob(f"run-log/*-0000000003.{lost}"):
        file.unlink()
    require(status(lab, "seed") in (None, 1), "the replaced run is current again")


@fails_with("was_removed", True, control=False)
def test_a_backup_that_was_put_back_outlasts_one_lost_file(lab: Lab, was_removed: bool) -> None:
    """The run log still calls it deleted, since `with_unrecorded` revives it only in memory."""
    lab.run(pair(20), duration_ms=50)
    shutil.copytree(lab.store, "backup")
    (lab.store / "report.html").touch()
    if was_removed:
        ranvier("remove", lab.store)
        shutil.copytree("backup", lab.store, dirs_exist_ok=True)
    lab.run(pair(20), duration_ms=100)
    next(lab.store.glob("headers/*")).unlink()
    call("remove", lab.store, "--retired")
    require(list(lab.store.glob("spikes/*/*")), "all its spikes were deleted")
