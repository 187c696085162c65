"""Which events of a `bernoulli_synapse` fail, when one stream is changed."""

from typing import Any

import pytest

import ranvier as rv


def who_fires(rule: Any, allow_multapses: bool = True, **streams: int) -> list[int]:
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
    if not allow_multapses:
        model.set("projections.0.allow_multapses", False)
    return sorted(rv.run(model, duration=10, progress=False, threads=1).spikes().neurons.tolist())


@pytest.mark.parametrize("rule", [rv.AllToAll(), rv.PairwiseBernoulli(0.8)])
def test_failures_follow_only_their_own_stream(rule: Any) -> None:
    first = who_fires(rule)
    assert 25 < len(first) < 70
    assert who_fires(rule, weight=2) == who_fires(rule, delay=2) == first != who_fires(rule, p_transmit=2)


@pytest.mark.parametrize("allow_multapses", [False, True])
def test_only_under_a_rule_that_can_repeat_a_pair_do_failures_follow_the_weights_too(
    allow_multapses: bool,
) -> None:
    """Such a draw is as valid as the first. A synapse fails with its probability, whatever it did there."""
    rule = rv.FixedIndegree(1)
    first, *others = (set(who_fires(rule, allow_multapses, weight=number)) - {0} for number in range(1, 12))
    assert set(who_fires(rule, allow_multapses, delay=2)) - {0} == first
    if allow_multapses:
        # These are four standard deviations, of 1,000 synapses each.
        assert sum(map(len, others)) == pytest.approx(500, abs=64)
        assert sum(len(it ^ first) for it in others) == pytest.approx(500, abs=64)
    else:
        assert others == [first] * 10
