"""Running a script again on the store that it was given."""

import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import ranvier as rv
import ranvier.pynn

sim: Any = ranvier.pynn


@pytest.fixture(autouse=True)
def _elsewhere(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def staged(*stages: tuple[float, float], **options: object) -> Any:
    """Run one cell through stages, each a current in nA and a duration."""
    sim.setup(store="store", threads=1, **options)
    cell = sim.Population(1, sim.IF_curr_exp())
    cell.record("spikes")
    for current, duration in stages:
        cell.set(i_offset=current)
        sim.run(duration)
    return cell


def stores() -> list[str]:
    """Those that have a current run."""
    return sorted(Path(it["store"]).name for it in rv.list_runs("store") if it["state"] != "retired")


@pytest.mark.parametrize(
    ("old", "edited"),
    [
        ([(1, 30), (2, 30), (1, 40)], [(1, 100)]),
        ([(1, 50), (2, 50)], [(2, 100)]),
        ([(1, 50), (2, 50)], [(2, 150)]),
    ],
)
def test_an_edited_script_does_not_get_the_results_of_the_old_one(old: Any, edited: Any) -> None:
    staged(*old)
    with pytest.raises(rv.DifferentRunError):
        staged(*edited)


def test_overwrite_retires_all_old_segments_once_the_new_script_runs() -> None:
    staged((1, 10)).record("v")
    sim.run(10)
    sim.reset()
    sim.run(10)
    rv.run(sim.get_runs()[0].model, "store/other/segment007", 1, threads=1, progress=False)
    old = ["segment000", "segment001", "segment007"]
    assert stores() == old

    with pytest.raises(rv.RanvierError):
        staged((2, 30), overwrite=True, memory="1KiB")
    assert stores() == old
    staged((2, 30), overwrite=True)
    assert stores() == ["segment000", "segment007"]
    assert rv.restore("store/segment001").committed == 10
    sim.reset()
    sim.run(10)
    assert stores() == ["segment000", "segment001", "segment007"]


def test_a_script_that_overwrites_computes_nothing_twice() -> None:
    def script() -> list[float]:
        staged((1, 10), (2, 10), overwrite=True).record("v")
        sim.run(110)
        runs = sim.get_runs()
        sim.reset()
        sim.run(10)
        return [run.summary["simulated_ms"] for run in (*runs, *sim.get_runs())]

    assert script() == [110, 10]
    assert script() == [0, 0]


@pytest.mark.parametrize("options", [{}, {"launcher": ["env"]}])
def test_a_script_that_reads_learnt_weights_between_runs_resumes(options: dict[str, object]) -> None:
    def script(store: str, stages: int) -> list[Any]:
        sim.setup(store=store, threads=1, rng_seed=3, trial=2, **options)
        sources = sim.Population(2, sim.SpikeSourcePoisson(rate=100.0))
        cell = sim.Population(1, sim.IF_curr_exp(i_offset=1.5))
        synapse = sim.STDPMechanism(
            sim.SpikePairRule(), sim.AdditiveWeightDependence(), weight=0.5, delay=1.0
        )
        projection = sim.Projection(sources, cell, sim.AllToAllConnector(), synapse)
        projection.set(A_plus=np.array([[0.01], [0.02]]))
        weights = []
        for stage in range(stages):
            if stage in (1, 4):
                cell.initialize(v=-55.0)
                cell.set(i_offset=2.0 + stage)
            if stage == 3:
                cell.record("spikes")
            sim.run(40)
            weights.append(projection.get("weight", "list"))
        return weights

    script("store", stages=5)
    assert script("store", stages=6) == script("fresh", stages=6)


def test_end_finishes_the_run(tmp_path: Path) -> None:
    sim.setup(store=tmp_path / "store", threads=1)
    sim.Population(2, sim.IF_curr_exp())
    sim.run(10)
    sim.run(10)
    sim.end()
    assert sim.get_runs()[0].save(tmp_path / "kept").finished
    sim.reset()
    assert sim.run(5) == 5


@pytest.mark.parametrize("last", ["sim.end()", "pass"])
def test_a_forked_pool_runs_scripts_after_its_parent_has(last: str) -> None:
    script = f"""if True:
        import multiprocessing, ranvier.pynn as sim
        def trial(_):
            sim.setup(threads=1)
            cells = sim.Population(2, sim.IF_curr_exp(i_offset=1.0))
            cells.record("spikes")
            sim.run(100)
            {last}
            return cells.mean_spike_count()
        assert trial(0) == 3
        with multiprocessing.get_context("fork").Pool(1) as pool:
            assert pool.map(trial, [0]) == [3]
        sim.run(10)"""
    subprocess.run([sys.executable, "-c", script], check=True, timeout=600)


@pytest.mark.parametrize("stop", [7.0, 1e9])
def test_the_last_run_of_a_script_that_records_noise_can_be_lengthened(stop: float) -> None:
    def script(store: str, duration: float) -> Any:
        sim.setup(store=store, threads=1)
        cells = sim.Population(2, sim.IF_curr_delta(tau_m=1e12, v_thresh=1e9))
        cells.inject(noise := sim.NoisyCurrentSource(stdev=1, start=1, stop=stop))
        noise.record()
        cells.record("v")
        sim.run(2)
        sim.run(duration)
        [voltages] = cells.get_data().segments[0].analogsignals
        currents = np.diff(voltages.magnitude.mean(axis=1)) / 0.1
        assert currents == pytest.approx(noise.get_data().magnitude[:-1, 0], abs=1e-6)
        return currents.tolist()

    for duration in 3, 8, 120:
        assert script("store", duration) == script(f"new{duration}", duration)


def test_a_reset_finishes_the_segment_so_that_it_may_be_moved() -> None:
    cell = staged((1, 20), (2, 20))
    sim.reset()
    Path("store/segment000").rename("kept")
    assert rv.open("kept").status()["state"] == "finished"
    sim.run(10)
    assert len(cell.get_data().segments) == 2
    sim.end()


def test_a_spawned_worker_of_an_unchanged_script_runs_on_ranvier() -> None:
    Path("script.py").write_text(
        "import multiprocessing\n"
        "import pyNN.nest as sim\n"
        "sim.setup(store='store', threads=1)\n"
        "def trial(current):\n"
        "    sim.Population(1, sim.IF_curr_exp(i_offset=current))\n"
        "    sim.run(5)\n"
        "    return sim.__name__\n"
        "if __name__ == '__main__':\n"
        "    with multiprocessing.get_context('spawn').Pool(1, maxtasksperchild=1) as pool:\n"
        "        print(*pool.map(trial, [1, 2], 1))\n"
    )
    command = [sys.executable, "-m", "ranvier.pynn", "--instead-of", "nest", "script.py"]
    assert subprocess.check_output(command, text=True, timeout=300).split() == ["ranvier.pynn"] * 2
    assert stores() == ["segment000"] * 2
