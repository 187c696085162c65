"""Synapses that act on a clock: `normalise`, periodic statements, clock-driven equations and sums."""

import dataclasses
import json
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import ranvier as rv
from examples import assemblies, pruning
from tools.validation import passes_in_brian as brian

STDP = rv.SynapseModel(
    "own",
    "w : pA; dpre/dt = -pre/tau : 1 (event-driven); dpost/dt = -post/tau : 1 (event-driven)",
    on_pre="w -= post*pA; pre += 1",
    on_post="w += 3*pre*pA; post += 1",
    weights={"min": 0, "max": 500},
    params={"tau": "20*ms"},
)
RULES: dict[str, dict[str, Any]] = {
    "built in": {"synapse_model": "stdp_synapse", "params": {"Wmax": 500}},
    "unbounded": {"synapse_model": "stdp_pl_synapse_hom"},
    "lazy": {"synapse_model": "stdp_nn_symm_synapse", "params": {"Wmax": 500}},
    "drifting": {"synapse_model": "stdp_dopamine_synapse", "params": {"Wmax": 500, "A_plus": 2}},
    "own": {"synapse_model": STDP},
}


def feedforward(target: Any = "iaf_psc_exp", **keys: Any) -> rv.Model:
    """Two populations of sources onto five neurons, in one projection."""
    model = rv.Model()
    cells = model.add_population("cells", 5, target, params={"I_e": 500} if isinstance(target, str) else {})
    inputs = model.add_poisson_source("slow", 30, rate=10) + model.add_poisson_source("quick", 20, rate=60)
    if keys.get("synapse_model") == "stdp_dopamine_synapse":
        keys["modulator"] = model.add_poisson_source("reward", 4, rate=10)
    defaults: dict[str, Any] = {"rule": rv.FixedIndegree(40), "weight": rv.Uniform(20, 40), "delay": 1.5}
    model.connect(inputs, cells, **defaults | keys)
    return model


def sums(weights: Any) -> Any:
    return np.bincount(weights.target, weights.weight)


def first_weights(model: rv.Model) -> Any:
    with rv.Simulation(model) as simulation:
        return simulation.weights()


@pytest.mark.parametrize("delay_ms", brian.DELAYS_MS)
@pytest.mark.parametrize("name", brian.CASES)
def test_passes_give_brians_spikes_voltages_and_weights(name: str, delay_ms: float) -> None:
    expected = json.loads(Path(__file__).with_name("passes_in_brian.json").read_text())[f"{name} {delay_ms}"]
    (steps, sources, weights), case = brian.inputs(), brian.CASES[name]
    model = rv.Model(dt=brian.DT_MS)
    trains = [(steps[sources == it] * brian.DT_MS).round(6) for it in range(brian.INPUTS)]
    keys: dict[str, Any] = {"threshold": brian.THRESHOLD, "reset": brian.RESET, "initial": brian.RESET}
    neuron = rv.NeuronModel("cell", brian.NEURON, method="euler", receptors={"ex": "ge += weight"}, **keys)
    keys = {
        "on_pre": case.on_pre,
        "on_post": case.on_post,
        "method": case.method,
        "weights": {"min": 0, "max": 1},
    }
    # Brian begins in the first step. With a delay of 0 the synapses lag by one more.
    period: dict[str, Any] = {"every": brian.NORMALISING_MS, "start": brian.DT_MS * (1 if delay_ms else 2)}
    cells = model.add_population("cells", brian.CELLS, neuron, record=["v"])
    model.connect(
        model.add_spike_source("inputs", trains),
        cells,
        weight=weights,
        delay=delay_ms,
        axonal_delay=delay_ms,
        synapse_model=rv.SynapseModel(name, case.equations, **keys),
        normalise=period | {"method": case.normalise} if case.normalise else None,
    )
    run = rv.run(model, duration=brian.DURATION_MS)
    assert len(expected["steps"]) > 30
    np.testing.assert_array_equal((run.spikes("cells").times / brian.DT_MS).round(), expected["steps"])
    np.testing.assert_allclose(run.voltages().values[-brian.CELLS :], expected["voltages"], rtol=1e-9)
    np.testing.assert_allclose(run.weights().weight, expected["weights"], rtol=1e-9, atol=1e-14)


