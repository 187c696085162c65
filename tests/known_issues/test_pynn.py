"""Scripts for PyNN that behave otherwise than with its backend for NEST."""

from collections.abc import Iterator
from importlib import import_module
from typing import Any

import numpy as np
import pytest

from .expecting import fails_with, require, require_no, require_success
from .lab import QUIET, execute, python


@pytest.fixture
def sim() -> Iterator[Any]:
    sim = import_module("ranvier.pynn")
    sim.setup(min_delay=0.1, **QUIET)
    yield sim
    sim.setup()


@fails_with("duration_ms", 30, control=35)
def test_learnt_weights_show_all_spikes_that_were_fired(sim: Any, duration_ms: float) -> None:
    """`STDPMechanism.native_keys` gives no `latency`, so a spike shows a delay late."""
    source = sim.Population(1, sim.SpikeSourceArray(spike_times=[2.0, 26.0]))
    cell = sim.Population(1, sim.IF_curr_exp(i_offset=2.0))
    timing, dependence = sim.SpikePairRule(A_plus=0.05, A_minus=0.02), sim.AdditiveWeightDependence(0, 4)
    synapse = sim.STDPMechanism(timing, dependence, weight=1.0, delay=5.0)
    projection = sim.Projection(source, cell, sim.AllToAllConnector(), synapse)
    sim.run(duration_ms)
    weight = projection.get("weight", "array").item()
    require(weight == pytest.approx(1.083, abs=0.001), weight)


@fails_with("is_list", True, control=False)
def test_connectors_without_a_generator_differ_between_projections(sim: Any, is_list: bool) -> None:
    """Each list that PyNN draws begins at the same state of its generator."""

    def pairs_onto(targets: Any) -> Any:
        by_distance = sim.DistanceDependentProbabilityConnector("exp(-d / 10)")
        connector = by_distance if is_list else sim.FixedProbabilityConnector(0.5)
        return sim.Projection(cells, targets, connector, sim.StaticSynapse(weight=0.1)).get("weight", "array")

    cells, others = (sim.Population(40, sim.IF_cond_exp()) for _ in range(2))
    are_equal = np.array_equal(pairs_onto(cells), pairs_onto(others), equal_nan=True)
    require(not are_equal, "both projections have the same pairs")


@fails_with("size", 5000, control=100)
def test_equal_connectors_connect_the_same_pairs_of_a_scattered_view(sim: Any, size: int) -> None:
    def pairs_onto(targets: Any) -> Any:
        connector = sim.FixedNumberPostConnector(3, rng=sim.NumpyRNG(1))
        projection = sim.Projection(sources, targets, connector, sim.StaticSynapse(weight=0.1))
        return sorted(projection.get("weight", "list"))

    sources, dense, wide = (sim.Population(it, sim.IF_curr_exp()) for it in (20, size, 4 * size))
    scattered = wide[4 * np.arange(size) + np.arange(size) % 2]
    require(pairs_onto(scattered) == pairs_onto(dense), "the view has other pairs")


@fails_with("later_rate", 600, control=500)
def test_background_does_not_depend_on_an_unconnected_cell(sim: Any, later_rate: float) -> None:
    """Any later edit drops the old spans of a `RateHistory`, which moves the entries that key the noise."""

    def spikes(sets_other_cells: bool) -> Any:
        sim.setup(min_delay=0.1, rng_seed=1, **QUIET)
        cells, unconnected = (sim.Population(3, sim.IF_curr_exp()) for _ in range(2))
        sources = sim.Population(3, sim.SpikeSourcePoisson(rate=500))
        sim.Projection(sources, cells, sim.OneToOneConnector(), sim.StaticSynapse(weight=0.5, delay=2.0))
        cells.record("spikes")
        sim.run(10)
        sources.set(rate=later_rate)
        sim.run(10)
        if sets_other_cells:
            unconnected.set(i_offset=0.1)
        sim.run(80)
        return cells.get_data().segments[0].spiketrains[0].magnitude.tolist()

    undisturbed = spikes(False)
    assert undisturbed
    require(spikes(True) == undisturbed, "the cell fires other spikes")


@fails_with("is_recorded", False, control=True)
def test_the_weight_of_a_background_that_has_stopped_can_be_set(sim: Any, is_recorded: bool) -> None:
    """Unrecorded sources become a drive, and a changed drive that is over counts as new input in the past."""
    cells = sim.Population(5, sim.IF_curr_exp())
    kick = sim.Population(5, sim.SpikeSourcePoisson(rate=100, duration=50))
    projection = sim.Projection(kick, cells, sim.OneToOneConnector(), sim.StaticSynapse(weight=0.1, delay=1))
    if is_recorded:
        kick.record("spikes")
    sim.run(100)
    with require_no("which is past"):
        projection.set(weight=0.0)
        sim.run(100)


@fails_with("tries_first", True, control=False)
def test_a_script_runs_in_a_pool_after_a_finished_simulation(tries_first: bool) -> None:
    """`end` leaves the simulation open, and a forked process may not close it."""
    script = f"""
        import multiprocessing, ranvier.pynn as sim
        def trial(_):
            sim.setup(threads=1, progress=False)
            sim.Population(2, sim.IF_curr_exp())
            sim.run(10)
            sim.end()
        if {tries_first}:
            trial(0)
        with multiprocessing.get_context("fork").Pool(1) as pool:
            pool.map(trial, [0])
    """
    require_success(execute(*python(script)), "belongs to the process that made it")


@fails_with("runs_ms", [100, 100], control=[200])
def test_a_run_is_finished_after_end(sim: Any, runs_ms: list[float]) -> None:
    sim.setup(store="store", **QUIET)
    sim.Population(2, sim.IF_curr_exp())
    for ms in runs_ms:
        sim.run(ms)
    sim.end()
    with require_no("the run is live"):
        assert sim.get_runs()[0].save("kept").finished
