"""The digits of a neuron's sums follow from its own synapses, and not from the size of its projections."""

from typing import Any

import numpy as np
import pytest

import ranvier as rv

LIGHT = 1.2345678e-6


@pytest.mark.parametrize("is_sorted", [True, False])
def test_a_light_weight_keeps_its_digits_in_a_long_list(is_sorted: bool) -> None:
    model, places = rv.Model(), np.arange(1_000_000)
    neurons, weights = model.add_population("E", 10_000), np.where(places, 100, LIGHT)
    targets = places // 100 if is_sorted else places % 10_000
    model.connect(neurons, neurons, rv.FromArrays(places % 97, targets, weights), delay=1)
    assert model.synapses().weight.min() == pytest.approx(LIGHT, rel=1e-7, abs=0)


def test_the_sum_of_a_neuron_that_has_most_of_a_list_does_not_overflow() -> None:
    model, places = rv.Model(), np.arange(300_000)
    source = model.add_population("source", 1, "iaf_psc_delta", initial={"V_m": 0})
    cells = model.add_population(
        "cells", 2, "iaf_psc_delta", params={"V_th": 1e9}, record_V_m=2, record_interval=1.1
    )
    rule = rv.FromArrays(0 * places, np.sign(places), np.where(places, 100, LIGHT))
    model.connect(source, cells, rule, delay=1)
    run = rv.run(model, 1.1, threads=1, progress=False)
    assert run.voltages().values[1] == 100 * 299_999 - 70


def test_a_light_weight_keeps_its_digits_beside_many_projections() -> None:
    model = rv.Model()
    neurons = model.add_population("E", 100)
    for nth in range(100):
        model.connect(
            neurons, neurons[nth : nth + 1], rv.FixedIndegree(10), weight=100 if nth else LIGHT, delay=1
        )
    assert model.synapses().weight.min() == pytest.approx(LIGHT, rel=1e-7, abs=0)


def sheets(heavy: dict[str, Any], light: float, targets: int = 20_000) -> rv.Model:
    sheet = {"positions": {"extent": [1, 1], "wrap": True}, "model": "iaf_psc_delta"}
    sources = {"name": "S", "size": 20_000, "initial": {"V_m": 0}, **sheet}
    recorded = {"params": {"V_th": 1e12}, "record": {"V_m": {"neurons": targets, "interval": 1.1}}}
    projections = [
        {"source": "S", "target": "E", "weight": 100, "delay": 1, **heavy},
        {"source": "E", "target": "E", "rule": "one_to_one", "weight": light, "delay": 1},
    ]
    populations = [sources, {"name": "E", "size": targets, **sheet, **recorded}]
    return rv.Model.from_dict({"populations": populations, "projections": projections})


@pytest.mark.parametrize(
    "heavy",
    [
        {"rule": {"fixed_outdegree": 50}, "mask": {"circular": {"radius": 0.1}}},
        {"rule": {"fixed_outdegree": 50}, "p": "gaussian(distance, 0, 0.05)"},
        {"rule": {"fixed_outdegree": 50}, "mask": {"circular": {"radius": 0.05}}, "allow_multapses": False},
        {"rule": {"pairwise_bernoulli": "0.2*gaussian(distance, 0, 0.05)"}},
    ],
)
def test_a_light_weight_keeps_its_digits_beside_a_rule_in_space(heavy: dict[str, Any]) -> None:
    assert sheets(heavy, 2 * LIGHT).synapses().weight.min() == pytest.approx(2 * LIGHT, rel=1e-7, abs=0)


@pytest.mark.parametrize("targets", [1, 20, 300])
def test_the_sums_of_few_targets_under_a_fixed_outdegree_do_not_overflow(targets: int) -> None:
    model = sheets({"rule": {"fixed_outdegree": 50}, "p": "1 - distance/2"}, 0.02, targets)
    model.connect(
        model.populations["E"], model.populations["E"], rv.FromArrays([0, 0], [0, 0], [LIGHT, 1]), delay=1
    )
    run = rv.run(model, 1.1, threads=1, progress=False)
    assert (run.voltages().values + 70).sum() == 20_000 * 50 * 100
