"""Removals on S3 whose calls come late."""

import json

import pytest
from known_issues.bucket import Answer, Bucket, error
from known_issues.lab import Lab, call, ranvier
from known_issues.models import pair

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
