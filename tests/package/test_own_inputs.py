"""Variables, weights and fired spikes belong to one run and its forks. All else is the model's."""

import pickle
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import ranvier as rv

from .test_edits import QUIET, one_listed_synapse
from .test_living import counters, living, voltages

EITHER_WAY = pytest.mark.parametrize("go", [rv.Simulation.run, rv.Simulation.advance])
Way = Callable[[rv.Simulation, float], object]


@EITHER_WAY
def test_the_model_of_a_run_has_the_times_that_were_set_and_its_forks_also_those_fired(go: Way) -> None:
    with living(model := one_listed_synapse(), "store") as simulation:
        go(simulation, 5)
        simulation.set("S", times=[[8, 20]])
        simulation.fire("S", [[9, 20, 21]])
        go(simulation, 10)
    for each in model, rv.open("store").model, "store":
        assert rv.run(each, 30, **QUIET).spikes("S").times.tolist() == [8, 20]
        assert rv.run(each, 30, start_from="store@15", **QUIET).spikes("S").times.tolist() == [20, 20, 21]


def test_a_spike_that_waits_is_fired_once_with_the_model_of_its_run() -> None:
    with living(one_listed_synapse(), "store") as simulation:
        simulation.fire("S", 25)
        simulation.model = simulation.run(20).model
        assert simulation.advance(10).of("S").times.tolist() == [25]


def test_a_model_can_change_long_after_a_burst() -> None:
    with living(model := one_listed_synapse()) as simulation:
        simulation.fire("S", [[2] * 65])
        simulation.advance(50)
        model.set("populations.E.params.I_e", 1)
        assert len(simulation.run(10).spikes("S")) == 65


@pytest.mark.parametrize(("order", "expected"), [(1, 40), (-1, 20)])
def test_the_calls_of_one_step_act_in_their_order(order: int, expected: float) -> None:
    with living(model := one_listed_synapse()) as simulation:
        simulation.advance(1)
        calls: list[Callable[[], object]] = [
            lambda: simulation.scale_weights(0.5),
            lambda: model.set("projections.0.weight", 40),
        ]
        for call in calls[::order]:
            call()
        assert simulation.weights().weight.tolist() == [expected]


@pytest.mark.parametrize("reads", [False, True])
def test_a_variable_that_is_set_at_the_start_is_an_initial_value_of_that_run_alone(reads: bool) -> None:
    model, _, cells = counters()
    drawn = voltages(model.copy().set("populations.cells.initial.V_m", rv.Uniform(1, 2)).populations["cells"])
    with living(model, "kicked") as simulation:
        if reads:
            simulation.weights()
        cells.set(V_m=rv.Uniform(1, 2))
        simulation.run(1)
        model.set("populations.cells.params.t_ref", 1)
        simulation.advance(1)
        assert voltages(cells) == drawn
        simulation.reset()
        simulation.advance(1)
        assert voltages(cells) == voltages(rv.open("kicked").model.populations["cells"]) == [0, 0, 0]


@pytest.mark.parametrize("reads", [False, True])
def test_initial_statements_see_what_is_set_for_a_part_and_the_others_keep_theirs(reads: bool) -> None:
    statements = "v = rest + rand(); h = 2*v; v += 1; n = h + rand()"
    cell = rv.NeuronModel("cell", "v : 1; h : 1; n : 1", params={"rest": -65}, initial=statements)

    def start(*, sets: bool) -> Any:
        cells = (model := rv.Model()).add_population("cells", 4, cell)
        with living(model, f"store-{sets}", seed=5) as simulation:
            if sets:
                cells[1].set(h=7)
                cells[0].set(v=-40)
                cells[2].set(v=rv.Uniform(1, 2))
            if reads:
                simulation.weights()
            cells.set(rest=-50)
            foreseen = [cells.get(it).tolist() for it in "vhn"]
            simulation.advance(1)
            assert [cells.get(it).tolist() for it in "vhn"] == foreseen
        return np.array(foreseen)

    usual, (v, h, n) = start(sets=False), start(sets=True)
    assert v.tolist() == [-40, usual[0, 1], pytest.approx(1.5, abs=0.5), usual[0, 3]]
    assert h.tolist() == [-80, 7, 2 * v[2], usual[1, 3]]
    assert n - h == pytest.approx(usual[2] - usual[1])
    assert start(sets=True)[2].tolist() == n.tolist()


def test_a_fork_from_the_results_has_what_was_done_since_the_last_step() -> None:
    model, source, cells = counters(1)
    model.connect(source, cells.record("V_m"), rv.FromArrays([0], [0]), weight=30, delay=1)
    with living(model) as simulation:
        stage = simulation.run(1)
        simulation.scale_weights(0.5)
        simulation.fire(source)
        cells.set(V_m=100, I_e=1000)
        results = simulation.results
        results.model.save("model.json")
        [row] = rv.sweep(results, "swept", 3, start_from=results, cores=1, progress=False)
        forks = [rv.run(it, 3, start_from=results, **QUIET) for it in (model, results, "model.json")]
        forks += [living(results.model, start_from=results).run(2), rv.open(row["store"]), simulation.run(2)]
        assert [it.voltages().values[-1] for it in forks] == pytest.approx([2115] * 6)
        assert rv.run(stage, 3, start_from=stage, **QUIET).voltages().values[-1].round(6) == 0


