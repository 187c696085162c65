"""A verdict of the rate limit follows from the spikes and from the options of whoever asks."""

import json
import random
from collections.abc import Callable
from contextlib import redirect_stderr
from io import StringIO
from pathlib import Path
from typing import Any

import pytest

import ranvier as rv

from .test_edits import QUIET

RECORDED = {"all": True, "none": False}


def verdict(call: Callable[[], object]) -> str:
    """The message of the runaway, if there is one."""
    try:
        call()
    except rv.RunawayError as error:
        return str(error)
    return ""


def bursting(start: float, stop: float, recorded: str = "all", **options: Any) -> rv.Model:
    """Its cells fire at 135 Hz in that time."""
    model, current = rv.Model(**options), rv.Current(900, start=start, stop=stop)
    model.add_population("E", 3, currents=current, record={"spikes": RECORDED[recorded]})
    return model


def launched(model: rv.Model, store: str, duration: float, **options: Any) -> tuple[str, bool]:
    """The verdict of a launch, and whether it has computed any steps again for that."""
    with redirect_stderr(StringIO()) as printed:
        said = verdict(lambda: rv.run(model, store, duration, **QUIET | options))
    return said, "computes it again" in printed.getvalue()


@pytest.mark.parametrize("recorded", RECORDED)
@pytest.mark.parametrize("earlier_window", [None, 100, 300])
@pytest.mark.parametrize(("start", "stop", "fails"), [(200, 300, True), (100, 210, False), (180, 240, True)])
def test_a_new_limit_judges_the_whole_stretch_in_which_it_is_given(
    start: float, stop: float, fails: bool, earlier_window: float | None, recorded: str
) -> None:
    """The stretch is that from 200 to 400 ms, in which four spikes are allowed."""
    launched(bursting(start, stop, recorded), "store", 350, window=earlier_window)
    for _ in range(2):
        said, has_computed = launched(
            bursting(start, stop, recorded, rate_limit=20), "store", 600, window=200
        )
        assert bool(said) == fails
        assert not has_computed or (recorded == "none" and earlier_window != 100)
    assert rv.open("store").committed == (350 if fails else 600)


@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize(("earlier", "fails"), [(100, False), (210, True)])
def test_earlier_spikes_are_counted_again_once_later_ones_leave_the_verdict_open(
    earlier: float, fails: bool, machines: int
) -> None:
    """Each burst has three spikes, so only both together pass the limit."""

    def model(**options: Any) -> rv.Model:
        model = bursting(earlier, earlier + 25, "none", **options)
        model.stimulate("E", rv.Current(900, start=360, stop=385))
        return model

    rv.run(model(), "store", 350, **QUIET, window=1000)
    launcher = ["sh", "-c", '"$@" & "$@"; code=$?; wait; exit $code', "launcher"]
    options: dict[str, Any] = {"launcher": launcher, "machines": 2, "address": "127.0.0.1"}
    said, has_computed = launched(
        model(rate_limit=20), "store", 600, window=200, **options if machines > 1 else {}
    )
    assert has_computed
    assert "30.0 Hz over the 200 ms ending at 400 ms" in said if fails else not said
    run = rv.open("store")
    assert run.committed == (400 if fails else 600)
    assert run.digest == rv.run(model(), "undisturbed", run.committed, **QUIET).digest


@pytest.mark.parametrize(("start", "fails"), [(4800, False), (5050, True)])
def test_a_limit_that_is_added_without_a_window_needs_only_the_log(start: float, fails: bool) -> None:
    rv.run(bursting(start, start + 150, "none"), "store", 5300, **QUIET)
    said, has_computed = launched(bursting(start, start + 150, "none", rate_limit=20), "store", 6000)
    assert (bool(said), has_computed) == (fails, False)


def test_a_run_without_a_limit_counts_only_its_last_two_stretches() -> None:
    rv.run(bursting(0, 5000), "store", 5000, **QUIET)
    texts = [it.read_text() for it in Path("store/log").rglob("*") if it.is_file()]
    starts = [it.partition('"stretches":')[2].lstrip() for it in texts]
    counted = [json.JSONDecoder().raw_decode(it)[0]["counts"] for it in starts if it]
    assert max(map(len, counted)) in (1, 2)


