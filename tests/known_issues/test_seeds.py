"""What the seeds of a PyNN script decide."""

from itertools import pairwise
from typing import Any

import numpy as np
import pytest

import ranvier.pynn

from .expecting import fails, require

sim: Any = ranvier.pynn

SIZES = [pytest.param(50, id="control"), pytest.param(760, marks=fails)]


def connect(size: int, weight: object) -> Any:
    sim.setup()
    cells = sim.Population(size, sim.IF_curr_exp())
    connector = sim.FixedProbabilityConnector(0.9, rng=sim.NumpyRNG(42))
    return sim.Projection(cells, cells, connector, sim.StaticSynapse(weight=weight))


def uniform(seed: int) -> Any:
    return sim.RandomDistribution("uniform", (0.1, 0.2), rng=sim.NumpyRNG(seed))


def weights_set_after(look: Any, size: int) -> Any:
    projection = connect(size, 0.1)
    look(projection)
    projection.set(weight=uniform(1))
    return np.nan_to_num(projection.get("weight", "array"))


@pytest.mark.parametrize("size", SIZES)
def test_a_seeded_connector_keeps_its_pairs_for_other_weights_in_a_large_network(size: int) -> None:
    first, second = (np.isnan(connect(size, uniform(seed)).get("weight", "array")) for seed in (1, 2))
    require(np.array_equal(first, second), "the seed of the weights changed the pairs")


@pytest.mark.parametrize("size", SIZES)
def test_counting_before_drawn_weights_are_set_changes_no_synapse(size: int) -> None:
    counted, plain = weights_set_after(len, size), weights_set_after(lambda _: None, size)
    require(np.array_equal(counted, plain), "len changed the synapses")


@fails
def test_getting_the_weights_before_drawn_ones_are_set_changes_none() -> None:
    seen = weights_set_after(lambda it: it.get("weight", "list"), 50)
    require(np.array_equal(seen, weights_set_after(lambda _: None, 50)), "get changed the weights")


@pytest.mark.parametrize("is_drawn", [pytest.param(False, id="control"), pytest.param(True, marks=fails)])
def test_another_seed_gives_the_model_of_a_script_another_network(is_drawn: bool) -> None:
    connect(50, uniform(1) if is_drawn else 0.1)
    sim.run(1)
    first, second = (sim.get_runs()[0].model.synapses(seed=seed).source for seed in (1, 2))
    require(not np.array_equal(first, second), "a sweep over seeds would repeat one network")


@fails
def test_equal_connectors_become_lists_only_while_there_is_room() -> None:
    sim.setup()
    layers = [sim.Population(700, sim.IF_curr_exp()) for _ in range(14)]
    connector = sim.FixedProbabilityConnector(0.9, rng=sim.NumpyRNG(42))
    synapse = sim.StaticSynapse(weight=uniform(1))
    chain = [sim.Projection(*pair, connector, synapse) for pair in pairwise(layers)]
    listed = sum(len(it) for it in chain if it.rule is None or it.is_drawn_apart)
    require(listed <= 5_000_000, f"{listed} synapses are listed")
