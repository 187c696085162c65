"""A simulation that is changed between its runs."""

import json
import pickle
import shutil
import subprocess
import sysconfig
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from pyarrow import parquet

import ranvier as rv


def pair() -> rv.Model:
    """A source that fires at 1 ms, and three neurons without a leak that get its spike at 6 ms."""
    model = rv.Model()
    source = model.add_spike_source("source", [[1.0]])
    cells = model.add_population("cells", 3, "iaf_psc_delta", {"tau_m": 1e12}, record=["V_m"])
    model.connect(source, cells, rv.AllToAll(), weight=1, delay=5)
    return model


def voltages_at(run: rv.Run, time: float) -> list[float]:
    return [round(it, 6) for it in run.voltages(start=time - 0.1, stop=time).values.tolist()]


def test_a_variable_is_set_at_the_time_reached_and_parameters_leave_it_alone() -> None:
    simulation = rv.Simulation(model := pair(), progress=False)
    cells = model.populations["cells"]
    simulation.run(2)
    cells[[2, 0]].set(V_m=["-0.06*volt", "-65*mV"])
    cells.set(E_L=-20)
    run = simulation.run(2)
    assert (voltages_at(run, 2), voltages_at(run, 4)) == ([-70] * 3, [-65, -70, -60])
    assert [it.populations["cells"].get("E_L")[0] for it in run.models().values()] == [-70, -20]
    assert cells.get("V_m").round(6).tolist() == [-65, -70, -60]


def test_a_stage_between_two_steps_is_refused_since_its_rounding_would_add_up() -> None:
    with pytest.raises(rv.UsageError, match=r"0\.25 ms is not a whole number of steps"):
        rv.Simulation(pair(), progress=False).run(0.25)


def test_a_spike_in_flight_has_the_weight_that_holds_when_it_arrives() -> None:
    simulation = rv.Simulation(model := pair(), progress=False)
    simulation.run(2)
    model.set("projections.0.weight", 2)
    simulation.run(2)
    # The rule becomes a list of the same synapses.
    model.set(
        {"projections.0.rule": rv.FromArrays([0, 0, 0], [2, 1, 0], [5, 4, 3]), "projections.0.weight": None}
    )
    run = simulation.run(4)
    assert (voltages_at(run, 5.9), voltages_at(run, 6), voltages_at(run, 8)) == (
        [-70] * 3,
        *[[-67, -66, -65]] * 2,
    )
    run.verify()

    model.set("projections.0.rule", rv.FromArrays([0, 0, 0], [1, 1, 0], [5, 4, 3]))
    with pytest.raises(rv.DifferentRunError, match="joins other neurons"):
        simulation.run(1)


def test_the_same_script_resumes_and_another_is_refused(model: rv.Model) -> None:
    def script(out: str, stages: int, current: float = 30) -> rv.Run:
        simulation = rv.Simulation(model.copy(), out, threads=1, progress=False)
        for stage in range(stages):
            simulation.model.set("populations.*.params.I_e", current * stage)
            simulation.run(20)
        return simulation.results

    script("store", 2)
    resumed = script("store", 3)
    assert resumed.digest == script("whole", 3).digest != rv.run(model, 60, progress=False).digest
    assert list(resumed.models()) == [0, 20, 40]
    with pytest.raises(rv.DifferentRunError, match="I_e is 30, not 31"):
        script("store", 3, current=31)


def test_stages_without_a_change_are_one_run(model: rv.Model, finished: rv.Run) -> None:
    simulation = rv.Simulation(model, threads=1, progress=False)
    runs = [simulation.run(duration) for duration in (0.1, 66.6, 133.3)]
    assert (runs[-1].digest, list(runs[-1].models())) == (finished.digest, [0])


def test_a_new_run_starts_from_another_with_its_own_parameter_changed() -> None:
    ramp = rv.NeuronModel("ramp", equations="dv/dt = slope : mV", params={"slope": 1})
    model = rv.Model()
    cells = model.add_population("cells", 1, ramp, record=["v"])
    warm = rv.run(model, 5, progress=False)
    simulation = rv.Simulation(model, start_from=warm, progress=False)
    cells.set(slope=-2)
    simulation.run(1)
    cells.set(v=100)
    np.testing.assert_allclose(simulation.run(1).voltages().values[[9, 19]], [3, 98])


