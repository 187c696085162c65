"""Scripts that start runs from other runs, and are run again with or without an edit."""

import shutil
import sys
from collections.abc import Callable
from typing import Any

import pytest

import ranvier as rv
from ranvier import _parents, job
from ranvier.errors import StoreUnavailableError

QUIET: dict[str, Any] = {"threads": 1, "progress": False}

by_run_or_path = pytest.mark.parametrize(
    "name", [lambda run: run, lambda run: run.store], ids=["by its run", "by its path"]
)
Naming = Callable[[rv.Run], rv.Run | str]


def cell(current: float = 400) -> rv.Model:
    model = rv.Model()
    model.add_population("cell", 1, params={"I_e": current}, record_V_m=True)
    return model


def begin_script() -> None:
    """Forget what a new process would not know."""
    _parents._reached.clear()


@by_run_or_path
@pytest.mark.parametrize("edited", [[1], [4], [2, 4]])
def test_a_fork_is_refused_once_its_warm_up_ends_at_another_time(name: Naming, edited: list[float]) -> None:
    def script(before: list[float], after: float) -> float:
        begin_script()
        warm, *_ = [rv.run(cell(), "warm", end, **QUIET) for end in before]
        fork = rv.Simulation(cell(), "fork", start_from=name(warm), **QUIET).run_until(10)
        rv.run(cell(), "warm", after, **QUIET)
        return fork.start

    assert script([2], 6) == script([2], 6) == 2
    with pytest.raises(rv.RanvierError, match=f"(at 2 ms, not|this run ended) at {edited[-1]} ms"):
        script(edited, 6)


def test_a_script_that_extends_its_warm_up_before_the_fork_resumes() -> None:
    for _ in range(2):
        begin_script()
        warm = rv.run(cell(), "warm", 2, **QUIET)
        rv.run(cell(), "warm", 4, **QUIET)
        assert rv.run(cell(), "fork", 10, start_from=warm, **QUIET).start == 4


def test_a_fork_goes_on_after_the_same_script_has_extended_its_parent() -> None:
    warm = rv.run(cell(), "warm", 2, **QUIET)
    rv.run(cell(), "fork", 6, start_from=warm, **QUIET)
    rv.run(cell(), "warm", 4, **QUIET)
    assert rv.run(cell(), "fork", 8, start_from=warm, **QUIET).start == 2
    assert rv.run(cell(), "fork", 9, start_from=rv.open("warm"), **QUIET).start == 2
    shutil.rmtree("warm")
    assert rv.run(cell(), "fork", 10, start_from=warm, **QUIET).start == 2
    assert rv.run(cell(), "fork", 11, start_from="warm", **QUIET).start == 2


@by_run_or_path
@pytest.mark.parametrize("edited", [1, 4])
@pytest.mark.parametrize("in_stages", [False, True])
def test_a_notebook_does_not_get_the_fork_of_its_old_warm_up(
    name: Naming, edited: float, in_stages: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    def start_after(warm_up: float) -> float:
        warm = name(rv.run(cell(), "warm", warm_up, **QUIET))
        if in_stages:
            return rv.Simulation(cell(), "fork", start_from=warm, **QUIET).run(10).start
        return rv.run(cell(), "fork", warm_up + 10, start_from=warm, **QUIET).start

    if in_stages:
        # Every interactive session has a prompt.
        monkeypatch.setattr(sys, "ps1", "In : ", raising=False)
    assert start_after(2) == start_after(2) == 2
    with pytest.raises(rv.RanvierError, match=f"(at 2 ms, not|this run ended) at {edited} ms"):
        start_after(edited)


def test_a_script_takes_up_a_forked_simulation_again_after_it_has_extended_the_parent() -> None:
    for end in 2, 4:
        rv.run(cell(), "warm", end, **QUIET)
        assert rv.Simulation(cell(), "fork", start_from="warm", **QUIET).run(end).start == 2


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


def test_a_fork_of_a_run_that_the_script_has_not_made_resumes_when_that_has_gone_on() -> None:
    for end in 2, 4:
        rv.run(cell(), "warm", end, **QUIET)
        begin_script()
        assert rv.run(cell(), "fork", 10, start_from="warm", **QUIET).start == 2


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
        begin_script()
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
    assert "no longer has the state at 1 ms" in script(1, overwrite=True)["error"]
    assert script(2) == row


@pytest.mark.parametrize("module", [job, _parents], ids=["as the warm-up ends", "as the fork begins"])
def test_an_outage_does_not_give_an_edited_script_its_old_fork(
    module: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    class Away(rv.Run):
        def __init__(self, store: str) -> None:
            if str(store).endswith("warm"):
                monkeypatch.setattr(module, "Run", rv.Run)
                raise StoreUnavailableError("it is away")
            super().__init__(store)

    rv.run(cell(), "warm", 2, **QUIET)
    rv.run(cell(), "fork", 10, start_from="warm", **QUIET)
    begin_script()
    monkeypatch.setattr(module, "Run", Away)
    rv.run(cell(), "warm", 4, **QUIET)
    with pytest.raises(rv.DifferentRunError, match="at 2 ms, not at 4 ms"):
        rv.run(cell(), "fork", 10, start_from="warm", **QUIET)
