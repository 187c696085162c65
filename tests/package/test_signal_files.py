"""Signals, LFP and BOLD in each export and in the report, against sums of what each neuron has recorded."""

import json
from dataclasses import replace
from pathlib import Path

import libsonata
import neo
import numpy as np
import pyarrow.parquet
import pynwb
import pytest
from numpy.typing import NDArray
from scipy.integrate import solve_ivp

import ranvier as rv

from .support import printed, report_data

AREAS, SIZE, END_MS, START_MS = ["V1/E", "V2/E"], 40, 3000, 101
UNITS = {"rate": "Hz", "LFP": "pA", "rate.BOLD": "%"}
Real = NDArray[np.float64]


@pytest.fixture(scope="module")
def run(tmp_path_factory: pytest.TempPathFactory) -> rv.Run:
    model = rv.Model()
    for area, weight in zip(AREAS, (22, 25), strict=True):
        cells = model.add_population(area, SIZE, "iaf_psc_exp", poisson=rv.Poisson(8000, weight))
        model.connect(cells, cells, rv.FixedIndegree(10), weight=-50, delay=1)
        model.set(f"populations.{area}.currents", [{"amplitude": 100, "start": 500, "stop": 1500}])
    both = model.populations[AREAS[0]] + model.populations[AREAS[1]]
    both.record_signal("rate", mean="spikes", bin=2).record_lfp().record(["I_syn_ex", "I_syn_in"], interval=1)
    return rv.run(
        model, tmp_path_factory.mktemp("signals") / "run", END_MS, ranks=2, threads=1, progress=False
    )


def balloon(inputs: Real) -> Real:
    """Solve the equations of Friston, Harrison and Penny (2003) with SciPy, for an input each 20 ms."""

    def slopes(_: float, y: Real, z: float) -> list[float]:
        s, f, v, q = y
        dq = f * (1 - 0.66 ** (1 / f)) / 0.34 - v**2.125 * q
        return [z - 0.65 * s - 0.41 * (f - 1), s, (f - v**3.125) / 0.98, dq / 0.98]

    states = [np.array([0.0, 1, 1, 1])]
    for z in inputs:
        states.append(solve_ivp(slopes, (0, 0.02), states[-1], args=(z,), rtol=1e-10, atol=1e-12).y[:, -1])
    v, q = np.transpose(states[1:])[2:]
    return np.asarray(2 * (2.38 * (1 - q) + 2 * (1 - q / v) + 0.48 * (1 - v)))


def expected(run: rv.Run, name: str, area: str) -> tuple[Real, Real]:
    """Return the times and the values of a signal after `START_MS`."""
    times, values = whole(run, name, area)
    is_later = times - (times[1] - times[0]) >= START_MS
    return times[is_later], values[is_later]


