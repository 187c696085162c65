"""The loops of `old_readings.tar.gz`. To make that, run this file here with the release of numerics 8."""

import json
import shutil
import tempfile
from pathlib import Path

import numpy as np

import ranvier as rv

LOOPS = "a rule", "a list", "a list that is read before its factors"


def loop(name: str, store: str) -> list[object]:
    """Return what it has read. The factors on a list make that release's sums ever coarser."""
    model, draw, seen = rv.Model(), np.random.default_rng(1), list[object]()
    E = model.add_population("E", 40, poisson=rv.Poisson(8000, 20))
    P = model.add_poisson_source("P", 40, 50)
    if name == "a rule":
        traces = "dx/dt = -x/(20*ms) : 1 (event-driven); dy/dt = -y/(17*ms) : 1 (event-driven)"
        events = {
            "on_pre": "x += 0.1; w = clip(w - y, 0, 99)",
            "on_post": "y += 0.11; w = clip(w + x, 0, 99)",
        }
        rule = rv.SynapseModel("own", f"w : 1; {traces}", weights={"min": 0, "max": 99}, **events)  # type: ignore[arg-type]
        model.connect(P, E, rv.FixedIndegree(4), weight=15, delay=1, synapse_model=rule)
    else:
        sources, targets = draw.integers(0, 40, (2, 400))
        model.connect(P, E, rv.FromArrays(sources, targets, draw.uniform(5, 25, 400)), delay=1)
    with rv.Simulation(model, store, threads=1, progress=False) as simulation:
        for _ in range(12 if name == "a rule" else 150):
            seen.append(simulation.advance(9 if name == "a rule" else 1).steps.tolist())
            if name == "a rule":
                simulation.scale_weights(0.9)
                simulation.set_weights(simulation.weights(target=E[:2]).weight[::-1], target=E[:2])
                continue
            if name != "a list":
                seen.append(simulation.weights(P[:9], E[0]).weight.tolist())
            simulation.scale_weights(1.5, source=P[sorted(draw.choice(40, 8, replace=False))])
            if name == "a list":
                seen.append(simulation.weights(P[:9], E[0]).weight.tolist())
            simulation.scale_weights(0.91, target=E)
        seen.append(simulation.advance(2).steps.tolist())
        return seen if name == "a rule" else [*seen, simulation.weights().weight.tolist()]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        for name in LOOPS:
            Path(folder, f"{name}.json").write_text(json.dumps(loop(name, f"{folder}/{name}")))
            shutil.rmtree(f"{folder}/{name}/provenance")
        for it in Path(folder).glob("*/*/*secret"):
            it.unlink()
        shutil.make_archive("old_readings", "gztar", folder)
