"""Jobs that Slurm starts again."""

from pathlib import Path

import pytest

from .expecting import fails, require
from .lab import Lab, ranvier
from .models import cells, network


@pytest.mark.parametrize("stages", [pytest.param(1, id="control"), pytest.param(2, marks=fails)])
def test_a_requeued_shell_script_that_overwrites_keeps_its_own_work(
    lab: Lab, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, stages: int
) -> None:
    """Whatever it reads after its first stage would otherwise be of a later one."""
    launch = ["run", lab.file_of(network([cells("E", 1)], [])), "--out", lab.store, "--threads", 1]
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setenv("SLURM_JOB_ID", "7")
    headers = set()
    for restarts in range(2):
        monkeypatch.setenv("SLURM_RESTART_COUNT", str(restarts))
        for stage in range(stages):
            ranvier(*launch, "--duration", 10 * (stage + 1), *([] if stage else ["--overwrite"]))
        headers.add((lab.store / "log/0000000000.json").read_bytes())
    require(len(headers) == 1, "the job began its run again")
