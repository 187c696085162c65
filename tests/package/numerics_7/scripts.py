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


def sound(out: str | None, *, goes_on: bool = False, **options: Any) -> rv.Run:
    model = network()
    with rv.Simulation(model, out, **QUIET, **options) as simulation:
        simulation.run(20)
        simulation.scale_weights(0.5)
        simulation.advance(20)
        if goes_on:
            simulation.set_weights(0, target=model.populations["cells"][:1])
            simulation.advance(20)
        return simulation.results


def lesion(out: str | None, **options: Any) -> rv.Run:
    model = network()
    with rv.Simulation(model, out, **QUIET, **options) as simulation:
        simulation.advance(20)
        simulation.set_weights(0, target=model.populations["cells"][:1])
        simulation.advance(10)
        model.set("populations.cells.params.I_e", 800)
        return simulation.run(10)


def read_parameter(out: str | None, **options: Any) -> rv.Run:
    model = network(synapse_model=rv.SynapseModel("own", "w : pA", on_pre="w = I_e_post/10"))
    with rv.Simulation(model, out, **QUIET, **options) as simulation:
        simulation.advance(20)
        model.populations["cells"].set(I_e=800)
        simulation.advance(20)
        return simulation.results


def initial_trace(out: str | None, **options: Any) -> rv.Run:
    model = network(synapse_model="stdp_synapse", params={"Kplus": 1}, axonal_delay=1)
    return rv.run(model, out, 40, **QUIET, **options)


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


def fork_of_lesion(out: str | None, end: float = 50) -> rv.Run:
    """No fix touches its own model."""
    return rv.run(network(), out, end, start_from="lesion@25", **QUIET)


if __name__ == "__main__":
    for script in sound, lesion, read_parameter, initial_trace, light_weight, fork_of_sound, fork_of_lesion:
        store = Path(script.__name__)
        shutil.rmtree(store, ignore_errors=True)
        script(store.name)
        shutil.rmtree(store / "provenance")
        for secret in store.glob("*secret"):
            secret.unlink()
