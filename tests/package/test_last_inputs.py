"""The weights, spikes, variables and changes of the model that a script gives its run after the last step."""

import re
import shutil
import subprocess
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow.parquet as pq
import pytest

import ranvier as rv

from .support import printed
from .test_parents import QUIET


def learning() -> rv.Model:
    model = rv.Model()
    cells = model.add_population("E", 20, poisson=rv.Poisson(8000, 30))
    model.connect(cells, cells, rv.FixedIndegree(5), weight=10, delay=2, synapse_model="stdp_synapse")
    model.connect(model.add_spike_source("cue", [[]]), cells, rv.AllToAll(), weight=500, delay=1)
    return model


def edited(store: str, step: str) -> rv.Simulation:
    simulation = rv.Simulation(learning(), store, **QUIET)
    getattr(simulation, step)(30)
    simulation.set_weights(np.linspace(0, 90, 50), target=simulation.model.populations["E"][:10])
    simulation.scale_weights(2, projection=0)
    simulation.fire("cue", 35)
    return simulation


@pytest.mark.parametrize("step", ["run", "advance"])
def test_the_stored_weights_have_them(step: str) -> None:
    with edited("store", step) as simulation:
        expected = simulation.weights().weight.tolist()
    assert rv.open("store").weights().weight.tolist() == expected
    assert printed("weights", "store")[2].tolist() == expected
    assert simulation.results.weights().weight.tolist() == expected
    before = rv.open("store").at(30)
    assert before.weights().weight.tolist() == rv.run(learning(), 30, **QUIET).weights().weight.tolist()
    files: list[bytes] = []
    for run in rv.open("store"), simulation.results, before:
        run.export_weights(path := Path(f"{len(files)}.parquet"))
        files.append(path.read_bytes())
    assert files[0] == files[1] != files[2]


@pytest.mark.parametrize("step", ["run", "advance"])
@pytest.mark.parametrize("way", ["store", "store with a change", "model", "model alone", "results"])
def test_so_has_a_run_that_another_launch_extends(step: str, way: str) -> None:
    with edited("live", step) as live:
        weights, expected = live.weights().weight.tolist(), live.run(30)
    for _ in range(2):
        (simulation := edited("store", step)).close()
        models: dict[str, rv.Model | rv.Run | str] = {"model": learning(), "results": simulation.results}
        models["model alone"] = learning()
        change: dict[str, Any] = {"change_at": 30} if way in ("model", "store with a change") else {}
        extended = rv.run(models.get(way, "store"), "store", 60, **QUIET | change)
        assert extended.digest == expected.digest
        assert extended.weights().weight.tolist() == expected.weights().weight.tolist()
        assert simulation.results.weights().weight.tolist() == weights
    with edited("store", step) as again:
        assert again.run(30).digest == expected.digest


def test_a_script_that_no_longer_gives_them_takes_them_back() -> None:
    edited("store", "run").close()
    with rv.Simulation(learning(), "store", **QUIET) as simulation:
        expected = simulation.run(30).weights().weight.tolist()
    assert rv.open("store").weights().weight.tolist() == expected


def test_the_weights_of_time_0_are_exported_without_them() -> None:
    edited("store", "run").close()
    rv.open("store").at(0).export_weights("first.parquet")
    assert pq.read_table("first.parquet")["weight"].to_pylist() == [10] * 100


def test_a_repeat_that_fails_before_it_gives_them_leaves_them() -> None:
    edited("store", "run").close()
    expected = rv.open("store").weights().weight.tolist()
    with suppress(KeyboardInterrupt), rv.Simulation(learning(), "store", **QUIET) as simulation:
        simulation.run(30)
        raise KeyboardInterrupt
    assert rv.open("store").weights().weight.tolist() == expected


def test_a_script_that_is_never_closed_takes_them_back_unless_it_fails() -> None:
    edited("store", "run").close()
    given = rv.open("store").weights().weight.tolist()
    script = "import ranvier as rv; (s := rv.Simulation(rv.open('store').model, 'store', threads=1)).run(30)"
    for fails in True, False:
        assert (
            subprocess.run([sys.executable, "-c", script + "; 1 / 0" * fails], check=False).returncode
            == fails
        )
        assert (rv.open("store").weights().weight.tolist() == given) == fails


