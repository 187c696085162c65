"""Commands that are asked to stop."""

import fcntl
import os
import subprocess
import time

from .expecting import mostly_fails, require
from .lab import RANVIER, Lab
from .models import cells, network


@mostly_fails
def test_a_sweep_obeys_sigterm_while_nobody_reads_its_stderr(lab: Lab) -> None:
    """Only `run` prints from a thread of its own."""
    model = lab.file_of(network([cells("E", 1)], []))
    unread, pipe = os.pipe()
    os.write(pipe, bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
    line = [RANVIER, "sweep", model, "--out", lab.store, "--duration", "10", "--progress", "lines"]
    with subprocess.Popen(list(map(str, line)), stdout=subprocess.DEVNULL, stderr=pipe) as sweep:
        try:
            time.sleep(3)
            sweep.terminate()
            sweep.wait(30)
        except subprocess.TimeoutExpired:
            require(False, "it is still there")
        finally:
            sweep.kill()
            os.close(unread)
            os.close(pipe)
