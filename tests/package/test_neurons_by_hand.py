"""Each neuron of the library against its equations as SciPy solves them, with only its parameters in common.

Spikes reach each receptor with delays from 0 on, before and after a long silence. The neurons stay below
their thresholds, since `tests/against_nest` compares the spikes.
"""

import itertools
import tomllib
from collections.abc import Callable
from dataclasses import dataclass, field
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest
from numpy import exp
from numpy.typing import NDArray
from scipy.integrate import solve_ivp
from scipy.special import gamma, gammainc

import ranvier as rv

from .support import ROOT

DT, SENT, END = 0.1, [5.0, 5.3, 3000.0], 3010.0
TIMES = np.arange(1, round(END / DT) + 1) * DT
DELAYS = [0, 0.1, 0.2, 1.7]
LIBRARY = ROOT / "crates/model/neuron-models"
BUILT_IN = {"C_m": 250, "tau_m": 10, "E_L": -70, "tau_syn_ex": 2, "tau_syn_in": 2}

Values = NDArray[np.float64]
Kernel = Callable[[Values], Values]
# From the parameters, the state and the synaptic current to the state's derivative.
Slopes = Callable[[Any, Values, float], list[float]]


@dataclass
class Input:
    """A spike starts its weight times a kernel: a current, or a conductance if there is a driving force."""

    weight: float
    kernel: Kernel | None
    force: Callable[[float], float] = lambda _: 1
    receptor: int | str | None = None


@dataclass
class Neuron:
    slopes: Slopes
    initial: list[float]
    inputs: list[Input]
    params: dict[str, Any] = field(default_factory=dict)
    variable: str = "V_m"
    # By how much a spike acts before it arrives.
    lead: float = 0


def decay(tau: float) -> Kernel:
    return lambda t: exp(-t / tau)


def alpha(tau: float) -> Kernel:
    return lambda t: t / tau * exp(1 - t / tau)


def beta(rise: float, fall: float) -> Kernel:
    peak = np.log(fall / rise) * rise * fall / (fall - rise)
    return lambda t: (exp(-t / fall) - exp(-t / rise)) / (exp(-peak / fall) - exp(-peak / rise))


def towards(reversal: float, sign: float = 1) -> Callable[[float], float]:
    return lambda v: sign * (reversal - v)


def leaky(p: Any, y: Values, current: float) -> list[float]:
    leak = next((vars(p)[it] for it in ("g_L", "g_m", "g") if it in vars(p)), None) or p.C_m / p.tau_m
    return [(leak * (p.E_L - y[0]) + current) / p.C_m]


def adex(p: Any, y: Values, current: float) -> list[float]:
    upswing = p.g_L * p.Delta_T * exp((y[0] + 50.4) / p.Delta_T)
    return [*leaky(p, y, current + upswing - y[1]), (p.a * (y[0] - p.E_L) - y[1]) / p.tau_w]


def squid_rates(v: float) -> list[tuple[float, float]]:
    return [
        (0.1 * (v + 40) / (1 - exp(-(v + 40) / 10)), 4 * exp(-(v + 65) / 18)),
        (0.07 * exp(-(v + 65) / 20), 1 / (1 + exp(-(v + 35) / 10))),
        (0.01 * (v + 55) / (1 - exp(-(v + 55) / 10)), 0.125 * exp(-(v + 65) / 80)),
    ]


def traub_rates(v: float) -> list[tuple[float, float]]:
    return [
        (0.32 * (13 - v) / (exp((13 - v) / 4) - 1), 0.28 * (v - 40) / (exp((v - 40) / 5) - 1)),
        (0.128 * exp((17 - v) / 18), 4 / (1 + exp((40 - v) / 5))),
        (0.032 * (15 - v) / (exp((15 - v) / 5) - 1), 0.5 * exp((10 - v) / 40)),
    ]


