"""A missing entry is no 0, and a value that an override sets is used or refused."""

from typing import Any

import numpy as np
import pytest
from scipy import sparse

import ranvier as rv

QUIET: Any = {"threads": 1, "progress": False}
UPPER = sparse.csr_matrix(np.triu(np.ones((3, 3)), 1))


def cells() -> rv.Model:
    model = rv.Model()
    model.add_population("E", 3, V_m=-70)
    return model


@pytest.mark.parametrize(
    "keys",
    [
        {"weight": UPPER, "delay": UPPER.T},
        {"rule": UPPER.astype(bool), "weight": UPPER.T, "delay": 1},
        {"rule": rv.AllToAll(), "weight": 1, "delay": UPPER},
        {"weight": UPPER, "delay": 1, "synapse_model": "stdp_synapse", "params": {"lambda": UPPER.T}},
    ],
    ids=["delay", "weight", "all", "parameter"],
)
def test_a_synapse_without_an_entry_in_a_sparse_matrix_is_refused(keys: Any) -> None:
    with pytest.raises(rv.ModelError, match=r"has no entry at \[0, [01]\]"):
        cells().connect("E", "E", **keys)


def test_a_zero_that_is_given_is_taken() -> None:
    model, delays = cells(), UPPER.copy()
    delays.data[0] = 0
    model.connect("E", "E", weight=UPPER, delay=delays)
    assert sorted(model.synapses().delay) == [0, 1, 1]
    (model := cells()).connect("E", "E", rv.AllToAll(), weight=UPPER, delay=1)
    assert sorted(model.synapses().weight) == [0] * 6 + [1] * 3


def test_an_initial_value_that_an_assignment_overrules_in_part_is_refused() -> None:
    kick = [{"time": 0, "variable": "V_m", "value": -65, "neurons": [0]}]
    model, path = cells().set("populations.E.assignments", kick), "populations.E.initial.V_m"
    with pytest.raises(rv.RanvierError, match="gives some neurons another V_m"):
        rv.sweep(model, "refused", 1, vary={path: [-60, -58]}, **QUIET)
    meant = [{"populations.E.assignments.0.value": -65}]
    table = rv.sweep(model, "meant", 1, points=meant, vary={path: [-60]}, **QUIET)
    assert table.column("state") == ["finished"]


def test_a_weight_that_an_assignment_replaces_at_once_is_refused() -> None:
    (model := cells()).connect("E", "E", rv.FromArrays([0], [1]), weight=1, delay=1)
    model.set("projections.0.assignments", [{"time": 0, "factor": 5}]).set("projections.0.weight", 2)
    model.set("projections.0.assignments", [{"time": 0, "weight": 5}])
    with pytest.raises(rv.ModelError, match="gives all synapses another weight"):
        model.set("projections.0.weight", 3)


def test_a_sweep_of_forks_refuses_an_initial_value() -> None:
    warm = rv.run(cells(), "warm", 5, **QUIET)
    with pytest.raises(rv.RanvierError, match="swept initial value has no effect"):
        rv.sweep(
            cells(), "forks", 9, start_from=warm, vary={"populations.E.initial.V_m": [-60, -58]}, **QUIET
        )
