"""Neuron and synapse models that a script writes as equations. Each is compared with NEST's own."""

from collections.abc import Iterator
from dataclasses import replace
from typing import Any

import numpy as np
import pytest

import ranvier as rv

from .comparing import Both, assert_same, in_order, synapses, watch

LIF = rv.NeuronModel(
    "my_lif",
    """
    dV_m/dt = (E_L - V_m)/tau_m + (I_ex + I_in + I_e + I_stim)/C_m : mV (unless refractory)
    dI_ex/dt = -I_ex/tau_syn_ex : pA
    dI_in/dt = -I_in/tau_syn_in : pA
    """,
    params={
        "E_L": "-70*mV",
        "tau_m": "10*ms",
        "C_m": 250,
        "I_e": 0,
        "V_th": -55,
        "V_reset": -70,
        "tau_syn_ex": 2,
        "tau_syn_in": 2,
        "t_ref": 2,
    },
    threshold="V_m >= V_th",
    reset="V_m = V_reset",
    refractory="t_ref",
    receptors={"positive": "I_ex += weight", "negative": "I_in += weight"},
    initial="V_m = E_L",
    method="exact",
)
TWO_PORTS = replace(LIF, name="two_ports", receptors={"fast": "I_ex += weight", "input": "I_in += weight"})
STDP = rv.SynapseModel(
    "my_stdp",
    """
    w : pA
    gained : 1
    dpre/dt = -pre/tau_plus : 1 (event-driven)
    dpost/dt = -post/tau_minus_post : 1 (event-driven)
    last_post : ms
    share = min(w/Wmax + gained, 1) : 1
    """,
    params={"tau_plus": "20*ms", "lambda": 0.01, "Wmax": "100*pA"},
    on_pre="w = Wmax*share*(1 - lambda*(post if t > last_post else post - 1)); gained = 0; pre += 1",
    on_post="gained += lambda*(1 - share)*pre; post += 1; last_post = t",
    weights={"min": 0, "max": "Wmax"},
    lazy=True,
)


@pytest.fixture(autouse=True)
def installed(nest: Any) -> Iterator[None]:
    nest.Install(LIF, TWO_PORTS, STDP)
    yield
    nest.ResetKernel()
    nest._installed.models.clear()


def is_ours(nest: Any) -> bool:
    return hasattr(nest, "setup")


@pytest.mark.parametrize("size", [4, 60])
def test_a_neuron_model_is_used_like_nests(both: Both, size: int) -> None:
    def script(nest: Any) -> Any:
        nest.CopyModel("my_lif" if is_ours(nest) else "iaf_psc_exp", "cell", {"tau_m": 12.0})
        cells = nest.Create("cell", size, {"I_e": np.linspace(300, 900, size), "E_L": -66.0})
        cells[0].V_m = -60.0
        seen = [cells.get(["V_m", "tau_m", "E_L", "model"])]
        nest.Connect(cells, cells, syn_spec={"weight": 60 / size, "delay": 1.5})
        nest.Connect(cells[:2], cells, syn_spec={"weight": -30.0})
        nest.Connect(nest.Create("dc_generator", params={"amplitude": 50.0, "start": 7.0}), cells[1:])
        nest.Connect(nest.Create("spike_generator", params={"spike_times": [3.0, 44.0]}), cells)
        events = watch(nest, cells)
        nest.Simulate(40.0)
        seen.append(cells.V_m)
        cells[-1].set(I_e=100.0, V_th=-60.0)
        nest.Simulate(40.0)
        return seen, events()

    ours, theirs = both(script)
    assert_same(ours, theirs, within=1e-6)
    assert len(theirs[1][0]["times"]) > size


def test_receptors_are_numbered_as_receptor_types_says(both: Both, nest: Any) -> None:
    def script(nest: Any) -> Any:
        if is_ours(nest):
            cell = nest.Create("two_ports", params={"tau_syn_in": 9.0})
            assert cell.receptor_types == {"fast": 1, "input": 2}
        else:
            cell = nest.Create("iaf_psc_exp_multisynapse", params={"tau_syn": [2.0, 9.0]})
        for port in 1, 2:
            cue = nest.Create("spike_generator", params={"spike_times": [5.0 * port]})
            nest.Connect(cue, cell, syn_spec={"receptor_type": port, "weight": 80.0})
        events = watch(nest, cell)
        nest.Simulate(30.0)
        return events()

    assert_same(*both(script), within=1e-6)
    nest.ResetKernel()
    nest.Connect(cell := nest.Create("two_ports"), cell)
    with pytest.raises(nest.NESTErrors.UnknownReceptorType, match=r"one of \[1, 2\]"):
        nest.Simulate(1.0)


