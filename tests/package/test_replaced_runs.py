"""A store that another process changes just as Python hands it to the command."""

import os
import pickle
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from pyarrow import parquet

import ranvier as rv
from ranvier import _command, _saving, job, reading

QUIET: dict[str, Any] = {"threads": 1, "progress": False}

Meddling = Callable[[Callable[[], object]], None]


def learning(current: float = 400) -> rv.Model:
    model = rv.Model()
    cells = model.add_population("cells", 2, params={"I_e": current})
    model.connect(cells, cells, rv.AllToAll(), weight=1, delay=1, synapse_model="stdp_synapse")
    return model


def overwrite() -> rv.Run:
    return rv.run(learning(900), "run", 40, overwrite=True, **QUIET)


@pytest.fixture
def before_the_command(monkeypatch: pytest.MonkeyPatch) -> Meddling:
    """Does something once, when Python has made its checks and spells the options of the next command."""
    flags = _command.flags

    def arrange(meddle: Callable[[], object]) -> None:
        def after_meddling(options: Any) -> list[str]:
            monkeypatch.setattr(_command, "flags", flags)
            meddle()
            return flags(options)

        monkeypatch.setattr(_command, "flags", after_meddling)

    return arrange


def test_a_simulation_does_not_extend_the_run_that_has_replaced_its_own() -> None:
    simulation = rv.Simulation(learning(), "run", **QUIET)
    simulation.run(40)
    overwrite()
    with pytest.raises(rv.DifferentRunError, match="another history"):
        simulation.run(10)
    assert rv.open("run").committed == 40


@pytest.mark.parametrize("verb", ["export", "export_weights", "report"])
def test_no_file_is_written_of_another_run(verb: str, before_the_command: Meddling) -> None:
    run = rv.run(learning(), "run", 40, **QUIET)

    def replace_for_good() -> None:
        overwrite()
        rv.remove("run", retired=rv.open("run").status()["retired"][0]["run"])

    before_the_command(replace_for_good)
    with pytest.raises(rv.NoRunError):
        getattr(run, verb)("out.parquet")
    assert not Path("out.parquet").exists()


def test_a_note_is_not_written_on_another_run() -> None:
    run, other = rv.run(learning(), "run", 40, **QUIET), overwrite()
    run.note = "400 pA"
    assert (run.note, other.note) == ("400 pA", None)


def test_no_file_has_more_than_its_stage(before_the_command: Meddling) -> None:
    simulation = rv.Simulation(learning(), "run", **QUIET)
    stage = simulation.run(40)
    stage.export("expected.parquet")
    before_the_command(lambda: simulation.run(100))
    stage.export("spikes.parquet")
    assert parquet.read_table("spikes.parquet") == parquet.read_table("expected.parquet")

    stage = simulation.results
    before_the_command(lambda: simulation.run(100))
    with pytest.raises(rv.StoreError, match="has gone on to 240 ms"):
        stage.export_weights("weights.parquet")
    assert not Path("weights.parquet").exists()


@pytest.mark.parametrize("begin", [rv.run, rv.sweep])
def test_nothing_begins_from_the_run_that_has_replaced_a_parent(
    begin: Any, before_the_command: Meddling
) -> None:
    warm = rv.run(learning(), "run", 40, **QUIET)
    before_the_command(overwrite)
    begin(learning(), "forks", 50, start_from=warm, progress=False)
    [fork] = rv.list_runs("forks")
    assert (
        rv.open(fork["store"]).weights().weight.tolist() == rv.run(learning(), 50).weights().weight.tolist()
    )


def test_a_launch_does_not_return_the_run_that_has_replaced_its_own(monkeypatch: pytest.MonkeyPatch) -> None:
    def opened_too_late(*names: Any) -> rv.Run:
        monkeypatch.setattr(job, "Run", rv.Run)
        overwrite()
        return rv.Run(*names)

    expected = rv.run(learning(), 40, **QUIET).digest
    monkeypatch.setattr(job, "Run", opened_too_late)
    assert rv.run(learning(), "run", 40, **QUIET).digest == expected != rv.open("run").digest


