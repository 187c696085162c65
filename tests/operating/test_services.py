"""Services and file systems that differ from the usual ones, and keep to what is assumed of a store."""

import itertools
import json
from pathlib import Path

import pytest
from known_issues.bucket import URL, Answer, Bucket, error, on_s3
from known_issues.faults import with_library
from known_issues.lab import RANVIER, Lab, call, execute, python, ranvier
from known_issues.models import learning, listed, pair


@pytest.mark.parametrize(
    ("status", "code"), [(400, "XMinioAdminBucketQuotaExceeded"), (403, "QuotaExceeded")]
)
def test_a_run_waits_for_a_bucket_that_is_over_its_quota(
    lab: Lab, bucket: Bucket, status: int, code: str
) -> None:
    refusals = iter([error(status, code)] * 2)
    bucket.intercept = lambda method, key: (
        next(refusals, None) if method == "PUT" and "/state/" in key else None
    )
    ranvier(*on_s3(lab, pair(20), 5))
    assert not list(refusals)


def test_a_run_ends_although_the_service_asks_every_fourth_request_to_slow_down(
    lab: Lab, bucket: Bucket
) -> None:
    numbers = itertools.count(1)
    bucket.intercept = lambda _method, _key: None if next(numbers) % 4 else error(503, "SlowDown")
    assert json.loads(ranvier(*on_s3(lab, pair(20), 5), "--json"))["committed_ms"] == 5


def assert_holds_a_run_that_is_extended(lab: Lab) -> None:
    # Parts of this size are also read by ranges that begin within them.
    model = pair(2000)
    for duration_ms in 20, 40:
        ranvier(*on_s3(lab, model, duration_ms))
    lab.run(model, duration_ms=40)
    assert ranvier("spikes", URL) == ranvier("spikes", lab.store)
    ranvier("verify", URL)


def test_a_listing_may_end_with_an_empty_token(lab: Lab, bucket: Bucket) -> None:
    bucket.end_of_listing = "<IsTruncated>false</IsTruncated><NextContinuationToken/>"
    assert_holds_a_run_that_is_extended(lab)


def test_a_range_may_be_answered_with_the_whole_object(lab: Lab, bucket: Bucket) -> None:
    bucket.honours_ranges = False
    assert_holds_a_run_that_is_extended(lab)


def test_a_bucket_that_names_versions_and_keeps_none_is_used(lab: Lab, bucket: Bucket) -> None:
    bucket.put_headers = {"x-amz-version-id": "7e5f3a2b"}
    assert json.loads(ranvier(*on_s3(lab, pair(20), 5), "--json"))["committed_ms"] == 5
    assert not bucket.count("/probes/")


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


def test_a_store_works_on_an_overlay_of_a_file_system_without_direct_transfers(lab: Lab) -> None:
    for name in "base", "overlay":
        Path(name).mkdir()
    mounted = ["unshare", "--map-root-user", "--mount", "sh", "-c", ON_AN_OVERLAY, "sh"]
    probe = execute(*mounted, *python(DIRECT_WRITE))
    if "accepted" not in probe.stdout or "Invalid argument" not in probe.stderr:
        pytest.skip(f"this kernel gives no such overlay: {probe.stderr}")
    lab.store = Path("overlay/store")
    model = learning(3000, 1000, weight={"uniform": {"min": 0.01, "max": 0.1}})
    and_verify = ["sh", "-c", '"$0" "$@" && "$0" verify overlay/store']
    done = execute(*mounted, *and_verify, RANVIER, *lab.words(model, duration_ms=50))
    assert done.returncode == 0, done.stderr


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


@pytest.mark.parametrize("failures", [1, 2, 5])
def test_a_launch_outlasts_failed_reads_of_its_list(lab: Lab, failures: int) -> None:
    stale = with_library(f"#define FAILURES {failures}{STALE_AT_FIRST}")
    machine = lab.launch(listed(), duration_ms=1, prefix=stale)
    assert machine.wait() == 0, machine.last_words()


@pytest.mark.usefixtures("bucket")
@pytest.mark.parametrize("ms", ["5", "5.0", "05"])
def test_a_name_that_is_both_a_store_and_a_time_of_another_is_refused(lab: Lab, ms: str) -> None:
    launch = ["run", lab.file_of(pair(20)), "--threads=1", "--json", "--out"]
    for seed, name in (1, URL), (2, f"{URL}@{ms}"):
        ranvier(*launch, name, "--duration=5", "--seed", seed)
    assert "both a store and a time" in call(*launch, "fork", "--duration=10", "--from", f"{URL}@{ms}").stderr
    for seed, name in (1, f"{URL}/@{ms}"), (2, f"{URL}@{ms}/"):
        assert json.loads(ranvier(*launch, f"fork{seed}", "--duration=10", "--from", name))["seed"] == seed


def test_requests_that_arrive_a_second_time_leave_a_newer_note(lab: Lab, bucket: Bucket) -> None:
    ranvier(*on_s3(lab, pair(20), 5), "--note", "draft")
    put, deleted, written = bucket.put, list[str](), list[tuple[str, bytes, bool]]()

    def put_and_keep(key: str, body: bytes, must_be_new: bool) -> Answer:
        written.append((key, body, must_be_new))
        return put(key, body, must_be_new)

    bucket.intercept = lambda method, key: deleted.append(key) if method == "DELETE" else None
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(bucket, "put", put_and_keep)
        ranvier("note", URL, "first")
        ranvier("note", URL, "")
    ranvier("note", URL, "figure 2")
    for request in written:
        put(*request)
    for key in deleted:
        bucket.objects.pop(key, None)
    assert "figure 2" in ranvier("status", URL)


def test_a_note_that_is_given_again_leaves_no_room_for_a_late_request(lab: Lab, bucket: Bucket) -> None:
    ranvier(*on_s3(lab, pair(20), 5))
    for _ in range(2):
        ranvier("note", URL, "keep")
    names = sorted(key.partition("-note-")[2] for key in bucket.objects if "-note-" in key)
    assert names == ["1", "1.copy", "2", "2.copy"]
