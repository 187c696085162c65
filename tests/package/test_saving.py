"""`Run.save`, and files that the command writes for a script."""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest
from known_issues.faults import with_library
from known_issues.lab import PATIENCE_S, python, within

import ranvier as rv
from ranvier import _command

QUIET: dict[str, Any] = {"threads": 1, "progress": False}
# A copy makes the folder of a part before it reads that part.
PAUSE_AT_A_FOLDER = """
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/stat.h>

int mkdir(const char *path, mode_t mode) {
    static int has_paused;
    if (strstr(path, FOLDER) && !has_paused++) raise(SIGSTOP);
    return mkdirat(AT_FDCWD, path, mode);
}
"""


def files(folder: str) -> list[Path]:
    return [path for path in Path(folder).rglob("*") if path.is_file()]


def test_a_copy_holds_the_run_but_not_its_secret_or_other_files(model: rv.Model) -> None:
    run = rv.run(model, "store", 20, note="for the paper", **QUIET)
    (secret,) = Path("store").glob("*secret")
    Path("private").write_bytes(b"private")
    Path("store/provenance/link").symlink_to(Path("private").absolute())
    saved = run.save("copy")
    saved.verify()
    assert (saved.digest, saved.status()["note"]) == (run.digest, "for the paper")
    assert not {secret.read_bytes(), b"private"} & {path.read_bytes() for path in files("copy")}
    assert rv.run(model, "copy", 40, **QUIET).digest == rv.run(model, 40, **QUIET).digest


def test_a_run_that_is_saved_below_its_own_store_is_copied_once(model: rv.Model) -> None:
    run = rv.run(model, "store", 20, **QUIET)
    before = len(files("store"))
    run.save("store/backup").verify()
    assert len(files("store/backup")) <= before


def test_each_copy_of_a_run_that_keeps_committing_is_whole_and_resumes(model: rv.Model) -> None:
    job = rv.start(model, "store", 1e8, window=1, threads=1)
    try:
        next(job.follow())
        copies = [rv.open("store").save(f"copies/{number}") for number in range(3)]
    finally:
        job.abort()
    assert not list(Path("copies").glob(".*"))
    for copy in copies:
        copy.verify()
        later = copy.status()["committed_ms"] + 5
        assert rv.run(model, copy.store, later, **QUIET).digest == rv.run(model, later, **QUIET).digest


def oldest_state_ms(model: rv.Model) -> float:
    """The name of a part holds its step."""
    steps = (int(it.name.split("-")[1]) for it in Path("store").glob("state/*/*.part"))
    return min(steps, default=0) * model.dt


def save_across_a_commit(model: rv.Model, folder: str, *, loses_a_part: bool = False) -> tuple[str, float]:
    """Save a live run, and pause that just before it reads this folder, until the run has a new state.

    Return the errors of the saving script, and the time that the run had committed when the pause began.
    """
    pausing = with_library(PAUSE_AT_A_FOLDER.replace("FOLDER", f'"/store/{folder}/"'))
    script = python("import ranvier; ranvier.open('store').save('copies/one')")
    job = rv.start(model, "store", 1e8, window=1, threads=1)
    try:
        next(job.follow())
        with subprocess.Popen([*pausing, *script], stderr=subprocess.PIPE, text=True) as saver:
            try:
                assert os.WIFSTOPPED(os.waitpid(saver.pid, os.WUNTRACED)[1])
                before = rv.open("store").committed
                assert within(PATIENCE_S, lambda: oldest_state_ms(model) > before + model.dt / 2)
                assert rv.open("store").committed > before
                if loses_a_part:
                    min(Path("store").glob("spikes/*/*.part")).unlink()
            finally:
                saver.send_signal(signal.SIGCONT)
            errors = saver.communicate()[1]
        return errors if saver.returncode else "", before
    finally:
        job.abort()


