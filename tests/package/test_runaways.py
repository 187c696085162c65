"""The call in which a script hears of a runaway does not depend on where commits end."""

import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

import ranvier as rv

from .test_edits import QUIET

WILD, CALM = 5000, 400


def cell_with(current: float) -> tuple[rv.Model, rv.Population]:
    model = rv.Model(rate_limit=100)
    return model, model.add_population("E", 1, params={"I_e": current})


BETWEEN_CALLS: dict[str, Callable[[rv.Simulation], object]] = {
    "nothing": lambda _: None,
    "a commit": lambda it: it.time and it.results,
    "a whole model": lambda it: it.model.set("name", f"at {it.time}"),
    "a whole model that differs": lambda it: it.model.set(
        "populations.E.params.t_ref", 2 + it.time % 100 / 50
    ),
    "another process": lambda it: it.time and it.results.save(f"copy-{id(it)}-{it.time}"),
}


@pytest.mark.parametrize("between", BETWEEN_CALLS)
def test_a_loop_hears_of_it_in_the_call_that_ends_the_stretch(between: str) -> None:
    def script() -> tuple[list[float], str]:
        (model, cell), heard = cell_with(WILD), list[float]()
        with rv.Simulation(model, "store", **QUIET) as simulation:
            while simulation.time < 1100:
                BETWEEN_CALLS[between](simulation) if simulation.time not in heard else None
                try:
                    simulation.advance(50)
                except rv.RunawayError:
                    assert not heard
                    heard.append(simulation.time)
                    cell.set(I_e=CALM)
        return heard, simulation.results.digest

    first = script()
    assert first[0] == [450]
    if between != "another process":
        assert script() == first


@pytest.mark.parametrize("step", ["run", "advance"])
def test_a_failed_call_has_committed_its_stretch_and_a_script_that_keeps_that_can_be_run_again(
    step: str,
) -> None:
    def script() -> str:
        model, cell = cell_with(WILD)
        with rv.Simulation(model, "store", keep_state_at=[200], **QUIET) as simulation:
            with pytest.raises(rv.RunawayError, match="ending at 500 ms"):
                getattr(simulation, step)(500)
            simulation.advance(500)
            cell.set(I_e=CALM)
            return simulation.run(600).digest

    assert script() == script()


