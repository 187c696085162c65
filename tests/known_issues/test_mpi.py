"""A job under MPI that waits for ever. `make test-mpi` runs this."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from .expecting import mostly_fails, require
from .lab import Lab
from .models import small

STOP_ONE_THREAD = """
import ctypes, os, sys
ptrace, thread = ctypes.CDLL(None).ptrace, int(sys.argv[1])
ptrace.argtypes = [ctypes.c_long] * 4
SEIZE, INTERRUPT, ANY_CHILD = 0x4206, 0x4207, 0x40000000
ptrace(SEIZE, thread, 0, 0), ptrace(INTERRUPT, thread, 0, 0)
os.waitpid(thread, ANY_CHILD), os.waitpid(thread, ANY_CHILD)
"""


@pytest.mark.skipif("RANVIER_MPI" not in os.environ, reason="RANVIER_MPI names a build with the feature mpi")
@mostly_fails
def test_an_mpi_job_on_one_node_ends_when_the_main_thread_of_its_first_rank_hangs(lab: Lab) -> None:
    """That thread runs the protocol, and nothing watches it: the supervisor still sends heartbeats."""
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", "2"]
    job = lab.launch(small(), "--timeout", 0.5, prefix=mpirun, program=os.environ["RANVIER_MPI"])
    lab.wait_for(job.commits_ms, 30)
    environments = {pid: Path(f"/proc/{pid}/environ").read_bytes() for pid in job.ranks()}
    (first,) = [pid for pid, variables in environments.items() if b"OMPI_COMM_WORLD_RANK=0\0" in variables]
    with subprocess.Popen([sys.executable, "-c", STOP_ONE_THREAD, str(first)]) as debugger:
        try:
            code = job.exit_code(25)
            if code is None and debugger.poll() is not None:
                pytest.skip("a debugger may not attach to a process here")
        finally:
            debugger.kill()
    require(code is not None, job.last_words())
    assert code != 0
