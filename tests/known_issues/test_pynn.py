"""Scripts for PyNN that behave otherwise than with its backend for NEST."""

from collections.abc import Iterator
from importlib import import_module
from typing import Any

import numpy as np
import pytest

import ranvier as rv

from .expecting import fails_with, require
from .lab import QUIET


@pytest.fixture
def sim() -> Iterator[Any]:
    sim = import_module("ranvier.pynn")
    sim.setup(min_delay=0.1, **QUIET)
    yield sim
    sim.setup()


@fails_with("size", 5000, control=100)
def test_equal_connectors_connect_the_same_pairs_of_a_scattered_view(sim: Any, size: int) -> None:
    def pairs_onto(targets: Any) -> Any:
        connector = sim.FixedNumberPostConnector(3, rng=sim.NumpyRNG(1))
        projection = sim.Projection(sources, targets, connector, sim.StaticSynapse(weight=0.1))
        return sorted(projection.get("weight", "list"))

    sources, dense, wide = (sim.Population(it, sim.IF_curr_exp()) for it in (20, size, 4 * size))
    scattered = wide[4 * np.arange(size) + np.arange(size) % 2]
    require(pairs_onto(scattered) == pairs_onto(dense), "the view has other pairs")


@fails_with("is_list", True, control=False)
def test_a_sweep_over_the_seeds_of_a_store_draws_other_synapses(sim: Any, is_list: bool) -> None:
    """PyNN has drawn the list, and the store's model has only its rows."""
    sim.setup(store="store", **QUIET)
    cells, by_distance = sim.Population(40, sim.IF_cond_exp()), "exp(-d / 10)"
    listing = sim.DistanceDependentProbabilityConnector(by_distance)
    connector = listing if is_list else sim.FixedProbabilityConnector(0.5)
    sim.Projection(cells, cells, connector, sim.StaticSynapse(weight=0.1))
    sim.run(1)
    sim.end()
    table = rv.sweep(rv.open("store/segment000"), "scan", 1, seeds=[1, 2], cores=1, progress=False)
    first, second = (rv.open(row["store"]).model.synapses().target.tolist() for row in table)
    require(first != second, "both seeds have the same synapses")


@fails_with("time_ms", 10, control=14)
def test_a_spike_on_its_way_keeps_its_weight(sim: Any, time_ms: float) -> None:
    """The engine takes a weight when its spike arrives."""
    source = sim.Population(1, sim.SpikeSourceArray(spike_times=[8.0]))
    cell = sim.Population(1, sim.IF_curr_exp())
    cell.record("spikes")
    projection = sim.Projection(source, cell, sim.AllToAllConnector(), sim.StaticSynapse(weight=20, delay=5))
    sim.run(time_ms)
    projection.set(weight=0.0)
    sim.run_until(20)
    require(cell.mean_spike_count(), "the spike was lost")
