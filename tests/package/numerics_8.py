"""The scripts of the stores in `crates/cli/tests/old_stores/scripted`, which have format 5 and numerics 8.

To make them, run this file in that folder with a release of numerics 8. Each run but a fork ends at 40 ms.
`expected.txt` has what that release read from them, and `forks.json` what its forks had at 80 ms.
"""

import json
import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

import ranvier as rv

QUIET: dict[str, Any] = {"threads": 1, "progress": False}

# The weight decays between spikes, and `x` follows it.
DECAYING = rv.SynapseModel(
    "decaying",
    "dw/dt = -w/tau : pA (event-driven)\ndx/dt = (w - x)/tau_x : pA (event-driven)",
    on_pre="w += 2*pA",
    on_post="w += x/10",
    weights={"min": 0, "max": "500*pA"},
    params={"tau": "100*ms", "tau_x": "30*ms"},
)


def network(rule: Any = None, **keys: Any) -> rv.Model:
    model = rv.Model()
    inputs = model.add_poisson_source("inputs", 4, rate=100)
    cells = model.add_population("cells", 2, params={"I_e": 700}, record_V_m=1, record_interval=10)
    weight: dict[str, Any] = {} if rule else {"weight": 50}
    model.connect(inputs, cells, rule or rv.AllToAll(), delay=2, **weight, **keys)
    return model


def run(model: rv.Model, out: str | None, end: float, options: dict[str, Any]) -> rv.Run:
    return rv.run(model, out, end, window=10, keep_state_at=[20], **QUIET, **options)


def static(out: str | None, end: float = 40, **options: Any) -> rv.Run:
    return run(network(), out, end, options)


def nearest_neighbour(out: str | None, end: float = 40, **options: Any) -> rv.Run:
    record = {"weights": {"interval": 10}}
    return run(network(synapse_model="stdp_nn_symm_synapse", record=record), out, end, options)


def short_term(out: str | None, end: float = 40, **options: Any) -> rv.Run:
    return run(network(synapse_model="tsodyks2_synapse"), out, end, options)


def own_rule(out: str | None, end: float = 40, **options: Any) -> rv.Run:
    return run(network(synapse_model=DECAYING), out, end, options)


def frozen_after_learning(out: str | None, synapse_model: Any, options: dict[str, Any]) -> rv.Run:
    model = network(synapse_model=synapse_model)
    with rv.Simulation(model, out, **QUIET, **options) as simulation:
        simulation.run(20)
        model.set("projections.0.learning", False)
        return simulation.run(20)


def frozen_stdp(out: str | None, **options: Any) -> rv.Run:
    return frozen_after_learning(out, "stdp_synapse", options)


def frozen_own_rule(out: str | None, **options: Any) -> rv.Run:
    return frozen_after_learning(out, DECAYING, options)


