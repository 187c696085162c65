"""A closed loop whose inputs follow from what it reads.

    loop_script.py MODEL STORE SEED END_FILE [LAUNCHER...]

The last projection of MODEL must have synapses with a variable `x`.
It prints a hash of all that it got in each round, and goes on until the round whose number is in END_FILE.
"""

import hashlib
import sys
from itertools import count
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

import ranvier as rv

MACHINES = 3
KEEP_EVERY_MS = 700


def main(model_file: str, store: str, seed: str, end_file: str, *launcher: str) -> None:
    """Run the loop, on several machines if there is a launcher."""
    model, draw = rv.Model.load(model_file), np.random.default_rng(int(seed))
    own = len(model.to_dict()["projections"]) - 1
    cue = model.add_spike_source("cue", [[]] * 20)
    areas = [it for name, it in model.populations.items() if name.endswith("/E")]
    for area in areas:
        model.connect(cue, area, rv.FixedIndegree(2), weight=20, delay=1.5, synapse_model="stdp_synapse")
    listed = own + len(areas) + 1
    model.connect(cue, areas[0], rv.FromArrays(np.arange(200) % 20, np.arange(200)), weight=5, delay=1.5)
    light = model.stimulate(areas[0], rv.Current(0))
    options: rv.launch.Options = {"seed": int(seed), "threads": 1}
    if launcher:
        options |= {
            "machines": MACHINES,
            "launcher": launcher,
            "placement": "area",
            "keep_state_every": KEEP_EVERY_MS,
        }
    with rv.Simulation(model, store, progress=False, **options) as loop:
        for number in count(1):
            spikes, area = loop.advance(int(draw.integers(1, 60)) / 10), areas[draw.integers(len(areas))]
            voltages = loop.get(area[::7], "V_m")
            got: list[NDArray[Any]] = [spikes.times, spikes.neurons, voltages]
            answer = len(spikes.times)
            match draw.integers(40):
                case 0:
                    got.append(loop.weights(source=cue, target=area).weight)
                    loop.scale_weights(0.99 + answer % 3 / 100, source=cue, target=area)
                case 1:
                    got.append(loop.results.spikes(start=max(loop.time - 20, 0)).neurons)
                case 2:
                    cells = model.populations[f"A{answer % 4}/I"][answer % 9 :: 3]
                    got.append(left := loop.weights(target=cells, projection=own, variable="x").weight)
                    loop.set_weights(left[::-1].copy(), target=cells, projection=own, variable="x")
                case 3:
                    loop.scale_weights([0.8, 1.25][answer % 2], source=cue[answer % 20], projection=listed)
                    got.append(loop.weights(projection=listed).weight)
                case kind if kind < 10:
                    loop.set(area[::7], V_m=voltages[::-1].copy())
                case kind if kind < 20:
                    part = area[answer % 50 : 100]
                    loop.set(part, E_L=loop.get(part, "E_L") + (answer % 3 - 1) / 10)
                case kind if kind < 28:
                    light.set(amplitude=float(answer % 7))
                case kind if kind < 36:
                    loop.fire(cue[[answer % 20]])
            print(number, hashlib.sha1(b"".join(it.tobytes() for it in got)).hexdigest(), flush=True)
            if number >= int(Path(end_file).read_text()):
                break
        loop.run(1)


if __name__ == "__main__":
    main(*sys.argv[1:])
