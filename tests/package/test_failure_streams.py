"""Which events of a `bernoulli_synapse` fail, when one stream is changed."""

from typing import Any

import pytest

import ranvier as rv


def who_fires(rule: Any, **streams: int) -> list[int]:
    model, stream = rv.Model(), {"pairs": 7, "weight": 1, "delay": 1, "p_transmit": 1} | streams
    source, cells = model.add_spike_source("S", [[1]]), model.add_population("E", 100, "iaf_psc_delta")
    model.connect(
        source,
        cells,
        rule,
        weight=rv.Uniform(20, 30),
        delay=rv.Uniform(1, 2),
        synapse_model="bernoulli_synapse",
        params={"p_transmit": 0.5},
    )
    model.set("projections.0.stream", stream)
    return sorted(rv.run(model, duration=10, progress=False, threads=1).spikes().neurons.tolist())


@pytest.mark.parametrize("rule", [rv.AllToAll(), rv.PairwiseBernoulli(0.8)])
def test_failures_follow_only_their_own_stream(rule: Any) -> None:
    first = who_fires(rule)
    assert 25 < len(first) < 70
    assert who_fires(rule, weight=2) == who_fires(rule, delay=2) == first != who_fires(rule, p_transmit=2)
