"""What cannot be translated is refused by the call that asks for it, and the script can go on."""

from typing import Any

import pytest

import ranvier as rv

from .comparing import assert_same, recorded

NETWORK = """
cells = nest.Create("iaf_psc_exp", 2, {"I_e": [500.0, 700.0]})
recorder, volume = nest.Create("spike_recorder"), nest.Create("volume_transmitter")
current, noise = nest.Create("dc_generator"), nest.Create("noise_generator")
cue = nest.Create("spike_generator", params={"spike_times": [30.0]})
precise = nest.Create("spike_generator", params={"spike_times": [3.33], "precise_times": True})
gamma, poisson = (nest.Create(f"{it}_generator", params={"rate": 20.0}) for it in ("gamma_sup", "poisson"))
parrots, meter = nest.Create("parrot_neuron", 101), nest.Create("multimeter", params={"record_from": ["I"]})
wang, adapting = nest.Create("iaf_bw_2001"), nest.Create("gif_psc_exp")
nest.Connect(cells, clopath := nest.Create("aeif_psc_delta_clopath"), syn_spec="clopath_synapse")
nest.CopyModel("static_synapse", "watched", {"weight_recorder": nest.Create("weight_recorder")})
nest.Connect(cue + gamma, cells)
nest.Connect(poisson, parrots)
nest.Connect(cells[0], volume)
nest.Connect(cells, cells, "one_to_one", {"synapse_model": "bernoulli_synapse", "delay": [1.0, 2.0]})
for model in "stdp_synapse", "stdp_synapse_hom", "tsodyks_synapse":
    nest.Connect(cells, cells, syn_spec=model)
"""
AT_ANY_TIME = [
    "nest.Connect(current, cells, syn_spec={'synapse_model': 'bernoulli_synapse', 'delay': 0.1})",
    "nest.Connect(cells, recorder, syn_spec='stdp_synapse')",
    "nest.Connect(cells, recorder, syn_spec={'receptor_type': 1, 'delay': 0.1})",
    "nest.Connect(cells[1], volume, syn_spec={'synapse_model': 'bernoulli_synapse', 'p_transmit': 0.5})",
    "nest.Connect(cells[1], volume, syn_spec={'delay': 2.0})",
    "nest.Connect(poisson, volume)",
    "nest.Connect(poisson, cells, syn_spec='stdp_synapse')",
    "nest.Connect(cells, cells, syn_spec='watched')",
    "nest.Connect(precise, recorder)",
    "nest.Connect(meter, noise)",
    "noise.set(std=2.0, std_mod=1.0)",
    "nest.Connect(nest.Create('pulsepacket_generator'), cells, syn_spec='tsodyks_synapse')",
    "volume.start = 5.0",
    "nest.Connect(cells, cells, syn_spec={'synapse_model': 'stdp_synapse', 'lambda': -0.01})",
    "nest.Connect(wang, wang, syn_spec={'synapse_model': 'stdp_synapse', 'receptor_type': 3})",
]
AFTER_SIMULATE = [
    "nest.Connect(cells, cells, syn_spec='stdp_synapse')",
    "nest.Connect(cells, parrots)",
    "nest.Connect(cells[1], volume)",
    "nest.GetConnections(synapse_model='stdp_synapse').set(weight=50.0, Wmax=60.0)",
    "nest.GetConnections(synapse_model='tsodyks_synapse').U = 0.1",
    "nest.SetDefaults('stdp_synapse_hom', {'lambda': 0.5, 'tau_plus': 5.0})",
    "cells.set(I_e=0.0, tau_minus=5.0)",
    "cue.spike_weights = [900.0]",
    "nest.GetConnections(synapse_model='bernoulli_synapse').p_transmit = 0.0",
    "gamma.n_proc = 5",
    "nest.GetConnections(synapse_model='stdp_synapse').weight = [1.0, 2.0, 3.0, -1.0]",
    "nest.GetConnections(synapse_model='stdp_synapse').alpha = -1.0",
    "nest.SetDefaults('stdp_synapse_hom', {'lambda': -0.5})",
    "cells.Ca",
    "clopath.theta_minus = -60.0",
    "adapting.set(tau_sfa=[20.0], q_sfa=[3.0])",
]


