"""The scripts of `old_scripts.tar.gz`. To make that, run this file here with a release of numerics 7."""

import shutil
import tempfile
from pathlib import Path
from typing import Any

import ranvier as rv

DRAWN = "rv.Uniform(-70, -56)"
SCRIPTS = {
    "stage": "s.weights(); E.set(V_m=-60); s.run(10)",
    "loop": f"E.set(V_m={DRAWN}); s.weights(); E[0].set(V_m=-60); s.weights(); E[1].set(V_m=-58, I_e=800)",
    "unread": f"E.set(V_m={DRAWN})",
    "wrong": f"s.weights(); E.set(V_m={DRAWN})",
    "patterns": "for _ in range(3): light.set(amplitude=rv.Uniform(0, 900)); s.advance(5)",
}


def play(lines: str, store: str, until: float, **options: Any) -> rv.Run:
    model = rv.Model()
    cells = model.add_population("E", 4, params={"I_e": 600})
    model.connect(cells, cells, rv.AllToAll(), weight=1, delay=1, synapse_model="stdp_synapse")
    light = model.stimulate(cells, rv.Current(0))
    with rv.Simulation(model, store, threads=1, progress=False, **options) as simulation:
        exec(lines, {"rv": rv, "s": simulation, "E": cells, "light": light})
        simulation.advance(until - simulation.time)
    return simulation.results


def after_a_warm_up(store: str, until: float) -> rv.Run:
    light = (model := rv.Model()).stimulate(model.add_population("E", 2), rv.Current(rv.Normal(500, 50)))
    rv.Simulation(model, threads=1, progress=False).run(1)
    light.set(amplitude=rv.Normal(900, 50))
    if store.endswith("launched"):
        return rv.run(model, store, until, threads=1, progress=False)
    with rv.Simulation(model, store, threads=1, progress=False) as simulation:
        return simulation.run(until)


def second_trial(store: str, until: float) -> rv.Run:
    cells = (model := rv.Model()).add_population("E", 2)
    with rv.Simulation(model, threads=1, progress=False) as simulation:
        for trial, out in enumerate([None, store]):
            simulation.reset(out, trial=trial)
            cells.set(V_m=rv.Uniform(-70, -56))
            model.set("populations.E.params", {"I_e": rv.Uniform(600, 900)})
            simulation.run(until)
    return simulation.results


WHOLE_SCRIPTS = {"simulated": after_a_warm_up, "launched": after_a_warm_up, "second": second_trial}

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        for name, script in SCRIPTS.items():
            play(script, f"{folder}/{name}", 20)
        for name, whole in WHOLE_SCRIPTS.items():
            whole(f"{folder}/{name}", 20)
        for it in Path(folder).glob("*/provenance"):
            shutil.rmtree(it)
        for it in Path(folder).rglob("*secret"):
            it.unlink()
        shutil.make_archive("old_scripts", "gztar", folder)