@pytest.mark.parametrize("folder", ["state", "spikes"])
def test_a_commit_in_the_middle_of_a_copy_leaves_it_whole(model: rv.Model, folder: str) -> None:
    errors, before = save_across_a_commit(model, folder)
    assert not errors
    assert list(Path("copies").iterdir()) == [Path("copies/one")]
    (copy := rv.open("copies/one")).verify()
    # The state is read first. If it is gone by then, the copy moves on to a later commit.
    assert (copy.committed > before) == (folder == "state")
    later = copy.committed + 5
    assert rv.run(model, copy.store, later, **QUIET).digest == rv.run(model, later, **QUIET).digest


def test_no_copy_is_left_if_a_part_goes_while_the_run_commits(model: rv.Model) -> None:
    """A repair replaces parts in that way."""
    errors, _ = save_across_a_commit(model, "spikes", loses_a_part=True)
    assert "UsageError" in errors
    assert "replaces its parts faster than they can be copied" in errors
    assert not any(Path("copies").iterdir())


def test_a_copy_is_durable_when_save_returns(model: rv.Model) -> None:
    rv.run(model, "store", 20, **QUIET)
    tracer = ["strace", "-f", "-y", "-o", "calls", "-e", "trace=/sync|rename"]
    subprocess.run(
        [*tracer, sys.executable, "-c", "import ranvier; ranvier.open('store').save('new/kept')"], check=True
    )
    in_draft, after_naming = Path("calls").read_text().rsplit('kept"', 1)
    synced = {
        Path(name.lstrip("/"))
        for name in re.findall(r"sync\(\d+<[^>]*\.ranvier-[^/]*/store([^>]*)>", in_draft)
    }
    assert synced >= {Path(), *(path.relative_to("new/kept") for path in Path("new/kept").rglob("*"))}
    assert f"<{Path.cwd()}/new>" in after_naming
    assert f"<{Path.cwd()}>" in after_naming


def test_ctrl_c_gives_a_command_the_time_to_remove_its_draft(monkeypatch: pytest.MonkeyPatch) -> None:
    slow_to_leave = (
        "trap 'sleep 0.5; rm draft; exit' TERM; touch draft; "
        # More than a pipe holds, so the script is waiting for this command by now.
        "head -c 1000000 /dev/zero; kill -INT $PPID; while :; do sleep 0.1; done"
    )
    monkeypatch.setattr(_command, "COMMAND", ["sh", "-c", slow_to_leave])
    earlier = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            _command.call([], rv.StoreError)
    finally:
        signal.signal(signal.SIGINT, earlier)
    assert not Path("draft").exists()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can play another user")
def test_a_report_and_a_model_are_saved_through_no_link_but_the_user_s_own(model: rv.Model) -> None:
    private, link = Path("private"), Path("link")
    link.symlink_to(private)
    for save in (rv.run(model, "store", 1, **QUIET).report().save, model.save):
        private.write_text("mine")
        os.lchown(link, 61_001, -1)
        with pytest.raises(rv.UsageError, match="another user"):
            save(link)
        assert private.read_text() == "mine"
        os.lchown(link, 0, -1)
        save(link)
        assert private.read_text() != "mine"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can play another user")
def test_nothing_is_saved_below_a_colleague_s_link_to_a_private_folder(model: rv.Model) -> None:
    Path("private").mkdir(mode=0o700)
    Path("theirs").symlink_to("private")
    os.lchown("theirs", 61_001, 61_001)
    Path("ours").symlink_to("theirs/model.json")
    for name in "theirs/model.json", "ours":
        with pytest.raises(OSError, match="another user"):
            model.save(name)
    with pytest.raises(rv.StoreError, match="another user"):
        rv.run(model, "store", 1, **QUIET).save("theirs/new/run")
    assert not any(Path("private").iterdir())


def test_a_private_directory_stays_private_when_a_run_is_saved_in_it(model: rv.Model) -> None:
    Path("private").mkdir(mode=0o700)
    rv.run(model, "store", 1, **QUIET).save("private")
    assert Path("private").stat().st_mode & 0o777 == 0o700
