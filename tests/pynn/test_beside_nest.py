"""The same PyNN script with both backends."""

from collections.abc import Callable
from types import ModuleType
from typing import Any

import numpy as np
import pytest

import ranvier.pynn

Script = Callable[[Any], dict[str, Any]]


@pytest.fixture(scope="module")
def nest() -> ModuleType:
    module: ModuleType = pytest.importorskip("pyNN.nest")
    # PyNN 0.13 lacks these names, without which it cannot run the two cell types with NEST.
    module.IF_curr_delta.variable_map, module.IF_curr_delta.scale_factors = {"v": "V_m"}, {"v": 1}
    module.IF_cond_exp_gsfa_grr.variable_map |= {"g_r": "g_rr", "g_s": "g_sfa"}
    module.IF_cond_exp_gsfa_grr.scale_factors |= {"g_r": 1, "g_s": 1}
    return module


def recorded(cells: Any) -> dict[str, Any]:
    segment = cells.get_data().segments[0]
    spikes = {f"spikes {at}": train.magnitude for at, train in enumerate(segment.spiketrains)}
    return spikes | {signal.name: signal.magnitude for signal in segment.analogsignals}


def assert_same(script: Script, nest: ModuleType, tolerance: float = 1e-8) -> None:
    results = []
    for sim in (ranvier.pynn, nest):
        sim.setup(timestep=0.1, min_delay=0.1, spike_precision="on_grid", threads=1)
        results.append(script(sim))
    ours, theirs = results
    assert ours.keys() == theirs.keys()
    assert any(len(values) for name, values in theirs.items() if name.startswith("spikes"))
    for name, values in theirs.items():
        np.testing.assert_allclose(ours[name], values, rtol=tolerance, atol=tolerance, err_msg=name)


def inputs(sim: Any, cells: Any, weights: dict[str, float]) -> list[Any]:
    projections = []
    for nth, (receptor, weight) in enumerate(weights.items()):
        source = sim.Population(1, sim.SpikeSourceArray(spike_times=np.arange(5.0 + nth, 100, 7 + 4 * nth)))
        synapse = sim.StaticSynapse(weight=weight, delay=1.0)
        projections.append(
            sim.Projection(source, cells, sim.AllToAllConnector(), synapse, receptor_type=receptor)
        )
    return projections


@pytest.mark.parametrize(
    ("name", "excitation", "inhibition", "tolerance"),
    [
        ("IF_curr_exp", 2.0, -1.0, 1e-8),
        ("IF_curr_alpha", 6.0, -2.0, 1e-8),
        ("IF_curr_delta", 6.0, -2.0, 1e-8),
        ("IF_cond_exp", 0.04, 0.05, 1e-5),
        ("IF_cond_alpha", 0.2, 0.05, 1e-5),
        ("IF_facets_hardware1", 0.004, 0.002, 1e-5),
        ("IF_cond_exp_gsfa_grr", 0.04, 0.05, 5e-3),
        ("EIF_cond_exp_isfa_ista", 0.04, 0.01, 1e-4),
        ("EIF_cond_alpha_isfa_ista", 0.02, 0.01, 1e-4),
        ("HH_cond_exp", 0.3, 0.01, 1e-3),
        ("Izhikevich", 20.0, -5.0, 1e-8),
    ],
)
def test_standard_cells(
    nest: ModuleType, name: str, excitation: float, inhibition: float, tolerance: float
) -> None:
    def script(sim: Any) -> dict[str, Any]:
        cells = sim.Population(2, getattr(sim, name)(), initial_values={"v": [-68.0, -61.0]})
        inputs(sim, cells, {"excitatory": excitation, "inhibitory": inhibition})
        cells[1:].inject(
            sim.ACSource(amplitude=0.002, offset=0.003, frequency=30, phase=40, start=10, stop=80)
        )
        cells.record([it for it in cells.celltype.recordable if it not in ("g_r", "g_s")])
        sim.run(100)
        return recorded(cells)

    assert_same(script, nest, tolerance)


