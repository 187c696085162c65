"""A replay gives what a recording holds, bit for bit."""

import io
import json
import subprocess
import sys
from typing import Any

import numpy as np
import pytest

import ranvier as rv

TRACED = [3, 4, 700, 1499]
VARIABLES = ["V_m", "I_syn_ex"]


def network(*, is_recorded: bool) -> rv.Model:
    """It has every kind of input that a replay has to rebuild: learning, payloads, and unrecorded sources."""
    model = rv.Model()
    e = model.add_population("E", 1500, "iaf_psc_exp", {"I_e": rv.Uniform(340, 400)})
    i = model.add_population("I", 200, "iaf_cond_exp", {"I_e": rv.Uniform(200, 400)})
    noise = model.add_poisson_source("noise", 100, rate=40)
    relay = model.add_population("relay", 100, "parrot_neuron")
    model.connect(noise, relay, rv.OneToOne(), weight=1, delay=1)
    delay = rv.Uniform(0.1, 8)
    model.connect(e, e, rv.PairwiseBernoulli(0.03), weight=20, delay=delay, synapse_model="stdp_synapse")
    for source, target, weight in (relay, e, 90), (e, i, 1), (i, e, -60):
        model.connect(
            source,
            target,
            rv.PairwiseBernoulli(0.1),
            weight=weight,
            delay=delay,
            synapse_model="tsodyks2_synapse",
        )
    for name in "noise", "relay":
        model.set(f"populations.{name}.record.spikes", False)
    if is_recorded:
        for variable in VARIABLES:
            e[TRACED].record(variable)
        i[:3].record("g_ex", interval=0.7)
        model.set("projections.1.record.weights", {"targets": TRACED, "interval": 25})
    return model


def straight(model: rv.Model, **options: Any) -> rv.Run:
    return rv.run(model, duration=300, ranks=3, threads=1, window=70, **options)


def steered(model: rv.Model, **options: Any) -> rv.Run:
    e = model.populations["E"]
    with rv.Simulation(model, progress=False, ranks=2, threads=1, **options) as simulation:
        simulation.run(75)
        model.set("projections.4.weight", -70)
        simulation.run(25)
        for turn in range(4):
            e[:10].set(V_m=-60 - turn, I_e=380 + turn)
            simulation.scale_weights(1.1, e, e[:5])
            simulation.advance(12.5)
        model.set("populations.noise.params.rate", 60)
        e[4].set(V_m=-56)
        simulation.run(50)
    return simulation.results


def forked(model: rv.Model, **options: Any) -> rv.Run:
    return steered(model, start_from=rv.run(network(is_recorded=False), duration=125), trial=3, **options)


@pytest.mark.parametrize("make", [straight, steered, forked])
def test_a_replay_gives_the_recorded_bits(make: Any) -> None:
    recorded, run = make(network(is_recorded=True)), make(network(is_recorded=False))
    assert run.digest == recorded.digest
    e, i = run.populations["E"], run.populations["I"]
    assert min(len(run.spikes(e[TRACED])), len(run.spikes(i))) > 0
    span = {"start": run.start + 20.3, "stop": run.start + 190}
    pairs = [(run.replay(e[TRACED], name), recorded.samples(name)) for name in VARIABLES]
    pairs.append((run.replay(i[:3], "g_ex", interval=0.7, **span), recorded.samples("g_ex", **span)))
    for ours, theirs in pairs:
        assert (ours.unit, ours.start, ours.stop) == (theirs.unit, theirs.start, theirs.stop)
        for column in "times", "neurons", "values":
            np.testing.assert_array_equal(getattr(ours, column), getattr(theirs, column), strict=True)

    weights = run.replay_weights(e, e[TRACED], interval=25)
    assert np.ptp(weights.weights, axis=0).max() > 0
    for our_column, their_column in zip(weights, recorded.weight_traces(), strict=True):
        np.testing.assert_array_equal(our_column, their_column, strict=True)
    last = run.replay_weights(e[:900], e[::400], projection=1)
    assert last.weights.tolist() == [run.weights(e[:900], e[::400]).weight.tolist()]
    run.verify(sample=50)


@pytest.mark.parametrize("make", [straight, steered, forked])
def test_so_does_one_from_a_kept_state_at_or_between_any_changes_and_edits(make: Any) -> None:
    run = make(network(is_recorded=True), keep_state_every=12.5, keep_state_at=[117.3, 241.1])
    e, kept = run.populations["E"], run.status()["kept_states_ms"]
    recorded = run.weight_traces()
    assert len(kept) > 16
    for span in ({"start": time, "stop": time + 25} for time in kept[:-1]):
        for name in VARIABLES:
            np.testing.assert_array_equal(
                run.replay(e[TRACED], name, **span).values, run.samples(name, **span).values
            )
        weights = run.replay_weights(e, e[TRACED], interval=25, **span)
        np.testing.assert_array_equal(
            weights.weights, recorded.weights[np.isin(recorded.times, weights.times)]
        )
        assert len(weights.times) == 1


def command(*arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [sys.executable, "-m", "ranvier", *arguments], capture_output=True, text=True, check=False
    )


def test_the_command_prints_what_the_readers_of_a_recording_print() -> None:
    store, part = (run := straight(network(is_recorded=True))).store, f"E{TRACED}".replace(" ", "")
    span = ["--from=100", "--to=250"]
    for replayed, read in [
        (["V_m"], ["samples", store, "V_m"]),
        (["weights", "--interval=25"], ["weights", store, "--traces"]),
    ]:
        table = command("replay", store, *replayed, "--population", part, *span).stdout
        assert len(np.loadtxt(io.StringIO(table), delimiter=",", skiprows=1)) > 500
        assert table == command(*read, *span).stdout
    found = json.loads(command("verify", store, "--sample=100000", "--json").stdout)
    assert found["replayed"] == {"neurons": 1700, "spikes": len(run.spikes())}


def test_it_names_a_source_whose_spikes_are_missing() -> None:
    model = network(is_recorded=False)
    with rv.Simulation(model, progress=False) as simulation:
        simulation.run(50)
        model.set("populations.I.record.spikes", False)
        run = simulation.run(50)
    e, i = run.populations["E"], run.populations["I"]
    with pytest.raises(rv.UsageError, match='"I", whose spikes were not all recorded after 50 ms'):
        run.replay(e[:2])
    assert len(run.replay(e[:2], stop=50).values) == 2 * 500
    assert len(run.replay([e[:2], i], start=99).values) == 202 * 10


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"neurons": "E", "variable": "Vm"}, '"E" has no variable "Vm".*V_m'),
        ({"neurons": "noise"}, "a source has only its spikes"),
        ({"neurons": "E", "interval": 0.25}, "interval"),
        ({"neurons": "E", "interval": 0}, "at least one step"),
    ],
)
def test_mistakes_are_refused(arguments: dict[str, Any], message: str) -> None:
    with pytest.raises(rv.RanvierError, match=message):
        rv.run(network(is_recorded=False), duration=5).replay(**arguments)
