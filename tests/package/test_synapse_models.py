"""Synapses that follow equations. `tests/against_nest` has those of the library."""

import csv
import json
import math
import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow.parquet
import pytest

import ranvier as rv
from examples import reward
from tools.validation import synapses_in_brian as brian

TRACES = "w : pA; dpre/dt = -pre/tau : 1 (event-driven); dpost/dt = -post/tau : 1 (event-driven)"
ADDITIVE = {"on_pre": "w -= post*pA; pre += 1", "on_post": "w += pre*pA; post += 1"}


def synapse(equations: str = TRACES, **keys: Any) -> rv.SynapseModel:
    return rv.SynapseModel("own", equations, **{"params": {"tau": "20*ms"}, **keys})


def feedforward(**keys: Any) -> rv.Model:
    model = rv.Model()
    inputs = model.add_poisson_source("inputs", 12, rate=60)
    cells = model.add_population("cells", 3, "iaf_psc_exp", params={"I_e": [400, 500, 900]})
    model.add_poisson_source("reward", 4, rate=10)
    model.connect(inputs, cells, rv.AllToAll(), **{"weight": 100, "delay": 3, **keys})
    return model


@pytest.mark.parametrize("name", brian.SYNAPSES)
def test_brians_examples_give_its_spikes_and_weights(name: str) -> None:
    expected = json.loads(Path(__file__).with_name("synapses_in_brian.json").read_text())[name]
    (steps, sources, weights), (equations, on_pre, on_post) = brian.inputs(), brian.SYNAPSES[name]
    model = rv.Model(dt=brian.DT_MS)
    trains = [(steps[sources == it] * brian.DT_MS).round(6) for it in range(brian.INPUTS)]
    keys: dict[str, Any] = {"threshold": brian.THRESHOLD, "reset": brian.RESET, "initial": brian.RESET}
    neuron = rv.NeuronModel("cell", brian.NEURON, method="euler", receptors={"ex": "ge += weight"}, **keys)
    model.connect(
        model.add_spike_source("inputs", trains),
        model.add_population("cell", 1, neuron),
        weight=weights[None],
        delay=brian.DELAY_MS,
        axonal_delay=brian.DELAY_MS,
        synapse_model=rv.SynapseModel(name, equations, on_pre=on_pre, on_post=on_post),
    )
    run = rv.run(model, duration=brian.DURATION_MS)
    assert len(expected["steps"]) > 30
    np.testing.assert_array_equal((run.spikes("cell").times / brian.DT_MS).round(), expected["steps"])
    np.testing.assert_allclose(run.weights().weight, expected["weights"], rtol=1e-9, atol=1e-14)


@pytest.mark.parametrize("axonal_ms", [0, 1, 2.5, 3])
def test_an_axonal_delay_shifts_the_spikes_that_a_synapse_sees(axonal_ms: float) -> None:
    """Under the additive rule, each pair of spikes adds its part to the weight."""
    built_in = {"Wmax": 1000, "lambda": 1e-3, "mu_plus": 0, "mu_minus": 0}
    for keys in {"synapse_model": synapse(**ADDITIVE)}, {"synapse_model": "stdp_synapse", "params": built_in}:
        run = rv.run(feedforward(axonal_delay=axonal_ms, **keys), duration=2500)
        spikes, learnt, ties = run.spikes(), run.weights(), 0
        steps, axonal = (spikes.times * 10).round(), round(axonal_ms * 10)
        for source, target, weight in zip(learnt.source, learnt.target, learnt.weight, strict=True):
            # The spikes of the last delay, and of one more step, are still on their way.
            pre = steps[(spikes.neurons == source) & (steps <= 25_000 - 31)] + axonal
            post = steps[spikes.neurons == target] + 30 - axonal
            post = post[post + (axonal == 30) <= (pre[-1] if "params" in keys else 25_000 - 31 + axonal)]
            lags = post[:, None] - pre
            at_tie = 1 if axonal == 30 else 0 if "params" in keys else -1
            ties += np.sum(lags == 0)
            expected = 100 + np.sum(np.where(lags == 0, at_tie, np.sign(lags)) * np.exp(-np.abs(lags) / 200))
            assert weight == pytest.approx(expected, rel=1e-11)
        assert ties > 0


