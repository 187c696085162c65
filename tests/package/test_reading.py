import multiprocessing
import shutil
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import pyarrow.parquet
import pytest
import quantities as pq
from elephant import conversion, spike_train_correlation, statistics

import ranvier as rv

from .support import printed


@pytest.mark.parametrize(
    ("selection", "start", "stop", "flags"),
    [
        (None, None, None, ""),
        ("V1/I", 30.3, 120, "--population=V1/I --from=30.3 --to=120"),
        ("V1", None, 50, "--population=V1/E --population=V1/I --to=50"),
        (["cue", "*/E"], 50, 1e30, "--population=V1/E --population=V2/E --population=cue --from=50"),
    ],
)
def test_spikes_are_those_that_the_command_prints(
    finished: rv.Run, selection: rv.Selection, start: float | None, stop: float | None, flags: str
) -> None:
    spikes = finished.spikes(selection, start, stop)
    assert len(spikes) > 20
    np.testing.assert_array_equal(
        [spikes.steps, spikes.neurons], printed("spikes", finished.store, *flags.split())
    )


def test_a_range_includes_its_stop_and_not_its_start(finished: rv.Run) -> None:
    assert finished.spikes("cue").times.tolist() == [0.3, 50.0, 50.1, 200.0]
    assert finished.spikes("cue", 0.3, 50).times.tolist() == [50.0]
    late = finished.spikes("cue", 50, 999)
    assert (late.indices.tolist(), late.neurons.tolist(), late.stop) == ([2, 0], [352, 350], 200)
    assert len(finished.spikes(None, 300, 400)) == len(finished.spikes([])) == 0


def test_a_slice_of_a_population_keeps_its_indices(finished: rv.Run) -> None:
    population = finished.populations["V2/E"]
    whole, part = finished.spikes(population), finished.spikes(population[10:][:20])
    assert part.indices.tolist() == [index for index in whole.indices if 10 <= index < 30]
    assert [it.tolist() for it in part.trains()] == [it.tolist() for it in whole.trains()[10:30]]
    assert finished.rates(population[:3], bin=200).hz[0, 0] == pytest.approx(
        finished.spikes(population[:3]).rate
    )
    with pytest.raises(rv.UsageError, match="bin"):
        finished.rates(population[:3])


def test_a_dataframe_names_the_populations(finished: rv.Run) -> None:
    table = finished.spikes(["V1/I", "cue"]).to_dataframe()
    assert table[table.population == "cue"].to_numpy().tolist()[2] == [50.1, 352, "cue", 2]
    assert (table.population == "V1/I").sum() == len(finished.spikes("V1/I"))


def test_neo_trains_keep_silent_neurons_and_a_spike_at_the_very_end(finished: rv.Run) -> None:
    trains = finished.spikes("cue").to_neo()
    assert [train.rescale("ms").magnitude.tolist() for train in trains] == [[0.3, 50, 200], [], [50.1]]
    assert trains[2].annotations == {"population": "cue", "neuron": 352, "index_in_population": 2}


def test_elephant_finds_the_statistics_of_a_poisson_process() -> None:
    model = rv.Model()
    model.add_poisson_source("P", 50, 20)
    spikes = rv.run(model, "store", 10_000, window=5000, threads=1).spikes(start=1000)
    trains = spikes.to_neo()
    rates_hz = [statistics.mean_firing_rate(train).rescale("Hz") for train in trains]
    assert np.mean(rates_hz) == pytest.approx(spikes.rate) == pytest.approx(20, rel=0.05)
    assert np.mean([statistics.cv(statistics.isi(train)) for train in trains]) == pytest.approx(1, abs=0.05)
    binned = conversion.BinnedSpikeTrain(trains, bin_size=10 * pq.ms)
    correlations = spike_train_correlation.correlation_coefficient(binned)[np.triu_indices(50, 1)]
    assert abs(correlations.mean()) < 0.005


