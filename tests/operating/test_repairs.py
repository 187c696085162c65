"""What `verify --repair` finds and mends besides parts."""

import json
import shutil
import zlib
from pathlib import Path

import numpy as np
import pyarrow
import pytest
from known_issues.bucket import Answer, Bucket, error
from known_issues.lab import QUIET, RANVIER, Lab, call, ranvier
from known_issues.models import listed, pair
from pyarrow import parquet

import ranvier as rv


@pytest.mark.parametrize("rows_in_a_group", [None, 3])
def test_a_damaged_list_is_repaired_from_its_recompressed_file(lab: Lab, rows_in_a_group: int | None) -> None:
    model = listed()
    lab.run(model, duration_ms=50)
    expected = json.loads(
        ranvier("run", lab.file_of(model), "--out=calm", "--duration=100", "--threads=1", "--json")
    )
    (original,) = lab.folder.glob("*.parquet")
    parquet.write_table(
        parquet.read_table(original), original, compression="zstd", row_group_size=rows_in_a_group
    )
    (copy,) = lab.store.glob("connection-lists/*")
    copy.write_bytes(b"")
    ranvier("verify", "--repair", lab.store)
    original.unlink()
    rv.run(rv.open(lab.store).model, "anew", 100, **QUIET)
    rv.run(lab.store, "fork", 100, start_from=lab.store, **QUIET)
    rv.run(lab.store, lab.store, 100, **QUIET)
    for store in "anew", lab.store:
        assert json.loads(ranvier("verify", store, "--json"))["spike_digest"] == expected["spike_digest"]
    assert ranvier("spikes", "fork") == ranvier("spikes", "calm", "--from=50")


def test_a_damaged_secret_is_found_and_repaired(lab: Lab) -> None:
    lab.run(pair(20), duration_ms=5)
    next(lab.store.glob("*-secret")).write_bytes(b"")
    assert "secret" in call("verify", lab.store).stderr
    ranvier("verify", "--repair", lab.store)
    assert lab.run(pair(20), duration_ms=10)["committed_ms"] == 10


@pytest.mark.parametrize("windows", [2, 3])
def test_a_run_whose_last_commit_is_lost_without_a_copy_says_what_it_lacks_and_is_completed(
    lab: Lab, windows: int
) -> None:
    """The state before that commit has been deleted, so this loss also shows as damage."""
    expected = lab.run(pair(20), "--window", 10, duration_ms=10 * windows)["spike_digest"]
    left_ms = 10 * (windows - 1)
    spikes = ranvier("spikes", lab.store, "--to", left_ms)
    for file in lab.store.glob(f"log*/*-{windows + 1:010}.json"):
        file.unlink()
    read = call("spikes", lab.store)
    assert read.stdout == spikes
    assert f"has {left_ms} of the {10 * windows} ms" in read.stderr
    assert "damaged: state/" in call("verify", lab.store).stderr
    shutil.copytree(lab.store, "resumed")
    resumed = call("run", "resumed", "--out=resumed", "--duration", 10 * windows, "--threads=1")
    assert f"lacks its state at {left_ms} ms" in resumed.stderr
    assert json.loads(ranvier("verify", "resumed", "--json"))["spike_digest"] == expected
    ranvier("verify", "--repair", lab.store)
    assert json.loads(ranvier("status", lab.store, "--json"))["committed_ms"] == left_ms
    assert lab.run(pair(20), duration_ms=10 * windows)["spike_digest"] == expected


@pytest.mark.parametrize("pattern", ["spikes/*/{}-*", "state/*/{}-*", "log/{}-0000000002.json"])
def test_a_damaged_retired_run_is_found_and_repaired(lab: Lab, pattern: str) -> None:
    retired = lab.run(pair(20), "--seed=1", duration_ms=20)
    lab.run(pair(20), "--seed=2", "--overwrite", duration_ms=20)
    name = retired["run_id"]
    assert f"{name} is sound" in ranvier("verify", lab.store)
    next(lab.store.glob(pattern.format(name))).write_text("torn")
    found = call("verify", lab.store, "--json")
    assert found.returncode == 1
    assert f"in the retired run {name}" in found.stderr
    report = json.loads(found.stdout)
    assert (report["damaged"], [it["run"] for it in report["damaged_retired_runs"]]) == ([], [name])
    rv.open(lab.store).verify()
    assert "repaired" in ranvier("verify", "--repair", lab.store)
    assert json.loads(ranvier("verify", lab.store, "--json"))["seed"] == 2
    ranvier("restore", lab.store)
    assert json.loads(ranvier("verify", lab.store, "--json"))["spike_digest"] == retired["spike_digest"]


def test_a_store_that_has_only_a_retired_run_is_verified(lab: Lab) -> None:
    name = lab.run(pair(20), duration_ms=20)["run_id"]
    ranvier("remove", lab.store)
    assert f"{name} is sound" in ranvier("verify", lab.store)
    next(lab.store.glob("spikes/*/*")).unlink()
    assert call("verify", lab.store).returncode == 1
    ranvier("verify", "--repair", lab.store)
    assert json.loads(ranvier("verify", lab.store, "--json")) == {"damaged_retired_runs": []}


