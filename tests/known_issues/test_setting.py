"""Values that a script sets, and that do not act as they should."""

from collections.abc import Callable
from typing import Any

import numpy as np
import pytest

import ranvier as rv

from .expecting import fails_with, refusal, require
from .lab import QUIET


@fails_with("is_listed", False, control=True)
def test_a_light_weight_that_is_set_keeps_its_digits_in_a_long_list(is_listed: bool) -> None:
    """`fixed_point_scale` heeds the lightest row, but no assignment."""
    model, rows, light = rv.Model(), np.arange(1_000_000), 1.2345678e-6
    source = model.add_spike_source("S", [[2.0]] + [[]] * 99)
    params = {"E_L": 0, "V_reset": 0, "V_th": 1e9}
    cells = model.add_population(
        "E", 10_000, "iaf_psc_delta", params=params, V_m=0, record_V_m=1, record_interval=3
    )
    weights = np.where((rows < 100) & is_listed, light, 100)
    model.connect(source, cells, rv.FromArrays(rows % 100, rows // 100, weights), delay=1)
    with rv.Simulation(model, **QUIET) as simulation:
        simulation.run(1)
        simulation.set_weights(light, target=cells[:1])
        rise = simulation.run(2).voltages().values.item()
    require(rise == pytest.approx(light, rel=1e-6, abs=0), rise)


@fails_with("other_delay", 1, control=21)
def test_a_lesion_of_plastic_synapses_meets_all_spikes_on_their_way(other_delay: int) -> None:
    """A spike gets its weight once the shortest delay of its projection has passed."""
    model = rv.Model()
    source, cells = model.add_spike_source("S", [[90]]), model.add_population("E", 2)
    rule = rv.FromArrays([0, 0], [0, 1], delay=[other_delay, 21])
    model.connect(source, cells, rule, weight=50, synapse_model="stdp_synapse")
    with rv.Simulation(model, **QUIET) as simulation:
        simulation.run(100)
        simulation.set_weights(0)
        simulation.run(15)
        require(simulation.get(cells, "V_m")[1] == -70, "the old weight has arrived")


@fails_with("other_source", 1, control=0)
def test_a_list_that_is_normalised_again_and_again_keeps_its_digits(other_source: int) -> None:
    """Each round leaves all weights as they were, but the bound of a pair without a synapse grows."""
    model, light = rv.Model(), 1.2345678e-7
    sources = model.add_spike_source("S", [[]] * 2)
    cells = model.add_population("E", 2, rv.NeuronModel("sum", "x : 1", receptors={"input": "x += weight"}))
    model.connect(sources, cells, rv.FromArrays([0, other_source], [0, 1]), weight=0.1, delay=1)
    with rv.Simulation(model, **QUIET) as simulation:
        for _ in range(95):
            simulation.scale_weights(1.2, source=sources[:1])
            synapses = simulation.weights()
            sums = np.bincount(synapses.target - cells.first, synapses.weight)
            simulation.scale_weights(0.1 / sums, target=cells)
            simulation.advance(1)
        simulation.set_weights(light, target=cells[:1])
        simulation.fire(sources[:1])
        simulation.advance(2)
        arrived = simulation.get(cells, "x")[0]
    require(arrived == pytest.approx(light, rel=1e-6, abs=0), arrived)


def one_row(**keys: Any) -> rv.Model:
    cells = (model := rv.Model()).add_population("E", 2)
    model.connect(cells, cells, rv.FromArrays([0], [1]), weight=30, delay=1, **keys)
    return model


def require_weight_or_refusal(simulation: rv.Simulation, edit: Callable[[], object], weight: float) -> None:
    if not refusal(lambda: (edit(), simulation.run(1))):
        (found,) = simulation.weights().weight
        require(found == weight, f"the weight is {found}")


HALVING = {"time": 1, "factor": 0.5}


@fails_with("kept", [], control=[HALVING])
def test_new_assignments_do_not_undo_those_that_have_acted_on_a_list(kept: list[object]) -> None:
    """Static weights are worked out from the present model alone, where plastic ones are in the state."""
    with rv.Simulation(model := one_row().set("projections.0.assignments", [HALVING]), **QUIET) as simulation:
        simulation.run(2)
        later = [*kept, HALVING | {"time": 9}]
        require_weight_or_refusal(simulation, lambda: model.set("projections.0.assignments", later), 15)


@fails_with("keys", {"rule": rv.FromArrays([0], [1], delay=[1]), "delay": None}, control={"delay": 1.0})
def test_a_lesion_outlasts_another_spelling_of_its_list_s_delay(keys: dict[str, object]) -> None:
    """The same synapses with a column of delays count as a new list."""
    with rv.Simulation(model := one_row(), **QUIET) as simulation:
        simulation.run(1)
        simulation.set_weights(0)
        simulation.run(1)
        changes = {f"projections.0.{key}": value for key, value in keys.items()}
        require_weight_or_refusal(simulation, lambda: model.set(changes), 0)
