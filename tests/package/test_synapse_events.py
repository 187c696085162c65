"""Synapses that learn onto sources of spikes, and random numbers in `on_pre`."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
from scipy import stats

import ranvier as rv

QUIET: dict[str, Any] = {"threads": 1, "progress": False}
PAIR = rv.SynapseModel(
    "pair",
    "w : 1; da/dt = -a/(20*ms) : 1; db/dt = -b/tau_minus_post : 1",
    on_pre="a += 1; w -= b/9",
    on_post="b += 1; w += a/9",
    weights={"min": 0, "max": 50},
)
# It keeps the numbers of its last two spikes. `left` would be its source's if it were not random.
DRAWING = rv.SynapseModel(
    "drawing",
    "w : 1; last : 1; before : 1; normal : 1; dleft/dt = -left/(1e9*ms) : 1; da/dt = -a/(20*ms) : 1",
    on_pre="before = last; last = rand(); normal = randn(); left += rand(); a += 1;"
    "weight = w*int(last < 0.3)",
    weights={"min": 0, "max": 50},
)


@pytest.mark.parametrize("timing", [{"delay": 1.5}, {"delay": 1.5, "axonal_delay": 1.5}, {"delay": 0}])
@pytest.mark.parametrize("rule", ["stdp_synapse", "stdp_triplet_synapse", "stdp_nn_symm_synapse", PAIR])
def test_a_source_teaches_its_synapses_as_a_neuron_with_its_spikes_does(
    rule: Any, timing: dict[str, Any]
) -> None:
    def network(trains: list[Any] | None) -> rv.Model:
        model = rv.Model()
        inputs = model.add_poisson_source("inputs", 30, 40)
        if trains is None:
            cells = model.add_population(
                "cells", 5, params={"I_e": np.linspace(400, 700, 5), "tau_minus": 33}
            )
        else:
            cells = model.add_spike_source("cells", trains)
            model.set("populations.cells.params.tau_minus", 33)
        model.connect(inputs, cells, rv.AllToAll(), weight=9, synapse_model=rule, **timing)
        return model

    neurons = rv.run(network(None), 500, **QUIET)
    spikes = neurons.spikes("cells")
    sources = rv.run(
        network([spikes.times[spikes.neurons == 30 + it] for it in range(5)]), 500.2, ranks=2, **QUIET
    )
    # An iaf_psc_exp takes its input a step later, and so its synapses lag by a step more when they are read.
    lag = 0.1 * (timing["delay"] > 0)
    ours = sources.replay_weights("inputs", "cells", interval=500 - lag).weights[0]
    np.testing.assert_array_equal(ours, neurons.weights().weight)
    assert len(np.unique(ours)) > 100


def test_static_synapses_onto_a_source_are_refused() -> None:
    model = rv.Model()
    sources = model.add_poisson_source("S", 2, 5)
    with pytest.raises(rv.ModelError, match="a source of spikes takes no input"):
        model.connect(sources, sources, rv.AllToAll(), weight=1, delay=1)


def drawing(**keys: Any) -> rv.Model:
    """Each source ends with two spikes in one step, and most of its synapses have a twin."""
    model = rv.Model()
    sources = model.add_spike_source("S", [[1 + it % 3, 7, 7] for it in range(40)])
    meter = rv.NeuronModel("meter", "x : 1", receptors={"input": "x += weight"})
    targets = model.add_population("T", 300, meter).record("x")
    model.connect(sources, targets, rv.FixedIndegree(60), weight=1, delay=1, synapse_model=DRAWING, **keys)
    return model


def test_each_synapse_draws_anew_for_each_spike_call_and_trial(capfd: pytest.CaptureFixture[str]) -> None:
    first, second = (rv.run(drawing(), 10, trial=it, **QUIET) for it in range(2))
    assert "trials are the same" not in capfd.readouterr().err
    draws = [run.weights(variable=name).weight for run in (first, second) for name in ("last", "before")]
    draws.append(stats.norm.cdf(first.weights(variable="normal").weight))
    assert len(np.unique(draws)) == np.size(draws)
    assert all(stats.kstest(it, "uniform").pvalue > 1e-4 for it in draws)
    assert np.abs(np.corrcoef([*draws, np.roll(draws[0], 1)]) - np.eye(6)).max() < 0.03
    assert first.weights(variable="left").weight.var() == pytest.approx(3 / 12, rel=0.05)
    assert first.samples("x").values[-300:].mean() == pytest.approx(0.3 * 3 * 60, rel=0.02)


def test_the_draws_do_not_depend_on_ranks_stages_or_which_neurons_hold_variables(tmp_path: Path) -> None:
    whole = rv.run(drawing(), 10, **QUIET)
    rv.run(drawing(), tmp_path / "staged", 7.5, ranks=3, threads=2, progress=False)
    staged = rv.run(drawing(), tmp_path / "staged", 10, ranks=2, **QUIET)
    unshared = drawing().set("projections.0.assignments", [{"time": 5, "variable": "a", "factor": 1}])
    by_target = drawing().set("projections.0.normalise", {"every": 1, "method": "divide"})
    for run in staged, rv.run(unshared, 10, **QUIET), rv.run(by_target, 10, **QUIET):
        np.testing.assert_array_equal(run.samples("x").values, whole.samples("x").values)
        np.testing.assert_array_equal(
            run.weights(variable="last").weight, whole.weights(variable="last").weight
        )
