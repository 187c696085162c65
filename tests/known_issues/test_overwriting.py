"""Launches that fail only after they have removed the run that they replace."""

import json
import subprocess
from pathlib import Path

import pytest

from .expecting import fails, require
from .lab import RANVIER, Lab, call, ranvier


@pytest.mark.parametrize("ranks", [pytest.param(0, id="control"), pytest.param(48, marks=fails)])
def test_a_launch_that_cannot_start_its_ranks_keeps_the_old_run(lab: Lab, ranks: int) -> None:
    """The ranks are started after the removal, and only that shows whether the system's limits allow them."""
    Path("model.json").write_text(
        json.dumps({"populations": [{"name": "E", "size": 50, "model": "iaf_psc_exp"}]})
    )
    launch = ["run", "model.json", "--out", str(lab.store), "--duration", "5", "--threads", "1"]
    ranvier(*launch)
    limited = ["sh", "-c", 'ulimit -n 32 && exec "$@"', "sh", RANVIER]
    failed = subprocess.run([*limited, *launch, "--overwrite", f"--ranks={ranks}"], timeout=300, check=False)
    assert failed.returncode != 0
    status = call("status", lab.store, "--json")
    require(status.returncode == 0 and json.loads(status.stdout)["committed_ms"] == 5, "the old run is gone")
