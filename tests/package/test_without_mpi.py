"""The command of the package is built without MPI, whatever the features of the Rust tests are."""

import os
import subprocess
import sys

import pytest

import ranvier as rv


@pytest.mark.parametrize("options", [["--transport", "mpi"], []])
def test_a_build_without_mpi_says_how_to_get_it(model: rv.Model, options: list[str]) -> None:
    model.save("model.json")
    mpirun = {"OMPI_COMM_WORLD_RANK": "1", "OMPI_COMM_WORLD_SIZE": "2", "OMPI_COMM_WORLD_LOCAL_SIZE": "2"}
    run = [sys.executable, "-m", "ranvier", "run", "model.json", "--out", "store", "--duration", "10"]
    done = subprocess.run([*run, *options], env=os.environ | mpirun, capture_output=True, text=True)
    assert done.returncode in (1, 2)
    assert done.stderr.count("error: ") == 1
    assert "--features mpi" in done.stderr
