"""A verdict of the rate limit follows the clock, or what the store holds."""

import shutil

import pytest

import ranvier as rv

from .expecting import fails_with, refusal, require, require_no
from .lab import QUIET, ROOT

RUNAWAY = "above the limit"


def bursting(limit: float | None) -> rv.Model:
    """Its cells fire at 135 Hz from 100 to 200 ms."""
    model = rv.Model(rate_limit=limit)
    model.add_population("E", 3, currents=rv.Current(900, start=100, stop=200))
    return model


@fails_with("overflow_ms", 500, control=5000)
def test_a_runaway_is_reported_before_a_later_overflow(overflow_ms: float) -> None:
    """The ranks step on while a stretch is committed, and an overflow ends the launch at once."""
    growth = f"dx/dt = 1e100*x/ms*int(t > {overflow_ms}*ms) : 1"
    model = bursting(20)
    model.add_population("X", 1, rv.NeuronModel("own", growth, initial="x = 1", method="euler"))
    for attempt in range(10):
        with (
            rv.Simulation(model, f"store-{attempt}", **QUIET) as simulation,
            pytest.raises(rv.RunError, match=f"{RUNAWAY}|became inf") as raised,
        ):
            simulation.run(1000)
        require(raised.type is rv.RunawayError, raised.value)


@fails_with("earlier_ms", 1500, control=300)
def test_a_launch_judges_the_stretches_that_its_store_already_has(earlier_ms: float) -> None:
    """It judges only the stretch in which it begins, and later ones."""
    rv.run(bursting(None), "store", earlier_ms, **QUIET)
    require(RUNAWAY in refusal(lambda: rv.run(bursting(20), "store", 1500, **QUIET)), "it has passed")


@fails_with("limit_of_change", None, control=20)
def test_a_change_begins_the_count_anew_whatever_limit_its_first_launch_had(
    limit_of_change: float | None,
) -> None:
    """The launch that makes a change decides once whether that answers a runaway."""

    def go_on(limit: float | None, duration: float) -> str:
        model = bursting(limit).set("populations.E.params.I_e", 1)
        return refusal(lambda: rv.run(model, "store", duration, change_at=250, **QUIET))

    rv.run(bursting(None), "store", 250, **QUIET)
    assert go_on(limit_of_change, 300) == ""
    said = go_on(20, 1000)
    require(RUNAWAY not in said, said)
    assert said == ""


@pytest.mark.filterwarnings("ignore:.*returned as it is")
@fails_with("store", "old", control="new")
def test_a_script_judges_a_run_of_an_earlier_release_by_its_own_window(store: str) -> None:
    """That run has windows of 10 ms, and its cells fire at 133 Hz from 15 to 30 ms."""
    shutil.copytree(ROOT / "crates/cli/tests/old_stores/scripted/static", "old")
    model = rv.open("old").model.set("rate_limit", 100)
    with rv.Simulation(model, store, window=15, **QUIET) as simulation:
        said = refusal(lambda: simulation.run(40))
    require(said, "it has passed")
    assert RUNAWAY in said


@fails_with("deletes", True, control=False)
def test_a_script_keeps_the_steps_of_a_runaway_whose_retired_run_is_deleted(deletes: bool) -> None:
    """A note of the failed call raises the error, so no run has the steps, and a launch fails again."""

    def script(keeps: bool) -> str:
        cells = (model := rv.Model(rate_limit=30)).add_population("E", 4)
        with rv.Simulation(model, "store", overwrite=True, **QUIET) as simulation:
            simulation.run(280)
            cells.set(I_e=600)
            assert RUNAWAY in refusal(lambda: simulation.run(300))
            said = refusal(lambda: simulation.run(220)) if keeps else ""
            cells.set(I_e=0)
            simulation.run(500)
        return said

    script(keeps=False)
    (retired,) = rv.open("store").status()["retired"]
    if deletes:
        rv.remove("store", retired=retired["run"])
    said = script(keeps=True)
    require(RUNAWAY not in said, said)
    assert said == ""


@fails_with("earlier_ms", 170, control=100)
def test_a_shortened_script_closes_without_a_verdict(earlier_ms: float) -> None:
    """The launch that replaces the longer run judges its own end, as only a `run` should."""

    def script(ms: float) -> None:
        cells = (model := rv.Model(rate_limit=60)).add_population("E", 4)
        with rv.Simulation(model, "store", overwrite=True, **QUIET) as simulation:
            simulation.run(100)
            cells.set(I_e=3000)
            simulation.advance(ms)

    script(earlier_ms)
    with require_no(RUNAWAY):
        script(130)
