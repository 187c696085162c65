"""Values that a script sets, and that do not act as they should."""

import numpy as np
import pytest

import ranvier as rv

from .expecting import fails_with, require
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