@pytest.mark.parametrize("size", [3, 50])
def test_a_synapse_model_is_used_like_nests(both: Both, size: int) -> None:
    def script(nest: Any) -> Any:
        name = "my_lif" if is_ours(nest) else "iaf_psc_exp"
        cells = nest.Create(name, size, {"I_e": np.linspace(500, 1500, size), "tau_minus": 30.0})
        recorder = nest.Create("weight_recorder", params={"senders": cells[:3]})
        defaults = {"lambda": 0.05, "weight_recorder": recorder}
        nest.CopyModel("my_stdp" if is_ours(nest) else "stdp_synapse", "rule", defaults)
        nest.Connect(cells, cells, syn_spec={"synapse_model": "rule", "weight": 5.0, "Wmax": 20.0})
        seen = []
        for time, values in (40.0, {"lambda": 0.02}), (30.3, {"weight": 7.0}), (30.0, {}):
            nest.Simulate(time)
            seen.append(synapses(nest.GetConnections(), "lambda", "tau_plus"))
            nest.GetConnections().set(values)
        return seen, in_order(recorder.events)

    assert_same(*both(script), within=1e-6)


def test_a_recorder_has_each_weight_of_a_rule_that_learns_at_the_targets_spikes(nest: Any) -> None:
    nest.Install(rv.SynapseModel("counting", "w : 1", on_pre="w += 1", on_post="w += 100"))
    cells, recorder = (
        nest.Create("iaf_psc_delta", 2, {"I_e": [700.0, 2000.0]}),
        nest.Create("weight_recorder"),
    )
    nest.SetDefaults("counting", {"weight_recorder": recorder, "weight": 10.0})
    nest.Connect(
        cells[0],
        target := nest.Create("parrot_neuron"),
        syn_spec={"synapse_model": "counting", "receptor_type": 1},
    )
    nest.Connect(cells[1], target)
    nest.Connect(target, spikes := nest.Create("spike_recorder"))
    nest.Simulate(80.0)
    events, arrivals = recorder.events, spikes.events["times"] + 1
    posts = arrivals.searchsorted(events["times"] + 1e-6)
    assert len(posts) > 5
    assert events["weights"].tolist() == (10 + np.arange(1, len(posts) + 1) + 100 * posts).tolist()


def test_a_large_rule_is_drawn_by_the_ranks_with_its_parameters(nest: Any) -> None:
    nest.Install(rv.SynapseModel("scaled", "w : 1", params={"by": 1}, on_pre="w = by + 0*I_ex_post"))
    cells = nest.Create("my_lif", 200)
    values = {name: nest.random.uniform(1, 2) for name in ("weight", "delay", "by")}
    nest.Connect(
        cells, cells, {"rule": "fixed_indegree", "indegree": 30}, {"synapse_model": "scaled", **values}
    )
    before = synapses(nest.GetConnections())
    nest.Simulate(5.0)
    assert np.array_equal(synapses(nest.GetConnections()), before)
    assert nest.get_run().model.to_dict()["projections"][0]["rule"] == {"fixed_indegree": 30}


def test_a_modulator_is_a_volume_transmitter(nest: Any) -> None:
    nest.Install(rv.SynapseModel("rewarded", "w : 1", on_modulator="w += 2"))
    cells, volume = nest.Create("my_lif", 2), nest.Create("volume_transmitter")
    nest.Connect(nest.Create("spike_generator", params={"spike_times": [3.0, 6.0, 9.0]}), volume)
    nest.SetDefaults("rewarded", {"volume_transmitter": volume})
    nest.Connect(cells[0], cells[1], syn_spec="rewarded")
    nest.Simulate(20.0)
    assert nest.GetConnections(cells).weight == 7


def test_lists_flags_and_names_that_the_library_treats_specially(nest: Any) -> None:
    params: Any = {"step[k]": ["1*mV"], "is_on": False, "alpha": 1}
    update = "Ca += alpha*sum(step[k])/mV if is_on else 0"
    nest.Install(rv.NeuronModel("odd", "Ca : 1", params=params, update=update))
    cells = nest.Create("odd", 2, {"step": [1.0, 2.0], "is_on": True, "alpha": [1.0, 2.0]})
    nest.Simulate(1.0)
    cells[0].alpha = 0.0
    nest.Simulate(1.0)
    assert cells.Ca == (30, 120)


