"""Which random numbers are new in a repetition, and which stay."""

from typing import Any

import numpy as np
import pytest
import quantities as pq

import ranvier.pynn

sim: Any = ranvier.pynn


@pytest.fixture(autouse=True)
def _fresh() -> None:
    sim.setup(threads=1)


def meters(size: int) -> Any:
    """Neurons that neither leak nor fire, so that a voltage is the sum of all input so far."""
    celltype = sim.IF_curr_delta(tau_m=1e12, v_rest=0, v_thresh=1e9)
    cells = sim.Population(size, celltype, initial_values={"v": 0})
    cells.record("v")
    return cells


def voltages(cells: Any) -> Any:
    return cells.get_data().segments[-1].analogsignals[0].magnitude


def uniform(rng: Any) -> Any:
    return sim.RandomDistribution("uniform", (0.1, 0.9), rng=rng)


def trains(segments: int, **options: object) -> list[tuple[float, ...]]:
    sim.setup(threads=1, **options)
    source = sim.Population(1, sim.SpikeSourcePoisson(rate=200.0))
    source.record("spikes")
    for _ in range(segments):
        sim.run(50)
        sim.reset()
    return [tuple(it.spiketrains[0].magnitude) for it in source.get_data().segments]


def test_the_weights_of_a_rule_follow_the_state_of_their_generator() -> None:
    def weights(rng: Any) -> Any:
        sim.setup()
        cells = sim.Population(4, sim.IF_cond_exp())
        synapse = sim.StaticSynapse(weight=uniform(rng))
        return sim.Projection(cells, cells, sim.AllToAllConnector(), synapse).get("weight", "list")

    shared = sim.NumpyRNG(1)
    assert weights(shared) == weights(shared) == weights(sim.NumpyRNG(1))
    shared.next()
    assert weights(shared) != weights(sim.NumpyRNG(1))
    assert weights(None) != weights(None)
    assert weights(sim.NativeRNG()) == weights(sim.NativeRNG())


def test_a_new_generator_draws_a_parameter_of_synapses_anew_and_leaves_all_else() -> None:
    source, cells = sim.Population(1, sim.SpikeSourceArray(spike_times=[1.0])), meters(30)
    connector = sim.FixedProbabilityConnector(0.5)
    projection = sim.Projection(source, cells, connector, sim.TsodyksMarkramSynapse(weight=1.0))

    def response(**seeds: int) -> Any:
        projection.set(**{name: uniform(sim.NumpyRNG(it)) for name, it in seeds.items()})
        sim.run(5)
        found = voltages(cells)[-1]
        sim.reset()
        return found

    first, second = response(U=1), response(U=2)
    assert not np.allclose(first, second)
    np.testing.assert_equal(first > 0, second > 0)
    np.testing.assert_equal(response(U=2), second)
    sim.run(1)
    with pytest.raises(NotImplementedError, match="drawing U anew after run"):
        projection.set(U=uniform(sim.NumpyRNG(3)))


def test_no_two_segments_of_two_trials_have_the_same_noise() -> None:
    assert len({*trains(2), *trains(2, trial=1)}) == 4


def test_each_of_nests_names_for_the_seed_counts() -> None:
    spellings: list[dict[str, object]] = [{"rng_seeds_seed": 7}, {"rng_seeds": [7, 8]}, {"grng_seed": 7}]
    [found] = {trains(1, **it)[0] for it in spellings}
    assert [found] == trains(1, rng_seed=7) != trains(1)


@pytest.mark.parametrize("is_recorded", [False, True])
def test_a_noisy_current_that_is_started_again_gives_new_noise(is_recorded: bool) -> None:
    cell, noise = meters(1), sim.NoisyCurrentSource(mean=0.0, stdev=1.0, dt=1.0)
    noise.inject_into(cell)
    if is_recorded:
        noise.record()
    for start in 1.0, 11.0:
        noise.set_parameters(start=start, stop=start + 8)
        sim.run(10)
    assert len(np.unique(np.diff(voltages(cell)[::10, 0]).round(6))) == 2 * 8 + 1


@pytest.mark.parametrize(
    ("changed", "is_rule"),
    [
        ({}, True),
        ({"weight": 0.5}, True),
        ({"weight": uniform(sim.NumpyRNG(2))}, False),
        ({"delay": 3.0}, False),
        ({"weight": "1 + d"}, False),
    ],
)
def test_projections_that_share_a_connector_have_the_same_pairs_and_stay_rules_if_they_can(
    changed: dict[str, object], is_rule: bool
) -> None:
    connector = sim.FixedProbabilityConnector(0.3, rng=sim.NumpyRNG(3))
    values = {"weight": uniform(sim.NumpyRNG(1)), "delay": uniform(sim.NumpyRNG(1))}
    first, second = (
        sim.Projection(meters(20), meters(30), connector, sim.StaticSynapse(**it))
        for it in (values, values | changed)
    )
    assert bool(second.rule) == is_rule
    first.set(weight=uniform(sim.NumpyRNG(9)))
    sim.run(1)
    np.testing.assert_equal(np.isnan(first.get("weight", "array")), np.isnan(second.get("weight", "array")))