@pytest.mark.parametrize("method", ["divide", "subtract"])
@pytest.mark.parametrize("rule", RULES)
def test_each_sum_returns_to_its_first_value_with_any_rule(rule: str, method: str) -> None:
    keys = {"weight": rv.Uniform(150, 250), "delay": rv.Uniform(1, 4), **RULES[rule]}
    model = feedforward(normalise={"every": 20, "method": method}, **keys)
    first, learnt = first_weights(model), rv.run(model, duration=200).weights()
    assert not np.isin(learnt.weight, [0, 500]).any()
    assert np.abs(learnt.weight - first.weight).max() > 0.5
    np.testing.assert_allclose(sums(learnt), sums(first), rtol=1e-13)
    assert np.abs(sums(rv.run(model, duration=219).weights()) - sums(first)).max() > 0.1


@pytest.mark.parametrize("rule", ["built in", "own"])
@pytest.mark.parametrize(("method", "total"), [("divide", 16_000), ("subtract", 100)])
def test_a_given_sum_is_sought_within_the_bounds(rule: str, method: str, total: float) -> None:
    model = feedforward(normalise={"every": 5, "method": method, "sum": total}, **RULES[rule])
    before = rv.run(feedforward(**RULES[rule]), duration=5).weights()
    now = sums(before)[before.target]
    wanted = before.weight * total / now if method == "divide" else before.weight + (total - now) / 40
    assert 0 < np.mean((wanted < 0) | (wanted > 500)) < 0.5
    np.testing.assert_allclose(rv.run(model, duration=5).weights().weight, wanted.clip(0, 500), atol=1e-11)


def test_normalise_is_its_statement() -> None:
    statement: dict[str, Any] = {"every": 20, "statements": "w *= first_sum(w)/sum(w)"}
    written = dataclasses.replace(STDP, periodic=statement)
    runs = [
        rv.run(model, duration=300)
        for model in (
            feedforward(synapse_model=STDP, normalise={"every": 20, "method": "divide"}),
            feedforward(synapse_model=written),
        )
    ]
    np.testing.assert_array_equal(runs[0].weights().weight, runs[1].weights().weight)


@pytest.mark.parametrize("rule", RULES)
def test_the_order_in_which_synapses_are_kept_changes_no_bit(rule: str) -> None:
    """They lie by target if their passes are frequent. Each of these runs has one pass."""
    weights = []
    for every in 50, 5000:
        model = rv.Model()
        cells = model.add_population("cells", 61, params={"I_e": rv.Uniform(400, 600)})
        keys: dict[str, Any] = {"normalise": {"start": 50, "every": every, "method": "divide"}, **RULES[rule]}
        keys |= {"modulator": cells[:2]} if rule == "drifting" else {}
        model.connect(
            cells, cells, rv.FixedOutdegree(90), weight=rv.Uniform(1, 9), delay=rv.Uniform(1, 3), **keys
        )
        weights.append(rv.run(model, duration=99).weights().weight)
    assert np.abs(weights[0] - first_weights(model).weight).min() > 0
    np.testing.assert_array_equal(weights[0], weights[1])


def test_nothing_is_normalised_without_learning_or_without_weight() -> None:
    keys = {"normalise": {"every": 1, "method": "divide", "sum": 9}, **RULES["built in"]}
    frozen = feedforward(learning=False, **keys)
    np.testing.assert_array_equal(rv.run(frozen, duration=9).weights().weight, first_weights(frozen).weight)
    assert not rv.run(feedforward(weight=0, **keys), duration=2).weights().weight.any()


def test_a_statement_sees_the_sums_that_those_before_it_leave() -> None:
    statements = """
        w += V_m_post*nS/99
        n = sum(w > sum(w)/N_incoming)
        w -= sum(w)/N_incoming
        w /= sqrt(sum(w**2))/pA
    """
    own = rv.SynapseModel(
        "own",
        "w : pA; n : 1",
        periodic={"every": 5, "statements": statements},
        weights={"min": -99, "max": 99},
    )
    model = feedforward(synapse_model=own)
    first, run = first_weights(model).weight.reshape(5, 40), rv.run(model, duration=5)
    centred = first - first.mean(axis=1, keepdims=True)
    expected = centred / np.linalg.norm(centred, axis=1, keepdims=True)
    np.testing.assert_allclose(run.weights().weight.reshape(5, 40), expected, atol=1e-13)
    np.testing.assert_array_equal(run.weights(variable="n").weight[::40], (centred > 0).sum(axis=1))