def test_so_has_one_after_the_end_and_one_by_path_is_refused() -> None:
    with living(one_listed_synapse(), "store") as simulation:
        simulation.advance(1)
        simulation.set_weights(0)
    fork = living(one_listed_synapse(), start_from=pickle.loads(pickle.dumps(simulation.results)))
    assert fork.weights().weight.tolist() == [0]
    with pytest.raises(rv.DifferentRunError, match="after its last step"):
        fork.reset(start_from="store")
    fork.reset(start_from="store@1")
    assert fork.weights().weight.tolist() == [30]


def test_a_stage_stores_only_its_own_inputs() -> None:
    model = rv.Model()
    cells, cue = model.add_population("E", 300), model.add_spike_source("cue", [[]] * 300)
    model.connect(cue, cells, rv.OneToOne(), weight=20, delay=1, synapse_model="stdp_synapse")
    with living(model, "store") as simulation:
        for _ in range(8):
            simulation.run(10)
            simulation.fire(cue, simulation.time + 1)
            simulation.scale_weights(np.linspace(0.9, 1, 300), target=cells)
            cells.set(V_m=np.linspace(-70, -60, 300))
    sizes = [len(text) for it in Path("store/log").iterdir() if '"fired"' in (text := it.read_text())]
    assert len(sizes) == 7
    assert max(sizes) < 1.1 * min(sizes)


def test_a_model_keeps_its_own_assignment_when_a_change_respells_it() -> None:
    for value, current in (-60, 0), ("-0.06*volt", 5):
        model = one_listed_synapse().set("populations.E.params.I_e", current)
        model.set("populations.E.assignments", [{"time": 10, "variable": "V_m", "value": value}])
        change: Any = 10 if current else None
        run = rv.run(model, "store", 10 + current, change_at=change, **QUIET)
    assert len(run.model.to_dict()["populations"][1]["assignments"]) == 1


def test_the_time_step_is_that_of_the_model_that_runs() -> None:
    model = rv.Model()
    model.add_spike_source("S", [[5, 25]])
    with living(model) as simulation:
        simulation.fire("S", 15)
        model.set("dt", 0.05)
        assert (simulation.advance(20).times.tolist(), simulation.results.committed) == ([5, 15], 20)


def resting() -> tuple[rv.Model, rv.Population]:
    model = rv.Model()
    return model, model.add_population("E", 1, record_V_m=1)


def is_kicked(fork: rv.Run) -> bool:
    return bool(fork.voltages().values[-1] != -70)


@EITHER_WAY
def test_a_variable_that_ends_a_trial_does_not_begin_the_next(go: Way) -> None:
    model, cell = resting()
    with living(model, start_from=rv.run(model, 2, **QUIET)) as simulation:
        for takes_steps in True, False, True:
            assert cell.get("V_m") == -70
            if takes_steps:
                go(simulation, 1)
            cell.set(V_m=-60)
            simulation.reset()


def test_a_variable_reaches_only_the_forks_from_where_it_was_set() -> None:
    model, cell = resting()
    other = rv.run(model, "other", 2, **QUIET)
    with living(model, "store") as simulation:
        stage = simulation.run(2)
        cell.set(V_m=-60)
    parents: list[Any] = [stage, "store", stage.save("backup"), stage.at(1), "store@1", other, "other"]
    forks = [rv.run(model, 3, start_from=it, **QUIET) for it in parents]
    assert list(map(is_kicked, forks)) == [True] * 3 + [False] * 4
    for parent in stage, other:
        [row] = rv.sweep(model, f"swept-{parent is stage}", 3, start_from=parent, cores=1, progress=False)
        assert is_kicked(rv.open(row["store"])) == (parent is stage)
        for copy in model.scaled(1), pickle.loads(pickle.dumps(model)):
            assert is_kicked(living(copy, start_from=parent).run(1)) == (parent is stage)
    for store in "store", "other":
        assert is_kicked(rv.run(model, store, 3, change_at=2, **QUIET)) == (store == "store")
    replaced = rv.run(model, "store", 2, overwrite=True, **QUIET)
    assert living(model, start_from=replaced).get(cell, "V_m") < -61


def test_an_earlier_copy_of_the_model_does_not_set_its_variables_again() -> None:
    model, cell = resting()
    with living(model) as simulation:
        simulation.advance(1)
        cell.set(V_m=-60)
        copy = model.copy()
        simulation.advance(2)
        simulation.model = copy
        assert simulation.get("E", "V_m") < -61


