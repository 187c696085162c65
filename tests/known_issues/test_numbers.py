"""Results and estimates that are wrong without a word."""

import math

import numpy as np
import pytest

import ranvier as rv

from .expecting import fails, require
from .lab import Lab
from .models import cells, fast, network, sources, synapses


@pytest.mark.parametrize("stages_before", [pytest.param(1, id="control"), pytest.param(0, marks=fails)])
def test_the_model_of_a_fork_does_not_repeat_a_variable_that_was_set_in_it(stages_before: int) -> None:
    """A fork's header does not tell an assignment at its start from one that its parent's model had."""
    model = rv.Model()
    cell = model.add_population("cell", 1, "iaf_psc_delta")
    warm = rv.run(model, 5, threads=1, progress=False)
    simulation = rv.Simulation(model, start_from=warm, threads=1, progress=False)
    for _ in range(stages_before):
        simulation.run(1)
    cell.set(V_m=-40)
    fork = simulation.run(1)
    assert len(fork.spikes().times) == 1
    times = rv.run(fork.model, 10, threads=1, progress=False).spikes().times.tolist()
    require(not times, f"it fired at {times} ms")


@pytest.mark.parametrize(
    "time_ms", [pytest.param(10_000.09375, id="control"), pytest.param(40_000.09375, marks=fails)]
)
def test_a_late_time_in_single_precision_stays_on_its_step_of_a_binary_grid(time_ms: float) -> None:
    """It comes a step late. `as_written` does not know `dt`, and takes it by its digits, as 40000.094."""
    model = rv.Model(dt=1 / 32)
    model.add_spike_source("source", [np.array([time_ms], np.float32)])
    times = rv.run(model, 40_001, threads=1, progress=False).spikes().times.tolist()
    require(times == [time_ms], times)


@pytest.mark.parametrize("is_changed", [pytest.param(False, id="control"), pytest.param(True, marks=fails)])
def test_a_refractory_source_keeps_its_rate_after_a_change(is_changed: bool) -> None:
    """Its state does not say when a neuron became dead. Only an error of more than 2% is refused."""
    model, size = rv.Model(), 2_000_000
    rate = rv.Schedule([0, 15], [50, 48]) if is_changed else rv.Schedule([0, 15, 20], [50, 48, 80])
    source = model.add_poisson_source("source", size, rate, dead_time=10)
    simulation = rv.Simulation(model, threads=1, progress=False)
    simulation.run(20)
    if is_changed:
        source.set(rate=80)
    times = simulation.run(10).spikes().times
    # There are 320,000 spikes in these 2 ms, so chance moves the rate by 0.2%. It is 1% too high.
    rate_hz = np.count_nonzero((times > 24.05) & (times < 26.05)) / size / 0.002
    require(rate_hz == pytest.approx(80, rel=0.005), f"{rate_hz} Hz")


@pytest.mark.parametrize("deviations", [pytest.param(4.5, id="control"), pytest.param(4.85, marks=fails)])
def test_wide_lognormal_weights_have_their_tail(deviations: float) -> None:
    """A synapse has 19 random bits for its weight, so draws end at 4.8 deviations, and the mean is low.

    About 10 of these 16 million weights should lie beyond 4.85.
    """
    weight = {"lognormal": {"mean": 0, "std": 2.9}}
    tree = network([cells("E", 4000)], [synapses("E", "E", 0, rule="all_to_all", weight=weight)])
    furthest = math.log(rv.Model.from_dict(tree).synapses("E").weight.max()) / 2.9
    require(furthest > deviations, f"they end at {furthest} deviations")


@pytest.mark.parametrize("overlap", [pytest.param(20, id="control"), pytest.param(1, marks=fails)])
def test_plan_counts_the_synapses_between_two_sheets_that_meet_at_a_corner(lab: Lab, overlap: float) -> None:
    """The count comes from 24 neurons of either sheet, which are too few to find the corner."""
    lower = sources("S", 4_000_000, 1, positions={"extent": [20, 20]})
    upper = cells("N", 4_000_000, positions={"extent": [20, 20], "center": [20 - overlap] * 2})
    near = fast("S", "N", 0, weight=0.01, rule={"pairwise_bernoulli": 1}, mask={"circular": {"radius": 0.3}})
    # Either sheet has 10,000 neurons to the square unit.
    expected = (10_000 * overlap) ** 2 * math.pi * 0.3**2
    counted = lab.plan(network([lower, upper], [near]))["synapses"]
    require(0.5 < counted / expected < 2, f"{counted} for {expected}")
