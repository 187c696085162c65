"""Parts of populations when a model gets another size or other positions: they follow, or it is refused."""

from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import ranvier as rv

SPOT = rv.spatial.Circular(0.3, anchor=(0.5, 0.5))


@pytest.mark.parametrize("choice", [SPOT, slice(None, None, 10), slice(150, None)])
@pytest.mark.parametrize("change", [{"populations.E.size": 800}, {"populations.E.positions.extent": [3, 3]}])
def test_a_region_or_an_open_slice_is_chosen_anew_after_a_change(choice: Any, change: Any) -> None:
    def made(change_first: bool) -> tuple[rv.Model, rv.Population]:
        model = rv.Model()
        cells = model.add_population("E", 200, positions=rv.spatial.Random((2, 2)))
        if change_first:
            model.set(change)
        part = cells[choice]
        model.stimulate(part, rv.Current(1000))
        model.connect(
            part, rv.Assembly((cells,))[choice] if choice is SPOT else part, rv.OneToOne(), weight=1, delay=1
        )
        part.record("V_m")
        return model.set(change), part

    (model, part), (_, meant) = made(False), made(True)
    neurons = list(meant.neurons)
    assert (list(part.neurons), list(part.indices), part.size) == (neurons, neurons, len(neurons))
    run = rv.run(model, 10, threads=1, progress=False)
    assert np.unique(run.spikes().neurons).tolist() == np.unique(run.voltages().neurons).tolist() == neurons
    assert model.connectivity().synapses.sum() == len(neurons)


def test_a_region_reads_its_neurons_in_a_run_of_another_size() -> None:
    model = rv.Model()
    spot = model.add_population("E", 200, params={"I_e": 1000}, positions=rv.spatial.Random((2, 2)))[SPOT]
    run = rv.run(model.copy().set("populations.E.size", 800), 10, threads=1, progress=False)
    assert np.unique(run.spikes(spot).neurons).tolist() == list(run.populations["E"][SPOT].neurons)


@pytest.mark.parametrize("choice", [slice(None, None, 100), slice(0, 1000, 100)])
def test_a_slice_with_a_step_keeps_its_share_when_a_model_is_scaled(choice: slice) -> None:
    model = rv.Model()
    model.stimulate(model.add_population("E", 1000)[choice], rv.Current(1000))
    assert len(np.unique(rv.run(model.scaled(10), 10, threads=1, progress=False).spikes().neurons)) == 100


def sheet() -> tuple[rv.Model, rv.Population]:
    model = rv.Model()
    return model, model.add_population("E", 500, positions=rv.spatial.Random((2, 2)))


def test_a_region_stays_where_it_was_chosen_when_its_anchor_is_moved() -> None:
    (model, cells), anchor = sheet(), np.array([-0.5, 0])
    spot = cells[rv.spatial.Circular(0.3, anchor=anchor)]
    anchor += 1
    model.stimulate(spot, rv.Current(1000))
    spikes = rv.run(model, 10, threads=1, progress=False).spikes(spot)
    assert np.unique(spikes.neurons).tolist() == list(spot.neurons)


def test_a_part_that_follows_a_new_size_stays_the_key_of_a_dictionary() -> None:
    model, cells = sheet()
    parts = [cells[SPOT], cells[::10]]
    labels = dict.fromkeys(parts)
    model.set("populations.E.size", 900)
    assert all(part in labels for part in parts)
    assert parts == [cells[SPOT], cells[::10]]
    assert all(part in labels for part in (cells[SPOT], cells[::10], cells[list(range(0, 900, 10))]))


def test_positions_are_not_changed_under_the_values_of_a_region() -> None:
    model, cells = sheet()
    cells[SPOT].set(I_e=1000)
    model.set("populations.E.params.t_ref", 3)
    with pytest.raises(rv.ModelError, match="stay with its old neurons"):
        model.set("populations.E.positions.seed", 5)
    with pytest.raises(rv.UsageError, match="stay with its old neurons"):
        rv.sweep(model, "out", 1, vary={"populations.*.positions.seed": [5]})
    assert not Path("out").exists()
    cells.set(I_e=0)
    model.set("populations.E.positions.seed", 5)


