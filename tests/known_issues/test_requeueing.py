"""Jobs that Slurm starts again."""

import contextlib
from pathlib import Path

import pytest

import ranvier as rv

from .expecting import fails, require


@pytest.mark.parametrize("stages", [pytest.param(1, id="control"), pytest.param(2, marks=fails)])
def test_a_requeued_script_that_overwrites_keeps_its_own_work(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, stages: int
) -> None:
    """To its first stage, the store is just as if the script had gone on to another simulation there."""
    model = rv.Model("cells")
    model.add_population("E", 10)
    monkeypatch.setenv("SLURM_JOB_ID", "7")
    headers = set()
    for restarts in range(2):
        monkeypatch.setenv("SLURM_RESTART_COUNT", str(restarts))
        simulation = rv.Simulation(
            model.copy(), tmp_path / "store", overwrite=True, threads=1, progress=False
        )
        for _ in range(stages):
            simulation.run(10)
        headers.add((tmp_path / "store/log/0000000000.json").read_bytes())
    require(len(headers) == 1, "the job began its run again")


@pytest.mark.parametrize("seed", [pytest.param(None, id="control"), pytest.param(2, marks=fails)])
def test_a_requeued_job_spares_a_run_that_was_made_while_it_waited(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seed: int | None
) -> None:
    model = rv.Model("cells")
    model.add_population("E", 10)

    def overwrite(seed: int) -> bytes:
        rv.run(model, tmp_path / "store", 10, seed=seed, overwrite=True, threads=1, progress=False)
        return (tmp_path / "store/log/0000000000.json").read_bytes()

    monkeypatch.setenv("SLURM_JOB_ID", "7")
    header = overwrite(1)
    if seed:
        monkeypatch.delenv("SLURM_JOB_ID")
        header = overwrite(seed)
    monkeypatch.setenv("SLURM_JOB_ID", "7")
    monkeypatch.setenv("SLURM_RESTART_COUNT", "1")
    with contextlib.suppress(rv.RanvierError):
        overwrite(1)
    require((tmp_path / "store/log/0000000000.json").read_bytes() == header, "the job replaced the run")
