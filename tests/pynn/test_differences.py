"""Where NEST's backend departs from PyNN's definitions, the call says so, and the two do differ."""

import re
from collections.abc import Callable
from pathlib import Path
from types import ModuleType
from typing import Any

import numpy as np
import pytest

import ranvier.pynn
from ranvier.pynn.differences import Difference

Script = Callable[[Any], Any]
CASES: dict[str, Script] = {}


@pytest.fixture
def nest(monkeypatch: pytest.MonkeyPatch) -> ModuleType:
    """NEST's backend as it is released. `test_beside_nest.py` mends one of its cell types."""
    module: ModuleType = pytest.importorskip("pyNN.nest")
    monkeypatch.delattr(module.IF_curr_delta, "variable_map", raising=False)
    return module


def case(script: Script) -> Script:
    CASES[script.__name__.upper()] = script
    return script


def voltages(cells: Any, **options: bool) -> Any:
    return cells.get_data(**options).segments[0].analogsignals[0].magnitude


def spikes(cells: Any) -> list[float]:
    return sorted(np.concatenate([it.magnitude for it in cells.get_data().segments[0].spiketrains]))


def made(sim: Any, celltype: Any, variable: str = "v", size: int = 1, **options: Any) -> Any:
    (cells := sim.Population(size, celltype, **options)).record(variable)
    return cells


def learning(sim: Any, target: Any, dependence: Any, weight: float, A_plus: float = 0.1) -> Any:
    """Return a plastic projection whose two ends fire."""
    source = sim.Population(1, sim.SpikeSourceArray(spike_times=np.arange(5.05, 90, 9)))
    timing = sim.SpikePairRule(tau_plus=20.0, tau_minus=20.0, A_plus=A_plus, A_minus=0.1)
    synapse = sim.STDPMechanism(timing, dependence, weight=weight, delay=1.0)
    return sim.Projection(source, sim.Population(1, target), sim.AllToAllConnector(), synapse)


def learnt(sim: Any, projection: Any) -> Any:
    sim.run(100)
    return projection.get("weight", "array")


@case
def change(sim: Any) -> Any:
    cell = made(sim, sim.IF_curr_exp())
    sim.run(5)
    cell.set(i_offset=0.5)
    sim.run(5)
    return voltages(cell)[:100]


@case
def poisson_span(sim: Any) -> Any:
    sources = made(sim, sim.SpikeSourcePoisson(rate=500, start=5, duration=5), "spikes", 500)
    sim.run(20)
    return np.round(spikes(sources)[0])


@case
def late_array(sim: Any) -> Any:
    sim.setup(0.1, spike_precision="on_grid", threads=1)
    source = made(sim, sim.SpikeSourceArray(spike_times=[5.05]), "spikes")
    cell = made(sim, sim.IF_curr_exp())
    sim.Projection(source, cell, sim.AllToAllConnector(), sim.StaticSynapse(weight=1, delay=2))
    sim.run(20)
    return voltages(cell)[:200]


@case
def initial_voltage(sim: Any) -> Any:
    cell = made(sim, sim.IF_curr_delta(i_offset=2), "spikes")
    sim.run(20)
    return spikes(cell)


@case
def initial_units(sim: Any) -> Any:
    cell = made(sim, sim.IF_cond_exp(), initial_values={"gsyn_exc": 0.01})
    sim.run(5)
    return voltages(cell)[:50]


@case
def no_potentiation(sim: Any) -> Any:
    return learnt(
        sim, learning(sim, sim.IF_curr_exp(i_offset=2), sim.AdditiveWeightDependence(), 0.5, A_plus=0)
    )


@case
def new_a_plus(sim: Any) -> Any:
    projection = learning(sim, sim.IF_curr_exp(i_offset=2), sim.AdditiveWeightDependence(), 0.5)
    projection.set(A_plus=0.01)
    return learnt(sim, projection)


@case
def new_capacitance(sim: Any) -> Any:
    (cell := sim.Population(1, sim.IF_cond_exp())).set(cm=2)
    return cell.get("tau_m")


@case
def new_start(sim: Any) -> Any:
    (source := sim.Population(1, sim.SpikeSourcePoisson(duration=50))).set(start=10)
    return source.get("duration")


@case
def new_dead_time(sim: Any) -> Any:
    sources = made(sim, sim.SpikeSourcePoissonRefractory(rate=100, tau_refrac=0.1), "spikes", 50)
    sim.run(5)
    sources.set(tau_refrac=9)
    sim.run(200)
    return abs(len(spikes(sources)) - 1025) < 200


@case
def bound_in_mv(sim: Any) -> Any:
    return learnt(sim, learning(sim, sim.Izhikevich(i_offset=0.02), sim.AdditiveWeightDependence(), 0.5))


