"""Positions, regions and rules that depend on distance."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from matplotlib.figure import Figure

import ranvier as rv
from ranvier.spatial import (
    Circular,
    Formula,
    Grid,
    Random,
    curve_order,
    distance,
    dx,
    exponential,
    gaussian,
    where,
)

CORNER = Circular(0.3, anchor=(0.9, 0.9))


def sheet() -> rv.Model:
    model = rv.Model("sheet")
    drive = rv.Poisson(8000, 21)
    e = model.add_population("E", 3000, positions=Random((2, 2), wrap=True), poisson=drive)
    i = model.add_population("I", 900, positions=Grid((30, 30), (2, 2), wrap=True), poisson=drive)
    near, delay = Circular(0.3), 0.2 + distance / 0.1
    weight = rv.Normal(30, 3) * where(dx > 0, 1, 0.5)
    model.connect(
        e, e + i, rv.PairwiseBernoulli(exponential(distance, 0.1)), mask=near, weight=weight, delay=delay
    )
    model.connect(
        i, e, rv.FixedIndegree(8), p=gaussian(distance, std=0.1), mask=near, weight=-60, delay=delay
    )
    cue = model.add_spike_source("cue", [[10.0]])
    model.connect(cue, e[CORNER], rv.AllToAll(), weight=5000, delay=1)
    return model


@pytest.fixture(scope="module")
def run() -> rv.Run:
    return rv.run(sheet(), 100)


def test_synapses_follow_their_formulas() -> None:
    model = sheet()
    e = model.populations["E"]
    listed = model.synapses(e)
    own = listed.source < len(e)
    source, target = listed.source[own], listed.target[own]
    weight, delay = listed.weight[own], listed.delay[own]
    offset = e.positions[target] - e.positions[source]
    offset -= 2 * (offset / 2).round()
    assert np.hypot(*offset.T).max() <= 0.3
    np.testing.assert_allclose(delay, 0.2 + np.hypot(*offset.T) / 0.1, atol=0.0501)
    assert weight[offset[:, 0] > 0].mean() == pytest.approx(30, rel=0.01)
    assert weight[offset[:, 0] < 0].mean() == pytest.approx(15, rel=0.01)
    assert sorted(model.synapses(e, source=17).target) == sorted(target[source == 17])


@pytest.mark.parametrize(
    ("built", "text"),
    [
        (lambda: where(dx == 0, 5, 1), "5 if dx == 0 else 1"),
        (lambda: 1 + (distance != 0) * (dx == distance), "1 + (distance != 0) * (dx == distance)"),
        (lambda: Formula("1 + distance") * 2, "2 + 2 * distance"),
        (lambda: -Formula("(1) + (distance)"), "-1 - distance"),
        (lambda: Formula("-exp(dx)") ** 2, "exp(dx) ** 2"),
        (lambda: Formula("not(dx > 0)") * 5, "0 if dx > 0 else 5"),
        (lambda: 9 - Formula("1 if dx > 0 else 2"), "8 if dx > 0 else 7"),
    ],
)
def test_a_formula_that_is_built_means_what_it_says(built: Callable[[], Formula], text: str) -> None:
    def weights(weight: Formula | str) -> list[float]:
        model = rv.Model()
        cells = model.add_population("E", 9, positions=Grid((3, 3), (3, 3)))
        model.connect(cells, cells, rv.AllToAll(), weight=weight, delay=1)
        return list(model.synapses().weight)

    assert weights(built()) == pytest.approx(weights(text), rel=1e-4)


def test_rules_with_the_same_formula_are_equal() -> None:
    near, again, far = (rv.PairwiseBernoulli(distance < radius) for radius in (1, 1, 2))
    assert near == again != far != rv.PairwiseBernoulli(0.5) == rv.PairwiseBernoulli(0.5)
    assert len({near, again, far}) == 2


def test_a_formula_differs_from_none() -> None:
    others: list[Any] = [None]
    assert distance not in others
    assert all((distance != it) is True for it in others)
    # A plain `False` would pass for the number 0.
    with pytest.raises(rv.ModelError, match="cannot be part of a formula"):
        _ = distance == "dx"


def test_a_formula_gets_no_brackets_that_it_does_not_need() -> None:
    """Its text is part of the model, by which a run is recognised."""
    assert (
        1e-9 - exponential(distance / 2) * -3
    ).formula == "(1e-09 - (exponential((distance / 2.0), 1.0) * (-3.0)))"


def test_a_region_is_stimulated_and_read_across_the_wrap(run: rv.Run) -> None:
    corner = run.populations["E"][CORNER]
    assert 150 < len(corner) < 280
    assert set(map(tuple, np.sign(corner.positions))) == {(1, 1), (1, -1), (-1, 1), (-1, -1)}
    assert set(run.spikes("E", 11, 12).neurons) >= set(run.spikes(corner, 11, 12).neurons)
    assert len(run.spikes(corner, 11, 12.5)) > 0.9 * len(corner)
    spikes = run.spikes("E")
    np.testing.assert_array_equal(spikes.positions, sheet().populations["E"].positions[spikes.indices])
    np.testing.assert_array_equal(spikes.to_dataframe()[["x", "y"]], spikes.positions)


def test_patches_on_many_ranks_give_the_same_spikes(run: rv.Run) -> None:
    shared = rv.run(sheet(), 100, ranks=12, threads=1).spikes()
    assert len(shared) > 2000
    np.testing.assert_array_equal([shared.times, shared.neurons], [run.spikes().times, run.spikes().neurons])


def test_a_sheet_survives_its_model_file(tmp_path: Path) -> None:
    sheet().save(tmp_path / "sheet.toml")
    np.testing.assert_array_equal(rv.Model.load(tmp_path / "sheet.toml").synapses(), sheet().synapses())


def test_given_points_keep_their_order_unless_they_are_sorted() -> None:
    points = np.random.default_rng(1).random((1000, 3))
    np.testing.assert_array_equal(rv.Model().add_population("A", 1000, positions=points).positions, points)
    assert np.linalg.norm(np.diff(points[curve_order(points)], axis=0), axis=1).mean() < 0.15


def test_a_degree_that_a_mask_cannot_hold_is_refused() -> None:
    model = sheet()
    model.connect(
        "I", "I", rv.FixedIndegree(20), mask=Circular(0.1), allow_multapses=False, weight=1, delay=1
    )
    with pytest.raises(rv.ModelError, match="mask"):
        rv.run(model, 1)


def test_plots_show_the_sheet_and_a_neurons_partners(run: rv.Run) -> None:
    assert len(rv.plot.sheet(run, frames=3, ax=Figure().add_subplot()).child_axes) == 3
    ax = rv.plot.connections(run, run.populations["E"][5], ax=Figure().add_subplot())
    assert "8 negative" in [it.get_label() for it in ax.collections]


@pytest.mark.parametrize(("side", "lowest", "partners"), [(4, -0.5, 4), (5, 0.01, 2), (4, 0.01, None)])
def test_a_mask_that_ends_halfway_round_gives_all_neurons_the_same_partners_or_is_refused(
    side: int, lowest: float, partners: int | None
) -> None:
    model = rv.Model()
    ring = model.add_population("E", side, positions=rv.spatial.Grid((side, 1), (1, 1), wrap=True))
    mask = rv.spatial.Rectangular((lowest, -0.1), (0.5, 0.1))
    model.connect(ring, ring, rv.AllToAll(), mask=mask, weight=1, delay=1)
    if partners is None:
        with pytest.raises(rv.ModelError, match="exactly halfway round along x"):
            model.synapses()
    else:
        assert np.bincount(model.synapses().source).tolist() == [partners] * side


def test_a_variable_named_x_does_not_take_the_column_of_a_position() -> None:
    model = rv.Model()
    neuron = rv.NeuronModel("own", "x : 1", initial="x = 3")
    model.add_population("E", 1, neuron, record=["x"], positions=[[5.0, 7.0]])
    table = rv.run(model, 0.1, progress=False).samples("x").to_dataframe()
    assert table[["x", "y", "value"]].to_numpy().tolist() == [[5, 7, 3]]


def test_drawn_weights_between_two_distant_regions_are_accepted() -> None:
    model = rv.Model()
    cells = model.add_population("E", 4000, positions=rv.spatial.Random((3, 3)))
    left, right = (cells[rv.spatial.Circular(0.3, anchor=(x, 0))] for x in (-0.75, 0.75))
    weight = rv.LogNormal(0, 1) * rv.spatial.exp(-distance / 0.1)
    model.connect(left, right, rv.PairwiseBernoulli(0.1), weight=weight, delay=1)
    assert rv.run(model, 1, threads=1, progress=False).committed == 1