@pytest.mark.parametrize("source", ["file", "run", "model of a run"])
def test_nor_are_those_of_a_saved_model_or_a_run(source: str) -> None:
    model, cells = sheet()
    cells[SPOT].set(I_e=1000)
    model.save("model.toml")
    run = rv.run(model, 1, threads=1, progress=False)
    swept: str | rv.Run | rv.Model = (
        "model.toml" if source == "file" else run if source == "run" else run.model
    )
    with pytest.raises(rv.UsageError, match="stay with its old neurons"):
        rv.sweep(swept, "out", 1, vary={"populations.E.positions.seed": [5]})
    assert not Path("out").exists()
    for remedy in ["populations.E.worked_out_from", "populations.E.params.I_e"]:
        rv.Model.load("model.toml").set({remedy: None, "populations.E.positions.seed": 5})


@pytest.mark.parametrize("use", ["stimulate", "record"])
def test_a_union_of_regions_that_has_become_indices_is_not_left_behind(use: str) -> None:
    model, cells = sheet()
    union = cells[SPOT] + cells[rv.spatial.Circular(0.3, anchor=(0.5, 0.25))]
    if use == "record":
        union.record("V_m")
    else:
        model.stimulate(union, rv.Current(500))
    model.set("populations.E.params.t_ref", 3)
    with pytest.raises(rv.ModelError, match="stay with its old neurons"):
        model.set("populations.E.size", 4000)
    with pytest.raises(rv.ModelError):
        model.scaled(2)


def test_the_regions_of_a_union_follow_a_new_size_unless_they_come_to_share_neurons() -> None:
    model = rv.Model()
    cells = model.add_population("E", 100, positions=rv.spatial.Random((2, 2)))
    near, far = (cells[rv.spatial.Circular(0.3, anchor=(x, 0))] for x in (0.55, -0.65))
    apart, middle = model.copy(), cells[rv.spatial.Circular(0.3)]
    apart.stimulate(middle + far, rv.Current(300))
    apart.set("populations.E.size", 10_000)
    model.stimulate(middle + near, rv.Current(300))
    with pytest.raises(rv.ModelError, match="get its input twice"):
        model.set("populations.E.size", 10_000)


@pytest.mark.parametrize("indices", [slice(100), range(100), list(range(100))])
def test_a_part_that_happens_to_hold_all_neurons_keeps_its_indices(indices: slice | Sequence[int]) -> None:
    model, plain = rv.Model(), rv.Model()
    cells = model.add_population("E", 100)
    first, every = cells[indices], cells[:]
    assert first == cells
    assert hash(first) == hash(cells)
    for owner, part in [(model, first), (plain, plain.add_population("E", 100))]:
        owner.stimulate(part, rv.Current(500))
        owner.connect(part, "E", rv.FixedIndegree(1), weight=0, delay=1)
    # It is the same run as before the model spelt out such a part.
    rv.run(plain, "store", 1, threads=1, progress=False)
    rv.run(model, "store", 2, threads=1, progress=False)

    model.set("populations.E.size", 400)
    assert (first.size, every.size) == (100, 400)
    assert model.synapses().source.max() < 100
    assert set(rv.run(model, 50, threads=1, progress=False).spikes().neurons) == set(range(100))


def test_nor_do_its_values_spread_to_new_neurons() -> None:
    model = rv.Model()
    cells = model.add_population("E", 100)
    cells[:100].set(I_e=500)
    with pytest.raises(rv.ModelError, match=r"params\.I_e has a region or a slice"):
        model.set("populations.E.size", 400)
    model.set("populations.E.params.I_e", 0).set("populations.E.size", 400)


