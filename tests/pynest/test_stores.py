"""Where the networks of a script and of its workers are kept, and with which options."""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any
from unittest.mock import patch

import pytest

import ranvier as rv

POOL = """
import json, multiprocessing, os, sys
import nest

def trial(current):
    nest.ResetKernel()
    neuron, recorder = nest.Create("iaf_psc_alpha", params={"I_e": current}), nest.Create("spike_recorder")
    nest.Connect(neuron, recorder)
    nest.Simulate(200.0)
    return nest.Create.__module__.partition(".")[0], int(recorder.n_events)

if __name__ == "__main__":
    first = trial(600.0)
    os.chdir("elsewhere")
    with multiprocessing.get_context(sys.argv[1]).Pool(2) as pool:
        print(json.dumps([first, *pool.map(trial, [400.0, 500.0], 1)]))
"""


def simulate(nest: Any, current: float) -> None:
    nest.Create("iaf_psc_alpha", 3, {"I_e": current})
    nest.Simulate(20.0)
    nest.Simulate(20.0)


def test_no_option_of_an_earlier_setup_holds_for_the_next(nest: Any) -> None:
    rv.run((other := rv.Model(), other.add_population("E", 1))[0], "paper/segment000", 1, progress=False)
    nest.setup("scratch", overwrite=True, note="a try", threads=1)
    simulate(nest, 400)
    nest.ResetKernel()
    nest.setup("notes", threads=1)
    simulate(nest, 400)
    assert nest.get_run().note is None
    nest.ResetKernel()
    nest.setup("paper", threads=1)
    with pytest.raises(rv.DifferentRunError):
        simulate(nest, 900)


def test_a_reset_finishes_the_run_so_that_its_folder_may_be_moved(nest: Any) -> None:
    for trial in range(2):
        nest.setup("trial", threads=1)
        simulate(nest, 400 + trial)
        nest.ResetKernel()
        Path("trial").rename(f"kept{trial}")
        status = rv.open(f"kept{trial}/segment000").status()
        assert (status["state"], status["committed_ms"]) == ("finished", 40)


def test_the_next_network_runs_after_a_reset_that_has_failed(nest: Any) -> None:
    nest.setup("trial", threads=1)
    simulate(nest, 400)
    with (
        patch("ranvier._fronts.segments.finish", side_effect=rv.StoreError("away")),
        pytest.raises(rv.StoreError),
    ):
        nest.ResetKernel()
    nest.setup("next", threads=1)
    simulate(nest, 400)
    assert nest.get_run().committed == 40


def test_the_folder_of_setup_is_where_it_was_at_the_call(nest: Any, tmp_path: Path) -> None:
    nest.setup("results", threads=1)
    Path("elsewhere").mkdir()
    os.chdir("elsewhere")
    simulate(nest, 400)
    assert nest.get_run().store == str(tmp_path / "results/segment000")


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_workers_run_on_ranvier_and_have_stores_of_their_own(tmp_path: Path, method: str) -> None:
    (tmp_path / "script.py").write_text(POOL)
    (tmp_path / "elsewhere").mkdir()
    command = [sys.executable, "-m", "ranvier.nest", "--threads=1", "--store=out", "script.py", method]
    printed = subprocess.check_output(command, cwd=tmp_path, text=True, timeout=300)
    assert json.loads(printed) == [["ranvier", 16], ["ranvier", 6], ["ranvier", 12]]
    runs = map(rv.open, rv.list_runs(tmp_path / "out").column("store"))
    stores = {Path(it.store).relative_to(tmp_path): len(it.spikes()) for it in runs}
    assert stores.pop(Path("out/segment000")) == 16
    assert sorted(stores.values()) == [6, 12]
    assert all(it.parts[1].startswith("worker-") for it in stores)


@pytest.mark.parametrize("is_stored", [False, True])
def test_learnt_weights_are_read_without_room_for_a_copy(
    nest: Any, is_stored: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Between two multiples of `min_delay`, the run's own ranks then look ahead."""

    def script(mib: int, store: Path | None) -> Any:
        nest.ResetKernel()
        nest.setup(store, threads=1)
        cells, seen = nest.Create("iaf_psc_exp", 1500), []
        few, recorder = nest.Create("iaf_psc_exp", 2, {"I_e": [9e3, 4e4]}), nest.Create("weight_recorder")
        nest.CopyModel("stdp_synapse", "followed", {"weight_recorder": recorder})
        nest.Connect(cells, cells, syn_spec={"synapse_model": "stdp_synapse", "delay": 3.0})
        nest.Connect(few, few, syn_spec={"synapse_model": "followed", "delay": 3.0})
        nest.Simulate(3.0)
        with monkeypatch.context() as smaller:
            smaller.setenv("SLURM_CPUS_ON_NODE", "1")
            smaller.setenv("SLURM_MEM_PER_NODE", str(mib))
            for current in 5e3, 2e4:
                few[0].I_e = current
                nest.Simulate(10.3)
                seen += [nest.GetConnections(few).weight, few.V_m, recorder.events["weights"].tolist()]
                nest.GetConnections(few[1]).weight = current / 1e3
            assert any(tmp_path.glob("*-ahead")) == bool(store)
            nest.Simulate(3.4)
            seen += [nest.GetConnections(few).weight, nest.get_run().digest]
        nest.ResetKernel()
        return seen

    expected = script(2000, None)
    assert script(20, tmp_path if is_stored else None) == expected
    stores = [(Path(it["store"]).name, it["state"]) for it in rv.list_runs(tmp_path)]
    assert stores == [("segment000", "finished")] * is_stored
