import gc
import inspect
import json
import subprocess
import sys
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest
import quantities

import ranvier as rv

from .support import ROOT, printed


def test_a_script_can_say_all_that_a_file_can() -> None:
    model = rv.Model("every-feature", rate_limit=300)
    e = model.add_population(
        "V1/E",
        80,
        params={"tau_m": rv.Normal(10, 1, min=5), "I_e": 100},
        V_m=rv.Uniform(-70, -55),
        poisson=rv.Poisson(rv.Schedule(np.arange(3) * 100, [8000, 0, 9000]), 20, stop=300),
        currents=[rv.Current(100, 0.3, 0.65)],
        record_V_m=np.array([7, 2]),
        record_interval=0.5,
    )
    params = {"refractory_input": True, "V_min": -80}
    i = model.add_population("V1/I", 20, "iaf_psc_delta", params, record_spikes=False, record_V_m=2)
    model.add_population("L2.3", 1, "iaf_psc_alpha")
    model.add_poisson_source("thalamus", 10, 120, start=700, stop=710)
    model.add_spike_source("cue", [np.array([1.1, 0.01, 0.3]), []])
    bans: dict[str, Any] = {"allow_autapses": False, "allow_multapses": False}
    weight, delay = rv.Normal(80, 8, min=0), rv.Normal(1.5, 0.75, min=0.05)
    model.connect(e, e, rv.FixedIndegree(10), weight=weight, delay=delay, **bans)
    model.connect(
        i, e, rv.PairwiseBernoulli(0.2), weight=rv.LogNormal(5, 0.5, negative=True), delay=0.15, **bans
    )
    model.connect("thalamus", i, rv.FixedOutdegree(4), weight=0.5, delay=300)
    model.connect(e, i, rv.FixedTotalNumber(1000), weight=0.1, delay=rv.Uniform(1, 2))
    model.connect("cue", "L2.3", rv.AllToAll(), weight=0, delay=0.05)

    assert model.to_dict() == tomllib.loads(
        (ROOT / "crates/model/tests/model/every-feature.toml").read_text()
    )


@pytest.mark.parametrize("name", ["model.json", "model.toml"])
def test_a_saved_model_loads_as_it_was(model: rv.Model, name: str) -> None:
    model.save(name)
    assert Path(name).read_text().startswith("{") == name.endswith("json")
    assert rv.Model.load(name).to_dict() == model.to_dict()
    assert rv.Model.load(name).populations["V2/E"].neurons == range(200, 300)


def test_synapses_are_those_that_the_command_prints(model: rv.Model) -> None:
    model.save("model.json")
    expected = printed("synapses", "model.json", "--seed=5").T.tolist()
    assert sorted(np.array(model.synapses(seed=5)).T.tolist()) == sorted(expected)
    assert np.bincount(model.synapses("V2/E").target)[200:].tolist() == [25] * 100
    assert np.array(model.connectivity())[:, 2, :3].tolist() == [[2000, 500, 0], [20, -90, 0]]


def test_lists_from_arrays_and_from_parquet_give_those_synapses() -> None:
    rows: dict[str, Any] = {"source": [2, 0, 1], "target": [1, 1, 0], "weight": [1.5, -2.0, 4.0]}
    pyarrow.parquet.write_table(pyarrow.table(rows), "list.parquet")
    for rule in rv.FromArrays(**rows), rv.FromParquet("list.parquet"):
        model = rv.Model()
        model.connect(model.add_population("A", 3), model.add_population("B", 2), rule, delay=0.3)
        found = sorted(np.array(model.synapses()).T.tolist())
        assert found == [[0, 4, -2, 0.3], [1, 3, 4, 0.3], [2, 4, 1.5, 0.3]]


