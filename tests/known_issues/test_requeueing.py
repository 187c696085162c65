"""Jobs that Slurm starts again."""

from pathlib import Path

import pytest

import ranvier as rv
import ranvier.pynn as sim

from .expecting import fails, require
from .lab import Lab, call, ranvier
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


@pytest.mark.parametrize("stages", [pytest.param(1, id="control"), pytest.param(2, marks=fails)])
def test_a_requeued_simulation_that_overwrites_keeps_its_own_work(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, stages: int
) -> None:
    model = rv.Model("cells")
    model.add_population("E", 10)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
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


@pytest.mark.parametrize("stages", [pytest.param(1, id="control"), pytest.param(2, marks=fails)])
def test_a_requeued_pynn_script_that_overwrites_keeps_its_own_work(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, stages: int
) -> None:
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setenv("SLURM_JOB_ID", "7")
    headers = set()
    for restarts in range(2):
        monkeypatch.setenv("SLURM_RESTART_COUNT", str(restarts))
        sim.setup(store=tmp_path / "store", overwrite=True, threads=1)
        sim.Population(10, sim.IF_curr_exp())
        for _ in range(stages):
            sim.run(10)
        headers.add((tmp_path / "store/segment000/log/0000000000.json").read_bytes())
    require(len(headers) == 1, "the job began its run again")


@pytest.mark.parametrize("restarts", [pytest.param(0, id="control"), pytest.param(1, marks=fails)])
def test_a_requeued_job_tells_a_step_from_the_one_before_with_the_same_options(
    lab: Lab, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, restarts: int
) -> None:
    """The script skips its first step after the requeue, and so looks like one that repeats it."""
    options = ["--out", lab.store, "--duration", 10, "--threads", 1]
    ranvier("run", lab.file_of(network([cells("E", 1)], [])), *options)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setenv("SLURM_JOB_ID", "7")
    headers = set()
    for count in (0, restarts):
        monkeypatch.setenv("SLURM_RESTART_COUNT", str(count))
        ranvier("run", lab.store, *options, "--overwrite", "--scale", 2)
        headers.add((lab.store / "log/0000000000.json").read_bytes())
    require(len(headers) == 2, "the second step was taken for the first")


@pytest.mark.parametrize(
    "next_node", [pytest.param("first", id="control"), pytest.param("other", marks=fails)]
)
def test_a_requeued_job_spares_a_newer_run_though_each_node_has_its_own_home(
    lab: Lab, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, next_node: str
) -> None:
    """The job's note is on another node, and the store says nothing of it."""
    model = lab.file_of(network([cells("E", 1)], []))
    launch = ["run", model, "--out", lab.store, "--duration", 10, "--threads", 1, "--overwrite"]

    def start(restarts: int, node: str) -> None:
        with monkeypatch.context() as job:
            job.setenv("XDG_STATE_HOME", str(tmp_path / node))
            job.setenv("SLURM_JOB_ID", "7")
            job.setenv("SLURM_RESTART_COUNT", str(restarts))
            call(*launch)

    start(0, "first")
    ranvier(*launch, "--seed", 2)
    header = (lab.store / "log/0000000000.json").read_bytes()
    start(1, next_node)
    require((lab.store / "log/0000000000.json").read_bytes() == header, "the job replaced the run")


@fails
def test_a_job_that_is_requeued_in_the_second_round_of_a_loop_begins_it_again(
    lab: Lab, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Its notes do not tell whether the script repeats its first round or skips it."""
    options = ["--out", lab.store, "--duration", 10, "--threads", 1]
    ranvier("run", lab.file_of(network([cells("E", 1)], [])), *options)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setenv("SLURM_JOB_ID", "7")
    step = ["run", lab.store, *options, "--overwrite", "--scale", 2]
    ranvier(*step)
    ranvier(*step)
    monkeypatch.setenv("SLURM_RESTART_COUNT", "1")
    again = call(*step)
    require(again.returncode == 0, again.stderr)