@pytest.mark.parametrize("recorded", RECORDED)
@pytest.mark.parametrize("overwrite", [False, True])
@pytest.mark.parametrize("step", ["run", "advance"])
def test_a_script_is_judged_by_its_own_window(step: str, overwrite: bool, recorded: str) -> None:
    def script(store: str, window: float) -> str:
        model = bursting(100, 200, recorded, rate_limit=50)
        with rv.Simulation(model, store, overwrite=overwrite, window=window, **QUIET) as simulation:
            return verdict(lambda: getattr(simulation, step)(500))

    assert "ending at 200 ms" in (short := script("short first", 100))
    assert script("short first", 500) == script("long first", 500) == ""
    assert script("short first", 100) == script("long first", 100) == short


@pytest.mark.parametrize("hears_at_first", [False, True])
def test_the_count_begins_anew_where_the_script_itself_calms_its_network(hears_at_first: bool) -> None:
    """Both scripts have the same steps, but only one has heard of a runaway before its change."""

    def script(hears: bool) -> str:
        cell = (model := rv.Model(rate_limit=100)).add_population("E", 1, params={"I_e": 5000})
        with rv.Simulation(model, "store", overwrite=True, **QUIET) as simulation:
            if hears:
                assert verdict(lambda: simulation.run(300))
            simulation.run(300) if hears else simulation.advance(300)
            cell.set(I_e=0)
            return verdict(lambda: simulation.advance(300))

    for hears in hears_at_first, not hears_at_first, hears_at_first:
        assert bool(script(hears)) != hears


@pytest.mark.parametrize("seed", range(8))
def test_scripts_with_any_rules_get_from_one_store_what_each_gets_from_its_own(seed: int) -> None:
    """They give the same currents at the same times, but differ in their limits, windows and calls."""
    draw = random.Random(seed)
    currents, recorded = [draw.choice([0, 450, 900, 5000]) for _ in range(6)], draw.random() < 0.5

    def script(store: str, limit: float | None, window: float | None, steps: list[str]) -> list[object]:
        model, seen = rv.Model(rate_limit=limit), list[object]()
        cell = model.add_population("E", 2, record={"spikes": recorded})
        options: dict[str, Any] = QUIET | {"window": window, "overwrite": True}
        with rv.Simulation(model, store, **options) as simulation:
            for current, step in zip(currents, steps, strict=True):
                cell.set(I_e=current)
                for _ in range(2):
                    if not (said := verdict(lambda step=step: getattr(simulation, step)(170))):  # type: ignore[misc]
                        break
                    seen.append((said, simulation.time))
                seen.append(simulation.time)
        return seen

    for index in range(4):
        rules = draw.choice([None, 60, 120, 250]), draw.choice([None, 85, 170, 340, 1000])
        steps = [draw.choice(["run", "advance"]) for _ in currents]
        assert script("shared", *rules, steps) == script(f"own-{index}", *rules, steps)


@pytest.mark.parametrize("answer", [None, "run", "advance"])
@pytest.mark.parametrize("current_end", [100, 200], ids=["at the call", "within the call"])
def test_a_script_hears_of_a_runaway_in_a_run_that_its_launch_would_restore(
    current_end: float, answer: str | None
) -> None:
    """The burst is in the second stretch of the second call, long before the retired run ends."""

    def script(store: str, limit: float) -> list[object]:
        model = bursting(210, 290, rate_limit=limit)
        with rv.Simulation(model, store, overwrite=True, window=100, **QUIET) as simulation:
            simulation.run(100)
            seen: list[object] = [verdict(lambda: simulation.run(400)), simulation.time]
            if seen[0] and answer:
                getattr(simulation, answer)(200)
            model.set("rate_limit", 1000)
            simulation.run(100)
        return [*seen, simulation.time, simulation.results.digest]

    assert script("used", 500)[:2] == ["", 500]
    rv.run(bursting(0, 1), "used", 10, overwrite=True, **QUIET)
    # Unlike `run`, `advance` does not bring the long run back.
    model = bursting(210, 290, rate_limit=500)
    with rv.Simulation(model, "used", overwrite=True, window=100, **QUIET) as simulation:
        simulation.advance(100)
    rv.run(model, "used", current_end, window=100, **QUIET)
    assert rv.open("used").committed == current_end
    expected = script("new", 60)
    assert "ending at 300 ms" in str(expected[0])
    assert script("used", 60) == expected
