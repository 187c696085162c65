"""Neuron models of one's own, and the recording of any variable."""

from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import pandas as pd
import pynwb
import pytest

import ranvier as rv

from .support import ROOT

LEAKY = rv.NeuronModel(
    "leaky",
    """
    dv/dt = (I_stim/(10*nS) - v)/tau : volt
    dg/dt = -g/2 : siemens
    share = v/20 : 1
    """,
    params={"tau": 10},
    receptors={"fast": "v += weight", "slow": "g += weight"},
    method="exact",
)


def leaky_model() -> rv.Model:
    model = rv.Model()
    model.add_spike_source("cue", [[1.0]])
    model.add_population("other", 2, "iaf_cond_exp", record_V_m=1, record={"g_ex": [1]}, record_interval=2)
    record: dict[str, int | list[int]] = {"v": 3, "g": [2], "share": 1}
    model.add_population("own", 3, LEAKY, {"tau": [5, 10, 20]}, currents=rv.Current(200), record=record)
    model.connect("cue", "own", rv.AllToAll(), weight=3, delay=1, receptor="slow")
    return model


@pytest.fixture(scope="module")
def leaky(tmp_path_factory: pytest.TempPathFactory) -> rv.Run:
    return rv.run(leaky_model(), tmp_path_factory.mktemp("leaky") / "store", 10, ranks=2, window=3)


def test_samples_follow_the_equations(leaky: rv.Run) -> None:
    assert leaky.variables == {"V_m": [1], "g_ex": [2], "g": [5], "share": [3], "v": [3, 4, 5]}
    for (times, values), tau in zip(leaky.samples("v").traces().values(), [5, 10, 20], strict=True):
        np.testing.assert_allclose(values, -20 * np.expm1(-times / tau), rtol=1e-12)
    conductance = leaky.samples("g", "own", start=1.9)
    np.testing.assert_allclose(
        conductance.to_dataframe().g, 3 * np.exp((2 - conductance.times) / 2), rtol=1e-12
    )
    assert (conductance.unit, leaky.samples("share").unit) == ("nS", "")
    assert leaky.voltages("other").times.tolist() == leaky.samples("g_ex").times.tolist() == [2, 4, 6, 8, 10]
    assert list(leaky.voltages().traces()) == [1, 3, 4, 5]


def test_what_was_not_recorded_is_an_error(leaky: rv.Run) -> None:
    with pytest.raises(
        rv.UsageError, match=r"no w of any neuron was recorded .*can read V_m, g_ex, g, share, v"
    ):
        leaky.samples("w")
    with pytest.raises(rv.UsageError, match='no g of the chosen neurons of "other"'):
        leaky.samples("g", "other")


def test_any_variable_is_plotted_and_exported(leaky: rv.Run, tmp_path: Path) -> None:
    ax = rv.plot.samples(leaky, "g")
    assert ax.get_ylabel() == "g (nS)"
    np.testing.assert_array_equal(ax.lines[0].get_ydata(), leaky.samples("g").values)

    leaky.export(tmp_path / "v.parquet", "own", 2, variable="v")
    table, wanted = pd.read_parquet(tmp_path / "v.parquet"), leaky.samples("v", start=2)
    np.testing.assert_array_equal(
        table[["time_ms", "neuron", "value"]].T, [wanted.times, wanted.neurons, wanted.values]
    )
    with pytest.raises(rv.StoreError, match=r"needs a \.parquet file"):
        leaky.export(tmp_path / "v.h5", variable="v")

    leaky.export(tmp_path / "all.nwb")
    assert pynwb.validate(path=tmp_path / "all.nwb") == []
    with pynwb.NWBHDF5IO(tmp_path / "all.nwb") as file:
        series = file.read().acquisition
        assert set(series) == {"V_m_other", "g_ex.other", "g.own", "share.own", "v.own"}
        assert (series["g.own"].unit, series["g.own"].conversion) == ("siemens", pytest.approx(1e-9))
        np.testing.assert_array_equal(series["v.own"].data[:].ravel(), leaky.samples("v").values)


@pytest.mark.parametrize("name", ["model.toml", "model.json"])
def test_a_model_keeps_its_equations_in_a_file(tmp_path: Path, name: str) -> None:
    model = leaky_model()
    model.connect("cue", "own", rv.AllToAll(), weight=1, delay=1, receptor=1)
    model.stimulate(model.populations["own"][1:], rv.Poisson(100, 1, receptor="slow"))
    model.save(tmp_path / name)
    loaded = rv.Model.load(tmp_path / name)
    assert loaded.to_dict() == model.to_dict()
    assert list(loaded.to_dict()["neuron_models"]["leaky"]["receptors"]) == ["fast", "slow"]
    loaded.add_population("more", 1, "leaky")
    loaded.add_population("still more", 1, LEAKY)


def test_a_population_with_lists_by_neuron_keeps_its_receptors() -> None:
    model, resets = rv.Model(), np.linspace(-70, -40, 100)
    params = {"tau_syn": [2, np.linspace(1, 5, 100)], "V_reset": resets, "V_th": resets + 1}
    cells = model.add_population("cells", 100, "iaf_psc_exp_multisynapse", params)  # type: ignore[arg-type]
    model.connect(cells, cells, rv.OneToOne(), weight=1, delay=1, receptor="syn_2")
    with pytest.raises(rv.ModelError, match="from 1 to 2"):
        model.connect(cells, cells, rv.OneToOne(), weight=1, delay=1, receptor=3)