def test_linear_equations_are_solved_exactly_between_events() -> None:
    """A pulse passes through two variables into the weight."""
    equations = "dx/dt = -x/(5*ms) : 1; dy/dt = (x - y)/tau : 1; dw/dt = y*pA/ms : pA"
    model = rv.Model()
    source, cell = model.add_spike_source("source", [[10]]), model.add_population("cell", 1)
    model.connect(
        source, cell, rv.OneToOne(), weight=1, delay=1, synapse_model=synapse(equations, on_pre="x += 1")
    )
    since = 50 - 1.1 - 10
    expected = 1 + (20 * -math.expm1(-since / 20) - 5 * -math.expm1(-since / 5)) / 3
    assert rv.run(model, duration=50).weights().weight == pytest.approx([expected], rel=1e-13)


def test_a_synapse_reads_what_is_kept_for_its_target_a_delay_late() -> None:
    own = synapse(
        "w : pA",
        post_update="sum_post += V_m_post + 70*mV",
        on_pre="w = sum_post*nS",
        post_delays="V_m_post = 2*ms",
    )
    model = rv.Model()
    cell = model.add_population("cell", 1, params={"I_e": 100}, record=["V_m"])
    model.connect(
        model.add_spike_source("source", [[20]]), cell, rv.OneToOne(), weight=9, delay=3, synapse_model=own
    )
    run = rv.run(model, duration=30)
    assert run.weights().weight == pytest.approx([np.sum(run.voltages().values[:150] + 70)], rel=1e-12)


def test_a_parameter_is_drawn_for_each_synapse() -> None:
    own = synapse("w : pA", on_pre="w = goal", params={"goal": "1*pA"})
    model = feedforward(synapse_model=own, params={"goal": rv.Uniform(10, 20)})
    first, second = (rv.run(model, duration=500, ranks=ranks, threads=1).weights().weight for ranks in (1, 3))
    assert len(set(first)) == 36
    assert 10 <= first.min() < first.max() <= 20
    np.testing.assert_array_equal(first, second)


DOPAMINE = {
    "synapse_model": "stdp_dopamine_synapse",
    "modulator": "reward",
    "params": {"A_plus": 0.02, "A_minus": 0.02},
}


@pytest.mark.parametrize("keys", [DOPAMINE, {"synapse_model": synapse(**ADDITIVE)}])
def test_reading_and_recording_change_nothing_and_setting_does(keys: dict[str, Any]) -> None:
    whole = rv.run(feedforward(**keys), duration=600).weights().weight
    recorded = rv.run(feedforward(record={"weights": {"interval": 7.5}}, **keys), duration=600, window=50)
    traces = recorded.weight_traces()
    np.testing.assert_array_equal([recorded.weights().weight, traces.weights[-1]], [whole] * 2)
    with rv.Simulation(feedforward(**keys)) as simulation:
        simulation.advance(300)
        np.testing.assert_array_equal(simulation.weights().weight, traces.weights[39])
        simulation.set_weights(50)
        simulation.advance(0.1)
        assert np.median(simulation.weights().weight) == pytest.approx(50, abs=0.01)
    assert np.std(whole) > 0.5


def trace_of(run: rv.Run, neuron: int, lag_ms: float, at_ms: float, tau_ms: Any = 20) -> Any:
    """Return what is left `at_ms` of the spikes of a neuron that reach a synapse `lag_ms` late."""
    spikes = run.spikes()
    ages = at_ms - lag_ms - spikes.times[spikes.neurons == neuron]
    return np.exp(-ages[ages > -1e-6] / tau_ms).sum()


def test_any_variable_is_recorded_and_read_as_it_is_at_that_time(tmp_path: Path) -> None:
    own = synapse(TRACES + "; own_tau : ms", initial="own_tau = tau", **ADDITIVE)
    record = {
        "weights": [{"variable": it, "interval": 50} for it in ("post", "w", "pre")],
        "histogram": {"variable": "pre", "interval": 300, "min": 0, "max": 8, "bins": 16},
    }
    model = feedforward(synapse_model=own, params={"tau": rv.Uniform(10, 30)}, record=record)
    run = rv.run(model, duration=300, ranks=2, threads=1)
    (sources, targets, taus, _), lag_ms = run.weights(variable="own_tau"), 3.1
    for name, neurons, late_ms in ("pre", sources, 0), ("post", targets, 3):
        traces = run.weight_traces(variable=name)
        expected = [
            [trace_of(run, it, late_ms, ms - lag_ms, tau) for it, tau in zip(neurons, taus, strict=True)]
            for ms in range(50, 301, 50)
        ]
        np.testing.assert_allclose(traces.weights, expected, rtol=1e-11)
        np.testing.assert_array_equal(run.weights(variable=name).weight, traces.weights[-1])
        replayed = run.replay_weights("inputs", "cells", interval=50, variable=name)
        np.testing.assert_array_equal(replayed.weights, traces.weights)
    np.testing.assert_array_equal(run.weight_traces().weights[-1], run.weights().weight)
    (_, edges, counts), last = run.weight_histograms(variable="pre"), run.weights(variable="pre").weight
    np.testing.assert_array_equal(counts, [np.histogram(last, edges)[0]])
    run.export_weights(tmp_path / "pre.parquet", variable="pre")
    np.testing.assert_array_equal(pyarrow.parquet.read_table(tmp_path / "pre.parquet")["pre"], last)
    with pytest.raises(rv.ModelError, match='unknown variable of these synapses "pree"'):
        run.weights(variable="pree")
    with pytest.raises(rv.UsageError, match=r'record\.weights with the variable "own_tau"'):
        run.weight_traces(variable="own_tau")


