"""A limit on threads, as under `ulimit -u` on a login node."""

import os
import shutil
import subprocess

import pytest

from .expecting import fails, mostly_fails, require
from .lab import RANVIER, Lab
from .models import small


@pytest.mark.parametrize("most_threads", [pytest.param(1, marks=fails), pytest.param(3, marks=mostly_fails)])
def test_a_limit_on_threads_gives_a_message_and_no_panic(lab: Lab, most_threads: int) -> None:
    """Rayon's pool wants a thread for each core and panics, and so does `spawn_blocking`."""
    model = lab.file_of(small())
    model.chmod(0o644)
    shutil.copy(RANVIER, "ranvier")
    lab.folder.chmod(0o777)
    # The limit does not hold for root, and counts all processes of a user. So root takes a user who has none.
    as_user = ["setpriv", "--reuid=54321", "--regid=54321", "--clear-groups"] if os.geteuid() == 0 else []
    run = ["./ranvier", "run", model.name, "--out", "store", "--duration", "10", "--ranks", "2"]
    command = [*as_user, "prlimit", f"--nproc={most_threads}", *run]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=30)
    require("panicked" not in ended.stderr, ended.stderr[:400])
    assert ended.returncode in (0, 1), ended.stderr