def test_mistakes_are_refused_at_once_and_change_nothing() -> None:
    with pytest.raises(
        rv.ModelError, match=r'line 2, "dw/dt = -w/tua : 1": unknown name "tua"; did you mean "tau"'
    ):
        rv.NeuronModel("bad", "dv/dt = -v/tau : mV\ndw/dt = -w/tua : 1", params={"tau": 1})
    model = leaky_model()
    with pytest.raises(rv.ModelError, match='another neuron model "leaky"'):
        model.add_population("x", 1, rv.NeuronModel("leaky", "v : mV"))
    with pytest.raises(rv.ModelError, match='another neuron model "iaf_cond_exp"'):
        model.add_population("x", 1, rv.NeuronModel("iaf_cond_exp", "v : mV"))
    with pytest.raises(rv.ModelError, match='unknown variable "V_m"; choose from v'):
        model.add_population("x", 1, rv.NeuronModel("new", "v : mV"), V_m=0)
    with pytest.raises(rv.ModelError, match="choose from fast, slow"):
        model.connect("cue", "own", rv.AllToAll(), weight=1, delay=1)
    assert model.to_dict() == leaky_model().to_dict()


def test_a_nan_is_an_error_that_names_the_neuron(tmp_path: Path) -> None:
    model = rv.Model()
    draining = rv.NeuronModel("draining", "dx/dt = -1 : 1\ndy/dt = log(x) : 1", method="euler")
    model.add_population("cells", 3, draining, initial={"x": [9, 4.05, 7]})
    with pytest.raises(rv.RunError, match=r'neuron 1 of "cells" .* at 4.2 ms: y became NaN'):
        rv.run(model, tmp_path / "store", 10)


@pytest.mark.parametrize("size", [3, 100])
def test_what_is_shared_is_not_set_for_a_part(size: int) -> None:
    equations = "dv/dt = gain*level : 1\ngain : 1 (constant, shared)\nlevel : 1 (shared)"
    model = rv.Model()
    cells = model.add_population("cells", size, rv.NeuronModel("own", equations), {"gain": [1.0] * size})
    with pytest.raises(rv.ModelError, match="gain is shared"):
        cells[0].set(gain=2)
    rv.Simulation(model, progress=False).run(1)
    with pytest.raises(rv.ModelError, match="level is shared"):
        cells[0].set(level=2)
    cells.set(gain=2, level=2)


@pytest.mark.parametrize("reset", [[-60, -60, -40], rv.Uniform(-60, -40)])
def test_a_requirement_is_checked_through_named_expressions_and_between_the_extremes(reset: Any) -> None:
    equations = "v : mV\ngap = V_th - V_reset : mV"
    requires = "gap > 0" if isinstance(reset, list) else "abs(gap) > 1"
    neuron = rv.NeuronModel("n", equations, params={"V_th": -50, "V_reset": -60}, requires=requires)
    with pytest.raises(rv.ModelError, match=r"requires .* V_reset is"):
        rv.Model().add_population("E", 3, neuron, {"V_reset": reset})


def spike_times(equations: Any, threshold: str = "v > 15*mV", **parts: Any) -> list[float]:
    model = rv.Model()
    model.add_population("E", 1, rv.NeuronModel("n", equations, threshold=threshold, method="euler", **parts))
    times: list[float] = rv.run(model, duration=15, progress=False).spikes().times.tolist()
    return times


CHARGING = "dv/dt = (30*mV - v)/(2*ms) : volt (unless refractory)"


def test_the_recipes_for_brian_give_its_spikes() -> None:
    """The times are those of Brian 2.9, and one step."""
    page = (ROOT / "docs/from-brian.md").read_text()
    period, initial = "timestep(3*ms, dt)*dt - dt", "lastspike = -1e4*second"
    assert period in page
    assert initial in page
    refractory = period.replace("3*ms", "2.25*ms")
    assert spike_times(CHARGING, reset="v = 0*mV", refractory=refractory) == [1.4, 4.9, 8.4, 11.9]
    threshold, reset = "v > 15*mV + 20*mV*exp(-(t - lastspike)/(10*ms))", "v = 0*mV; lastspike = t"
    assert spike_times(f"{CHARGING}\nlastspike : second", threshold, reset=reset, initial=initial)[0] == 1.4
    assert "`(lastspike - dt)`" in page
    keys = {"reset": reset, "initial": initial, "refractory": "t - (lastspike - dt) < 2.25*ms"}
    assert spike_times(f"{CHARGING}\nlastspike : second", **keys) == [1.4, 5.0, 8.6, 12.2]


class EquationOfBrian(str):
    __slots__ = ("var_type",)
    var_type: str


def test_the_equations_of_brian_keep_their_booleans_and_integers() -> None:
    lines = {CHARGING: "float", "busy : 1": "boolean", "left : 1": "integer"}
    ordered = [EquationOfBrian(line) for line in lines]
    for equation in ordered:
        equation.var_type = lines[equation]
    equations = SimpleNamespace(diff_eq_names={"v"}, ordered=ordered)
    assert spike_times(equations, reset="v = 0*mV; busy = True", refractory="busy") == [1.4]
    halving: dict[str, Any] = {"reset": "v = 0*mV; left = left/2", "initial": "left = 2"}
    assert spike_times(equations, "v > 15*mV and left > 0", **halving) == [1.4, 2.8]


def test_a_current_is_taken_although_it_has_no_effect_on_the_first_neuron() -> None:
    neuron = rv.NeuronModel("n", "dv/dt = gain*I_stim/pF : mV", params={"gain": 1})
    model = rv.Model()
    cells = model.add_population("E", 100, neuron, {"gain": np.linspace(0, 1, 100)}, record=["v"])
    model.stimulate(cells, rv.Current(5))
    assert rv.run(model, duration=1, progress=False).samples("v").values[-1] == pytest.approx(5)
