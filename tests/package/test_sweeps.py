"""Sweeps, and finding their runs, from Python. The command's own tests have the faults."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import ranvier as rv


def ring(current: float = 0, weight: rv.Value = 30) -> rv.Model:
    model = rv.Model("ring")
    cells = model.add_population("E", 20, params={"I_e": current}, poisson=rv.Poisson(8000, 25))
    model.connect(
        cells, cells, rv.FromArrays(np.arange(20), np.roll(np.arange(20), 1)), weight=weight, delay=1
    )
    return model


def test_paths_and_a_function_give_the_runs_that_one_would_make_by_hand() -> None:
    currents, weights = np.array([0.0, 40.0]), [10, rv.Uniform(0, 90)]
    paths = {"populations.E.params.I_e": currents, "projections.E->E.weight": weights}
    by_path = rv.sweep(ring(), "paths", 100, vary=paths, seeds=[4], cores=2, progress=False)  # type: ignore[arg-type]
    by_function = rv.sweep(
        ring,
        "function",
        100,
        points=[{"current": it} for it in currents],
        vary={"weight": weights},
        seeds=[4],
        measure=lambda run: {"first_ms": run.spikes().times[0]},
        cores=2,
        progress=False,
    )
    last = rv.run(ring(40, rv.Uniform(0, 90)), duration=100, seed=4, threads=1, progress=False)
    assert by_path.column("spike_digest") == by_function.column("spike_digest")
    assert len(set(by_path.column("spike_digest"))) == 4
    assert (by_function[-1]["spike_digest"], by_function[-1]["first_ms"]) == (
        last.digest,
        last.spikes().times[0],
    )
    assert by_function.to_dataframe()["current"].tolist() == [0, 0, 40, 40]


def test_connection_lists_are_varied_by_their_names_beside_the_model() -> None:
    for weight in 10, 900:
        model = rv.Model()
        cells = model.add_population("E", 2, params={"I_e": [400, 370]})
        model.connect(cells, cells, rv.FromArrays([0], [1], [weight], [1]))
        model.save("model.json")
    lists = [{"list": path.name} for path in Path().glob("*.parquet")]
    table = rv.sweep("model.json", "runs", 100, vary={"projections.0.rule": lists}, cores=2, progress=False)
    assert {rv.open(it).model.synapses().weight[0] for it in table.column("store")} == {10, 900}


def test_a_failure_is_a_row_and_a_mistake_is_an_error(capsys: pytest.CaptureFixture[str]) -> None:
    table = rv.sweep(
        ring(), "runs", 10, vary={"populations.E.params.tau_m": [-1, 5]}, cores=1, progress=False
    )
    assert table.column("state") == ["failed", "finished"]
    assert "tau_m is -1" in table[0]["error"]
    assert "tau_m=-1_seed=1 failed" in capsys.readouterr().err
    with pytest.raises(rv.UsageError, match='did you mean "tau_m"'):
        rv.sweep(ring(), "runs", 10, vary={"populations.E.params.tau_n": [5]}, progress=False)
    with pytest.raises(rv.UsageError, match="range"):
        rv.sweep(ring(), "runs", 10, seeds=5)  # type: ignore[arg-type]


def test_a_store_records_the_script_and_can_be_found_and_compared() -> None:
    ring().save("ring.json")
    Path("script.py").write_text(
        "import ranvier as rv\nrv.run('ring.json', 'runs/a', 50, note='first', threads=1)"
    )
    subprocess.run([sys.executable, "script.py", "--size", "a b"], check=True)
    other = rv.run(ring(current=90), "runs/b", 50, threads=1, progress=False)

    [found] = rv.list_runs("runs", note="first", newer_than="1d")
    assert found["command"].endswith(" script.py --size 'a b'")
    other.note = "-second"
    assert (other.note, rv.list_runs("runs").column("note")) == ("-second", ["first", "-second"])
    assert rv.diff(found["store"], other)["model"] == ["populations.E.params.I_e is 0, not 90"]


def test_paths_are_varied_in_the_points_own_models() -> None:
    ring().save("own.json")
    vary = {"populations.E.params.I_e": iter([0, 200])}
    table = rv.sweep(ring(9), "own", 50, points=[{"model": "own.json"}], vary=vary, cores=2, progress=False)
    by_hand = [rv.run(ring(it), duration=50, threads=1, progress=False).digest for it in (0, 200)]
    assert table.column("spike_digest") == by_hand


def test_a_sweep_of_a_run_has_its_seed_and_measures_no_further_than_its_duration() -> None:
    def measured(duration: float) -> object:
        [row] = rv.sweep(first, "swept", duration, measure=lambda run: {"digest": run.digest}, progress=False)
        return row["digest"]

    first = rv.run(ring(), "first", 50, seed=7, trial=2, threads=1, progress=False)
    assert [measured(it) == first.digest for it in (50, 100, 50)] == [True, False, True]


@pytest.mark.parametrize("by_path", [True, False])
def test_lists_of_synapses_can_be_swept(by_path: bool) -> None:
    def connected(rule: rv.FromArrays) -> rv.Model:
        model = rv.Model()
        model.connect(cells := model.add_population("E", 2), cells, rule)
        return model

    def swept() -> list[str]:
        model, name = (connected(rules[0]), "projections.0.rule") if by_path else (connected, "rule")
        return rv.sweep(model, "swept", 1, vary={name: rules}, cores=1, progress=False).column("store")

    rules = [rv.FromArrays([0], [1], [weight], [1]) for weight in (10, 900)]
    assert [rv.open(it).model.synapses().weight[0] for it in swept()] == [10, 900]
    assert swept() == swept()


def test_a_note_in_a_table_cannot_command_the_terminal(model: rv.Model) -> None:
    rv.run(model, "noted/theirs", 1, note="\x1b[2K\x9b1A", threads=1, progress=False)
    assert "\\u001b[2K\\u009b1A" in repr(rv.list_runs("noted"))


def test_a_measure_does_not_replace_the_column_of_a_parameter() -> None:
    def driven(rate: float) -> rv.Model:
        model = rv.Model()
        model.add_population("E", 5, poisson=rv.Poisson(rate, 24))
        return model

    def sweep(name: str) -> rv.Table:
        return rv.sweep(driven, "out", 10, vary={"rate": [8000]}, measure=lambda _: {name: 1}, progress=False)

    with pytest.raises(rv.UsageError, match='the parameter "rate"'):
        sweep("rate")
    assert [(row["rate"], row["output"]) for row in sweep("output")] == [(8000, 1)]


def test_a_table_that_cannot_be_written_is_an_error(model: rv.Model) -> None:
    rv.sweep(model, "out", 1, progress=False)
    Path("out/results.csv").unlink()
    Path("out/results.csv").mkdir()
    with pytest.raises(rv.RanvierError, match=r"results\.csv"):
        rv.sweep(model, "out", 2, progress=False)


def test_a_sweep_does_not_replace_the_run_that_gives_it_its_model(tmp_path: Path) -> None:
    [row] = rv.sweep(ring(), tmp_path / "out", 10, seeds=[1], progress=False)
    best = rv.run(ring(600), row["store"], 50, change_at=10, threads=1, progress=False)
    [row] = rv.sweep(best, tmp_path / "out", 10, overwrite=True, progress=False)
    assert "holds a model of this sweep" in row["error"]
    assert rv.open(best.store).committed == 50


def test_the_initial_value_that_is_swept_replaces_a_variable_that_was_set_after_a_pilot(
    tmp_path: Path,
) -> None:
    model = rv.Model()
    cells = model.add_population("E", 10, V_m=rv.Uniform(-70, -60), record_V_m=1)
    rv.Simulation(model, threads=1, progress=False).run(1)
    cells[:3].set(V_m=-58)
    points = [{}, *({"populations.E.initial.V_m": it} for it in (-80, -75))]
    table = rv.sweep(model, tmp_path / "out", 1, points=points, progress=False)
    assert [round(rv.open(row["store"]).voltages().values[0]) for row in table] == [-58, -80, -75]


def test_a_swept_initial_value_of_a_run_replaces_a_variable_that_was_set_after_a_pilot() -> None:
    model = rv.Model()
    neurons = model.add_population("E", 10, V_m=rv.Uniform(-70, -60), record_V_m=1)
    rv.Simulation(model, threads=1, progress=False).run(1)
    neurons[:3].set(V_m=-58)
    run = rv.run(model, 1, threads=1, progress=False)
    (row,) = rv.sweep(run, "scan", 1, vary={"populations.E.initial.V_m": [-80]}, cores=1, progress=False)
    assert [round(it.voltages().values[0]) for it in (run, rv.open(row["store"]))] == [-58, -80]
