"""Synapses whose variables change between events, against arithmetic."""

import math
from typing import Any

import numpy as np
import pytest
import scipy.integrate

import ranvier as rv

QUIET: dict[str, Any] = {"progress": False, "threads": 1}


def one_synapse(rule: rv.SynapseModel | str, times: list[float], **keys: Any) -> rv.Model:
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


def test_a_variable_follows_a_new_weight_only_from_when_it_is_set() -> None:
    model = one_synapse(rv.SynapseModel("own", "w : 1; dy/dt = (w - y)/(50*ms) : 1", initial="y = w"), [])
    model.set("projections.0.assignments", [{"time": 400, "weight": 0}])
    (follower,) = rv.run(model, duration=450, **QUIET).weights(variable="y").weight
    assert follower == pytest.approx(10 * math.exp(-1), rel=1e-12)


@pytest.mark.parametrize("hours", [0.01, 1, 100, 1000, 1e8])
@pytest.mark.parametrize("is_drawn", [False, True])
def test_a_chain_of_slow_leaks_keeps_its_digits(hours: float, is_drawn: bool) -> None:
    """The terms of its expanded solution grow with the square of the time constant, and cancel."""
    chain = ("x", "1"), ("y", "x"), ("u", "y")
    lines = [f"d{it}/dt = {drive}/(100*ms) - {it}/(tau*ms) : 1" for it, drive in chain]
    equations = "; ".join(["w : 1", "z : 1", "own_tau : 1", *lines])
    rule = rv.SynapseModel("own", equations, on_pre="z = u; own_tau = tau", params={"tau": 1})
    tau = 3.6e6 * hours
    run = rv.run(
        one_synapse(rule, [100], params={"tau": rv.Uniform(tau, 2 * tau) if is_drawn else tau}),
        duration=110,
        **QUIET,
    )
    (tau,) = run.weights(variable="own_tau").weight
    expected, _ = scipy.integrate.quad(lambda t: t**2 / 2e6 * math.exp(-t / tau), 0, 100)
    assert run.weights(variable="z").weight[0] == pytest.approx(expected, rel=1e-10)


@pytest.mark.parametrize("seed", range(20))
def test_random_chains_with_products_agree_with_a_numerical_integration(seed: int) -> None:
    """Time constants are quick or very slow, equal or close together, and shared or drawn."""
    random = np.random.default_rng(seed)
    scales = random.choice([2, 20, 1e3, 1e6, 1e10], 2)
    taus = random.choice(scales, 5) * (1 + random.choice([0, 0, 1e-12, 1e-5, 0.3], 5))
    drives = [[], [0], [1], [2, *random.choice(3, random.integers(2))], [3]]
    starts = random.choice([0, 0, 1], 5)
    lines = [
        f"dx{k}/dt = {'*'.join(f'x{it}' for it in drives[k]) or 1}/(30*ms) - x{k}/(tau{k}*ms) : 1; own{k} : 1"
        for k in range(5)
    ]
    rule = rv.SynapseModel(
        "own",
        "; ".join(["w : 1", *lines]),
        initial="; ".join(f"x{k} = {starts[k]}; own{k} = tau{k}" for k in range(5)),
        params={f"tau{k}": float(tau) for k, tau in enumerate(taus)},
    )
    drawn = {f"tau{k}": rv.Uniform(tau, 1.001 * tau) for k, tau in enumerate(taus) if random.random() < 0.15}
    times = [100, 700, 3000]
    with rv.Simulation(one_synapse(rule, [], params=drawn), **QUIET) as simulation:
        seen = []
        for time in times:
            simulation.advance(round(time + 1.1 - simulation.time, 1))
            seen.append([simulation.weights(variable=f"x{k}").weight[0] for k in range(5)])
        taus = np.array([simulation.weights(variable=f"own{k}").weight[0] for k in range(5)])

    def slopes(_: float, x: Any) -> Any:
        return np.array([np.prod(x[drive]) for drive in drives]) / 30 - x / taus

    options: dict[str, Any] = {"t_eval": times, "rtol": 1e-13, "atol": 1e-25, "max_step": 1}
    expected = scipy.integrate.solve_ivp(slopes, (0, 3000), starts, "DOP853", **options).y.T
    np.testing.assert_allclose(seen, expected, rtol=1e-9)
