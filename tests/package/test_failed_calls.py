"""A call that has failed by the model's own doing fails again when its script is run again."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

import ranvier as rv

from .test_edits import QUIET


def outcome(call: Callable[[float], object], ms: float) -> tuple[str, str]:
    """The kind of any error, and its message without the line of the script."""
    try:
        call(ms)
    except rv.RunError as error:
        return type(error).__name__, str(error).rpartition(".py:")[2].lstrip("0123456789: ")
    return "", ""


def delete_retired_runs() -> int:
    retired = [it["run"] for it in rv.open("store").status()["retired"]]
    for run in retired:
        rv.remove("store", retired=run)
    return len(retired)


@pytest.mark.parametrize("step", ["run", "advance"])
@pytest.mark.parametrize("start", [0, 130])
def test_a_script_hears_of_its_runaways_again_without_the_retired_runs(start: float, step: str) -> None:
    def script(wild: float = 5000) -> list[object]:
        cell, seen = (model := rv.Model(rate_limit=100)).add_population("E", 1), list[object]()
        with rv.Simulation(model, "store", **QUIET) as simulation:
            if start:
                getattr(simulation, step)(start)
            for _ in range(2):
                cell.set(I_e=wild)
                seen.append(outcome(getattr(simulation, step), 700))
                cell.set(I_e=400)
                getattr(simulation, step)(300)
        return [*seen, simulation.results.digest]

    first = script()
    assert str(first).count("RunawayError") == 2
    assert delete_retired_runs() == 2
    assert script() == first
    assert str(script(wild=5001)).count("DifferentRunError") == 2


@pytest.mark.parametrize("overwrite", [False, True])
@pytest.mark.parametrize("window", [None, 1])
@pytest.mark.parametrize("step", ["run", "advance"])
def test_a_script_hears_again_of_an_overflow_that_it_has_answered(
    step: str, window: float | None, overwrite: bool
) -> None:
    def script(rate: float = 100) -> tuple[str, str, float]:
        own = rv.NeuronModel("own", "dx/dt = a*x/ms : 1", params={"a": 0}, initial="x = 1", method="euler")
        cell = (model := rv.Model()).add_population("E", 1, own)
        options: dict[str, Any] = QUIET | {"overwrite": overwrite, "window": window}
        with rv.Simulation(model, "store", **options) as simulation:
            getattr(simulation, step)(20)
            cell.set(a=rate)
            said = outcome(getattr(simulation, step), 40)
            cell.set(a=0)
            getattr(simulation, step)(20)
        return *said, simulation.time

    first, runs = script(), set(Path("store/headers").iterdir())
    assert first[0] == "RunError"
    assert "became inf" in first[1]
    assert (script(), set(Path("store/headers").iterdir())) == (first, runs)
    if not overwrite:
        assert script(rate=0.001)[0] == "DifferentRunError"