SEEDED = {
    "probability": lambda rng: sim.FixedProbabilityConnector(0.1, rng=rng),
    "indegree": lambda rng: sim.FixedNumberPreConnector(5, rng=rng),
    "outdegree": lambda rng: sim.FixedNumberPostConnector(5, rng=rng),
    "total": lambda rng: sim.FixedTotalNumberConnector(250, rng=rng),
}


def seeded(kind: str, seed: int = 42, *, is_second: bool = False, **values: object) -> Any:
    sim.setup(threads=1)
    sources, cells = sim.Population(50, sim.SpikeSourceArray(spike_times=[1.0])), meters(50)
    if is_second:
        sim.Projection(cells, cells, sim.OneToOneConnector())
    return sim.Projection(sources, cells, SEEDED[kind](sim.NumpyRNG(seed)), sim.StaticSynapse(**values))


def pairs(projection: Any) -> list[tuple[int, int]]:
    return sorted(row[:2] for row in projection.get("weight", "list"))


@pytest.mark.parametrize("kind", SEEDED)
def test_only_its_own_seed_decides_which_pairs_a_connector_joins(kind: str) -> None:
    expected = pairs(seeded(kind))
    assert pairs(seeded(kind, 43)) != expected
    assert pairs(seeded(kind, is_second=True)) == expected
    for value in 0.5, uniform(sim.NumpyRNG(1)), uniform(sim.NumpyRNG(42)), uniform(None):
        assert pairs(seeded(kind, weight=value)) == expected
        assert pairs(seeded(kind, delay=value)) == expected


def test_counting_the_synapses_of_a_seeded_connector_changes_none() -> None:
    def synapses(seed: int, *, is_counted: bool = False) -> Any:
        projection = seeded("probability")
        assert not is_counted or len(projection)
        projection.set(weight=uniform(sim.NumpyRNG(seed)))
        return projection.get("weight", "list")

    assert synapses(1, is_counted=True) == synapses(1) != synapses(2)


def test_a_seeded_connector_runs_with_the_drawn_weights_that_it_tells() -> None:
    projection = seeded("probability", weight=uniform(sim.NumpyRNG(1)), delay=uniform(sim.NumpyRNG(2)))
    sim.run(5)
    weights = np.nan_to_num(projection.get("weight", "array"))
    assert weights[weights > 0].mean() == pytest.approx(0.5, abs=0.06)
    projection.set(weight=2.0)
    projection.pre.set(spike_times=[6.0])
    sim.run(5)
    expected = (weights + 2 * (weights > 0)).sum(axis=0)
    np.testing.assert_allclose(voltages(projection.post)[-1], expected, rtol=1e-3)


def test_a_large_network_of_seeded_connectors_with_drawn_weights_stays_rules() -> None:
    connector = sim.FixedProbabilityConnector(0.1, rng=sim.NumpyRNG(3))
    synapse = sim.StaticSynapse(weight=uniform(sim.NumpyRNG(1)))
    cells = sim.Population(5000, sim.IF_curr_exp())
    projections = [sim.Projection(cells, cells, connector, synapse) for _ in range(3)]
    assert [it.native([])[0].entry["rule"] for it in projections] == [{"pairwise_bernoulli": 0.1}] * 3


READS = {"len": len, "get": lambda it: it.get("weight", "list"), "item": lambda it: it[0]}


