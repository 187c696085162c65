"""Gap junctions and rate neurons. Scripts give NEST's answer, and the library's models converge on it."""

from typing import Any

import numpy as np
import pytest

import ranvier as rv

from .comparing import Both, assert_same, assert_same_law, in_order, synapses, watch

RATE_UNITS = {
    "lin_rate_ipn": {"g": 0.7},
    "tanh_rate_ipn": {"g": 1.3, "theta": 0.2},
    "sigmoid_rate_ipn": {"g": 2.0, "beta": 3.0, "theta": -0.4},
    "threshold_lin_rate_ipn": {"g": 1.5, "theta": -0.3, "alpha": 1.1},
}
INSTANT, DELAYED = "rate_connection_instantaneous", "rate_connection_delayed"
NO_AUTAPSES = {"rule": "all_to_all", "allow_autapses": False}
SIZE = 6
RANDOM = np.random.default_rng(5)
WEIGHTS, DELAYS = RANDOM.normal(0, 0.4, (2, SIZE, SIZE)), RANDOM.integers(1, 40, (SIZE, SIZE)) / 10
START, MU = RANDOM.normal(0, 1, (2, SIZE))


def rate_network(nest: Any, model: str, **params: Any) -> tuple[Any, Any]:
    units = nest.Create(model, SIZE, {"sigma": 0.0, "tau": 4.0, **RATE_UNITS[model], **params})
    units.set(rate=START, mu=MU)
    nest.Connect(units, units, syn_spec={"synapse_model": INSTANT, "weight": WEIGHTS[0]})
    nest.Connect(units, units, syn_spec={"synapse_model": DELAYED, "weight": WEIGHTS[1], "delay": DELAYS})
    meter = nest.Create("multimeter", params={"record_from": ["rate", "noise"], "interval": 0.1})
    nest.Connect(meter, units)
    return units, meter


@pytest.mark.parametrize("params", [{}, {"lambda": 0.0, "rectify_output": True, "rectify_rate": 0.1}])
@pytest.mark.parametrize("model", RATE_UNITS)
def test_rate_neurons(both: Both, model: str, params: dict[str, Any]) -> None:
    def script(nest: Any) -> Any:
        nest.use_wfr = False
        units, meter = rate_network(nest, model, **params)
        nest.Simulate(12.3)
        units[1:3].set(rate=2.0, mu=-1.0, tau=9.0)
        nest.Simulate(20.0)
        return meter.events, units.rate, synapses(nest.GetConnections(units)), nest.min_delay

    ours, theirs = both(script)
    assert np.ptp(theirs[0]["rate"]) > 1
    assert_same(ours, theirs)


def test_delayed_rates_need_no_setting_and_large_rules_stay_rules(nest: Any, simulators: Any) -> None:
    def units_of(simulator: Any) -> tuple[Any, Any]:
        units = simulator.Create("tanh_rate_ipn", 120, {"sigma": 0.0})
        units.rate = np.linspace(-1, 1, 120)
        simulator.Connect(meter := simulator.Create("multimeter", params={"record_from": ["rate"]}), units)
        return units, meter

    units, meter = units_of(nest)
    spec = {"synapse_model": DELAYED, "weight": nest.random.normal(0, 0.5), "delay": 1.5}
    nest.Connect(units, units, {"rule": "fixed_indegree", "indegree": 20}, spec)
    nest.Simulate(30.0)
    source, target, delay, weight = synapses(nest.GetConnections(units, units)).T
    assert "fixed_indegree" in nest.get_run().model.to_dict()["projections"][0]["rule"]

    (theirs := simulators[1]).ResetKernel()
    their_meter = units_of(theirs)[1]
    spec = {"synapse_model": DELAYED, "weight": weight.copy(), "delay": delay.copy()}
    theirs.Connect(source.astype(int), target.astype(int), "one_to_one", spec)
    theirs.Simulate(30.0)
    assert_same(in_order(meter.events), in_order(their_meter.events), within=1e-6)


def test_the_noise_of_rate_neurons(both: Both) -> None:
    def script(nest: Any) -> Any:
        leaks = [{"lambda": it, "sigma": 2.0, "mu": 1.0} for it in (0.0, 3.0)]
        groups = [nest.Create("lin_rate_ipn", 1500, it) for it in leaks]
        nest.Simulate(8.0)
        return [it.get(name) for it in groups for name in ("rate", "noise")]

    assert_same_law(*both(script))


def test_gap_junctions(both: Both) -> None:
    def script(nest: Any) -> Any:
        nest.set(use_wfr=False, resolution=0.05)
        cells = nest.Create("hh_psc_alpha_gap", 5)
        cells.set(I_e=[100.0, 0.0, 250.0, 120.0, 60.0], V_m=[-10.0, -70.0, -60.0, -65.0, -80.0])
        nest.Connect(three := cells[:3], three, NO_AUTAPSES, {"synapse_model": "gap_junction", "weight": 2.5})
        both_ways = {"rule": "one_to_one", "make_symmetric": True}
        nest.Connect(cells[:2], cells[3:], both_ways, {"synapse_model": "gap_junction", "weight": 30.0})
        nest.Connect(cells[2], cells[3], syn_spec={"weight": -90.0, "delay": 1.5})
        read = watch(nest, cells)
        nest.Simulate(40.0)
        cells[1].V_m = -50.0
        nest.Simulate(120.0)
        return read(), synapses(nest.GetConnections(cells, cells)), nest.min_delay

    ours, theirs = both(script)
    assert len(theirs[0][0]["times"]) > 10
    assert_same(ours, theirs, within=1e-5)