def test_a_model_tells_the_drawn_parameters_of_its_simulation_when_that_is_gone() -> None:
    cells = (model := rv.Model()).add_population("E", 3, params={"I_e": rv.Uniform(0, 9)})
    warm = rv.run(model, "warm", 1, seed=5, **QUIET)
    expected = warm.model.populations["E"].get("I_e").tolist()
    assert cells.get("I_e").tolist() != expected
    ways: list[dict[str, Any]] = [{"seed": 5}, {"start_from": warm}, {"start_from": "warm"}]
    for options in ways:
        living(model, **options).close()
        assert cells.get("I_e").tolist() == expected
    rv.run(model, "fork", 2, start_from="warm", **QUIET)
    shutil.rmtree("warm")
    living(model, "fork", start_from="warm").close()
    assert cells.get("I_e").tolist() == expected


@EITHER_WAY
def test_all_trials_get_a_variable_that_was_set_at_the_end_of_their_warm_up(go: Way) -> None:
    model, cell = resting()
    with living(model, "warm") as simulation:
        go(simulation, 1)
        cell.set(V_m=-60)
        for parent in "warm", "warm@1", "copy", "run":
            simulation.reset(start_from=rv.open("warm") if parent == "run" else parent)
            assert cell.get("V_m") == -60
            go(simulation, 1)
            cell.set(V_m=-65)
            if parent == "warm":
                rv.open("warm").save("copy")
        assert is_kicked(rv.run(model, 2, start_from="warm", **QUIET))
        assert not is_kicked(rv.run(model, 2, start_from="warm@0.5", **QUIET))
        rv.run(resting()[0], "warm", 1, seed=2, overwrite=True, **QUIET)
        assert not is_kicked(rv.run(model, 2, start_from="warm", **QUIET))


@pytest.mark.parametrize("option", ["trial", "seed"])
def test_a_trial_draws_its_initial_values_whatever_trials_came_before(option: str) -> None:
    def last_of(*trials: Any) -> object:
        cells = (model := rv.Model()).add_population("E", 3)
        with living(model) as simulation:
            for trial in trials:
                simulation.reset(**{option: trial})
                cells.set(V_m=rv.Uniform(-70, -60))
                simulation.advance(1)
            return cells.get("V_m").tolist()

    assert last_of(0, 2, 1) == last_of(1) != last_of(1, 1)


@pytest.mark.parametrize("value", [-40, [-40, -30], rv.Uniform(-40, -30)])
def test_initial_statements_see_a_part_that_passes_to_another_run(value: Any) -> None:
    cell, model = rv.NeuronModel("cell", "v : 1; h : 1", initial="v = rand(); h = 2*v"), rv.Model()
    cells = model.add_population("cells", 5, cell, record=["v", "h"])
    with living(model) as simulation:
        drawn = cells.get("v")
        simulation.run(1)
        cells[[3, 0]].set(v=value)
        cells[1].set(v=-20)
        model.save("model.json")
        runs = [rv.run(it, 1, **QUIET) for it in (model, model.copy(), "model.json")]
        simulation.reset()
        runs.append(simulation.run(1))
        for run in runs:
            v, h = (run.samples(it).values[:5] for it in "vh")
            assert (h == 2 * v).all()
            assert (v[[0, 1, 3]] <= -20).all()
            assert (v[[2, 4]] == drawn[[2, 4]]).all()
        simulation.reset()
        cells[2].set(v=7)
        assert cells.get("h").tolist() == [*h[:2], 14, *h[3:]]


def staged_weights(store: str, stages: int, go: Way = rv.Simulation.run, **limit: Any) -> rv.Simulation:
    model, places = rv.Model(**limit), np.arange(2000)
    cells = model.add_population("E", 100, params={"I_e": 500})
    model.connect(cells, cells, rv.FromArrays(places % 100, places // 20), weight=2, delay=1)
    simulation = living(model, store, window=100)
    for stage in range(stages):
        draw = np.random.default_rng(stage)
        simulation.set_weights(draw.uniform(1, 2, 2000))
        simulation.scale_weights(draw.uniform(0.5, 1, 100), target=cells)
        cells.set(I_e=900 + stage)
        go(simulation, 2)
    return simulation


def test_stages_that_set_the_weights_of_a_list_take_room_in_proportion() -> None:
    def room(stages: int) -> int:
        staged_weights("store", stages).close()
        return sum(file.stat().st_size for file in Path("store").rglob("*") if file.is_file())

    assert 4 * room(5) > room(20)
    with staged_weights("loop", 20, rv.Simulation.advance) as loop, staged_weights("store", 20) as staged:
        assert loop.get("E", "V_m").tolist() == staged.get("E", "V_m").tolist()
    assert list(rv.open("store").models()) == list(range(0, 40, 2))


def test_such_a_stage_fails_as_a_whole() -> None:
    digests = set()
    for fails in False, True:
        with staged_weights(f"store-{fails}", 5, rate_limit=200) as simulation:
            if fails:
                simulation.set("E", I_e=9000)
                with pytest.raises(rv.RunawayError):
                    simulation.run(200)
            simulation.set("E", I_e=400)
            digests.add(simulation.run(200).digest)
    assert len(digests) == 1
