"""Runs on S3 that are taken for others."""

from .bucket import Bucket
from .expecting import fails_with, require, require_success
from .lab import Lab, call, ranvier
from .models import pair

URL = "s3://bucket/runs/one"


@fails_with("arrives", True, control=False)
def test_a_late_record_of_a_removal_does_not_hide_a_backup(lab: Lab, bucket: Bucket, arrives: bool) -> None:
    """The backup has the same run log, which that record extends. A request may arrive a second time."""
    ranvier("run", lab.file_of(pair(20)), "--out", URL, "--threads=1", "--duration=5")
    backup, seen = dict(bucket.objects), dict[str, bytes]()

    def look(_method: str, _key: str) -> None:
        with bucket.lock:
            seen.update(bucket.objects)

    bucket.intercept = look
    ranvier("remove", URL)
    record = min(it for it in seen if it not in backup and "/run-log/" in it and it.endswith(".json"))
    bucket.objects = backup | ({record: seen[record]} if arrives else {})
    require_success(call("verify", URL), "there is no run")


@fails_with("time", "05", control="5")
def test_a_store_is_not_taken_for_a_time_however_that_is_spelt(lab: Lab, bucket: Bucket, time: str) -> None:
    """`check_is_clear` spells the number anew."""
    launch = ["run", lab.file_of(pair(20)), "--threads=1", "--out"]
    for name in "warm", f"warm@{time}":
        ranvier(*launch, f"s3://bucket/{name}", "--duration=5")
    fork = call(*launch, "fork", "--duration=9", "--from", f"s3://bucket/warm@{time}")
    require(fork.returncode != 0, "it is a fork of the other store")
    assert f"warm@{time}/" in fork.stderr
