"""The scripts of the stores in this folder. To make them, run this file with a release of numerics 7."""

import shutil
from pathlib import Path
from typing import Any

import numpy as np

import ranvier as rv

QUIET: dict[str, Any] = {"threads": 1, "progress": False}
DEPRESSIONS = {"clipped_later": "w -= 2*pA", "clipped_at_once": "w = clip(w - 2*pA, 0*pA, 9*pA)"}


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


def far_apart() -> rv.Model:
    """Numerics 7 rounds the first cell's only weight up to its threshold, since the others are so heavy."""
    model, rows = rv.Model(), np.arange(20_000)
    inputs = model.add_spike_source("inputs", [list(range(1, 60)), []])
    cells = model.add_population("cells", 201, "iaf_psc_delta")
    rule = rv.FromArrays(np.sign(rows), (rows + 99) // 100, np.where(rows, 1e9, 14.9999))
    model.connect(inputs, cells, rule, delay=1)
    return model


def fork(out: str, time: float) -> rv.Run:
    """Its warm-up has one window."""
    rv.run(far_apart(), "warm", 40, window=40, **QUIET)
    return rv.run(far_apart(), out, 60, start_from=f"warm@{time}", overwrite=True, **QUIET)


if __name__ == "__main__":
    for store in Path().glob("*/run-log"):
        shutil.rmtree(store.parent)
    for name, on_post in DEPRESSIONS.items():
        rv.run(network(on_pre="w = clip(w, 0*pA, 9*pA)", on_post=on_post), name, 20, **QUIET)
    trimmed("trimmed")
    for time in 30, 40:
        fork(f"fork_at_{time}", time)
    shutil.rmtree("warm")
    for folder in Path().glob("*/provenance"):
        shutil.rmtree(folder)
    for secret in Path().glob("*/*secret"):
        secret.unlink()