@case
def gutig(sim: Any) -> Any:
    dependence = sim.GutigWeightDependence(mu_plus=0.1, mu_minus=0.9)
    return learnt(sim, learning(sim, sim.IF_curr_exp(i_offset=2), dependence, 0.3))


@case
def assembly(sim: Any) -> Any:
    first, second = (sim.Population(1, sim.SpikeSourceArray(spike_times=[it])) for it in (2.05, 8.05))
    cell, synapse = made(sim, sim.IF_curr_exp()), sim.StaticSynapse(weight=np.array([[0.1], [1]]), delay=1)
    sim.Projection(second + first, cell, sim.AllToAllConnector(), synapse, receptor_type="excitatory")
    sim.run(15)
    return voltages(cell)[:150]


@case
def cell_value(sim: Any) -> Any:
    cells = made(sim, sim.IF_curr_exp(), size=2)
    cells[1].set_initial_value("v", -55)
    sim.run(5)
    return voltages(cells)[1:50]


@case
def cleared(sim: Any) -> Any:
    cell = made(sim, sim.IF_curr_exp(i_offset=0.5))
    sim.run(5)
    voltages(cell, clear=True)
    sim.run(5)
    return voltages(cell)


@case
def recorded_again(sim: Any) -> Any:
    cell = made(sim, sim.IF_curr_exp(i_offset=2), "spikes")
    sim.run(50)
    cell.record(None)
    cell.record("spikes")
    sim.run(50)
    return spikes(cell)


def result(sim: Any, script: Script) -> Any:
    sim.setup(timestep=0.1, min_delay=0.1, spike_precision="on_grid", threads=1)
    return np.asarray(script(sim), float)


@pytest.mark.parametrize("row", Difference, ids=lambda it: it.name)
def test_a_difference_is_pointed_out_at_its_call(row: Difference, nest: ModuleType) -> None:
    with pytest.warns(ranvier.pynn.DifferenceWarning, match=re.escape(row.ours)) as caught:
        ours = result(ranvier.pynn, CASES[row.name])
    assert {it.filename for it in caught if row.ours in str(it.message)} == {__file__}
    theirs = result(nest, CASES[row.name])
    assert ours.shape != theirs.shape or not np.allclose(ours, theirs, rtol=1e-6)


def test_the_manual_has_the_table_of_the_code() -> None:
    manual = (Path(__file__).parents[2] / "docs/pynn.md").read_text()
    assert "".join(f"| {it.ours} | {it.theirs} |\n" for it in Difference) in manual


def a_delay_at_a_half_step(sim: Any) -> Any:
    sim.setup(timestep=0.01, min_delay=0.01, spike_precision="on_grid", threads=1)
    source, cells = sim.Population(1, sim.IF_curr_exp(i_offset=9)), made(sim, sim.IF_curr_exp(), size=2)
    sim.Projection(source, cells, sim.AllToAllConnector(), sim.StaticSynapse(weight=0.1, delay=1.005))
    sim.Projection(source, cells, sim.FromListConnector([(0, 0, 0.1, 0.145), (0, 1, 0.1, 0.155)]))
    sim.run(4)
    return voltages(cells)[:400]


def new_time_constants_as_spikes_arrive(sim: Any) -> Any:
    source = sim.Population(1, sim.SpikeSourceArray(spike_times=np.arange(1.05, 9, 0.1)))
    cells = made(sim, sim.IF_curr_alpha(), size=2)
    sim.Projection(source, cells[:1], sim.AllToAllConnector(), sim.StaticSynapse(weight=0.1, delay=1))
    for time, tau in (4, 3), (6, 0.2):
        sim.run_until(time - 0.1 * (sim.__name__ == "pyNN.nest"))
        if time == 6 and sim is ranvier.pynn:
            sim.end()
        cells.set(tau_syn_E=tau)
    sim.run_until(10)
    return voltages(cells)[:100]


def a_current_that_has_stopped_goes_on(sim: Any) -> Any:
    (cell := made(sim, sim.IF_curr_exp())).inject(source := sim.DCSource(amplitude=0.2, start=1, stop=3))
    sim.run(5)
    source.amplitude = 0.5
    source.stop = 9
    source.start = 7
    sim.run(5)
    return voltages(cell)[:100]


@pytest.mark.filterwarnings("ignore:a change between runs")
@pytest.mark.filterwarnings("error::ranvier.pynn.DifferenceWarning")
@pytest.mark.parametrize(
    "script",
    [a_delay_at_a_half_step, new_time_constants_as_spikes_arrive, a_current_that_has_stopped_goes_on],
)
def test_what_is_not_pointed_out_agrees(script: Script, nest: ModuleType) -> None:
    np.testing.assert_allclose(result(ranvier.pynn, script), result(nest, script), rtol=1e-10)
