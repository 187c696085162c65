"""Learning from a reward that comes late, after Izhikevich (2007), Cereb. Cortex 17:2443.

    python examples/reward.py

A random network is shown one of 16 stimuli every 100 to 300 ms, each of which excites 50 of its neurons.
Up to a second after the first of them, a reward reaches all synapses. Others have come in between, and yet
the synapses from the first one's neurons grow most. Each keeps a trace of its recent pairs of spikes,
which dopamine turns into a change of its weight.
"""

import numpy as np

import ranvier as rv

STIMULI, GROUP = 16, 50

MODULATED_STDP = rv.SynapseModel(
    "modulated_stdp",
    """
    dw/dt = eligibility*dopamine/second : mV (event-driven)
    deligibility/dt = -eligibility/tau_c : mV (event-driven)
    ddopamine/dt = -dopamine/tau_d : 1 (event-driven)
    dpre/dt = -pre/tau : 1 (event-driven)
    dpost/dt = -post/tau : 1 (event-driven)
    """,
    on_pre="eligibility -= A_minus*post; pre += 1",
    on_post="eligibility += A_plus*pre; post += 1",
    on_modulator="dopamine += 1",
    weights={"min": 0, "max": "4*mV"},
    params={"tau": "20*ms", "tau_c": "1*second", "tau_d": "200*ms", "A_plus": "1*mV", "A_minus": "1.5*mV"},
)


def network(duration_ms: float, seed: int = 1) -> rv.Model:
    """Return the network with its stimuli and rewards for so long."""
    random = np.random.default_rng(seed)
    times = np.cumsum(random.integers(100, 300, int(duration_ms / 190)))
    shown = random.integers(STIMULI, size=len(times))
    rewards = np.sort(times[shown == 0] + random.integers(200, 1000, np.sum(shown == 0)))

    model = rv.Model(name="reward", dt=0.5)
    excitatory = model.add_population("E", STIMULI * GROUP, "izhikevich")
    inhibitory = model.add_population("I", 200, "izhikevich", params={"a": 0.1, "d": 2})
    stimuli = model.add_spike_source("stimuli", [times[shown == it] for it in range(STIMULI)])
    reward = model.add_spike_source("reward", [rewards])
    everyone = excitatory + inhibitory
    model.stimulate(everyone, rv.Poisson(rate=250, weight=4))
    model.connect(
        excitatory,
        everyone,
        rv.FixedOutdegree(100),
        weight=1,
        delay=1,
        synapse_model=MODULATED_STDP,
        modulator=reward,
    )
    model.connect(inhibitory, excitatory, rv.FixedOutdegree(100), weight=-1, delay=1)
    model.connect(stimuli, excitatory, weight=40 * np.eye(STIMULI).repeat(GROUP, axis=0), delay=1)
    return model


def mean_weights(run: rv.Run) -> list[float]:
    """Return the mean weight of the synapses from the neurons of each stimulus, in mV."""
    learnt = run.weights()
    return [float(learnt.weight[learnt.source // GROUP == it].mean()) for it in range(STIMULI)]


if __name__ == "__main__":
    rewarded, *others = mean_weights(rv.run(network(300_000), duration=300_000))
    print(f"from the rewarded stimulus: {rewarded:.2f} mV")
    print(f"from the others: {min(others):.2f} to {max(others):.2f} mV")