def test_a_weight_that_a_list_would_overrule_is_refused_or_in_a_file_pointed_out(model: rv.Model) -> None:
    model, rule = model.copy(), rv.FromArrays([0], [5], weight=[7])
    with pytest.raises(rv.ModelError, match="weight: this has no effect"):
        model.connect("cue", "V2/E", rule, weight=1, delay=1)
    model.connect("cue", "V2/E", rule, delay=1)
    with pytest.raises(rv.ModelError, match="weight: this has no effect"):
        model.set("projections.*.weight", 1)

    model.save("model.json")
    tree = json.loads(Path("model.json").read_text())
    tree["projections"][-1]["weight"] = 1
    Path("model.json").write_text(json.dumps(tree))
    with pytest.warns(UserWarning, match="weight: this has no effect") as caught:
        loaded = [rv.Model.load("model.json"), rv.Model.from_dict(tree)]
    assert [warning.filename for warning in caught] == [__file__] * 2
    for same in loaded:
        np.testing.assert_array_equal(same.synapses("V2/E"), model.synapses("V2/E"))
    plan = subprocess.run(
        [sys.executable, "-m", "ranvier", "plan", "model.json"], capture_output=True, text=True
    )
    assert plan.returncode == 0
    assert "(cue->V2/E): this has no effect" in plan.stderr


def test_a_list_from_arrays_outlives_its_model_and_moves_with_its_file(model: rv.Model) -> None:
    model = model.copy()
    model.connect("cue", "V2/E", rv.FromArrays([0, 2], [5, 6], delay=[1, 2]), weight=500)
    expected = np.array(model.synapses("V2/E"))
    Path("here").mkdir()
    model.save("here/model.toml")
    run = rv.run(model, "store", 10, threads=1)
    del model
    gc.collect()
    Path("here").rename("there")
    for kept in rv.Model.load("there/model.toml"), run.model:
        np.testing.assert_array_equal(kept.synapses("V2/E"), expected)


def test_overrides_take_patterns_and_leave_copies_alone(model: rv.Model) -> None:
    changed = model.copy().set("populations.V1/*.params.I_e", rv.Uniform(0, 5))
    currents = [it.get("params", {}).get("I_e") for it in changed.to_dict()["populations"]]
    assert currents == [{"uniform": {"min": 0, "max": 5}}] * 2 + [None] * 3
    assert "I_e" not in str(model.to_dict())


def test_overrides_are_checked_together_and_a_refused_one_changes_nothing(model: rv.Model) -> None:
    before = model.to_dict()
    with pytest.raises(rv.ModelError, match="V_reset"):
        model.set("populations.*.params.V_reset", -50)
    assert model.to_dict() == before
    model.set({"populations.*.params.V_reset": -50, "populations.*.params.V_th": -40})
    assert model.to_dict()["populations"][0]["params"] == {"V_th": -40, "V_reset": -50}


def test_scaling_keeps_each_neurons_inputs(model: rv.Model) -> None:
    half = model.scaled(0.5)
    assert (half.populations["V2/E"].size, model.populations["V2/E"].size) == (50, 100)
    assert len(half.synapses("V2/E").source) == 50 * 25


def test_a_population_follows_its_model_when_a_size_is_changed() -> None:
    model = rv.Model()
    first, second = (model.add_population(name, 10, "iaf_psc_exp") for name in "AB")
    all_of_first = first[:]
    model.set("populations.A.size", 30)
    assert (len(first), all_of_first[-2:].indices, second.first) == (30, range(28, 30), 30)
    model.copy().set("populations.A.size", 5)
    assert len(first) == 30


def join(model: rv.Model, rule: rv.Rule, target: str | rv.Population = "V2/E", delay: float = 1) -> None:
    model.connect("V1/E", target, rule, weight=1, delay=delay)


