"""Removals that come late, or meet a full store."""

import json
import os
import shutil
import time

import pytest
from known_issues.bucket import Answer, Bucket, error
from known_issues.faults import on_host, with_clock
from known_issues.lab import FOR_EVER_MS, QUIET, RANVIER, ROOT, Lab, call, execute, ranvier
from known_issues.models import learning, pair

import ranvier as rv

URL = "s3://bucket/runs/one"


@pytest.mark.parametrize("is_full", [False, True])
def test_a_removal_spares_a_run_that_is_extended_while_its_record_is_on_its_way(
    lab: Lab, bucket: Bucket, is_full: bool
) -> None:
    launch = ["run", lab.file_of(pair(20)), "--out", URL, "--threads=1", "--duration"]
    ranvier(*launch, 5)
    records: list[str] = []

    def extend(method: str, key: str) -> Answer | None:
        if method != "PUT" or "/run-log/" not in key:
            return None
        records.append(key)
        if len(records) == 1:
            ranvier(*launch, 10)
        return error(403, "QuotaExceeded") if is_full or len(records) > 20 else None

    bucket.intercept = extend
    assert call("remove", URL).returncode == 1
    assert json.loads(ranvier("verify", URL, "--json"))["committed_ms"] == 10
    assert len(records) < 20


def on_s3(lab: Lab, *options: object) -> str:
    return ranvier("run", lab.file_of(pair(20)), "--out", URL, "--threads=1", "--duration=5", *options)


def test_a_run_is_not_removed_whose_launch_has_found_the_disk_full(lab: Lab) -> None:
    lab.run(pair(20), duration_ms=5)
    script = f"""mkdir disk && mount -t tmpfs -o size=1m none disk && cp -r store disk || exit
        cat /dev/zero >disk/ballast
        {RANVIER} run disk/store --out disk/store --duration {FOR_EVER_MS} --threads 1 --address 127.0.0.1 &
        for _ in $(seq 600); do ls disk/store/notices | grep -qv '~' && break; sleep 0.1; done
        {RANVIER} remove disk/store || {RANVIER} remove disk/store --force || echo kept
        kill -9 $!"""
    done = execute(*on_host("here"), "unshare", "--mount", "sh", "-c", script)
    assert "is live, and waits" in done.stderr
    assert done.stdout == "kept\n"


def test_retired_runs_of_the_last_release_are_removed_from_a_full_bucket(bucket: Bucket) -> None:
    old = ROOT / "crates/cli/tests/old_stores/trimmed/store"
    bucket.objects = {
        f"runs/one/{it.relative_to(old)}": it.read_bytes() for it in old.rglob("*") if it.is_file()
    }
    assert "confirm" in call("remove", URL, "--retired", "--force").stderr
    bucket.intercept = lambda method, _key: error(403, "QuotaExceeded") if method == "PUT" else None
    assert "--force" in call("remove", URL, "--retired").stderr
    ranvier("remove", URL, "--retired", "--force")
    assert json.loads(ranvier("status", URL, "--json"))["retired"] == []


@pytest.mark.parametrize("is_launched", [False, True])
def test_a_launch_that_computes_nothing_counts_as_a_use(lab: Lab, is_launched: bool) -> None:
    assert lab.launch(pair(20), duration_ms=5, prefix=with_clock("-100d")).wait() == 0
    then = time.time() - 100 * 24 * 3600
    for file in lab.store.rglob("*"):
        os.utime(file, (then, then))
    if is_launched:
        lab.run(pair(20), duration_ms=5)
    ranvier("prune", ".", "--older-than=90d", "--trust-clocks", "--delete")
    assert lab.store.exists() == is_launched


def test_prune_spares_a_run_that_has_begun_during_its_search(lab: Lab, bucket: Bucket) -> None:
    def begin(_method: str, _key: str) -> None:
        bucket.intercept = lambda _method, _key: None
        time.sleep(0.02)
        on_s3(lab)

    bucket.intercept = begin
    assert "keeping" in call("prune", "s3://bucket/runs", "--state=finished", "--delete").stderr
    ranvier("verify", URL)


@pytest.mark.parametrize("has_note", [False, True])
def test_the_late_record_of_a_killed_removal_spares_a_run_with_a_new_note(
    lab: Lab, bucket: Bucket, has_note: bool
) -> None:
    on_s3(lab)
    put, moments = bucket.put, []

    def look(key: str, body: bytes, must_be_new: bool) -> Answer:
        if "/run-log/" in key:
            moments.append((dict(bucket.objects), {key: body}))
        return put(key, body, must_be_new)

    bucket.put = look  # type: ignore[method-assign]
    ranvier("remove", URL)
    bucket.objects, record = moments[0]
    if has_note:
        ranvier("note", URL, "figure 2")
    bucket.objects |= record
    assert (call("verify", URL).returncode == 0) == has_note


def test_whoever_has_extended_a_run_does_not_pass_for_its_maker(lab: Lab) -> None:
    for duration_ms in 5, 10:
        lab.run(pair(20), duration_ms=duration_ms)
    min(lab.store.glob("provenance/*.json")).unlink()
    assert "made by unknown" in call("prune", ".", "--state=finished", "--delete").stderr


def test_a_repair_takes_down_the_mark_of_one_that_was_killed(lab: Lab) -> None:
    lab.run(pair(20), duration_ms=5)
    next(lab.store.glob("state/*/*.part")).unlink()
    killing = ["strace", "-fqq", "-o", os.devnull, "-P", lab.store / "log", "-e", "inject=linkat:signal=KILL"]
    for prefix in killing, []:
        done = execute(*on_host("elsewhere"), *prefix, RANVIER, "verify", "--repair", lab.store)
        assert bool(done.returncode) == bool(prefix)
    ranvier("remove", lab.store)


def test_nothing_is_left_of_a_loop_that_ended_with_an_input(lab: Lab) -> None:
    with rv.Simulation(rv.Model.from_dict(learning(20, 5)), lab.store, **QUIET) as simulation:
        simulation.run(1)
        simulation.set_weights(0)
    ranvier("remove", lab.store)
    assert not list(lab.store.iterdir())


def test_a_backup_of_a_live_run_is_read_after_its_retired_run_is_removed(lab: Lab) -> None:
    lab.run(pair(20), "--seed", 2, duration_ms=5)
    lab.run(pair(20), "--window", 10, "--overwrite", duration_ms=20)
    shutil.copytree(lab.store, "backup", ignore=shutil.ignore_patterns("*-0000000003.json"))
    time.sleep(0.05)
    ranvier("remove", "backup", "--retired")
    assert ranvier("spikes", "backup") == ranvier("spikes", lab.store, "--to=10")