def set_list(out: str | None, **options: Any) -> rv.Run:
    """The weights of a static list are set between two stages, and scaled within a closed loop."""
    rows = np.arange(8)
    model = network(rv.FromArrays(rows // 2, rows % 2, 100.0 + 10 * rows))
    with rv.Simulation(model, out, **QUIET, **options) as simulation:
        simulation.run(10)
        simulation.set_weights(0, source=model.populations["inputs"][:1])
        simulation.run(10)
        simulation.advance(10)
        simulation.scale_weights(1.5, target=model.populations["cells"][1:])
        simulation.advance(10)
        return simulation.results


def scaled_list(out: str | None, last_factor: float | None = None, **options: Any) -> rv.Run:
    """The sums round these weights. The script reads the list after it has set it, also at its end."""
    rows = np.arange(40)
    model = network(rv.FromArrays(rows % 4, rows % 2, 10.1 + rows / 7))
    with rv.Simulation(model, out, keep_state_at=[20], **QUIET, **options) as simulation:
        for step in simulation.run, simulation.advance, simulation.advance, simulation.advance:
            simulation.scale_weights(0.7)
            step(10)
            simulation.set_weights(
                simulation.weights().weight.mean() / 3, source=model.populations["inputs"][:1]
            )
            assert simulation.weights().weight.min() < 10
        if last_factor:
            simulation.scale_weights(last_factor)
        return simulation.results


def closed_loop(out: str | None, end: float = 40, **options: Any) -> rv.Run:
    model = network(synapse_model="stdp_synapse")
    with rv.Simulation(model, out, **QUIET, **options) as simulation:
        while simulation.time < end:
            model.populations["cells"].set(I_e=700 + simulation.time)
            model.populations["cells"][:1].set(V_m=-65)
            simulation.advance(10)
        return simulation.results


def retired(out: str | None, **options: Any) -> rv.Run:
    """The run of seed 2 has retired that of seed 1."""
    static(out)
    return static(out, seed=2, overwrite=True, **options)


def lost_lesion(out: str | None) -> rv.Run:
    """Numerics 8 undid the lesion of the unrecorded cell when other `assignments` replaced it."""
    rows = np.arange(8)
    model = network(rv.FromArrays(rows // 2, rows % 2, 1.0 + rows))
    lesion = {"time": 10, "weight": 0, "targets": {"population": "cells", "neurons": [1]}}
    model.set("projections.0.assignments", [lesion])
    with rv.Simulation(model, out, **QUIET) as simulation:
        simulation.run(20)
        model.set("projections.0.assignments", [{"time": 15, "factor": 0.5}])
        return simulation.run(20)


def thawed(out: str | None) -> rv.Run:
    """Numerics 8 let `x` jump when learning began, so no later release computes its voltages again."""
    model = network(synapse_model=DECAYING, learning=False)
    with rv.Simulation(model, out, **QUIET) as simulation:
        simulation.run(20)
        model.set("projections.0.learning", True)
        return simulation.run(20)


def thawed_fork(out: str | None) -> rv.Run:
    """Its first state is a frozen one, and nothing in its store says so."""
    model = network(synapse_model=DECAYING)
    return rv.run(model, out, 50, start_from="frozen_own_rule@40", **QUIET)


# The runs that no later fix touches.
SCRIPTS: dict[str, Callable[..., rv.Run]] = {
    it.__name__: it
    for it in (
        static,
        nearest_neighbour,
        short_term,
        own_rule,
        frozen_stdp,
        frozen_own_rule,
        set_list,
        scaled_list,
        closed_loop,
        retired,
    )
}


PLASTIC = "nearest_neighbour", "own_rule", "frozen_stdp", "frozen_own_rule", "closed_loop"


def outcome_of_fork(store: str) -> dict[str, Any]:
    """Take a store's run on to 80 ms in a fork, and return its spikes and its last weights."""
    fork = rv.run(store, None, 80, start_from=f"{store}@40", **QUIET)
    spikes = fork.spikes("cells")

    weights = fork.weights().weight.tolist() if Path(store).name in PLASTIC else []
    return {"steps": spikes.steps.tolist(), "neurons": spikes.neurons.tolist(), "weights": weights}


if __name__ == "__main__":
    expected, forks = "", {}
    for name, script in SCRIPTS.items():
        shutil.rmtree(name, ignore_errors=True)
        script(name)
        forks[name] = outcome_of_fork(name)
        for command in ["spikes", "voltages"] + ["weights"] * bool(forks[name]["weights"]):
            read = subprocess.check_output([sys.executable, "-m", "ranvier", command, name], text=True)
            expected += f"$ {command} {name}\n{read}"
    for touched in thawed, thawed_fork, lost_lesion:
        shutil.rmtree(touched.__name__, ignore_errors=True)
        touched(touched.__name__)
    for name in [*SCRIPTS, "thawed", "thawed_fork", "lost_lesion"]:
        for record in Path(name).glob("provenance/*"):
            if not record.name.endswith("inputs"):
                record.unlink()
        for secret in Path(name).glob("*secret"):
            secret.unlink()
    Path("expected.txt").write_text(expected)
    Path("forks.json").write_text(json.dumps(forks) + "\n")
