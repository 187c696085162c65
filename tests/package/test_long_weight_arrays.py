"""Weights that are read in pieces, and arrays that are set without asking the ranks for their synapses."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest

import ranvier as rv

QUIET: dict[str, Any] = {"threads": 1, "progress": False}
COUNT = 300_000


def long_lists(seed: int = 1) -> rv.Model:
    """A static list between unions, and a rule that learns. Each is too long for one answer."""
    model, random = rv.Model(), np.random.default_rng(seed)
    a, b = (model.add_population(it, 400, poisson=rv.Poisson(8000, 24)) for it in "AB")
    source, target = random.integers(800, size=COUNT), random.integers(600, size=COUNT)
    rule = rv.FromArrays(source, target, random.integers(1, 9, COUNT) / 8, random.choice([1, 2], COUNT))
    model.connect(a + b, a + b[::2], rule)
    model.connect(a + b, b, rv.PairwiseBernoulli(0.5), weight=0.5, delay=1, synapse_model="stdp_synapse")
    return model


def table(synapses: Any) -> Any:
    return np.column_stack([synapses.target, synapses.source, synapses.delay, synapses.weight])


@pytest.mark.parametrize("choice", [{}, {"source": "B"}, {"target": "B"}, {"projection": 0}])
def test_a_long_answer_is_the_short_ones_end_to_end(choice: dict[str, Any]) -> None:
    with rv.Simulation(model := long_lists(), ranks=2, **QUIET) as simulation:
        simulation.advance(30)
        whole, short = table(simulation.weights(**choice)), []
        for projection in [choice["projection"]] if "projection" in choice else range(2):
            for name in choice.get("target", "AB"):
                for first in range(0, 400, 100):
                    targets = model.populations[name][first : first + 100]
                    short.append(
                        table(simulation.weights(choice.get("source"), targets, projection=projection))
                    )
    assert len(whole) > 2**17
    np.testing.assert_array_equal(whole, np.concatenate(short))


def test_arrays_reach_their_synapses_in_each_trial_seed_and_model() -> None:
    random = np.random.default_rng(2)
    with rv.Simulation(long_lists(), **QUIET) as simulation:
        for seed, trial, wiring in (1, 0, 1), (1, 1, 1), (2, 1, 1), (2, 1, 2), (1, 2, 1):
            with rv.Simulation(long_lists(wiring), seed=seed, trial=trial, **QUIET) as fresh:
                weights = random.uniform(0, 2, len(fresh.weights().weight))
                fresh.set_weights(weights)
                expected = fresh.run(40)
            simulation.reset(seed=seed, trial=trial)
            simulation.model = long_lists(wiring)
            simulation.set_weights(weights)
            np.testing.assert_array_equal(simulation.weights().weight, weights)
            assert len(simulation.advance(40)) > 100
            assert simulation.results.digest == expected.digest


def test_an_array_stays_out_of_the_log_and_still_belongs_to_the_run(tmp_path: Path) -> None:
    weights = np.random.default_rng(3).uniform(0, 3, COUNT)

    def script() -> rv.Run:
        with rv.Simulation(long_lists(), tmp_path / "store", **QUIET) as simulation:
            for factor in 1, -0.5:
                simulation.set_weights(factor * weights, projection=0)
                simulation.advance(30)
            return simulation.results

    run = script()
    assert max(it.stat().st_size for it in (tmp_path / "store/log").rglob("*") if it.is_file()) < COUNT
    assert script().digest == run.digest
    with rv.Simulation(long_lists(), start_from=run, **QUIET) as fork:
        np.testing.assert_array_equal(fork.weights(projection=0).weight, -0.5 * weights)
    # A replay must give the committed spikes, and is refused if it does not.
    assert run.replay(run.populations["A"][:2], "V_m").values.size == 2 * 600
