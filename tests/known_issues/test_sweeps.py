"""Sweeps that differ from the runs that they stand for."""

import json
from pathlib import Path

import pytest

import ranvier as rv

from .expecting import fails_with, refusal, require, require_success
from .lab import QUIET, Lab, call, ranvier
from .models import Tree, listed, pair


def sweep(lab: Lab, model: Tree, duration_ms: float, *more: object) -> list[object]:
    return ["sweep", lab.file_of(model), "--out", "scan", "--duration", duration_ms, "--cores", 1, *more]


@fails_with("is_of_a_run", True, control=False)
def test_a_new_list_counts_in_the_order_of_the_script_or_is_refused(is_of_a_run: bool) -> None:
    """A run has its ends, and its list, in the order of the model."""
    model, rule = rv.Model(), rv.FromArrays([0, 1], [0, 0], weight=[-40, -40])
    first, second, target = (model.add_population(*it) for it in [("E", 4), ("I", 2), ("X", 1)])
    model.connect(second + first, target, rule, delay=1)
    if is_of_a_run:
        model = rv.run(model, 1, **QUIET).model
    said = refusal(lambda: model.set("projections.0.rule", rule))
    require(said or model.synapses().source.tolist() == [4, 5], "other neurons have the synapses")
    assert not said or "could count either way" in said


@fails_with("seeds", [7, 8], control=[7, 7])
def test_a_sweep_over_the_models_of_runs_uses_their_seeds(seeds: list[int]) -> None:
    """`sweep` passes a seed on only if all models have the same."""
    runs = [rv.run(rv.Model.from_dict(pair(20)), 50, seed=seed, **QUIET) for seed in seeds]
    table = rv.sweep(lambda nth: runs[nth].model, "scan", 50, vary={"nth": [0, 1]}, cores=1, progress=False)
    require(table.column("spike_digest") == [run.digest for run in runs], table.column("seed"))


@fails_with("options", ["--overwrite"], control=[])
def test_a_shorter_sweep_leaves_the_runs_that_are_right(lab: Lab, options: list[str]) -> None:
    ranvier(*sweep(lab, pair(20), 200))
    call(*sweep(lab, pair(20), 50, *options))
    status = json.loads(ranvier("status", "scan/seed=1", "--json"))
    require(status["committed_ms"] == 200, "the run was retired")


@fails_with("seed", 7, control=1)
def test_a_sweep_of_forks_goes_on_without_its_parent(lab: Lab, seed: int) -> None:
    """`RunRequest::seeds` looks for the forks' seed in the sweep's folder, and not in their stores."""
    lab.run(pair(20), "--seed", seed, duration_ms=50)
    ranvier(*sweep(lab, pair(20), 100, "--from", "store@50"))
    ranvier("remove", "store")
    require_success(call(*sweep(lab, pair(20), 150, "--from", "store@50")), "there is no run in")


@fails_with("is_deleted", True, control=False)
def test_a_sweep_goes_on_after_its_list_was_deleted(lab: Lab, is_deleted: bool) -> None:
    """`Sweep::prepare` does not look for the copies in its stores."""
    model = listed()
    ranvier(*sweep(lab, model, 50))
    if is_deleted:
        Path("list.parquet").unlink()
    require_success(call(*sweep(lab, model, 100)), "list.parquet")


@fails_with("tasks", 4, control=1)
def test_a_sweep_runs_in_one_of_several_tasks_of_srun(
    lab: Lab, monkeypatch: pytest.MonkeyPatch, tasks: int
) -> None:
    """Its runs inherit the variables of the step, and take themselves for copies of one launch."""
    for name, value in {"STEP_ID": 0, "STEP_NUM_TASKS": tasks, "STEP_NUM_NODES": 1, "PROCID": 0}.items():
        monkeypatch.setenv(f"SLURM_{name}", str(value))
    require_success(call(*sweep(lab, pair(20), 20)), "several copies were started")
