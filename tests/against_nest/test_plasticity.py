"""STDP: the same weights for given spike trains, and the same spikes in networks."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
from pyarrow import parquet, table

from both import population, projection, saved
from tools.simulators import commands
from tools.simulators.activity import Json, Spikes

DT_MS = 0.1
RULES: dict[str, tuple[str, Json]] = {
    "multiplicative": ("stdp_synapse", {"Wmax": 2, "lambda": 0.05, "alpha": 1.1}),
    "additive": ("stdp_synapse", {"Wmax": 2, "lambda": 0.3, "mu_plus": 0, "mu_minus": 0, "Kplus": 0.7}),
    "inhibitory powers": ("stdp_synapse", {"Wmax": -2, "lambda": 0.1, "mu_plus": 0.3, "mu_minus": 0.6}),
    "power law": ("stdp_pl_synapse_hom", {"lambda": 0.05, "alpha": 0.6, "mu": 0.4, "tau_plus": 15}),
    "triplet": ("stdp_triplet_synapse", {"Wmax": 2, "Aplus": 0.01, "Aminus": 0.05, "Aplus_triplet": 0.02}),
    "vogels": ("vogels_sprekeler_synapse", {"Wmax": -2, "eta": 0.03, "alpha": 1.5, "tau": 14}),
    "symmetric": ("stdp_nn_symm_synapse", {"Wmax": 2, "lambda": 0.05, "alpha": 1.1, "mu_plus": 0.7}),
    "restricted": ("stdp_nn_restr_synapse", {"Wmax": -2, "lambda": 0.1, "mu_plus": 0, "tau_plus": 9}),
    "centred": ("stdp_nn_pre_centered_synapse", {"Wmax": 2, "lambda": 0.05, "mu_minus": 0.5, "Kplus": 2}),
}
TRACES = {"tau_minus": 27, "tau_minus_triplet": 90}


def listed(folder: Path, name: str, **columns: Any) -> Json:
    parquet.write_table(table(columns), folder / f"{name}.parquet")
    return {"list": str(folder / f"{name}.parquet")}


def plastic(source: str, target: str, rule: object, name: str) -> Json:
    model, params = RULES[name]
    return {"source": source, "target": target, "rule": rule, "synapse_model": model, "params": params}


def in_both(
    folder: Path, model: Json, duration_ms: float, *of_nest: object
) -> list[tuple[Spikes, list[Any]]]:
    """What each simulator fired, and the columns of its plastic synapses in the end."""
    path = saved(folder, model)
    store, spikes, weights = (path.with_name(name) for name in ("store", "spikes.npz", "weights.npz"))
    ours = commands.simulate(path, store, duration_ms, "--ranks", 2, "--threads", 1)
    commands.run_nest(path, duration_ms, "--spikes", spikes, "--weights", weights, *of_nest)
    fired = Spikes.of_run(model, duration_ms, *commands.columns_in(spikes))
    return [(ours.spikes, commands.columns_of("weights", store)), (fired, commands.columns_in(weights))]


def assert_identical(ours: Spikes, theirs: Spikes, least_spikes: int) -> None:
    assert len(theirs) >= least_spikes, "the model is too quiet to show anything"
    np.testing.assert_array_equal([ours.step, ours.neuron], [theirs.step, theirs.neuron])


def assert_same_synapses(ours: list[Any], theirs: list[Any]) -> None:
    for our_column, their_column in zip(ours, theirs, strict=True):
        np.testing.assert_allclose(our_column, their_column, rtol=1e-9, atol=1e-11)


def trains(random: np.random.Generator, count: int) -> list[list[float]]:
    """Times on a coarse grid, so that many coincide. Some trains pause for far longer than a trace lasts."""
    times = np.arange(2.0, 6000.0)
    rates = random.choice([0.002, 0.02, 0.15], count)
    pauses = [(0, 0), (500, 4000), (1500, 6000), (0, 3000)]
    return [
        times[(random.random(len(times)) < rate) & ((times < start) | (times > stop))].tolist()
        for rate, (start, stop) in zip(rates, pauses * count, strict=False)
    ]


def test_given_spike_trains_lead_to_the_same_weights(tmp_path: Path) -> None:
    """The targets fire when a teacher tells them to. Every rule has its own synapses onto them."""
    random, size = np.random.default_rng(5), 12
    pairs = np.indices((size, size)).reshape(2, -1)
    targets = {"V_th": 1e6, "t_ref": 0.5, **TRACES}
    model: Json = {
        "dt": DT_MS,
        "populations": [
            population("pre", size, "spike_source", params={"times": trains(random, size)}),
            population("teacher", size, "spike_source", params={"times": trains(random, size)}),
            population("post", size, "iaf_psc_delta", params=targets),
        ],
        "projections": [projection("teacher", "post", "one_to_one", 1e7, 1.0)],
    }
    for name, (_, params) in RULES.items():
        weights = random.uniform(0.2, 1.8, size * size) * np.sign(params.get("Wmax", 1))
        delays = random.choice([0.1, 1.0, 2.0, 7.3, 60.0, 400.0], size * size)
        rule = listed(tmp_path, name, source=pairs[0], target=pairs[1], weight=weights, delay=delays)
        model["projections"].append(plastic("pre", "post", rule, name))

    (ours, our_synapses), (theirs, their_synapses) = in_both(tmp_path, model, 6010)
    assert_identical(ours, theirs, least_spikes=2000)
    assert len(np.unique(our_synapses[2])) > len(our_synapses[2]) / 2, "weights at their bounds show little"
    assert_same_synapses(our_synapses, their_synapses)


@pytest.mark.parametrize(
    ("neuron", "excitatory", "inhibitory"),
    [
        ("iaf_psc_delta", "power law", "inhibitory powers"),
        ("iaf_psc_alpha", "multiplicative", "vogels"),
        ("iaf_cond_exp", "triplet", "vogels"),
    ],
)
def test_a_plastic_network_fires_the_same_spikes(
    tmp_path: Path, neuron: str, excitatory: str, inhibitory: str
) -> None:
    random, size = np.random.default_rng(8), 60
    # A weight of 1 is to move the voltage by some tenths of a mV in each model.
    capacitance = {"iaf_psc_delta": 250, "iaf_psc_alpha": 10, "iaf_cond_exp": 250}[neuron]
    currents = (random.uniform(1.6, 2.4, size) * capacitance).tolist()
    params = {"C_m": capacitance, "I_e": currents, **TRACES}
    model: Json = {"dt": DT_MS, "populations": [population("A", size, neuron, params=params)]}
    model["projections"] = []
    for name, sign in (excitatory, 1), (inhibitory, -1):
        source, target = np.nonzero(random.random((size, size)) < 0.15)
        weights, delays = sign * random.uniform(0.1, 0.6, len(source)), random.integers(10, 60, len(source))
        delays[0] = 10
        rule = listed(tmp_path, name, source=source, target=target, weight=weights, delay=delays * DT_MS)
        model["projections"].append(plastic("A", "A", rule, name))

    (ours, our_synapses), (theirs, their_synapses) = in_both(tmp_path, model, 500)
    assert_identical(ours, theirs, least_spikes=500)
    # Both have seen the spikes until one shortest delay before the end. A current takes a step more here.
    if neuron != "iaf_psc_alpha":
        assert_same_synapses(our_synapses, their_synapses)


def test_dopamine_leads_to_the_same_weights(tmp_path: Path) -> None:
    """The last spikes come long before the end, since we read the weights a delay sooner than NEST."""
    random, size = np.random.default_rng(6), 12
    pairs = np.indices((size, size)).reshape(2, -1)
    weights, delays = random.uniform(0.2, 1.8, size * size), random.choice([1.0, 2.0, 7.3, 60.0], size * size)
    rule = listed(tmp_path, "list", source=pairs[0], target=pairs[1], weight=weights, delay=delays)
    params = {"Wmin": 0.1, "Wmax": 2, "A_plus": 0.004, "A_minus": 0.003, "tau_c": 60, "tau_n": 25}
    modulated = {"modulator": "reward", "modulator_delay": 3, "params": params, "rule": rule}
    model: Json = {
        "dt": DT_MS,
        "populations": [
            *(
                population(name, size, "spike_source", params={"times": trains(random, size)})
                for name in ("pre", "teacher", "reward")
            ),
            population("post", size, "iaf_psc_delta", params={"V_th": 1e6, "t_ref": 0.5, **TRACES}),
        ],
        "projections": [
            projection("teacher", "post", "one_to_one", 1e7, 1.0),
            {"source": "pre", "target": "post", "synapse_model": "stdp_dopamine_synapse", **modulated},
        ],
    }
    (ours, our_synapses), (theirs, their_synapses) = in_both(tmp_path, model, 6700)
    assert_identical(ours, theirs, least_spikes=2000)
    assert np.median(np.abs(our_synapses[2] - weights.reshape(size, size).T.ravel())) > 0.01
    assert_same_synapses(our_synapses, their_synapses)


def test_a_network_that_rewards_itself_fires_the_same_spikes(tmp_path: Path) -> None:
    """NEST's result depends on how often its volume transmitter updates the synapses. Here never."""
    random, size = np.random.default_rng(9), 60
    source, target = np.nonzero(random.random((size, size)) < 0.15)
    weights, delays = random.uniform(0.3, 0.6, len(source)), random.integers(10, 60, len(source))
    rule = listed(tmp_path, "list", source=source, target=target, weight=weights, delay=delays * DT_MS)
    params = {"Wmax": 20, "A_plus": 1e-4, "A_minus": 4e-5, "b": 0.5}
    synapses = {"synapse_model": "stdp_dopamine_synapse", "params": params, "modulator": "A"}
    model: Json = {
        "dt": DT_MS,
        "populations": [
            population("A", size, "iaf_psc_delta", params={"I_e": random.uniform(400, 600, size).tolist()})
        ],
        "projections": [{"source": "A", "target": "A", "rule": rule, **synapses}],
    }
    (ours, our_synapses), (theirs, _) = in_both(tmp_path, model, 500, "--deliver-interval", 1000)
    assert our_synapses[2].mean() > 1.2 * weights.mean()
    assert_identical(ours, theirs, least_spikes=500)