@pytest.mark.parametrize(
    "choose",
    [lambda cells, other: (cells + other)[:100], lambda cells, _: cells[-100:]],
)
def test_other_choices_of_all_neurons_keep_their_indices_too(
    choose: Callable[[rv.Population, rv.Population], rv.Population | rv.Assembly],
) -> None:
    model = rv.Model()
    model.stimulate(choose(model.add_population("E", 100), model.add_population("I", 10)), rv.Current(500))
    model.set("populations.E.size", 400)
    assert set(rv.run(model, 50, threads=1, progress=False).spikes().neurons) == set(range(100))


@pytest.mark.parametrize("use", ["all neurons", "one to one", "empty member"])
def test_other_unions_that_cannot_follow_refuse_a_new_size(use: str) -> None:
    model, cells = sheet()
    if use == "all neurons":
        model.stimulate(cells[:60] + cells[40 : cells.size], rv.Current(500))
    elif use == "one to one":
        union = cells[SPOT] + cells[rv.spatial.Circular(0.3, anchor=(-0.5, -0.5))]
        model.connect(union, model.add_population("X", union.size), rv.OneToOne(), weight=1, delay=1)
    else:
        few = model.add_population("I", 1, positions=rv.spatial.Random((2, 2)))
        model.stimulate((cells + few)[SPOT], rv.Current(500))
    name, reason = ("I", "has left it out") if use == "empty member" else ("E", "stay with its old neurons")
    with pytest.raises(rv.ModelError, match=reason):
        model.set(f"populations.{name}.size", 4000)


def test_a_union_that_holds_all_neurons_only_by_its_region_refuses_new_positions() -> None:
    model, cells = sheet()
    model.stimulate(cells[rv.spatial.Circular(1.5)] + cells[200:], rv.Current(500))
    with pytest.raises(rv.ModelError, match="stay with its old neurons"):
        model.set("populations.E.positions.extent", [20, 20])


def test_unions_that_are_right_at_any_size_do_not_hold_it_back() -> None:
    model, cells = sheet()
    far = model.add_population("I", 100, positions=rv.spatial.Random((2, 2), center=(10, 0)))
    model.stimulate((cells + far)[SPOT], rv.Current(500))
    model.stimulate(cells[:60] + cells[40:], rv.Current(1))
    (cells[SPOT] + cells[rv.spatial.Circular(0.3)]).record("spikes")
    (cells[::2] + cells[1::2]).record("V_m")
    model.scaled(0.5).set({"populations.*.size": 2000, "populations.*.positions.seed": 5})


@pytest.mark.parametrize("choice", [SPOT, slice(None, None, 7)])
@pytest.mark.parametrize("change", ["scale", "size", "positions"])
def test_a_variable_that_waits_follows_its_part_to_a_new_size(choice: Any, change: str) -> None:
    model, cells = sheet()
    cells.set(V_m=-65).record("V_m")
    simulation = rv.Simulation(model, threads=1, progress=False)
    for part, voltage in (cells[rv.spatial.Circular(0.3)], -56), (cells[choice], -60):
        simulation.run(1)
        part.set(V_m=voltage)
    path = "populations.E.size" if change == "size" else "populations.E.positions.seed"
    changed = model.scaled(2) if change == "scale" else model.copy().set(path, 1000)
    voltages = rv.run(changed, 0.1, threads=1, progress=False).voltages().values
    assert np.flatnonzero(voltages > -62).tolist() == list(changed.populations["E"][choice].indices)


def test_what_has_left_the_model_does_not_hold_its_size_back() -> None:
    model, cells = sheet()
    cells.set(V_m=-65)
    (cells[SPOT] + cells[rv.spatial.Circular(0.3)]).record("V_m")
    cells[[1, 2]].record("V_m")
    simulation = rv.Simulation(model, threads=1, progress=False)
    simulation.run(1)
    cells[SPOT].set(V_m=-50)
    simulation.run(1)
    model.scaled(0.5).set("populations.E.size", 4000)


def test_the_values_of_a_region_count_until_all_of_them_are_replaced() -> None:
    model, cells = sheet()
    cells[SPOT].set(V_m=-50)
    rv.Simulation(model, threads=1, progress=False).run(1)
    cells.set(V_m=-70)
    later = [{"time": 30, "variable": "V_m", "value": -70}]
    for path, value in [("populations.E.initial.V_m.0", -60), ("populations.E.assignments", later)]:
        with pytest.raises(rv.ModelError, match="stay with its old neurons"):
            model.copy().set({path: value, "populations.E.positions.seed": 5})