def test_a_killed_job_does_not_follow_the_run_that_has_replaced_its_own() -> None:
    own = rv.start(learning(), "run", 1e8, threads=1, window=40)
    expected = next(rv.open("run", wait=True).follow()).times
    while not (own._output.progress or {}).get("committed_ms"):
        assert own.running
        time.sleep(0.01)
    # Any other end has a summary.
    os.kill(own.pid, signal.SIGKILL)
    own.abort()
    other = overwrite()
    assert next(own.follow()).times[0] == expected[0] != other.spikes().times[0]


def test_save_does_not_return_the_run_that_has_replaced_its_copy(monkeypatch: pytest.MonkeyPatch) -> None:
    def saved_and_replaced(*arguments: Any) -> None:
        _saving.save_copy(*arguments)
        overwrite()

    run = rv.run(learning(), 40, **QUIET)
    monkeypatch.setattr(reading, "save_copy", saved_and_replaced)
    assert run.save("run").digest == run.digest != rv.open("run").digest


@pytest.mark.parametrize("currents", [(400, 900), (10, 20)], ids=["firing", "silent"])
def test_a_sweep_does_not_measure_the_runs_that_have_replaced_its_own(currents: tuple[int, int]) -> None:
    def sweep(current: int, **options: Any) -> Any:
        return rv.sweep(learning(current), "scan", 40, seeds=[1, 2], cores=2, **options, **QUIET)

    def measure(run: rv.Run) -> dict[str, object]:
        sweep(currents[1], overwrite=True)
        return {"own": run.model.to_dict() == learning(currents[0]).to_dict()}

    assert sweep(currents[0], measure=measure).column("own") == [True, True]


def test_a_run_gives_nothing_of_its_backup_that_has_gone_another_way() -> None:
    def stages(*currents: float) -> rv.Run:
        model = rv.Model()
        neurons = model.add_population("E", 20, "iaf_psc_exp", params={"I_e": 400})
        simulation = rv.Simulation(model, "store", progress=False, threads=1)
        run = simulation.run(20)
        for current in currents:
            neurons.set(I_e=current)
            run = simulation.run(20)
        return run

    stages()
    shutil.copytree("store", "backup")
    first = stages(500, 600)
    model, pickled = first.model, pickle.dumps(first)
    shutil.rmtree("store")
    shutil.move("backup", "store")
    stages(900, 600)
    uses: list[Callable[[], object]] = [
        lambda: first.spikes(stop=40),
        lambda: first.save("saved"),
        lambda: first.export("spikes.parquet"),
        lambda: rv.run(model, "fork", 80, start_from=first, progress=False, threads=1),
        lambda: pickle.loads(pickled),
    ]
    for use in uses:
        with pytest.raises(rv.RanvierError, match="is gone"):
            use()


@pytest.mark.parametrize("use", ["fork", "sweep", "stage"])
def test_the_command_does_not_take_a_backup_for_its_run(use: str, before_the_command: Meddling) -> None:
    rv.run(learning(), "backup", 20, **QUIET)
    shutil.copytree("backup", "run")
    rv.run(learning(900), "backup", 40, change_at=20, **QUIET)
    simulation = rv.Simulation(learning(), "run", **QUIET)
    run = simulation.run(40)

    def put_back() -> None:
        Path("run").rename("aside")
        Path("backup").rename("run")

    # A simulation starts no command, since its processes are there already.
    if use == "stage":
        put_back()
    else:
        before_the_command(put_back)
    uses: dict[str, Callable[[], object]] = {
        "fork": lambda: rv.run(learning(), "made", 50, start_from=run, **QUIET),
        "sweep": lambda: rv.sweep(learning(), "made", 50, start_from=run, progress=False),
        "stage": lambda: simulation.run(10),
    }
    with pytest.raises(rv.RanvierError, match=r"overwritten|is gone"):
        uses[use]()
    assert not list(Path().glob("made/**/log"))
    assert rv.open("run").committed == 40
