"""A command that was given before a run began, or whose request comes late, does not destroy that run."""

import itertools
import json
import threading

import pytest
from known_issues.bucket import URL, Answer, Bucket, error, on_s3
from known_issues.lab import RANVIER, Lab, call, output, ranvier, retired_in
from known_issues.models import pair


def launch(lab: Lab, seed: int) -> list[object]:
    return lab.words(pair(20), "--seed", seed, "--overwrite", duration_ms=10)


@pytest.mark.parametrize("removes", [False, True])
def test_a_requeued_job_only_retires_a_run_that_was_made_while_it_waited(lab: Lab, removes: bool) -> None:
    def job(restarts: int, *words: object) -> None:
        output("env", "SLURM_JOB_ID=7", f"SLURM_RESTART_COUNT={restarts}", RANVIER, *words)

    job(0, *launch(lab, 1))
    deletion = ["remove", lab.store, "--retired", *ranvier("remove", lab.store).split()]
    later = json.loads(ranvier(*launch(lab, 2), "--json"))
    job(1, *(["remove", lab.store] if removes else launch(lab, 1)))
    job(1, *deletion)
    ranvier("restore", lab.store, later["run_id"])
    assert json.loads(ranvier("verify", lab.store, "--json"))["spike_digest"] == later["spike_digest"]


@pytest.mark.parametrize("words", [["remove", URL], ["prune", "s3://bucket", "--name=*", "--delete"]])
def test_a_removal_that_is_held_up_loses_no_run_that_begins_just_after_it(
    lab: Lab, bucket: Bucket, words: list[str]
) -> None:
    """Only the store's dates could order the commands of two hosts, and on S3 they have whole seconds."""
    lab.run(pair(20), duration_ms=5)
    files = {
        f"run/{it.relative_to(lab.store)}": it.read_bytes() for it in lab.store.rglob("*") if it.is_file()
    }

    def begin(_method: str, _key: str) -> None:
        with bucket.lock:
            bucket.objects = files | bucket.objects

    bucket.intercept = begin
    ranvier(*words)
    ranvier("restore", URL)
    assert ranvier("spikes", URL) == ranvier("spikes", lab.store)


@pytest.mark.parametrize("is_full", [False, True])
def test_a_run_that_is_extended_while_its_removal_is_on_its_way_stays_whole(
    lab: Lab, bucket: Bucket, is_full: bool
) -> None:
    name = json.loads(ranvier(*on_s3(lab, pair(20), 5), "--json"))["run_id"]

    def extend(method: str, key: str) -> Answer | None:
        if method != "PUT" or "/run-log/" not in key:
            return None
        bucket.intercept = lambda _method, _key: None
        ranvier(*on_s3(lab, pair(20), 10))
        if is_full:
            bucket.intercept = lambda method, _key: error(403, "QuotaExceeded") if method == "PUT" else None
        return bucket.intercept(method, key)

    bucket.intercept = extend
    assert call("remove", URL).returncode == is_full
    bucket.intercept = lambda _method, _key: None
    ranvier("restore", URL, name)
    assert json.loads(ranvier("verify", URL, "--json"))["committed_ms"] == 10


@pytest.mark.parametrize("first", ["restore", "deletion"])
def test_of_a_deletion_in_a_full_store_and_a_restore_only_one_succeeds(
    lab: Lab, bucket: Bucket, first: str
) -> None:
    """Such a deletion has no record. The `first` command is given whole before each change of the other."""
    named, other = (
        json.loads(ranvier(*on_s3(lab, pair(20), 5), "--seed", seed, "--overwrite", "--json"))
        for seed in (1, 2)
    )
    commands = {"restore": ["restore", URL], "deletion": ["remove", URL, "--retired"]}
    [second], before, winners = commands.keys() - {first}, dict(bucket.objects), set()
    running: list[str] = []
    codes: dict[str, int] = {}
    changes, turn = itertools.count(), threading.Lock()

    def give(command: str) -> None:
        running.append(command)
        codes[command] = call(*commands[command], named["run_id"]).returncode
        running.pop()

    def intercept(method: str, _key: str) -> Answer | None:
        if method in {"PUT", "DELETE"} and next(changes) == moment and turn.acquire(blocking=False):
            give(first)
        is_full = running[-1:] == ["deletion"] and codes.get("restore") != 0
        return error(403, "QuotaExceeded") if is_full and method == "PUT" else None

    # Later requests of a deletion are sent side by side, when the run has long lost its header.
    for moment in range(4):
        bucket.objects, bucket.intercept = dict(before), intercept
        changes, turn = itertools.count(), threading.Lock()
        codes.clear()
        give(second)
        bucket.intercept = lambda _method, _key: None
        if first not in codes:
            break
        [winner] = (command for command, code in codes.items() if code == 0)
        if first == "deletion" and moment > 0:
            assert winner == "restore"
        winners.add(winner)
        current = named if winner == "restore" else other
        assert json.loads(ranvier("verify", URL, "--json"))["spike_digest"] == current["spike_digest"]
        assert retired_in(URL) == [other["run_id"]] * (winner == "restore")
    assert winners == commands.keys()


