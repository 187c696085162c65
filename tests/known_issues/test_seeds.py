"""What the seeds of a PyNN script decide."""

from typing import Any

import pytest

import ranvier.pynn

from .expecting import fails, require

sim: Any = ranvier.pynn


@pytest.mark.parametrize("size", [pytest.param(10, id="control"), pytest.param(3000, marks=fails)])
def test_a_seeded_connector_keeps_its_pairs_for_other_weights_in_a_large_network(size: int) -> None:
    def connect(cells: Any, probability: float, seed: int) -> Any:
        weight = sim.RandomDistribution("uniform", (0.1, 0.2), rng=sim.NumpyRNG(seed))
        connector = sim.FixedProbabilityConnector(probability, rng=sim.NumpyRNG(42))
        return sim.Projection(cells, cells, connector, sim.StaticSynapse(weight=weight))

    def pairs(seed: int) -> set[tuple[int, int]]:
        sim.setup()
        connect(sim.Population(size, sim.IF_curr_exp()), 0.9, seed)
        small = connect(sim.Population(50, sim.IF_curr_exp()), 0.1, seed)
        return {row[:2] for row in small.get("weight", "list")}

    require(pairs(1) == pairs(2), "the seed of the weights changed the pairs")
