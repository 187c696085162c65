"""What a colleague who may write a folder can still do to our commands."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from .expecting import fails, mostly_fails, require
from .lab import RANVIER, Lab, call, private_mib, ranvier
from .models import cells, network

COLLEAGUE = 61_002


@pytest.mark.parametrize(
    ("target", "store"),
    [
        pytest.param("private/run", "theirs", id="control"),
        pytest.param("private", "theirs/run", marks=fails),
        pytest.param("private/run", "ours", marks=fails),
    ],
)
def test_no_run_is_overwritten_through_a_colleague_s_link(lab: Lab, target: str, store: str) -> None:
    """`Folder::check_link_at` looks only at the last name of the path, as it was given."""
    Path("theirs").symlink_to(target)
    Path("ours").symlink_to("theirs")
    try:
        os.lchown("theirs", COLLEAGUE, COLLEAGUE)
    except OSError:
        pytest.skip("only root can make another user's link")
    launch = ["run", lab.file_of(network([cells("E", 1)], [])), "--threads", 1]
    ranvier(*launch, "--out", "private/run", "--duration", 5)
    call(*launch, "--out", store, "--duration", 1, "--overwrite")
    require(json.loads(ranvier("status", "private/run", "--json"))["committed_ms"] == 5, "it was replaced")


@mostly_fails
def test_a_file_of_holes_is_not_read_whole(lab: Lab) -> None:
    """Nothing bounds the length of a record."""
    ranvier("run", lab.file_of(network([cells("E", 1)], [])), "--out", "run", "--duration", 1, "--threads", 1)
    os.truncate("run/log/0000000000.json", 512 << 20)
    peak = 0.0
    with subprocess.Popen([RANVIER, "status", "run"], stderr=subprocess.DEVNULL) as process:
        while process.poll() is None:
            peak = max(peak, private_mib(process.pid))
    require(peak < 256, f"it took {peak} MiB")


@fails
def test_a_secret_that_was_open_for_a_while_is_not_used_again(lab: Lab) -> None:
    """A launch only sees who may read the secret now."""
    launch = ["run", lab.file_of(network([cells("E", 1)], [])), "--out", "run", "--threads", 1]
    ranvier(*launch, "--duration", 1)
    [secret] = Path("run").glob("*-secret")
    secret.chmod(0o644)
    known_to_readers = secret.read_bytes()
    secret.chmod(0o600)
    ranvier(*launch, "--duration", 2)
    require(secret.read_bytes() != known_to_readers, "the run went on with it")
