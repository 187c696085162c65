"""Variables that a neuron holds for its synapses have the values that each synapse would have had."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import ranvier as rv

QUIET: dict[str, Any] = {"threads": 1, "progress": False}
BOUNDS = {"min": 0, "max": 5}
# It is longer than the time after which all synapses catch up, so that their targets can forget.
END = 2300
A = "projections.0.params.A"


@dataclass
class Rule:
    """A synapse model with a parameter `A`. Its first variable is one that a neuron can hold."""

    variables: list[str]
    model: rv.SynapseModel | str
    params: dict[str, Any]
    has_modulator: bool = False


def own(variables: str, equations: str, **keys: Any) -> Rule:
    model = rv.SynapseModel("own", equations, weights=BOUNDS, params={"A": 0.1}, **keys)
    return Rule([*variables.split(), "w"], model, {"A": 0.1}, "on_modulator" in keys)


TRACES = "da/dt = -a/(17*ms) : 1; db/dt = -b/(34*ms) : 1"
PAIR: dict[str, Any] = {"on_pre": "a += 1; w -= A*b/2", "on_post": "b += 1; w += A*a"}
RULES = {
    "pair": own("a b", f"w : 1; {TRACES}", **PAIR),
    "lazy pair": own("b a", f"w : 1; {TRACES}", lazy=True, **PAIR),
    "increments": own("a b", f"w : 1; {TRACES}", on_pre="a += A; w -= b/2", on_post="b += A; w += a"),
    "triplet": own(
        "c a b",
        f"w : 1; {TRACES}; dc/dt = (b - c)/(100*ms) : 1",
        on_pre="w -= A*b/2; a = 1",
        on_post="w += A*a*c; b += 1; c += 1",
    ),
    "depressing": own(
        "x u last",
        "w : 1; dx/dt = (1 - x)/(80*ms) : 1; du/dt = (0.2 - u)/(50*ms) : 1; last : ms",
        on_pre="u += A*(1 - u); weight = w*u*x; x -= u*x; w *= 1 - exp((last - t)/(9*ms))/9",
        on_post="w += x/50; last = t",
        initial="x = 1; u = 0.2; last = -5*ms",
    ),
    "by voltage": own(
        "a b",
        f"w : 1; {TRACES}",
        on_pre="a += 1; w += A*sin(b + V_m_post/mV)/9",
        on_post="b += cos(V_m_post/mV); w += A*sin(a)/9",
        post_event="sin(V_m_post/mV) > 0.999",
    ),
    "own trace": own(
        "a e",
        "w : 1; da/dt = -a/(17*ms) : 1; de/dt = -e/(90*ms) : 1",
        on_pre="a += 1; w += e/9",
        on_post="e += A*sin(a*5)",
    ),
    "modulated": own("a b", f"w : 1; {TRACES}", on_modulator="w += A*(a - b)/5", **PAIR),
    "dopamine": Rule(
        ["pre", "post", "last_post", "c", "w"],
        "stdp_dopamine_synapse",
        {"A_plus": 0.01, "A_minus": 0.01, "Wmax": 5},
        True,
    ),
    "nearest": Rule(["pre", "last_post", "gained", "w"], "stdp_nn_symm_synapse", {"Wmax": 5}),
}
TIMINGS: dict[str, dict[str, Any]] = {
    "dendritic": {"delay": 3},
    "axonal": {"delay": 3, "axonal_delay": 3},
    "drawn": {"delay": {"uniform": {"min": 1, "max": 9}}, "axonal_delay": 0.5},
    "none": {"delay": 0},
    "latency": {"delay": 3, "latency": 1},
}


def network(rule: Rule, timing: str, assignments: list[dict[str, Any]]) -> rv.Model:
    """The cells fire whatever they get. Some sources fire twice in a step, and others hardly ever."""
    model = rv.Model()
    inputs = model.add_poisson_source("inputs", 6, rate=[0, 0.5, 3, 20, 60, 900])
    sink = rv.NeuronModel(
        "sink",
        "dV_m/dt = (drive - V_m)/(10*ms) : mV; got : 1",
        receptors={"input": "got += weight"},
        threshold="V_m > 15*mV",
        reset="V_m = 0*mV",
        params={"drive": "0*mV"},
    )
    cells = model.add_population("cells", 5, sink, params={"drive": [0, 15.000001, 15.1, 18, 60]})
    keys: dict[str, Any] = {"modulator": inputs[3:4]} if rule.has_modulator else {}
    recorded = [{"variable": it, "interval": 70, "targets": {"step": 2}} for it in ("w", rule.variables[0])]
    model.connect(
        inputs,
        cells,
        rv.AllToAll(),
        weight=2,
        delay=1,
        synapse_model=rule.model,
        params=rule.params,
        **keys,
    )
    for key, value in TIMINGS[timing].items():
        model.set(f"projections.0.{key}", value)
    model.set("projections.0.record", {"weights": recorded})
    model.set("projections.0.assignments", assignments)
    return model


def unshared(rule: Rule) -> dict[str, Any]:
    """An assignment that changes nothing, but leaves all variables to the synapses from the start."""
    return {"time": 0, "variable": rule.variables[0], "factor": 1}


def outcome(rule: Rule, run: rv.Run) -> Any:
    last = [run.weights(variable=name).weight for name in rule.variables]
    traces = [run.weight_traces(variable=name).weights.ravel() for name in ("w", rule.variables[0])]
    return np.concatenate([*last, *traces])


def assert_close(actual: Any, expected: Any) -> None:
    np.testing.assert_allclose(actual, expected, rtol=1e-10, atol=1e-11)


@pytest.mark.parametrize("timing", TIMINGS)
@pytest.mark.parametrize("name", RULES)
def test_they_are_within_rounding_of_the_synapses_own_and_the_same_for_any_layout(
    name: str, timing: str
) -> None:
    rule = RULES[name]
    scaled = {"time": 777, "factor": 0.9, "targets": {"population": "cells", "neurons": [1, 3]}}
    shared = outcome(rule, rv.run(network(rule, timing, [scaled]), duration=END, **QUIET))
    full = outcome(rule, rv.run(network(rule, timing, [unshared(rule), scaled]), duration=END, **QUIET))
    assert_close(shared, full)
    assert len(np.unique(shared.round(6))) > 30

    model = network(rule, timing, [scaled])
    rv.run(model, "store", 1001, window=333, ranks=2, **QUIET)
    np.testing.assert_array_equal(
        outcome(rule, rv.run(model, "store", END, threads=2, progress=False)), shared
    )


@pytest.mark.parametrize("timing", TIMINGS)
@pytest.mark.parametrize("name", RULES)
def test_one_can_be_set_for_some_synapses(name: str, timing: str) -> None:
    rule = RULES[name]
    some = {"population": "cells", "neurons": [2, 4]}
    assigned = {"time": 2040, "variable": rule.variables[0], "factor": 0.5, "targets": some}
    model = network(rule, timing, [assigned])
    shared = outcome(rule, rv.run(model, duration=END, **QUIET))
    assert_close(
        shared,
        outcome(rule, rv.run(network(rule, timing, [unshared(rule), assigned]), duration=END, **QUIET)),
    )

    # One state is from just before the assignment, and one from just after it.
    for end, ranks in (2040, 2), (2040.1, 1), (END, 2):
        resumed = rv.run(model, "store", end, ranks=ranks, **QUIET)
    np.testing.assert_array_equal(outcome(rule, resumed), shared)


@pytest.mark.parametrize("timing", TIMINGS)
@pytest.mark.parametrize("last", [0.3, {"uniform": {"min": 0.1, "max": 0.3}}])
def test_a_new_parameter_holds_for_the_spikes_that_are_on_their_way(timing: str, last: Any) -> None:
    rule = RULES["increments"]

    def staged(assignments: list[dict[str, Any]]) -> Any:
        model = network(rule, timing, assignments)
        with rv.Simulation(model, **QUIET) as simulation:
            for value in 0.2, 0.05, last, 0.1:
                simulation.run(21)
                model.set(A, value)
            return outcome(rule, simulation.run(21))

    assert_close(staged([]), staged([unshared(rule)]))


@pytest.mark.parametrize(("name", "values"), [("pair", 1), ("triplet", 1), ("own trace", 3), ("dopamine", 5)])
def test_a_state_has_only_what_differs_between_synapses(name: str, values: int) -> None:
    rule, model = RULES[name], rv.Model()
    inputs = model.add_poisson_source("inputs", 1000, rate=30)
    cells = model.add_population("cells", 200, poisson=rv.Poisson(8000, 50))
    keys: dict[str, Any] = {"modulator": inputs[:1]} if rule.has_modulator else {}
    model.connect(
        inputs,
        cells,
        rv.AllToAll(),
        weight=rv.Uniform(1, 2),
        delay=1,
        synapse_model=rule.model,
        params=rule.params,
        **keys,
    )
    rv.run(model, "store", 200, **QUIET)
    saved = sum(it.stat().st_size for it in Path("store/state").rglob("*"))
    assert 4 < saved / 200_000 < 8 * values + 1
