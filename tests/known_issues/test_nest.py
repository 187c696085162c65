"""Scripts for NEST that give something else than NEST 3.10."""

import warnings
from collections.abc import Iterator
from importlib import import_module
from typing import Any

import pytest

from .expecting import fails_with, require_no


@pytest.fixture
def nest() -> Iterator[Any]:
    """NEST is imported first, since the front would take its name from other tests."""
    import_module("nest")
    with warnings.catch_warnings(action="ignore"):
        nest = import_module("ranvier.nest")
    nest.ResetKernel()
    nest.setup(threads=1)
    yield nest
    nest.ResetKernel()


@fails_with("weight", 1e-6, control=1.0)
def test_a_power_law_synapse_learns_any_weight(nest: Any, weight: float) -> None:
    """The engine needs a bound, and gets it from the initial weights."""
    cells = nest.Create("iaf_psc_exp", 2, {"I_e": [700.0, 900.0]})
    nest.Connect(cells, cells, syn_spec={"synapse_model": "stdp_pl_synapse_hom", "weight": weight})
    with require_no("the weight of its synapse"):
        nest.Simulate(500.0)


def simulate_one_synapse(nest: Any, **synapse: object) -> None:
    cell = nest.Create("iaf_psc_exp")
    nest.Connect(cell, cell, syn_spec=synapse)
    nest.Simulate(5.0)
    assert nest.GetConnections().weight == synapse["weight"]


@fails_with("most", 1e9, control=1e3)
def test_a_weight_may_begin_far_below_wmax(nest: Any, most: float) -> None:
    """The step of the sums follows from `Wmax`."""
    with require_no("would be distorted"):
        simulate_one_synapse(nest, synapse_model="stdp_triplet_synapse", weight=1e-3, Wmax=most)
