"""Weights that do not follow the distribution that a model names."""

import numpy as np
import pytest

import ranvier as rv
from ranvier.spatial import Random, distance, exp

from .expecting import fails, require


@pytest.mark.parametrize("std", [pytest.param(1, id="control"), pytest.param(3, marks=fails)])
def test_a_formula_keeps_the_light_weights_of_a_lognormal(std: float) -> None:
    """A formula's weights span a factor of 10⁹, down from the heaviest that it can give. So 24% become 0.

    The mean is also 0.5% too low, since draws end at 5.3 deviations. No small sample can show that.
    """
    model = rv.Model("sheet")
    cells = model.add_population("E", 300, positions=Random(extent=(1, 1)))
    weight = rv.LogNormal(0, std) * exp(-distance / 100)
    model.connect(cells, cells, rv.AllToAll(), weight=weight, delay=1.0)
    lost = np.mean(model.synapses().weight == 0)
    require(lost == 0, f"{lost:.0%} of the weights are 0")
