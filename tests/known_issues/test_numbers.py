"""Results and estimates that are wrong without a word."""

import math

import numpy as np
import pytest

import ranvier as rv

from .expecting import fails, require
from .lab import Lab, ranvier
from .models import cells, fast, network, sources, synapses


@pytest.mark.parametrize(
    "is_from_python", [pytest.param(True, id="control"), pytest.param(False, marks=fails)]
)
def test_a_store_as_the_model_does_not_repeat_an_assignment_of_its_last_stage(
    lab: Lab, is_from_python: bool
) -> None:
    """`Run.model` leaves out what was assigned between stages, but the command takes it from the log."""
    model = rv.Model()
    cell = model.add_population("cell", 1, "iaf_psc_delta")
    simulation = rv.Simulation(model, lab.store, threads=1, progress=False)
    simulation.run(5)
    cell.set(V_m=-40)
    assert simulation.run(5).spikes().times.tolist() == [5.1]
    if is_from_python:
        rv.run(rv.open(lab.store).model, "again", 10, threads=1, progress=False)
    else:
        ranvier("run", lab.store, "--out", "again", "--duration", 10, "--threads", 1)
    times = rv.open("again").spikes().times.tolist()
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
