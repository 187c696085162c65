"""Synapses whose variables change between events, against arithmetic."""

import math
from typing import Any

import pytest
import scipy.integrate

import ranvier as rv

QUIET: dict[str, Any] = {"progress": False, "threads": 1}


def one_synapse(rule: rv.SynapseModel, times: list[float], **keys: Any) -> rv.Model:
    model = rv.Model()
    source, target = model.add_spike_source("S", [times]), model.add_population("E", 1)
    model.connect(source, target, rv.AllToAll(), weight=10, delay=1, synapse_model=rule, **keys)
    return model


@pytest.mark.parametrize(
    ("rest", "tau_ms", "frozen_ms"), [(0, 1000, 2000), (20, 1000, 130), (20, 20, 30_130)]
)
def test_a_weight_relaxes_only_from_when_learning_is_switched_on(
    rest: int, tau_ms: int, frozen_ms: int
) -> None:
    rule = rv.SynapseModel("own", f"dw/dt = ({rest} - w)/({tau_ms}*ms) : 1", on_pre="weight = w")
    model = one_synapse(rule, [5], learning=False)
    with rv.Simulation(model, **QUIET) as simulation:
        assert simulation.run(frozen_ms).weights().weight[0] == 10
        model.set("projections.0.learning", True)
        (weight,) = simulation.run(10).weights().weight
    assert weight == pytest.approx(rest + (10 - rest) * math.exp(-10 / tau_ms), rel=1e-12)


@pytest.mark.parametrize("tau_ms", [10, 99, 101, 3.6e6, 1e9])
def test_a_leak_of_any_speed_is_solved_under_a_ramp(tau_ms: float) -> None:
    equations = f"w : 1\nz : 1\ndx/dt = 1/(100*ms) : 1\ndy/dt = x*x/(100*ms) - y/({tau_ms}*ms) : 1"
    rule = rv.SynapseModel("own", equations, on_pre="z = y", initial="x = 1")
    expected, _ = scipy.integrate.quad(
        lambda t: (1 + t / 100) ** 2 / 100 * math.exp((t - 100) / tau_ms), 0, 100
    )
    run = rv.run(one_synapse(rule, [100]), duration=110, **QUIET)
    assert run.weights(variable="z").weight[0] == pytest.approx(expected, rel=1e-12)


def test_a_variable_follows_a_frozen_weight_as_it_stands() -> None:
    equations = "dw/dt = -w/(200*ms) : 1\ndy/dt = (w - y)/(50*ms) : 1\nz : 1"
    model = one_synapse(rv.SynapseModel("own", equations, on_pre="z = y"), [100], learning=False)
    (seen,) = rv.run(model, duration=110, **QUIET).weights(variable="z").weight
    assert seen == pytest.approx(10 * (1 - math.exp(-2)), rel=1e-12)
