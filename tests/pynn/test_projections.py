"""Synapses are those that a script asked for, or they are refused."""

import pickle
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from pyNN import connectors, errors

import ranvier.pynn

sim: Any = ranvier.pynn


@pytest.fixture(autouse=True)
def _fresh(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    sim.setup(threads=1)


def cells(size: int) -> Any:
    return sim.Population(size, sim.IF_cond_exp())


def learning(sources: int = 1, **rule: float) -> Any:
    source = sim.Population(sources, sim.SpikeSourceArray(spike_times=np.arange(5.0, 300, 9)))
    cell = sim.Population(1, sim.IF_curr_exp(i_offset=1.5))
    dependence = sim.AdditiveWeightDependence(w_max=1.0)
    synapse = sim.STDPMechanism(sim.SpikePairRule(**rule), dependence, weight=0.5, delay=1.0)
    return sim.Projection(source, cell, sim.AllToAllConnector(), synapse)


def weights(projection: Any) -> Any:
    return projection.get("weight", "list", with_address=False)


@pytest.mark.parametrize(("a_plus", "a_minus"), [(-0.01, 0.0), (-0.01, 0.01), (0.0, -0.01)])
def test_a_negative_rate_of_learning_is_refused(a_plus: float, a_minus: float) -> None:
    with pytest.raises(NotImplementedError, match="negative A_plus or A_minus"):
        learning(A_plus=a_plus, A_minus=a_minus)


def test_synapses_keep_their_weights_when_their_rates_of_learning_change() -> None:
    projection = learning(sources=3, A_minus=0.0)
    projection.set(A_plus=[0.001, 0.005, 0.005])
    sim.run(100)
    projection.set(A_plus=[0.005, 0.0, 0.0])
    before = weights(projection)
    assert 0.5 < before[0] < before[1] == before[2]
    sim.run(100)
    after = weights(projection)
    assert (after[0] > before[0], after[1:]) == (True, before[1:])
    projection.set(A_plus=[0.0, 0.0, 0.005])
    with pytest.raises(NotImplementedError, match="different values of A_plus"):
        sim.run(100)


def test_a_projection_that_drew_no_synapse_takes_new_weights_between_runs() -> None:
    projection = sim.Projection(cells(2), cells(2), sim.FixedProbabilityConnector(1e-9))
    sim.run(1)
    projection.set(weight=np.ones((2, 2)))
    assert sim.run(1) == 2


@pytest.mark.parametrize("name", ["FixedNumberPre", "FixedNumberPost", "FixedTotalNumber"])
def test_no_mutual_is_refused_where_pynn_would_ignore_it(name: str) -> None:
    both = cells(10)
    sim.Projection(both, both, sim.FixedProbabilityConnector(1, allow_self_connections="NoMutual"))
    with pytest.raises(NotImplementedError, match="NoMutual"):
        sim.Projection(both, both, getattr(sim, f"{name}Connector")(41, allow_self_connections="NoMutual"))


def test_a_connector_may_name_cells_as_that_of_a_connection_set_does() -> None:
    class ByCells(connectors.Connector):  # type: ignore[misc]
        def connect(self, projection: Any) -> None:
            projection._convergent_connect([projection.pre[0]], projection.post[1], weight=0.5, delay=1.0)

    cells(1)
    projection = sim.Projection(cells(2), cells(6), ByCells(), sim.SimpleStochasticSynapse(p=0.25))
    assert projection.get(["weight", "p"], "list") == [(0, 1, 0.5, 0.25)]


@pytest.mark.parametrize("row", ["1 5", "-1 1", "0.5 1"])
def test_a_file_of_connections_that_names_no_cell_is_refused(row: str) -> None:
    Path("connections").write_text(f"0 0 0.1 1.0\n{row} 0.2 1.0\n")
    with pytest.raises(errors.ConnectionError, match="out of range"):
        sim.Projection(cells(3), cells(3), sim.FromFileConnector("connections"))


def test_a_slice_of_a_projection_is_a_list_of_its_synapses() -> None:
    projection = sim.Projection(cells(1), cells(3), sim.AllToAllConnector())
    assert [it.postsynaptic_index for it in projection[1:]] == [1, 2]


def test_a_lognormal_that_is_too_wide_for_a_rule_is_drawn_by_pynn() -> None:
    cells, wide = sim.Population(3, sim.IF_cond_exp()), ("lognormal", (-12, 3.5))
    synapse = sim.StaticSynapse(weight=sim.RandomDistribution(*wide, rng=sim.NumpyRNG(1)))
    projection = sim.Projection(cells, cells, sim.AllToAllConnector(), synapse)
    sim.run(1)
    expected = sim.RandomDistribution(*wide, rng=sim.NumpyRNG(1)).next(9)
    assert sorted(projection.get("weight", "list", with_address=False)) == sorted(expected)


@pytest.mark.parametrize("order", [1, -1])
def test_a_seeded_connector_and_seeded_weights_and_delays_go_together(order: int) -> None:
    rng, population = sim.NumpyRNG(42), cells(10)
    weight, delay = (sim.RandomDistribution("uniform", (1, 3), rng=rng) for _ in range(2))
    kinds = [
        (sim.FixedProbabilityConnector(1.0, rng=rng), sim.StaticSynapse(weight=0.001, delay=1)),
        (sim.AllToAllConnector(), sim.StaticSynapse(weight=weight, delay=delay)),
    ]
    projections = [sim.Projection(population, population, *kind) for kind in kinds[::order]]
    sim.run(1)
    assert [len(it) for it in projections] == [100, 100]


def test_a_projection_can_be_pickled_with_its_space() -> None:
    projection = sim.Projection(cells(2), cells(2), sim.AllToAllConnector(), space=sim.Space(axes="x"))
    assert pickle.dumps(projection)
    space = pickle.loads(pickle.dumps(projection.space))
    assert space.distances(np.zeros(3), np.array([3.0, 4, 0])) == [3]
