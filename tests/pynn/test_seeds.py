"""A connector's seed decides its pairs, and each value's generator that value."""

from collections.abc import Callable
from contextlib import nullcontext
from itertools import pairwise
from typing import Any

import numpy as np
import pytest

import ranvier.pynn

sim: Any = ranvier.pynn

CONNECTORS: dict[str, Callable[[int, Any], Any]] = {
    "probability": lambda size, rng: sim.FixedProbabilityConnector(0.6, rng=rng),
    "indegree": lambda size, rng: sim.FixedNumberPreConnector(size * 3 // 5, rng=rng),
    "outdegree": lambda size, rng: sim.FixedNumberPostConnector(size * 3 // 5, rng=rng),
    "total": lambda size, rng: sim.FixedTotalNumberConnector(size * size * 3 // 5, rng=rng),
}
READS: dict[str, Callable[[Any], object]] = {
    "len": len,
    "get": lambda it: it.get("weight", "list"),
    "item": lambda it: it[0].delay,
}


def uniform(seed: int | None, high: float = 0.9) -> Any:
    return sim.RandomDistribution("uniform", (0.1, high), rng=sim.NumpyRNG(seed))


def meters(size: int) -> Any:
    """Neurons that neither leak nor fire, so that a voltage is the sum of all input so far."""
    celltype = sim.IF_curr_delta(tau_m=1e12, v_rest=0, v_thresh=1e9)
    return sim.Population(size, celltype, initial_values={"v": 0})


def connect(kind: str, rng: Any, size: int = 50, *, is_second: bool = False, **values: object) -> Any:
    sim.setup(threads=1)
    if is_second:
        others = meters(size)
        sim.Projection(others, others, CONNECTORS[kind](size, sim.NumpyRNG(7)))
    sources = sim.Population(size, sim.SpikeSourceArray(spike_times=[1.0]))
    return sim.Projection(sources, meters(size), CONNECTORS[kind](size, rng), sim.StaticSynapse(**values))


def aspects(projection: Any) -> list[bytes]:
    """Return its pairs, its weights and its delays."""
    weights, delays = projection.get(["weight", "delay"], "array", multiple_synapses="max")
    return [it.tobytes() for it in (np.isnan(weights), weights, delays)]


def rules_of_the_run() -> list[object]:
    sim.run(0.1)
    return [it["rule"] for it in sim.get_runs()[0].model.to_dict()["projections"]]


@pytest.mark.parametrize("size", [50, 1000])
@pytest.mark.parametrize("kind", CONNECTORS)
def test_each_generator_changes_only_what_it_draws(kind: str, size: int) -> None:
    def made(seed: int = 42, **changed: Any) -> list[bytes]:
        values = {"weight": uniform(1), "delay": uniform(2)} | changed
        return aspects(connect(kind, sim.NumpyRNG(seed), size, **values))

    def kept(other: list[bytes]) -> list[bool]:
        return [a == b for a, b in zip(usual, other, strict=True)]

    usual = made()
    assert kept(made(43)) == [False, False, False]
    assert kept(made(is_second=True)) == [True, True, True]
    for value in 0.5, uniform(42), uniform(None), uniform(3, high=5.0):
        assert kept(made(weight=value)) == [True, False, True]
        assert kept(made(delay=value)) == [True, True, False]


@pytest.mark.parametrize("seed", [None, 42])
@pytest.mark.parametrize("read", READS)
@pytest.mark.parametrize("kind", CONNECTORS)
def test_a_projection_is_the_same_whenever_it_gets_its_values_and_however_it_is_read(
    kind: str, read: str, seed: int | None
) -> None:
    def rng() -> Any:
        return seed and sim.NumpyRNG(seed)

    expected = aspects(connect(kind, rng(), weight=uniform(1), delay=uniform(2)))
    projection = connect(kind, rng(), weight=uniform(5))
    for values in {"delay": uniform(2)}, {"weight": uniform(1)}:
        READS[read](projection)
        projection.set(**values)
    assert aspects(projection) == expected
    assert "list" not in str(rules_of_the_run())


@pytest.mark.parametrize("kind", CONNECTORS)
def test_a_rule_runs_with_the_values_that_it_tells_and_takes_new_weights_between_runs(kind: str) -> None:
    projection = connect(kind, sim.NumpyRNG(42), weight=uniform(1), delay=uniform(2))
    projection.post.record("v")
    expected = np.zeros((101, 50))
    for seed, fired in (1, 1.0), (3, 6.0):
        projection.set(weight=uniform(seed))
        projection.pre.set(spike_times=[fired])
        sim.run(5)
        for _, target, weight, delay in projection.get(["weight", "delay"], "list"):
            expected[round((fired + delay) / 0.1) :, target] += weight
    voltages = projection.post.get_data().segments[0].analogsignals[0].magnitude
    np.testing.assert_allclose(voltages, expected, rtol=1e-6)


@pytest.mark.parametrize("kind", CONNECTORS)
def test_another_seed_for_the_model_of_a_script_draws_its_rules_anew(kind: str) -> None:
    connect(kind, sim.NumpyRNG(42), weight=uniform(1), delay=uniform(2))
    sim.run(1)
    first, second = (sim.get_runs()[0].model.synapses(seed=seed) for seed in (1, 2))
    assert {*zip(first.source, first.target, strict=True)} != {
        *zip(second.source, second.target, strict=True)
    }
    assert len(np.intersect1d(first.weight, second.weight)) < 0.05 * len(first.weight)


def test_equal_connectors_join_the_same_pairs_of_any_cells_and_stay_rules() -> None:
    sim.setup(threads=1)
    layers = [meters(20), meters(20), meters(40)[::2], meters(5) + meters(15), meters(20)]
    connector = sim.FixedProbabilityConnector(0.3, rng=sim.NumpyRNG(3))
    synapses = [sim.StaticSynapse(weight=uniform(it), delay=uniform(it)) for it in (1, 1, 2)]
    synapses.append(sim.SimpleStochasticSynapse(weight=0.5, p=0.5))
    chain = [
        aspects(sim.Projection(*ends, connector, synapse))
        for ends, synapse in zip(pairwise(layers), synapses, strict=True)
    ]
    assert [len({it[at] for it in chain}) for at in range(3)] == [1, 3, 3]
    assert rules_of_the_run() == [{"pairwise_bernoulli": 0.3}] * 4


@pytest.mark.parametrize("rng", [lambda: None, sim.NativeRNG, lambda: sim.NativeRNG(seed=3)])
def test_the_simulators_own_generator_repeats_a_script_and_no_projection(rng: Callable[[], Any]) -> None:
    def script() -> list[list[bytes]]:
        sim.setup(threads=1)
        cells, connector = meters(20), sim.FixedProbabilityConnector(0.3, rng=rng())
        return [aspects(sim.Projection(cells, cells, connector)) for _ in range(2)]

    first, second = script()
    assert first != second
    assert script() == [first, second]


def test_the_synapses_of_equal_connectors_fail_independently() -> None:
    sim.setup(threads=1)
    source, cells = sim.Population(1, sim.SpikeSourceArray(spike_times=[1.0])), meters(400)
    cells.record("v")
    connector = sim.FixedProbabilityConnector(1.0, rng=sim.NumpyRNG(3))
    for _ in range(2):
        sim.Projection(source, cells, connector, sim.SimpleStochasticSynapse(weight=1.0, p=0.5))
    sim.run(5)
    arrived = cells.get_data().segments[0].analogsignals[0].magnitude[-1].round().astype(int)
    assert np.bincount(arrived) == pytest.approx([100, 200, 100], abs=40)


def test_a_drawn_parameter_of_synapses_follows_only_its_own_generator() -> None:
    def response(u_seed: int, tau_seed: int, cells_before: int = 1) -> list[float]:
        sim.setup(threads=1)
        meters(cells_before)
        source, cells = sim.Population(1, sim.SpikeSourceArray(spike_times=[1.0])), meters(30)
        cells.record("v")
        synapse = sim.TsodyksMarkramSynapse(weight=1.0, U=uniform(u_seed), tau_rec=uniform(tau_seed))
        sim.Projection(source, cells, sim.AllToAllConnector(), synapse)
        sim.run(5)
        return list(cells.get_data().segments[0].analogsignals[0].magnitude[-1])

    # The first spike releases the share U of the resources, however fast they recover.
    assert response(1, 1) == response(1, 2) == response(1, 1, cells_before=9) != response(2, 1)


@pytest.mark.parametrize("family", [("uniform", (0.1, 0.9)), ("normal_clipped", (0.5, 0.3, 0.1, 0.9))])
def test_a_list_gets_the_same_values_from_set_as_from_its_synapse_type(family: Any) -> None:
    sim.setup()
    cells, weight = meters(30), sim.RandomDistribution(*family, rng=sim.NumpyRNG(2))
    connector = sim.DistanceDependentProbabilityConnector("exp(-d / 5)", rng=sim.NumpyRNG(1))
    given, later = (
        sim.Projection(cells, cells, connector, sim.StaticSynapse(weight=it)) for it in (weight, 1)
    )
    later.set(weight=weight)
    assert aspects(later) == aspects(given)


@pytest.mark.parametrize("rng", [sim.NativeRNG, lambda: sim.NativeRNG(3), lambda: sim.random.NativeRNG(3)])
def test_the_simulators_own_generator_repeats_no_list_and_no_value_of_cells(rng: Callable[[], Any]) -> None:
    def script() -> list[bytes]:
        sim.setup()
        drawn, found = sim.RandomDistribution("uniform", (0.1, 0.9), rng=rng()), []
        structure = sim.space.RandomStructure(sim.space.Sphere(9.0), rng=rng())
        for _ in range(2):
            celltype = sim.IF_curr_exp(i_offset=drawn, cm=drawn)
            cells = sim.Population(20, celltype, structure=structure, initial_values={"v": drawn})
            cells.set(tau_refrac=drawn)
            found += [*cells.get(["i_offset", "cm", "tau_refrac"]), cells.initial_values["v"].evaluate()]
            found.append(cells.positions)
            line, by_distance = meters(20), sim.DistanceDependentProbabilityConnector
            for connector, weight in [
                (by_distance("exp(-d / 5)", rng=rng()), 1),
                (by_distance("exp(-d / 5)"), 1),
                (sim.FixedNumberPreConnector(30), 1),
                (by_distance("d < 5"), drawn),
                (sim.FromListConnector([(0, 1), (2, 3)]), drawn),
            ]:
                synapse = sim.StaticSynapse(weight=weight)
                projection = sim.Projection(line, line, connector, synapse, receptor_type="excitatory")
                found.append(projection.get("weight", "array"))
        return [it.tobytes() for it in found]

    first = script()
    assert len(set(first)) == len(first)
    assert script() == first


@pytest.mark.parametrize("connector", [sim.AllToAllConnector(), sim.ArrayConnector(np.ones((50, 50), bool))])
def test_the_simulators_own_generator_draws_weights_and_delays_independently(connector: Any) -> None:
    sim.setup()
    cells, drawn = meters(50), sim.RandomDistribution("uniform", (1, 9), rng=sim.NativeRNG(1))
    projection = sim.Projection(cells, cells, connector, sim.StaticSynapse(weight=drawn, delay=drawn))
    values = projection.get(["weight", "delay"], "list", with_address=False)
    assert abs(np.corrcoef(values, rowvar=False)[0, 1]) < 0.1


def test_weights_that_are_set_as_they_are_leave_a_rule_a_rule() -> None:
    projection = connect("probability", sim.NumpyRNG(1), weight=uniform(1), delay=uniform(2))
    projection.set(**{it: projection.get(it, "array") for it in ("weight", "delay")})
    projection[3].weight = projection[3].weight
    assert rules_of_the_run() == [{"pairwise_bernoulli": 0.6}]


def test_only_the_delay_that_a_rule_has_can_be_set_after_a_run() -> None:
    projection = connect("probability", sim.NumpyRNG(1), delay=0.3)
    sim.run(1)
    projection.set(delay=0.3)
    with pytest.raises(NotImplementedError, match="a change of delays"):
        projection.set(delay=0.4)


@pytest.mark.parametrize("view_is_first", [False, True])
def test_equal_connectors_connect_the_same_pairs_of_a_scattered_view(view_is_first: bool) -> None:
    def synapses_onto(targets: Any) -> Any:
        connector = sim.FixedNumberPostConnector(3, rng=sim.NumpyRNG(1))
        weight = sim.RandomDistribution("uniform", (1, 2), rng=sim.NumpyRNG(2))
        synapse = sim.StaticSynapse(weight=weight, delay=np.tile(1 + np.arange(5000) % 3, (20, 1)))
        return sim.Projection(sources, targets, connector, synapse).get(["weight", "delay"], "list")

    sim.setup(threads=1)
    sources, dense, wide = (sim.Population(it, sim.IF_curr_exp()) for it in (20, 5000, 20_000))
    chosen = 4 * np.arange(5000) + np.arange(5000) % 2
    first, second = map(synapses_onto, [wide[chosen], dense] if view_is_first else [dense, wide[chosen]])
    assert first == second
    sim.run(0.1)
    targets = np.sort([it[1] for it in first])
    assert sorted(sim.get_runs()[0].model.synapses().target) == [*(20 + targets), *(5020 + chosen[targets])]


@pytest.mark.parametrize(
    "kind",
    [
        "rule",
        "read rule",
        "own list",
        "list",
        "listed rule",
        "clone",
        "background",
        "cells",
        "noise",
        "summed",
        "counted",
        "own cells",
        "spikes",
    ],
)
def test_the_model_of_a_store_refuses_a_seed_that_would_repeat_its_draws(kind: str) -> None:
    sim.setup(threads=1)
    native = sim.RandomDistribution("uniform", (0, 1), rng=sim.NativeRNG())
    cells = sim.Population(9, sim.IF_curr_exp(i_offset=native if kind == "cells" else 0))
    rule = sim.Projection(cells, cells, sim.FixedProbabilityConnector(0.5))
    match kind:
        case "read rule":
            rule.get("weight", "list")
        case "own list" | "list":
            generator = sim.NumpyRNG(1) if kind == "own list" else None
            sim.Projection(cells, cells, sim.DistanceDependentProbabilityConnector("d / 9", rng=generator))
        case "listed rule":
            rule[0].weight = 1
        case "summed":
            cells.set(i_offset=np.nansum(rule.get("delay", "array"), axis=0))
        case "counted":
            rule.set(weight=1 / len(rule))
        case "own cells":
            cells.set(i_offset=uniform(1))
        case "spikes":
            cells.record("spikes")
            sim.run(1)
            cells.set(i_offset=1 + cells.mean_spike_count())
        case "clone":
            sim.Projection(cells, cells, sim.CloneConnector(rule))
        case "background":
            sources = sim.Population(9, sim.SpikeSourcePoisson())
            sim.Projection(sources, cells, sim.OneToOneConnector(), sim.StaticSynapse(weight=native))
        case "noise":
            cells.inject(noise := sim.NoisyCurrentSource())
            noise.record()
    sim.run(1)
    is_taken = kind in ("rule", "read rule")
    with nullcontext() if is_taken else pytest.raises(ranvier.RanvierError, match="seed 2 would repeat"):
        assert ranvier.run(sim.get_runs()[0].model, 1, seed=2, threads=1, progress=False).seed == 2