def whole(run: rv.Run, name: str, area: str) -> tuple[Real, Real]:
    if name == "LFP":
        currents = (run.samples(it, area).values for it in ("I_syn_ex", "I_syn_in"))
        ampa, gaba = (it.reshape(-1, SIZE).sum(axis=1) for it in currents)
        return np.arange(7.0, END_MS + 1), ampa[:-6] - 1.65 * gaba[6:]
    edges = np.arange(0.0, END_MS + 1, 2)
    hz = np.histogram(run.spikes(area).times - 0.05, edges)[0] / SIZE / 0.002
    if name == "rate":
        return edges[1:], hz
    inputs = 0.2 * (hz[: len(hz) // 10 * 10].reshape(-1, 10).mean(axis=1) / hz.mean() - 1)
    return edges[10::10], balloon(inputs)


def check(run: rv.Run, name: str, area: str, times: Real, values: Real, rtol: float = 1e-12) -> None:
    right_times, right_values = expected(run, name, area)
    assert np.ptp(right_values) > 0.1
    np.testing.assert_allclose(times, right_times, rtol=1e-12)
    np.testing.assert_allclose(values, right_values, rtol=rtol, atol=1e-7)


@pytest.mark.parametrize("name", UNITS)
def test_python_the_plot_and_the_command(run: rv.Run, name: str) -> None:
    bold = run.signal("rate").bold()
    bold = replace(bold, edges=bold.edges[6:], values=bold.values[:, 6:])
    own = {"rate": run.signal("rate", start=START_MS), "LFP": run.lfp(start=START_MS), "rate.BOLD": bold}[
        name
    ]
    _, times, *columns = printed("signal", run.store, name, f"--from={START_MS}")
    for signal in own, run.signal(name, start=START_MS):
        axes = rv.plot.signal(signal)
        assert axes.get_ylabel().endswith(f"({UNITS[name]})")
        for area, line, column in zip(AREAS, axes.lines, columns, strict=True):
            check(run, name, area, np.asarray(line.get_xdata()), np.asarray(line.get_ydata()))
            check(run, name, area, times, column)


@pytest.mark.parametrize("name", UNITS)
def test_parquet(run: rv.Run, name: str, tmp_path: Path) -> None:
    run.export(tmp_path / "signal.parquet", start=START_MS, signal=name)
    file = pyarrow.parquet.ParquetFile(tmp_path / "signal.parquet")
    table = file.read().to_pandas()
    assert json.loads(file.metadata.metadata[b"ranvier"])["signal"]["unit"] == UNITS[name]
    assert table.step.is_monotonic_increasing
    for area in AREAS:
        rows = table[table.population == area]
        check(run, name, area, rows.time_ms, rows.value)


@pytest.mark.parametrize("name", UNITS)
def test_sonata(run: rv.Run, name: str, tmp_path: Path) -> None:
    run.export(tmp_path / "signal.h5", start=START_MS, signal=name)
    for area in AREAS:
        report = libsonata.SomaReportReader(str(tmp_path / "signal.h5"))[area.replace("/", "_")]
        assert (report.data_units, report.time_units) == (UNITS[name], "ms")
        frames = report.get()
        check(run, name, area, frames.times, frames.data[:, 0], rtol=1e-7)


@pytest.mark.parametrize("only", [None, "rate.BOLD"])
def test_nwb(run: rv.Run, only: str | None, tmp_path: Path) -> None:
    run.export(path := tmp_path / "signals.nwb", start=START_MS, signal=only)
    with pynwb.NWBHDF5IO(path) as file:
        assert not pynwb.validate(io=file)
        found = file.read().acquisition
        assert len(found) == (2 if only else 14)
        for name, si_unit in zip(UNITS, [("hertz", 1), ("amperes", 1e-12), ("percent", 1)], strict=True):
            for area in AREAS if only in (None, name) else []:
                series = found[f"{name}.{area.replace('/', '_')}"]
                assert (series.unit, series.conversion) == si_unit
                check(run, name, area, 1000 * series.get_timestamps(), series.data[:, 0])


def test_the_report(run: rv.Run) -> None:
    figures = {figure["name"]: figure for figure in report_data(run, start=START_MS)["signals"]}
    assert list(figures) == ["lfp_ex", "lfp_in", "rate", "LFP", "rate.BOLD"]
    for name, unit in UNITS.items():
        assert (figures[name]["unit"], figures[name]["recorded"]) == (unit, 2)
        for area, line in zip(AREAS, figures[name]["lines"], strict=True):
            (steps, values), (times, right) = np.transpose(line["points"]), expected(run, name, area)
            shown = right[np.isin(times, figures[name]["from_ms"] + steps / 10)]
            assert len(shown) > 100
            np.testing.assert_allclose(values, shown, rtol=1e-3, atol=1e-7)


def test_a_run_with_only_signals_and_a_silent_population(tmp_path: Path) -> None:
    model = rv.Model()
    model.add_population("E", 5, record_spikes=False).record_signal("in/s", mean="spikes").record_lfp(bin=4)
    run = rv.run(model, tmp_path / "run", 50, threads=1, progress=False)
    assert run.signal("in/s.BOLD").values.tolist() == [[0, 0]]
    with pytest.raises(rv.RanvierError, match="6 ms is no whole number of bins"):
        run.export(tmp_path / "lfp.parquet", signal="LFP")
    for stop in 50, 0.5:
        run.export(tmp_path / "all.nwb", stop=stop)
        with pynwb.NWBHDF5IO(tmp_path / "all.nwb") as file:
            assert file.read().acquisition["in_s.E"].data.shape == (int(stop), 1)
        for suffix in ("parquet", "h5") if stop >= 1 else ("parquet",):
            run.export(tmp_path / f"rate.{suffix}", stop=stop, signal="in/s")
        assert len(pyarrow.parquet.read_table(tmp_path / "rate.parquet")) == int(stop)


@pytest.mark.parametrize("name", ["LFP", "rate.BOLD"])
def test_a_range_of_time_only_selects_rows(run: rv.Run, name: str, tmp_path: Path) -> None:
    uncut, middle = run.signal(name), 200
    first, second = run.signal(name, stop=middle), run.signal(name, start=middle)
    np.testing.assert_array_equal(np.r_[first.times, second.times], uncut.times)
    np.testing.assert_array_equal(np.c_[first.values, second.values], uncut.values)
    if name == "LFP":
        np.testing.assert_array_equal(run.lfp(start=middle).values, second.values)
    run.export(tmp_path / "late.nwb", start=middle)
    with pynwb.NWBHDF5IO(tmp_path / "late.nwb") as file:
        series = file.read().acquisition[f"{name}.{second.populations[0].replace('/', '_')}"]
        np.testing.assert_array_equal(series.data[:].ravel(), second.values[0])


def test_neo_reads_an_export_whatever_its_units() -> None:
    model = rv.Model()
    neuron = rv.NeuronModel("own", "dq/dt = 1*pA : pA*ms", threshold="q > 10*pA*ms", reset="q = 0")
    model.add_population("E", 5, neuron).record_signal("rate", mean="spikes").record("q")
    rv.run(model, duration=100, threads=1, progress=False).export("run.nwb")
    [segment] = neo.io.NWBIO("run.nwb", "r").read_all_blocks()[0].segments
    assert len(segment.spiketrains) == 5
    assert {it.name: it.dimensionality.string for it in segment.analogsignals}["rate.BOLD.E"] == "%"


def test_libsonata_counts_the_frames_of_a_long_signal() -> None:
    model = rv.Model(dt=0.4)
    model.add_population("E", 1).record_signal("rate", mean="spikes", bin=0.4)
    rv.run(model, duration=200_000, threads=1, progress=False).export("rate.h5", signal="rate")
    assert len(libsonata.SomaReportReader("rate.h5")["E"].get().times) == 500_000


def test_the_files_of_a_stage_have_its_own_bold_whatever_came_later(run: rv.Run) -> None:
    stage = run.at(1000)
    bold = stage.signal("rate.BOLD", AREAS[0], stop=800).values[0]
    assert not np.allclose(bold, run.signal("rate.BOLD", AREAS[0], stop=800).values[0])
    stage.export("bold.parquet", AREAS[0], stop=800, signal="rate.BOLD")
    np.testing.assert_array_equal(pyarrow.parquet.read_table("bold.parquet")["value"], bold)
    stage.export("all.nwb", stop=800)
    with pynwb.NWBHDF5IO("all.nwb") as file:
        np.testing.assert_array_equal(file.read().acquisition["rate.BOLD.V1_E"].data[:, 0], bold)
    [figure] = (it for it in report_data(stage)["signals"] if it["name"] == "rate.BOLD")
    np.testing.assert_allclose(np.transpose(figure["lines"][0]["points"])[1, : len(bold)], bold, rtol=1e-3)


def test_no_sonata_report_is_written_without_a_frame(tmp_path: Path) -> None:
    model = rv.Model()
    model.add_population("E", 2).record_signal("rate", mean="spikes", bin=10)
    with pytest.raises(rv.RanvierError, match="no whole bin"):
        rv.run(model, 5, threads=1, progress=False).export(tmp_path / "rate.h5", signal="rate")
    assert not (tmp_path / "rate.h5").exists()
