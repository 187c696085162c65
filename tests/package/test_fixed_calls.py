"""A call fixes its arguments and its result, whatever later becomes of arrays, files and stores."""

import json
import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import pandas
import pytest

import ranvier as rv
from ranvier import _process

QUIET: Any = {"threads": 1, "progress": False}


def driven(current: float) -> rv.Model:
    model = rv.Model()
    model.add_population("E", 3, params={"I_e": current})
    return model


def listed(weight: float, file: str) -> rv.Model:
    pandas.DataFrame({"source": range(3), "target": range(3), "weight": float(weight)}).to_parquet(file)
    model = driven(500)
    model.connect("E", "E", rv.FromParquet(file), delay=1)
    return model


def current_of(run: rv.Run) -> float:
    return float(run.model.populations["E"].get("I_e")[0])


@pytest.fixture
def go(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> Any:
    """Hold back the command of the next `rv.start` until this is called."""
    gate, start = tmp_path / "gate", _process.start
    wait = f'until [ -e "{gate}" ]; do sleep 0.02; done; exec "$@"'

    def held(command: list[str], *, background: bool) -> "subprocess.Popen[str]":
        return start(["sh", "-c", wait, "sh", *command] if background else command, background=background)

    monkeypatch.setattr(_process, "start", held)
    yield gate.touch
    gate.touch()


@pytest.mark.parametrize("is_loaded", [False, True])
def test_a_sweep_refuses_a_list_that_a_later_point_has_rewritten(is_loaded: bool) -> None:
    def build(weight: float, file: str) -> rv.Model:
        listed(weight, file).save("model.toml")
        return rv.Model.load("model.toml") if is_loaded else listed(weight, file)

    with pytest.raises(rv.RanvierError, match="has changed since it entered the model"):
        rv.sweep(build, "shared", 50, vary={"weight": [100, 900], "file": ["list.parquet"]}, **QUIET)
    points = [{"weight": it, "file": f"{it}.parquet"} for it in (100, 900)]
    swept = rv.sweep(build, "apart", 50, points=points, **QUIET).column("spike_digest")
    assert swept == [rv.run(build(**it), 50, **QUIET).digest for it in points]  # type: ignore[arg-type]
    assert swept[0] != swept[1]


def test_a_job_has_the_model_that_its_file_held(go: Any) -> None:
    driven(400).save("model.toml")
    job = rv.start("model.toml", "store", 10, threads=1)
    driven(900).save("model.toml")
    go()
    assert current_of(job.wait(progress=False)) == 400


def test_a_job_refuses_a_list_that_was_rewritten(go: Any) -> None:
    listed(100, "list.parquet").save("model.toml")
    job = rv.start("model.toml", "store", 10, threads=1)
    listed(900, "list.parquet")
    go()
    with pytest.raises(rv.RanvierError, match="has changed since it entered the model"):
        job.wait(progress=False)


def test_a_job_takes_a_list_that_is_gone_from_its_store() -> None:
    listed(100, "list.parquet").save("model.toml")
    rv.run("model.toml", "store", 10, **QUIET)
    Path("list.parquet").unlink()
    assert rv.start("model.toml", "store", 20, threads=1).wait(progress=False).committed == 20


def test_a_job_has_the_model_that_its_store_held(go: Any) -> None:
    rv.run(driven(400), "source", 10, **QUIET)
    job = rv.start("source", "store", 10, threads=1)
    rv.run(driven(900), "source", 10, overwrite=True, **QUIET)
    go()
    assert current_of(job.wait(progress=False)) == 400


@pytest.mark.parametrize("is_opened", [False, True])
def test_a_job_begins_where_its_parent_was(go: Any, is_opened: bool) -> None:
    rv.run(driven(400), "warm", 10, **QUIET)
    job = rv.start(driven(500), "fork", 40, start_from=rv.open("warm") if is_opened else "warm", threads=1)
    rv.run(driven(400), "warm", 30, **QUIET)
    go()
    assert job.wait(progress=False).start == 10


def test_a_stimulus_keeps_the_numbers_that_its_arrays_had() -> None:
    model, pattern, rates = driven(0), np.array([900.0, 0, 0]), np.full((2, 3), 100.0)
    cue = model.stimulate("E", rv.Current(pattern, start=100))
    drive = model.stimulate("E", rv.Poisson(rv.Sampled(rates, 5), 1))
    pattern[:], rates[:] = 7, 7
    cue.set(start=0)
    drive.set(weight=(weights := [1, 2, 3]))
    weights[0] = 7
    drive.set(stop=50)
    [entry] = model.to_dict()["populations"]
    assert entry["currents"] == [{"amplitude": [900, 0, 0], "start": 0}]
    assert entry["poisson"] == [
        {"rate": {"values": [[100] * 3] * 2, "interval": 5}, "weight": [1, 2, 3], "stop": 50}
    ]


def test_a_definition_keeps_what_its_dictionaries_and_lists_held() -> None:
    params, statement = {"tau": 5}, {"every": 20, "statements": "w *= 0.5"}
    neuron = rv.NeuronModel("own", "dv/dt = -v/tau : mV", params=params)
    synapse = rv.SynapseModel("own", "w : 1", params=params, on_pre="w += tau", periodic=[statement])  # type: ignore[list-item]
    trees = neuron.to_tree(), synapse.to_tree()
    params["tau"], statement["every"] = 7, 7
    assert (neuron.to_tree(), synapse.to_tree()) == trees


def test_a_simulation_keeps_its_options(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    rv.run(driven(400), "warm", 10, **QUIET)
    times = [15.0]
    with rv.Simulation(driven(400), "first", start_from="warm", keep_state_at=times, **QUIET) as simulation:
        times[0] = 17
        (tmp_path / "elsewhere").mkdir()
        monkeypatch.chdir("elsewhere")
        assert 15 in simulation.run(10).status()["kept_states_ms"]
        simulation.reset("second")
        assert 15 in simulation.run(10).status()["kept_states_ms"]


def test_each_path_may_begin_with_the_home(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    monkeypatch.setenv("HOME", str(home := tmp_path / "home"))
    home.mkdir()
    model = listed(100, "~/list.parquet")
    model.connect("E", "E", weight=np.eye(3), delay=1)
    model.save("~/model.toml", lists="~/lists")
    assert len(rv.Model.load("~/model.toml").synapses().weight) == 6
    table = rv.sweep("~/model.toml", "~/sweep", 10, points=[{"model": "~/model.toml", "n": 1}], **QUIET)
    assert table.column("state") == ["finished"]
    (home / "config.json").write_text(json.dumps({}))
    with pytest.raises(rv.ModelError, match="there are no nodes"):
        rv.sonata.load("~/config.json")
    assert not Path("~").exists()
    assert len(list((home / "lists").iterdir())) == 1


def test_a_stage_says_the_same_when_its_script_is_run_again() -> None:
    def facts(run: rv.Run) -> list[object]:
        told = run.committed, run.finished, run.digest, run.recorded, run.variables, run.traced
        return [*told, run.model.to_dict(), list(run.models()), [it.stop for it in run.windows()]]

    def script() -> list[object]:
        with rv.Simulation(model := driven(500), "store", **QUIET) as simulation:
            at_once = facts(warm := simulation.run(20))
            model.populations["E"].set(I_e=600).record("V_m")
            test = simulation.run(20)
            simulation.advance(5)
            assert at_once == facts(warm) == facts(test.at(20))
            assert (warm.committed, warm.at(30).committed, test.committed) == (20, 30, 40)
            return at_once

    assert script() == script()
    assert rv.open("store").committed == 45


@pytest.mark.parametrize("call", ["run", "advance", "weights"])
def test_a_stray_addition_is_refused_once_and_taken_out(call: str) -> None:
    own = rv.NeuronModel("own", "dv/dt = -v/(5*ms) : mV")
    with rv.Simulation(model := driven(500), **QUIET) as simulation:
        simulation.run(10)
        model.connect("E", "E", weight=np.eye(3), delay=1)
        model.add_population("late", 2, own).set(v=3)
        model.populations["E"].set(I_e=700, V_m=-60)
        with pytest.raises(rv.ModelError, match=r'"late" and the projection E->E.*taken out'):
            simulation.weights() if call == "weights" else getattr(simulation, call)(10)
        ours = simulation.run(30).digest
        model.connect("E", "E", weight=np.eye(3), delay=1)
        simulation.reset()
        assert len(simulation.weights().weight) == 3
    with rv.Simulation(model := driven(500), **QUIET) as simulation:
        simulation.run(10)
        model.populations["E"].set(I_e=700, V_m=-60)
        assert simulation.run(30).digest == ours
