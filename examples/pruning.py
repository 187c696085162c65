"""Synapses that are pruned, and that regrow among fixed candidates.

    python examples/pruning.py

Each of 20 neurons has a candidate synapse from each of 400 inputs, and can keep 100. At first one half of the
inputs fire together, and later the other half. All weights decay, and STDP strengthens those from inputs
that fire together. Synapses that become too weak are pruned, and new ones grow at random in their place. So
the wiring follows the inputs.
"""

import numpy as np

import ranvier as rv

INPUTS, RATE_HZ, HALF_TIME_MS = 400, 10, 60_000

REWIRING = rv.SynapseModel(
    "rewiring",
    """
    w : pA
    exists : boolean
    dpre/dt = -pre/tau : 1 (event-driven)
    dpost/dt = -post/tau : 1 (event-driven)
    vacancies = capacity - sum(exists) : 1
    """,
    on_pre="weight = exists*w; pre += 1; w -= exists*A_minus*post",
    on_post="post += 1; w += exists*A_plus*pre",
    periodic={
        "every": 500,
        "statements": """
            exists = exists and w > w_pruned
            w = 0.98*w if exists else w_new
            exists = exists or rand() < vacancies/sum(not exists)
        """,
    },
    initial="exists = False",
    weights={"min": 0, "max": "200*pA"},
    params={
        "tau": "20*ms",
        "A_plus": "2*pA",
        "A_minus": "2.4*pA",
        "w_pruned": "30*pA",
        "w_new": "60*pA",
        "capacity": 100,
    },
)


def trains(seed: int = 1) -> list[np.ndarray]:
    """Return each input's spike times. While its half fires together, a fifth of them are in volleys."""
    random, all_trains = np.random.default_rng(seed), []
    end_ms = 2 * HALF_TIME_MS
    volleys = random.uniform(0, end_ms, RATE_HZ * end_ms // 1000)
    for index in range(INPUTS):
        half, own = 2 * index // INPUTS, random.uniform(0, end_ms, len(volleys))
        is_shared = (volleys // HALF_TIME_MS == half) & (random.random(len(volleys)) < 0.2)
        times = np.concatenate(
            [volleys[is_shared], own[(own // HALF_TIME_MS != half) | (random.random(len(own)) > 0.2)]]
        )
        all_trains.append(np.sort(times.round(1) + 0.1))
    return all_trains


def network() -> rv.Model:
    """Return the network, which records every second which synapses exist."""
    model = rv.Model(name="pruning")
    inputs, cells = (
        model.add_spike_source("inputs", trains()),
        model.add_population("cells", 20, params={"I_e": 200}),
    )
    record = {"weights": {"variable": "exists", "interval": 1000}}
    model.connect(inputs, cells, rv.AllToAll(), weight=60, delay=1, synapse_model=REWIRING, record=record)
    return model


def synapses_from_each_half(run: rv.Run, time_ms: float) -> list[float]:
    """Return how many synapses the average neuron has from each half of the inputs, at a whole second."""
    traces = run.weight_traces(variable="exists")
    exists, is_second = traces.weights[traces.times == time_ms][0], traces.source >= INPUTS // 2
    return [float(exists[chosen].sum() / 20) for chosen in (~is_second, is_second)]


if __name__ == "__main__":
    run = rv.run(network(), duration=2 * HALF_TIME_MS)
    for time_ms in 1000, HALF_TIME_MS, 2 * HALF_TIME_MS:
        first, second = synapses_from_each_half(run, time_ms)
        print(f"after {time_ms // 1000} s: {first:.0f} synapses from one half, {second:.0f} from the other")
