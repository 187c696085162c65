"""Connection lists go wherever their models and stores go."""

import copy
import gc
import json
import pickle
import shutil
import tempfile
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest
from pyarrow import parquet

import ranvier as rv

from .support import column, report_data


def listed() -> rv.Model:
    model = column()
    model.connect("cue", "V2/E", rv.FromArrays([0, 2], [5, 6], delay=[1, 2]), weight=5000)
    return model


def assert_same_synapses(model: rv.Model) -> None:
    np.testing.assert_array_equal(model.synapses("V2/E"), listed().synapses("V2/E"))


@pytest.fixture
def temporary(monkeypatch: pytest.MonkeyPatch) -> Path:
    """The system's temporary folder."""
    folder = Path("tmp").absolute()
    folder.mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(folder))
    return folder


COPIES: dict[str, Callable[[rv.Model], rv.Model]] = {
    "copy": rv.Model.copy,
    "deepcopy": copy.deepcopy,
    "pickle": lambda model: pickle.loads(pickle.dumps(model)),
    "dict": lambda model: rv.Model.from_dict(model.to_dict()),
    "json": lambda model: rv.Model.from_dict(json.loads(json.dumps(model.to_dict()))),
    "set": lambda model: column().set("projections", model.to_dict()["projections"]),
}


@pytest.mark.parametrize("way", COPIES)
def test_a_copy_of_a_model_has_the_arrays_synapses_by_itself(way: str, temporary: Path) -> None:
    copied = COPIES[way](listed())
    gc.collect()
    assert list(temporary.iterdir()) == []
    assert_same_synapses(copied)
    Path("here").mkdir()
    copied.save("here/model.json")
    del copied
    gc.collect()
    assert_same_synapses(rv.Model.load(Path("here").rename("there") / "model.json"))


def test_a_list_that_was_replaced_is_let_go() -> None:
    model = listed()
    for size in 10_000, 2:
        delays = 1 + np.random.default_rng(1).random(size)
        model.set("projections.cue->V2/E.rule", rv.FromArrays([0] * size, [0] * size, delay=delays))
    assert len(pickle.dumps(model)) < 20_000


@pytest.mark.parametrize("given_as", ["arrays", "file"])
def test_a_moved_store_needs_nothing_else(given_as: str, temporary: Path) -> None:
    whole = rv.run(listed(), "whole", 100, threads=1)
    listed().save("model.toml", lists="lists")
    rv.run(listed() if given_as == "arrays" else "model.toml", "store", 40, window=20, threads=1)
    shutil.rmtree("lists")
    moved = rv.open(Path("store").rename("moved"))
    assert_same_synapses(moved.model)

    min(Path("moved/spikes").rglob("*.part")).unlink()
    moved.verify(repair=True)
    rv.run(moved.model if given_as == "arrays" else "model.toml", "moved", 45, threads=1)
    child = rv.run(moved.model, "child", 60, start_from=moved.at(45), threads=1)
    assert rv.run(moved.model, "moved", 100, threads=1).digest == whole.digest

    moved.model.save("saved.json")
    shutil.rmtree("moved")
    assert_same_synapses(rv.Model.load("saved.json"))
    child = rv.run(pickle.loads(pickle.dumps(child.model)), "child", 100, start_from="moved", threads=1)
    np.testing.assert_array_equal(child.spikes().neurons, whole.spikes(start=45).neurons)
    assert list(temporary.iterdir()) == []


def test_a_warm_up_with_arrays_that_is_made_again_is_the_same_parent() -> None:
    for end in 20, 30:
        warm = rv.run(listed(), "warm", 10, threads=1)
        assert rv.run(listed(), "trial", end, start_from=warm, threads=1).committed == end
        shutil.rmtree("warm")


@pytest.mark.parametrize("launcher", [[], ["env"]])
def test_a_refused_run_leaves_nothing_behind(launcher: list[str]) -> None:
    Path("foreign").mkdir()
    Path("foreign/thesis.tex").touch()
    rv.run(column(), "other", 1, threads=1)
    before = sorted(Path().rglob("*"))
    with pytest.raises(rv.StoreError, match=r"thesis\.tex"):
        rv.run(listed(), "foreign", 10, launcher=launcher)
    with pytest.raises(rv.DifferentRunError):
        rv.run(listed(), "other", 10, launcher=launcher)
    with pytest.raises(rv.UsageError):
        rv.run(listed(), "new/store", 10, launcher=launcher, min_machines=2)
    assert sorted(Path().rglob("*")) == before


