"""Each rule of the library against its formula, summed over the pairs of spikes without the engine's help.

Sources fire in the very steps of their targets and then fall silent for seconds, and learning is switched
off and on. A step has 1 ms, so times are steps.
"""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from numpy.typing import NDArray

import ranvier as rv

from .support import ROOT

Times = NDArray[np.int64]
# The end of each stage, and whether it learns.
STAGES = [(5201, True), (6100, False), (16000, True)]
END = STAGES[-1][0]
TARGETS, SOURCES, WEIGHT, W_MAX = 2, 3, 3.0, 10.0
TAU_PLUS, TAU_MINUS, SLOW_PLUS, SLOW_MINUS = 15, 20, 101, 110
# Each is that of one projection, onto a population of its own, with its axonal part.
DELAYS: list[tuple[Any, int]] = [
    (0, 0),
    (1, 0),
    (1, 1),
    (7, 7),
    (7, 2),
    (7, 5),
    (600, 0),
    (rv.Uniform(2, 40), 0),
]


@dataclass
class Synapse:
    """The times at which spikes reach one synapse."""

    pre: Times
    post: Times
    # Whether a spike of the source comes before one of the target at the same time.
    is_pre_first: bool
    # By how much a read or a switch lags behind the clock.
    lag: int
    delay: int
    # The samples of its target, by variable.
    target: dict[str, NDArray[np.float64]]

    def learns_at(self, time: int) -> bool:
        return next(is_on for end, is_on in STAGES if time + self.lag <= end)

    def intervals(self) -> Iterator[tuple[int, Times]]:
        """Each spike of the source that learns, with those of the target since the one before."""
        found, last = self.post + self.is_pre_first, 0
        for time in self.pre[self.pre + self.lag <= END]:
            if self.learns_at(time):
                yield time, self.post[(found > last) & (found <= time)]
            last = time

    def pre_before(self, post: int) -> Times:
        return self.pre[self.pre < post + self.is_pre_first]


def trace(spikes: Times, time: int, tau: float) -> float:
    return float(np.exp((spikes - time) / tau).sum())


def by_pairs(at_post: Callable[..., float], at_pre: Callable[..., float]) -> Callable[[Synapse], float]:
    """All spikes pair. Each formula takes the weight, the other side's trace and its own side's slow one."""

    def weight(it: Synapse) -> float:
        w = WEIGHT
        for time, posts in it.intervals():
            for post in posts:
                w = at_post(
                    w,
                    trace(it.pre_before(post), post, TAU_PLUS),
                    trace(it.post[it.post < post], post, SLOW_MINUS),
                )
            w = at_pre(
                w,
                trace(it.post[it.post < time], time, TAU_MINUS),
                trace(it.pre[it.pre < time], time, SLOW_PLUS),
            )
        return w

    return weight


def potentiated(w: float, k: float, _: float = 0) -> float:
    return w + 0.02 * (W_MAX - w) * k


def depressed(w: float, m: float, _: float = 0) -> float:
    return w - 0.02 * w * m


def by_neighbours(scheme: str) -> Callable[[Synapse], float]:
    """Figure 7 of Morrison et al. (2008). As in NEST, two schemes take time 0 for a spike of the source."""

    def weight(it: Synapse) -> float:
        w = WEIGHT
        for time, posts in it.intervals():
            for post in posts if scheme == "symm" else posts[:1]:
                pres = it.pre_before(post)
                if scheme == "pre_centered":
                    earlier = it.post[it.post < post].max(initial=-1)
                    w = potentiated(
                        w, trace(pres[pres >= earlier + (1 if it.is_pre_first else 0)], post, TAU_PLUS)
                    )
                else:
                    w = potentiated(w, math.exp((pres.max(initial=0) - post) / TAU_PLUS))
            if len(posts) or scheme != "restr":
                w = depressed(w, trace(it.post[it.post < time][-1:], time, TAU_MINUS))
        return w

    return weight


DOPAMINE = np.array([120, 900, 5190, 5203, 6099, 6150, 11000, 15500])
TAU_C, TAU_N, BASELINE = 1000, 200, 1e-4


