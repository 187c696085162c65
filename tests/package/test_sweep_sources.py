"""A sweep's runs are those that single launches would make of the same models, parents and lists."""

import json
import shutil
from pathlib import Path
from typing import Any

import pytest

import ranvier as rv

QUIET: dict[str, Any] = {"threads": 1, "progress": False}


def noisy() -> rv.Model:
    model = rv.Model()
    inputs, cells = model.add_poisson_source("inputs", 4, rate=200), model.add_population("cells", 2)
    model.connect(inputs, cells, rv.FromArrays([0, 1], [0, 1], [900, 800]), delay=1)
    return model


def test_the_models_of_runs_keep_their_seeds() -> None:
    runs = [rv.run(noisy(), f"run{seed}", 50, seed=seed, **QUIET) for seed in (7, 8, 1)]
    digests = [run.digest for run in runs]
    models = [runs[0].model, runs[1].model, noisy()]
    table = rv.sweep(lambda nth: models[nth], "scan", 50, vary={"nth": range(3)}, **QUIET)
    assert table.column("spike_digest") == digests
    points = [{"model": f"run{seed}"} for seed in (7, 8, 1)]
    assert rv.sweep(runs[0], "stores", 50, points=points, **QUIET).column("spike_digest") == digests
    assert rv.sweep("run7", "paths", 50, points=points, **QUIET).column("spike_digest") == digests


def test_forks_go_on_without_their_parent() -> None:
    rv.run(noisy(), "warm", 50, seed=7, trial=2, **QUIET)
    rv.sweep(noisy(), "scan", 100, start_from="warm@50", **QUIET)
    fork = rv.run(noisy(), None, 150, start_from="warm@50", **QUIET)
    shutil.rmtree("warm")
    table = rv.sweep(noisy(), "scan", 150, start_from="warm@50", **QUIET)
    assert table.column("spike_digest") == [fork.digest]


def test_but_not_if_nothing_tells_which_of_their_trials_was_the_parent_s() -> None:
    rv.run(noisy(), "warm", 50, trial=2, **QUIET)
    rv.sweep(noisy(), "scan", 100, start_from="warm@50", trials=[1, 2], **QUIET)
    shutil.rmtree("warm")
    with pytest.raises(rv.RanvierError, match="differ in their seeds or trials"):
        rv.sweep(noisy(), "scan", 100, start_from="warm@50", **QUIET)
    assert rv.sweep(noisy(), "scan", 110, start_from="warm@50", trials=[2], **QUIET).column("state") == [
        "finished"
    ]


def test_a_sweep_goes_on_and_grows_after_its_list_was_deleted() -> None:
    noisy().save("model.json")
    rv.sweep("model.json", "scan", 50, **QUIET)
    Path(json.loads(Path("model.json").read_text())["projections"][0]["rule"]["list"]).unlink()
    table = rv.sweep("model.json", "scan", 100, seeds=[1, 2], **QUIET)
    assert table.column("spike_digest") == [
        rv.run(noisy(), None, 100, seed=it, **QUIET).digest for it in (1, 2)
    ]


@pytest.mark.parametrize(
    "variables",
    [
        "SLURM_STEP_ID=0 SLURM_STEP_NUM_TASKS=4 SLURM_STEP_NUM_NODES=1 SLURM_PROCID=0",
        "OMPI_COMM_WORLD_RANK=1 OMPI_COMM_WORLD_SIZE=2 OMPI_COMM_WORLD_LOCAL_SIZE=2",
    ],
    ids=["srun", "mpirun"],
)
def test_a_sweep_runs_in_one_of_several_tasks(monkeypatch: pytest.MonkeyPatch, variables: str) -> None:
    for name, value in (it.split("=") for it in variables.split()):
        monkeypatch.setenv(name, value)
    assert rv.sweep(noisy(), "scan", 20, **QUIET).column("state") == ["finished"]


def test_the_model_of_a_run_knows_that_its_script_counted_a_list_in_another_order() -> None:
    model, rule = rv.Model(), rv.FromArrays([0, 1], [0, 0], weight=[-40, -40])
    first, second, target = (model.add_population(*it) for it in [("E", 4), ("I", 2), ("X", 1)])
    model.connect(second + first, target, rule, delay=1)
    model.connect(first + second, target, rule, delay=1)
    run = rv.run(model, "run", 1, **QUIET)
    with pytest.raises(rv.ModelError, match="could count either way"):
        rv.sweep(run, "scan", 1, vary={"projections.0.rule": [rule]}, **QUIET)
    model.save("model.json")
    for saved in rv.Model.load("model.json"), rv.Model.from_dict(json.loads(Path("model.json").read_text())):
        with pytest.raises(rv.ModelError, match="could count either way"):
            saved.set("projections.0.rule", rule)
    changed = run.model.set("projections.1.rule", rv.FromArrays([2], [0], weight=[-40]))
    assert sorted(changed.synapses().source) == [2, 4, 5]


def test_numbers_that_a_script_has_drawn_are_not_repeated_under_another_seed() -> None:
    rv.run(noisy().set("drawn_with_seed", 3), "run", 1, seed=3, **QUIET)
    table = rv.sweep("run", "scan", 1, seeds=[3, 4], trials=[1], **QUIET)
    assert table.column("state") == ["finished", "failed"]
    assert "which the seed 4 would repeat" in table.column("error")[1]
    assert rv.run(rv.open("run").model.set("drawn_with_seed", None), None, 1, seed=4, **QUIET).seed == 4


def test_a_sweep_grows_although_one_of_its_forks_has_lost_its_first_state() -> None:
    rv.run(noisy(), "warm", 50, **QUIET)
    rv.sweep(noisy(), "scan", 100, start_from="warm@25", trials=[1], **QUIET)
    next(Path("scan/seed=1_trial=1/state").glob("fork-*/*")).unlink()
    table = rv.sweep(noisy(), "scan", 100, start_from="warm@25", trials=[1, 2], **QUIET)
    assert (
        table.column("spike_digest")[1]
        == rv.run(noisy(), None, 100, start_from="warm@25", trial=2, **QUIET).digest
    )


def test_a_point_whose_list_is_gone_gets_no_other_point_s() -> None:
    points, digests = [], []
    for name, weight in ("a", 900), ("b", 9000):
        model = noisy().set("projections.0.rule", rv.FromArrays([0], [0], [weight]))
        Path(name).mkdir()
        model.save(file := Path(name, "model.json"))
        [synapses] = Path(name).rglob("*.parquet")
        file.write_text(file.read_text().replace(str(synapses.relative_to(name)), "list.parquet"))
        synapses.rename(Path(name, "list.parquet"))
        points.append({"model": str(file), "name": name})
        digests += [rv.run(model, None, 50, seed=seed, **QUIET).digest for seed in (1, 2)]
    rv.sweep("a/model.json", "scan", 50, points=points, **QUIET)
    Path("b/list.parquet").unlink()
    table = rv.sweep("a/model.json", "scan", 50, points=points, seeds=[1, 2], **QUIET)
    assert table.column("spike_digest") == digests
    assert len(set(digests)) == 4


def test_a_sweep_whose_parent_is_gone_does_not_mix_two_warm_ups() -> None:
    for trial in 1, 2:
        rv.run(noisy(), "warm", 50, trial=trial, overwrite=True, **QUIET)
        rv.sweep(noisy(), "scan", 100, start_from="warm@50", trials=[trial], **QUIET)
    shutil.rmtree("warm")
    with pytest.raises(rv.RanvierError, match="began from different states"):
        rv.sweep(noisy(), "scan", 100, start_from="warm@50", trials=[1, 2], **QUIET)
