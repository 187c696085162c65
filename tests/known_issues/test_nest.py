"""Scripts for NEST that give something else than NEST 3.10, on which each of these tests passes."""

import sys
import warnings
from collections.abc import Iterator
from importlib import import_module
from typing import Any

import pytest

from .expecting import fails_with, require


@pytest.fixture
def nest() -> Iterator[Any]:
    with warnings.catch_warnings(action="ignore"):
        nest = import_module("ranvier.nest")
    # The front takes NEST's name, and later tests of this process would compare it with itself.
    for name in [it for it in sys.modules if it.partition(".")[0] == "nest" and sys.modules["nest"] is nest]:
        del sys.modules[name]
    nest.setup(threads=1)
    nest.ResetKernel()
    yield nest
    nest.ResetKernel()


@fails_with("other_seed", 2, control=1)
def test_a_seed_before_simulate_decides_the_noise(nest: Any, other_seed: int) -> None:
    """The later seed becomes a trial, and noise is keyed by the seed of the wiring too."""

    def voltages(seed: int) -> Any:
        nest.ResetKernel()
        nest.rng_seed = seed
        cells = nest.Create("iaf_psc_exp", 100)
        nest.Connect(cells, cells, {"rule": "fixed_indegree", "indegree": 30})
        nest.Connect(nest.Create("poisson_generator", params={"rate": 900.0}), cells)
        nest.rng_seed = 9
        nest.Simulate(20)
        return cells.V_m

    require(voltages(1) == voltages(other_seed), "silent networks have different noise")