@pytest.mark.parametrize("step", ["run", "advance"])
def test_a_call_whose_verdict_a_stop_has_hidden_fails_when_it_is_repeated(
    step: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    @contextlib.contextmanager
    def stopped_at_the_end(_: object) -> Iterator[None]:
        with contextlib.suppress(rv.RunawayError):
            yield
        raise rv.StoppedError("by a signal")

    def script(store: str, *, is_stopped: bool) -> str:
        model, cell = cell_with(WILD)
        with rv.Simulation(model, store, **QUIET) as simulation:
            simulation.advance(450)
            if is_stopped:
                with monkeypatch.context() as patch:
                    patch.setattr("ranvier._session.passing_on_stops", stopped_at_the_end)
                    with pytest.raises(rv.StoppedError):
                        getattr(simulation, step)(50)
            with pytest.raises(rv.RunawayError, match="ending at 500 ms"):
                getattr(simulation, step)(50)
            cell.set(I_e=CALM)
            return simulation.run(600).digest

    assert (
        script("store", is_stopped=True)
        == script("store", is_stopped=False)
        == script("other", is_stopped=False)
    )


def test_the_count_begins_anew_even_if_only_the_failed_call_has_passed_the_limit() -> None:
    """The cell has fired 49 of its 50 spikes before the last call, and fires two more even when calmed."""
    model, cell = cell_with(0)
    cue = model.add_spike_source("cue", [[*range(5, 250, 5), 460, 470]])
    model.connect(cue, cell, rv.AllToAll(), weight=12_000, delay=1)
    cell.set(tau_syn_ex=0.5)
    with rv.Simulation(model, **QUIET) as simulation:
        assert simulation.advance(450).of(cell).counts().tolist() == [49]
        with pytest.raises(rv.RunawayError):
            simulation.advance(50)
        cell.set(I_e=-1)
        assert simulation.advance(50).of(cell).counts().tolist() == [2]


def test_a_large_model_saves_for_no_stretch_and_still_fails_just_where_one_ends() -> None:
    """Its 1.2 million weights are silent, so it would be at the end of a call before a second has passed."""

    def script(committed: float) -> str:
        model, cell = cell_with(CALM)
        silent = model.add_population("S", 1100)
        model.connect(silent, silent, rv.rules.AllToAll(), weight=1, delay=1, synapse_model="stdp_synapse")
        with rv.Simulation(model, "store", **QUIET) as simulation:
            simulation.run(1000)
            cell.set(I_e=WILD)
            for _ in range(2):
                with pytest.raises(rv.RunawayError, match="ending at 1500 ms"):
                    simulation.run(2000)
                assert rv.open("store").committed == committed
            cell.set(I_e=CALM)
            return simulation.run(2000).digest

    assert script(committed=1500) == script(committed=3000)


def outcomes(store: str, calls: str, **options: Any) -> list[object]:
    """What each call gives on a cell that is `wild` or `calm`, and the time after it."""
    (model, cell), seen = cell_with(CALM), list[object]()
    with rv.Simulation(model, store, **QUIET | options) as s:
        for name, _, number in (it.partition(" ") for it in calls.split(", ")):
            if not number:
                cell.set(I_e={"wild": WILD, "calm": CALM - 3}[name])
                continue
            try:
                result = getattr(s, name)(float(number))
                seen.append((len(result if name == "advance" else result.spikes()), s.time))
            except rv.RunawayError:
                seen.append(("ran away", s.time))
    return seen


@pytest.mark.parametrize("overwrite", [False, True])
@pytest.mark.parametrize(
    ("calls", "failures"),
    [
        ("run 200, wild, run 200, calm, advance 200", [200]),
        ("run 500, wild, run 700, calm, advance 100, run 50", [500]),
        ("wild, run 300, run 300, calm, run 300", [0]),
        ("wild, run 700, run 700, run 500, calm, run 300", [0, 0]),
        ("wild, advance 500, advance 500, advance 10, run 10, calm, run 100", [0, 500, 500]),
        ("wild, advance 700, run 300, run 300, calm, advance 100", [0, 0]),
    ],
)
def test_a_script_that_answers_a_runaway_does_the_same_when_it_is_run_again(
    calls: str, failures: list[float], overwrite: bool
) -> None:
    first: list[Any] = outcomes("store", calls, overwrite=overwrite)
    assert [time for outcome, time in first if outcome == "ran away"] == failures
    runs = set(Path("store/headers").iterdir())
    assert outcomes("store", calls, overwrite=overwrite) == first
    assert set(Path("store/headers").iterdir()) == runs


@pytest.mark.parametrize("step", ["run", "advance"])
def test_steps_of_an_earlier_process_give_way_if_the_call_goes_on_to_run_away(step: str) -> None:
    outcomes("store", "run 100, wild, advance 200")
    calls = f"run 100, wild, {step} 900, calm, {step} 100"
    assert outcomes("store", calls) == outcomes("other", calls)


@pytest.mark.parametrize(("calm_ms", "fails"), [(0, True), (290, False)])
def test_the_end_of_a_run_is_judged_where_no_commit_ends(calm_ms: float, fails: bool) -> None:
    def model() -> rv.Model:
        model, cell = cell_with(0)
        model.stimulate(cell, rv.Current(WILD, start=calm_ms))
        return model

    with rv.Simulation(model(), "store", **QUIET) as simulation:
        simulation.advance(490)
    for store in "store", "empty":
        with pytest.raises(rv.RunawayError, match="ending at 300 ms") if fails else contextlib.nullcontext():
            rv.Simulation(model(), store, **QUIET).run(300)


def test_a_script_that_ended_just_after_its_calming_hears_of_the_runaway_again() -> None:
    calls = "wild, run 700, advance 100, calm, run 100"
    expected = outcomes("other", calls)
    model, cell = cell_with(WILD)
    with rv.Simulation(model, "store", **QUIET) as simulation:
        simulation.advance(100)
        cell.set(I_e=CALM - 3, t_ref=3)
        model.set("name", "whole")
        cell.get("V_m")
    assert list(rv.open("store").models()) == [0, 100]
    assert outcomes("store", calls) == expected


def test_a_change_without_steps_does_not_take_a_script_past_the_runaway_that_it_has_kept() -> None:
    model, cell = cell_with(WILD)
    with rv.Simulation(model, "store", **QUIET) as simulation:
        with pytest.raises(rv.RunawayError):
            simulation.advance(500)
        simulation.advance(500)
        cell.set(I_e=CALM)
        cell.get("V_m")
    calls = "wild, advance 500, advance 500, advance 10, calm, advance 10"
    assert outcomes("store", calls) == outcomes("other", calls)


def test_a_script_that_has_kept_the_steps_of_a_runaway_can_read_the_network() -> None:
    def script() -> list[float]:
        model, cell = cell_with(WILD)
        with rv.Simulation(model, "store", **QUIET) as simulation:
            with pytest.raises(rv.RunawayError):
                simulation.advance(500)
            simulation.advance(500)
            seen = cell.get("V_m").tolist()
            with pytest.raises(rv.RunawayError):
                simulation.advance(10)
            seen += cell.get("I_syn_ex").tolist()
            cell.set(I_e=CALM)
            return [*seen, len(simulation.advance(100))]

    assert script() == script()


def test_a_script_that_answers_by_raising_its_limit_hears_of_the_runaway_again() -> None:
    for _ in range(2):
        with rv.Simulation(model := cell_with(WILD)[0], "store", **QUIET) as simulation:
            with pytest.raises(rv.RunawayError, match="ending at 500 ms"):
                simulation.run(1000)
            model.set("rate_limit", 1000)
            assert simulation.run(2000).committed == 2000


def trying(store: str, step: str, currents: list[float], *, keeps: bool, **options: Any) -> tuple[float, str]:
    """Each of the `currents` runs away. It may keep the steps of the last, and then calms the network."""
    model, cell = cell_with(CALM)
    with rv.Simulation(model, store, **QUIET | options) as simulation:
        if options.get("window"):
            simulation.run(options["window"])
        for current in currents:
            cell.set(I_e=current)
            with pytest.raises(rv.RunawayError):
                getattr(simulation, step)(500)
        if keeps:
            getattr(simulation, step)(500)
        cell.set(I_e=CALM)
        results = simulation.run(100)
    return results.committed, results.digest


@pytest.mark.parametrize("options", [{}, {"window": 500}], ids=["at the start", "later"])
@pytest.mark.parametrize("step", ["run", "advance"])
def test_the_steps_of_a_runaway_that_only_a_retired_run_has_can_be_kept(step: str, options: Any) -> None:
    kept = trying("calm", step, [WILD], keeps=True, **options)
    for _ in range(2):
        assert trying("store", step, [WILD, 2 * WILD, WILD], keeps=True, **options) == kept
    taken_back = trying("edited", step, [WILD], keeps=False, **options)
    with pytest.raises(rv.DifferentRunError):
        trying("edited", step, [WILD], keeps=True, **options)
    assert rv.open("edited").digest == taken_back[1]
    assert trying("edited", step, [WILD], keeps=True, overwrite=True, **options) == kept
