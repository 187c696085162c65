"""Signals of whole populations, against recordings of each neuron."""

import math
import re
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from numpy.typing import NDArray
from scipy.integrate import solve_ivp

import ranvier as rv
from ranvier.spatial import Circular, Random

from .support import printed, report_data

QUIET: dict[str, Any] = {"threads": 1, "progress": False}
NAMES = ["rate", "count", "v", "distance", "lfp_ex", "lfp_in"]
SIZE = 700


def model(kind: str = "iaf_psc_exp", *, traced: tuple[str, ...] = ()) -> rv.Model:
    made, weight = rv.Model(), 4 if "cond" in kind else 30
    params = {"V_th": rv.Uniform(-56, -54)}
    made.add_population("first", 3)
    cells = made.add_population("E", SIZE, kind, params=params, poisson=rv.Poisson(10000, weight))
    made.connect(cells, cells, rv.FixedIndegree(20), weight=weight, delay=0.1)
    made.connect(cells, cells, rv.FixedIndegree(20), weight=-2 * weight, delay=rv.Uniform(0.1, 2))
    cells.record_signal("rate", mean="spikes", bin=2)
    cells[5::3].record_signal("count", sum="spikes", bin=2)
    cells.record_signal("v", mean="V_m", bin=2, interval=0.1)
    cells[100:650:7].record_signal("distance", sum="(V_th - V_m)**2", bin=2)
    cells.record_lfp(bin=2)
    for variable in traced:
        made.set(f"populations.E.record.{variable}.neurons", SIZE)
    return made


def by_step(run: rv.Run, variable: str) -> NDArray[np.float64]:
    return run.samples(variable).values.reshape(-1, SIZE)


