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
        lambda it: pq.Quantity(it, "ms"),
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