def test_starting_again_forgets_the_variables_that_were_set_on_the_way() -> None:
    model = pair().set("populations.cells.assignments", [{"time": 1, "variable": "V_m", "value": -75}])
    cells = model.populations["cells"]
    for _ in range(2):
        simulation = rv.Simulation(model, progress=False)
        assert voltages_at(simulation.run(3), 3) == [-75] * 3
        simulation.run(1)
        cells[0].set(V_m=-60)
        assert voltages_at(simulation.run(1), 5) == [-60, -75, -75]
    assert voltages_at(rv.Simulation(model.copy(), progress=False).run(5), 5) == [-75] * 3

    cells[[2, 1]].set(V_m=[-80, -90])
    [row] = rv.sweep(model, "swept", 5, seeds=[1], cores=1, progress=False)
    for run in (
        rv.open(row["store"]),
        rv.run(model, 5, progress=False),
        rv.Simulation(model, progress=False).run(5),
    ):
        assert (voltages_at(run, 0.5), voltages_at(run, 5)) == ([-70, -90, -80], [-75] * 3)


def under_way(model: rv.Model, **options: Any) -> rv.Simulation:
    simulation = rv.Simulation(model, progress=False, **options)
    simulation.run(2)
    return simulation


@pytest.mark.parametrize("order", ["make set", "set make", "set make run", "make set make"])
def test_a_new_simulation_of_a_model_ends_the_old_and_gets_the_variables(order: str) -> None:
    model, cells = at_rest()
    older = newer = under_way(model)
    for action in order.split():
        if action == "make":
            newer = rv.Simulation(model, progress=False)
        elif action == "set":
            cells.set(V_m=-80)
        else:
            newer.run(1)
    with pytest.raises(rv.UsageError, match="ended at 2 ms, when its model was given to another"):
        older.run(1)
    assert voltages_at(older.results, 2) == [-70, -70]
    assert voltages_at(newer.run(1), 1) == [-80, -80]


def test_a_simulation_ends_when_another_takes_its_model_over() -> None:
    first, second = (under_way(at_rest()[0]) for _ in range(2))
    second.model = first.model
    with pytest.raises(rv.UsageError, match="given to another"):
        first.run(1)


def test_a_simulation_sets_variables_in_a_model_that_it_is_given_later() -> None:
    model, _ = at_rest()
    simulation = under_way(model)
    simulation.model = model.copy()
    simulation.model.populations["cells"].set(V_m=-80)
    assert voltages_at(simulation.run(1), 3) == [-80, -80]

    simulation.model.populations["cells"].set(V_m=-75)
    simulation.model = simulation.model.copy()
    assert voltages_at(simulation.run(1), 4) == [-75, -75]

    other = simulation.model.copy()
    other.populations["cells"].set(V_m=-70)
    simulation.model = other
    assert voltages_at(simulation.run(1), 5) == [-70, -70]


def test_simulations_that_take_turns_with_a_model_keep_their_own_variables() -> None:
    model, cells = at_rest()
    trunk = under_way(model.copy())
    for voltage in (-80, -75):
        fork = rv.Simulation(model, start_from=trunk.results, progress=False)
        cells.set(V_m=voltage)
        assert voltages_at(fork.run(1), 3) == [voltage] * 2
    assert voltages_at(trunk.run(2), 4) == [-70, -70]
    for voltage in (-80, -75):
        trial = rv.Simulation(model, progress=False)
        cells.set(V_m=voltage)
        trial.run(2)
        cells.set(V_m=voltage - 10)
        assert voltages_at(trial.run(1), 3) == [voltage - 10] * 2


def test_initial_values_that_a_saved_state_replaces_are_warned_of(capsys: pytest.CaptureFixture[str]) -> None:
    warm = rv.run(model := pair(), duration=2, progress=False)
    rv.run(model, duration=3, start_from=warm, progress=False)
    assert capsys.readouterr().err == ""
    model.populations["cells"].set(V_m=-60)
    rv.run(model, duration=3, start_from=warm, progress=False)
    assert "initial.V_m is -60, not -70, but that has no effect" in capsys.readouterr().err


