"""The scripts of the stores in this folder. To make them, run this file with a release of numerics 7."""

import shutil
from pathlib import Path
from typing import Any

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


if __name__ == "__main__":
    for script in sound, lesion, read_parameter, initial_trace:
        store = Path(script.__name__)
        shutil.rmtree(store, ignore_errors=True)
        script(store.name)
        shutil.rmtree(store / "provenance")
        for secret in store.glob("*secret"):
            secret.unlink()
