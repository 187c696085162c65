"""Numbers that are not what the manual says, and valid models that are refused."""

from typing import Any

import numpy as np
import quantities as pq

import ranvier as rv

from .expecting import fails_with, refusal, require
from .lab import QUIET
from .models import Tree, cells, fast, network


def simulate(model: Tree, duration_ms: float) -> rv.Run:
    return rv.run(rv.Model.from_dict(model), duration_ms, **QUIET)


@fails_with("unit", pq.ms, control=1)
def test_a_time_in_single_precision_falls_on_its_step(unit: Any) -> None:
    """The unit widens it to double precision, where it is a tick at 128 kHz just after its step."""
    model = rv.Model()
    model.add_spike_source("S", [np.array([70_000.1], np.float32) * unit])
    times = rv.run(model, 70_001, **QUIET).spikes().times
    require(times.tolist() == [70_000.1], f"it came at {times}")


def one_synapse(rule: Tree, times: list[float]) -> Tree:
    source = cells("S", 1, model="spike_source", params={"times": [times]})
    synapse = fast("S", "E", 1, weight=1, synapse_model="own")
    return network([source, cells("E", 1)], [synapse], synapse_models={"own": rule})


@fails_with("times", [1], control=[1, 40])
def test_a_weight_that_drifts_past_its_sign_ends_the_run(times: list[float]) -> None:
    """It is checked only at its synapse's events."""
    model = one_synapse({"equations": "dw/dt = -0.1/ms : 1 (event-driven)", "on_pre": "weight = w"}, times)
    said = refusal(lambda: simulate(model, 50))
    require(said, "a negative weight was committed")
    assert "its synapse from neuron 0" in said


@fails_with("changed", "weight", control="delay")
def test_another_stream_of_one_value_leaves_the_failures(changed: str) -> None:
    """`Failures::draw` tells the synapses of one pair apart by the random bits of their weights."""

    def who_fires(number: int) -> list[int]:
        stream = {"pairs": 7, "weight": 1, "delay": 1, "p_transmit": 1, changed: number}
        drawn = {"weight": {"uniform": {"min": 20, "max": 30}}, "delay": {"uniform": {"min": 1, "max": 2}}}
        failing = {"synapse_model": "bernoulli_synapse", "params": {"p_transmit": 0.5}, "stream": stream}
        source = cells("S", 1, model="spike_source", params={"times": [[1]]})
        model = network([source, cells("E", 100)], [fast("S", "E", 1) | drawn | failing])
        return sorted(simulate(model, 10).spikes().neurons.tolist())

    first = who_fires(1)
    assert 30 < len(first) < 70
    require(who_fires(2) == first, "other synapses have failed")