def test_an_assignment_is_not_added_at_a_time_that_is_past(capsys: pytest.CaptureFixture[str]) -> None:
    def kicked(*times: float) -> rv.Model:
        kicks = [{"time": it, "variable": "V_m", "value": -60 - it} for it in times]
        return model.set("populations.cells.assignments", kicks)

    model = pair()
    simulation = rv.Simulation(kicked(1), progress=False)
    warm = simulation.run(3)
    rv.run(kicked(1, 2.9), duration=4, start_from=warm, progress=False)
    assert "sets V_m at 2.9 ms" in capsys.readouterr().err
    with pytest.raises(rv.DifferentRunError, match=r"cells\.assignments sets V_m at 2\.9 ms.* 3 ms or later"):
        simulation.run(1)
    kicked(1, 3)
    assert voltages_at(simulation.run(1), 4) == [-63] * 3


def learning() -> rv.Model:
    model = rv.Model()
    inputs = model.add_poisson_source("inputs", 10, rate=100)
    cells = model.add_population("cells", 2, "iaf_psc_exp", {"I_e": 600})
    model.connect(inputs, cells, rv.AllToAll(), weight=50, delay=1, synapse_model="stdp_synapse")
    return model


def test_a_stage_that_the_store_has_passed_does_not_give_a_later_state() -> None:
    first = rv.Simulation(learning(), "store", progress=False)
    at_50 = first.run(50).weights().weight
    at_100 = first.run(50).weights().weight
    assert not np.array_equal(at_50, at_100)

    again = rv.Simulation(learning(), "store", progress=False)
    stage = again.run(50)
    for same in stage, pickle.loads(pickle.dumps(stage)), stage.save("copy"):
        np.testing.assert_array_equal(same.weights().weight, at_50)
    stage.export_weights("weights.parquet")
    assert sorted(parquet.read_table("weights.parquet")["weight"].to_pylist()) == sorted(at_50)
    np.testing.assert_array_equal(rv.run(learning(), 100, start_from=stage).weights().weight, at_100)
    np.testing.assert_array_equal(again.run(50).weights().weight, at_100)
    assert again.run(50).committed == 150


def test_a_script_that_starts_another_run_from_an_early_stage_resumes() -> None:
    def script() -> tuple[float, str]:
        trunk = rv.Simulation(learning(), "trunk", progress=False)
        branch = rv.Simulation(learning(), "branch", start_from=trunk.run(20), progress=False)
        branch.run(10)
        trunk.run(20)
        return branch.time, branch.results.digest

    assert script() == script()


def test_a_stage_gives_the_same_results_when_its_store_has_gone_further() -> None:
    def results(stage: rv.Run) -> list[object]:
        stage.export("spikes.parquet")
        return [
            stage.spikes().times.tolist(),
            stage.spikes(stop=1000).times.tolist(),
            [it.times.tolist() for it in stage.follow()],
            stage.rates().hz.tolist(),
            stage.digest,
            stage.model.to_dict(),
            list(stage.models()),
            stage.windows()[-1].stop,
            [it.stop for it in stage.epochs()],
            parquet.read_table("spikes.parquet").num_rows,
        ]

    first = rv.Simulation(learning(), "store", progress=False)
    expected = results(first.run(50))
    first.model.populations["cells"].set(I_e=700)
    first.run(50)
    assert results(rv.Simulation(learning(), "store", progress=False).run(50)) == expected


def test_a_spike_is_not_added_at_a_time_that_is_over() -> None:
    simulation = rv.Simulation(model := pair(), progress=False)
    simulation.run(3)
    for time_ms in 3, 2.95, 2:
        model.populations["source"].set(times=[[1, time_ms, 4]])
        with pytest.raises(rv.DifferentRunError, match=r"new spike at [23] ms.* 3\.1 ms or later"):
            simulation.run(2)
    model.populations["source"].set(times=[[3.1]])
    simulation.run(2)
    # The first spike was fired, by an earlier model.
    model.populations["source"].set(times=[[1, 3.1, 6]])
    assert simulation.run(2).spikes("source").times.tolist() == [1, 3.1, 6]


def refractory(rate: object, dead_time: object = 10) -> rv.Model:
    params = {"rate": rate, "dead_time": dead_time}
    source = {"name": "source", "size": 50_000, "model": "refractory_source", "params": params}
    return rv.Model.from_dict({"populations": [{"name": "cell", "size": 1, "model": "iaf_psc_exp"}, source]})


