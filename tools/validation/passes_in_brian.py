"""Run synapses that act on a clock in Brian 2, on given spike trains, and print what they give.

    python -m tools.validation.passes_in_brian > tests/package/passes_in_brian.json

`tests/package/test_passes.py` gives Ranvier the same texts, and compares. It needs no Brian for that.
"""

import json
from dataclasses import dataclass
from typing import Any

import numpy as np

DT_MS, DURATION_MS, INPUTS, CELLS, NORMALISING_MS = 0.1, 1000, 12, 3, 20
NEURON = """
dv/dt = ((ge + g)*(0*mV - v) - 70*mV - v + u) / (10*ms) : volt
dge/dt = -ge / (5*ms) : 1
g : 1
u : volt
"""
THRESHOLD, RESET = "v > -54*mV", "v = -60*mV"


@dataclass(frozen=True)
class Case:
    """The texts of a synapse, which both simulators take, and how its weights are normalised."""

    equations: str
    on_pre: str
    on_post: str | None = None
    method: str | None = None
    normalise: str | None = None


TRACES = "w : 1\ndpre_/dt = -pre_/(20*ms) : 1 (event-driven)\ndpost_/dt = -post_/(25*ms) : 1 (event-driven)"
STDP = "ge_post += w; pre_ += 1; w = clip(w - 0.01*post_, 0, 1)", "post_ += 1; w = clip(w + 0.02*pre_, 0, 1)"
CASES = {
    "nmda": Case(
        """
        w : 1
        ds/dt = -s/(100*ms) + 0.5*x*(1 - s)/ms : 1 (clock-driven)
        dx/dt = -x/(2*ms) : 1 (clock-driven)
        u_post = 5*w*s*(0*mV - v_post)/(1 + exp(-0.062*v_post/mV)/3.57) : volt (summed)
        """,
        "x += 1",
        method="rk2",
    ),
    "linear": Case(
        """
        w : 1
        ds/dt = (x - s)/(7*ms) : 1 (clock-driven)
        dx/dt = -x/(3*ms) : 1 (clock-driven)
        g_post = 2*w*s : 1 (summed)
        """,
        "x += 1",
        "w *= 0.99 + s/20",
    ),
    "calcium": Case(
        """
        dw/dt = (30*(1 - w)*int(c > 1.3) - 9*w*int(c > 1) + w*(v_post/mV + 60))/(20*second) : 1 (clock-driven)
        dc/dt = -c/(20*ms) : 1 (clock-driven)
        """,
        "c += 0.6; ge_post += w",
        "c += 1.1",
        method="euler",
    ),
    "divide": Case(TRACES, *STDP, normalise="divide"),
    "subtract": Case(TRACES, *STDP, normalise="subtract"),
}
DELAYS_MS = 0, 1


def inputs() -> tuple[Any, Any, Any]:
    """The step and the source of each spike, and the first weights with a row for each target."""
    random = np.random.RandomState(2)
    steps, sources = np.nonzero(random.random_sample((int(DURATION_MS / DT_MS) - 100, INPUTS)) < 0.003)
    return steps + 1, sources, random.randint(100, 300, (CELLS, INPUTS)) / 1024


def in_brian(case: Case, delay_ms: float) -> dict[str, list[float]]:
    import brian2 as b2

    b2.prefs.codegen.target, b2.defaultclock.dt = "numpy", DT_MS * b2.ms
    steps, sources, weights = inputs()
    # Brian stamps a spike with the beginning of its step, and Ranvier with the end.
    source = b2.SpikeGeneratorGroup(INPUTS, sources, (steps - 1) * DT_MS * b2.ms)
    cells = b2.NeuronGroup(CELLS, NEURON, threshold=THRESHOLD, reset=RESET, method="euler")
    cells.v = -60 * b2.mV
    keys = {"on_pre": case.on_pre, "on_post": case.on_post} | ({"method": case.method} if case.method else {})
    # Brian solves groups in the order of their names, and these have to see the neurons before those move on.
    synapses = b2.Synapses(source, cells, case.equations, delay=delay_ms * b2.ms, name="early", **keys)
    synapses.connect()
    synapses.w, spikes = weights.T.ravel(), b2.SpikeMonitor(cells)

    def normalise() -> None:
        now, wanted = synapses.w[:].reshape(INPUTS, CELLS), weights.sum(axis=1)
        new = (
            now * wanted / now.sum(0) if case.normalise == "divide" else now + (wanted - now.sum(0)) / INPUTS
        )
        synapses.w = np.clip(new, 0, 1).ravel()

    network = b2.Network(source, cells, synapses, spikes)
    if case.normalise:
        # A periodic pass comes between the spikes of the sources and those of the targets.
        network.add(b2.NetworkOperation(normalise, dt=NORMALISING_MS * b2.ms, when="synapses", order=0))
    network.run(DURATION_MS * b2.ms)
    return {
        "steps": [round(ms / DT_MS) + 1 for ms in spikes.t / b2.ms],
        "voltages": list(cells.v[:] / b2.mV),
        "weights": list(synapses.w[:].reshape(INPUTS, CELLS).T.ravel()),
    }


if __name__ == "__main__":
    print(json.dumps({f"{name} {ms}": in_brian(it, ms) for name, it in CASES.items() for ms in DELAYS_MS}))
