"""The call in which a script hears of a runaway does not depend on where commits end."""

import contextlib
from collections.abc import Callable, Iterator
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


@pytest.mark.parametrize("records", [True, False])
@pytest.mark.parametrize("earlier_window", [None, 100, 300])
@pytest.mark.parametrize(("given_at", "fails"), [(200, True), (350, False)])
def test_a_limit_judges_the_time_from_the_launch_that_gave_it(
    given_at: float, fails: bool, earlier_window: float | None, records: bool
) -> None:
    model = rv.Model()
    model.add_population("E", 3, currents=rv.Current(900, start=200, stop=300), record={"spikes": records})
    options: dict[str, Any] = {"window": earlier_window} if earlier_window else {}
    rv.run(model, "store", given_at, **QUIET | options)
    for _ in range(2):
        with pytest.raises(rv.RunawayError) if fails else contextlib.nullcontext():
            rv.run(model.copy().set("rate_limit", 20), "store", 400, window=200, **QUIET)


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