def test_each_synapse_pass_and_trial_has_random_numbers_of_its_own() -> None:
    periodic: dict[str, Any] = {"every": 1, "statements": "old = u; u = rand(); n = randn()"}
    own = rv.SynapseModel("own", "w : pA; u : 1; old : 1; n : 1", periodic=periodic)
    model = feedforward(synapse_model=own, rule=rv.FixedIndegree(8000))
    runs = [rv.run(model, duration=2, trial=trial) for trial in (0, 1)]
    u, old, n = (runs[0].weights(variable=it).weight for it in ("u", "old", "n"))
    everything = [u, old, n, runs[1].weights(variable="u").weight, np.roll(u, 1)]
    assert len(np.unique(u)) == len(u) == 40_000
    assert np.abs(np.sort(u) - np.linspace(0, 1, len(u))).max() < 0.01
    assert (n.mean(), n.std()) == pytest.approx((0, 1), abs=0.02)
    assert np.abs(np.corrcoef(everything) - np.eye(5)).max() < 0.02


@pytest.mark.parametrize(
    "equations", ["dw/dt = -w/tau : nS", "dw/dt = (x - w)/tau : nS; dx/dt = -x/tau : nS"]
)
def test_linear_equations_are_stepped_exactly_with_drawn_parameters(equations: str) -> None:
    def weights(flag: str, **keys: Any) -> Any:
        texts = "; ".join(f"{it} ({flag})" for it in equations.split("; "))
        on_pre = "x += 9*nS" if "x" in equations else "w += 9*nS"
        own = rv.SynapseModel("own", texts, on_pre=on_pre, params={"tau": "9*ms"}, **keys)
        model = feedforward("iaf_cond_exp", synapse_model=own, params={"tau": rv.Uniform(5, 30)})
        return rv.run(model, duration=50).weights().weight

    np.testing.assert_allclose(weights("clock-driven", method="exact"), weights("event-driven"), rtol=1e-12)


def test_the_sums_of_several_projections_add_up_in_a_target_without_receptors() -> None:
    own = rv.SynapseModel("own", "w : nS; g_post = w*(1 + t/ms) : nS (summed)")
    model = rv.Model()
    unit = rv.NeuronModel("unit", "g : nS; dv/dt = g*mV/nS/ms : mV", initial="g = 7*nS")
    units = model.add_population("units", 4, unit, record=["g", "v"])
    inputs = model.add_poisson_source("inputs", 3, rate=900)
    model.connect(inputs, units[:2], rv.AllToAll(), weight=1, delay=0, synapse_model=own)
    model.connect(inputs, units[1:3], rv.AllToAll(), weight=-10, delay=0, synapse_model=own)
    run = rv.run(model, duration=5)
    expected = np.outer(1 + np.arange(50) / 10, [3, -27, -30, 0]) + np.array([0, 0, 0, 7])
    np.testing.assert_allclose(run.samples("g").values, expected.ravel(), rtol=1e-13)
    np.testing.assert_allclose(run.samples("v").values, expected.cumsum(axis=0).ravel() / 10, rtol=1e-12)


@pytest.mark.parametrize("target", ["iaf_psc_exp", "iaf_psc_delta", "iaf_cond_exp"])
def test_a_summed_current_adds_to_the_injected_ones(target: str) -> None:
    def voltages(summed_pa: float) -> Any:
        model = rv.Model()
        cells = model.add_population("cells", 2, target, record=["V_m"])
        model.stimulate(cells, rv.Current([300 - summed_pa, 500 - summed_pa]))
        own = rv.SynapseModel("own", "w : pA; I_stim_post = w : pA (summed)")
        model.connect(cells, cells, rv.AllToAll(), weight=summed_pa / 2, delay=1, synapse_model=own)
        return rv.run(model, duration=50).voltages().values

    assert np.ptp(voltages(0)) > 10
    np.testing.assert_allclose(voltages(200), voltages(0), rtol=1e-12)


def test_stages_forks_records_and_replays_agree(tmp_path: Path) -> None:
    """A later stage may begin to normalise, and the sums then return to those of time 0."""
    record = {"weights": {"interval": 50}}
    normalise = {"every": 25, "method": "divide"}
    plain, model = (feedforward(synapse_model=STDP, record=record, normalise=it) for it in (None, normalise))
    late = feedforward(synapse_model=STDP, record=record, normalise=normalise | {"start": 125})
    whole = rv.run(late, duration=300, out=tmp_path / "whole", ranks=2)
    parent = rv.run(plain, duration=110, out=tmp_path / "staged")
    forked = rv.run(model, duration=300, out=tmp_path / "forked", start_from=parent)
    staged = rv.run(model, duration=300, out=tmp_path / "staged", change_at=110)
    for run in staged, forked:
        np.testing.assert_array_equal(run.weights().weight, whole.weights().weight)
    replayed, recorded = (
        staged.replay_weights("quick", "cells", interval=50),
        whole.weight_traces("quick", "cells"),
    )
    np.testing.assert_array_equal(replayed.weights, recorded.weights)
    np.testing.assert_allclose(sums(whole.weights()), sums(first_weights(model)), rtol=1e-13)


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"periodic": {"every": 3, "statements": "x = sqrt(-sum(w)/pA)"}}, r"3 ms.*x.*NaN"),
        ({"update": "w /= t < 2*ms"}, r"w.*inf"),
        ({"equations": "w : pA; I_stim_post = w*sqrt(2 - t/ms) : pA (summed)"}, r"I_stim_post.*NaN"),
    ],
)
def test_a_pass_without_a_valid_result_ends_the_run(keys: dict[str, Any], message: str) -> None:
    keys = {"equations": "w : pA; x : 1", "on_pre": "weight = 0*pA", **keys}
    with pytest.raises(rv.RanvierError, match=message):
        rv.run(feedforward(synapse_model=rv.SynapseModel("own", **keys)), duration=9)