@pytest.mark.parametrize(
    "name", ["IF_curr_exp", "IF_cond_exp", "IF_cond_exp_gsfa_grr", "GIF_cond_exp", "AdExp"]
)
def test_a_voltage_that_is_set_while_a_cell_is_refractory(nest: ModuleType, name: str) -> None:
    def script(sim: Any) -> dict[str, Any]:
        sharp = {"delta_v": 1e-6} if name == "GIF_cond_exp" else {}
        celltype = getattr(sim, name)(i_offset=5.0, tau_refrac=12.0, **sharp)
        if name == "AdExp":
            celltype = sim.PointNeuron(celltype, AMPA=sim.AlphaPSR(e_syn=0.0))
        cells = sim.Population(1, celltype)
        cells.record(["spikes", "v"])
        sim.run(10)
        cells.initialize(v=-85.0)
        sim.run(15)
        # The two differ in which sample first shows a change, and a GIF cell in that of its next spike.
        return {key: it[110:200] if key == "v" else it for key, it in recorded(cells).items()}

    assert_same(script, nest, 1e-3)


@pytest.mark.parametrize("shape", ["AlphaPSR", "BetaPSR"])
def test_a_composed_cell(nest: ModuleType, shape: str) -> None:
    def script(sim: Any) -> dict[str, Any]:
        receptors = {"AMPA": getattr(sim, shape)(e_syn=0.0), "GABA": getattr(sim, shape)(e_syn=-80.0)}
        cells = sim.Population(1, sim.PointNeuron(sim.AdExp(i_offset=0.5), **receptors))
        inputs(sim, cells, {"AMPA": 0.02, "GABA": 0.01})
        cells.record(["spikes", "AMPA.gsyn", "GABA.gsyn"])
        sim.run(100)
        return recorded(cells)

    assert_same(script, nest, 1e-5)


def test_changes_between_runs(nest: ModuleType) -> None:
    def script(sim: Any) -> dict[str, Any]:
        cells = sim.Population(3, sim.IF_curr_exp(i_offset=0.7))
        excitation, _ = inputs(sim, cells, {"excitatory": 1.0, "inhibitory": -1.0})
        cells.record(["spikes", "v"])
        # NEST is always one min_delay ahead of the time that PyNN tells.
        sim.run(29.9 if sim is nest else 30)
        cells[1:].set(tau_syn_I=12.0, v_thresh=-52.0)
        excitation.set(weight=np.array([[0.5, 1.5, 2.5]]))
        sim.run(29)
        cells.set(cm=0.8, tau_m=15.0)
        sim.run_until(100)
        return recorded(cells)

    assert_same(script, nest)


@pytest.mark.parametrize(
    "dependence",
    [
        "AdditiveWeightDependence",
        "MultiplicativeWeightDependence",
        "AdditivePotentiationMultiplicativeDepression",
        "GutigWeightDependence",
    ],
)
@pytest.mark.parametrize("heaviest", [0.4, 0.9])
def test_learning(nest: ModuleType, dependence: str, heaviest: float) -> None:
    def script(sim: Any) -> dict[str, Any]:
        trains = [np.arange(3.0 + nth, 280, 11 + 2 * nth) for nth in range(4)]
        sources = sim.Population(4, sim.SpikeSourceArray(spike_times=trains))
        cells = sim.Population(3, sim.IF_curr_exp(i_offset=[0.8, 0.9, 1.0]))
        synapse = sim.STDPMechanism(
            timing_dependence=sim.SpikePairRule(tau_plus=15.0, tau_minus=25.0, A_plus=0.02, A_minus=0.03),
            weight_dependence=getattr(sim, dependence)(w_min=0.0, w_max=0.5),
            weight=0.2,
            delay=1.5,
            dendritic_delay_fraction=1,
        )
        projection = sim.Projection(sources, cells, sim.AllToAllConnector(), synapse)
        projection.set(weight=np.linspace(0.1, heaviest, 12).reshape(4, 3))
        cells.record(["spikes", "v"])
        sim.run(120)
        sim.run(180)
        return recorded(cells) | {"weights": projection.get("weight", format="array")}

    assert_same(script, nest, 1e-6)