def interneuron_rates(v: float) -> list[tuple[float, float]]:
    return [
        (40 * (v - 75.5) / (1 - exp(-(v - 75.5) / 13.5)), 1.2262 / exp(v / 42.248)),
        (0.0035 / exp(v / 24.186), 0.017 * (51.25 + v) / (1 - exp(-(51.25 + v) / 5.2))),
        (0.014 * (v + 44) / (1 - exp(-(v + 44) / 2.3)), 0.0043 / exp((v + 44) / 34)),
        ((v - 95) / (1 - exp(-(v - 95) / 11.8)), 0.025 / exp(v / 22.222)),
    ]


def gated(
    rates: Callable[[float], list[tuple[float, float]]], v: float, shift: float = 0
) -> tuple[Slopes, list[float]]:
    """The slopes of a neuron with such gates, and its first state, which as in NEST ignores the `shift`."""

    def slopes(p: Any, y: Values, current: float) -> list[float]:
        potassium = p.g_K * y[3] ** 4 if len(y) == 4 else p.g_Kv1 * y[3] ** 4 + p.g_Kv3 * y[4] ** 2
        current += p.g_Na * y[1] ** 3 * y[2] * (p.E_Na - y[0]) + potassium * (p.E_K - y[0])
        gates = zip(rates(y[0] - shift), y[1:], strict=True)
        return [*leaky(p, y, current), *(opening * (1 - x) - closing * x for (opening, closing), x in gates)]

    return slopes, [v, *(opening / (opening + closing) for opening, closing in rates(v))]


def neural_mass(p: Any, y: Values, drive: float) -> list[float]:
    inputs = p.ex_to_ex * y[0] - p.in_to_ex * y[1] + drive, p.ex_to_in * y[0] - p.in_to_in * y[1]
    gains = 1 / (1 + exp(-p.slope * (np.array(inputs) - p.theta)))
    return list(((1 - y) * gains - y) / [p.tau_ex, p.tau_in])


def parameters(name: str) -> Any:
    file = LIBRARY / f"{name}.toml"
    return SimpleNamespace(**(tomllib.loads(file.read_text())["params"] if file.exists() else BUILT_IN))


def by_sign(name: str, shape: Callable[[float], Kernel], weight: float) -> list[Input]:
    p = parameters(name)
    if "cond" in name:
        return [
            Input(weight, shape(p.tau_syn_ex), towards(p.E_ex)),
            Input(-weight, shape(p.tau_syn_in), towards(p.E_in, -1)),
        ]
    return [Input(weight, shape(p.tau_syn_ex)), Input(-weight, shape(p.tau_syn_in))]


def by_number(weight: float, kernels: list[Kernel], reversals: tuple[float, ...] = ()) -> list[Input]:
    forces = [towards(it) for it in reversals] or [lambda _: 1] * len(kernels)
    return [Input(weight, *it, nth + 1) for nth, it in enumerate(zip(kernels, forces, strict=True))]


def shape_of(name: str) -> Callable[[float], Kernel]:
    return alpha if "alpha" in name or "glif" in name else decay


def nmda(t: Values) -> Values:
    """After Skaar et al. (2025), a spike opens a share of its source's receptors that are still closed."""
    first, opened, total = gamma(0.98) * gammainc(0.98, 1), 0.0, np.zeros_like(t)
    for nth, (last, sent) in enumerate(itertools.pairwise([0.0, *SENT][: len(t) + 1])):
        opened *= exp((last - sent) / 100)
        jump = first + np.expm1(-1) * opened
        opened, total[nth] = opened + jump, jump * exp(-t[nth] / 100)
    return total


