"""Files go only when the user has confirmed a list of retired runs, or has named them."""

import json
import os
import pty
import re
import shlex
import shutil
import subprocess
from collections.abc import Callable

import pytest
from known_issues.bucket import URL, Bucket, error, on_s3
from known_issues.faults import on_host
from known_issues.lab import QUIET, RANVIER, ROOT, Lab, call, execute, ranvier, retired_in
from known_issues.models import learning, pair

import ranvier as rv

from .test_removals import files_of

LISTS = [["remove", "--retired", "store"], ["prune", ".", "--retired", "--delete"]]


def overwrite(lab: Lab, seed: int, duration_ms: int = 5) -> str:
    return str(lab.run(pair(20), "--seed", seed, "--overwrite", duration_ms=duration_ms)["run_id"])


def at_a_terminal(words: list[str], answer: str, meanwhile: Callable[[], object] = str) -> tuple[int, str]:
    """Return the exit code, and what the terminal has shown up to the question."""
    ours, theirs = pty.openpty()
    with subprocess.Popen([RANVIER, *words], stdin=theirs, stdout=theirs, stderr=theirs) as process:
        os.close(theirs)
        shown = ""
        while "Type yes or no" not in shown:
            shown += os.read(ours, 4096).decode()
        meanwhile()
        os.write(ours, f"{answer}\n".encode())
    os.close(ours)
    return process.returncode, shown


def printed_command(said: str) -> list[str]:
    return shlex.split(re.findall("`ranvier (.*?)`", said)[-1])


@pytest.mark.parametrize("words", LISTS)
@pytest.mark.parametrize("answer", ["yes", "no", ""])
def test_a_list_is_deleted_only_if_it_is_confirmed(lab: Lab, words: list[str], answer: str) -> None:
    first, second = overwrite(lab, 1), overwrite(lab, 2)
    code, shown = at_a_terminal(words, answer)
    assert (first in shown, second in shown) == (True, False)
    assert (code, retired_in("store")) == ((0, []) if answer == "yes" else (1, [first]))
    assert any(lab.store.rglob(f"{first}*")) == (answer != "yes")


@pytest.mark.parametrize("words", LISTS)
def test_a_pipe_confirms_nothing(lab: Lab, words: list[str]) -> None:
    first, _ = overwrite(lab, 1), overwrite(lab, 2)
    assert execute("sh", "-c", 'yes yes | "$@"', "sh", RANVIER, *words).returncode == 1
    assert retired_in("store") == [first]


@pytest.mark.parametrize("words", LISTS)
def test_a_run_that_is_retired_while_the_question_waits_stays(lab: Lab, words: list[str]) -> None:
    _, second = overwrite(lab, 1), overwrite(lab, 2)
    assert at_a_terminal(words, "yes", lambda: overwrite(lab, 3))[0] == 0
    assert retired_in("store") == [second]


@pytest.mark.parametrize("words", LISTS)
def test_so_does_one_that_is_taken_further_and_retired_again(lab: Lab, words: list[str]) -> None:
    first, _ = overwrite(lab, 1), overwrite(lab, 2)
    assert at_a_terminal(words, "yes", lambda: (overwrite(lab, 1, 10), overwrite(lab, 2)))[0] == 1
    assert rv.open("store", run=first).committed == 10


def test_the_printed_command_takes_the_same_runs_however_late_and_often_it_is_given(lab: Lab) -> None:
    lab.store = lab.folder / "a store's name"
    overwrite(lab, 1)
    deletion = printed_command(call("remove", lab.store).stderr)
    for seed in 2, 3:
        name = overwrite(lab, seed)
        ranvier("remove", lab.store)
        ranvier(*deletion)
        assert (len(retired_in(lab.store)), retired_in(lab.store)[0]) == (seed - 1, name)


def test_the_other_commands_that_a_removal_prints_work_in_a_shell_too(lab: Lab) -> None:
    lab.store = lab.folder / "a store's name"
    name = overwrite(lab, 1)
    said = call("remove", lab.store).stderr
    assert ranvier(*printed_command(said.splitlines()[0])).strip() == name
    said = call("prune", lab.store, "--name=*", "--delete").stderr
    assert at_a_terminal(printed_command(said), "yes")[0] == 0
    assert files_of(lab.store) == {}