@pytest.mark.parametrize("tau_facil", [0.0, 200.0])
def test_depression_and_facilitation(nest: ModuleType, tau_facil: float) -> None:
    def script(sim: Any) -> dict[str, Any]:
        source = sim.Population(1, sim.SpikeSourceArray(spike_times=np.arange(5.0, 200, 9)))
        cells = sim.Population(2, sim.IF_curr_exp(i_offset=0.8, tau_syn_E=3.0, tau_syn_I=8.0))
        for receptor, weight in {"excitatory": 3.0, "inhibitory": -1.0}.items():
            synapse = sim.TsodyksMarkramSynapse(
                U=0.2, tau_rec=80.0, tau_facil=tau_facil, weight=weight, delay=1.0
            )
            sim.Projection(source, cells, sim.AllToAllConnector(), synapse, receptor_type=receptor)
        cells.record(["spikes", "v"])
        sim.run(200)
        return recorded(cells)

    assert_same(script, nest, 1e-5)


@pytest.mark.parametrize(("injected_before", "expected"), [(0, 0.1), (1, 2.0), (None, 2.0)])
def test_a_synapse_without_a_delay_gets_the_shortest_so_far(
    nest: ModuleType, injected_before: int | None, expected: float
) -> None:
    for sim in (ranvier.pynn, nest):
        sim.setup(timestep=0.1, min_delay="auto", threads=1)
        source, cell = sim.Population(2, sim.SpikeSourcePoisson()), sim.Population(2, sim.IF_curr_exp())
        for number, delay in enumerate([2.0, 3.0, None]):
            if number == injected_before:
                cell.inject(sim.DCSource())
            last = sim.Projection(source, cell, sim.OneToOneConnector(), sim.StaticSynapse(delay=delay))
        assert last.get("delay", "list", with_address=False) == [expected] * 2
        assert sim.get_min_delay() == expected


def test_a_connector_with_a_probability_leaves_its_generator_where_it_was(nest: ModuleType) -> None:
    for sim in (ranvier.pynn, nest):
        sim.setup(threads=1)
        rng, cells = sim.NumpyRNG(3), sim.Population(20, sim.IF_cond_exp())
        connector = sim.FixedProbabilityConnector(0.3, rng=rng)
        both = (sim.Projection(cells, cells, connector, receptor_type=it) for it in cells.receptor_types[:2])
        first, second = (sorted(row[:2] for row in it.get("weight", "list")) for it in both)
        assert first == second
        assert rng.next() == sim.NumpyRNG(3).next()


def test_the_default_delay_does_not_rise_when_delays_are_set_later(nest: ModuleType) -> None:
    for sim in (ranvier.pynn, nest):
        sim.setup(timestep=0.1, min_delay="auto", threads=1)
        cells = sim.Population(2, sim.IF_curr_exp())
        sim.Projection(cells, cells, sim.OneToOneConnector()).set(delay=3.0)
        assert sim.Projection(cells, cells, sim.OneToOneConnector()).get("delay", "list")[0][2] == 0.1
        assert (sim.get_min_delay(), sim.get_max_delay()) == (0.1, 3.0)


@pytest.mark.parametrize("connector", ["AllToAllConnector", "OneToOneConnector"])
def test_generators_with_one_seed_give_the_same_weights(nest: ModuleType, connector: str) -> None:
    def uniform(seed: int) -> Any:
        return sim.RandomDistribution("uniform", (0, 1), rng=sim.NumpyRNG(seed))

    def weights(projection: Any) -> Any:
        return sorted(projection.get("weight", "list"))

    for sim in (ranvier.pynn, nest):
        sim.setup(threads=1)
        cells = sim.Population(5, sim.IF_curr_exp())
        other, first, second = (
            sim.Projection(cells, cells, getattr(sim, connector)(), sim.StaticSynapse(weight=uniform(seed)))
            for seed in (1, 2, 2)
        )
        assert weights(other) != weights(first) == weights(second)

        later, found = sim.Projection(cells, cells, getattr(sim, connector)()), []
        for seed in 3, 3, 4:
            later.set(weight=uniform(seed))
            found.append(weights(later))
        assert found[0] == found[1] != found[2]


