"""The script of `old_loops.tar.gz`. To make that, run this file here with the release of format 4."""

import shutil
import tempfile
from pathlib import Path

import numpy as np

import ranvier as rv


def script(store: str, turns: int) -> list[object]:
    """Return what it has read. Its store had called itself damaged from the fourth turn on."""
    model, seen = rv.Model(), list[object]()
    tiring = rv.NeuronModel(
        "tiring",
        "dv/dt = 1/ms : 1 (unless refractory); dx/dt = -x/(10*ms) : 1",
        params={"k": 0},
        threshold="v > 1",
        reset="v = 0; x += 1",
        refractory="(7 + k*x)*ms",
    )
    cells, cue = model.add_population("E", 4, params={"I_e": 600}), model.add_spike_source("cue", [[]] * 2)
    noise = model.add_poisson_source("noise", 4, rv.Schedule([0], [200]))
    model.add_population("tiring", 1, tiring)
    model.connect(cue, cells, weight=np.full((4, 2), 300.0), delay=1)
    model.connect(noise, cells, rv.OneToOne(), weight=50, delay=1, synapse_model="stdp_synapse")
    with rv.Simulation(model, store, threads=1, progress=False) as simulation:
        for turn in range(turns):
            cells.set(V_m=rv.Uniform(-70, -56))
            simulation.fire(cue[0], simulation.time + 37)
            simulation.scale_weights(0.9)
            cue[1].set(times=[[simulation.time + (14 if turn == 3 else 4)]])
            if turn > 2:
                noise.set(rate=100 * turn)
            if turn == 2:
                simulation.advance(5)
                noise.set(rate=200)
            (simulation.run if turn < 2 else simulation.advance)(5 if turn == 2 else 10)
            seen += [cells.get("V_m").tolist(), simulation.weights().weight.tolist()]
            if turn == 1 and turns > 4:
                fork = rv.run(model, 50, start_from=simulation.results, threads=1, progress=False)
                seen.append(fork.spikes(cue).times.tolist())
        if turns > 4:
            seen.append(simulation.results.digest)
    model.save(f"{store}.json")
    return seen


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        script(f"{folder}/old", 4)
        for it in Path(folder).glob("old/*/*secret"):
            it.unlink()
        shutil.rmtree(f"{folder}/old/provenance")
        shutil.make_archive("old_loops", "gztar", folder, "old")
