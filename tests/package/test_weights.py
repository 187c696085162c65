"""Reading what plastic synapses have learnt."""

import contextlib
import subprocess
import sys
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from pyarrow import parquet

import ranvier as rv


@pytest.fixture(scope="module")
def trained() -> rv.Run:
    model = rv.Model()
    inputs = model.add_poisson_source("inputs", 30, rate=40)
    cells = model.add_population("cells", 10, "iaf_psc_exp", params={"I_e": 400, "tau_minus": 25})
    model.connect(
        inputs,
        cells,
        weight=np.random.default_rng(1).uniform(20, 80, (10, 30)),
        delay=1,
        synapse_model="stdp_synapse",
        params={"lambda": 0.1},
        record={"weights": {"targets": [2, 7], "interval": 50}, "histogram": {"bins": 10, "interval": 250}},
    )
    model.connect(cells, cells, rv.FixedIndegree(3), weight=-10, delay=1)
    return rv.run(model, 500, ranks=2)


def test_weights_belong_to_the_plastic_synapses_of_the_model(trained: rv.Run) -> None:
    learnt, first = trained.weights(), trained.model.synapses()
    assert sorted(zip(learnt.source, learnt.target, strict=True)) == sorted(
        (source, target) for source, target, weight, _ in zip(*first, strict=True) if weight > 0
    )
    assert not set(learnt.weight) & set(first.weight)
    part = trained.weights(target=trained.populations["cells"][4:6])
    np.testing.assert_array_equal(part.weight, learnt.weight[np.isin(learnt.target, [34, 35])])


def test_the_last_record_shows_the_weights_of_the_last_commit(trained: rv.Run) -> None:
    learnt, traces, histograms = trained.weights(), trained.weight_traces(), trained.weight_histograms()
    chosen = np.isin(learnt.target, [32, 37])
    np.testing.assert_array_equal(traces.times, np.arange(50, 501, 50))
    np.testing.assert_array_equal(traces.source, learnt.source[chosen])
    np.testing.assert_array_equal(traces.weights[-1], learnt.weight[chosen])
    np.testing.assert_array_equal(histograms.times, [250, 500])
    np.testing.assert_array_equal(histograms.counts[-1], np.histogram(learnt.weight, histograms.edges)[0])
    assert '"histograms":[[250.0,' in trained.report().html


def test_weights_are_written_as_parquet(trained: rv.Run, tmp_path: Path) -> None:
    trained.export_weights(tmp_path / "weights.parquet")
    table = parquet.read_table(tmp_path / "weights.parquet")
    for name, column in trained.weights()._asdict().items():
        np.testing.assert_array_equal(table[name], column)


@pytest.mark.parametrize("number", [-2, 9, 2**64])
def test_a_projection_that_is_not_there_is_refused_with_a_reason(trained: rv.Run, number: int) -> None:
    for read in (trained.weights, trained.weight_traces, partial(trained.replay_weights, None, None)):
        with pytest.raises(rv.RanvierError, match="projection"):
            read(projection=number)


def test_a_choice_without_plastic_synapses_is_refused(trained: rv.Run) -> None:
    with pytest.raises(rv.UsageError, match=r"the model has 0 \(inputs->cells\)"):
        trained.weights(source="cells")


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"weight": 0, "params": {"Wmax": 1e15}}, "would be distorted.* lower Wmax"),
        ({"learning": "no"}, "give true or false"),
        ({"allow_autapses": "false"}, "give true or false"),
        ({"record": {"histogram": {"min": -1e308, "max": 1e308}}}, "give a weight within"),
        ({"weight": -1, "synapse_model": "stdp_pl_synapse_hom"}, "choose a rule that takes negative ones"),
    ],
)
def test_what_would_be_misread_or_rounded_away_is_refused(keys: dict[str, Any], message: str) -> None:
    def attempt() -> None:
        model = rv.Model()
        cells = model.add_population("cells", 2)
        usual: dict[str, Any] = {"weight": 1, "delay": 1, "synapse_model": "stdp_synapse"}
        model.connect(cells, cells, rv.AllToAll(), **usual | keys)
        rv.run(model, 1, progress=False)

    with pytest.raises(rv.ModelError, match=message):
        attempt()


def test_the_weights_of_a_union_come_by_target_and_then_by_source() -> None:
    model = rv.Model()
    both = model.add_poisson_source("A", 2, rate=200), model.add_population("B", 2, params={"I_e": 900})
    wiring: dict[str, Any] = {"synapse_model": "stdp_synapse", "record": {"weights": {"interval": 100}}}
    model.connect(both[0] + both[1], both[1], rv.AllToAll(), weight=rv.Uniform(1, 50), delay=1, **wiring)
    run = rv.run(model, 100, progress=False)
    last, traces = run.weights(), run.weight_traces()
    for synapses in last, traces:
        assert synapses.target.tolist() == [2] * 4 + [3] * 4
        assert synapses.source.tolist() == [0, 1, 2, 3] * 2
    assert traces.weights[-1].tolist() == last.weight.tolist()


