"""Run Brian 2's examples of plasticity on given spike trains, and print what they give.

    python -m tools.validation.synapses_in_brian > tests/package/synapses_in_brian.json

`tests/package/test_synapse_models.py` gives Ranvier the same texts, and compares. It needs no Brian for that.
"""

import json
from typing import Any

import numpy as np

DT_MS, DELAY_MS, DURATION_MS, INPUTS = 0.1, 1.0, 5000, 100
NEURON = """
dv/dt = (ge*(0*mV - v) - 74*mV - v) / (10*ms) : volt
dge/dt = -ge / (5*ms) : 1
"""
THRESHOLD, RESET = "v > -54*mV", "v = -60*mV"
TRACES = """
w : 1
dApre/dt = -Apre / (20*ms) : 1 (event-driven)
dApost/dt = -Apost / (25*ms) : 1 (event-driven)
"""
# The equations, on_pre and on_post of each.
SYNAPSES = {
    "song": (
        TRACES,
        "ge_post += w; Apre += 0.001; w = clip(w + Apost, 0, 0.1)",
        "Apost -= 0.00085; w = clip(w + Apre, 0, 0.1)",
    ),
    "vogels": (
        TRACES,
        "Apre += 1; w = clip(w + (Apost - 7)*2e-5, 0, 0.1); ge_post += w",
        "Apost += 1; w = clip(w + Apre*2e-5, 0, 0.1)",
    ),
    "triplet": (
        TRACES + "dslow/dt = -slow / (125*ms) : 1 (event-driven)",
        "ge_post += w; w = clip(w - 3e-4*Apost, 0, 0.1); Apre += 1",
        "w = clip(w + Apre*(1e-4 + 1e-5*slow), 0, 0.1); Apost += 1; slow += 1",
    ),
    "depressing": (
        TRACES + "du/dt = (0.6 - u)/(50*ms) : 1 (event-driven)\ndx/dt = (1 - x)/(80*ms) : 1 (event-driven)",
        "ge_post += w*u*x; x *= 1 - u/8; u += 0.6*(1 - u); Apre += 0.004; w = clip(w + Apost + 2e-3, 0, 0.1)",
        "Apost -= 0.008; w = clip(w + Apre, 0, 0.1)",
    ),
}


def inputs() -> tuple[Any, Any, Any]:
    """The step and the source of each spike, and the first weight of each source's synapse."""
    random = np.random.RandomState(1)
    steps, sources = np.nonzero(random.random_sample((int(DURATION_MS / DT_MS) - 100, INPUTS)) < 0.0018)
    return steps + 1, sources, random.uniform(0.02, 0.08, INPUTS)


def in_brian(equations: str, on_pre: str, on_post: str) -> dict[str, list[float]]:
    import brian2 as b2

    b2.prefs.codegen.target, b2.defaultclock.dt = "numpy", DT_MS * b2.ms
    steps, sources, weights = inputs()
    # Brian stamps a spike with the beginning of its step, and Ranvier with the end.
    source = b2.SpikeGeneratorGroup(INPUTS, sources, (steps - 1) * DT_MS * b2.ms)
    cell = b2.NeuronGroup(1, NEURON, threshold=THRESHOLD, reset=RESET, method="euler")
    cell.v = -60 * b2.mV
    synapses = b2.Synapses(source, cell, equations, on_pre=on_pre, on_post=on_post, delay=DELAY_MS * b2.ms)
    synapses.connect()
    synapses.w, spikes = weights, b2.SpikeMonitor(cell)
    b2.Network(source, cell, synapses, spikes).run(DURATION_MS * b2.ms)
    return {"steps": [round(ms / DT_MS) + 1 for ms in spikes.t / b2.ms], "weights": list(synapses.w[:])}


if __name__ == "__main__":
    print(json.dumps({name: in_brian(*texts) for name, texts in SYNAPSES.items()}))
