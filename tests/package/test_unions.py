"""A projection between unions gives what its pairs of populations give when they are written out."""

import itertools
import random
from typing import Any

import numpy as np
import pytest

import ranvier as rv

Tree = dict[str, Any]
OWN = {
    "equations": "w : pA\ndx/dt = -x/(9*ms) : 1 (event-driven)",
    "on_pre": "x += 1; w += 0.01*pA*(V_m_post/mV + 70); weight = w",
    "on_post": "w += 0.1*x*pA",
    "on_modulator": "w *= 1 - 0.01*x",
}
SYNAPSES: list[Tree] = [
    {},
    {"synapse_model": "stdp_synapse"},
    {"synapse_model": "stdp_synapse", "axonal_delay": 0.3},
    {"synapse_model": "stdp_triplet_synapse"},
    {"synapse_model": "stdp_pl_synapse_hom"},
    {"synapse_model": "tsodyks2_synapse"},
    {"synapse_model": "stdp_dopamine_synapse", "modulator": ["A", "C"]},
    {"synapse_model": "own", "modulator": "B"},
    {"synapse_model": "own", "modulator": "B", "latency": 0.2},
]


def population(name: str, draw: random.Random) -> Tree:
    """Each lies at its own distance from the others, and only some models take their input a step late."""
    x, size = draw.uniform(-3, 3), draw.randint(2, 4)
    points = [[x + draw.uniform(-0.4, 0.4), draw.uniform(-0.4, 0.4)] for _ in range(size)]
    return {
        "name": name,
        "size": size,
        "model": draw.choice(["iaf_psc_exp", "iaf_psc_alpha", "aeif_psc_exp"]),
        "params": {"I_e": [draw.uniform(700, 1200) for _ in points], "tau_minus": draw.choice([10, 30])},
        "positions": {"extent": [1, 1], "center": [x, 0], "points": points},
    }


def results(populations: list[Tree], projections: list[Tree]) -> tuple[str, Any]:
    tree = {"synapse_models": {"own": OWN}, "populations": populations, "projections": projections}
    run = rv.run(rv.Model.from_dict(tree), 100, threads=1, progress=False)
    found = run.weights() if "stdp" in str(projections) or "own" in str(projections) else run.model.synapses()
    rows = np.column_stack([found.source, found.target, found.delay, found.weight])
    assert len(run.spikes()) > 10
    return run.digest, rows[np.lexsort((found.target, found.source))]


@pytest.mark.parametrize("seed", range(4 * len(SYNAPSES)))
def test_a_projection_between_unions_equals_its_pairs(seed: int) -> None:
    draw = random.Random(seed)
    populations = [population(name, draw) for name in "ABCD"]

    def union() -> list[Any]:
        names = sorted(draw.sample("ABCD", draw.randint(2, 3)))
        return [draw.choice([name, {"population": name, "neurons": [1]}]) for name in names]

    sources, targets = union(), union()
    keys = SYNAPSES[seed % len(SYNAPSES)] | {
        "rule": "all_to_all",
        "allow_autapses": draw.random() < 0.5,
        "weight": draw.choice([20, "30*exp(-distance/3)"]),
        "delay": draw.choice([1.5, "0.5 + 3*distance", "0.5 + 3*distance"]),
        **draw.choice([{}, {"mask": {"circular": {"radius": 3.5}}}]),
    }
    pairs = [keys | {"source": it[0], "target": it[1]} for it in itertools.product(sources, targets)]
    digest, synapses = results(populations, [keys | {"source": sources, "target": targets}])
    of_pairs = results(populations, pairs)
    assert digest == of_pairs[0]
    np.testing.assert_allclose(synapses, of_pairs[1], rtol=1e-9)
