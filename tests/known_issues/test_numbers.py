"""Numbers that are not what the manual says, and valid models that are refused."""

from typing import Any

import ranvier as rv

from .expecting import fails_with, refusal, require, require_no
from .lab import QUIET
from .models import Tree, cells, fast, network


def simulate(model: Tree, duration_ms: float) -> rv.Run:
    return rv.run(rv.Model.from_dict(model), duration_ms, **QUIET)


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


@fails_with("name", "x", control="w")
def test_a_variable_of_a_synapse_that_becomes_nan_ends_the_run(name: str) -> None:
    """Only `w` is checked."""
    model = one_synapse({"equations": "w : 1; x : 1", "on_pre": f"{name} = sqrt({name} - 50)"}, [5])
    said = refusal(lambda: simulate(model, 20))
    require(said, "NaN was committed")
    assert "NaN" in said


@fails_with("hours", 1000, control=1)
def test_a_chain_of_slow_leaks_keeps_its_digits(hours: int) -> None:
    """The terms of its solution grow with the third power of the time constant, and cancel."""
    chain = ("x", "1"), ("y", "x"), ("u", "y")
    lines = [f"d{it}/dt = {drive}/(100*ms) - {it}/({3600 * hours}*second) : 1" for it, drive in chain]
    model = one_synapse({"equations": "; ".join(["w : 1", "z : 1", *lines]), "on_pre": "z = u"}, [100])
    (integral,) = simulate(model, 110).weights(variable="z").weight
    require(abs(integral - 1 / 6) < 1e-4, f"it is {integral}, and not a sixth")


@fails_with("tau_ms", 1, control=100)
def test_a_weight_that_decays_quickly_does_not_jump_when_it_thaws(tau_ms: float) -> None:
    """The value that is saved for it grows exponentially while it does not learn."""
    rule = {"equations": f"dw/dt = -w/({tau_ms}*ms) : 1 (event-driven)", "on_pre": "weight = w"}
    model = rv.Model.from_dict(one_synapse(rule, [])).set("projections.0.learning", False)
    with rv.Simulation(model, **QUIET) as simulation:
        simulation.run(1500)
        model.set("projections.0.learning", True)
        (weight,) = simulation.run(0.1).weights().weight
    require(0.8 < weight <= 1, f"it is {weight} after one step")


@fails_with("period", "(rand() + k*v)*ms", control="(2 + k*v)*ms")
def test_a_parameter_of_a_random_refractory_period_may_leave_zero(period: str) -> None:
    """`with_kept_draws` looks for the draws after constants have been folded."""
    keys: Any = {"params": {"k": 0}, "threshold": "v > 1", "reset": "v = 0", "refractory": period}
    cell, model = rv.NeuronModel("own", "dv/dt = (2 - v)/(10*ms) : 1", **keys), rv.Model()
    neurons = model.add_population("E", 5, cell)
    with rv.Simulation(model, **QUIET) as simulation:
        simulation.run(30)
        with require_no("which its state lacks"):
            neurons.set(k=0.1)
            simulation.run(30)


@fails_with("number", -2, control=1)
def test_a_projection_that_is_not_there_is_refused_with_a_reason(number: int) -> None:
    run = simulate(one_synapse({"equations": "w : 1", "on_pre": "w += 1"}, []), 1)
    with require_no("negative int to unsigned"):
        assert "projection" in refusal(lambda: run.weights(projection=number))