def through_stages(stages: list[tuple[rv.Model, int]], *, forks: bool) -> rv.Run:
    run = rv.run(*stages[0], threads=1, progress=False)
    for model, until in stages[1:]:
        if forks:
            run = rv.run(model, until, start_from=run, ranks=2, threads=1, progress=False)
        else:
            run = rv.run(model, run.store, until, change_at=run.committed, ranks=2, threads=1, progress=False)
    return run


@pytest.mark.parametrize("forks", [False, True])
def test_a_refractory_source_fires_after_changes_as_with_one_schedule(forks: bool) -> None:
    drawn, dead_time = {"uniform": {"min": 20, "max": 60}}, {"uniform": {"min": 5, "max": 10}}
    rates, times = [90, 0, drawn, 48, 80], [0, 15, 17, 18, 20, 35]
    stages = [(refractory(rate, dead_time), until) for rate, until in zip(rates, times[1:], strict=True)]
    changed = through_stages(stages, forks=forks).spikes(start=20)
    scheduled = refractory({"times": times[:-1], "values": rates}, dead_time)
    expected = rv.run(scheduled, 35, threads=1, progress=False).spikes(start=20)
    assert np.array_equal(changed.neurons, expected.neurons)
    assert np.array_equal(changed.times, expected.times)


@pytest.mark.parametrize("forks", [False, True])
def test_a_refractory_source_keeps_its_rate_while_a_longer_dead_time_runs_out(forks: bool) -> None:
    stages = [
        (refractory(40, 20), 30),
        (refractory(10, 0.5), 33),
        (refractory(20, 0.5), 36),
        (refractory(80, 1), 56),
    ]
    run = through_stages(stages, forks=forks)
    # There are 8,000 spikes in a bin.
    assert run.rates("source", start=36, bin=2).hz[0] == pytest.approx(80, rel=0.04)

    digest = run.spikes().times.tobytes(), run.spikes().neurons.tobytes()
    for part in Path(run.store, "spikes").rglob("*.part"):
        part.unlink()
    with pytest.raises(rv.DamagedStoreError):
        run.verify()
    run.verify(repair=True)
    assert (run.spikes().times.tobytes(), run.spikes().neurons.tobytes()) == digest


def test_a_refractory_source_is_not_changed_where_too_few_of_its_neurons_are_alive() -> None:
    with pytest.raises(rv.RanvierError, match="still in their earlier dead_time"):
        through_stages([(refractory(90), 20), (refractory(500, 1), 30)], forks=False)


def test_the_nmda_conductance_follows_its_source_down_after_a_change() -> None:
    model = rv.Model()
    source = model.add_population("source", 1, "iaf_bw_2001", {"tau_rise_NMDA": 20})
    target = model.add_population("target", 1, "iaf_bw_2001", record=["s_NMDA"])
    drive = model.add_spike_source("drive", [list(range(10, 200, 10))])
    model.connect(drive, source, rv.AllToAll(), weight=100, delay=1, receptor="AMPA")
    model.connect(source, target, rv.AllToAll(), weight=10, delay=1, receptor="NMDA")
    simulation = rv.Simulation(model, ranks=2, progress=False)
    simulation.run(99)
    source.set(tau_rise_NMDA=2)
    assert simulation.run(14).samples("s_NMDA").values[-1] == pytest.approx(10.6232, abs=1e-3)  # NEST 3.10's


def test_held_input_keeps_the_tau_m_of_its_arrival_as_in_nest() -> None:
    model = rv.Model()
    params = {"refractory_input": True, "t_ref": 10}
    cell = model.add_population("cell", 1, "iaf_psc_delta", params, V_m=0, record=["V_m"])
    model.connect(model.add_spike_source("source", [[1.0]]), cell, rv.AllToAll(), weight=5, delay=1)
    simulation = rv.Simulation(model, progress=False)
    simulation.run(5)
    cell.set(tau_m=2)
    assert voltages_at(simulation.run(6), 10.2) == [-67.797842]


def at_rest() -> tuple[rv.Model, rv.Population]:
    """Two neurons without a leak."""
    model = rv.Model()
    return model, model.add_population("cells", 2, params={"tau_m": 1e12}, record=["V_m"])


