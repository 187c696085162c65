"""Commands that believe what they find, where it may not be what the user means."""

import os

from .expecting import fails_with, require
from .lab import RANVIER, Lab, call, execute
from .models import cells, network


@fails_with("is_protected", True, control=False)
def test_a_run_stays_whole_if_one_of_its_files_cannot_be_deleted(lab: Lab, is_protected: bool) -> None:
    """Only a try tells that of such a file, or of a policy on S3 that names it."""
    lab.run(network([cells("E", 1)], []), duration_ms=5)
    part = next(lab.store.glob("state/*/*.part"))
    fail = ["-e", "inject=unlinkat:error=EPERM", "-P", part.name] if is_protected else []
    tracing = ["strace", "-f", "-o", os.devnull, "-e", "trace=unlinkat", *fail]
    assert execute(*tracing, RANVIER, "remove", lab.store).returncode == int(is_protected)
    require(not part.exists() or call("verify", lab.store).returncode == 0, "the run was deleted in part")
