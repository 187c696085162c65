"""A command that was given before a run began, and strikes that run."""

import threading
import time
from email.utils import formatdate

from .bucket import Answer, Bucket
from .expecting import fails_with, require
from .faults import on_host
from .lab import Lab, call, ranvier
from .models import pair


@fails_with("is_elsewhere", True, control=False)
def test_a_removal_that_is_held_up_spares_a_run_that_begins_just_after_it(
    lab: Lab, bucket: Bucket, is_elsewhere: bool
) -> None:
    """Only the store's dates order the commands of two hosts, and on S3 they have whole seconds."""
    lock, get, given = threading.Lock(), bucket.get, formatdate(usegmt=True)

    def dated(key: str, byte_range: str) -> Answer:
        status, body, headers = get(key, byte_range)
        return status, body, headers | {"Last-Modified": given}

    def begin(_method: str, _key: str) -> None:
        with lock:
            if not lab.store.exists():
                time.sleep(0.02)
                lab.launch(pair(20), duration_ms=5, prefix=on_host("elsewhere") * is_elsewhere).wait()
                files = (it for it in lab.store.rglob("*") if it.is_file())
                bucket.objects = {f"run/{it.relative_to(lab.store)}": it.read_bytes() for it in files}

    bucket.intercept, bucket.get = begin, dated  # type: ignore[method-assign]
    call("remove", "s3://bucket/run")
    require(bucket.objects, "the later run was removed")


@fails_with("arrives", True, control=False)
def test_a_new_run_outlasts_a_late_deletion_of_an_earlier_removal(
    lab: Lab, bucket: Bucket, arrives: bool
) -> None:
    """The first record of every run log has one name. Without it, a second machine begins another run."""
    launch = ["run", lab.file_of(pair(20)), "--out=s3://bucket/run", "--duration=5", "--threads=1"]
    launch += ["--timeout=600"]
    ranvier(*launch)
    deleted: list[str] = []
    bucket.intercept = lambda method, key: deleted.append(key) if method == "DELETE" else None
    ranvier("remove", "s3://bucket/run")

    def delete_and_launch_again(method: str, key: str) -> None:
        if method == "PUT" and "/log/" in key:
            bucket.intercept = lambda _method, _key: None
            with bucket.lock:
                bucket.objects = {
                    key: it for key, it in bucket.objects.items() if not (arrives and key in deleted)
                }
            ranvier(*launch)

    bucket.intercept = delete_and_launch_again
    first = call(*launch)
    require(bucket.count("/headers/") == 1, "the two launches are in different runs")
    assert first.returncode == 0, first.stderr
