"""Stores that keep to what is assumed of them, and on which a command fails all the same."""

import itertools
import json
from pathlib import Path

import pytest

from .bucket import Answer, Bucket, error
from .expecting import fails_with, require, require_success
from .faults import with_library
from .lab import FOR_EVER_MS, RANVIER, Lab, call, execute, python, ranvier
from .models import Tree, learning, listed, pair

URL = "s3://bucket/run"


def on_s3(lab: Lab, model: Tree, duration_ms: float) -> list[object]:
    """A launch that takes no rank for lost, however busy the host is."""
    return [
        "run",
        lab.file_of(model),
        "--out",
        URL,
        "--duration",
        duration_ms,
        "--threads=1",
        "--timeout=600",
    ]


@fails_with("refusal", error(400, "XMinioAdminBucketQuotaExceeded"), control=error(403, "QuotaExceeded"))
def test_a_run_waits_for_a_bucket_that_is_over_its_quota(lab: Lab, bucket: Bucket, refusal: Answer) -> None:
    """`Failure::of` knows only Ceph's code. MinIO's status counts as a request that can never succeed."""
    refusals = iter([refusal] * 2)
    bucket.intercept = lambda method, key: (
        next(refusals, None) if method == "PUT" and "/state/" in key else None
    )
    done = call(*on_s3(lab, pair(20), 5))
    require_success(done, "XMinioAdminBucketQuotaExceeded")
    assert not list(refusals)


@fails_with("period", 4, control=100)
def test_a_launch_begins_although_the_service_asks_some_requests_to_slow_down(
    lab: Lab, bucket: Bucket, period: int
) -> None:
    """`Opening` makes each call once, and begins again after any that fails."""
    numbers, seen = itertools.count(1), []

    def slow_down(_method: str, key: str) -> Answer | None:
        seen.append(key)
        return None if next(numbers) % period else error(503, "SlowDown")

    bucket.intercept = slow_down
    lab.start(RANVIER, *on_s3(lab, pair(20), 5))
    lab.wait_for(lambda: bucket.count("/headers/") or len(seen) > 100)
    require(bucket.count("/headers/"), "no run has begun after 100 requests")


@fails_with("headers", {"x-amz-version-id": "7e5f3a2b"}, control={})
def test_a_bucket_that_keeps_no_versions_is_not_refused_for_keeping_them(
    lab: Lab, bucket: Bucket, headers: dict[str, str]
) -> None:
    """`S3::create` takes a version id in the answer to a PUT for versioning. R2 always sends one."""
    bucket.put_headers = headers
    done = call(*on_s3(lab, pair(20), 5))
    require_success(done, "keeps versions")


@fails_with("is_live", True, control=False)
def test_a_slow_reader_gets_the_weights_of_a_live_run(lab: Lab, bucket: Bucket, is_live: bool) -> None:
    """Each commit deletes the state before it, and `Snapshot::take` gives up after 30 s."""
    ranvier(*on_s3(lab, learning(20, 5), 5))
    machine = lab.start(RANVIER, *on_s3(lab, learning(20, 5), FOR_EVER_MS if is_live else 5))

    def take_ten_commits(method: str, key: str) -> None:
        if method == "GET" and "/state/" in key:
            last = bucket.count("/log/") + 10
            lab.wait_for(
                lambda: key not in bucket.objects or bucket.count("/log/") >= last or not machine.is_alive()
            )

    lab.wait_for(lambda: bucket.count("/spikes/") > 1 or not machine.is_alive())
    bucket.intercept = take_ten_commits
    done = call("weights", URL, "--digest")
    require_success(done, "faster than they can be fetched")


ON_AN_OVERLAY = """
    mount -t ramfs none base && mkdir base/lower base/upper base/work &&
    mount -t overlay overlay -o lowerdir=base/lower,upperdir=base/upper,workdir=base/work overlay && exec "$@"
"""
DIRECT_WRITE = """
    import fcntl, mmap, os
    file = os.open("overlay/file", os.O_CREAT | os.O_WRONLY)
    fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
    print("accepted", flush=True)
    os.write(file, mmap.mmap(-1, 4096))
"""


