"""The streaming statistics against Elephant, which gets the same spikes all at once."""

import json
import subprocess
import sys
from typing import Any

import elephant
import neo
import numpy as np
import pytest
import quantities as pq
from numpy.testing import assert_allclose, assert_array_equal

import ranvier as rv

from .support import printed


@pytest.fixture(scope="module")
def run(tmp_path_factory: pytest.TempPathFactory) -> rv.Run:
    model = rv.Model()
    drive = model.add_poisson_source("drive", 30, rv.Sine(amplitude=40, frequency=20, offset=40))
    cells = model.add_population("cells", 24, poisson=rv.Poisson(8000, rv.Uniform(15, 30)))
    model.add_gamma_source("regular", 40, 25, order=9, record_spikes=slice(None, None, 4))
    model.add_spike_source("few", [[], [200.0], [200.0, 300.0], [150.0, 150.0, 400.0], [1230.0]])
    model.add_poisson_source("hidden", 5, 10, record_spikes=False)
    model.connect(drive, cells, rv.FixedIndegree(15), weight=60, delay=1)
    return rv.run(model, tmp_path_factory.mktemp("statistics"), 1300, window=70, threads=1, progress=False)


def trains(run: rv.Run, statistics: rv.Statistics, stop: float) -> list[Any]:
    """Elephant's bins leave out their later edge and ours their earlier, so it gets the steps' middles."""
    start = statistics.start
    return [
        neo.SpikeTrain((times - run.dt / 2) * pq.ms, t_start=start * pq.ms, t_stop=stop * pq.ms)
        for times in run.spikes(statistics.populations, start, stop).trains()
    ]


def binned(run: rv.Run, statistics: rv.Statistics, bin_ms: float) -> Any:
    stop = statistics.start + (statistics.stop - statistics.start) // bin_ms * bin_ms
    return elephant.conversion.BinnedSpikeTrain(trains(run, statistics, stop), bin_size=bin_ms * pq.ms)


SPANS = pytest.mark.parametrize(("start", "stop"), [(0, 1300), (100.3, 1234.5)])


@SPANS
def test_rates_cvs_and_fano_factors_are_elephants(run: rv.Run, start: float, stop: float) -> None:
    ours = run.statistics(start=start, stop=stop, fano_bin=125)
    theirs, stats = trains(run, ours, stop), elephant.statistics
    rates = [stats.mean_firing_rate(it).rescale("Hz").item() if len(it) else 0 for it in theirs]
    assert_allclose(ours.rate, rates, rtol=1e-12)
    assert_allclose(
        ours.cv, [stats.cv(stats.isi(it)) if len(it) > 2 else np.nan for it in theirs], atol=1e-10
    )
    edges = np.arange(start, stop, 125)
    pieces = ([train.magnitude[(a < train) & (train < a + 125)] for a in edges[:-1]] for train in theirs)
    assert_allclose(ours.fano, [stats.fanofactor(it) for it in pieces], rtol=1e-12)
    assert ours.means[2]["cv"] == pytest.approx(1 / 3, abs=0.05)


@SPANS
@pytest.mark.filterwarnings("ignore:Detected empty spike trains", "ignore:invalid value")
def test_correlations_are_elephants(run: rv.Run, start: float, stop: float) -> None:
    ours = run.statistics(start=start, stop=stop, correlation_bin=8)
    theirs = elephant.spike_train_correlation.correlation_coefficient(binned(run, ours, 8))
    assert_array_equal(ours.sampled, ours.neurons)
    assert_allclose(ours.correlations, theirs, atol=1e-12)
    within_cells = theirs[30:54, 30:54][np.triu_indices(24, 1)]
    assert ours.means[1]["correlation"] == pytest.approx(np.nanmean(within_cells))


@SPANS
@pytest.mark.parametrize(("bin_ms", "segment_ms", "bins"), [(1, 500, 500), (2, 250, 125), (5, 9000, None)])
def test_spectra_are_elephants(
    run: rv.Run, start: float, stop: float, bin_ms: float, segment_ms: float, bins: int | None
) -> None:
    ours = run.statistics(["drive", "cells"], start, stop, spectrum_bin=bin_ms, spectrum_segment=segment_ms)
    counts = binned(run, ours, bin_ms).to_array()
    rates = np.array([counts[:30].mean(0), counts[30:].mean(0)]) * 1000 / bin_ms
    length = bins or rates.shape[1]
    frequencies, power = elephant.spectral.welch_psd(rates, len_segment=length, fs=1000 / bin_ms)
    assert_allclose(ours.frequencies, frequencies)
    assert_allclose(ours.power, power, rtol=1e-8, atol=1e-12)
    assert ours.means[0]["peak_hz"] == pytest.approx(20, abs=frequencies[1])


def test_a_sample_is_shared_out_and_has_the_correlations_of_the_whole(run: rv.Run) -> None:
    whole, some = run.statistics(), run.statistics(correlation_sample=26)
    assert np.histogram(some.sampled, [0, 30, 54, 94, 99])[0].tolist() == [7, 7, 7, 5]
    rows = np.searchsorted(whole.sampled, some.sampled)
    assert_array_equal(some.correlations, whole.correlations[np.ix_(rows, rows)])


def test_a_sample_spans_the_whole_of_a_population(run: rv.Run) -> None:
    sampled = run.statistics("drive", correlation_sample=16).sampled
    assert len(sampled) == 16
    assert set(np.diff(sampled, append=30)) == {1, 2}


def test_a_part_has_the_statistics_of_its_neurons(run: rv.Run) -> None:
    part = run.statistics(run.populations["cells"][[1, 2, 9]]).to_dataframe().set_index("neuron")
    whole = run.statistics().to_dataframe().set_index("neuron")
    assert_array_equal(part[["rate_hz", "cv", "fano"]], whole.loc[[31, 32, 39], ["rate_hz", "cv", "fano"]])


def test_a_span_shorter_than_a_bin_has_rates_and_nothing_else(run: rv.Run) -> None:
    ours = run.statistics("few", 199.5, 200)
    assert ours.rate.tolist() == [0, 2000, 2000, 0, 0]
    assert np.isnan([*ours.cv, *ours.fano, *ours.correlations.flat, ours.means[0]["peak_hz"]]).all()
    assert ours.power.shape == (1, 0)


def test_what_cannot_be_known_is_refused(run: rv.Run) -> None:
    with pytest.raises(rv.UsageError, match="not recorded"):
        run.statistics("hidden")
    with pytest.raises(rv.UsageError, match="come to 1300 ms"):
        run.statistics(start=2000)
    with pytest.raises(rv.UsageError, match="fano_bin=0"):
        run.statistics(fano_bin=0)


def test_the_command_gives_the_same_numbers(run: rv.Run) -> None:
    ours = run.statistics(start=50)
    columns = printed("statistics", run.store, "--from=50", "--by-neuron")
    assert_array_equal(columns, [ours.neurons, ours.rate, ours.cv, ours.fano])
    command = [sys.executable, "-m", "ranvier", "statistics", run.store, "--from=50", "--json"]
    told = json.loads(subprocess.check_output(command))
    assert {"population": "cells", **told["populations"]["cells"]} == ours.means[1]
