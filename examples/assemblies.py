"""Assemblies that form under normalisation, after Litwin-Kumar and Doiron (2014), Nat. Commun. 5:5319.

    python examples/assemblies.py

Eight groups of excitatory neurons are stimulated in turn. Neurons that fire together strengthen their
synapses by the triplet rule, and inhibition learns to hold their rates. Every 20 ms each neuron's excitatory
weights return to their first sum, so the synapses within its group can only grow at the cost of the others.
"""

from typing import Any

import numpy as np

import ranvier as rv

GROUPS, GROUP, STIMULUS_MS, PAUSE_MS = 8, 100, 500, 500


def network(duration_ms: float) -> rv.Model:
    """Return the network with its stimuli for so long."""
    model = rv.Model(name="assemblies")
    keys: dict[str, Any] = {"poisson": rv.Poisson(8000, 22), "V_m": rv.Uniform(-70, -55)}
    excitatory, inhibitory = (
        model.add_population("E", GROUPS * GROUP, **keys),
        model.add_population("I", 200, **keys),
    )
    for nth, start in enumerate(np.arange(0, duration_ms, STIMULUS_MS + PAUSE_MS)):
        first = nth % GROUPS * GROUP
        model.stimulate(
            excitatory[first : first + GROUP], rv.Current(250, start=start, stop=start + STIMULUS_MS)
        )
    rule = rv.PairwiseBernoulli(0.2)
    model.connect(
        excitatory,
        excitatory,
        rule,
        weight=10,
        delay=1,
        synapse_model="stdp_triplet_synapse",
        params={"Wmax": 60, "Aplus_triplet": 0.02, "Aminus": 0.02},
        normalise={"every": 20, "method": "subtract"},
    )
    model.connect(excitatory, inhibitory, rule, weight=30, delay=1)
    model.connect(inhibitory, inhibitory, rule, weight=-100, delay=1)
    balancing: dict[str, Any] = {
        "synapse_model": "vogels_sprekeler_synapse",
        "params": {"Wmax": -500, "eta": 0.1, "alpha": 0.2},
    }
    model.connect(inhibitory, excitatory, rule, weight=-100, delay=1, **balancing)
    return model


def mean_weights(run: rv.Run) -> tuple[float, float]:
    """Return the mean excitatory weight within the groups and that between them, in pA."""
    learnt = run.weights(projection=0)
    is_within = learnt.source // GROUP == learnt.target // GROUP
    return float(learnt.weight[is_within].mean()), float(learnt.weight[~is_within].mean())


if __name__ == "__main__":
    within, between = mean_weights(rv.run(network(48_000), duration=48_000))
    print(f"all weights began at 10 pA; within groups: {within:.1f} pA, between groups: {between:.1f} pA")
