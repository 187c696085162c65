"""A command that was given before a run began, and strikes that run."""

from .bucket import Bucket
from .expecting import fails_with, require
from .lab import Lab, call, ranvier
from .models import pair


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