TWO = {"tau_syn": [0.5, 3]}
REVERSALS = {"E_rev": [0, -85]}
JUMPS = [Input(2, None), Input(-2, None)]
NEURONS = {
    **{it: Neuron(leaky, [-70], by_sign(it, shape_of(it), 100)) for it in ("iaf_psc_exp", "iaf_psc_alpha")},
    **{
        it: Neuron(leaky, [-70], by_sign(it, shape_of(it), 5))
        for it in ("iaf_cond_exp", "iaf_cond_alpha", "iaf_cond_exp_sfa_rr")
    },
    **{
        it: Neuron(adex, [-70.6, 0], by_sign(it, shape_of(it), 5 if "cond" in it else 100))
        for it in ("aeif_cond_exp", "aeif_cond_alpha", "aeif_psc_exp")
    },
    **{
        it: Neuron(leaky, [parameters(it).E_L], by_number(30, [shape_of(it)(0.5), shape_of(it)(3)]), TWO)
        for it in ("iaf_psc_exp_multisynapse", "iaf_psc_alpha_multisynapse", "glif_psc")
    },
    "iaf_psc_delta": Neuron(leaky, [-70], JUMPS),
    "aeif_psc_delta_clopath": Neuron(adex, [-70.6, 0], JUMPS),
    "aeif_cond_alpha_multisynapse": Neuron(
        adex, [-70.6, 0], by_number(2, [alpha(0.5), alpha(3)], (0, -85)), TWO | REVERSALS
    ),
    "aeif_cond_beta_multisynapse": Neuron(
        adex,
        [-70.6, 0],
        by_number(2, [beta(0.5, 2), beta(1, 6)], (0, -85)),
        {"tau_rise": [0.5, 1], "tau_decay": [2, 6]} | REVERSALS,
    ),
    "gif_cond_exp_multisynapse": Neuron(
        leaky, [-70], by_number(2, [decay(0.5), decay(3)], (0, -85)), TWO | REVERSALS | {"lambda_0": 0}
    ),
    "gif_psc_exp": Neuron(
        leaky,
        [-70],
        [Input(100, decay(0.5)), Input(-100, decay(2))],
        {"tau_syn_ex": 0.5, "lambda_0": 0},
        lead=DT,
    ),
    "glif_cond": Neuron(leaky, [-78.85], by_number(2, [alpha(0.2), alpha(2)], (0, -85))),
    "glif_psc_double_alpha": Neuron(
        leaky, [-78.85], by_number(30, [lambda t: alpha(2)(t) + 0.3 * alpha(6)(t)])
    ),
    "hh_psc_alpha": Neuron(*gated(squid_rates, -65), by_sign("hh_psc_alpha", alpha, 40)),
    "hh_psc_alpha_gap": Neuron(
        *gated(interneuron_rates, -69.60401191631222), by_sign("hh_psc_alpha_gap", alpha, 20)
    ),
    "hh_cond_exp_traub": Neuron(
        gated(traub_rates, -60, -50)[0],
        gated(traub_rates, -60)[1],
        by_sign("hh_cond_exp_traub", decay, 2),
        {"V_T": -50},
    ),
    "iaf_bw_2001": Neuron(
        leaky,
        [-70],
        [
            Input(5, decay(2), towards(0), "AMPA"),
            Input(5, decay(5), towards(-80), "GABA"),
            Input(20, nmda, lambda v: -v / (1 + exp(-0.062 * v) / 3.57), "NMDA"),
        ],
        {"E_in": -80},
    ),
    "wilson_cowan": Neuron(neural_mass, [0, 0], [Input(0.1, decay(5))], variable="rate"),
}


def test_every_neuron_that_takes_spikes_is_checked_here() -> None:
    with_input = {it.stem for it in LIBRARY.glob("*.toml") if "receptors" in tomllib.loads(it.read_text())}
    assert with_input - set(NEURONS) == {"izhikevich", "parrot_neuron", "ignore_and_fire"}


def simulate(name: str, params: dict[str, Any], variable: str | None, **keys: Any) -> rv.Run:
    """One neuron for each delay."""
    model = rv.Model()
    # An NMDA receptor reads these parameters of its source.
    times = " or ".join(f"t == {it}*ms" for it in SENT)
    gating = {"alpha": 0.5, "tau_rise_NMDA": 2, "tau_decay_NMDA": 100}
    source = model.add_population(
        "source", 1, rv.NeuronModel("timed", "x : 1", threshold=times, params=gating)
    )
    cells = model.add_population(
        "cells", len(DELAYS), name, params, record={variable: len(DELAYS)} if variable else None
    )
    for nth, delay in enumerate(DELAYS):
        model.connect(source, cells[nth], rv.AllToAll(), delay=delay, **keys)
    return rv.run(model, duration=END, threads=1, progress=False)


def by_delay(run: rv.Run, variable: str) -> Values:
    return run.samples(variable).values.reshape(-1, len(DELAYS)).T


