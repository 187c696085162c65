"""How long it takes to describe large models in Python: python -m tools.benchmarks.building [CASE...]."""

import sys
import time
from collections.abc import Callable

import numpy as np

import ranvier as rv

# A case prepares its model, and returns what is timed.
Work = Callable[[], object]


def stimuli(neuron_model: str, *, by_neuron: bool = False) -> Work:
    """3,000 calls of `stimulate`, each for a few of 20,000 neurons."""
    model, random = rv.Model(), np.random.default_rng(1)
    params = {"I_e": random.uniform(0, 9, 20_000)} if by_neuron else None
    positions = random.uniform(0, 1, (20_000, 2)) if by_neuron else None
    cells = model.add_population("E", 20_000, neuron_model, params, positions=positions)
    parts = [random.choice(20_000, 20, replace=False) for _ in range(3000)]
    return lambda: [
        model.stimulate(cells[part], rv.Current(100, start=at, stop=at + 5)) for at, part in enumerate(parts)
    ]


def listed_edges() -> Work:
    """`connect` of 15 million edges in no order."""
    model, random = rv.Model(), np.random.default_rng(1)
    cells = model.add_population("E", 140_000)
    ends, weights = (
        random.integers(0, cells.size, (2, 15_000_000)),
        random.integers(1, 50, 15_000_000) * 0.275,
    )
    return lambda: model.connect(cells, cells, rv.FromArrays(ends[0], ends[1], weights), delay=1.8)


def many_projections() -> rv.Model:
    """100 populations, each connected to each."""
    model = rv.Model()
    populations = [model.add_population(f"P{number}", 100) for number in range(100)]
    for source in populations:
        for target in populations:
            model.connect(source, target, rv.FixedIndegree(5), weight=1, delay=1)
    return model


def sets(change: Callable[[rv.Model, int], object]) -> Work:
    """100 changes beside 10,000 projections."""
    model = many_projections()
    return lambda: [change(model, number) for number in range(100)]


def single_neurons() -> Work:
    """3,000 calls of `set`, each for one of 100,000 neurons."""
    cells = rv.Model().add_population("E", 100_000)
    return lambda: [cells[index].set(I_e=index) for index in range(3000)]


CASES: dict[str, Callable[[], Work]] = {
    "stimulate": lambda: stimuli("iaf_psc_exp"),
    "stimulate-adex": lambda: stimuli("aeif_cond_exp"),
    "stimulate-by-neuron": lambda: stimuli("iaf_psc_exp", by_neuron=True),
    "connect-list": listed_edges,
    "connect-10000": lambda: many_projections,
    "set-population": lambda: sets(lambda model, at: model.populations[f"P{at}"].set(I_e=at)),
    "set-path": lambda: sets(lambda model, at: model.set(f"populations.P{at}.params.I_e", at)),
    "set-weight": lambda: sets(lambda model, at: model.set(f"projections.P{at}->P7.weight", at)),
    "set-neurons": single_neurons,
}

if __name__ == "__main__":
    for name in sys.argv[1:] or CASES:
        work, began = CASES[name](), time.perf_counter()
        work()
        print(f"{name:20} {time.perf_counter() - began:7.3f} s", flush=True)
