"""Commands that believe what they find, where it may not be what the user means."""

import json
import os

from .expecting import fails_with, require
from .lab import RANVIER, Lab, call, execute, ranvier
from .models import cells, network, pair


@fails_with("is_protected", True, control=False)
def test_a_run_stays_whole_if_one_of_its_files_cannot_be_deleted(lab: Lab, is_protected: bool) -> None:
    """This file may be renamed. Only a deletion tells of it, or of a policy on S3 that names it."""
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


@fails_with("lost", "*", control="json")
def test_a_restore_whose_record_is_lost_without_a_copy_is_not_undone(lab: Lab, lost: str) -> None:
    """The last release made no copies."""
    for seed in 1, 2:
        lab.run(pair(20), "--seed", seed, "--overwrite", duration_ms=10)
    ranvier("restore", lab.store)
    for file in lab.store.glob(f"run-log/*-0000000003.{lost}"):
        file.unlink()
    require(status(lab, "seed") in (None, 1), "the replaced run is current again")
