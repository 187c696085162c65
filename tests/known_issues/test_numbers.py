"""Numbers that are not what the manual says, and valid models that are refused."""

from typing import Any

import ranvier as rv

from .expecting import fails_with, require_no
from .lab import QUIET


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