@pytest.mark.parametrize(
    ("line", "time"), [*((it, 0.0) for it in AT_ANY_TIME), *((it, 20.0) for it in AFTER_SIMULATE)]
)
def test_a_refusal_comes_at_once_and_changes_nothing(nest: Any, line: str, time: float) -> None:
    results = []
    for tries in False, True:
        nest.ResetKernel()
        exec(NETWORK, scope := {"nest": nest})
        read = recorded(nest, scope["cells"] + scope["parrots"])
        nest.Simulate(time)
        if tries:
            with pytest.raises(nest.NESTError):
                exec(line, scope)
        nest.Simulate(30.0)
        results.append([read(), scope["cells"].V_m, nest.num_connections, nest.min_delay])
    assert_same(results[0], results[1], within=0)


def test_each_parameter_of_a_synapse_can_change_or_is_refused_when_it_is_set(nest: Any) -> None:
    for model in [it for it in nest.synapse_models if not it.endswith(("_hpc", "_lbl"))]:
        nest.ResetKernel()
        is_at_once = model in ("gap_junction", "rate_connection_instantaneous")
        nest.set(use_wfr=False, min_delay=0.1 if is_at_once else 1.0, max_delay=2.0)
        if "dopamine" in model:
            nest.SetDefaults(model, {"volume_transmitter": nest.Create("volume_transmitter")})
        neurons = {"gap": "hh_psc_alpha_gap", "rate": "lin_rate_ipn"}
        cell = nest.Create(neurons.get(model.split("_")[0], "aeif_psc_delta_clopath"))
        nest.Connect(cell, cell, syn_spec=model)
        nest.Simulate(1.0)
        for name, old in nest.GetConnections().get().items():
            if isinstance(old, float) and not (is_at_once and name == "delay"):
                try:
                    if "_hom" in model or "dopamine" in model:
                        nest.SetDefaults(model, {name: 0.9 * old + 0.01})
                    else:
                        nest.GetConnections().set({name: 0.9 * old + 0.01})
                except nest.Unsupported:
                    assert nest.GetConnections().get(name) == old
                nest.Simulate(1.0)


@pytest.mark.filterwarnings("ignore:NEST can send the spikes")
def test_a_read_between_two_additions_works_with_a_store(nest: Any) -> None:
    results = []
    for store, reads in ("plain", False), ("read", True), ("read", True):
        nest.ResetKernel()
        nest.setup(store, strict=False, threads=1)
        cells = nest.Create("iaf_psc_delta", 2, {"I_e": [500.0, 900.0]})
        nest.Connect(cells[0], cells[0])
        nest.Simulate(10.0)
        nest.Connect(cells[0], cells[1])
        cells[0].V_m = -60.0
        assert not reads or (cells.V_m[0] == -60 and cells.V_m[1] > -70)
        nest.Connect(cells[1], cells[0])
        nest.Simulate(10.0)
        results.append(cells.V_m)
    assert results[0] == results[1] == results[2]
    assert len(rv.list_runs("read")) == 2


@pytest.mark.parametrize("model", ["iaf_psc_exp", "aeif_cond_exp"])
@pytest.mark.parametrize("values", [{"C_m": [1.0, -1.0]}, {"V_reset": 20.0}], ids=str)
def test_a_bad_value_for_simulated_neurons_is_refused_at_once(nest: Any, model: str, values: Any) -> None:
    cells = nest.Create(model, 2)
    nest.Simulate(1.0)
    before = cells.get(list(values))
    with pytest.raises(nest.NESTErrors.BadProperty, match=next(iter(values))):
        cells.set(values)
    nest.Simulate(1.0)
    assert cells.get(list(values)) == before


def test_a_power_law_synapse_that_runs_away_is_not_told_to_change_a_wmax(nest: Any) -> None:
    cells = nest.Create("iaf_psc_exp", 2, {"I_e": [700.0, 900.0]})
    nest.Connect(cells, cells, syn_spec={"synapse_model": "stdp_pl_synapse_hom", "weight": 1e-6})
    with pytest.raises(Exception, match="If such weights are meant, begin with heavier ones"):
        nest.Simulate(500.0)