def with_dopamine(it: Synapse) -> float:
    """The weight gains the integral of c*(n - b), and both c and n are sums of exponentials."""
    jumps = [(t, 0.1 * trace(it.pre_before(t), t, TAU_PLUS)) for t in it.post]
    jumps += [(t, -0.15 * trace(it.post[it.post < t], t, TAU_MINUS)) for t in it.pre]
    starts = np.arange(END - it.lag)
    c = sum(
        size * np.exp(np.where(starts >= t, (t - starts) / TAU_C, -np.inf))
        for t, size in jumps
        if abs(size) > 1e-15
    )
    n = sum(np.exp(np.where(starts >= t, (t - starts) / TAU_N, -np.inf)) / TAU_N for t in DOPAMINE + 1)
    both = 1 / TAU_C + 1 / TAU_N
    gains = c * (n * -math.expm1(-both) / both - BASELINE * TAU_C * -math.expm1(-1 / TAU_C))
    return WEIGHT + float(np.sum(gains, where=[it.learns_at(start + 1) for start in range(len(starts))]))


def by_voltage(it: Synapse) -> float:
    """Clopath et al. (2010), with the defaults of their neuron. Its running means count 5 ms late."""

    def above(name: str) -> NDArray[np.float64]:
        return np.maximum(np.concatenate([np.zeros(6), it.target[name][:-5]]) + 70.6, 0)

    gains = 8e-5 * np.maximum(np.concatenate([[-70.6], it.target["V_m"]]) + 45.3, 0) * above("u_bar_plus")
    each_step = Synapse(**{**vars(it), "post": np.flatnonzero(gains) + it.delay})
    w, losses = WEIGHT, 14e-5 * above("u_bar_minus")
    for time, posts in each_step.intervals():
        w += sum(gains[t - it.delay] * trace(it.pre_before(t), t, TAU_PLUS) / TAU_PLUS for t in posts)
        seen = time - it.delay - it.is_pre_first
        w -= losses[seen] if seen > 0 else 0
    return w


PAIRS = {"tau_plus": TAU_PLUS, "lambda": 0.02, "Wmax": W_MAX}
TRIPLETS = {"Aplus": 0.01, "Aminus": 0.02, "Aplus_triplet": 0.003, "Aminus_triplet": 0.004}
RULES: dict[str, tuple[dict[str, Any], Callable[[Synapse], float]]] = {
    "stdp_synapse": (PAIRS, by_pairs(potentiated, depressed)),
    "stdp_pl_synapse_hom": (PAIRS, by_pairs(lambda w, k, _: w + 0.02 * w**0.4 * k, depressed)),
    "stdp_triplet_synapse": (
        {"tau_plus": TAU_PLUS, "Wmax": W_MAX, **TRIPLETS},
        by_pairs(lambda w, k, o: w + k * (0.01 + 0.003 * o), lambda w, m, r: w - m * (0.02 + 0.004 * r)),
    ),
    "vogels_sprekeler_synapse": (
        {"tau": TAU_PLUS, "eta": 0.02, "Wmax": W_MAX},
        by_pairs(lambda w, k, _: w + 0.02 * k, lambda w, m, _: w + 0.02 * (m - 0.12)),
    ),
    **{f"stdp_nn_{it}_synapse": (PAIRS, by_neighbours(it)) for it in ("symm", "restr", "pre_centered")},
    "stdp_dopamine_synapse": (
        {"tau_plus": TAU_PLUS, "A_plus": 0.1, "A_minus": 0.15, "b": BASELINE, "Wmin": -50, "Wmax": 50},
        with_dopamine,
    ),
    "clopath_synapse": ({"tau_x": TAU_PLUS, "Wmax": W_MAX}, by_voltage),
}
LIBRARY = Path(ROOT, "crates/model/synapse-models")
BUILT_IN = sorted(it.stem for it in LIBRARY.glob("built-in/*.toml"))


