"""Runs on S3 that are taken for others."""

from .bucket import Bucket
from .expecting import fails_with, require
from .lab import Lab, call, ranvier
from .models import pair

URL = "s3://bucket/runs/one"


@fails_with("time", "05", control="5")
def test_a_store_is_not_taken_for_a_time_however_that_is_spelt(lab: Lab, bucket: Bucket, time: str) -> None:
    """`check_is_clear` spells the number anew."""
    launch = ["run", lab.file_of(pair(20)), "--threads=1", "--out"]
    for name in "warm", f"warm@{time}":
        ranvier(*launch, f"s3://bucket/{name}", "--duration=5")
    fork = call(*launch, "fork", "--duration=9", "--from", f"s3://bucket/warm@{time}")
    require(fork.returncode != 0, "it is a fork of the other store")
    assert f"warm@{time}/" in fork.stderr