def test_a_sound_copy_comes_before_a_header_that_seems_to_have_one_flipped_bit(lab: Lab) -> None:
    """In a long header two flipped bits can look so, and this one has the checksum of another seed's."""
    lab.run(pair(20), "--seed", 4, duration_ms=5)
    (header,) = lab.store.glob("headers/*")
    sound = header.read_bytes()
    body = sound.partition(b'"body":')[2].strip()[:-1].strip()
    other = body.replace(b'"seed":4', b'"seed":5')
    checksums = [f"{zlib.crc32(it):08x}".encode() for it in (body, other)]
    assert other != body
    assert checksums[0] in sound
    header.write_bytes(sound.replace(checksums[0], checksums[1]).replace(b'"seed":4', b'"seed":7'))
    ranvier("verify", "--repair", lab.store)
    assert header.read_bytes() == sound


def test_a_backup_in_the_documented_order_is_repaired_although_an_epoch_has_begun_meanwhile(lab: Lab) -> None:
    lab.run(pair(20), duration_ms=50)
    for name in "run-log", "headers", "log":
        shutil.copytree(lab.store / name, f"backup/{name}")
    expected = lab.run(pair(20), duration_ms=100)["spike_digest"]
    for name in "spikes", "state", "log-copies":
        shutil.copytree(lab.store / name, f"backup/{name}")
    assert json.loads(ranvier("verify", "--repair", "backup", "--json"))["spike_digest"] == expected


def test_a_repair_does_not_succeed_without_the_copies(lab: Lab, bucket: Bucket) -> None:
    ranvier("run", lab.file_of(pair(20)), "--out=s3://bucket/run", "--threads=1", "--duration=5")
    bucket.objects = {key: it for key, it in bucket.objects.items() if "/log-copies/" not in key}

    def refuse(method: str, key: str) -> Answer | None:
        return error(400, "InvalidRequest") if method == "PUT" and "/log-copies/" in key else None

    bucket.intercept = refuse
    repair = lab.start(RANVIER, "verify", "--repair", "s3://bucket/run")
    lab.wait_for(lambda: repair.says("log-copies") or not repair.is_alive())
    assert repair.exit_code(0) != 0


def test_a_live_run_that_another_tool_has_copied_in_the_documented_order_is_repaired() -> None:
    """The run commits and begins an epoch during the copy, so the copied log names a state that is gone."""
    model = rv.Model.from_dict(pair(20))
    with rv.Simulation(model.copy(), "store", **QUIET) as simulation:
        simulation.run(50)
        for name in "run-log", "headers", "log":
            shutil.copytree(f"store/{name}", f"backup/{name}")
        for name in "spikes", "state", "log-copies":
            simulation.run(30)
            shutil.copytree(f"store/{name}", f"backup/{name}")
    ranvier("verify", "--repair", "backup")
    assert rv.run(model, "backup", 150, **QUIET).digest == rv.run(model, 150, **QUIET).digest


def test_a_record_that_a_late_write_has_replaced_is_mended_from_its_copy(lab: Lab) -> None:
    """That happens on Ceph if a bucket's versioning is turned on while the write is on its way."""
    lab.run(pair(20), duration_ms=10)
    shutil.copytree("store", "other")
    ranvier("run", "other", "--out=other", "--duration=15", "--threads=1")
    expected = lab.run(pair(20), "--window=5", duration_ms=30)["spike_digest"]
    late = max(Path("other/log").iterdir())
    shutil.copy(late, "store/log")
    assert call("spikes", "store").returncode == 1
    assert late.name in ranvier("verify", "--repair", "store")
    assert json.loads(ranvier("verify", "store", "--json"))["spike_digest"] == expected


def test_a_long_log_that_is_extended_past_a_damaged_record_loses_nothing(lab: Lab) -> None:
    """A launch does not read the old records of such a log, and does not touch them or their copies."""
    lab.run(pair(20), "--window=0.1", duration_ms=15)
    [record] = lab.store.glob("log/*-0000000005.json")
    record.write_text("torn")
    lab.run(pair(20), duration_ms=30)
    for command in "spikes", "verify":
        done = call(command, "store")
        assert (done.returncode, record.name in done.stderr) == (1, True)
    ranvier("verify", "--repair", "store")
    assert rv.open("store").digest == rv.run(rv.Model.from_dict(pair(20)), 30, **QUIET).digest


def test_each_store_that_shares_a_damaged_list_says_so_and_is_mended_by_itself() -> None:
    ends = np.arange(100_000)
    parquet.write_table(pyarrow.table({"source": ends % 400, "target": ends // 400}), "list.parquet")
    model = rv.Model()
    cells = model.add_population("E", 400)
    model.connect(cells, cells, rv.FromParquet("list.parquet"), weight=1, delay=1)
    for store in "a", "b":
        rv.run(model, store, 1, **QUIET)
    [a], [b] = (Path(store, "connection-lists").iterdir() for store in "ab")
    assert a.samefile(b)
    a.write_bytes(b"torn")
    ranvier("verify", "--repair", "a")
    assert b.name in call("verify", "b").stderr
    ranvier("verify", "--repair", "b")
    assert a.read_bytes() == b.read_bytes() == Path("list.parquet").read_bytes()