def test_a_file_that_holds_another_list_by_now_is_refused() -> None:
    def write(weight: float) -> rv.FromParquet:
        parquet.write_table(pyarrow.table({"source": [0], "target": [1], "weight": [weight]}), "list.parquet")
        return rv.FromParquet("list.parquet")

    model = rv.Model()
    model.add_population("E", 2)
    model.connect("E", "E", write(1.0), delay=1)
    rule = write(-5.0)
    for use in lambda: rv.run(model, 1), lambda: model.save("model.json"):
        with pytest.raises(rv.ModelError, match="has changed since it entered the model"):
            use()
    run = rv.run(model.set("projections.0.rule", rule), 1, progress=False)
    assert run.model.synapses().weight.tolist() == [-5]


def test_summaries_have_the_synapses_and_the_mean_weight_of_a_list() -> None:
    model = rv.Model()
    first, second = (model.add_population(name, 2) for name in "AB")
    listed = rv.FromArrays([0, 1, 1, 0, 3], [0, 0, 1, 1, 2], [-10, 6, 6, 6, -3])
    model.connect(first + second, first + second, listed, delay=1)
    run = rv.run(model, 1, progress=False)
    for synapses, weights in model.connectivity(), run.model.connectivity():
        assert (synapses.tolist(), weights.tolist()) == ([[4, 0], [0, 1]], [[2, 0], [0, -3]])
    assert report_data(run)["wiring"]["by_population"]["cells"] == [
        [0, 0, 2, 2, False],
        [1, 1, 0.5, -3, True],
    ]


@pytest.mark.parametrize("kind", [pyarrow.duration("us"), pyarrow.duration("s"), pyarrow.time64("us")])
def test_delays_that_are_time_deltas_are_not_taken_for_ms(kind: pyarrow.DataType) -> None:
    def connect(kind: pyarrow.DataType) -> None:
        rows = pyarrow.table({"source": [0], "target": [1], "delay": pyarrow.array([15], kind)})
        pyarrow.parquet.write_table(rows, "list.parquet")
        model = rv.Model()
        cells = model.add_population("E", 2)
        model.connect(cells, cells, rv.FromParquet("list.parquet"), weight=1)

    connect(pyarrow.duration("ms"))
    with pytest.raises(rv.ModelError, match='time deltas in the column "delay"'):
        connect(kind)


def test_a_list_with_two_columns_of_weights_is_refused() -> None:
    rows = pyarrow.table([[0], [1], [1.0], [2.0]], names=["source", "target", "weight", "weight"])
    pyarrow.parquet.write_table(rows, "list.parquet")
    model = rv.Model()
    cells = model.add_population("E", 2)
    with pytest.raises(rv.ModelError, match='several columns "weight"'):
        model.connect(cells, cells, rv.FromParquet("list.parquet"), delay=1)


def test_a_list_between_unions_is_not_mistaken_for_the_next() -> None:
    model = rv.Model()
    a, b = model.add_spike_source("a", [[1]]), model.add_spike_source("b", [[5]])
    cells = model.add_population("cells", 4, "iaf_psc_delta")
    for targets in [0, 1], [2, 3]:
        model.connect(a + b, cells, rv.FromArrays([0, 1], targets), weight=99, delay=1)
    spikes = rv.run(model, duration=10, progress=False).spikes(cells)
    assert list(zip(spikes.times, spikes.indices, strict=True)) == [(2, 0), (2, 2), (6, 1), (6, 3)]


def test_a_list_that_fails_its_own_checksum_is_refused() -> None:
    table = pyarrow.table({"source": [0, 1], "target": [1, 0], "weight": [1.0, 7.25]})
    pyarrow.parquet.write_table(
        table, path := Path("list.parquet"), write_page_checksum=True, compression="none"
    )
    path.write_bytes(path.read_bytes().replace(np.float64(7.25).tobytes(), np.float64(1856).tobytes()))
    tree = {
        "populations": [{"name": "E", "size": 2, "model": "iaf_psc_exp"}],
        "projections": [{"source": "E", "target": "E", "rule": {"list": str(path)}, "delay": 1}],
    }
    with pytest.raises(rv.RanvierError, match="checksum"):
        rv.Model.from_dict(tree).synapses()
