"""Commands that believe what they find, where it may not be what the user means."""

import os
import subprocess

from .expecting import fails, require
from .lab import RANVIER, Lab, call, ranvier
from .models import cells, network


@fails
def test_a_run_stays_whole_if_one_of_its_files_cannot_be_deleted(lab: Lab) -> None:
    """Only a try tells that of such a file, or of a policy on S3 that names it."""
    ranvier("run", lab.file_of(network([cells("E", 1)], [])), "--out", lab.store, "--duration", 5)
    part = next(lab.store.glob("state/*/*.part"))
    fail = ["-e", "trace=unlinkat", "-e", "inject=unlinkat:error=EPERM", "-P", part.name]
    removal = subprocess.run(
        ["strace", "-f", "-o", os.devnull, *fail, RANVIER, "remove", lab.store], timeout=300
    )
    assert removal.returncode == 1
    require(call("verify", lab.store).returncode == 0, "the run was deleted in part")
