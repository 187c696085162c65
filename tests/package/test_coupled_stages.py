"""Stages and passes that change what coupled neurons and their synapses read."""

from typing import Any

import numpy as np
import pytest

import ranvier as rv

QUIET: dict[str, Any] = {"threads": 1, "progress": False}


def gained(equations: str) -> tuple[rv.Model, rv.Population]:
    model = rv.Model()
    cells = model.add_population(
        "cells", 2, rv.NeuronModel("cell", "g : 1", params={"k": 1}), record={"g": 1}
    )
    link = rv.SynapseModel("link", f"w : 1\n{equations}")
    model.connect(cells, cells, rv.OneToOne(), weight=3, delay=0, synapse_model=link)
    return model, cells


@pytest.mark.parametrize("call", ["run", "advance"])
@pytest.mark.parametrize(
    ("equations", "expected"),
    [
        ("g_post = w*k_pre : 1 (summed)", [3, 3, 6, 6]),
        ("gain = w*k_post : 1\ng_post = gain : 1 (summed)", [3, 3, 6, 6]),
        ("ds/dt = k_pre/(0.1*ms) : 1 (clock-driven)\ng_post = s : 1 (summed)", [0, 1, 2, 4]),
    ],
)
def test_a_parameter_of_a_neuron_may_change_although_a_pass_reads_it(
    call: str, equations: str, expected: list[float]
) -> None:
    model, cells = gained(equations)
    with rv.Simulation(model, **QUIET) as simulation:
        getattr(simulation, call)(0.2)
        cells.set(k=2)
        getattr(simulation, call)(0.2)
    # Equations of a synapse lag a step behind the clock.
    np.testing.assert_allclose(simulation.results.samples("g").values, expected)


def test_it_may_not_if_an_equation_between_events_reads_it_too() -> None:
    model, cells = gained("dx/dt = k_pre/ms : 1 (event-driven)\ng_post = w*k_pre : 1 (summed)")
    with rv.Simulation(model, **QUIET) as simulation:
        simulation.run(1)
        with pytest.raises(rv.RanvierError, match="k_pre is 2, not 1"):  # noqa: PT012
            cells.set(k=2)
            simulation.run(1)


@pytest.mark.parametrize("first_ms", [10, 20, None])
def test_gap_junctions_that_a_pass_makes_too_strong_end_the_run_just_after_it(first_ms: float | None) -> None:
    model = rv.Model()
    cells = model.add_population("cells", 2, "iaf_psc_exp")
    model.connect(cells[0], cells[1], rv.AllToAll(), weight=1, delay=0, synapse_model="gap_junction")
    model.set("projections.0.normalise", {"every": 20, "sum": 1500, "method": "divide"})
    if first_ms:
        rv.run(model, "store", first_ms, **QUIET)
    with pytest.raises(rv.RanvierError, match=r"at 20\.1 ms: its gap junctions add up to 1500\.0+ nS"):
        rv.run(model, "store", 100, **QUIET)
