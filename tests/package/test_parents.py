"""Scripts that start runs from other runs, and are run again with or without an edit."""

import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

import ranvier as rv

QUIET: dict[str, Any] = {"threads": 1, "progress": False}

by_run_or_path = pytest.mark.parametrize(
    "name",
    [lambda run: run, lambda run: f"{run.store}@{run._end}"],
    ids=["by its run", "by its path and time"],
)
Naming = Callable[[rv.Run], rv.Run | str]


def cell(current: float = 400) -> rv.Model:
    model = rv.Model()
    model.add_population("cell", 1, params={"I_e": current}, record_V_m=True)
    return model


@by_run_or_path
@pytest.mark.parametrize("edited", [[1], [4], [2, 4]])
def test_a_fork_is_refused_once_its_warm_up_ends_at_another_time(name: Naming, edited: list[float]) -> None:
    def script(before: list[float], after: float) -> float:
        *_, warm = [rv.run(cell(), "warm", end, **QUIET) for end in before]
        fork = rv.Simulation(cell(), "fork", start_from=name(warm), **QUIET).run_until(10)
        rv.run(cell(), "warm", after, **QUIET)
        return fork.start

    assert script([2], 6) == script([2], 6) == 2
    with pytest.raises(rv.RanvierError, match=f"at 2 ms, not at {edited[-1]} ms"):
        script(edited, 6)


def test_a_run_keeps_its_time_when_its_store_goes_on() -> None:
    for _ in range(2):
        warm = rv.run(cell(), "warm", 2, **QUIET)
        rv.run(cell(), "warm", 4, **QUIET)
        assert rv.run(cell(), "fork", 10, start_from=warm, **QUIET).start == 2
        assert warm.voltages().times[-1] == 2


def test_a_fork_goes_on_after_the_same_script_has_extended_its_parent() -> None:
    warm = rv.run(cell(), "warm", 2, **QUIET)
    rv.run(cell(), "fork", 6, start_from=warm, **QUIET)
    rv.run(cell(), "warm", 4, **QUIET)
    assert rv.run(cell(), "fork", 8, start_from=warm, **QUIET).start == 2
    with pytest.raises(rv.DifferentRunError, match="warm@2"):
        rv.run(cell(), "fork", 9, start_from=rv.open("warm"), **QUIET)
    rv.run(cell(), "warm", 2, **QUIET)
    assert rv.run(cell(), "fork", 9, start_from=rv.open("warm"), **QUIET).start == 2
    shutil.rmtree("warm")
    assert rv.run(cell(), "fork", 10, start_from=warm, **QUIET).start == 2
    assert rv.run(cell(), "fork", 11, start_from="warm", **QUIET).start == 2


@by_run_or_path
@pytest.mark.parametrize("edited", [1, 4])
@pytest.mark.parametrize("in_stages", [False, True])
def test_a_notebook_does_not_get_the_fork_of_its_old_warm_up(
    name: Naming, edited: float, in_stages: bool
) -> None:
    def start_after(warm_up: float) -> float:
        warm = name(rv.run(cell(), "warm", warm_up, **QUIET))
        if in_stages:
            return rv.Simulation(cell(), "fork", start_from=warm, **QUIET).run(10).start
        return rv.run(cell(), "fork", warm_up + 10, start_from=warm, **QUIET).start

    assert start_after(2) == start_after(2) == 2
    with pytest.raises(rv.RanvierError, match=f"at 2 ms, not at {edited} ms"):
        start_after(edited)


def test_a_script_takes_up_a_forked_simulation_again_after_it_has_extended_the_parent() -> None:
    for end in 2, 4:
        rv.run(cell(), "warm", 2, **QUIET)
        assert rv.Simulation(cell(), "fork", start_from="warm", **QUIET).run(end).start == 2
        rv.run(cell(), "warm", 4, **QUIET)


@pytest.mark.parametrize("stages_before", [0, 1])
def test_a_fork_does_not_pass_on_a_variable_that_was_set_in_it(stages_before: int) -> None:
    model = rv.Model()
    neuron = model.add_population("cell", 1, "iaf_psc_delta")
    simulation = rv.Simulation(model, "fork", start_from=rv.run(model, "warm", 5, **QUIET), **QUIET)
    for _ in range(stages_before):
        simulation.run(1)
    neuron.set(V_m=-40)
    assert len(simulation.run(1).spikes().times) == 1
    for tau_m in None, 12:
        if tau_m:
            neuron.set(tau_m=tau_m)
            simulation.run(1)
        for given in simulation.results.model, "fork":
            assert len(rv.run(given, 10, **QUIET).spikes().times) == 0
        # Its own run goes on with it.
        assert rv.run("fork", "fork", simulation.time, **QUIET).digest == simulation.results.digest


def test_a_fork_passes_on_an_assignment_that_its_model_has() -> None:
    tree = cell(0).to_dict()
    warm = rv.run(rv.Model.from_dict(tree), 5, **QUIET)
    tree["populations"][0]["assignments"] = [{"time": 5, "variable": "V_m", "value": -40}]
    fork = rv.run(rv.Model.from_dict(tree), 6, start_from=warm, **QUIET)
    assert rv.run(fork.model, 6, start_from=warm, **QUIET).spikes().times.tolist() == [5.1]


@by_run_or_path
def test_a_copy_of_a_run_is_forked_at_its_own_time(name: Naming) -> None:
    rv.run(cell(), "warm", 2, **QUIET).save("copy")
    rv.run(cell(), "warm", 6, **QUIET)
    copy = rv.run(cell(), "copy", 4, **QUIET)
    assert rv.run(cell(), "fork", 10, start_from=name(copy), **QUIET).start == 4