def test_assemblies_form_at_the_cost_of_the_other_weights() -> None:
    within, between = assemblies.mean_weights(rv.run(assemblies.network(16_000), duration=16_000))
    assert within > 15
    assert between < 9.3


def test_pruned_synapses_regrow_from_the_inputs_that_fire_together() -> None:
    run = rv.run(pruning.network(), duration=2 * pruning.HALF_TIME_MS)
    early, late = (pruning.synapses_from_each_half(run, it * pruning.HALF_TIME_MS) for it in (1, 2))
    assert (sum(early), sum(late)) == pytest.approx((100, 100), abs=3)
    assert early[0] > 2 * early[1]
    assert late[1] > 2 * late[0]


UNIT = rv.NeuronModel(
    "unit", "g : nS; dv/dt = -v/ms : mV; h : nS (shared)", receptors={"jump": "v += weight"}
)
SUMMED = "w : nS; g_post = w : nS (summed)"


@pytest.mark.parametrize(
    ("texts", "keys", "message"),
    [
        (
            {"equations": SUMMED, "on_pre": "w *= 2"},
            {"delay": rv.Uniform(1, 2)},
            "cannot have different delays",
        ),
        ({"equations": SUMMED}, {"receptor": "jump"}, "act only through their sums"),
        ({"equations": SUMMED}, {"target": "iaf_psc_exp"}, "takes only a current"),
        ({"equations": SUMMED, "on_pre": "w += g_post"}, {}, "g_post is summed"),
        ({"equations": SUMMED.replace("g_post", "v_post")}, {}, "no plain variable"),
        ({"equations": SUMMED.replace("g_post", "h_post")}, {}, "no plain variable"),
        ({"equations": SUMMED.replace("g_post", "k_post")}, {}, "has no variable k"),
        ({"equations": SUMMED.replace("g_post", "g_pre")}, {}, "only a variable of the target"),
        ({"equations": SUMMED.replace("nS", "pA")}, {}, "in pA and their target in nS"),
        ({"equations": "w : pA; I_stim_post = w : pA (summed)"}, {}, "no current has any effect"),
        ({"equations": "dw/dt = -w*w/mV/ms : mV"}, {}, r"\(clock-driven\)"),
        (
            {"equations": "dw/dt = x*mV/ms : mV; dx/dt = -x*x/ms : 1 (clock-driven)"},
            {},
            "changes in every step",
        ),
        ({"equations": "dw/dt = -w/ms : mV (clock-driven)", "method": "rkf45"}, {}, "no substeps"),
        ({"method": "euler"}, {}, r"no equation is \(clock-driven\)"),
        ({"on_pre": "w /= sum(w)/mV"}, {}, "on_pre cannot use a sum"),
        ({"update": "w = first_sum(v_post)"}, {}, "first_sum is taken once"),
        ({"periodic": {"every": 0.25, "statements": "w = 0"}}, {}, "whole number of steps"),
        ({"periodic": {"every": 1, "statements": "w = sum(w)*ms"}}, {}, "w is in mV"),
        ({}, {"normalise": {"every": 1, "method": "divid"}}, "divide"),
        ({}, {"normalise": {"every": 1, "method": "divide", "sum": -1}}, "cannot add up"),
        ({}, {"normalise": {"every": 1, "method": "divide"}, "synapse_model": None}, "never change"),
    ],
)
def test_what_cannot_be_honoured_is_refused(
    texts: dict[str, Any], keys: dict[str, Any], message: str
) -> None:
    def connect() -> None:
        defaults: dict[str, Any] = {"equations": "w : mV"}
        defaults = {"target": UNIT, "synapse_model": rv.SynapseModel("own", **defaults | texts)}
        feedforward(**defaults | keys)

    with pytest.raises(rv.ModelError, match=message):
        connect()