@pytest.mark.parametrize("way", ["script", "overwrite"])
def test_a_run_of_the_model_alone_lacks_them_for_good(way: str) -> None:
    edited("store", "run").close()
    if way == "script":
        with rv.Simulation(learning(), "store", **QUIET) as simulation:
            simulation.run(60)
    else:
        assert rv.run(learning(), "store", 60, overwrite=True, **QUIET).status()["retired"]
    rv.run(learning(), "store", 70, change_at=30, **QUIET)
    assert rv.run(learning(), "store", 80, **QUIET).digest == rv.run(learning(), 80, **QUIET).digest


def test_a_change_that_replaces_an_extension_keeps_them_and_can_be_repeated() -> None:
    with edited("live", "run") as live:
        live.set("E", I_e=50)
        expected = live.run(30).digest
    edited("store", "run").close()
    rv.run(learning(), "store", 60, **QUIET)
    for overwrite in True, False:
        assert rv.run(live.model, "store", 60, change_at=30, overwrite=overwrite, **QUIET).digest == expected


def test_a_copy_that_is_saved_before_the_end_has_them() -> None:
    with edited("store", "run") as simulation:
        saved, weights = simulation.results.save("copy"), simulation.weights().weight.tolist()
        expected = simulation.run(30).digest
    assert saved.weights().weight.tolist() == rv.open("copy").weights().weight.tolist() == weights
    assert rv.run("copy", "copy", 60, **QUIET).digest == expected


@pytest.mark.parametrize("is_lost", [True, False])
def test_their_file_is_verified_and_repaired(is_lost: bool) -> None:
    edited("store", "run").close()
    expected, [file] = rv.open("store").weights().weight.tolist(), Path("store").glob("provenance/*inputs")
    if is_lost:
        shutil.rmtree(file.parent)
    else:
        file.write_text("junk")
    with pytest.raises(rv.DamagedStoreError, match=file.name):
        rv.open("store").verify()
    assert rv.open("store").weights().weight.tolist() == expected
    rv.open("store").verify(repair=True)
    shutil.rmtree("store/inputs")
    assert rv.open("store").weights().weight.tolist() == expected
    rv.open("store").verify(repair=True)
    rv.remove("store", retired=rv.remove("store"))
    assert [it.name for it in Path("store").iterdir()] == ["run-log"]


def give_all_kinds(simulation: rv.Simulation) -> None:
    simulation.set("E", V_m=-56)
    simulation.scale_weights(3, projection=0)
    simulation.model.set("populations.E.params.V_th", -57)
    simulation.model.populations["E"][::2].set(V_m=rv.Uniform(-70, -56))


LAST_CALLS: dict[str, Callable[[rv.Simulation], object]] = {
    "a variable": lambda it: it.set("E", V_m=rv.Uniform(-60, -55)),
    "a parameter": lambda it: it.model.populations["E"][:7].set(I_e=rv.Uniform(100, 200)),
    "a stimulus": lambda it: it.model.stimulate("E", rv.Current(90)),
    "a whole model": lambda it: it.model.set("projections.1.weight", 900).set("populations.E.params.I_e", 70),
    "all kinds": give_all_kinds,
}


def ended_with(call: str, store: str, step: str = "advance") -> rv.Simulation:
    simulation = rv.Simulation(learning(), store, **QUIET)
    getattr(simulation, step)(30)
    LAST_CALLS[call](simulation)
    return simulation