def test_a_forked_simulation_goes_on_after_its_parent_was_replaced() -> None:
    branch = rv.Simulation(cell(), start_from=rv.run(cell(), "warm", 2, **QUIET), **QUIET)
    branch.run(1)
    rv.run(cell(900), "warm", 2, overwrite=True, **QUIET)
    assert branch.run(1).committed == 4


@by_run_or_path
def test_a_script_that_sweeps_from_an_early_stage_resumes(name: Naming) -> None:
    def script(first: float, overwrite: bool = False) -> dict[str, Any]:
        trunk = rv.Simulation(model := cell(), "trunk", **QUIET)
        stage = name(trunk.run(first))
        [row] = rv.sweep(cell(), "swept", 50, start_from=stage, overwrite=overwrite, cores=1, progress=False)
        if first < 2:
            trunk.run_until(2)
        model.populations["cell"].set(I_e=0)
        trunk.run(2)
        return dict(row)

    row = script(2)
    assert row["state"] == "finished"
    assert "at 2 ms, not at 1 ms" in script(1)["error"]
    assert script(2) == row
    assert rv.open(script(1, overwrite=True)["store"]).start == 1
    assert script(2, overwrite=True) == row


def test_a_new_fork_needs_a_time_if_its_parent_has_several_ends() -> None:
    for end in 2, 4:
        rv.run(cell(), "warm", end, **QUIET)
    for parent in "warm", rv.open("warm"):
        with pytest.raises(rv.DifferentRunError, match=r"several ends of it \(2, 4 ms\)"):
            rv.run(cell(), "fork", 10, start_from=parent, **QUIET)
        with pytest.raises(rv.DifferentRunError, match="several ends"):
            rv.Simulation(cell(), "fork", start_from=parent, **QUIET)


def test_a_run_at_any_committed_time_is_what_it_was_then(capfd: pytest.CaptureFixture[str]) -> None:
    def learning() -> rv.Model:
        model = rv.Model()
        cells = model.add_population("E", 20, poisson=rv.Poisson(8000, 30))
        model.connect(cells, cells, rv.FixedIndegree(5), weight=10, delay=2, synapse_model="stdp_synapse")
        return model

    def learnt(run: rv.Run) -> list[float]:
        return [*run.weights().weight, *run.spikes().times]

    then = rv.run(learning(), 43.7, seed=3, trial=2, **QUIET)
    later = rv.run(learning(), 100, seed=3, trial=2, **QUIET)
    assert learnt(later.at(43.7)) == learnt(then) != learnt(later)
    assert "was not kept" in capfd.readouterr().err
    forks = [rv.run(learning(), 100, start_from=it, **QUIET) for it in (then, later.at(43.7))]
    assert learnt(forks[0]) == learnt(forks[1])
    assert forks[1].weights().weight.tolist() == later.weights().weight.tolist()
    [row] = rv.sweep(later.at(43.7), "swept", 100, start_from=later.at(43.7), cores=1, progress=False)
    assert row["spike_digest"] == forks[0].digest
    with pytest.raises(rv.UsageError, match="from 0 to 100 ms"):
        later.at(101)


def test_the_model_of_a_run_keeps_its_seed() -> None:
    model = rv.Model()
    model.add_population("E", 20, poisson=rv.Poisson(8000, 30))
    first = rv.run(model, 30, seed=7, **QUIET)
    [row] = rv.sweep(first.model, "swept", 30, cores=1, progress=False)
    assert row["spike_digest"] == rv.run(first.model, 30, **QUIET).digest == first.digest
    assert (
        rv.run(first.model, 30, seed=1, **QUIET).digest == rv.run(model, 30, **QUIET).digest != first.digest
    )


def fork_of_bare_store(kind: str) -> float:
    if kind == "sweep":
        [row] = rv.sweep(cell(), "swept", 10, start_from="warm", overwrite=True, cores=1, progress=False)
        if row["state"] != "finished":
            raise rv.RanvierError(row["error"])
        return rv.open(row["store"]).start
    if kind == "simulation":
        return rv.Simulation(cell(), "fork", start_from="warm", overwrite=True, **QUIET).run_until(10).start
    return rv.run(cell(), "fork", 10, start_from="warm", overwrite=kind == "overwrite", **QUIET).start


@pytest.mark.parametrize("kind", ["run", "overwrite", "simulation", "sweep"])
def test_a_bare_store_gives_its_old_fork_only_to_the_unchanged_script(kind: str) -> None:
    for _ in range(2):
        rv.run(cell(), "warm", 2, **QUIET)
        assert fork_of_bare_store(kind) == 2
        for _ in range(2):
            rv.run(cell(), "warm", 4, **QUIET)
            with pytest.raises(rv.RanvierError, match=r"several ends.*warm@4"):
                fork_of_bare_store(kind)


def test_so_it_does_if_the_warm_up_is_a_closed_loop() -> None:
    def script(warm_up_ms: float) -> float:
        with rv.Simulation(cell(), "warm", **QUIET) as simulation:
            simulation.advance(warm_up_ms)
        return fork_of_bare_store("run")

    for _ in range(2):
        assert script(2) == 2
        with pytest.raises(rv.DifferentRunError, match=r"warm@4.*warm@2"):
            script(4)


def test_a_new_warm_up_that_has_lost_a_file_does_not_pass_for_a_purged_one() -> None:
    rv.run(cell(), "warm", 2, **QUIET)
    rv.run(cell(), "fork", 10, start_from="warm@2", **QUIET)
    [old] = Path("warm/headers").iterdir()
    rv.run(cell(500), "warm", 2, overwrite=True, **QUIET)
    next(it for it in old.parent.iterdir() if it != old).unlink()
    with pytest.raises(rv.StoreError, match="header"):
        rv.run(cell(), "fork", 10, start_from="warm@2", **QUIET)