def test_every_rule_that_learns_has_a_formula_here() -> None:
    coupling = {"gap_junction", "graded_synapse", "rate_connection"}
    assert {it.stem for it in LIBRARY.rglob("*.toml")} - coupling == set(RULES)


def trains(seed: int) -> tuple[list[list[int]], list[list[int]]]:
    """When the targets are kicked, and when the sources fire, in bursts around spikes of all targets."""
    random = np.random.default_rng(seed)
    bursts = np.array([110, 700, 2450, 5185, 5600, 6085, 7490, 15900])
    kicks = [np.union1d(random.choice(np.arange(10, END, 10), 400), bursts) for _ in range(TARGETS)]
    offsets: list[Any] = [[0], [0, 1, 7, 13, 14, 15, 16], random.choice(np.arange(-20, 20), 6, replace=False)]
    return [(it - 1).tolist() for it in kicks], [
        sorted(np.add.outer(bursts, it).ravel().tolist()) for it in offsets
    ]


@pytest.mark.parametrize(
    ("name", "is_listed"), [*((it, False) for it in RULES), *((it, True) for it in BUILT_IN)]
)
def test_a_rule_gives_the_weights_of_its_formula(name: str, is_listed: bool) -> None:
    """A built-in rule runs as equations if a parameter `is_listed` for each synapse."""
    (params, formula), model = RULES[name], rv.Model(dt=1)
    kicks, fired = trains(1)
    sources, teachers = model.add_spike_source("sources", fired), model.add_spike_source("teachers", kicks)
    keys: dict[str, Any] = {"synapse_model": name, "params": params, "weight": WEIGHT}
    if is_listed:
        keys["params"] = {**params, "Kplus": np.where(np.eye(TARGETS, SOURCES), 1e-300, 0)}
    if "dopamine" in name:
        keys["modulator"] = model.add_spike_source("dopamine", [DOPAMINE.tolist()])
    variables = ["V_m", "u_bar_plus", "u_bar_minus"] if "clopath" in name else []
    kind = (
        ("aeif_psc_delta_clopath", {"I_sp": 0, "b": 0})
        if variables
        else ("iaf_psc_delta", {"V_th": 100, "t_ref": 0})
    )
    cells = [
        model.add_population(f"cells{nth}", TARGETS, *kind, record=dict.fromkeys(variables, TARGETS))
        for nth in range(len(DELAYS))
    ]
    for targets, (delay, axonal) in zip(cells, DELAYS, strict=True):
        model.connect(sources, targets, rv.AllToAll(), delay=delay, axonal_delay=axonal or None, **keys)
    for targets in cells:
        model.connect(teachers, targets, rv.OneToOne(), weight=400, delay=1)
    with rv.Simulation(model, threads=1, progress=False) as simulation:
        for end, is_on in STAGES:
            for nth in range(len(DELAYS)):
                model.set(f"projections.{nth}.learning", is_on)
            run = simulation.run(end - simulation.time)

    for nth, (_, axonal) in enumerate(DELAYS):
        table, spikes, expected = run.weights(projection=nth), run.spikes(f"cells{nth}"), []
        samples = {it: run.samples(it, f"cells{nth}").values.reshape(-1, TARGETS) for it in variables}
        shortest = 2 if nth == len(DELAYS) - 1 else int(table.delay[0])
        for source, target, delay in zip(table.source, table.target, table.delay.astype(int), strict=True):
            synapse = Synapse(
                pre=np.array(fired[source - table.source.min()]) + axonal,
                post=spikes.steps[spikes.neurons == target].astype(np.int64) + delay - axonal,
                is_pre_first=bool(delay == axonal),
                lag=max(shortest, 1) - axonal,
                delay=delay - axonal,
                target={name: it[:, target - table.target.min()] for name, it in samples.items()},
            )
            assert len(synapse.post) > 200
            expected.append(formula(synapse))
        np.testing.assert_allclose(table.weight, expected, rtol=1e-11, err_msg=f"{DELAYS[nth]}")
        assert np.abs(table.weight - WEIGHT).max() > 1e-4