def test_a_new_run_outlasts_the_late_deletions_of_an_earlier_removal(lab: Lab, bucket: Bucket) -> None:
    """They arrive again just as the first machine has begun the run, and before the second looks."""
    launch = on_s3(lab, pair(20), 5)
    ranvier(*launch)
    deleted: list[str] = []
    bucket.intercept = lambda method, key: deleted.append(key) if method == "DELETE" else None
    ranvier("remove", URL, "--retired", *ranvier("remove", URL).split())

    def delete_and_launch_again(method: str, key: str) -> None:
        if method == "PUT" and "/log/" in key:
            bucket.intercept = lambda _method, _key: None
            with bucket.lock:
                bucket.objects = {key: it for key, it in bucket.objects.items() if key not in deleted}
            ranvier(*launch)

    bucket.intercept = delete_and_launch_again
    ranvier(*launch)
    assert deleted
    assert bucket.count("/headers/") == 1


@pytest.mark.parametrize("command", ["remove", "restore", "overwrite"])
def test_the_late_record_of_a_killed_command_does_not_retire_a_run_that_has_been_extended(
    lab: Lab, bucket: Bucket, command: str
) -> None:
    for seed in 1, 2:
        ranvier(*on_s3(lab, pair(20), 5), "--seed", seed, "--overwrite")
    put, moments = bucket.put, []

    def look(key: str, body: bytes, must_be_new: bool) -> Answer:
        if "/run-log/" in key:
            moments.append((dict(bucket.objects), key, body))
        return put(key, body, must_be_new)

    bucket.put = look  # type: ignore[method-assign]
    ranvier(
        *([*on_s3(lab, pair(20), 5), "--seed=3", "--overwrite"] if command == "overwrite" else [command, URL])
    )
    bucket.objects, key, record = moments[0]
    ranvier(*on_s3(lab, pair(20), 10), "--seed", 2)
    put(key, record, True)
    status = json.loads(ranvier("status", URL, "--json"))
    assert (status["seed"], status["committed_ms"]) == (2, 10)


def test_a_late_deletion_that_hits_a_backup_is_found_and_repaired(lab: Lab, bucket: Bucket) -> None:
    """The backup has the same names, and this service takes no condition. A new place is out of reach."""
    ranvier(*on_s3(lab, pair(20), 5))
    backup, spikes, deleted = dict(bucket.objects), ranvier("spikes", URL), list[str]()
    bucket.intercept = lambda method, key: deleted.append(key) if method == "DELETE" else None
    ranvier(*on_s3(lab, pair(20), 10))
    backup |= {f"new-{key}": it for key, it in backup.items()}
    bucket.objects = {key: it for key, it in backup.items() if key not in deleted}
    ranvier("verify", "s3://bucket/new-run")
    hit = call("verify", URL)
    assert hit.returncode == 1
    assert "state/" in hit.stdout + hit.stderr
    ranvier("verify", URL, "--repair")
    assert ranvier("spikes", URL) == spikes


@pytest.mark.parametrize("lost", ["json", "*"])
def test_a_run_whose_restore_is_lost_stays_among_the_retired(lab: Lab, lost: str) -> None:
    """Without that record and its copy, the store is file for file what it was before the restore."""
    first, _ = (json.loads(ranvier(*launch(lab, seed), "--json")) for seed in (1, 2))
    ranvier("restore", lab.store)
    for file in lab.store.glob(f"run-log/*-0000000003.{lost}"):
        file.unlink()
    assert (first["run_id"] in retired_in(lab.store)) == (lost == "*")
    assert call("remove", lab.store, "--retired").returncode == 1
    ranvier("restore", lab.store, first["run_id"])
    assert (
        json.loads(ranvier("verify", lab.store, "--repair", "--json"))["spike_digest"]
        == first["spike_digest"]
    )
