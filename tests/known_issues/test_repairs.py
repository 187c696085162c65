"""Stores that could be mended or resumed, and are not."""

import shutil
from pathlib import Path

from .expecting import fails_with, require_success
from .lab import Lab, call, ranvier
from .models import listed, pair


@fails_with("compression", "zstd", control="snappy")
def test_a_damaged_list_is_repaired_from_its_recompressed_file(lab: Lab, compression: str) -> None:
    """`replace_list` wants the same bytes, where a launch wants the same rows."""
    lab.run(listed(), duration_ms=50)
    (copy,) = lab.store.glob("connection-lists/*")
    lab.run(listed(compression), duration_ms=100)
    copy.write_bytes(b"")
    require_success(call("verify", "--repair", lab.store), "is gone or has changed")


@fails_with("is_live", True, control=False)
def test_a_backup_of_a_live_run_in_the_documented_order_resumes(lab: Lab, is_live: bool) -> None:
    """A commit during the copy deletes the state that the copied log names."""
    machine = lab.launch(pair(20), "--window", 100, "--timeout", 600)
    lab.wait_for(lab.committed)
    if not is_live:
        machine.kill()
    first = ["run-log", "headers", "log"]
    for name in first:
        shutil.copytree(lab.store / name, Path("backup", name), ignore=shutil.ignore_patterns("*~*"))
    copied = lab.committed()
    if is_live:
        lab.wait_for(
            lambda: min(int(it.name.split("-")[1]) for it in lab.store.glob("state/*/*.part")) > copied
        )
        machine.kill()
    shutil.copytree(lab.store, "backup", ignore=lambda *_: first, dirs_exist_ok=True)
    lab.store = Path("backup")
    require_success(call(*lab.words(pair(20), duration_ms=copied / 10 + 10)), "is missing")


@fails_with("emptied", "*-secret", control="state/*/*.part")
def test_a_store_that_has_been_repaired_resumes(lab: Lab, emptied: str) -> None:
    """`verify` does not look at the secret."""
    lab.run(pair(20), duration_ms=5)
    next(lab.store.glob(emptied)).write_bytes(b"")
    ranvier("verify", "--repair", lab.store)
    require_success(call(*lab.words(pair(20), duration_ms=10)), "secret")