def solved(name: str, neuron: Neuron, spike: Input, onsets: Values, times: Values) -> Values:
    """The first variable at some `times`, if the spike acts from each of the `onsets`."""
    p, state, values = parameters(name), np.array(neuron.initial, float), np.empty_like(times)
    kernel = spike.kernel or np.zeros_like
    for count, span in enumerate(itertools.pairwise([0, *onsets, END + DT])):

        def slopes(t: float, y: Values, began: Values = onsets[:count]) -> list[float]:
            opened = kernel(t - began).sum()
            return neuron.slopes(p, y, spike.weight * opened * spike.force(y[0]))

        solution = solve_ivp(slopes, span, state, "LSODA", dense_output=True, rtol=1e-10, atol=1e-12)
        is_within, state = (times > span[0]) & (times <= span[1]), solution.y[:, -1].copy()
        assert solution.sol
        values[is_within] = solution.sol(times[is_within])[0]
        state[0] += 0 if spike.kernel else spike.weight
    return values


@pytest.mark.parametrize(
    ("name", "nth"), [(name, nth) for name, it in NEURONS.items() for nth in range(len(it.inputs))]
)
def test_a_neuron_answers_a_spike_as_its_equations_say(name: str, nth: int) -> None:
    neuron, spike = NEURONS[name], NEURONS[name].inputs[nth]
    run = simulate(name, neuron.params, neuron.variable, weight=spike.weight, receptor=spike.receptor)
    for delay, seen in zip(DELAYS, by_delay(run, neuron.variable), strict=True):
        # At the very time of its arrival, a spike shows only if it has a delay.
        arrivals = np.array(SENT) + delay
        is_compared = np.abs(np.subtract.outer(TIMES, arrivals)).min(axis=1) > DT / 2
        times = TIMES[is_compared]
        expected = solved(name, neuron, spike, arrivals - neuron.lead, times)
        # A spike that acts a step late is off by 1% of its effect or more.
        effect = np.ptp(expected[times > SENT[-1] - 1])
        assert effect > 1e-4
        np.testing.assert_allclose(
            seen[is_compared], expected, rtol=0, atol=2e-3 * effect, err_msg=f"delay {delay}"
        )


@pytest.mark.parametrize("is_consistent", [True, False])
def test_izhikevich_takes_the_steps_of_its_paper(is_consistent: bool) -> None:
    """A weight is a jump, or else a current in the step of its arrival, or with a delay of 0 in the next."""
    run = simulate("izhikevich", {"consistent_integration": is_consistent}, "V_m", weight=3)
    for delay, seen in zip(DELAYS, by_delay(run, "V_m"), strict=True):
        v, u, expected, steps = -65.0, -13.0, [], {round((it + max(delay, DT)) / DT) for it in SENT}
        for step in range(1, len(seen) + 1):
            weight = 3 * (step in steps)
            if is_consistent:
                v += weight * (delay == 0)
                v, u = (
                    v + DT * (0.04 * v * v + 5 * v + 140 - u) + weight * (delay > 0),
                    u + DT * 0.02 * (0.2 * v - u),
                )
            else:
                for _ in range(2):
                    v += DT / 2 * (0.04 * v * v + 5 * v + 140 - u + weight)
                u += DT * 0.02 * (0.2 * v - u)
            expected.append(v)
        np.testing.assert_allclose(seen, expected, rtol=1e-10, err_msg=f"delay {delay}")


def test_a_parrot_fires_at_the_first_end_of_a_step_after_a_spike_has_been_sent() -> None:
    spikes = simulate("parrot_neuron", {}, None, weight=1).spikes("cells")
    for neuron, delay in zip(np.unique(spikes.neurons), DELAYS, strict=True):
        np.testing.assert_allclose(spikes.times[spikes.neurons == neuron], np.array(SENT) + max(delay, DT))


def test_ignore_and_fire_keeps_its_rhythm() -> None:
    spikes = simulate("ignore_and_fire", {}, None, weight=1).spikes("cells")
    np.testing.assert_allclose(spikes.times, np.repeat(np.arange(100.1, END, 100), len(DELAYS)))