def test_the_synapses_of_a_list_do_not_move_to_other_neurons() -> None:
    model = rv.Model()
    first, second, target = (model.add_population(*it) for it in [("E", 4), ("I", 2), ("X", 1)])
    model.connect(first + second, target, weight=np.array([[10, 10, 10, 10, -40, -40]]), delay=1)
    with pytest.raises(rv.ModelError, match="would move to other neurons"):
        model.set("populations.E.size", 8)
    model.set({"populations.I.size": 3, "populations.X.size": 2})
    model.set({"populations.E.size": 8, "projections.0.rule": rv.FromArrays([8], [0], weight=[-40])})


def test_nor_does_a_new_list_count_in_another_order_than_the_one_that_it_replaces() -> None:
    model = rv.Model()
    first, second, target = (model.add_population(*it) for it in [("E", 4), ("I", 2), ("X", 1)])
    listed = rv.FromArrays([0, 1], [0, 0], weight=[-40, -40])
    model.connect(second + first, target, listed, delay=1)
    with pytest.raises(rv.ModelError, match="could count either way"):
        rv.sweep(model, "out", 1, vary={"projections.0.rule": [listed]})


def test_a_run_resumes_whether_or_not_its_model_says_what_was_worked_out() -> None:
    model, cells = sheet()
    cells[SPOT].set(I_e=1000)
    rv.run(model.copy().set("populations.E.worked_out_from", None), "store", 1, threads=1, progress=False)
    assert rv.run(model, "store", 2, threads=1, progress=False).committed == 2


USES: dict[str, Callable[[rv.Model, rv.Population], object]] = {
    "stimulate": lambda model, part: model.stimulate(part, rv.Current(500)),
    "connect": lambda model, part: model.connect("E", part, rv.FixedIndegree(1), weight=1, delay=1),
    "record": lambda _, part: part.record("V_m"),
    "set": lambda _, part: part.set(I_e=500),
}


@pytest.mark.parametrize("use", USES)
@pytest.mark.parametrize("choice", [slice(200), slice(50, 200), slice(-200, None), slice(200, 300)])
def test_a_slice_beyond_its_population_refuses_a_size_that_changes_its_meaning(
    use: str, choice: slice
) -> None:
    def made(size: int) -> rv.Model:
        model = rv.Model()
        USES[use](model, model.add_population("E", size)[choice])
        return model

    def effect(model: rv.Model) -> object:
        run = rv.run(model, 30, threads=1, progress=False)
        return run.digest, run.traced, model.synapses().target.tolist()

    model = made(100)
    changes: list[Callable[[], object]] = [
        lambda: model.set("populations.E.size", 201),
        lambda: model.scaled(4),
    ]
    for change in changes:
        with pytest.raises(rv.ModelError, match=r"more than 200|100 numbers|cannot be scaled"):
            change()
    # Values for a part are a list, which fits no other size.
    if use != "set" or choice.start != 50:
        assert effect(model.set("populations.E.size", 200)) == effect(made(200))


def test_a_sweep_of_the_size_is_refused_for_such_a_slice_too() -> None:
    model = rv.Model()
    model.stimulate(model.add_population("E", 100)[:200], rv.Current(500))
    model.save("model.toml")
    table = rv.sweep("model.toml", "out", 1, vary={"populations.E.size": [150, 400]}, progress=False)
    assert table.column("state") == ["finished", "failed"]


@pytest.mark.parametrize("use", USES)
def test_an_empty_region_refuses_the_positions_that_would_fill_it(use: str) -> None:
    model, cells = sheet()
    USES[use](model, cells[rv.spatial.Circular(0.5, anchor=(3, 3))])
    model.set("populations.E.size", 900)
    with pytest.raises(rv.ModelError, match="has left it out"):
        model.set("populations.E.positions.extent", [10, 10])
