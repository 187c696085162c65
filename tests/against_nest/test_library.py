"""The neuron models give NEST's spikes and traces."""

import json
import subprocess
import sys
import tomllib
from pathlib import Path

import numpy as np
import pytest

import ranvier as rv
from both import WEIGHT_PER_MV, assert_alike, in_both, population, projection, saved
from tools.simulators import commands
from tools.simulators.activity import ROOT, Floats, Json

# Those that never fire are in `tests/pynest/test_coupling.py`, but for `wilson_cowan`, which NEST lacks.
LIBRARY = {
    path.stem: tomllib.loads(path.read_text())
    for path in ROOT.glob("crates/model/neuron-models/*.toml")
    if not path.stem.endswith(("_rate_ipn", "wilson_cowan"))
}
# What the tests of each model compare: all that NEST can record, but for what Ranvier refuses to.
RECORDED = {
    "iaf_psc_exp": "V_m I_syn_ex I_syn_in",
    "iaf_psc_alpha": "V_m I_syn_ex I_syn_in",
    "iaf_psc_delta": "V_m",
    "iaf_cond_exp": "V_m g_ex g_in",
    "iaf_cond_alpha": "V_m g_ex g_in",
    "aeif_cond_exp": "V_m w g_ex g_in",
    "aeif_cond_alpha": "V_m w g_ex g_in",
    "aeif_psc_exp": "V_m w I_syn_ex I_syn_in",
    "aeif_cond_beta_multisynapse": "V_m w g_1 g_2 g_3",
    "izhikevich": "V_m U_m",
    "hh_psc_alpha": "V_m Act_m Inact_h Act_n I_syn_ex I_syn_in",
    "hh_psc_alpha_gap": "V_m Act_m Inact_h Act_n Inact_p I_syn_ex I_syn_in",
    "hh_cond_exp_traub": "V_m Act_m Inact_h Act_n g_ex g_in",
    "iaf_psc_exp_multisynapse": "V_m I_syn_1 I_syn_2 I_syn_3",
    "iaf_psc_alpha_multisynapse": "V_m I_syn_1 I_syn_2 I_syn_3",
    "aeif_psc_delta_clopath": "V_m w z V_th u_bar_plus u_bar_minus u_bar_bar",
    "glif_psc": "V_m threshold threshold_spike threshold_voltage ASCurrents_sum",
    "gif_psc_exp": "V_m E_sfa I_stc I_syn_ex I_syn_in",
    "iaf_bw_2001": "V_m s_AMPA s_GABA s_NMDA I_AMPA I_GABA I_NMDA",
    "iaf_cond_exp_sfa_rr": "V_m g_ex g_in g_sfa g_rr",
    "aeif_cond_alpha_multisynapse": "V_m w g_1 g_2 g_3",
    "gif_cond_exp_multisynapse": "V_m E_sfa I_stc",
    "glif_cond": "V_m threshold threshold_spike threshold_voltage ASCurrents_sum g_1 g_2",
    "glif_psc_double_alpha": "V_m threshold threshold_spike threshold_voltage ASCurrents_sum",
    "ignore_and_fire": "",
    "parrot_neuron": "",
}
REFUSED = {
    "iaf_cond_alpha": {"t_ref_remaining"},
    "iaf_psc_exp_multisynapse": {"I_syn"},
    "iaf_psc_alpha_multisynapse": {"I_syn"},
    "glif_psc": {"I", "I_syn"},
    "glif_psc_double_alpha": {"I", "I_syn"},
    "glif_cond": {"I"},
}
DURATION_MS = 3000
NEURONS = 8
CURRENT_SPANS: list[Json] = [{"start": 200, "stop": 700}, {"start": 1500.03, "stop": 1900.26}]


