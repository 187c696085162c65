"""Scripts for PyNN that behave otherwise than with its backend for NEST."""

from collections.abc import Iterator
from importlib import import_module
from typing import Any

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
