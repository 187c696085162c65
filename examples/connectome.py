#!/usr/bin/env python3
"""Which neurons of a connectome carry a response? Trials with and without silencing tell.

The neurons and the protocol are those of the fly's brain by Shiu et al. (2024). The connectome is a random
substitute with as many edges for each neuron. For a real one, give `brain` the columns of its table.
"""

from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np
from numpy.typing import NDArray

import ranvier as rv

SENSORY = 100
MV_A_SYNAPSE = 0.275


def random_edges(neurons: int, edges: int) -> rv.FromArrays:
    """Return a list in which most edges have few synapses, and a third of the neurons inhibit."""
    random = np.random.default_rng(1)
    source, target = random.integers(0, neurons, (2, edges))
    sign = np.where((random.random(neurons) < 1 / 3) & (np.arange(neurons) >= SENSORY), -2.5, 1)
    synapses = np.ceil(random.lognormal(1.0, 1.3, edges))
    return rv.FromArrays(source, target, weight=MV_A_SYNAPSE * synapses * sign[source])


def brain(neurons: int, edges: rv.FromArrays) -> tuple[rv.Model, rv.Population]:
    """Return a model whose first neurons are made to fire, as light does in the experiments."""
    fly = rv.Model.load(Path(__file__).with_name("fly-neuron.toml")).to_dict()["neuron_models"]
    cells = {"name": "brain", "size": neurons, "model": "fly"}
    model = rv.Model.from_dict({"name": "connectome", "neuron_models": fly, "populations": [cells]})
    model.connect("brain", "brain", edges, delay=1.8)
    model.stimulate(model.populations["brain"][:SENSORY], rv.Poisson(rate=150, weight=250 * MV_A_SYNAPSE))
    return model, model.populations["brain"]


def mean_rates(
    simulation: rv.Simulation, silenced: rv.Population, trials: int, duration: float
) -> NDArray[np.float64]:
    """Return the rate of each neuron in Hz, over trials in which the spikes of some have no effect."""
    counts = []
    for trial in range(trials):
        simulation.reset(trial=trial)
        simulation.set_weights(0, source=silenced)
        counts.append(simulation.advance(duration).counts())
    rates: NDArray[np.float64] = np.mean(counts, axis=0) * 1000 / duration
    return rates


def main(neurons: int = 20_000, trials: int = 10, duration: float = 500) -> None:
    """Silence the 20 neurons that respond most, and draw what that does to the others."""
    model, cells = brain(neurons, random_edges(neurons, 107 * neurons))
    with rv.Simulation(model) as simulation:
        control = mean_rates(simulation, cells[[]], trials, duration)
        strongest = SENSORY + np.argsort(-control[SENSORY:], kind="stable")[:20]
        silenced = mean_rates(simulation, cells[strongest], trials, duration)
    responding = [np.count_nonzero(it[SENSORY:] > 1) for it in (control, silenced)]
    print("Neurons above 1 Hz: {} in the control, and {} with silencing.".format(*responding))

    _, ax = plt.subplots(figsize=(5, 4.8), layout="constrained")
    ax.axline((0, 0), (1, 1), color="lightgrey", zorder=0)
    ax.scatter(control[SENSORY:], silenced[SENSORY:], s=6, label="a neuron")
    ax.scatter(control[strongest], silenced[strongest], s=12, label="one that was silenced")
    ax.set(
        xlabel="rate in the control (Hz)", ylabel="rate with silencing (Hz)", xscale="symlog", yscale="symlog"
    )
    ax.legend(frameon=False)


if __name__ == "__main__":
    main()
    plt.show()
