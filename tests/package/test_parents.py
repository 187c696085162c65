"""Scripts that start runs from other runs, and are run again with or without an edit."""

import shutil
from collections.abc import Callable
from typing import Any

import pytest

import ranvier as rv
from ranvier import _parents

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


@by_run_or_path
def test_a_fork_goes_on_after_the_same_script_has_extended_its_parent(name: Naming) -> None:
    warm = rv.run(cell(), "warm", 2, **QUIET)
    rv.run(cell(), "fork", 6, start_from=name(warm), **QUIET)
    rv.run(cell(), "warm", 4, **QUIET)
    assert rv.run(cell(), "fork", 8, start_from=name(warm), **QUIET).start == 2
    shutil.rmtree("warm")
    assert rv.run(cell(), "fork", 10, start_from=name(warm), **QUIET).start == 2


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