def test_a_model_is_replaced_only_in_an_empty_network(nest: Any) -> None:
    other = replace(LIF, params={**(LIF.params or {}), "C_m": 100})
    nest.Create("my_lif")
    nest.Install(LIF)
    with pytest.raises(nest.NESTErrors.NewModelNameExists, match="ResetKernel"):
        nest.Install(other)
    nest.ResetKernel()
    assert nest.GetDefaults("my_lif", "C_m") == 250
    nest.Install(other)
    assert nest.Create("my_lif").C_m == 100
    assert "my_lif" in nest.node_models
    assert "my_stdp" in nest.synapse_models


@pytest.mark.parametrize(
    ("model", "message"),
    [
        ("nestmlmodule", "give that to Install"),
        (replace(LIF, name="dc_generator"), "already"),
        (replace(LIF, name="other", initial="V_m = rand()*mV"), "random default for V_m"),
        (rv.SynapseModel("other", "w : 1", params={"a": rv.Uniform(0, 1)}), "give Connect a distribution"),
        (rv.NeuronModel("other", "model : 1"), "the name model"),
        (rv.NeuronModel("other", "v : 1", params={"rate": "5*Hz"}), "plain numbers"),
    ],
)
def test_what_cannot_be_installed_says_why(nest: Any, model: Any, message: str) -> None:
    with pytest.raises(nest.NESTError, match=message):
        nest.Install(model)
    assert "other" not in nest.Models()


def test_other_ways_to_use_a_model_lead_to_install(nest: Any) -> None:
    for model in LIF, "unheard_of":
        with pytest.raises((TypeError, nest.NESTError), match=r"nest\.Install"):
            nest.Create(model)


def test_a_parameter_of_the_state_is_refused_at_its_set(nest: Any) -> None:
    nest.Connect(cell := nest.Create("my_lif"), cell, syn_spec="my_stdp")
    nest.Simulate(2.0)
    with pytest.raises(nest.Unsupported, match="a new Wmax"):
        nest.GetConnections().Wmax = 50.0
    nest.Simulate(2.0)


DECAY = rv.NeuronModel(
    "decay",
    "V_m : mV\nP : 1 (constant)\nsteps : 1",
    params={"tau": 10, "is_slow": False},
    initial="P = exp(-dt/(2*tau if is_slow else tau)); V_m = 10*mV; steps = 1*ms/dt",
    update="V_m *= P",
)


@pytest.mark.parametrize("is_read_first", [False, True])
def test_initial_sees_the_resolution(nest: Any, is_read_first: bool) -> None:
    nest.Install(DECAY)
    if is_read_first:
        assert nest.GetDefaults("decay", "steps") == 10
    nest.resolution = 0.5
    defaults = nest.GetDefaults("decay")
    assert defaults["steps"] == 2
    cells = nest.Create("decay") + nest.Create("decay", params=defaults)
    nest.Simulate(10.0)
    assert cells.V_m == pytest.approx([10 / np.e] * 2)
    assert cells.steps == (2, 2)


def test_a_constant_follows_the_parameters(nest: Any) -> None:
    nest.Install(DECAY)
    nest.CopyModel("decay", "quick", {"tau": 2.0})
    assert nest.GetDefaults("quick", "P") == pytest.approx(np.exp(-0.05))
    cells = nest.Create("decay", 3, {"tau": [5.0, 10.0, 10.0], "is_slow": [False, False, True]})
    cells += nest.Create("quick")
    nest.Simulate(10.0)
    cells[1].tau = 5.0
    cells += nest.Create("decay", params={"tau": 2.5})
    nest.Simulate(10.0)
    assert cells.V_m == pytest.approx(10 * np.exp([-4, -3, -1, -10, -4]))
    with pytest.raises(nest.Unsupported, match="follows from its parameters"):
        cells.P = 0.5
    with pytest.raises(nest.Unsupported, match="follows from its parameters"):
        nest.SetDefaults("decay", {"P": 0.5})


def test_i_and_n_count_the_neurons_of_one_create(nest: Any) -> None:
    keys: Any = {"params": {"k": 1}, "initial": "first = 10*N + i; c = k*i", "update": "V_m = (100*N + i)*mV"}
    nest.Install(rv.NeuronModel("ring", "V_m : mV\nfirst : 1\nc : 1 (constant)", **keys))
    cells = nest.Create("ring", 3) + nest.Create("ring", 2)
    cells[2].set(tau_minus=30.0, k=4.0)
    assert cells.first == (30, 31, 32, 20, 21)
    nest.Simulate(1.0)
    assert cells.get(["V_m", "first", "c"]) == {
        "V_m": (300, 301, 302, 200, 201),
        "first": (30, 31, 32, 20, 21),
        "c": (0, 1, 8, 0, 1),
    }