@pytest.mark.parametrize("read", READS)
@pytest.mark.parametrize("seeds", [(40, 41, 42, 43), (40, 41, 40, 41)], ids=["unrelated", "equal"])
def test_a_look_at_each_new_projection_changes_no_network_beyond_the_room_for_lists(
    read: str, seeds: tuple[int, ...], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("ranvier.pynn.pairs._MOST_LISTED_SYNAPSES", 300)

    def network(look: Any) -> Any:
        sim.setup(threads=1)
        sources, cells = sim.Population(50, sim.SpikeSourceArray(spike_times=[1.0])), meters(50)
        synapse, projections = sim.StaticSynapse(weight=uniform(sim.NumpyRNG(1))), []
        for seed in seeds:
            projections.append(
                sim.Projection(sources, cells, SEEDED["probability"](sim.NumpyRNG(seed)), synapse)
            )
            look(projections[-1])
        sim.run(5)
        return voltages(cells)[-1].tolist(), [it.get("weight", "list") for it in projections]

    assert network(READS[read]) == network(lambda _: None)


def test_counting_the_first_of_many_large_equal_connectors_makes_no_lists() -> None:
    connector = sim.FixedProbabilityConnector(0.1, rng=sim.NumpyRNG(3))
    synapse = sim.StaticSynapse(weight=uniform(sim.NumpyRNG(1)))
    cells = sim.Population(3000, sim.IF_curr_exp())
    assert len(sim.Projection(cells, cells, connector, synapse))
    others = [sim.Projection(cells, cells, connector, synapse) for _ in range(6)]
    assert all(it.native([])[0].entry["rule"] == {"pairwise_bernoulli": 0.1} for it in others)


def test_equal_connectors_take_up_room_for_lists_and_keep_their_pairs(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("ranvier.pynn.pairs._MOST_LISTED_SYNAPSES", 600)
    cells, synapse = meters(50), sim.StaticSynapse(weight=uniform(sim.NumpyRNG(1)))
    *equal, last = (
        sim.Projection(cells, cells, SEEDED["probability"](sim.NumpyRNG(seed)), synapse)
        for seed in (3, 3, 3, 4)
    )
    assert pairs(equal[0]) == pairs(equal[1]) == pairs(equal[2])
    assert last.native([])[0].entry["rule"] == {"pairwise_bernoulli": 0.1}


def test_a_small_seeded_connector_keeps_its_pairs_beside_a_large_one() -> None:
    def small_pairs(seed: int) -> list[tuple[int, int]]:
        sim.setup()
        synapse = sim.StaticSynapse(weight=uniform(sim.NumpyRNG(seed)))
        for size, probability in (3000, 0.9), (50, 0.1):
            cells = sim.Population(size, sim.IF_curr_exp())
            connector = sim.FixedProbabilityConnector(probability, rng=sim.NumpyRNG(42))
            last = sim.Projection(cells, cells, connector, synapse)
        return pairs(last)

    assert small_pairs(1) == small_pairs(2)


@pytest.mark.parametrize("kind", SEEDED)
def test_getting_the_weights_before_they_are_drawn_keeps_the_pairs_beyond_the_room_for_lists(
    kind: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("ranvier.pynn.pairs._MOST_LISTED_SYNAPSES", 0)
    expected = pairs(seeded(kind))
    for seed in 1, 2:
        projection = seeded(kind)
        projection.get("weight", "list")
        projection.set(weight=uniform(sim.NumpyRNG(seed)))
        assert pairs(projection) == expected


def test_refractory_sources_keep_a_rate_that_is_set_several_times_in_a_dead_time() -> None:
    sources = sim.Population(20_000, sim.SpikeSourcePoissonRefractory(tau_refrac=10))
    sources.record("spikes")
    for rate, duration in (90, 12), (0, 2), (30, 1), (90, 15):
        sources.set(rate=rate)
        sim.run(duration)
    times = sim.get_runs()[-1].spikes().times
    counts, _ = np.histogram(times, np.arange(15.05, 30.1, 3))
    assert counts == pytest.approx(20_000 * 0.09 * 3, rel=0.05)


def test_the_default_delay_is_the_reported_minimum_also_after_drawn_delays() -> None:
    cells = sim.Population(30, sim.IF_curr_exp())
    drawn = sim.StaticSynapse(delay=sim.RandomDistribution("uniform", (1.0, 3.0)))
    shortest = sim.Projection(cells, cells, sim.AllToAllConnector(), drawn).get("delay", "array").min()
    default = sim.Projection(cells, cells, sim.OneToOneConnector()).get("delay", "list")[0][2]
    assert default == sim.get_min_delay() == shortest


@pytest.mark.parametrize(
    "spell",
    [
        np.asarray,
        list,
        lambda it: sim.Sequence(list(it)),
        lambda it: it * pq.ms,
        lambda it: lambda _: sim.Sequence(it),
    ],
)
def test_times_that_were_computed_in_single_precision_fall_on_their_steps(spell: Any) -> None:
    sim.setup(timestep=0.025, threads=1)
    steps = np.arange(41_001, 41_400)
    source = sim.Population(
        1, sim.SpikeSourceArray(spike_times=spell(steps.astype(np.float32) * np.float32(0.025)))
    )
    source.record("spikes")
    sim.run(1040)
    assert np.array_equal(np.round(source.get_data().segments[0].spiketrains[0].magnitude / 0.025), steps)
