"""A machine that cannot hold the model alone tries at its launch the folder in which a stop would page."""

import os
import subprocess
import sys

import pytest

import ranvier as rv


@pytest.mark.parametrize(("folder", "is_usable"), [("", True), (".", True), ("missing", False)])
def test_an_empty_tmpdir_counts_as_unset(model: rv.Model, folder: str, is_usable: bool) -> None:
    model.save("model.json")
    run = "run model.json --out store --duration 10 --machines 2 --address 127.0.0.1 --memory 16384"
    command, environment = [sys.executable, "-m", "ranvier", *run.split()], os.environ | {"TMPDIR": folder}
    with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True) as machine:
        try:
            assert machine.stderr
            said = next(it for it in machine.stderr if "waiting for machines" in it or "error: " in it)
        finally:
            machine.kill()
    assert ("waiting for machines" if is_usable else "cannot make a file in TMPDIR (missing)") in said
