"""The sizes at which the fronts for Brian, NEST and PyNN switch to other code.

A small script meets only one side of each. So the random comparisons also run with these constants moved to
where a small script meets the other side.
"""

import math
from importlib import import_module
from random import Random

import pytest

# For each constant, the values that put a small script on its other side, or on both.
THRESHOLDS: dict[str, tuple[float, ...]] = {
    "brian2._expressions._LONGEST_TERM": (0, 6),
    "brian2._rules._FEWEST_IN_A_RULE": (1,),
    "brian2._running._MOST_STEPS_OWED": (1, 7),
    "brian2._synapse_monitors._FEWEST_TRACED": (2, math.inf),
    "brian2._synapse_monitors._MOST_OVERSAMPLED": (0, math.inf),
    "nest._by_row._MOST_SETS": (1, 2),
    "nest._connecting._FEWEST_IN_A_RULE": (1, 6),
    "nest._connecting._FEWEST_AT_AN_END": (1, 3),
    "nest._masks.MOST_PAIRS_TRIED": (0,),
    "nest._rules._MOST_MEASURED": (0,),
    "nest._masks._PAIRS_SEARCHED": (0,),
    "nest._pairs._SAMPLED_NODES": (1, 2),
    "nest._pairs._SAMPLED_PAIRS": (1,),
    "nest._nodes._FEWEST_APART": (1, 3, math.inf),
    "nest._outputs._LINES_AT_ONCE": (1, 7),
    "nest._parrots._MOST_FED": (0,),
    "nest._parrots._MOST_EVENTS_DRAWN": (0,),
    "nest._projections._FEWEST_APART": (1, 4),
    "nest._ranks._MOST_WITHOUT_COMMIT": (0, 500),
    "nest._ranks._STEPS_AT_ONCE": (7, 40),
    "nest._runner._STEPS_FED_AT_ONCE": (7, 40),
    "nest._runner._READ_AT_ONCE": (200,),
    "nest._synapses._LISTED_AT_ONCE": (1, 30),
    "nest._synapses._FEW_SOURCES": (0, 2),
    "pynn.electrodes._MOST_LISTED_DRAWS": (5,),
    "pynn.electrodes._MOST_LISTED_VALUES": (20,),
    "pynn.generators._FEWEST_AT_ONCE": (1,),
    "pynn.generators._DRAWS_AT_ONCE": (8,),
    "pynn.segment._LONGEST_STEP_OF_A_LOOP_MS": (0, 10),
    "pynn.twins._COMPARED_PAIRS": (3,),
    "pynn.wiring._TARGETS_AT_ONCE": (1, 2),
}

# Beyond these a call is refused, so no other code computes a result.
REFUSALS = {
    "brian2._expressions._MOST_COUNTED",
    "brian2._integers.EXACT",
    "brian2._schedule._MOST_SUBDIVISIONS",
    "brian2._static._MOST_LAYERS",
    "nest._parameters._MOST_REDRAWS",
    "nest._projections._MOST_KINDS",
    "nest._synapses.MOST_LISTED",
    "pynn.native_projections._MOST_PARAMETER_SETS",
    "pynn.sources._MOST_SWITCHED_RATES",
    "pynn.wiring.MOST_LISTED",
}


def move_thresholds(monkeypatch: pytest.MonkeyPatch, front: str, seed: int) -> None:
    """Move three in four of the thresholds of a front, such as "nest", and print them."""
    random = Random(seed)
    for name, values in THRESHOLDS.items():
        if name.startswith(f"{front}.") and random.random() < 0.75:
            module, _, constant = name.rpartition(".")
            monkeypatch.setattr(import_module(f"ranvier.{module}"), constant, value := random.choice(values))
            print(f"# {name} = {value}")