@pytest.mark.parametrize(
    ("line", "error"),
    [
        ("nest.Connect(cells[0], cells[1], syn_spec='gap_junction')", "BadProperty"),
        ("nest.Connect(cells, cells, syn_spec={'synapse_model': 'gap_junction', 'delay': 1})", "BadProperty"),
        ("nest.Connect(units, units, syn_spec='gap_junction')", "IllegalConnection"),
        ("nest.Connect(cells, units, syn_spec=DELAYED)", "IllegalConnection"),
        ("nest.Connect(cells, units)", "IllegalConnection"),
        ("nest.Connect(units, cells)", "IllegalConnection"),
        ("nest.Connect(nest.Create('dc_generator'), units)", "IllegalConnection"),
        ("nest.Connect(units, nest.Create('spike_recorder'))", "IllegalConnection"),
        ("nest.set(use_wfr=True)", "KernelException"),
    ],
)
def test_what_nest_refuses_is_refused(both: Both, line: str, error: str) -> None:
    def script(nest: Any) -> None:
        nest.use_wfr = False
        nodes = {"cells": nest.Create("hh_psc_alpha_gap", 2), "units": nest.Create("lin_rate_ipn", 2)}
        with pytest.raises(getattr(nest.NESTErrors, error)):
            exec(line, {"nest": nest, "DELAYED": DELAYED, **nodes})

    both(script)


@pytest.mark.parametrize(
    "line",
    [
        "units.linear_summation = False",
        "units.mult_coupling = True",
        "nest.Create('lin_rate_opn')",
        "nest.Create('hh_cond_beta_gap_traub')",
        "nest.Simulate(1.0); nest.GetConnections().weight = 2.0",
        "nest.Simulate(1.0); nest.Connect(units, units, syn_spec=DELAYED)",
    ],
)
def test_what_would_not_give_nests_answer_is_refused(nest: Any, line: str) -> None:
    units = nest.Create("tanh_rate_ipn", 2)
    nest.Connect(units, units, syn_spec=DELAYED)
    with pytest.raises(nest.Unsupported):
        exec(line, {"nest": nest, "units": units, "DELAYED": DELAYED})


def relaxed(nest: Any, resolution: float) -> None:
    """Have NEST solve its coupled equations all but exactly."""
    nest.ResetKernel()
    nest.verbosity = nest.VerbosityLevel.ERROR
    nest.set(resolution=resolution, wfr_comm_interval=0.1, wfr_tol=1e-9, wfr_max_iterations=50)


def test_the_librarys_gap_junctions_converge_on_nests(simulators: Any) -> None:
    currents, duration = [150.0, 0.0, 260.0], 60.0
    relaxed(nest := simulators[1], 0.01)
    cells = nest.Create("hh_psc_alpha_gap", 3, {"I_e": currents})
    nest.Connect(cells, cells, NO_AUTAPSES, {"synapse_model": "gap_junction", "weight": 5.0})
    read = watch(nest, cells, interval=0.1)
    nest.Simulate(duration + 1)
    assert len(read()[0]["times"]) > 5
    expected = read()[1]["V_m"].reshape(-1, 3)[: round(duration * 10)]

    errors = []
    for dt in 0.02, 0.005, 0.00125:
        model = rv.Model(dt=dt)
        own = model.add_population("cells", 3, "hh_psc_alpha_gap", {"I_e": currents})
        own.record("V_m", interval=0.1)
        model.connect(
            own, own, rv.AllToAll(), symmetric=True, synapse_model="gap_junction", weight=5, delay=0
        )
        errors.append(np.abs(rv.run(model, duration=duration).voltages().values - expected.ravel()).mean())
    print(errors)
    assert errors[0] > 3 * errors[1] > 9 * errors[2]
    assert errors[2] < 0.01


@pytest.mark.parametrize("name", RATE_UNITS)
def test_the_librarys_rate_units_have_nests_rates(simulators: Any, name: str) -> None:
    """NEST's delayed connections bring nothing at first, so these units begin at 0."""
    relaxed(nest := simulators[1], 0.1)
    units, meter = rate_network(nest, name)
    units.rate = 0.0
    nest.Simulate(31.0)

    model = rv.Model()
    params = {"sigma": 0, "tau": 4, "mu": MU, **RATE_UNITS[name]}
    own = model.add_population("units", SIZE, name, params, record=["rate"])
    model.connect(own, own, weight=WEIGHTS[0], delay=0, synapse_model="rate_connection")
    model.connect(own, own, weight=WEIGHTS[1], delay=DELAYS, synapse_model="rate_connection")
    rates = rv.run(model, duration=30).samples("rate").values
    assert np.ptp(rates) > 1
    assert_same(rates, meter.events["rate"][: 300 * SIZE])
