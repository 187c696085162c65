"""Launches and restores that must not cost a run."""

import json
import shlex
import shutil
import zlib
from pathlib import Path

import pytest
from known_issues.bucket import Bucket
from known_issues.lab import ROOT, Lab, call, ranvier
from known_issues.models import pair
from stored import make_irreproducible


def test_a_shorter_launch_that_was_killed_and_is_repeated_leaves_its_run(lab: Lab) -> None:
    shorter = lab.launch(pair(20), "--machines", 2, "--min-machines", 2, duration_ms=50)
    lab.wait_for(lambda: lab.records("epoch"))
    shorter.kill()
    lab.run(pair(20), "--window", 100, duration_ms=100)
    lab.run(pair(20), "--overwrite", duration_ms=50)
    assert json.loads(ranvier("status", lab.store, "--json"))["committed_ms"] == 100


def test_a_trimmed_run_with_wrong_results_is_refused_with_the_ways_that_are_left(lab: Lab) -> None:
    shutil.copytree(ROOT / "tests/package/numerics_7/read_parameter", lab.store)
    first = lab.store / "run-log/0000000001.json"
    record = json.loads(first.read_text())["body"]
    run = record["runs"]["current"]
    record["runs"] |= {"current": None, "retired": [{"id": run, "kept": "trimmed"}]}
    body = json.dumps(record)
    first.write_text(f'{{"crc32":"{zlib.crc32(body.encode()):08x}","body":{body}}}\n')
    shutil.rmtree(lab.store / "state")
    make_irreproducible(lab.store)
    said = call("restore", lab.store).stderr
    assert "For this release's results, give the run's command with a new store" in said
    assert f"`ranvier restore {lab.store} {run}`" in said


@pytest.mark.parametrize(("prefix", "fork"), [("old/", "old-continued"), ("", "continued")])
def test_the_fork_that_continues_an_old_run_stays_in_its_bucket(
    bucket: Bucket, prefix: str, fork: str
) -> None:
    old, store = ROOT / "crates/cli/tests/old_stores/scripted/static", f"s3://bucket/{prefix}"
    for file in filter(Path.is_file, old.rglob("*")):
        bucket.objects[f"{prefix}{file.relative_to(old)}"] = file.read_bytes()
    command = call("run", store, "--out", store, "--duration=80").stderr.split("`")[1]
    assert command.endswith(f" --out s3://bucket/{fork}")
    ranvier(*shlex.split(command)[1:], "--threads=1")
    assert json.loads(ranvier("verify", f"s3://bucket/{fork}", "--json"))["committed_ms"] == 80
    assert ranvier("spikes", store) == ranvier("spikes", old)
