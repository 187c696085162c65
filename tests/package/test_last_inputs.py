"""Weights and spikes that a script gives its run after the last step."""

import shutil
import subprocess
import sys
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