MISTAKES: list[tuple[Callable[[rv.Model], object], type[rv.RanvierError], str]] = [
    (lambda m: m.add_population("X", 1, params={"tau_mem": 1}), rv.UnknownNameError, 'X: .*mean "tau_m"'),
    (lambda m: m.add_population("X", 1, "iaf_psc_expo"), rv.UnknownNameError, 'mean "iaf_psc_exp"'),
    (lambda m: m.add_population("X", -1), rv.ModelError, "X: size: -1"),
    (lambda m: m.add_population("X", 1, V_m=np.nan), rv.ModelError, r"\d: initial.V_m: NaN"),
    (lambda m: m.add_population("X", 1, V_m=-70 * quantities.ms), rv.ModelError, "is in ms"),
    (lambda m: m.add_population("cue", 1), rv.ModelError, "already"),
    (lambda m: join(m, rv.AllToAll(), "v2/E"), rv.UnknownNameError, 'mean "V2/E"'),
    (lambda m: join(m, rv.AllToAll(), "cue"), rv.ModelError, "V1/E->cue: target"),
    (lambda m: join(m, rv.AllToAll(), delay=0.01), rv.ModelError, "V1/E->V2/E: delay"),
    (lambda m: join(m, rv.OneToOne()), rv.ModelError, "160"),
    (lambda m: join(m, rv.FromArrays([0, -1], [0, 0])), rv.ModelError, r"source\[1\] is -1"),
    (lambda m: join(m, rv.FromArrays([0], [0.5])), rv.ModelError, r"target\[0\] is 0.5"),
    (lambda m: join(m, rv.FromArrays([0], [100])), rv.ModelError, "100"),
    (lambda m: join(m, rv.FromArrays([0], [0, 1])), rv.ModelError, "1 sources and 2 targets"),
    (lambda m: m.set("populations.V1/E.sise", 3), rv.UnknownNameError, 'mean "size"'),
]


@pytest.mark.parametrize(("mistake", "kind", "message"), MISTAKES)
def test_a_mistake_is_refused_where_it_is_made(
    model: rv.Model, mistake: Callable[[rv.Model], object], kind: type[rv.RanvierError], message: str
) -> None:
    before = model.to_dict()
    with pytest.raises(kind, match=message) as caught:
        mistake(model)
    ours = [frame for frame in inspect.getinnerframes(caught.tb) if frame.filename == __file__]
    assert str(caught.value).startswith(f"test_model.py:{ours[-1].lineno}: ")
    assert model.to_dict() == before


@pytest.mark.parametrize(
    ("weight", "mean"),
    [
        (rv.Normal(5, 1), 5),
        (rv.LogNormal(0, 1), np.exp(0.5)),
        (rv.LogNormal(0, 3), np.exp(4.5)),
        (rv.Gamma(0.05, 2), 0.1),
        (rv.LogNormal(0, 1) * (1 + 0 * rv.spatial.distance), np.exp(0.5)),
        (rv.spatial.exp(rv.Normal(0, 1) + 0 * rv.spatial.distance), np.exp(0.5)),
    ],
)
def test_the_mean_weight_counts_a_long_tail(weight: Any, mean: float) -> None:
    model = rv.Model()
    cells = model.add_population("E", 100, positions=rv.spatial.Random((1, 1)))
    model.connect(cells, cells, rv.AllToAll(), weight=weight, delay=1)
    assert model.connectivity().weight[0, 0] == pytest.approx(mean, rel=0.005)


def test_the_model_of_a_run_gives_the_synapses_of_its_seed() -> None:
    model = rv.Model()
    cells = model.add_population("E", 30)
    model.connect(cells, cells, rv.FixedIndegree(3), weight=1, delay=1)
    run = rv.run(model, 1, seed=7, threads=1, progress=False)
    np.testing.assert_array_equal(run.model.synapses(), model.synapses(seed=7))
    np.testing.assert_array_equal(run.model.synapses(seed=1), model.synapses())
    assert not np.array_equal(run.model.synapses(), model.synapses())


def test_a_url_that_a_path_has_spoilt_is_not_taken_for_a_folder(model: rv.Model) -> None:
    with pytest.raises(rv.UsageError, match="second slash"):
        rv.run(model, Path("s3://bucket/run"), 1)
    assert not Path("s3:").exists()
