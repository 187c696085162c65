"""The weights of a list are state once anything has set them."""

import json
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import ranvier as rv

from .test_living import living

QUIET: dict[str, Any] = {"threads": 1, "progress": False}
METER = rv.NeuronModel("meter", "x : 1", receptors={"input": "x += weight"})
HALVING = {"time": 1, "factor": 0.5}
OLD_STORES = Path(__file__).parents[2] / "crates/cli/tests/old_stores/scripted"


def one_row(*assignments: object, **keys: Any) -> rv.Model:
    """A spike at 7 ms brings the weight of its one synapse, which begins as 30, to a recorded `x`."""
    model = rv.Model()
    source, meter = model.add_spike_source("S", [[7]]), model.add_population("E", 1, METER).record("x")
    model.connect(source, meter, rv.FromArrays([0], [0]), **{"weight": 30, "delay": 1, **keys})
    return model.set("projections.0.assignments", list(assignments) or None)


def command(*arguments: str) -> str:
    return subprocess.check_output([sys.executable, "-m", "ranvier", *arguments], text=True)


def arrived(run: rv.Run) -> float:
    return float(run.samples("x").values[-1])


def test_a_light_weight_that_is_set_keeps_its_digits_in_a_long_list() -> None:
    model, rows, light = rv.Model(), np.arange(1_000_000), 1.2345678e-6
    source = model.add_spike_source("S", [[2.0]] + [[]] * 99)
    params = {"E_L": 0, "V_reset": 0, "V_th": 1e9}
    cells = model.add_population(
        "E", 10_000, "iaf_psc_delta", params=params, V_m=0, record_V_m=1, record_interval=3
    )
    model.connect(source, cells, rv.FromArrays(rows % 100, rows // 100, np.full(len(rows), 100.0)), delay=1)
    with living(model) as simulation:
        simulation.run(1)
        simulation.set_weights(light, target=cells[:1])
        assert simulation.run(2).voltages().values.item() == pytest.approx(light, rel=1e-6, abs=0)


def two_rows() -> tuple[rv.Model, rv.Population, rv.Population]:
    model = rv.Model()
    sources, cells = model.add_spike_source("S", [[]] * 2), model.add_population("E", 2, METER)
    model.connect(sources, cells, rv.FromArrays([0, 1], [0, 1]), weight=0.1, delay=1)
    return model, sources, cells


@pytest.mark.parametrize("by_model", [False, True])
def test_a_list_that_is_normalised_again_and_again_keeps_its_digits(by_model: bool) -> None:
    """Each round leaves the weights as they were, although the product of its greatest factors is 1.2."""
    (model, sources, cells), light = two_rows(), 1.2345678e-7
    first = {"population": "S", "neurons": [0]}
    rounds = [
        ({"time": it, "sources": first, "factor": 1.2}, {"time": it, "factor": [1 / 1.2, 1]})
        for it in range(200)
    ]
    model.set("projections.0.assignments", [it for both in rounds for it in both] if by_model else None)
    with living(model) as simulation:
        for _ in range(200):
            if not by_model:
                simulation.scale_weights(1.2, source=sources[:1])
                simulation.scale_weights(0.1 / simulation.weights().weight, target=cells)
            simulation.advance(1)
        simulation.set_weights(light, target=cells[:1])
        simulation.fire(sources)
        simulation.advance(2)
        assert simulation.get(cells, "x") == pytest.approx([light, 0.1], rel=1e-6, abs=0)


def test_so_does_one_whose_assignments_are_replaced_in_each_stage() -> None:
    (model, sources, cells), light = two_rows(), 1.2345678e-7
    with living(model) as simulation:
        for stage in range(12):
            factors = [[64, 1 / 64], [1 / 64, 64]][stage % 2]
            model.set("projections.0.assignments", [{"time": stage, "factor": factors}])
            simulation.run(1)
        model.set(
            "projections.0.assignments",
            [{"time": 12, "targets": {"population": "E", "neurons": [0]}, "weight": light}],
        )
        simulation.fire(sources)
        simulation.run(2)
        assert simulation.get(cells, "x") == pytest.approx([light, 0.1], rel=1e-6, abs=0)


@pytest.mark.parametrize("kept", [[], [HALVING]])
def test_new_assignments_do_not_undo_those_that_have_acted(kept: list[object]) -> None:
    with living(model := one_row(HALVING)) as simulation:
        simulation.run(2)
        model.set("projections.0.assignments", [*kept, HALVING | {"time": 9}])
        assert arrived(simulation.run(6.5)) == 15
        assert arrived(simulation.run(1)) == 15
        assert simulation.weights().weight.tolist() == [7.5]


@pytest.mark.parametrize("steps", [(0, 0), (1, 0), (1, 1)])
@pytest.mark.parametrize("weights", [None, [30, 40]])
def test_a_lesion_outlasts_another_spelling_of_the_delay(steps: tuple[int, int], weights: Any) -> None:
    cells = (model := rv.Model()).add_population("E", 2)
    model.connect(
        cells, cells, rv.FromArrays([0, 1], [1, 0], weights), delay=1, weight=None if weights else 40
    )
    with living(model) as simulation:
        for _ in range(steps[0]):
            simulation.run(1)
        simulation.set_weights(0, source=cells[:1])
        for _ in range(steps[1]):
            simulation.run(1)
        rule = rv.FromArrays([0, 1], [1, 0], weights, [1, 1])
        model.set({"projections.0.rule": rule, "projections.0.delay": None})
        simulation.run(1)
        assert simulation.weights().weight.tolist() == [40, 0]


@pytest.mark.parametrize("is_set", [False, True])
def test_weights_that_change_places_within_a_pair_of_neurons_are_never_ignored(is_set: bool) -> None:
    """Each pair keeps its initial weights, so a list that has been set would keep what it was given."""
    cells = (model := rv.Model()).add_population("E", 2)
    model.connect(cells, cells, rv.FromArrays([0, 0], [1, 1], [30, 40], [1, 5]))
    with living(model) as simulation:
        if is_set:
            simulation.scale_weights(0.5)
        simulation.run(1)
        model.set("projections.0.rule", rv.FromArrays([0, 0], [1, 1], [40, 30], [1, 5]))
        if is_set:
            with pytest.raises(rv.RanvierError, match="only exchange the initial weights"):
                simulation.run(1)
            model.set("projections.0.rule", rv.FromArrays([0, 0], [1, 1], [40, 30], [5, 1]))
            assert simulation.weights().weight.tolist() == [15, 20]
            simulation.set_weights([40, 30])
        simulation.run(1)
        assert simulation.weights().weight.tolist() == [40, 30]


def test_nor_are_they_if_drawn_delays_move_into_a_column_at_the_same_time() -> None:
    cells = (model := rv.Model()).add_population("E", 2)
    model.connect(cells, cells, rv.FromArrays([0, 0], [1, 1], [1.1, 2.1]), delay=rv.Uniform(1, 30))
    with living(model) as simulation:
        rows = simulation.weights()
        simulation.scale_weights(300)
        simulation.run(1)
        exchanged = rv.FromArrays([0, 0], [1, 1], rows.weight[::-1], rows.delay)
        model.set({"projections.0.rule": exchanged, "projections.0.delay": None})
        with pytest.raises(rv.RanvierError, match="only exchange the initial weights"):
            simulation.run(1)
        model.set("projections.0.rule", rv.FromArrays([0, 0], [1, 1], rows.weight, rows.delay))
        simulation.run(1)
        assert simulation.weights().weight.tolist() == (300 * rows.weight).tolist()


@pytest.mark.parametrize("keys", [{}, {"synapse_model": "stdp_synapse"}], ids=["static", "plastic"])
def test_a_replayed_weight_at_the_time_of_an_assignment_is_from_before_it(keys: dict[str, Any]) -> None:
    """So is a recorded one. The assignment at 4 ms is dropped at that very time, and never acts."""
    model = one_row(HALVING, {"time": 2, "weight": 7}, {"time": 4, "weight": 8}, **keys)
    with living(model) as simulation:
        simulation.run(4)
        model.set("projections.0.assignments", None)
        simulation.advance(1)
        simulation.set_weights(9)
        run = simulation.run(1)
    expected = [30, 15, 7, 7, 7, 9]
    assert run.replay_weights("S", "E", interval=1).weights.ravel().tolist() == expected
    assert [run.replay_weights("S", "E", stop=ms).weights.item() for ms in range(1, 7)] == expected


def test_synapses_with_one_pair_and_one_delay_come_by_the_sign_and_the_size_of_their_weights() -> None:
    cells = (model := rv.Model()).add_population("E", 2)
    model.connect(cells, cells, rv.FromArrays([0] * 4, [1] * 4, [-3, 2, -1, 1]), delay=1)
    with living(model) as simulation:
        assert simulation.weights().weight.tolist() == [1, 2, -1, -3]


def test_a_new_weight_sets_all_weights_once() -> None:
    with living(model := one_row(HALVING)) as simulation:
        simulation.run(2)
        model.set("projections.0.weight", 8)
        assert simulation.weights().weight.tolist() == [8]
        model.set("projections.0.weight", 30)
        assert simulation.weights().weight.tolist() == [15], "a model that takes no step has no effect"
        model.set("projections.0.weight", 8)
        simulation.scale_weights(3)
        simulation.run(1)
        assert simulation.weights().weight.tolist() == [24]
        model.set("projections.0.weight", 30)
        assert arrived(simulation.run(6)) == 30


def test_a_model_s_new_factor_at_the_time_of_a_script_s_comes_first_and_has_room() -> None:
    with living(model := one_row()) as simulation:
        simulation.run(2)
        simulation.scale_weights(2)
        model.set("projections.0.assignments", [{"time": 2, "factor": 1000}])
        assert arrived(simulation.run(7)) == 60_000


@pytest.mark.parametrize("keys", [{}, {"synapse_model": "stdp_synapse"}])
@pytest.mark.parametrize("time", [3, 5])
def test_a_fork_keeps_a_lesion_that_its_model_lacks(keys: dict[str, Any], time: int) -> None:
    rv.run(one_row({"time": 1, "weight": 0}, **keys), "parent", 5, **QUIET)
    rv.run(one_row(**keys), "fork", 6, start_from=f"parent@{time}", **QUIET)
    assert arrived(rv.run(one_row(**keys), 10, start_from="fork", **QUIET)) == 0
    assert arrived(rv.run(one_row(**keys), "fork", 10, start_from=f"parent@{time}", **QUIET)) == 0
    assert arrived(rv.run("fork", 10, **QUIET)) == 30, "a new run of its model begins without the lesion"


def test_so_does_a_change_on_the_command_line() -> None:
    one_row({"time": 1, "factor": 100}).save("model.json")
    command("run", "model.json", "--out=store", "--duration=5")
    for end in (6, 10):
        command(
            "run",
            "model.json",
            "--out=store",
            f"--duration={end}",
            "--change-at=5",
            "--set=projections.0.assignments=[]",
        )
    assert arrived(rv.open("store")) == 3000


def test_an_assignment_in_the_past_is_an_error_in_a_stage_and_a_warning_in_a_fork(
    capfd: pytest.CaptureFixture[str],
) -> None:
    with living(model := one_row()) as simulation:
        parent = simulation.run(2)
        model.set("projections.0.assignments", [HALVING])
        with pytest.raises(rv.RanvierError, match="sets weights at 1 ms, which is past"):
            simulation.run(1)
    assert arrived(rv.run(model, 10, start_from=parent, **QUIET)) == 30
    assert "sets weights at 1 ms, which is past" in capfd.readouterr().err


def test_a_range_that_a_model_file_has_wrong_ends_the_run() -> None:
    model = one_row({"time": 1, "weight": 1e6}, {"time": 1, "range": [0, 30]})
    with pytest.raises(rv.RanvierError, match="beyond the range"):
        rv.run(model, 10, **QUIET)


def test_whole_models_after_weights_take_room_in_proportion() -> None:
    def room(stages: int) -> int:
        model, places = rv.Model(), np.arange(1000)
        neurons = model.add_population("E", 100)
        model.connect(neurons, neurons, rv.FromArrays(places % 100, places // 10), weight=2, delay=1)
        with living(model, store := f"store{stages}", window=1000) as simulation:
            for stage in range(stages):
                simulation.set_weights(np.random.default_rng(stage).uniform(1, 2, 1000))
                model.set("populations.E.params.I_e", stage)
                simulation.run(1)
        return sum(file.stat().st_size for file in Path(store).rglob("*") if file.is_file())

    assert room(20) < 8 * room(5)


def test_the_plan_counts_the_saved_weights() -> None:
    rows, sizes = np.arange(1_000_000), []
    cells = (model := rv.Model()).add_population("E", 1000)
    model.connect(cells, cells, rv.FromArrays(rows % 1000, rows // 1000), weight=1, delay=1)
    for assignments in (None, [HALVING]):
        model.set("projections.0.assignments", assignments).save("model.json")
        plan = json.loads(command("plan", "model.json", "--duration=2", "--json"))
        sizes.append(plan["state_mib"])
    assert sizes[1] - sizes[0] == pytest.approx(8e6 / 2**20, abs=1)


@pytest.mark.filterwarnings("ignore:.*numerics")
@pytest.mark.parametrize(("time", "factor"), [(20, 1), (40, 1.5)])
def test_a_fork_of_numerics_8_gets_the_assignments_of_its_parent_once(time: int, factor: float) -> None:
    """The parent has lesioned the first source at 10 ms, and scaled the second target at 30 ms."""
    shutil.copytree(OLD_STORES / "set_list", "old")
    expected = [0, 120, 140, 160, *(factor * it for it in (0, 130, 150, 170))]
    with living(rv.open("old").model, "fork", start_from=f"old@{time}") as fork:
        assert fork.weights().weight.tolist() == expected
        fork.run(1)
        fork.reset("second", start_from="fork", threads=2)
        fork.run(1)
        assert fork.weights().weight.tolist() == expected
        fork.scale_weights(2)
        fork.run(1)
        assert fork.weights().weight.tolist() == [2 * it for it in expected]


def test_such_a_fork_keeps_them_if_it_spells_the_delay_otherwise() -> None:
    shutil.copytree(OLD_STORES / "set_list", "old")
    rows = np.arange(8)
    rule = rv.FromArrays(rows // 2, rows % 2, 100.0 + 10 * rows, np.full(8, 2.0))
    model = rv.open("old").model.set({"projections.0.rule": rule, "projections.0.delay": None})
    with living(model, start_from="old@20") as fork:
        assert fork.weights().weight.tolist() == [0, 120, 140, 160, 0, 130, 150, 170]


@pytest.mark.parametrize(("since", "arriving"), [(0.5, [0, 0]), (1.5, [50, 50])])
def test_a_plastic_synapse_weighs_a_spike_once_its_projection_s_shortest_delay_has_passed(
    since: float, arriving: list[int]
) -> None:
    """A lesion stops the spikes on their way that are younger than that delay, and no others."""
    model = rv.Model()
    source, cells = model.add_spike_source("S", [[10]]), model.add_population("E", 2, METER)
    rule = rv.FromArrays([0, 0], [0, 1], delay=[1, 21])
    model.connect(source, cells, rule, weight=50, synapse_model="stdp_synapse")
    with living(model) as simulation:
        simulation.run(10 + since)
        simulation.set_weights(0)
        simulation.run(25)
        assert simulation.get(cells, "x").tolist() == arriving