@pytest.mark.parametrize("step", ["run", "advance"])
@pytest.mark.parametrize("call", LAST_CALLS)
def test_extending_a_run_by_its_store_gives_what_the_script_would_have_got(call: str, step: str) -> None:
    with ended_with(call, "live", step) as live:
        expected = live.run(30).digest
    assert expected != rv.run(learning(), 60, **QUIET).digest
    ended_with(call, "dropped", step)
    ended_with(call, "reset", step).reset()
    ended_with(call, "changed", step).close()
    with ended_with(call, "open", step) as simulation:
        simulation.results.save("saved")
        assert rv.run("open", "open", 60, **QUIET).digest == expected
    for _ in range(2):
        for store in "dropped", "reset", "saved":
            assert rv.run(store, store, 60, **QUIET).digest == expected
        assert rv.run("changed", "changed", 60, change_at=30, **QUIET).digest == expected
    rv.open("changed").verify()
    (simulation := ended_with(call, "by its model", step)).close()
    assert rv.run(simulation.model, "by its model", 60, change_at=30, **QUIET).digest == expected


def test_overrides_come_on_top_of_the_last_model_which_a_warning_names() -> None:
    ended_with("a whole model", "store").close()
    command = [
        sys.executable,
        "-m",
        "ranvier",
        "run",
        "store",
        "--out=store",
        "--duration=60",
        "--change-at=30",
    ]
    for threshold, more in (-57, []), (-57, []), (-58, ["--overwrite"]):
        words = [*command, "--threads=1", f"--set=populations.E.params.V_th={threshold}", *more]
        said = subprocess.run(words, capture_output=True, text=True, check=True).stderr
        assert re.search("the changes that its script made after its last step.*I_e", said)
        with ended_with("a whole model", f"live{threshold}") as live:
            live.set("E", V_th=threshold)
            assert rv.open("store").digest == live.run(30).digest


def test_a_launch_that_names_the_model_of_the_last_step_goes_on_with_that() -> None:
    ended_with("a parameter", "store").close()
    expected = rv.run(learning(), 60, **QUIET).digest
    assert rv.run(rv.open("store").model, "store", 60, **QUIET).digest == expected
    assert rv.run("store", "store", 60, change_at=30, **QUIET).digest == expected


def test_a_model_that_was_prepared_for_another_run_is_left_out() -> None:
    with rv.Simulation(model := learning(), "store", **QUIET) as simulation:
        simulation.run(30)
        model.set("populations.E.size", 30)
    assert rv.run("store", "store", 60, **QUIET).digest == rv.run(learning(), 60, **QUIET).digest


def test_the_store_has_the_lists_of_the_last_model() -> None:
    def listed(weight: float) -> rv.Model:
        model = learning()
        model.connect("E", "E", rv.FromArrays(np.arange(19), np.arange(1, 20), np.full(19, weight)), delay=1)
        return model

    for store in "store", "live":
        with rv.Simulation(listed(1), store, **QUIET) as simulation:
            simulation.run(30)
            simulation.model = listed(900)
            if store == "live":
                simulation.run(30)
    rv.open("store").verify()
    assert rv.run("store", "store", 60, **QUIET).digest == rv.open("live").digest


@pytest.mark.parametrize("call", ["a variable", "a parameter"])
def test_a_fork_of_the_store_needs_no_time_for_variables_and_parameters(call: str) -> None:
    ended_with(call, "store").close()
    assert rv.run(learning(), 60, start_from="store", **QUIET).start == 30


def test_the_run_of_an_edited_stage_has_them_before_it_is_current() -> None:
    """So a kill at that moment cannot lose them."""
    edited("store", "run").close()
    rv.run("store", "store", 60, **QUIET)
    words = ["run", "store", "--out=store", "--duration=60", "--change-at=30", "--overwrite", "--threads=1"]
    trace = ["strace", "-f", "-y", "-o", "calls", "-e", "trace=link,linkat,rename,renameat,renameat2"]
    subprocess.run(
        [*trace, sys.executable, "-m", "ranvier", *words, "--set=populations.E.params.I_e=9"], check=True
    )
    calls = Path("calls").read_text()
    assert "before-inputs" in calls
    assert calls.rindex("before-inputs") < calls.rindex("run-log")


def test_an_initial_value_that_comes_after_a_read_and_before_any_step_is_not_passed_over() -> None:
    with rv.Simulation(learning(), "store", **QUIET) as simulation:
        simulation.weights()
        simulation.set("E", V_m=-57)
    with pytest.raises(rv.RanvierError, match="initial"):
        rv.run("store", "store", 20, **QUIET)