def test_voltages_are_those_that_the_command_prints(finished: rv.Run) -> None:
    voltages = finished.voltages("V1", 10, 60)
    expected = printed(
        "voltages", finished.store, "--population=V1/E", "--population=V1/I", "--from=10", "--to=60"
    )
    np.testing.assert_array_equal([voltages.steps, voltages.neurons, voltages.V_m], expected)
    assert list(voltages.traces()) == [1, 7, 161, 167]
    times, values = voltages.traces()[161]
    np.testing.assert_array_equal([times, values], [np.arange(10.5, 60.5, 0.5), expected[2, 2::4]])
    assert voltages.to_dataframe().V_m.tolist() == expected[2].tolist()


def test_voltages_that_were_not_recorded_are_refused(finished: rv.Run) -> None:
    for selection in "cue", ["V1/E", "cue"], finished.populations["V1/E"][2:7]:
        with pytest.raises(rv.UsageError, match=r"no voltage .* was recorded; .*record_V_m"):
            finished.voltages(selection)
    assert list(finished.voltages("*").traces()) == finished.traced == [1, 7, 161, 167, 201, 207]
    assert list(finished.voltages(finished.populations["V1/E"][7:8]).traces()) == [7]
    assert len(finished.voltages("V1/E", 500, 600)) == 0


def test_a_run_without_traces_says_so() -> None:
    model = rv.Model()
    model.add_population("E", 1)
    run = rv.run(model, "store", 1, threads=1)
    with pytest.raises(rv.UsageError, match="record_V_m"):
        run.voltages()
    assert "record_V_m" in rv.plot.voltages(run).texts[0].get_text()


@pytest.mark.parametrize("dt", [0.3, 0.07, 1 / 3])
def test_times_are_the_same_everywhere(dt: float) -> None:
    model = rv.Model(dt=dt)
    model.add_poisson_source("P", 1, 1000 / dt)
    run = rv.run(model, "store", 997 * dt, threads=1)
    run.export("all.parquet")
    times = run.spikes().times.tolist()
    assert times == pyarrow.parquet.read_table("all.parquet")["time_ms"].to_pylist()
    assert times[-1] == run.committed == run.summary["committed_ms"] == run.status()["committed_ms"]
    assert run.spikes(start=times[10], stop=times[20]).times.tolist() == times[11:21]


def test_rates_from_spikes_and_from_the_log_agree(finished: rv.Run) -> None:
    counted, binned = (finished.rates("V*", bin=length, by="area") for length in (None, 50))
    assert (binned.names, binned.edges.tolist()) == (["V1", "V2"], [0, 50, 100, 150, 200])
    np.testing.assert_allclose(binned.hz, counted.hz)
    assert counted.to_dataframe().loc[150, "V1"] == pytest.approx(finished.spikes("V1", 100, 150).rate)
    ragged = finished.rates("V2/E", 45, 110, bin=30)
    assert ragged.hz[0] == pytest.approx(
        [finished.spikes("V2/E", *it).rate for it in [(45, 75), (75, 105), (105, 110)]]
    )


@pytest.mark.parametrize("edges", [[60, 90], [30.3, 50, 100, 120], [50, 100, 100.1], [149.9, 150]])
def test_rates_cover_just_the_range(finished: rv.Run, edges: list[float]) -> None:
    rates = finished.rates(["V1/E", "cue"], edges[0], edges[-1])
    assert rates.edges.tolist() == edges
    expected = [[finished.spikes(name, *it).rate for it in pairwise(edges)] for name in rates.names]
    np.testing.assert_allclose(rates.hz, expected)