def test_a_stepped_current_goes_on_until_the_first_of_its_new_times(nest: ModuleType) -> None:
    def script(sim: Any) -> dict[str, Any]:
        cell = sim.Population(1, sim.IF_curr_exp())
        cell.record(["spikes", "v"])
        source = sim.StepCurrentSource(times=[5.0, 150.0], amplitudes=[1.5, 3.0])
        source.inject_into(cell)
        sim.run(100)
        source.set_parameters(times=[280.0], amplitudes=[0.0])
        sim.run(100)
        source.set_parameters(times=[250.0, 270.0], amplitudes=[2.0, 0.5])
        sim.run(100)
        return recorded(cell)

    assert_same(script, nest)


@pytest.mark.parametrize("name", ["IF_curr_exp", "IF_cond_exp"])
def test_learnt_weights_show_each_spike_from_its_step_on(nest: ModuleType, name: str) -> None:
    def script(sim: Any) -> dict[str, Any]:
        source = sim.Population(1, sim.SpikeSourceArray(spike_times=[2.0, 26.0]))
        cells = sim.Population(2, getattr(sim, name)(i_offset=2.0))
        learning = sim.SpikePairRule(A_plus=0.05, A_minus=0.02), sim.AdditiveWeightDependence(0, 0.04)
        projections = [
            sim.Projection(source, cells, sim.AllToAllConnector(), sim.STDPMechanism(*learning, **it))
            for it in ({"weight": 0.01, "delay": 5.0}, {"weight": 0.02, "delay": "2 + d"})
        ]
        cells.record("spikes")
        weights = []
        for time in 25.9, 26.0, 30.0:
            sim.run_until(time)
            weights.append([it.get("weight", "array") for it in projections])
        assert np.all(np.not_equal(weights[0], weights[1]))
        return recorded(cells) | {"weights": weights}

    assert_same(script, nest)


def test_a_current_that_flows_can_be_given_an_earlier_start(nest: ModuleType) -> None:
    def script(sim: Any) -> dict[str, Any]:
        cell, source = sim.Population(1, sim.IF_curr_exp()), sim.DCSource(amplitude=2, start=10, stop=40)
        cell.record(["spikes", "v"])
        source.inject_into(cell)
        sim.run(20)
        source.start = 5
        sim.run(30)
        return recorded(cell)

    assert_same(script, nest)


def test_a_refractory_period_counts_in_microseconds(nest: ModuleType) -> None:
    def script(sim: Any) -> dict[str, Any]:
        cells = sim.Population(3, sim.IF_curr_exp(i_offset=3.0, tau_refrac=[1.9996, 2.0004, 2.0006]))
        cells.record("spikes")
        sim.run(50)
        return recorded(cells)

    assert_same(script, nest)


@pytest.mark.parametrize("is_recorded", [False, True])
def test_noise_takes_a_new_mean_at_its_next_draw(nest: ModuleType, is_recorded: bool) -> None:
    def script(sim: Any) -> dict[str, Any]:
        cell = sim.Population(1, sim.IF_curr_exp(i_offset=1.5))
        cell.record(["spikes", "v"])
        source = sim.NoisyCurrentSource(mean=0.1, stdev=0.0, dt=10.0, start=1.0, stop=38.0)
        source.inject_into(cell)
        if is_recorded:
            source.record()
        for duration in 5, 2, 18, 9, 15:
            sim.run(duration)
            source.mean = duration / 10
        return recorded(cell)

    assert_same(script, nest)
