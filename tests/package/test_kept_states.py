"""States that a run keeps at chosen times, and the forks, replays and repairs that begin there."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest

import ranvier as rv

from .test_replay import network

QUIET: dict[str, Any] = {"threads": 1, "progress": False}


def model() -> rv.Model:
    return network(is_recorded=True)


def state_files(store: str, step: int | None = None) -> list[Path]:
    return sorted(Path(store, "state").glob("*/*.part" if step is None else f"*/*-{step:010}-*.part"))


def test_status_and_plan_say_what_the_states_take_and_the_store_holds_no_others(
    capsys: pytest.CaptureFixture[str],
) -> None:
    keep: dict[str, Any] = {"keep_state_every": 40, "keep_state_at": np.array([55.5, 0, 12, 500])}
    rv.run(model(), "run", 80, window=7, ranks=3, **keep, **QUIET)
    status = rv.run(model(), "run", 120, **keep, **QUIET).status()
    assert status["kept_states_ms"] == [12, 40, 55.5, 80, 120]
    assert status["kept_states_bytes"] == sum(file.stat().st_size for file in state_files("run"))
    plan = rv.plan(model(), 120, **keep)
    assert plan["kept_states"] == 5
    assert plan["kept_states_mib"] * 2**20 == pytest.approx(status["kept_states_bytes"], rel=0.5)

    rv.run(model(), "run", 170, **QUIET)
    assert not capsys.readouterr().err
    run = rv.run(model(), "run", 210, **keep, **QUIET)
    assert "has not kept the state at 160 ms, so" in capsys.readouterr().err
    assert run.status()["kept_states_ms"] == [12, 40, 55.5, 80, 120, 200]
    run.verify()


def test_a_fork_copies_a_kept_state_or_computes_from_the_nearest(capsys: pytest.CaptureFixture[str]) -> None:
    parent = rv.run(model(), "parent", 150, keep_state_every=40, ranks=2, **QUIET)
    forks = [rv.run(model(), "copied", 150, start_from=parent.at(80), **QUIET)]
    assert not capsys.readouterr().err
    forks.append(rv.run(model(), "computed", 150, start_from=parent.at(93), **QUIET))
    assert "computes it again from 80 ms" in capsys.readouterr().err
    for fork in forks:
        np.testing.assert_array_equal(fork.voltages().values, parent.voltages(start=fork.start).values)
        np.testing.assert_array_equal(fork.weights().weight, parent.weights().weight)
        assert fork.status()["kept_states_ms"] == []
    assert rv.run(model(), "copied", 160, start_from="parent@80", **QUIET).start == 80
    shorter = rv.run(model(), "shorter", 80, **QUIET)
    np.testing.assert_array_equal(parent.at(80).weights().weight, shorter.weights().weight)


def test_a_replay_needs_no_spikes_from_before_the_nearest_state() -> None:
    made = model()
    made.set("populations.I.record.spikes", False)
    with rv.Simulation(made, keep_state_at=60, **QUIET) as simulation:
        simulation.run(60)
        made.set("populations.I.record.spikes", True)
        run = simulation.run(40)
    cell = run.populations["E"][3:4]
    np.testing.assert_array_equal(run.replay(cell, start=60).values, run.voltages(cell, start=60).values)
    with pytest.raises(rv.UsageError, match="not all recorded before 60 ms"):
        run.replay(cell, start=59.9)


def test_damaged_states_are_found_refused_and_repaired() -> None:
    run = rv.run(model(), "run", 150, keep_state_every=25, ranks=2, **QUIET)
    cell = run.populations["E"][3:4]
    for step in 500, 750, 1250:
        state_files("run", step)[0].unlink()
    with pytest.raises(rv.DamagedStoreError, match=r"0000000500.*0000000750.*0000001250"):
        run.verify()
    with pytest.raises(rv.DamagedStoreError, match="0000000750"):
        run.replay(cell, start=80)
    with pytest.raises(rv.RanvierError, match="0000000750"):
        rv.run(model(), "fork", 150, start_from="run@75", **QUIET)

    run.verify(repair=True)
    run.verify()
    assert len(state_files("run", 750)) == 1
    for start in 50, 80, 125:
        np.testing.assert_array_equal(run.replay(cell, start=start).values, run.voltages(cell, start).values)
    fork = rv.run(model(), "fork", 150, start_from="run@75", **QUIET)
    np.testing.assert_array_equal(fork.weights().weight, run.weights().weight)


def test_a_retired_run_keeps_its_states() -> None:
    first = rv.run(model(), "run", 60, keep_state_every=25, **QUIET)
    cell, voltages = first.populations["E"][3:4], first.voltages(first.populations["E"][3:4], 30).values
    for seed in 2, 3, 4:
        latest = rv.run(model(), "run", 1, seed=seed, overwrite=True, **QUIET)
    assert state_files("run", 250)
    rv.restore("run", latest.status()["retired"][-1]["run"])
    np.testing.assert_array_equal(rv.open("run").replay(cell, start=30).values, voltages)


def test_a_script_with_an_edited_stage_keeps_the_states_before_it() -> None:
    for current in 380, 390:
        with rv.Simulation(
            made := model(), "run", keep_state_every=20, overwrite=True, **QUIET
        ) as simulation:
            simulation.run(50)
            made.populations["E"].set(I_e=current)
            run = simulation.run(20)
        assert run.status()["kept_states_ms"] == [20, 40, 60]
        run.verify()


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"keep_state_at": [5, 2.55]}, "2.55 ms is not a whole number of steps.*2.5 or 2.6"),
        ({"keep_state_at": [-1]}, "0 or greater"),
        ({"keep_state_every": 0}, "greater than 0"),
        ({"keep_state_every": 1e-9}, "at least one step"),
    ],
)
def test_a_time_that_cannot_be_kept_is_refused(options: dict[str, Any], message: str) -> None:
    with pytest.raises(rv.RanvierError, match=message):
        rv.run(model(), "run", 10, **options, **QUIET)
    assert not Path("run").exists()


def loop(store: str, *, asks: bool, **options: Any) -> tuple[rv.Run, list[list[float]]]:
    """Edit all that a state does not hold by itself: rates with a past, spikes for later, and lists."""
    made, answers = rv.Model(), []
    cells = made.add_population("E", 30, "iaf_psc_alpha", {"I_e": 370})
    dead = made.add_population("dead", 40, "refractory_source", {"rate": 30, "dead_time": 12})
    given = made.add_population("given", 2, "spike_source", {"times": [[], []]})
    made.connect(dead, cells, rv.FixedIndegree(20), weight=30, delay=2, synapse_model="stdp_nn_symm_synapse")
    made.connect(given, cells, rv.AllToAll(), weight=np.full((30, 2), 50.0), delay=7)
    cells.record("V_m")
    with rv.Simulation(made, store, **options, **QUIET) as simulation:
        for turn in range(12):
            if asks:
                answers.append([*cells.get("V_m"), *simulation.weights(dead, cells).weight])
            simulation.fire(given, times=5 * turn + 8)
            simulation.scale_weights(1.2, [dead, given][turn % 2], cells)
            cells[:3].set(V_m=-58, I_e=370 + turn)
            if turn % 3 == 0:
                dead.set(rate=20 + 4 * turn)
            simulation.advance(5)
    return simulation.results, answers


def test_a_closed_loop_gives_the_same_from_its_kept_states() -> None:
    plain, live_answers = loop("plain", asks=True)
    loop("kept", asks=False, keep_state_every=7.5)
    run, computed_answers = loop("kept", asks=True, keep_state_every=7.5)
    assert computed_answers == live_answers
    for time in 15, 16, 22.5, 31, 45, 49:
        np.testing.assert_array_equal(run.replay("E", start=time).values, plain.voltages(start=time).values)
        ours, theirs = (
            rv.run(it.at(time), duration=70, start_from=it.at(time), **QUIET) for it in (run, plain)
        )
        assert ours.digest == theirs.digest
        np.testing.assert_array_equal(ours.voltages().values, theirs.voltages().values)
