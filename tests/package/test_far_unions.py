"""Populations that lie far apart have the weights in a union that they have as one population."""

from typing import Any

import numpy as np
import pytest

import ranvier as rv

OWN = rv.SynapseModel("own", "w : 1", on_pre="weight = w", on_post="w += 0.001")


def near_and_far(*, is_union: bool, **keys: Any) -> rv.Run:
    """Two sources, at the distances 0 and 2 from one cell."""
    model, train = rv.Model(), list(range(10, 2000, 20))

    def sources(name: str, *places: float) -> Any:
        positions = rv.spatial.Grid(
            (len(places), 1), extent=(2 * len(places), 1), center=(float(np.mean(places)), 0)
        )
        return model.add_population(
            name, len(places), "spike_source", {"times": [train] * len(places)}, positions=positions
        )

    cell = model.add_population(
        "cell", 1, "iaf_psc_delta", {"I_e": 500}, positions=rv.spatial.Grid((1, 1), extent=(0.2, 0.2))
    )
    model.connect(
        sources("A", 0) + sources("B", 2) if is_union else sources("A", 0, 2),
        cell,
        rv.AllToAll(),
        delay=1,
        **keys,
    )
    return rv.run(model, duration=2000, progress=False, threads=1)


@pytest.mark.parametrize("rule", ["stdp_pl_synapse_hom", OWN], ids=["power law", "own"])
def test_a_light_pair_may_learn_as_far_as_the_whole_projection(rule: str | rv.SynapseModel) -> None:
    whole, union = (
        near_and_far(is_union=it, weight="exp(-distance/0.1)", synapse_model=rule) for it in (False, True)
    )
    assert whole.weights().weight[1] > 1e-3
    assert union.weights().weight == pytest.approx(whole.weights().weight, rel=0.01)


def test_the_light_tail_of_a_formula_is_not_refused() -> None:
    model, random = rv.Model(), np.random.default_rng(0)
    upper, lower = (
        model.add_population(
            name, 100, positions=random.uniform([-0.3, -0.3, z], [0.3, 0.3, z + 0.2], (100, 3))
        )
        for name, z in [("L2", 0), ("L6", 1.5)]
    )
    model.connect(
        upper + lower, upper + lower, rv.AllToAll(), weight="50*gaussian(distance, 0, 0.2)", delay=1
    )
    assert len(rv.run(model, duration=1, progress=False, threads=1).model.synapses().weight) == 200 * 200
