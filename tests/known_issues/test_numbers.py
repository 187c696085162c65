"""Numbers that are not what the manual says, and valid models that are refused."""

from functools import partial
from typing import Any

import ranvier as rv

from .expecting import fails_with, refusal, require, require_no
from .lab import QUIET
from .models import Tree, cells, fast, network


def simulate(model: Tree, duration_ms: float) -> rv.Run:
    return rv.run(rv.Model.from_dict(model), duration_ms, **QUIET)


def one_synapse(rule: Tree, times: list[float]) -> Tree:
    source = cells("S", 1, model="spike_source", params={"times": [times]})
    synapse = fast("S", "E", 1, weight=1, synapse_model="own")
    return network([source, cells("E", 1)], [synapse], synapse_models={"own": rule})


@fails_with("start", 1e308, control=1e300)
def test_the_windows_do_not_decide_whether_a_weight_that_overflows_for_a_while_ends_a_run(
    start: float,
) -> None:
    """The weight is nearly twice the first value of `x` after 5 ms, and has fallen again at the run's end."""
    equations = "dx/dt = -x/(100*ms) : 1; dy/dt = -y/(90*ms) : 1; dw/dt = (x + y - w)/ms : 1"
    model = rv.Model.from_dict(one_synapse({"equations": equations, "initial": f"x = {start:g}; y = x"}, []))
    said = [refusal(partial(rv.run, model, 1000, window=window, **QUIET)) for window in (5, 1000)]
    require(bool(said[0]) == bool(said[1]), said)


@fails_with("period", "(rand() + k*v)*ms", control="(2 + k*v)*ms")
def test_a_parameter_of_a_random_refractory_period_may_leave_zero(period: str) -> None:
    """`with_kept_draws` looks for the draws after constants have been folded."""
    keys: Any = {"params": {"k": 0}, "threshold": "v > 1", "reset": "v = 0", "refractory": period}
    cell, model = rv.NeuronModel("own", "dv/dt = (2 - v)/(10*ms) : 1", **keys), rv.Model()
    neurons = model.add_population("E", 5, cell)
    with rv.Simulation(model, **QUIET) as simulation:
        simulation.run(30)
        with require_no("which its state lacks"):
            neurons.set(k=0.1)
            simulation.run(30)