def test_a_histogram_of_a_union_has_the_same_bins_for_all_its_populations() -> None:
    layers = [
        {"name": name, "size": 1, "model": "iaf_psc_exp", "positions": {"points": [[0, 0, z]]}}
        for name, z in zip("SAB", [0, 1, 3], strict=True)
    ]
    wiring = {
        "source": "S",
        "target": ["A", "B"],
        "rule": "all_to_all",
        "weight": "90 / distance",
        "delay": 1,
    }
    learning = {"synapse_model": "stdp_pl_synapse_hom", "record": {"histogram": {"interval": 1, "bins": 9}}}
    run = rv.run(
        rv.Model.from_dict({"populations": layers, "projections": [wiring | learning]}), 1, progress=False
    )
    histograms = run.weight_histograms()
    assert histograms.counts[-1].tolist() == np.histogram(run.weights().weight, histograms.edges)[0].tolist()


@pytest.mark.parametrize(("target", "is_refused"), [(1, True), (0, False)])
def test_a_list_is_refused_if_a_neuron_would_lose_all_its_weights(target: int, is_refused: bool) -> None:
    model = rv.Model()
    cells = model.add_population("cells", 2)
    model.connect(cells, cells, rv.FromArrays([0, 1], [0, target]), weight=np.array([1e9, 1e-7]), delay=1)
    with (
        pytest.raises(rv.RanvierError, match="would be distorted") if is_refused else contextlib.nullcontext()
    ):
        rv.run(model, 1, progress=False)


def test_reading_weights_leaves_no_threads_that_a_forked_worker_would_wait_for() -> None:
    model = rv.Model()
    cells = model.add_population("E", 10_000)
    model.connect(cells, cells, rv.FixedIndegree(2), weight=5, delay=1, synapse_model="stdp_synapse")
    rv.run(model, "store", 1, progress=False)
    script = """
import multiprocessing, ranvier as rv
def count(store):
    return len(rv.open(store).weights().weight)
count("store")
with multiprocessing.get_context("fork").Pool(1) as pool:
    print(pool.apply_async(count, ["store"]).get(300))
"""
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "20000\n"


def test_a_formula_keeps_the_light_weights_of_a_lognormal_or_is_refused() -> None:
    def weights(draw: rv.LogNormal) -> Any:
        model = rv.Model()
        cells = model.add_population("E", 300, positions=rv.spatial.Random(extent=(1, 1)))
        weight = draw * rv.spatial.exp(-rv.spatial.distance / 100)
        model.connect(cells, cells, rv.AllToAll(), weight=weight, delay=1.0)
        return model.synapses().weight

    assert np.all(weights(rv.LogNormal(0, 1)) > 0)
    with pytest.raises(rv.ModelError, match='cut its tail off with "max"'):
        weights(rv.LogNormal(0, 3))
    assert np.mean(weights(rv.LogNormal(0, 3, max=1e4)) == 0) < 1e-3


def test_weights_that_a_run_would_refuse_are_not_listed() -> None:
    model = rv.Model()
    sheet = model.add_population("sheet", 100, "iaf_psc_exp", positions=rv.spatial.Grid([10, 10], [10, 10]))
    model.connect(sheet, sheet, rv.AllToAll(), weight="1 / (distance + 1e-9)", delay=1)
    with pytest.raises(rv.ModelError, match="would become 0"):
        model.synapses()


@pytest.mark.parametrize("kind", ["weights", "histogram"])
def test_recorded_weights_are_read_on_either_side_of_a_change_of_recording(
    trained: rv.Run, kind: str
) -> None:
    with rv.Simulation(model := trained.model, threads=1, progress=False) as simulation:
        simulation.run(250)
        model.set(f"projections.0.record.{kind}.targets", [1])
        model.set("populations.cells.record.spikes", {"neurons": {"stop": 2}})
        run = simulation.run(250)
    read = run.weight_traces if kind == "weights" else run.weight_histograms
    assert (read(stop=250).times[-1], read(start=250).times[-1]) == (250, 500)
    with pytest.raises(rv.RanvierError, match="give start=250 or stop=250"):
        run.export("spikes.h5")


def test_an_assignment_to_learnt_weights_in_the_past_is_not_passed_over(
    trained: rv.Run, capfd: pytest.CaptureFixture[str]
) -> None:
    model = trained.model.set("projections.0.assignments", [{"time": 0, "weight": 0}])
    rv.run(model, 501, start_from=trained, threads=1, progress=False)
    assert "which is past" in capfd.readouterr().err
    with pytest.raises(rv.DifferentRunError, match="which is past"):
        rv.run(model, trained.save("store").store, 501, change_at=500, threads=1, progress=False)