@pytest.mark.parametrize("is_constant", [True, False])
def test_clopaths_rule_leads_to_the_same_spikes_and_weights(tmp_path: Path, is_constant: bool) -> None:
    random, size = np.random.default_rng(7), 8
    pairs = np.indices((size, size)).reshape(2, -1)
    weights, delays = random.uniform(0.2, 0.8, size * size), random.choice([1.0, 2.0, 7.3], size * size)
    rule = listed(tmp_path, "list", source=pairs[0], target=pairs[1], weight=weights, delay=delays)
    times = [
        [3.0 + nth, *np.unique(random.integers(20, 2400, 30)).astype(float).tolist()] for nth in range(size)
    ]
    teaching = [(np.unique(random.integers(1, 120, 40)) * 20.0 + 0.5).tolist() for _ in range(size)]
    params = {"I_e": 200, "t_ref": 1.5, "A_LTD_const": is_constant, "u_ref_squared": 4000, "delay_u_bars": 4}
    model: Json = {
        "dt": DT_MS,
        "populations": [
            population("pre", size, "spike_source", params={"times": times}),
            population("teacher", size, "spike_source", params={"times": teaching}),
            population("post", size, "aeif_psc_delta_clopath", params=params),
        ],
        "projections": [
            projection("teacher", "post", "one_to_one", 200, 1.0),
            {"source": "pre", "target": "post", "rule": rule, "synapse_model": "clopath_synapse"},
        ],
    }
    (ours, our_synapses), (theirs, their_synapses) = in_both(tmp_path, model, 2500)
    assert_identical(ours, theirs, least_spikes=700)
    assert np.median(np.abs(our_synapses[2] - weights.reshape(size, size).T.ravel())) > 0.005
    assert_same_synapses(our_synapses, their_synapses)
