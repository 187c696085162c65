"""The scripts of the stores in this folder. To make them, run this file with a release of numerics 7."""

import shutil
from pathlib import Path
from typing import Any

import numpy as np

import ranvier as rv

QUIET: dict[str, Any] = {"threads": 1, "progress": False}


def network(**keys: Any) -> rv.Model:
    model = rv.Model()
    inputs = model.add_poisson_source("inputs", 4, rate=100)
    cells = model.add_population("cells", 2, params={"I_e": 900})
    rule: dict[str, Any] = keys or {"synapse_model": "stdp_dopamine_synapse", "modulator": inputs}
    model.connect(inputs, cells, rv.AllToAll(), weight=50, delay=2, **rule)
    return model


def sound(out: str | None, **options: Any) -> rv.Run:
    model = network()
    with rv.Simulation(model, out, **QUIET, **options) as simulation:
        simulation.run(20)
        simulation.scale_weights(0.5)
        simulation.advance(20)
        return simulation.results


def read_parameter(out: str | None, **options: Any) -> rv.Run:
    model = network(synapse_model=rv.SynapseModel("own", "w : pA", on_pre="w = I_e_post/10"))
    with rv.Simulation(model, out, **QUIET, **options) as simulation:
        simulation.advance(20)
        model.populations["cells"].set(I_e=800)
        simulation.advance(20)
        return simulation.results


def light_weight(out: str | None, end: float = 10, **options: Any) -> rv.Run:
    """The first cell has only one synapse, which is 10⁸ times lighter than the others of a long list."""
    model, rows = rv.Model(), np.arange(20_000)
    inputs = model.add_spike_source("inputs", [list(range(1, 40))])
    cells = model.add_population("cells", 201, "iaf_psc_delta", record_V_m=1, record_interval=5)
    rule = rv.FromArrays(0 * rows, (rows + 99) // 100, np.where(rows, 100, 1.2345678e-6))
    model.connect(inputs, cells, rule, delay=1)
    with rv.Simulation(model, out, **QUIET, **options) as simulation:
        simulation.run(10)
        while simulation.time < end:
            cells[1:].set(I_e=simulation.time)
            simulation.advance(10)
        return simulation.results


def fork_of_sound(out: str | None, end: float = 50) -> rv.Run:
    return rv.run(network(), out, end, start_from="sound@40", **QUIET)


def of_one_cue(**statements: Any) -> rv.Model:
    model, rule = rv.Model(), rv.SynapseModel("own", "w : pA", **statements)
    cue = model.add_spike_source("cue", [[5, 25]])
    cells = model.add_population("cells", 2, params={"I_e": 900})
    model.connect(cue, cells, rv.AllToAll(), weight=1, delay=2, synapse_model=rule)
    return model


def trimmed(out: str) -> None:
    """The runs of the seeds 1 and 2 are trimmed. The first has an edit of a parameter that synapses read."""
    for seed, edit in (1, {"I_e": 800}), (2, {"C_m": 200}):
        model = of_one_cue(on_pre="w = I_e_post/10")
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


def fork_at_30(out: str, **options: Any) -> rv.Run:
    """It begins within the only window of its warm-up, where no digest tells two warm-ups apart."""
    rv.run(far_apart(), "warm", 40, window=40, **QUIET)
    return rv.run(far_apart(), out, 60, start_from="warm@30", **QUIET, **options)


if __name__ == "__main__":
    for script in sound, read_parameter, light_weight, fork_of_sound, trimmed, fork_at_30:
        store = Path(script.__name__)
        shutil.rmtree(store, ignore_errors=True)
        script(store.name)
        shutil.rmtree(store / "provenance")
        for secret in store.glob("*secret"):
            secret.unlink()
    shutil.rmtree("warm")
