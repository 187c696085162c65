"""Damage never makes a run pass for a deleted or a sound one, whether it is current or retired."""

import json
import shutil
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from known_issues.lab import ROOT, Lab, call, execute, python, ranvier, retired_in
from known_issues.models import pair

import ranvier as rv

from .test_deletions import at_a_terminal
from .test_unfinished_runs import SHORTFALL, lose_last_record


def overwrite(lab: Lab, seed: int) -> str:
    summary = lab.run(pair(20), "--seed", seed, "--overwrite", duration_ms=50)
    assert summary["spikes"]
    return str(summary["run_id"])


def lose_the_start(store: Path, run: str, *, with_copies: bool = False) -> None:
    """Delete the header and the first record of a run."""
    for folder in "headers", "log", *(["log-copies"] if with_copies else []):
        for file in store.glob(f"{folder}/{run}-000000000[01].json"):
            file.unlink()


@pytest.mark.parametrize("damaged", [[0], [1], [0, 1]], ids=["retired", "current", "both"])
def test_a_run_that_has_lost_its_start_is_mended_from_the_copies(lab: Lab, damaged: list[int]) -> None:
    names = [overwrite(lab, seed) for seed in (1, 2)]
    expected = [ranvier("spikes", "store", "--run-id", name) for name in names]
    for place in damaged:
        lose_the_start(lab.store, names[place])
    done = call("verify", "store")
    assert (done.returncode, [name in done.stderr for name in names]) == (1, [0 in damaged, 1 in damaged])
    if 1 in damaged:
        files = {it: it.read_bytes() for it in lab.store.rglob("*") if it.is_file()}
        assert call(*lab.words(pair(20), "--seed", 2, duration_ms=60)).returncode == 1
        assert files == {it: it.read_bytes() for it in lab.store.rglob("*") if it.is_file()}
    ranvier("verify", "store", "--repair")
    assert retired_in("store") == names[:1]
    assert [ranvier("spikes", "store", "--run-id", name) for name in names] == expected


@pytest.mark.parametrize("with_copies", [False, True])
@pytest.mark.parametrize("has_current", [False, True])
def test_a_retired_run_that_has_lost_its_start_is_no_garbage(
    lab: Lab, with_copies: bool, has_current: bool
) -> None:
    name = overwrite(lab, 1)
    _ = overwrite(lab, 2) if has_current else ranvier("remove", "store")
    lose_the_start(lab.store, name, with_copies=with_copies)
    assert retired_in("store") == [name]
    assert call("verify", "store").returncode == 1
    assert has_current or "warning" in call("list", ".").stderr
    pruning = call("prune", ".", "--retired")
    assert (pruning.stdout, f"keeping the run {name}" in pruning.stderr) == ("", True)
    ranvier("remove", "store", "--retired", name)
    assert not any(lab.store.rglob(f"{name}*"))


def test_no_list_has_a_run_that_was_never_retired(lab: Lab) -> None:
    first, second = overwrite(lab, 1), overwrite(lab, 2)
    lose_the_start(lab.store, second, with_copies=True)
    ranvier("remove", "store")
    before = sorted(lab.store.rglob(f"{second}*"))
    code, shown = at_a_terminal(["remove", "store", "--retired"], "yes")
    assert (code, f"keeping the run {second}" in shown) == (0, True)
    assert sorted(lab.store.rglob(f"{second}*")) == before
    assert not any(lab.store.rglob(f"{first}*"))


def test_verify_mends_the_retired_runs_beside_a_current_one_that_cannot_be_read(lab: Lab) -> None:
    first, second = overwrite(lab, 1), overwrite(lab, 2)
    for file in *lab.store.glob(f"spikes/*/{first}*"), *lab.store.glob(f"log*/{second}-0000000001.json"):
        file.unlink()
    for options, damaged in ([], [first]), (["--repair"], []), ([], []):
        done = call("verify", "store", "--json", *options)
        assert (done.returncode, second in done.stderr) == (1, True)
        assert [it["run"] for it in json.loads(done.stdout)["damaged_retired_runs"]] == damaged


def test_verify_says_that_a_retired_run_is_short(lab: Lab) -> None:
    name = lab.run(pair(20), "--window", 10, "--keep-state-at", 10, duration_ms=20)["run_id"]
    lose_last_record(lab.store)
    overwrite(lab, 2)
    assert call("verify", "store").stderr == SHORTFALL.replace(":", f": the retired run {name}:")


