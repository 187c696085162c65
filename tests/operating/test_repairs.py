"""What `verify --repair` mends besides parts and records."""

import json

import pytest
from known_issues.lab import QUIET, Lab, call, ranvier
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
