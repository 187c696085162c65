"""What PyNN's own scenarios do not look at."""

import pickle
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import neo
import numpy as np
import pytest
import quantities as pq
from pyNN import connectors, errors, space
from pyNN.core import IndexBasedExpression
from pyNN.parameters import LazyArray, Sequence

import ranvier.pynn
from ranvier import ModelError

sim: Any = ranvier.pynn


@pytest.fixture(autouse=True)
def _fresh(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    monkeypatch.chdir(tmp_path)
    sim.setup(threads=1)
    yield
    sim.end()


def meters(size: int) -> Any:
    """Neurons that neither leak nor fire, so that a voltage is the sum of all input so far."""
    cells = sim.Population(
        size, sim.IF_curr_delta(tau_m=1e12, v_rest=0, v_thresh=1e9), initial_values={"v": 0}
    )
    cells.record("v")
    return cells


def signal(cells: Any, segment: int = -1) -> Any:
    return cells.get_data().segments[segment].analogsignals[0].magnitude


def drawn(name: str, *parameters: float, seed: int = 1) -> Any:
    return sim.RandomDistribution(name, parameters, rng=sim.NumpyRNG(seed))


@pytest.mark.parametrize(
    ("connector", "weight", "is_rule"),
    [
        (sim.FixedProbabilityConnector(0.3), drawn("normal_clipped", 1, 1, 0, 2), True),
        (sim.FixedNumberPreConnector(4), drawn("gamma", 2, 1), True),
        (sim.FixedNumberPostConnector(9, with_replacement=True), drawn("lognormal", 0, 1), True),
        (sim.FixedTotalNumberConnector(100), drawn("exponential", 2), True),
        (sim.AllToAllConnector(), "1 + d", False),
        (sim.OneToOneConnector(), 2.0, False),
        (sim.DistanceDependentProbabilityConnector("d < 3"), drawn("uniform_int", 1, 9), False),
    ],
)
def test_the_synapses_that_a_script_sees_are_those_that_are_simulated(
    connector: Any, weight: Any, is_rule: bool
) -> None:
    """Each source fires at its own time. The targets are views in another order than their populations."""
    first, second = meters(10), meters(7)
    sources = sim.Population(20, sim.SpikeSourceArray(spike_times=[[1.0 + 2 * at] for at in range(20)]))
    synapse = sim.StaticSynapse(weight=weight, delay=drawn("uniform", 0.1, 1))
    projection = sim.Projection(sources[2:], second[[1, 2, 6]] + first[::2], connector, synapse)
    sim.run(42)
    seen = np.hstack([signal(second)[:, [1, 2, 6]], signal(first)[:, ::2]])
    expected = np.zeros_like(seen)
    for source, target, size, delay in projection.get(["weight", "delay"], "list"):
        expected[round(10 * (5 + 2 * source + delay)) :, target] += size
    assert expected.any()
    np.testing.assert_allclose(seen, expected, atol=1e-6)
    [native] = sim.get_runs()[0].model.to_dict()["projections"]
    assert ("list" not in native["rule"]) == is_rule


@pytest.mark.parametrize(
    "weight",
    [
        drawn("uniform", 1, 2),
        drawn("normal_clipped", 1, 1, 0.5, 2),
        drawn("normal_clipped_to_boundary", 1, 1, 0.5, 2),
        drawn("lognormal", 0.3, 0.2),
        drawn("exponential", 2),
        drawn("gamma", 3, 0.5),
    ],
)
def test_a_rule_draws_inhibitory_conductances_as_pynn_does(weight: Any) -> None:
    cells = sim.Population(200, sim.IF_cond_exp())
    projection = sim.Projection(
        cells, cells, sim.AllToAllConnector(), sim.StaticSynapse(weight=weight), receptor_type="inhibitory"
    )
    ours, theirs = projection.get("weight", "list", with_address=False), weight.next(40_000)
    np.testing.assert_allclose(
        np.percentile(ours, [20, 50, 90]), np.percentile(theirs, [20, 50, 90]), rtol=0.05
    )


def test_the_generator_of_a_connector_decides_its_synapses_and_a_billion_cost_nothing() -> None:
    def pairs(seed: int) -> Any:
        sim.setup()
        cells = sim.Population(30, sim.IF_curr_exp())
        return sim.Projection(cells, cells, sim.FixedProbabilityConnector(0.2, rng=sim.NumpyRNG(seed))).get(
            "weight", "list"
        )

    assert pairs(1) == pairs(1) != pairs(2)
    cells = sim.Population(100_000, sim.IF_curr_exp())
    projection = sim.Projection(cells, cells, sim.FixedNumberPreConnector(10_000))
    projection.set(weight=drawn("uniform", 0, 1), delay=2.0)
    assert len(projection) == 10**9


def test_a_drawn_projection_keeps_its_synapses_when_single_weights_change_between_runs() -> None:
    cells, sources = meters(30), sim.Population(30, sim.SpikeSourceArray(spike_times=[1.0, 11.0]))
    synapse = sim.StaticSynapse(weight=1.0, delay=drawn("uniform", 0.1, 5))
    projection = sim.Projection(sources, cells, sim.FixedProbabilityConnector(0.3), synapse)
    sim.run(10)
    projection.set(weight=np.tile(np.arange(30.0), (30, 1)))
    sim.run(10)
    voltages = signal(cells)
    np.testing.assert_allclose(voltages[-1], voltages[100] * (1 + np.arange(30)), atol=1e-6)


def test_background_input_is_poisson_at_any_rate_and_a_new_rate_arrives_after_the_delay() -> None:
    cells, sources = meters(2000), sim.Population(2000, sim.SpikeSourcePoisson(rate=30_000.0, start=1.0))
    sim.Projection(sources, cells, sim.OneToOneConnector(), sim.StaticSynapse(weight=1.0, delay=2.0))
    sim.run(5)
    sources[1000:].set(rate=0.0)
    sim.run(1)
    sources[:1000].set(rate=10_000.0)
    sim.run(4)
    events = np.diff(signal(cells), axis=0)
    np.testing.assert_allclose(events[:, :1000].mean(axis=1), np.repeat([0, 3, 1], [30, 50, 20]), atol=0.25)
    np.testing.assert_allclose(events[:, 1000:].mean(axis=1), np.repeat([0, 3, 0], [30, 40, 30]), atol=0.25)
    assert events[30:70].var() == pytest.approx(3, rel=0.05)


def test_recording_and_variables_change_between_runs_and_reset_goes_back() -> None:
    cells = meters(3)
    cells.record(None)
    cells[:1].record("v", sampling_interval=1.0)
    sim.run(2)
    cells[1:2].record("v")
    cells[[0, 2]].initialize(v=[5.0, 7.0])
    sim.run(1.5)
    np.testing.assert_allclose(signal(cells), np.array([[0, 0], [0, np.nan], [0, np.nan], [5, 0]]), atol=1e-6)
    cells.get_data(clear=True)
    sim.run(1.5)
    assert cells.get_data().segments[0].analogsignals[0].times.magnitude.tolist() == [4, 5]
    sim.reset()
    sim.run(1)
    assert len(cells.get_data().segments) == 2
    np.testing.assert_allclose(signal(cells), [[5, 0], [5, 0]], atol=1e-6)


def test_a_recorded_noisy_current_is_the_one_that_flows() -> None:
    cells, noise = meters(2), sim.NoisyCurrentSource(mean=1.0, stdev=0.5, start=1.0, stop=7.0, dt=0.5)
    cells.inject(noise)
    noise.record()
    sim.run(3.2)
    sim.run(5)
    currents = np.diff(signal(cells), axis=0) / 0.1
    np.testing.assert_allclose(currents.mean(axis=1), noise.get_data().magnitude[:-1, 0], atol=1e-6)
    assert len(np.unique(currents.round(4))) == 2 * 12 + 1


def test_a_script_with_a_store_resumes_on_other_ranks_and_each_segment_has_its_own_noise() -> None:
    def script(store: str, stages: int, ranks: int) -> list[list[float]]:
        sim.setup(store=store, ranks=ranks, threads=1, rng_seed=5)
        sources = sim.Population(20, sim.SpikeSourcePoisson(rate=100.0), label="sources")
        sources.record("spikes")
        for _ in range(2):
            sim.reset()
            for stage in range(stages):
                sources.set(rate=100.0 * (stage + 1))
                sim.run(20)
        return [it.spiketrains.multiplexed[1].magnitude.tolist() for it in sources.get_data().segments]

    script("store", 1, ranks=1)
    first, second = script("store", 2, ranks=2)
    assert [first, second] == script("other", 2, ranks=1)
    assert first != second


def test_a_script_without_labels_resumes_in_the_same_process() -> None:
    def script() -> list[float]:
        sim.setup(store="store", threads=1)
        cells = sim.Population(2, sim.IF_curr_exp(i_offset=1.5))
        cells.record("spikes")
        sim.run(50)
        return list(cells.get_data().segments[0].spiketrains[0].magnitude)

    assert script() == script() != []


def test_each_synapse_learns_by_its_own_parameters_and_reset_forgets_it() -> None:
    source = sim.Population(2, sim.SpikeSourceArray(spike_times=np.arange(5.0, 100, 9)))
    cells = sim.Population(2, sim.IF_curr_exp(i_offset=1.5))
    synapse = sim.STDPMechanism(
        sim.SpikePairRule(A_minus=0.0), sim.AdditiveWeightDependence(w_max=1.0), weight=0.1, delay=1.0
    )
    projection = sim.Projection(source, cells, sim.AllToAllConnector(), synapse)
    projection.set(A_plus=np.array([[0.01, 0.0], [0.02, 0.0]]))
    sim.run(100)
    gains = projection.get("weight", format="array") - 0.1
    assert gains[0, 0] > 0.01
    np.testing.assert_allclose(gains, [[gains[0, 0], 0], [2 * gains[0, 0], 0]], atol=1e-6)
    with pytest.raises(NotImplementedError, match="weights"):
        projection.set(weight=0.5)
    sim.reset()
    np.testing.assert_allclose(projection.get("weight", format="array"), 0.1)


def test_a_list_of_synapses_that_each_have_their_own_resources_cannot_be_replaced() -> None:
    cells = sim.Population(2, sim.IF_curr_exp(i_offset=1.5))
    synapse = sim.TsodyksMarkramSynapse(U=drawn("uniform", 0.2, 0.4), weight=0.1)
    projection = sim.Projection(cells, cells, sim.AllToAllConnector(), synapse)
    projection.set(weight=np.array([[0.1, 0.2], [0.3, 0.4]]))
    sim.run(50)
    projection.set(weight=np.array([[0.4, 0.3], [0.2, 0.1]]))
    with pytest.raises(NotImplementedError, match="drawn dynamics"):
        sim.run(50)


@pytest.mark.parametrize(("cell", "sign"), [("IF_cond_exp", 1), ("IF_curr_exp", -1)])
def test_no_rare_weight_of_the_wrong_sign_reaches_the_other_receptor(cell: str, sign: int) -> None:
    cells = sim.Population(600, getattr(sim, cell)())
    synapse = sim.StaticSynapse(weight=drawn("normal", sign * 0.0041, 0.001))
    projection = sim.Projection(cells, cells, sim.AllToAllConnector(), synapse, receptor_type="inhibitory")
    weights = sign * projection.get("weight", format="array")
    assert weights.min() >= 0
    assert (weights.mean(), weights.std()) == pytest.approx((0.0041, 0.001), rel=0.01)


def test_a_run_that_would_end_between_two_steps_is_refused() -> None:
    with pytest.raises(ValueError, match=r"0\.25 ms is not a whole number of steps"):
        sim.run(0.25)


def test_distances_from_an_assembly_are_those_of_its_cells() -> None:
    sources, targets = meters(2) + meters(1), meters(2)
    synapse = sim.StaticSynapse(weight="1 + d")
    projection = sim.Projection(
        sources, targets, sim.AllToAllConnector(), synapse, receptor_type="excitatory"
    )
    assert projection.get("weight", format="array").tolist() == [[1, 2], [2, 1], [1, 2]]


def test_generators_with_one_seed_connect_the_same_pairs_and_all_others_do_not() -> None:
    cells, shared = sim.Population(20, sim.IF_cond_exp()), sim.NumpyRNG(4)

    def pairs(rng: Any) -> Any:
        connector = sim.FixedProbabilityConnector(0.5, allow_self_connections=False, rng=rng)
        projection = sim.Projection(cells, cells, connector, sim.StaticSynapse(weight=drawn("uniform", 1, 2)))
        return np.isnan(projection.get("weight", format="array")).tolist()

    assert pairs(sim.NumpyRNG(3)) == pairs(sim.NumpyRNG(3)) != pairs(sim.NumpyRNG(5))
    # PyNN's connector draws from a copy of its generator, so only the script's own draws move that on.
    first = pairs(shared)
    assert pairs(shared) == first
    assert shared.next() == sim.NumpyRNG(4).next()
    assert pairs(shared) != first
    assert pairs(None) != pairs(None)
    sim.run(1)


@pytest.mark.parametrize("receptor_type", ["excitatory", "inhibitory"])
def test_synapses_of_one_pair_keep_their_order_as_they_learn(receptor_type: str) -> None:
    cell = sim.Population(1, sim.IF_cond_exp())
    learning = sim.STDPMechanism(
        sim.SpikePairRule(), sim.AdditiveWeightDependence(), dendritic_delay_fraction=1
    )
    connector = sim.FromListConnector([(0, 0, weight, 1.0) for weight in (0.5, 0.125, 0.25)])
    projection = sim.Projection(cell, cell, connector, learning, receptor_type=receptor_type)
    sim.run(1)
    assert projection.get("weight", format="list", with_address=False) == [0.5, 0.125, 0.25]


def test_objects_of_an_earlier_setup_do_not_stand_for_new_ones() -> None:
    old, current = meters(2), sim.DCSource(amplitude=1.0)
    old.record("spikes")
    sim.setup(threads=1)
    new = meters(2)
    sim.run(1)
    sim.reset()
    mistakes: list[Any] = [
        old.get_data,
        old[:1].get_spike_counts,
        lambda: current.inject_into(new),
        lambda: sim.DCSource().inject_into([old[0]]),
        lambda: sim.Projection(old, new, sim.AllToAllConnector()),
    ]
    for mistake in mistakes:
        with pytest.raises(ranvier.UsageError, match=r"before the last setup\(\)"):
            mistake()


def test_listed_synapses_of_two_projections_fail_independently() -> None:
    source, cells = sim.Population(1, sim.SpikeSourceArray(spike_times=np.arange(1.0, 99))), meters(2)
    for weight, rows in (1, [(0, 0, 0.3), (0, 1, 0.5)]), (10, [(0, 1, 0.5)]):
        connector = sim.FromListConnector(rows, column_names=["p"])
        sim.Projection(source, cells, connector, sim.SimpleStochasticSynapse(weight=weight))
    sim.run(100)
    assert set(np.diff(signal(cells)[:, 1]).round()) == {0, 1, 10, 11}


@pytest.mark.parametrize(
    "spell", [np.asarray, list, lambda it: Sequence(list(it)), lambda it: pq.Quantity(it, "ms")]
)
def test_spike_times_of_single_precision_stay_on_their_steps(spell: Any) -> None:
    source = sim.Population(1, sim.SpikeSourceArray(spike_times=spell(np.array([10.1, 10.3], np.float32))))
    source.record("spikes")
    sim.run(11)
    assert source.get_data().segments[0].spiketrains[0].magnitude.tolist() == [10.1, 10.3]


@pytest.mark.parametrize(
    ("size", "spell"),
    [
        (1, lambda times: [pq.Quantity(time, "ms") for time in times]),
        (1, lambda times: Sequence([pq.Quantity(time, "ms") for time in times])),
        (20, lambda times: [pq.Quantity(train, "ms") for train in times.reshape(-1, 1)]),
        (20, lambda times: [Sequence(pq.Quantity(train, "ms")) for train in times.reshape(-1, 1)]),
    ],
)
def test_late_spike_times_of_single_precision_with_a_unit_each_stay_on_their_steps(
    size: int, spell: Any
) -> None:
    times = np.arange(700_001, 700_061, 3) / 10
    sources = sim.Population(size, sim.SpikeSourceArray(spike_times=spell(times.astype(np.float32))))
    sources.record("spikes")
    sim.run(70_010)
    fired = [train.magnitude for train in sources.get_data().segments[0].spiketrains]
    assert np.concatenate(fired).tolist() == times.tolist()


def test_times_that_a_unit_may_have_widened_into_another_step_are_refused() -> None:
    time, delay = (float(np.float32(it)) * pq.ms for it in (70_000.1, 10.15))
    with pytest.raises(ModelError, match=r"may be 70000\.1 ms in single precision"):
        sim.Population(1, sim.SpikeSourceArray(spike_times=[time]))
    with pytest.raises(ModelError, match=r"may be 10\.15 ms in single precision"):
        sim.StaticSynapse(delay=delay)


def test_other_times_of_single_precision_stay_on_their_steps() -> None:
    assert sim.Population(1, sim.IF_curr_exp(tau_refrac=np.float32(2.2))).get("tau_refrac") == 2.2


@pytest.mark.parametrize("duration", [np.float32(10.1), float(np.float32(10.1))])
def test_a_run_with_callbacks_ends_at_the_step_that_its_duration_stands_for(duration: float) -> None:
    next_times = iter([5.0, 10.0, 15.0, 20.0])
    assert sim.run(duration, callbacks=[lambda _: next(next_times)]) == 10.1


def test_a_current_flows_into_cells_that_an_iterator_gives() -> None:
    cells = meters(3)
    sim.DCSource(amplitude=1.0).inject_into(it for it in cells if it != cells[1])
    sim.run(5)
    assert signal(cells)[-1].tolist() == pytest.approx([5, 0, 5])
    with pytest.raises(NotImplementedError, match="a cell twice"):
        sim.DCSource(amplitude=1.0).inject_into([cells[0], cells[0]])


def test_editing_what_a_script_has_read_changes_no_parameter() -> None:
    sources = sim.Population(2, sim.SpikeSourceArray(spike_times=[[1.0, 2.0], [3.0]]))
    current = sim.StepCurrentSource(times=[1.0], amplitudes=[2.0])
    sources.get("spike_times")[0].value += 5
    sources[0].spike_times.value += 5
    current.amplitudes[0] += 5
    assert (sources[0].spike_times.value.tolist(), current.amplitudes.tolist()) == ([1, 2], [2])


def test_sources_with_too_many_starts_of_their_own_are_refused() -> None:
    sim.Population(10_000, sim.SpikeSourcePoisson(start=drawn("uniform", 0, 5000), duration=20.0))
    with pytest.raises(NotImplementedError, match="20000 different times"):
        sim.run(1)


def test_what_would_quietly_become_something_else_is_refused() -> None:
    cells, either_sign = meters(4), sim.StaticSynapse(weight=drawn("normal", 0, 1))
    with pytest.raises(errors.ConnectionError):
        sim.Projection(cells, cells, sim.OneToOneConnector(), either_sign, receptor_type="excitatory")
    with pytest.raises(NotImplementedError, match="allow_self_connections"):
        sim.Projection(cells[:3], cells, sim.FixedNumberPreConnector(3, allow_self_connections=False))
    noise = sim.NoisyCurrentSource(stdev=1.0, dt=0.25)
    noise.inject_into(cells)
    noise.record()
    with pytest.raises(errors.InvalidParameterValueError, match=r"multiple of 0\.1 ms"):
        sim.run(1)


def test_what_cannot_be_simulated_is_refused() -> None:
    cells = sim.Population(2, sim.IF_cond_exp())
    with pytest.raises(NotImplementedError, match="ElectricalSynapse"):
        sim.ElectricalSynapse(weight=1.0)
    for synapse in (sim.StaticSynapse(weight=drawn("normal", 0, 1)), sim.StaticSynapse(delay=0.01)):
        with pytest.raises(errors.ConnectionError):
            sim.Projection(
                cells, cells, sim.FixedTotalNumberConnector(99), synapse, receptor_type="excitatory"
            )
    projection = sim.Projection(cells, cells, sim.AllToAllConnector())
    sim.run(1)
    with pytest.raises(NotImplementedError, match="a change of delays after run"):
        projection.set(delay=2.0)
    with pytest.raises(NotImplementedError, match="a new population after run"):
        sim.Population(1, sim.IF_cond_exp())
    sim.reset()
    sim.Population(1, sim.SpikeSourcePoisson(rate=20_000.0))
    with pytest.raises(NotImplementedError, match="more than once in a step"):
        sim.run(1)


def test_a_receptor_may_be_named_like_a_parameter() -> None:
    source, voltages = sim.Population(1, sim.SpikeSourceArray(spike_times=[1.0])), []
    for name in ("a", "fast"):
        receptors = {name: sim.CondAlphaPostSynapticResponse(tau_syn=3.0)}
        cells = sim.Population(1, sim.PointNeuron(sim.AdExp(a=40.0), **receptors))
        synapse = sim.StaticSynapse(weight=0.01)
        sim.Projection(source, cells, sim.AllToAllConnector(), synapse, receptor_type=name)
        assert cells.get(["a", f"{name}.tau_syn"]) == [40.0, 3.0]
        cells.record("v")
        voltages.append(cells)
    sim.run(20)
    ours, control = (it.get_data().segments[0].analogsignals[0].magnitude for it in voltages)
    assert np.ptp(ours) > 1
    np.testing.assert_allclose(ours, control, rtol=1e-12)


@pytest.mark.parametrize("name", sorted(set(sim.list_standard_models()) - {"PointNeuron"}))
def test_each_cell_type_runs_and_records_all_that_it_offers(name: str) -> None:
    cells = sim.Population(2, getattr(sim, name)())
    cells.record(cells.celltype.recordable)
    sim.run(1)
    signals = cells.get_data().segments[0].analogsignals
    assert len(signals) == len(cells.celltype.recordable) - 1
    assert all(np.isfinite(it.magnitude).all() for it in signals)


def test_values_with_units_are_converted_to_those_of_pynn() -> None:
    cells = sim.Population(2, sim.IF_curr_exp(i_offset=500 * pq.pA, cm=[200 * pq.pF, 1 * pq.nF]))
    cells.set(tau_m=lambda index: (index + 1) * 0.01 * pq.s)
    cells.initialize(v=-0.06 * pq.V)
    np.testing.assert_equal(cells.get(["i_offset", "cm", "tau_m"]), [0.5, [0.2, 1], [10, 20]])

    sources = sim.Population(1, sim.SpikeSourceArray(spike_times=neo.SpikeTrain([0.001, 0.003], 1, "s")))
    projection = sim.Projection(sources, cells[:1], sim.AllToAllConnector())
    projection.set(delay=0.002 * pq.s)
    assert projection.get("delay", "list", with_address=False) == [2]

    sources.record("spikes")
    cells.record("v", sampling_interval=0.002 * pq.s)
    sim.run(4)
    assert sources.get_data().segments[0].spiketrains[0].magnitude.tolist() == [1, 3]
    [voltages] = cells.get_data().segments[0].analogsignals
    assert (len(voltages), voltages.magnitude[0, 0]) == (3, -60)


def picoamperes(index: Any, step: float = 500) -> Any:
    return (index + 1) * step * pq.pA


@pytest.mark.parametrize(
    "currents", [picoamperes, partial(picoamperes, step=500), iter([500 * pq.pA, 1 * pq.nA])]
)
def test_any_function_or_iterator_may_give_values_with_units(currents: object) -> None:
    celltype = sim.IF_curr_exp(i_offset=currents)
    if callable(currents):
        celltype = pickle.loads(pickle.dumps(celltype))
    assert sim.Population(2, celltype).get("i_offset").tolist() == [0.5, 1]


def test_a_function_of_the_indices_may_give_delays_with_a_unit() -> None:
    class Delay(IndexBasedExpression):  # type: ignore[misc]
        def __call__(self, source: Any, target: Any) -> Any:
            return (source + self.projection.pre.size) * 0.001 * pq.s

    cells = sim.Population(2, sim.IF_curr_exp())
    projection = sim.Projection(cells, cells[:1], sim.AllToAllConnector(), sim.StaticSynapse(delay=Delay()))
    assert projection.get("delay", "list", with_address=False) == [2, 3]


def test_spike_times_with_units_in_other_containers() -> None:
    segment = neo.Segment()
    segment.spiketrains.append(neo.SpikeTrain(np.array([10.1], np.float32), 20, "ms"))
    for times in (segment.spiketrains, np.array([Sequence([0.0101] * pq.s)], object)):
        sources = sim.Population(1, sim.SpikeSourceArray(spike_times=times))
        assert sources.get("spike_times").value.tolist() == [10.1]


def test_a_parameter_in_a_unit_that_pynn_writes_without_a_numerator() -> None:
    assert sim.Population(1, sim.Izhikevich(a=20 / pq.s)).get("a") == 0.02


def test_sampling_intervals_are_compared_in_one_unit() -> None:
    cells = sim.Population(3, sim.IF_curr_exp())
    cells[:1].record("v", sampling_interval=2)
    cells[1:2].record("v", sampling_interval=0.002 * pq.s)
    with pytest.raises(ValueError, match="same sampling interval"):
        cells[2:].record("v", sampling_interval=2 * pq.s)


def test_pynns_own_classes_keep_units() -> None:
    assert connectors.FixedProbabilityConnector(10 * pq.percent).p_connect == 0.1
    connector = sim.DisplacementDependentProbabilityConnector(lambda d: np.full_like(d[0], 10) * pq.percent)
    assert 100 < len(sim.Projection(meters(40), meters(40), connector)) < 220
    sources = sim.Population(1, sim.SpikeSourceArray(spike_times=sim.Sequence([0.01 * pq.s, 20 * pq.ms])))
    assert sources.get("spike_times").value.tolist() == [10, 20]


def cells_with_an_edited_type() -> object:
    celltype = sim.IF_curr_exp()
    celltype.parameter_space["i_offset"] = 500 * pq.pA
    return sim.Population(1, celltype)


@pytest.mark.parametrize(
    "make",
    [
        cells_with_an_edited_type,
        lambda: sim.IF_curr_exp(i_offset=LazyArray(500.0, shape=(2,)) * pq.pA),
        lambda: sim.StaticSynapse(weight=5 * pq.pA),
        lambda: sim.SpikePairRule(0.02 * pq.s),
        lambda: sim.DCSource().set_parameters(amplitude=5 * pq.pA),
        lambda: sim.ExpPSR(tau_syn=0.005 * pq.s),
        lambda: sim.LIF(cm=sim.RandomDistribution("normal", mu=200 * pq.pF, sigma=1)),
        lambda: sim.FromListConnector([(0, 1, 5 * pq.pA, 1.0)]),
        lambda: connectors.FromListConnector(conn_list=((0, 1, 5 * pq.pA, 1.0),)),
        lambda: setattr(meters(1), "positions", np.ones((3, 1)) * pq.mm),
        lambda: setattr(meters(1)[0], "position", np.ones(3) * pq.mm),
        lambda: space.Grid2D(dx=1 * pq.mm, dy=500 * pq.um),
    ],
)
def test_other_values_with_units_are_refused(make: Callable[[], object]) -> None:
    with pytest.raises(errors.InvalidParameterValueError, match="has a unit"):
        make()


@pytest.mark.parametrize("is_recorded", [True, False], ids=["sources", "drive"])
@pytest.mark.parametrize("other_ms", [np.inf, 10.0])
def test_a_source_may_last_for_ever(is_recorded: bool, other_ms: float) -> None:
    def script(endless_ms: float) -> Any:
        sim.setup(threads=1)
        durations = [endless_ms, min(other_ms, endless_ms)]
        sources, cells = sim.Population(2, sim.SpikeSourcePoisson(rate=500, duration=durations)), meters(2)
        sim.Projection(sources, cells, sim.OneToOneConnector(), sim.StaticSynapse(weight=1))
        if is_recorded:
            sources.record("spikes")
        sim.run(50)
        return signal(cells)

    assert (endless := script(np.inf))[-1, 0] > 10
    assert np.array_equal(endless, script(1e6))


@pytest.mark.parametrize("cell_type", ["IF_curr_exp", "IF_cond_alpha", "IF_cond_exp_gsfa_grr"])
@pytest.mark.parametrize("v_thresh", [np.inf, 1e99])
def test_a_threshold_may_be_out_of_reach(cell_type: str, v_thresh: float) -> None:
    cells = sim.Population(2, getattr(sim, cell_type)(v_thresh=[v_thresh, -50], i_offset=2))
    cells.record("spikes")
    sim.run(50)
    assert [count > 0 for count in cells.get_spike_counts().values()] == [False, True]
    assert cells.get("v_thresh")[0] == v_thresh


@pytest.mark.parametrize("sign", [1, -1])
def test_normal_weights_may_learn_whether_or_not_some_pass_w_max(sign: int) -> None:
    def script(w_max: float) -> Any:
        sim.setup(threads=1)
        cells = sim.Population(30, sim.IF_curr_exp())
        stdp = sim.STDPMechanism(
            sim.SpikePairRule(),
            sim.AdditiveWeightDependence(w_max=sign * w_max),
            weight=drawn("normal", sign * 0.01, 0.002),
        )
        receptor = "excitatory" if sign > 0 else "inhibitory"
        projection = sim.Projection(cells, cells, sim.AllToAllConnector(), stdp, receptor_type=receptor)
        sim.run(1)
        return sign * projection.get("weight", format="array")

    weights = script(0.02)
    assert (weights.mean(), weights.std()) == pytest.approx((0.01, 0.002), abs=3e-4)
    weights = script(0.012)
    assert (weights.mean(), weights.std()) == pytest.approx((0.01, 0.002), abs=3e-4)
    assert weights.max() > 0.014


@pytest.mark.parametrize(("dt", "first"), [(1.0, 2.5), (1.0, 3.0), (0.1, 0.35), (0.025, 1.0125)])
def test_a_stepped_current_at_half_steps_keeps_all_its_samples(dt: float, first: float) -> None:
    sim.setup(timestep=dt, threads=1)
    cell = sim.Population(1, sim.IF_curr_exp(cm=1.0, tau_m=1e12, v_thresh=1000.0))
    cell.inject(sim.StepCurrentSource(times=first + dt * np.arange(10), amplitudes=[1.0, 0.0] * 5))
    cell.inject(sim.DCSource(start=first, stop=first + dt, amplitude=10.0))
    cell.record("v")
    sim.run(20)
    v = cell.get_data().segments[0].analogsignals[0].magnitude.ravel()
    assert v[-1] - v[0] == pytest.approx((5 + 10) * dt)


def test_amplitudes_of_a_current_that_no_step_shows_are_reported() -> None:
    with pytest.warns(UserWarning, match="1 amplitudes .* have no effect, the first at 0.41 ms"):
        sim.StepCurrentSource(times=[0.41, 0.42, 0.86], amplitudes=[0.5, -0.5, 0.5])


@pytest.mark.parametrize(
    ("kind", "first", "then"),
    [
        ("DCSource", {"amplitude": 1, "start": 1, "stop": 3}, {"amplitude": 2}),
        ("ACSource", {"amplitude": 0, "offset": 1, "start": 1, "stop": 3}, {"offset": 2}),
        ("NoisyCurrentSource", {"mean": 1, "stdev": 0, "start": 1, "stop": 3, "dt": 0.1}, {"mean": 2}),
        ("StepCurrentSource", {"times": [1, 3], "amplitudes": [1, 0]}, {"amplitudes": [2, 0]}),
    ],
)
def test_a_current_that_is_changed_when_it_is_over_acts_only_after_a_reset(
    kind: str, first: dict[str, Any], then: dict[str, Any]
) -> None:
    cells, source = meters(2), getattr(sim, kind)(**first)
    source.inject_into(cells[:1])
    sim.run(5)
    source.set_parameters(**then)
    sim.run(5)
    source.inject_into(cells[1:])
    sim.run(5)
    assert signal(cells)[-1] == pytest.approx([2, 0], abs=1e-4)
    sim.reset()
    sim.run(5)
    assert signal(cells)[-1] == pytest.approx([4, 4], abs=1e-4)


@pytest.mark.parametrize("durations", [[20, 20], [20, 1000]])
def test_a_rate_that_is_changed_when_it_is_over_acts_only_after_a_reset(durations: list[float]) -> None:
    sources = sim.Population(2, sim.SpikeSourcePoisson(rate=0, duration=durations))
    sources.record("spikes")
    sim.run(30)
    sources[:1].set(rate=900)
    sim.run(30)
    sim.reset()
    sim.run(30)
    counts = [len(it.spiketrains[0]) for it in sources.get_data().segments]
    assert counts[0] == 0 < counts[1]