def test_the_command_prints_any_variable() -> None:
    record = {"weights": {"variable": "c"}, "histogram": {"variable": "c", "min": -9, "max": 9, "bins": 2}}
    run = rv.run(feedforward(record=record, **DOPAMINE), "rewarded", 100)
    expected = run.weights(variable="c").weight

    def printed(command: str, *words: str) -> list[str]:
        line = [sys.executable, "-m", "ranvier", command, "rewarded", *words]
        return subprocess.check_output(line, text=True).splitlines()

    for lines in (
        printed("weights", "--variable=c"),
        printed("weights", "--variable=c", "--traces"),
        printed("replay", "weights.c", "--population=cells"),
    ):
        assert [float(row["c"]) for row in csv.DictReader(lines)] == list(expected)
    counts = [int(row["count"]) for row in csv.DictReader(printed("weights", "--variable=c", "--histogram"))]
    assert counts == [np.sum(expected < 0), np.sum(expected >= 0)]
    choices = [[], ["--target=cells[0]"], ["--target=cells[1:]"]]
    whole, first, rest = (int(printed("weights", "--variable=c", "--digest", *it)[0], 16) for it in choices)
    assert (first + rest) % 2**128 == whole != int(printed("weights", "--digest")[0], 16)


def test_a_variable_that_is_set_holds_from_then_on() -> None:
    own = synapse("dx/dt = -x/tau : 1; dw/dt = x*pA/ms : pA", initial="x = 0.5")
    given, gain = np.arange(36.0) - 2, -20 * math.expm1(-1)
    with rv.Simulation(feedforward(synapse_model=own), ranks=2, threads=1) as simulation:
        assert list(simulation.weights(variable="x").weight) == [0.5] * 36
        simulation.advance(50)
        before = simulation.weights().weight
        simulation.set_weights(2 * given, variable="x")
        simulation.scale_weights(0.5, variable="x")
        np.testing.assert_array_equal(simulation.weights(variable="x").weight, given)
        np.testing.assert_array_equal(simulation.weights().weight, before)
        results = simulation.run(20)
    np.testing.assert_allclose(results.weights(variable="x").weight, given / math.e, rtol=1e-13)
    np.testing.assert_allclose(results.weights().weight, before + gain * given, rtol=1e-13)
    model = feedforward(synapse_model=own)
    model.set(
        "projections.0.assignments", [{"time": 50, "variable": "x", "weights": given.reshape(3, 12).tolist()}]
    )
    np.testing.assert_array_equal(rv.run(model, duration=70).weights().weight, results.weights().weight)


@pytest.mark.parametrize(
    ("model", "variable"),
    [("stdp_synapse", "w"), (synapse(on_pre="pre += 1; weight = w*min(pre/2, 1)"), "pre")],
)
def test_a_current_is_sampled_before_an_assignment_wherever_windows_end(model: Any, variable: str) -> None:
    def currents(assigned_ms: range, window_ms: float) -> Any:
        network = feedforward(synapse_model=model)
        network.set("populations.inputs.params.rate", 1000)
        network.set("populations.cells.record", {"I_syn_ex": {"neurons": 3}})
        assignments = [{"time": it, "variable": variable, "factor": 0.01} for it in assigned_ms]
        network.set("projections.0.assignments", assignments)
        return rv.run(network, duration=30, window=window_ms).samples("I_syn_ex").values

    whole = currents(range(7, 30, 3), 30)
    np.testing.assert_array_equal(whole, currents(range(7, 30, 3), 1))
    assert whole.sum() < currents(range(0), 30).sum()