def test_a_variable_that_a_simulation_has_set_is_no_part_of_the_model() -> None:
    model, cells = at_rest()
    written, simulation = model.to_dict(), rv.Simulation(model, progress=False)
    simulation.run(2)
    cells.set(V_m=-80)
    simulation.run(1)
    assert list(simulation.run(1).models()) == [0, 2]
    model.save("model.json")
    assert model.to_dict() == rv.Model.load("model.json").to_dict() == written
    assert simulation.results.model.to_dict() == rv.open(simulation.results.store).model.to_dict() == written

    [row] = rv.sweep(lambda _: model.copy(), "swept", 4, vary={"_": [0]}, cores=1, progress=False)
    fork = rv.run(model, 4, start_from=rv.run(model, 1, progress=False), progress=False)
    assert voltages_at(rv.open(row["store"]), 4) == voltages_at(fork, 4) == [-70, -70]


def test_a_store_as_the_model_gives_a_variable_that_was_set_only_to_its_own_run() -> None:
    model, cells = at_rest()
    model.set("populations.cells.assignments", [{"time": 3, "variable": "V_m", "value": -60, "neurons": [1]}])
    simulation = rv.Simulation(model, "store", progress=False)
    simulation.run(2)
    cells.set(V_m=-80)
    simulation.run(1)
    cells.set(I_e=1e-12)
    simulation.run(1)
    assert voltages_at(rv.run("store", "store", 5, progress=False), 5) == [-80, -60]
    [row] = rv.sweep("store", "swept", 5, cores=1, progress=False)
    for run in (
        rv.open(row["store"]),
        rv.run("store", "other", 5, progress=False),
    ):
        assert voltages_at(run, 5) == [-70, -60]
    assert voltages_at(rv.run("store", "store", 5, overwrite=True, progress=False), 5) == [-80, -60]


def test_a_variable_that_is_set_in_a_branch_stays_out_of_the_trunk() -> None:
    model, cells = at_rest()
    trunk = rv.Simulation(model.copy(), progress=False)
    branch = rv.Simulation(model, start_from=trunk.run(1), progress=False)
    branch.run(1)
    cells.set(V_m=-80)
    assert (voltages_at(branch.run(1), 3), voltages_at(trunk.run(3), 4)) == ([-80, -80], [-70, -70])


def test_a_variable_that_waits_is_set_where_any_next_run_begins() -> None:
    model, cells = at_rest()
    simulation = rv.Simulation(model, progress=False)
    stage = simulation.run(2)
    cells[0].set(V_m=-80, I_syn_ex=0)
    [row] = rv.sweep(model, "swept", 3, start_from=stage, cores=1, progress=False)
    for run in (
        rv.open(row["store"]),
        rv.run(model, 3, start_from=stage, progress=False),
        rv.run(rv.Model.from_dict(model.to_dict()), 3, progress=False),
        simulation.run(1),
    ):
        assert voltages_at(run, 3) == [-80, -70]


@pytest.mark.parametrize("latest", [-60, -75])
def test_a_later_initial_value_wins_over_a_variable_that_waits(latest: float) -> None:
    model, cells = at_rest()
    cells.set(V_m=-75)
    simulation = rv.Simulation(model, progress=False)
    simulation.run(1)
    cells.set(V_m=-80)
    whole, part = model.copy(), model.copy()
    assert part.populations["cells"].get("V_m").tolist() == [-80, -80]
    whole.populations["cells"].set(V_m=latest)
    part.populations["cells"][1].set(V_m=latest)
    model.set("populations.*.initial.V_m", latest)
    found = [voltages_at(rv.run(it, 1, progress=False), 1) for it in (whole, part, model)]
    assert found == [[latest, latest], [-80, latest], [latest, latest]]


def test_a_simulation_does_not_go_on_from_a_run_that_replaced_its_own() -> None:
    other = pair().set("populations.cells.params.I_e", 123)
    for overwrite in False, True:
        first = rv.Simulation(pair(), store := f"store{overwrite}", overwrite=overwrite, progress=False)
        own = first.run(1).summary["run_id"]
        second = rv.run(other, store, 1, overwrite=True, progress=False)
        if overwrite:
            assert first.run(1).summary["run_id"] == own
        else:
            with pytest.raises(rv.DifferentRunError, match="another history before 1 ms"):
                first.run(1)
        assert second.committed == 1


