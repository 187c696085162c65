"""What readers, `verify`, backups and removals make of a store."""

import json
import shutil
import threading
from pathlib import Path

import ranvier as rv

from .bucket import URL, Answer, Bucket, error, on_s3
from .expecting import fails, fails_with, require, require_success
from .lab import QUIET, RANVIER, Lab, call, execute, ranvier
from .models import pair


@fails
def test_a_deletion_in_a_full_store_spares_a_run_that_is_restored_meanwhile(lab: Lab, bucket: Bucket) -> None:
    launch = [*on_s3(lab, pair(20), 5), "--overwrite", "--json"]
    named, _ = (json.loads(ranvier(*launch, "--seed", seed))["run_id"] for seed in (1, 2))
    is_full, turn = True, threading.Lock()
    restored = []

    def restore(method: str, _key: str) -> Answer | None:
        nonlocal is_full
        if method == "DELETE" and turn.acquire(blocking=False):
            is_full = False
            restored.append(call("restore", URL, named).returncode == 0)
        return error(403, "QuotaExceeded") if is_full and method == "PUT" else None

    bucket.intercept = restore
    call("remove", URL, "--retired", named)
    assert restored, "the deletion never began"
    require(
        restored == [False] or named in call("verify", URL, "--json").stdout, "the current run is deleted"
    )


@fails
def test_readers_notice_that_a_run_has_lost_its_last_launch(lab: Lab) -> None:
    lab.run(pair(20), "--keep-state-at", 10, duration_ms=10)
    before = set(lab.store.glob("log*/*"))
    lab.run(pair(20), duration_ms=20)
    for record in set(lab.store.glob("log*/*")) - before:
        record.unlink()
    assert "lost the end of its log" in call("verify", lab.store).stderr
    require(call("spikes", lab.store).stderr, "the run reads as one that has finished at 10 ms")


@fails_with("early", ["inputs"], control=[])
def test_a_backup_of_a_live_loop_in_the_documented_order_is_repaired(early: list[str]) -> None:
    def copy(*folders: str) -> None:
        for folder in folders:
            shutil.copytree(Path("store", folder), Path("backup", folder))

    model = rv.Model.from_dict(pair(20))
    with rv.Simulation(model, "store", **QUIET) as simulation:
        for trial in range(4):
            if trial == 2:
                copy("run-log", "headers", "log", *early)
            simulation.advance(10)
            model.populations["A"].set(I_e=trial + 1)
            simulation.advance(10)
            simulation.run(10)
            model.set("projections.0.weight", -11 - trial)
        copy(*{"inputs"} - {*early}, "provenance", "spikes", "state", "log-copies")
    require_success(call("verify", "--repair", "backup"), "lost the end of its log")


@fails
def test_verify_names_a_damaged_note(lab: Lab) -> None:
    lab.run(pair(20), "--note", "figure 2", duration_ms=1)
    [note] = lab.store.glob("provenance/*-note-1")
    note.write_bytes(note.read_bytes()[:40])
    assert "this note is damaged" in ranvier("status", lab.store)
    require(call("verify", lab.store).returncode == 1, "the store passes")


@fails
def test_the_two_steps_of_a_removal_fail_if_the_first_is_refused(lab: Lab) -> None:
    lab.launch(pair(20), "--window", 10)
    lab.wait_for(lab.committed)
    done = execute("sh", "-ec", '"$0" remove store --retired $("$0" remove store)', RANVIER)
    assert "stop it first" in done.stderr
    require(done.returncode != 0, "it ends with 0, and the run is still there")
