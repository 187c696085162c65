"""The scripts of the stores in this folder. To make them, run this file with a release of numerics 7."""

import shutil
from pathlib import Path
from typing import Any

import ranvier as rv

QUIET: dict[str, Any] = {"threads": 1, "progress": False}
DEPRESSIONS = {"clipped_later": "w -= 2*pA", "clipped_at_once": "w = clip(w - 2*pA, 0*pA, 9*pA)"}
FIRST_ENDS = {"rounded_down": 1.23, "rounded_up": 1.27}


def network(**statements: Any) -> rv.Model:
    model, rule = rv.Model(), rv.SynapseModel("own", "w : pA", **statements)
    cue = model.add_spike_source("cue", [[5, 25]])
    cells = model.add_population("cells", 2, params={"I_e": 900})
    model.connect(cue, cells, rv.AllToAll(), weight=1, delay=2, synapse_model=rule)
    return model


def trimmed(out: str) -> None:
    """The runs of the seeds 1 and 2 are trimmed. The first has an edit of a parameter that synapses read."""
    for seed, edit in (1, {"I_e": 800}), (2, {"C_m": 200}):
        model = network(on_pre="w = I_e_post/10")
        with rv.Simulation(model, out, seed=seed, overwrite=True, **QUIET) as simulation:
            simulation.advance(20)
            model.populations["cells"].set(**edit)
            simulation.advance(20)
    for seed in 3, 4, 5:
        rv.run(model, out, 1, seed=seed, overwrite=True, **QUIET)


def two_stages(out: str, first_end: float) -> None:
    cell = (model := rv.Model()).add_population("cell", 1)
    with rv.Simulation(model, out, **QUIET) as simulation:
        simulation.run_until(first_end)
        cell.set(I_e=100)
        simulation.run_until(2)


def two_patterns(*stores: str | None) -> None:
    light = (model := rv.Model()).stimulate(model.add_population("cells", 2), rv.Current(0))
    for mean, out in enumerate(stores):
        light.set(amplitude=rv.Normal(mean, 1))
        with rv.Simulation(model, out, **QUIET) as simulation:
            simulation.run(1)


if __name__ == "__main__":
    for store in Path().glob("*/run-log"):
        shutil.rmtree(store.parent)
    for name, on_post in DEPRESSIONS.items():
        rv.run(network(on_pre="w = clip(w, 0*pA, 9*pA)", on_post=on_post), name, 20, **QUIET)
    for name, first_end in FIRST_ENDS.items():
        two_stages(name, first_end)
    two_patterns("first_pattern", "second_pattern")
    trimmed("trimmed")
    for folder in Path().glob("*/provenance"):
        shutil.rmtree(folder)
    for secret in Path().glob("*/*secret"):
        secret.unlink()