def bombarded(model: str, variants: list[Json], weights: list[float], current: float, dt: float) -> Json:
    """Some neurons for each variant of the parameters, with their own given spikes for each weight."""
    random, populations, projections = np.random.default_rng(1), [], []
    for at, weight in enumerate(weights):
        steps = [
            random.choice(int(DURATION_MS / dt), DURATION_MS // 4, replace=False) + 1 for _ in range(NEURONS)
        ]
        times = {"times": (np.array(steps) * dt).round(6).tolist()}
        populations.append(population(f"input {at}", NEURONS, "spike_source", params=times))
        port = {"receptor": at + 1} if "syn[k]" in LIBRARY.get(model, {}).get("receptors", {}) else {}
        projections += [
            projection(f"input {at}", str(nth), "one_to_one", weight, (1 + 7 * at) * dt) | port
            for nth in range(len(variants))
        ]
    for nth, params in enumerate(variants):
        currents = [
            {"amplitude": pa, **span} for pa, span in zip([current, -current], CURRENT_SPANS, strict=True)
        ]
        traces = {variable: {"neurons": [0, NEURONS - 1]} for variable in RECORDED[model].split()}
        populations.append(
            population(str(nth), NEURONS, model, params=params, currents=currents, record=traces)
        )
    return {"dt": dt, "populations": populations, "projections": projections}


def assert_matches_nest(
    folder: Path,
    model: str,
    variants: list[Json],
    weights: list[float],
    current: float,
    within: float,
) -> None:
    """99.9% of the spikes on the very step, and 99.9% of each trace `within` a share of its range.

    Where a solver's substeps are sensitive to rounding, as in an upstroke, they agree to its tolerance.
    """
    for dt in (0.1, 0.25):
        path = saved(folder, bombarded(model, variants, weights, current, dt))
        store, spikes, samples = (path.with_name(name) for name in ("store", "spikes.npz", "samples.npz"))
        commands.run_ranvier(path, store, DURATION_MS, "--ranks", 2, "--threads", 1)
        rates_hz = commands.run_nest(path, DURATION_MS, "--spikes", spikes, "--samples", samples)["rates_hz"]
        assert all(rates_hz[str(nth)] > 2 for nth in range(len(variants))), "a variant is too quiet"

        ours, theirs = (
            {spike for spike in zip(*columns, strict=True) if spike[1] >= NEURONS * len(weights)}
            for columns in (commands.columns_of("spikes", store), commands.columns_in(spikes))
        )
        errors = {}
        for variable in RECORDED[model].split():
            wanted: Floats = np.load(samples)[variable]
            found = rv.open(store).samples(variable).values
            errors[variable] = float(np.quantile(np.abs(found - wanted), 0.999) / np.ptp(wanted))
        print(f"{model}, dt {dt}: {len(ours & theirs)} of {len(theirs)} spikes, {max(errors.values()):.0e}")
        assert len(theirs) >= 1000
        assert len(ours & theirs) >= 0.999 * len(ours | theirs)
        assert all(error <= within for error in errors.values()), errors


INTEGRATE_AND_FIRE: list[Json] = [
    {"I_e": 200},
    {"C_m": 180, "g_L": 9, "E_L": -61, "V_reset": -67.5, "V_th": -49, "E_ex": 5, "E_in": -75, "t_ref": 0.21},
    {"tau_syn_ex": 3, "tau_syn_in": 0.7, "t_ref": 0},
]
ADAPTIVE: list[Json] = [
    {"I_e": 700},
    {"I_e": 500, "t_ref": 2, "a": 0.5, "b": 20, "tau_w": 40, "V_reset": -52, "Delta_T": 3, "V_peak": -20},
    {"I_e": 400, "Delta_T": 0, "t_ref": 0.33, "C_m": 200, "g_L": 12, "E_L": -65, "V_th": -52},
]
SLOW_SYNAPSES: Json = {"I_e": 600, "tau_syn_ex": 2, "tau_syn_in": 6, "gsl_error_tol": 1e-5}


@pytest.mark.parametrize("model", ["iaf_psc_exp", "iaf_psc_alpha", "iaf_psc_delta"])
def test_iaf_psc(tmp_path: Path, model: str) -> None:
    other: Json = {} if "delta" in model else {"tau_syn_ex": 0.5, "tau_syn_in": 4}
    variants: list[Json] = [{"I_e": 420}, {"I_e": 450, "t_ref": 0.21, "E_L": -66} | other]
    weights = [2 * WEIGHT_PER_MV[model], -WEIGHT_PER_MV[model]]
    assert_matches_nest(tmp_path, model, variants, weights, 150, 1e-12)


def test_synaptic_currents_in_a_network_with_every_kind_of_synapse(tmp_path: Path) -> None:
    """The shortest delays leave a rank no time to wait for the spikes that a sample has to hold."""
    record = RECORDED["iaf_psc_exp"].split()
    currents = np.random.default_rng(3).uniform(400, 600, 12).tolist()
    traces = {variable: {"neurons": [0, 11]} for variable in record}
    cells = population("E", 12, "iaf_psc_exp", params={"I_e": currents}, record=traces)
    projections = [
        projection("E", "E", "all_to_all", -20, 0.1),
        projection("E", "E", "all_to_all", 15, 0.1) | {"synapse_model": "stdp_synapse"},
        projection("E", "E", "all_to_all", 30, 1.5) | {"synapse_model": "tsodyks2_synapse"},
    ]
    assert_network_matches_nest(tmp_path, {"populations": [cells], "projections": projections}, record, 1e-8)


def test_iaf_cond_exp(tmp_path: Path) -> None:
    assert_matches_nest(tmp_path, "iaf_cond_exp", INTEGRATE_AND_FIRE, [45, -4], 150, 1e-12)


def test_iaf_cond_alpha(tmp_path: Path) -> None:
    assert_matches_nest(tmp_path, "iaf_cond_alpha", INTEGRATE_AND_FIRE, [18, -1.5], 150, 1e-9)


def test_aeif_cond_exp(tmp_path: Path) -> None:
    assert_matches_nest(tmp_path, "aeif_cond_exp", [*ADAPTIVE, SLOW_SYNAPSES], [30, -4], 200, 1e-5)


def test_aeif_cond_alpha(tmp_path: Path) -> None:
    variants = [*ADAPTIVE, SLOW_SYNAPSES]
    assert_matches_nest(tmp_path, "aeif_cond_alpha", variants, [12, -1.5], 200, 1e-5)


def test_aeif_psc_exp(tmp_path: Path) -> None:
    variants = [*ADAPTIVE, SLOW_SYNAPSES]
    assert_matches_nest(tmp_path, "aeif_psc_exp", variants, [1500, -120], 200, 1e-5)


def test_aeif_cond_beta_multisynapse(tmp_path: Path) -> None:
    synapses = {"E_rev": [0, -85, 10], "tau_rise": [0.3, 1, 4], "tau_decay": [2, 6, 4]}
    variants = [variant | synapses for variant in ADAPTIVE]
    assert_matches_nest(tmp_path, "aeif_cond_beta_multisynapse", variants, [5, 2, 0.5], 200, 1e-5)


def test_aeif_cond_alpha_multisynapse(tmp_path: Path) -> None:
    variants = [variant | {"E_rev": [0, -85, 10], "tau_syn": [1, 3, 4]} for variant in ADAPTIVE]
    assert_matches_nest(tmp_path, "aeif_cond_alpha_multisynapse", variants, [5, 2, 0.5], 200, 1e-5)


def test_iaf_cond_exp_sfa_rr(tmp_path: Path) -> None:
    own = {"I_e": 500, "q_sfa": 3, "tau_sfa": 40, "E_sfa": -80, "q_rr": 900, "tau_rr": 3, "E_rr": -65}
    assert_matches_nest(tmp_path, "iaf_cond_exp_sfa_rr", [*INTEGRATE_AND_FIRE, own], [45, -4], 150, 1e-9)


def test_ignore_and_fire(tmp_path: Path) -> None:
    params = {"rate": [10, 73, 333.3, 2500], "phase": [1, 0.37, 0.001, 0.5]}
    ours, theirs = in_both(
        tmp_path, {"populations": [population("E", 4, "ignore_and_fire", params=params)]}, 300
    )
    assert len(theirs.spikes) > 800
    np.testing.assert_array_equal(
        [ours.spikes.step, ours.spikes.neuron], [theirs.spikes.step, theirs.spikes.neuron]
    )


def test_izhikevich(tmp_path: Path) -> None:
    variants: list[Json] = [
        {"I_e": 6},
        {"I_e": 4, "a": 0.1, "d": 2, "V_min": -68},
        {"I_e": 8, "c": -50, "d": 2, "consistent_integration": False},
    ]
    assert_matches_nest(tmp_path, "izhikevich", variants, [4, -3], 3, 1e-12)


def test_hh_psc_alpha(tmp_path: Path) -> None:
    variants: list[Json] = [
        {"I_e": 500},
        {"I_e": 900, "tau_syn_ex": 1, "t_ref": 0.5, "g_K": 3000, "E_L": -56},
    ]
    assert_matches_nest(tmp_path, "hh_psc_alpha", variants, [600, -100], 300, 1e-3)


def test_hh_psc_alpha_gap(tmp_path: Path) -> None:
    variants: list[Json] = [
        {"I_e": 150},
        {"I_e": 300, "tau_syn_ex": 1, "t_ref": 0.5, "g_Kv1": 20, "g_Kv3": 8000, "E_L": -66},
    ]
    assert_matches_nest(tmp_path, "hh_psc_alpha_gap", variants, [300, -50], 100, 1e-3)


def test_hh_cond_exp_traub(tmp_path: Path) -> None:
    variants: list[Json] = [
        {},
        {"I_e": 100, "V_T": -58, "tau_syn_ex": 2, "tau_syn_in": 4, "t_ref": 3, "E_in": -75},
    ]
    assert_matches_nest(tmp_path, "hh_cond_exp_traub", variants, [6, -5], 150, 1e-3)


def test_iaf_psc_exp_multisynapse(tmp_path: Path) -> None:
    variants: list[Json] = [
        {"I_e": 330, "tau_syn": [0.5, 2, 30]},
        {
            "I_e": 200,
            "tau_syn": [3, 0.02, 11],
            "tau_m": 17,
            "C_m": 200,
            "E_L": -62,
            "V_reset": -66,
            "t_ref": 0.21,
        },
    ]
    assert_matches_nest(tmp_path, "iaf_psc_exp_multisynapse", variants, [500, -200, 15], 150, 1e-12)


def test_iaf_psc_alpha_multisynapse(tmp_path: Path) -> None:
    variants: list[Json] = [
        {"I_e": 330, "tau_syn": [0.5, 2, 30]},
        {"I_e": 200, "tau_syn": [3, 0.02, 10], "C_m": 200, "E_L": -62, "V_min": -66, "t_ref": 0.21},
    ]
    assert_matches_nest(tmp_path, "iaf_psc_alpha_multisynapse", variants, [200, -80, 6], 150, 1e-11)


def test_aeif_psc_delta_clopath(tmp_path: Path) -> None:
    """A clamp ends with a substep. `ranvier.nest` warns of one so short that this differs from NEST's."""
    variants: list[Json] = [
        {"I_e": 1000},
        {"I_e": 2500, "t_ref": 2, "t_clamp": 1.25},
        {"I_e": 1800, "Delta_T": 0},
    ]
    assert_matches_nest(tmp_path, "aeif_psc_delta_clopath", variants, [2, -1], 200, 1e-5)


def glif_variants(synapses: Json) -> list[Json]:
    flags = ["spike_dependent_threshold", "after_spike_currents", "adapting_threshold"]
    kinds = [[], flags[:1], flags[1:2], flags[:2], flags]
    variants: list[Json] = [synapses | dict.fromkeys(chosen, True) for chosen in kinds]
    variants.append(variants[-1] | {"asc_r": [0.5, 0.9], "asc_decay": [0.01, 0.2], "E_L": -72, "t_ref": 2})
    return variants


def test_glif_psc(tmp_path: Path) -> None:
    assert_matches_nest(tmp_path, "glif_psc", glif_variants({"tau_syn": [2, 5]}), [220, -15], 100, 1e-11)


def test_glif_psc_double_alpha(tmp_path: Path) -> None:
    variants = glif_variants({"tau_syn_fast": [2, 5], "tau_syn_slow": [7, 20], "amp_slow": [0.1, 0.4]})
    assert_matches_nest(tmp_path, "glif_psc_double_alpha", variants, [220, -15], 100, 1e-11)


def test_glif_cond(tmp_path: Path) -> None:
    variants = glif_variants({"tau_syn": [2, 5], "E_rev": [0, -85]})
    assert_matches_nest(tmp_path, "glif_cond", variants, [4, 0.5], 100, 1e-6)


ADAPTING: Json = {
    "q_stc": [30, -5],
    "tau_stc": [8, 40],
    "q_sfa": [6, 2, 0.3],
    "tau_sfa": [10, 60, 400],
    "I_e": 170,
}


def test_gif_psc_exp_with_a_sharp_threshold(tmp_path: Path) -> None:
    variants = [ADAPTING | {"Delta_V": 1e-9}, {"Delta_V": 1e-9, "I_e": 140, "tau_syn_ex": 20, "t_ref": 1}]
    assert_matches_nest(tmp_path, "gif_psc_exp", variants, [100, -80], 50, 1e-12)


def test_gif_psc_exp_fires_at_random_alike(tmp_path: Path) -> None:
    neurons = population("E", 2000, "gif_psc_exp", params=ADAPTING | {"Delta_V": 2, "lambda_0": 3})
    spikes = [run.spikes for run in in_both(tmp_path, {"populations": [neurons]}, 1000)]
    for nth in (0, 3):
        assert_alike(*(np.array([it.step[it.neuron == n][nth] for n in range(2000)], float) for it in spikes))


def test_gif_cond_exp_multisynapse(tmp_path: Path) -> None:
    sharp = {"Delta_V": 1e-9, "tau_syn": [2, 6], "E_rev": [0, -85]}
    variants = [ADAPTING | sharp, sharp | {"I_e": 140, "t_ref": 1}]
    assert_matches_nest(tmp_path, "gif_cond_exp_multisynapse", variants, [4, 0.5], 50, 1e-9)


def test_iaf_bw_2001(tmp_path: Path) -> None:
    """A network, since only these neurons can feed NMDA receptors. Each source has its own gating."""
    random, record = np.random.default_rng(3), RECORDED["iaf_bw_2001"].split()
    variants: dict[str, Json] = {
        "A": {},
        "B": {"alpha": 1.3, "tau_rise_NMDA": 4, "tau_decay_NMDA": 60, "t_ref": 0.33, "conc_Mg2": 0.5},
    }
    populations = [
        population(
            name,
            12,
            "iaf_bw_2001",
            params=params | {"E_L": random.uniform(-56, -48, 12).tolist()},
            record={variable: {"neurons": [0, 11]} for variable in record},
        )
        for name, params in variants.items()
    ]
    depressing = {"synapse_model": "tsodyks2_synapse", "params": {"tau_rec": 50}}
    projections = [
        projection("A", "A", "all_to_all", 1.5, 0.5) | {"receptor": "NMDA"},
        projection("A", "B", "all_to_all", 0.8, 0.1) | {"receptor": "AMPA"},
        projection("A", "B", "one_to_one", 20, 7) | {"receptor": "NMDA"} | depressing,
        projection("B", "A", "all_to_all", 3, 1.2) | {"receptor": "GABA"},
        projection("B", "A", "one_to_one", 6, 2) | {"receptor": 3},
    ]
    assert_network_matches_nest(
        tmp_path, {"populations": populations, "projections": projections}, record, 1e-9
    )


def assert_network_matches_nest(folder: Path, model: Json, record: list[str], within: float) -> None:
    path = saved(folder, model)
    store, spikes, samples = (path.with_name(name) for name in ("store", "spikes.npz", "samples.npz"))
    commands.run_ranvier(path, store, 1500, "--ranks", 2, "--threads", 1)
    commands.run_nest(path, 1500, "--spikes", spikes, "--samples", samples)
    assert len(commands.columns_in(spikes)[0]) >= 1000
    np.testing.assert_array_equal(commands.columns_of("spikes", store), commands.columns_in(spikes))
    for variable in record:
        found, wanted = rv.open(store).samples(variable).values, np.load(samples)[variable]
        np.testing.assert_allclose(found, wanted, rtol=0, atol=within)


def test_parrot_neuron(tmp_path: Path) -> None:
    """Where NEST repeats two spikes in one step, the second comes a step later here."""
    trains = population("given", 2, "spike_source", params={"times": [[1, 2.5, 7], [1.1, 7]]})
    wire = projection("given", "parrot", "all_to_all", 1, 0.5)
    model = {"populations": [trains, population("parrot", 1, "parrot_neuron")], "projections": [wire]}
    ours, theirs = (run.spikes.step[run.spikes.neuron == 2].tolist() for run in in_both(tmp_path, model, 10))
    assert (ours, theirs) == ([15, 16, 30, 75, 76], [15, 16, 30, 75, 75])


SET_IN_NEST = """
import json, sys, nest
model, params, changes = json.loads(sys.argv[1])
cell, meter = nest.Create(model, params=params), nest.Create("voltmeter", params={"interval": 0.1})
nest.Connect(meter, cell)
for change in [{}, *changes]:
    cell.set(change)
    nest.Simulate(10)
print(json.dumps(meter.events["V_m"].tolist()))
"""


@pytest.mark.parametrize("model", [name for name in LIBRARY if name.startswith(("aeif", "iaf_c", "iaf_p"))])
def test_what_is_set_while_a_neuron_is_refractory_acts_as_in_nest(model: str) -> None:
    changes: list[Json] = [{"V_m": -66.0}, {"V_reset": -75.0}, {}]
    assert_changes_act_as_in_nest(model, changes)


@pytest.mark.parametrize("change", [{"V_m": -40.0}, {"V_th": -75.0, "V_reset": -80.0}])
def test_a_refractory_neuron_that_is_put_above_its_threshold_fires_as_in_nest(change: Json) -> None:
    assert_changes_act_as_in_nest("iaf_psc_exp_multisynapse", [change, {}, {}])


def assert_changes_act_as_in_nest(model: str, changes: list[Json]) -> None:
    params = {"I_e": 3000.0, "t_ref": 12.0}
    command = [sys.executable, "-c", SET_IN_NEST, json.dumps([model, params, changes])]
    theirs = json.loads(subprocess.check_output(command, text=True).splitlines()[-1])
    simulation = rv.Simulation(rv.Model(), threads=1, progress=False)
    cell = simulation.model.add_population("cell", 1, model, params, record=["V_m"])
    for change in [{}, *changes]:
        cell.set(change)
        simulation.run(10)
    np.testing.assert_allclose(simulation.results.voltages().values[: len(theirs)], theirs, rtol=0, atol=1e-6)


def test_all_that_nest_can_record_is_compared_or_refused() -> None:
    script = (
        "import json, sys, nest;"
        "print(json.dumps({it: nest.Create(it).get().get('recordables', []) for it in sys.argv[1:]}))"
    )
    printed = subprocess.check_output([sys.executable, "-c", script, *{*RECORDED, *LIBRARY}], text=True)
    for model, recordables in json.loads(printed.splitlines()[-1]).items():
        assert set(recordables) - set(RECORDED[model].split()) == REFUSED.get(model, set()), model
        for variable in REFUSED.get(model, set()):
            with pytest.raises(rv.ModelError, match=variable):
                rv.Model().add_population("cell", 1, model, record=[variable])


@pytest.mark.parametrize("model", LIBRARY)
def test_each_model_has_a_test_and_the_defaults_of_nest(model: str) -> None:
    assert any(name.startswith(f"test_{model}") for name in globals())
    script = (
        f"import json, nest; print(json.dumps(nest.GetDefaults({model!r}), default=lambda it: it.tolist()))"
    )
    theirs = json.loads(subprocess.check_output([sys.executable, "-c", script], text=True).splitlines()[-1])
    ours = {key.partition("[")[0]: value for key, value in LIBRARY[model].get("params", {}).items()}
    assert ours == {key: max(theirs[key], -1e15) if key == "V_min" else theirs[key] for key in ours}
