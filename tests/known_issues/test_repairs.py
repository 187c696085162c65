"""Stores that could be mended or resumed, and are not."""

import shutil
from collections.abc import Callable
from pathlib import Path

from .expecting import fails_with, require_success
from .lab import Lab, call
from .models import pair


def back_up(lab: Lab, meanwhile: Callable[[], object]) -> None:
    """In the order that the manual gives."""
    first = ["run-log", "headers", "log", "log-copies"]
    for name in first:
        shutil.copytree(lab.store / name, Path("backup", name), ignore=shutil.ignore_patterns("*~*"))
    meanwhile()
    shutil.copytree(lab.store, "backup", ignore=lambda *_: first, dirs_exist_ok=True)


@fails_with("is_live", True, control=False)
def test_a_backup_of_a_live_run_in_the_documented_order_resumes(lab: Lab, is_live: bool) -> None:
    """A commit during the copy deletes the state that the copied log names."""
    machine = lab.launch(pair(20), "--window", 100, "--timeout", 600)
    lab.wait_for(lab.committed)
    if not is_live:
        machine.kill()

    def commit_again() -> None:
        copied = lab.committed()
        # The name of a part has its step after the run's identity.
        lab.wait_for(
            lambda: all(int(it.name.split("-")[1]) > copied for it in lab.store.glob("state/*/*.part"))
        )
        machine.kill()

    back_up(lab, commit_again if is_live else lambda: None)
    later_ms = lab.committed() / 10 + 10
    lab.store = Path("backup")
    require_success(call(*lab.words(pair(20), duration_ms=later_ms)), "is missing")
