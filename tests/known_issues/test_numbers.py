"""Results and estimates that are wrong without a word."""

import math

import pytest

from .expecting import fails, require
from .lab import Lab
from .models import cells, fast, network, sources


@pytest.mark.parametrize("overlap", [pytest.param(20, id="control"), pytest.param(1, marks=fails)])
def test_plan_counts_the_synapses_between_two_sheets_that_meet_at_a_corner(lab: Lab, overlap: float) -> None:
    """The count comes from 24 neurons of either sheet, which are too few to find the corner."""
    lower = sources("S", 4_000_000, 1, positions={"extent": [20, 20]})
    upper = cells("N", 4_000_000, positions={"extent": [20, 20], "center": [20 - overlap] * 2})
    near = fast("S", "N", 0, weight=0.01, rule={"pairwise_bernoulli": 1}, mask={"circular": {"radius": 0.3}})
    # Either sheet has 10,000 neurons to the square unit.
    expected = (10_000 * overlap) ** 2 * math.pi * 0.3**2
    counted = lab.plan(network([lower, upper], [near]))["synapses"]
    require(0.5 < counted / expected < 2, f"{counted} for {expected}")