def test_a_lazy_synapse_shows_its_variables_as_its_last_event_left_them() -> None:
    run = rv.run(feedforward(synapse_model=synapse(lazy=True, on_pre="pre = 1")), duration=500)
    assert list(run.weights(variable="pre").weight) == [1] * 36


@pytest.mark.parametrize(
    ("record", "message"),
    [
        ({"weights": {"variable": "tau"}}, "unknown variable of these synapses"),
        ({"weights": [{"variable": "pre"}, {"variable": "pre"}]}, "has such a record already"),
        ({"histogram": {"variable": "pre"}}, '"min" is missing'),
    ],
)
def test_a_record_that_makes_no_sense_is_refused(record: dict[str, Any], message: str) -> None:
    with pytest.raises(rv.ModelError, match=message):
        feedforward(synapse_model=synapse(**ADDITIVE), record=record)


@pytest.mark.parametrize("keys", [DOPAMINE, {"synapse_model": synapse(**ADDITIVE)}])
def test_learning_stops_and_goes_on_where_a_fork_says(keys: dict[str, Any]) -> None:
    trained = rv.run(feedforward(**keys), "trained", 600)
    frozen = rv.run(feedforward(learning=False, **keys), "frozen", 1200, start_from=trained)
    np.testing.assert_array_equal(frozen.weights().weight, trained.weights().weight)
    thawed = rv.run(feedforward(**keys), "thawed", 1200.1, start_from=frozen)
    assert np.median(np.abs(thawed.weights().weight - trained.weights().weight)) < 0.003


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"equations": "x : 1"}, "needs the variable w"),
        ({"equations": "dw/dt = -w*w/tau/pA : pA"}, "line 1.*integrated at every step.*not linear"),
        ({"equations": "dw/dt = V_m_post*nS/tau : pA"}, "integrated at every step.*variable of the target"),
        ({"equations": "dw/dt = sin(t/tau)*pA/ms : pA"}, "integrated at every step.*depends on t"),
        ({"equations": "dw/dt = xi*pA/sqrt(tau) : pA"}, "integrated at every step.*noise"),
        ({"equations": "dw/dt = x/tau : pA\ndx/dt = -w/tau : pA"}, "in a circle"),
        ({"on_pre": "pre += 1\nw += tau"}, r"own\.on_pre.*line 2.*in pA.*in ms"),
        ({"on_post": "w += V_m_post"}, r"own\.on_post.*in pA.*in mV"),
        ({"equations": "w : nS"}, "pass on is in nS.*receptor is in pA"),
        ({"on_post": "w += rand()*pA"}, "cannot draw random numbers"),
        ({"on_post": "I_syn_ex_post += w"}, "only when its source fires"),
        ({"on_pre": "I_syn_ex_post = w"}, "can only add"),
        ({"on_pre": "I_syn_in_post += w"}, "add to I_syn_in_post, but their receptor has"),
        ({"on_pre": "ge += w"}, "one of the target would be ge_post"),
        ({"on_pre": "w += u_post"}, "their target has no u"),
        ({"on_pre": "w += V_m_pre*nS"}, "their source has no V_m"),
        ({"post_update": "V_m_post = 0"}, "their target's own"),
        ({"post_update": "x_post = w"}, "not the same for all synapses of a target"),
        ({"post_update": "w = 0"}, "run for a target, and not for a synapse"),
        ({"on_modulator": "pre = 0"}, '"modulator" is missing'),
        ({"weights": {"max": "50*pA"}}, "keep theirs between 0 and 50"),
        ({"requires": "tau < 5*ms"}, "requires tau < 5"),
    ],
)
def test_what_cannot_be_honoured_is_refused(keys: dict[str, Any], message: str) -> None:
    with pytest.raises(rv.ModelError, match=message):
        feedforward(synapse_model=synapse(**keys))


@pytest.mark.parametrize("on_pre", ["w *= 2", "weight = w*2000"])
def test_a_weight_that_runs_away_ends_the_run(on_pre: str) -> None:
    with pytest.raises(rv.RanvierError, match=r"passes on .* which is not between 0 and 100000"):
        rv.run(feedforward(synapse_model=synapse(on_pre=on_pre)), duration=1000)


def test_the_rewarded_stimulus_wins() -> None:
    rewarded, *others = reward.mean_weights(rv.run(reward.network(150_000), duration=150_000, threads=2))
    assert rewarded > 1.2 * max(others)