@fails_with("folder", "overlay", control="base")
def test_a_store_works_on_an_overlay_of_a_file_system_without_direct_transfers(lab: Lab, folder: str) -> None:
    """`ask_for_direct_transfers` expects `fcntl` to refuse O_DIRECT. An overlay refuses only transfers."""
    for name in "base", "overlay":
        Path(name).mkdir()
    mounted = ["unshare", "--map-root-user", "--mount", "sh", "-c", ON_AN_OVERLAY, "sh"]
    probe = execute(*mounted, *python(DIRECT_WRITE))
    if "accepted" not in probe.stdout or "Invalid argument" not in probe.stderr:
        pytest.skip(f"this kernel gives no such overlay: {probe.stderr}")
    lab.store = Path(folder, "store")
    model = learning(3000, 1000, weight={"uniform": {"min": 0.01, "max": 0.1}})
    done = execute(*mounted, RANVIER, *lab.words(model, duration_ms=50))
    require_success(done, "Invalid argument")


@fails_with("arrives", True, control=False)
def test_a_late_deletion_leaves_a_newer_note(lab: Lab, bucket: Bucket, arrives: bool) -> None:
    """All notes of a run have one key, and an empty one deletes it. A deletion may arrive a second time."""
    ranvier(*on_s3(lab, pair(20), 5), "--note", "draft")
    deleted: list[str] = []
    bucket.intercept = lambda method, key: deleted.append(key) if method == "DELETE" else None
    ranvier("note", URL, "")
    ranvier("note", URL, "figure 2")
    for key in deleted if arrives else []:
        bucket.objects.pop(key, None)
    require("figure 2" in ranvier("status", URL), "the note is gone")


# The first few times that a launch opens the copy of a list, that fails as it can on NFS.
STALE_AT_FIRST = """
    #include <errno.h>
    #include <string.h>
    #include <sys/syscall.h>
    #include <unistd.h>

    int open64(const char *name, int flags, int mode) {
        static int opened;
        if (getpid() == getsid(0) && strstr(name, "/connection-lists/") && opened++ < FAILURES)
            return errno = ESTALE, -1;
        return syscall(SYS_openat, -100, name, flags, mode);
    }
"""


@fails_with("failures", 2, control=1)
def test_a_launch_outlasts_failed_reads_of_its_list(lab: Lab, failures: int) -> None:
    """`BackendError::unreadable` takes any error for one that lasts."""
    stale = with_library(f"#define FAILURES {failures}{STALE_AT_FIRST}")
    machine = lab.launch(listed(), duration_ms=1, prefix=stale)
    require(machine.wait() == 0 or not machine.says("Stale file handle"), machine.last_words())
    assert machine.wait() == 0, machine.last_words()


@fails_with("arrives", True, control=False)
def test_a_deletion_that_is_on_its_way_spares_a_backup(lab: Lab, bucket: Bucket, arrives: bool) -> None:
    """A backup has the same names, and this service takes no condition on a deletion."""
    ranvier(*on_s3(lab, pair(20), 5))
    backup, deleted = dict(bucket.objects), list[str]()
    bucket.intercept = lambda method, key: deleted.append(key) if method == "DELETE" else None
    ranvier(*on_s3(lab, pair(20), 10))
    bucket.objects = {key: it for key, it in backup.items() if not (arrives and key in deleted)}
    require_success(call("verify", URL), "damaged: state/")


@fails_with("place", "s3://bucket", control=".")
def test_a_store_whose_name_ends_like_a_time_is_forked(lab: Lab, bucket: Bucket, place: str) -> None:
    """`RunName::parse` looks for a store of the whole name only in a directory."""
    launch = ["run", lab.file_of(pair(20)), "--threads=1", "--json", "--out"]
    for seed, name in (1, "warm"), (2, "warm@5"):
        ranvier(*launch, f"{place}/{name}", "--duration=5", "--seed", seed)
    fork = json.loads(ranvier(*launch, "fork", "--duration=10", "--from", f"{place}/warm@5"))
    require(fork["seed"] == 2, "it is a fork of the other store")