def test_a_forked_simulation_resumes_from_where_its_store_began() -> None:
    def script(stages: int) -> list[float]:
        simulation = rv.Simulation(pair(), "fork", start_from="warm", progress=False)
        for stage in range(stages):
            simulation.model.set("populations.cells.params.I_e", stage)
            simulation.run(1)
        return [*simulation.results.models(), simulation.time]

    rv.run(pair(), "warm", 1, progress=False)
    script(1)
    late = rv.Simulation(pair(), start_from="warm", progress=False)
    rv.run(pair(), "warm", 5, progress=False)
    assert late.run(10).start == late.start == 1
    with pytest.raises(rv.DifferentRunError, match="several ends"):
        rv.Simulation(pair(), start_from="warm", progress=False).run(10)
    with pytest.raises(rv.DifferentRunError, match="warm@1"):
        script(2)
    rv.run(pair(), "warm", 1, progress=False)
    assert script(2) == [1, 2, 3]
    shutil.rmtree("warm")
    assert script(3) == [1, 2, 3, 4]


def test_a_simulation_keeps_its_store_in_another_working_directory(monkeypatch: pytest.MonkeyPatch) -> None:
    simulation = rv.Simulation(pair(), "store", progress=False)
    store = simulation.run(1).store
    Path("figures").mkdir()
    monkeypatch.chdir("figures")
    assert simulation.run(1).store == store


def test_a_stage_stands_for_its_own_model_and_an_open_run_for_the_latest() -> None:
    simulation = rv.Simulation(model := learning(), "store", progress=False)
    first, opened = simulation.run(20), rv.open("store")
    model.populations["cells"].set(I_e=900)
    second = simulation.run(20)
    assert opened.model.populations["cells"].get("I_e")[0] == 900
    assert rv.sweep(first, "swept", 20, cores=1, progress=False)[0]["spike_digest"] == first.digest
    with pytest.raises(rv.UsageError, match="ended at 20 ms"):
        rv.diff(first, second)


def test_a_part_that_waits_can_be_saved_beside_drawn_initial_values() -> None:
    model, cells = at_rest()
    cells.set(V_m=rv.Uniform(-66, -65))
    simulation = rv.Simulation(model, progress=False)
    _, drawn = voltages_at(simulation.run(1), 1)
    cells[0].set(V_m=-80)
    model.save("model.json")
    assert voltages_at(rv.run("model.json", 1, progress=False), 1) == [-80, drawn]


@pytest.mark.parametrize("currents", [(300, 0), (0, 300, 0)])
def test_a_first_stage_is_refused_if_the_store_had_another_model_during_it(currents: tuple[int, ...]) -> None:
    old = rv.Simulation(pair(), "store", progress=False)
    for current in currents:
        old.model.populations["cells"].set(I_e=current)
        old.run(2)
    with pytest.raises(rv.DifferentRunError, match="I_e is 300, not 0"):
        rv.Simulation(pair(), "store", progress=False).run(6)
    with pytest.raises(rv.DifferentRunError, match="I_e is 300, not 0"):
        rv.run(pair(), "store", 6, progress=False)


def test_a_branch_is_refused_once_the_script_takes_it_from_a_later_stage() -> None:
    trunk = rv.Simulation(learning(), "trunk", progress=False)
    rv.run(learning(), "branch", 100, start_from=trunk.run(20), progress=False)
    with pytest.raises(rv.DifferentRunError, match="at 20 ms, not at 40 ms"):
        rv.run(learning(), "branch", 100, start_from=trunk.run(20), progress=False)


def test_assignments_take_no_memory_for_each_neuron(tmp_path: Path) -> None:
    assignments = [{"time": 100 * nth, "variable": "V_m", "value": -70} for nth in range(500)]
    cells = {"name": "E", "size": 100_000, "model": "iaf_psc_exp", "assignments": assignments}
    rv.Model.from_dict({"populations": [cells]}).save(model := tmp_path / "model.json")
    command = Path(sysconfig.get_path("scripts"), "ranvier")
    options = ["--out", str(tmp_path / "store"), "--duration", "0.5", "--threads", "1", "--json"]
    printed = subprocess.check_output([command, "run", model, *options])
    assert json.loads(printed.splitlines()[-1])["peak_rss_mib"] < 400  # Their values would take 800.


def test_a_fork_is_refused_once_its_script_has_a_longer_warm_up() -> None:
    def script(warm_up: float) -> float:
        warm = rv.run(pair(), "warm", warm_up, progress=False)
        return rv.run(pair(), "fork", 10, start_from=warm, progress=False).start

    assert script(2) == 2
    with pytest.raises(rv.DifferentRunError, match="at 2 ms, not at 4 ms"):
        script(4)
    assert script(2) == 2
