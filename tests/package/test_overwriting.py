"""`--overwrite` gives the run that it was asked for or an error, whatever happens to the stores around it."""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import ranvier as rv

QUIET: dict[str, Any] = {"threads": 1, "progress": False}


def test_a_parent_that_is_removed_once_the_old_run_is_retired_is_not_missed(model: rv.Model) -> None:
    rv.run(model, "warm", 10, **QUIET)
    rv.run(model, "store", 10, seed=2, **QUIET)
    expected = rv.run(model, "reference", 20, start_from="warm", **QUIET).digest
    model.save("model.json")
    # The launch stops each time that it has added a record to the run log.
    stopping = ["strace", "-fqq", "-o", os.devnull, "-P", str(Path("store/run-log").resolve())]
    stopping += ["-e", "trace=linkat", "-e", "inject=linkat:signal=STOP", sys.executable, "-m", "ranvier"]
    launch = [
        "run",
        "model.json",
        "--out=store",
        "--duration=20",
        "--threads=1",
        "--overwrite",
        "--from=warm",
    ]
    with subprocess.Popen(["timeout", "-sKILL", "300", *stopping, *launch], start_new_session=True) as job:
        while job.poll() is None and rv.open("store").seed == 2:
            time.sleep(0.01)
        committed_ms = rv.open("store").status()["committed_ms"]
        shutil.rmtree("warm")
        while job.poll() is None:
            os.killpg(job.pid, signal.SIGCONT)
            time.sleep(0.01)
    assert (committed_ms, job.returncode, rv.open("store").digest) == (10, 0, expected)


def test_a_sweep_takes_no_run_that_was_copied_over_its_own(model: rv.Model) -> None:
    rv.run(model, "other", 30, seed=7, **QUIET)
    rv.run(model, "runs/seed=1", 30, seed=3, **QUIET)
    rv.run(model, "runs/seed=2", 30, seed=2, **QUIET)
    for store in Path("runs").iterdir():
        shutil.copytree("other", store, dirs_exist_ok=True)
    parts = set(Path("runs").glob("*/spikes/*/*"))
    table = rv.sweep(model, "runs", 30, seeds=[1, 2], overwrite=True, progress=False)
    assert ["nothing tells which is current" in it for it in table.column("error")] == [True, True]
    assert all(part.exists() for part in parts)