def test_the_code_of_a_list_confirms_no_other(lab: Lab) -> None:
    def code() -> list[str]:
        return re.findall("`(--confirm) (.*?)`", call("prune", ".", "--retired").stderr)[0]  # type: ignore[no-any-return]

    names = [overwrite(lab, seed) for seed in (1, 2)]
    outdated = code()
    overwrite(lab, 3)
    assert call("prune", ".", "--retired", *outdated).returncode == 1
    assert retired_in("store") == names[::-1]
    ranvier("prune", ".", "--retired", *code())
    assert retired_in("store") == []
    ranvier("verify", "store")


def test_one_wrong_name_keeps_all_runs(lab: Lab) -> None:
    first, second = overwrite(lab, 1), overwrite(lab, 2)
    before = files_of(lab.store)
    for wrong, why in (
        (second, "is the current one"),
        ("0" * 16, "there is no run"),
        (first[:6], "not the identity"),
    ):
        assert why in call("remove", "store", "--retired", first, wrong, "--force").stderr
    assert "there is no run" in call("remove", "store", "--current", "0" * 16).stderr
    assert files_of(lab.store) == before


def test_a_script_deletes_runs_only_by_their_names(lab: Lab) -> None:
    first, second = overwrite(lab, 1), overwrite(lab, 2)
    with pytest.raises(rv.UsageError, match="name the runs"):
        rv.remove("store", retired=True)  # type: ignore[arg-type]
    assert rv.remove("store", retired=[]) == []
    assert (rv.open("store").seed, retired_in("store")) == (2, [first])
    rv.remove("store", retired=first)
    assert rv.remove("store") == [second]
    assert rv.restore("store").seed == 2
    rv.remove("store", retired=rv.remove("store"))
    assert files_of(lab.store) == {}


@pytest.mark.parametrize("folder", ["state/epoch-1", "headers"])
def test_a_deletion_names_a_protected_file_and_deletes_all_others(lab: Lab, folder: str) -> None:
    """Only the attempt tells of such a protection, as of a policy on S3 that names one object."""
    first, second = overwrite(lab, 1), overwrite(lab, 2)
    kept = next((lab.store / folder).glob(f"{first}*"))
    protecting = ["strace", "-f", "-o", os.devnull, "-e", "inject=unlinkat:error=EPERM", "-P", kept.name]
    deletion = ["remove", "store", "--retired", first]
    done = execute(*protecting, RANVIER, *deletion)
    assert (done.returncode, f"{folder}/{kept.name}" in done.stderr) == (1, True)
    assert {it.name for it in lab.store.rglob(f"{first}*")} == {kept.name}
    assert retired_in("store") == []
    assert first in call("remove", "store", "--retired").stdout
    ranvier(*deletion)
    assert not any(lab.store.rglob(f"{first}*"))
    ranvier("verify", "store")
    assert any(lab.store.rglob(f"{second}*"))


@pytest.mark.parametrize("store_format", [1, 2])
@pytest.mark.parametrize("record", ["0000000000.json", "0000000001.json"])
def test_the_last_file_of_an_old_run_does_not_pass_for_another_run(
    lab: Lab, store_format: int, record: str
) -> None:
    """Only these two records show whose the files of such a run are."""
    shutil.copytree(ROOT / f"crates/cli/tests/old_stores/format-{store_format}/parent", lab.store)
    deletion = ["remove", "store", "--retired", ranvier("remove", "store").strip()]
    protecting = ["strace", "-f", "-o", os.devnull, "-e", "inject=unlinkat:error=EPERM", "-P", record]
    assert execute(*protecting, RANVIER, *deletion).returncode == 1
    assert "there is no run" in call("status", "store").stderr
    ranvier(*deletion)
    assert files_of(lab.store) == {}