def test_the_rate_of_an_area_weighs_its_populations_by_their_sizes_whichever_neurons_are_recorded() -> None:
    def run_with(excitatory: bool | slice) -> rv.Run:
        model = rv.Model()
        model.add_population("V1/E", 80, params={"I_e": 380}, record_spikes=excitatory)
        model.add_population("V1/I", 20, params={"I_e": 900}, record_spikes=slice(10))
        model.add_population("V2/E", 5, record_spikes=False)
        return rv.run(model, 200, threads=1, progress=False)

    run = run_with(slice(10))
    counted = run.rates("V1", by="area")
    mean_hz = counted.hz @ np.diff(counted.edges) / 200
    with pytest.warns(UserWarning, match="no binned rates"):
        assert run.rates(by="area", bin=200).hz.ravel() == pytest.approx(mean_hz)
    assert run_with(False).rates(bin=200).names == ["V1/I"]
    with pytest.raises(rv.UsageError, match='"V1/E" were not recorded'):
        run_with(False).rates(by="area", bin=200)


def test_rates_of_unrecorded_spikes_need_whole_windows(finished: rv.Run) -> None:
    with pytest.raises(rv.UsageError, match=r'"noise" .* give start=50 and stop=150'):
        finished.rates("noise", 60, 120)
    assert finished.rates("noise", 50, 150).edges.tolist() == [50, 100, 150]
    assert finished.rates("noise", 150, 999).edges.tolist() == [150, 200]
    assert rv.plot.rates(finished, "noise", 60, 120).get_xlim() == (50, 150)


def test_an_export_holds_the_chosen_spikes(finished: rv.Run) -> None:
    finished.export("some.parquet", "V1", 20, 90)
    assert (
        pyarrow.parquet.read_table("some.parquet")["neuron"].to_pylist()
        == finished.spikes("V1", 20, 90).neurons.tolist()
    )


def test_unrecorded_spikes_are_refused_but_counted(finished: rv.Run) -> None:
    with pytest.raises(rv.UsageError, match="not recorded"):
        finished.spikes("noise")
    assert finished.rates("noise").hz.mean() == pytest.approx(finished.status()["rates_hz"]["noise"])


def test_mistakes_have_their_own_errors(finished: rv.Run) -> None:
    with pytest.raises(rv.UnknownNameError, match='mean "V1/I"'):
        finished.spikes("V1-I")
    with pytest.raises(rv.UsageError, match="earlier"):
        finished.spikes(start=20, stop=10)
    with pytest.raises(rv.NoRunError, match="nowhere"):
        rv.open("nowhere")


def test_damage_is_never_data_and_can_be_repaired(finished: rv.Run) -> None:
    run = rv.open(shutil.copytree(finished.store, "copy"))
    max(path for path in Path("copy/spikes").rglob("*") if path.is_file()).unlink()
    for use in run.spikes, run.verify:
        with pytest.raises(rv.DamagedStoreError):
            use()
    run.verify(repair=True)
    np.testing.assert_array_equal(run.spikes().neurons, finished.spikes().neurons)


def test_a_run_can_be_read_from_threads_and_from_forked_processes(finished: rv.Run) -> None:
    expected = [len(finished.spikes(name)) for name in finished.recorded]
    for pool in ThreadPoolExecutor(4), ProcessPoolExecutor(2, multiprocessing.get_context("fork")):
        with pool:
            assert [len(spikes) for spikes in pool.map(finished.spikes, finished.recorded)] == expected


def test_timing_adds_up_to_the_summary(finished: rv.Run) -> None:
    assert finished.timing().update.mean() == pytest.approx(finished.summary["update_s"], rel=1e-3)
    assert sum(window.counts.sum() for window in finished.windows()) == finished.summary["spikes"]


def test_a_follower_waits_for_a_file_system_that_is_unmounted(model: rv.Model) -> None:
    """A link to another file system stands for the mount."""
    with TemporaryDirectory(dir="/dev/shm") as disk:
        if Path(disk).stat().st_dev == Path().stat().st_dev:
            pytest.skip("there is no second file system")
        Path("scratch").symlink_to(disk)
        rv.run(model, "scratch/store", 20, threads=1, progress=False)

        def looks() -> Iterator[bool]:
            Path("scratch").unlink()
            yield False
            Path("scratch").symlink_to(disk)
            yield True

        assert list(rv.Run("scratch/store").follow(until=looks().__next__))