def each_ms(values: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the sums over the neurons at each ms, as means in bins of two."""
    means: NDArray[np.float64] = values[9::10].sum(axis=1).reshape(-1, 2).mean(axis=1)
    return means


@pytest.mark.parametrize("kind", ["iaf_psc_exp", "iaf_psc_alpha", "iaf_cond_exp"])
def test_signals_are_the_sums_of_what_each_neuron_records(kind: str) -> None:
    synaptic: tuple[str, ...] = ("g_ex", "g_in", "V") if "cond" in kind else ("I_syn_ex", "I_syn_in")
    synaptic += ("dI_syn_in",) * (kind == "iaf_psc_alpha")
    made = model(kind, traced=("V_m", *synaptic))
    made.populations["E"].record_signal("last", sum=synaptic[-1], bin=2)
    run = rv.run(made, "run", 60, **QUIET)
    spikes, v = run.spikes("E"), by_step(run, "V_m")
    bins, indices = (spikes.steps - 1) // 20, spikes.neurons.astype(int) - 3
    assert len(bins) > 300

    rate = run.signal("rate")
    assert (rate.populations, rate.unit, run.signal("v").unit) == (["E"], "Hz", "mV")
    np.testing.assert_array_equal(rate.edges, np.arange(0, 61, 2))
    np.testing.assert_allclose(rate["E"], np.bincount(bins, minlength=30) / SIZE / 0.002, rtol=1e-14)
    counted = (indices >= 5) & (indices % 3 == 2)
    np.testing.assert_array_equal(run.signal("count")["E"], np.bincount(bins[counted], minlength=30))
    assert run.signal("v")["E"].tolist() == [math.fsum(it) / len(it) for it in v.reshape(30, -1)]
    distances = (made.populations["E"].get("V_th") - v)[:, 100:650:7] ** 2
    np.testing.assert_allclose(run.signal("distance")["E"], each_ms(distances), rtol=1e-13)
    np.testing.assert_allclose(run.signal("last")["E"], each_ms(by_step(run, synaptic[-1])), rtol=1e-13)

    ex, inh = (by_step(run, name) for name in synaptic[:2])
    ex, inh = (each_ms(abs(it)) for it in ((ex * v, inh * (v + 85)) if "cond" in kind else (ex, inh)))
    assert run.lfp().edges[0] == 6
    np.testing.assert_allclose(run.lfp()["E"], ex[:-3] + 1.65 * inh[3:], rtol=1e-13)
    np.testing.assert_allclose(run.lfp(delay=0, weight=1)["E"], ex + inh, rtol=1e-13)


def test_a_region_s_signal_is_that_of_the_neurons_that_lie_in_it() -> None:
    made = rv.Model()
    sheet = made.add_population("E", SIZE, positions=Random(extent=(2, 2)), poisson=rv.Poisson(10000, 30))
    patch = sheet[Circular(0.5, anchor=(0.2, -0.3))]
    patch.record_signal("v", mean="V_m", bin=2).record_signal("count", sum="spikes", bin=30).record_lfp(bin=2)
    sheet.record(["V_m", "I_syn_ex"])
    run = rv.run(made, "run", 30, ranks=3, **QUIET)
    inside = np.hypot(*(sheet.positions - (0.2, -0.3)).T) <= 0.5
    assert 100 < inside.sum() < 180
    np.testing.assert_allclose(run.signal("v")["E"], each_ms(by_step(run, "V_m")[:, inside]) / inside.sum())
    np.testing.assert_allclose(run.lfp(delay=0)["E"], each_ms(by_step(run, "I_syn_ex")[:, inside]))
    assert run.signal("count")["E"].item() == inside[run.spikes().neurons].sum() > 100


def test_bits_and_digests_depend_on_no_layout_window_or_resume() -> None:
    whole = rv.run(model(), "whole", 60, **QUIET)
    rv.run(model(), "cut", 20.7, ranks=3, window=3.3, **QUIET)
    assert rv.open("cut").signal("v").edges[-1] == 20
    cut = rv.run(model(), "cut", 60, ranks=2, threads=2, progress=False)
    fork = rv.run(model(), "fork", 60, start_from=whole.at(31), **QUIET)
    for name in NAMES:
        np.testing.assert_array_equal(cut.signal(name).values, whole.signal(name).values)
        assert fork.signal(name).edges[0] == whole.signal(name, start=31).edges[0] == 32
        np.testing.assert_array_equal(fork.signal(name, stop=60).values, whole.signal(name, start=31).values)
    cut.verify()
    assert kept_digest("cut") == kept_digest("whole")


def kept_digest(store: str) -> int:
    """Return the sum of those of all windows."""
    texts = (path.read_text() for path in Path(store, "log").glob("*.json"))
    found = (re.search(r'"activity":\{[^}]*"kept_digest":"(\w+)"', text) for text in texts)
    digests = [int(it[1], 16) for it in found if it]
    assert digests
    return sum(digests) % (1 << 128)


def test_a_signal_follows_the_edits_of_a_simulation() -> None:
    made = rv.Model()
    cells = made.add_population("E", 10).record_signal("drive", sum="I_e")
    with rv.Simulation(made, "live", **QUIET) as simulation:
        simulation.advance(2)
        cells[:4].set(I_e=5)
        simulation.advance(1.5)
        simulation.run(0.5)
        cells.record_signal("rate", mean="spikes", bin=3)
        run = simulation.run(8)
        assert run.signal("drive")["E"].tolist() == [0, 0] + [20] * 10
        assert run.signal("rate").edges.tolist() == [6, 9, 12]
        cells.record_signal("drive", mean="I_e")
        run = simulation.run(2)
    with pytest.raises(rv.StoreError, match="changes at 12 ms"):
        run.signal("drive")
    assert run.signal("drive", start=12)["E"].tolist() == [2, 2]


def test_a_value_that_cannot_be_summed_makes_its_bin_nan() -> None:
    made = rv.Model()
    cells = made.add_population("E", 10, params={"I_e": 300})
    cells.record_signal("root", sum="sqrt(V_m + 68)").record_signal("huge", sum="1e11 + V_m")
    run = rv.run(made, "run", 3, **QUIET)
    assert np.isnan(run.signal("root")["E"]).tolist() == [True, False, False]
    assert np.isnan(run.signal("huge").values).all()
    run.verify()


def test_the_command_the_report_and_the_plot_show_a_signal() -> None:
    made = model()
    made.add_population("input", 50, "poisson_source", params={"rate": 100})
    made.set("populations.*.record.all.mean", "spikes")
    run = rv.run(made, "run", 20, **QUIET)
    signal = run.signal("all")
    assert signal.populations == ["first", "E", "input"]
    np.testing.assert_allclose(signal.values, run.rates(bin=1).hz)
    np.testing.assert_array_equal(printed("signal", "run", "all")[1:].T, np.c_[signal.times, signal.values.T])
    assert [it["name"] for it in report_data(run)["signals"]] == [
        *sorted([*NAMES, "all"]),
        "LFP",
        "all.BOLD",
        "count.BOLD",
        "rate.BOLD",
    ]
    np.testing.assert_array_equal(rv.plot.signal(signal).lines[2].get_ydata(), signal["input"])
    assert signal.to_dataframe().shape == (20, 3)
    with pytest.raises(rv.UsageError, match='no signal "v" of "first"'):
        run.signal("v", ["first", "E"])
    with pytest.raises(rv.UsageError, match=r'no signal "w" was recorded \(only all, '):
        run.signal("w")
    with pytest.raises(rv.UsageError, match="whole populations"):
        run.signal("v", run.populations["E"][:5])
    with pytest.raises(rv.UsageError, match="whole number of bins"):
        run.lfp(delay=5)


@pytest.mark.parametrize(
    ("name", "options", "message"),
    [
        ("x", {}, "mean or a sum"),
        ("x", {"mean": "V_m", "sum": "V_m"}, "mean or a sum"),
        ("V_m", {"mean": "V_m"}, "name of a variable"),
        ("spikes", {"sum": "spikes"}, "another name"),
        ("x", {"mean": "Vm"}, "V_m"),
        ("x", {"mean": "V_m", "bin": 1, "interval": 0.3}, "divides the bin"),
        ("x", {"mean": "spikes", "interval": 1}, "all spikes are counted"),
        ("x", {"mean": "V_m", "bin": 0}, "at least one step"),
    ],
)
def test_a_wrong_signal_is_refused(name: str, options: dict[str, Any], message: str) -> None:
    with pytest.raises(rv.ModelError, match=message):
        rv.Model().add_population("E", 5).record_signal(name, **options)


def test_an_lfp_needs_currents() -> None:
    with pytest.raises(rv.ModelError, match="lfp_ex"):
        rv.Model().add_population("E", 5, "iaf_psc_delta").record_lfp()


@pytest.mark.parametrize("bin_ms", [1, 500])
def test_bold_is_the_solution_of_the_balloon_model(bin_ms: int) -> None:
    edges = np.arange(0.0, 20001, bin_ms)
    hz = np.where((edges[1:] > 1000) & (edges[1:] <= 3000), 15.0, 5.0)
    bold = rv.BinnedSignal("rate", ["E"], edges, hz[None], "Hz").bold(baseline=5)

    def slopes(t: float, y: NDArray[np.float64]) -> list[float]:
        s, f, v, q = y
        dq = f * (1 - 0.66 ** (1 / f)) / 0.34 - v**2.125 * q
        return [0.4 * (1 < t <= 3) - 0.65 * s - 0.41 * (f - 1), s, (f - v**3.125) / 0.98, dq / 0.98]

    solved = solve_ivp(
        slopes, (0, 20), [0, 1, 1, 1], t_eval=bold.times / 1000, max_step=0.1, rtol=1e-10, atol=1e-12
    )
    v, q = solved.y[2:]
    np.testing.assert_allclose(bold["E"], 2 * (2.38 * (1 - q) + 2 * (1 - q / v) + 0.48 * (1 - v)), atol=1e-5)
    assert 4000 < bold.times[bold["E"].argmax()] < 7000


def test_an_error_spells_out_control_characters_in_the_name_of_a_signal() -> None:
    model = rv.Model()
    model.add_population("E", 1).record_signal("rate\x1b]0;title\x07", mean="spikes")
    with pytest.raises(rv.UsageError, match=r"no signal.*0;title") as raised:
        rv.run(model, 2, threads=1, progress=False).signal("other")
    assert str(raised.value).isprintable()