def test_a_full_disk_is_emptied_by_the_commands_that_the_refusal_prints(lab: Lab) -> None:
    first, second = overwrite(lab, 1), overwrite(lab, 2)
    script = f"""mkdir disk && mount -t tmpfs -o size=1m none disk && cp -r store disk && cd disk || exit
        ranvier() {{ cat /dev/zero >>ballast; {RANVIER} "$@" >&2; echo $?; }}
        ranvier remove store
        ranvier remove store --retired {first}
        ranvier verify store
        ranvier remove store --retired {second}
        ranvier remove store --current {second}
        find store -type f -not -path '*/run-log/*'"""
    done = execute(*on_host("here"), "unshare", "--mount", "sh", "-c", script)
    assert done.stdout.split() == ["1", "0", "0", "1", "0"], done.stderr
    assert f"store --retired {first}`" in done.stderr
    assert f"store --current {second}`" in done.stderr


def test_the_deletion_of_a_current_run_is_completed_once_there_is_room(lab: Lab, bucket: Bucket) -> None:
    """Under a snapshot or an overdrawn quota, the deletion does not make room for its own record."""
    launch = [*on_s3(lab, pair(20), 5), "--overwrite", "--json"]
    retired, current = (json.loads(ranvier(*launch, "--seed", seed))["run_id"] for seed in (1, 2))
    bucket.intercept = lambda method, _key: error(403, "QuotaExceeded") if method == "PUT" else None
    deletion = ["remove", URL, "--current", current]
    for words, code in (deletion, 0), (deletion, 0), (["status", URL], 1):
        done = call(*words)
        assert (done.returncode, f"`ranvier {' '.join(deletion)}` again" in done.stderr) == (code, True)
    bucket.intercept = lambda _method, _key: None
    ranvier(*deletion)
    assert (retired_in(URL), bucket.count(current)) == ([retired], 0)
    ranvier(*on_s3(lab, pair(20), 5), "--seed=3")


def test_a_confirmed_list_is_not_deleted_without_a_record(lab: Lab, bucket: Bucket) -> None:
    for seed in 1, 2:
        ranvier(*on_s3(lab, pair(20), 5), "--seed", seed, "--overwrite")
    bucket.intercept = lambda method, _key: error(403, "QuotaExceeded") if method == "PUT" else None
    before = dict(bucket.objects)
    assert at_a_terminal(["remove", URL, "--retired"], "yes")[0] == 1
    assert bucket.objects == before


def test_retired_runs_of_format_4_are_deleted_from_a_full_bucket_by_their_names(bucket: Bucket) -> None:
    old = ROOT / "crates/cli/tests/old_stores/trimmed/store"
    bucket.objects = {f"run/{it.relative_to(old)}": it.read_bytes() for it in old.rglob("*") if it.is_file()}
    deletion = ["remove", URL, "--retired", *retired_in(URL)]
    assert "confirm" in call(*deletion).stderr
    bucket.intercept = lambda method, _key: error(403, "QuotaExceeded") if method == "PUT" else None
    assert "name the runs" in call("remove", URL, "--retired").stderr
    ranvier(*deletion)
    assert retired_in(URL) == []


def test_nothing_is_left_of_a_loop_that_ended_with_an_input(lab: Lab) -> None:
    with rv.Simulation(rv.Model.from_dict(learning(20, 5)), lab.store, **QUIET) as simulation:
        simulation.run(1)
        simulation.set_weights(0)
    rv.remove(lab.store, retired=rv.remove(lab.store))
    assert [it.name for it in lab.store.iterdir()] == ["run-log"]


def test_a_backup_of_a_live_run_is_read_after_its_retired_run_is_deleted(lab: Lab) -> None:
    lab.run(pair(20), "--seed", 2, duration_ms=5)
    lab.run(pair(20), "--window", 10, "--overwrite", duration_ms=20)
    shutil.copytree(lab.store, "backup", ignore=shutil.ignore_patterns("*-0000000003.json"))
    ranvier("remove", "backup", "--retired", *retired_in("backup"))
    assert ranvier("spikes", "backup") == ranvier("spikes", lab.store, "--to=10")