@pytest.mark.parametrize("keeps_state", [False, True])
def test_readers_notice_that_a_run_has_lost_its_last_launch(lab: Lab, keeps_state: bool) -> None:
    lab.run(pair(20), *["--keep-state-at", 10] * keeps_state, duration_ms=10)
    spikes = ranvier("spikes", "store")
    lab.run(pair(20), duration_ms=20)
    while len(lab.records("epoch")) > 1:
        lose_last_record(lab.store)
    read = call("spikes", "store")
    assert (read.stdout, "this run has 10 ms, but a later launch" in read.stderr) == (spikes, True)
    assert "a later launch" in execute(*python("import ranvier; ranvier.open('store').spikes()")).stderr
    assert "a later launch" in ranvier("status", "store")
    status = json.loads(ranvier("status", "store", "--json"))
    assert (status["state"], status["lacks_a_launch"]) == ("stopped", True)
    assert rv.list_runs(".").column("state") == ["stopped"]
    for words in ["verify", "store"], lab.words(pair(20), duration_ms=20):
        refusal = call(*words)
        assert (refusal.returncode, "lost the end of its log" in refusal.stderr) == (1, True)


@pytest.mark.parametrize("name", ["note-1", "0000000001.json"])
def test_verify_names_a_damaged_note_or_record_of_a_launch(lab: Lab, name: str) -> None:
    lab.run(pair(20), "--note", "figure 2", duration_ms=1)
    status = ranvier("status", "store")
    [file], [copy] = (lab.store.glob(f"provenance/*-{it}") for it in (name, f"{name}.copy"))
    file.write_bytes(file.read_bytes()[:40])
    assert ranvier("status", "store") == status
    done = call("verify", "store")
    assert (done.returncode, file.name in done.stderr) == (1, True)
    ranvier("verify", "store", "--repair")
    assert file.read_bytes() == copy.read_bytes()

    # Earlier releases wrote no copy. The advice is then carried out.
    copy.unlink()
    file.write_bytes(b"")
    assert "no repair mends them" in call("verify", "store", "--repair").stderr
    if name == "note-1":
        assert "this note is damaged" in ranvier("status", "store")
        ranvier("note", "store", "figure 2")
    else:
        file.unlink()
    ranvier("verify", "store")


@pytest.mark.parametrize("lacks_a_part", [False, True])
def test_a_repair_mends_an_earlier_release_s_run_that_was_copied_in(lab: Lab, lacks_a_part: bool) -> None:
    old = ROOT / "crates/cli/tests/old_stores/format-5/parent"
    overwrite(lab, 1)
    shutil.copytree(old, lab.store, ignore=shutil.ignore_patterns("run-log"), dirs_exist_ok=True)
    [name] = retired_in("store")
    parts = sorted(lab.store.glob(f"spikes/*/{name}*"))
    parts[0].write_bytes(bytes(parts[0].stat().st_size))
    if lacks_a_part:
        parts[-1].unlink()
    assert call("verify", "store").returncode == 1
    for options in ["--repair"], []:
        done = call("verify", "store", *options)
        assert (done.returncode, "lacks" in done.stderr) == (0, False), done.stderr
    ranvier("restore", "store")
    assert ranvier("spikes", "store") == ranvier("spikes", old)


@pytest.mark.parametrize("folder", ["spikes", "state"])
def test_verify_fails_for_a_run_that_was_copied_in_and_lacks_a_part(lab: Lab, folder: str) -> None:
    old = ROOT / "crates/cli/tests/old_stores/format-6/parent"
    overwrite(lab, 1)
    shutil.copytree(old, lab.store, ignore=shutil.ignore_patterns("run-log"), dirs_exist_ok=True)
    [name] = retired_in("store")
    ranvier("verify", "store")
    max(lab.store.glob(f"{folder}/*/{name}*")).unlink()
    done = call("verify", "store", "--json")
    assert (done.returncode, [it["run"] for it in json.loads(done.stdout)["damaged_retired_runs"]]) == (
        1,
        [name],
    )
    # Only its own release computes an old run's state.
    assert call("verify", "store", "--repair").returncode == (folder == "state")


def test_verify_checks_a_list_that_a_script_has_given_after_its_last_step() -> None:
    model, ends = rv.Model(), np.arange(40)
    cells = model.add_population("E", 40)
    model.connect(cells, cells, rv.FromArrays(ends, ends, 1.0 + ends), delay=1)
    pq.write_table(pa.table({"source": ends, "target": ends, "weight": 2.0 + ends}), "later.parquet")
    with rv.Simulation(model, "store", threads=1, progress=False) as simulation:
        simulation.run(2)
        first = set(Path("store/connection-lists").iterdir())
        model.set("projections.0.rule", rv.FromParquet("later.parquet"))
    [later] = set(Path("store/connection-lists").iterdir()) - first
    ranvier("verify", "store")
    later.unlink()
    done = call("verify", "store")
    assert (done.returncode, later.name in done.stderr) == (1, True), done.stderr
    ranvier("verify", "store", "--repair")
    Path("later.parquet").unlink()
    ranvier("run", "store", "--out", "store", "--duration", 4, "--threads", 1)


def test_a_run_that_has_only_its_header_is_not_saved_as_a_folder_without_a_run(lab: Lab) -> None:
    lab.run(pair(20), duration_ms=1)
    for name in "log", "log-copies", "state", "provenance":
        shutil.rmtree(lab.store / name)
    with pytest.raises(rv.RanvierError, match="nothing to copy yet"):
        rv.open("store").save("backup")
    assert not Path("backup").exists()