def test_noise_is_shared_by_the_neurons_of_one_create(nest: Any) -> None:
    nest.Install(rv.NeuronModel("common", "z : 1 (shared)", update="z = rand()"))
    first, second = nest.Create("common", 2), nest.Create("common", 2)
    first[1].tau_minus = 30.0
    nest.Connect(second, first, syn_spec="stdp_synapse")
    with pytest.raises(nest.Unsupported, match="different values of tau_minus"):
        nest.Simulate(1.0)

    nest.ResetKernel()
    first, second = nest.Create("common", 2), nest.Create("common", 2)
    first[1].tau_minus = 30.0
    nest.Simulate(1.0)
    assert first.z[0] == first.z[1] != second.z[0] == second.z[1]


ACTIVE = [
    rv.NeuronModel(
        "active",
        "dV_m/dt = (E - V_m  # the drive: constant\n    )/(10*ms) : mV (unless refractory)",
        params={"E": 20},
        threshold="V_m > 15*mV  # fires",
        reset="V_m = 0*mV",
        refractory=2,
        method=method,
    )
    for method in ("exact", "euler", "exponential_euler", "rk4", "rkf45")
]
ACTIVE += [
    rv.NeuronModel("active", "dV_m/dt = (E - 18)*(1 + V_m**2)*(E < 20 or 9) : 1", params={"E": 20}),
    rv.NeuronModel(
        "active",
        "V_m : 1\ngain : 1\nn : 1 (shared)",
        params={"E": 20},
        update="n += 1; gain = (1e3 if\nE == 20 else 0.5)\nV_m = n + V_m*gain",
        threshold="n > 0",
    ),
]


@pytest.mark.parametrize("model", ACTIVE)
def test_a_late_neuron_begins_when_it_is_created(nest: Any, model: rv.NeuronModel) -> None:
    def after(pause: float) -> Any:
        nest.ResetKernel()
        nest.Install(model)
        nest.Create("iaf_psc_exp")
        nest.Simulate(pause)
        cells = nest.Create("active", 2)
        cells.E = [18.01, 17.99]
        nest.Connect(cells, recorder := nest.Create("spike_recorder"))
        nest.Simulate(30.0)
        return cells.V_m, np.sort(recorder.events["times"]) - pause

    assert_same(after(50.0), after(0.0))


@pytest.mark.parametrize("name", ["own_rate_ipn", "own_poisson_generator"])
def test_the_names_of_a_neuron_mean_nothing(nest: Any, name: str) -> None:
    keys: Any = {"threshold": "V_m > interval + targets", "reset": "V_m = 0"}
    keys |= {"params": {"interval": 1, "targets": 0}, "receptors": {"input": "V_m += weight"}}
    nest.Install(rv.NeuronModel(name, "V_m : 1", **keys))
    cells = nest.Create(name, 2)
    nest.Connect(
        nest.Create("spike_generator", params={"spike_times": [2.0]}), cells[0], syn_spec={"weight": 9}
    )
    nest.Connect(cells[0], cells[1], syn_spec={"weight": 0.5})
    nest.Simulate(1.0)
    cells.set(interval=2.0, targets=1.0)
    nest.Simulate(9.0)
    assert cells.V_m == (0, 0.5)


def test_the_names_of_a_synapse_mean_nothing(nest: Any) -> None:
    equations = "w : 1\nstart : 1\ndslow/dt = -slow/tau_minus_triplet_post : 1 (event-driven)"
    keys: Any = {"params": {"u": 1, "first": 2}, "on_pre": "w += u*start", "on_post": "slow += 1"}
    nest.Install(rv.SynapseModel("own", equations, initial="start = first", **keys))
    nest.Connect(cell := nest.Create("my_lif"), cell, syn_spec="own")
    nest.Simulate(2.0)
    assert nest.GetConnections().get()["u"] == 1
    with pytest.raises(nest.Unsupported, match="a new first"):
        nest.GetConnections().first = 3.0
    with pytest.raises(nest.Unsupported, match="a new tau_minus_triplet"):
        cell.tau_minus_triplet = 50.0
    nest.Simulate(2.0)


def test_a_parameter_at_the_end_of_a_long_equation_can_change(nest: Any) -> None:
    keys: Any = {"params": {"slope": 1}, "initial": "x = slope"}
    nest.Install(rv.NeuronModel("long", "dx/dt = 0*x +\n slope : 1", **keys))
    cell = nest.Create("long")
    nest.Simulate(1.0)
    cell.slope = 3.0
    nest.Simulate(1.0)
    assert cell.x == pytest.approx(5)
