"""A script for Brian 2 that steers its network by what it reads.

    brian_script.py OUT SEED END_FILE [LAUNCHER...]

It prints a hash in each call of its `network_operation` and after each run, and ends with the run in which it
has printed as many as END_FILE says. The network has learning, values for each synapse, a delay of 0 and a
clock-driven sum. Gap junctions act in every other run, so that a loss meets both kinds of recovery.
"""

import hashlib
import sys
from itertools import count
from pathlib import Path
from typing import Any

import brian2 as b2
import numpy as np
from brian2 import Hz, ms

import ranvier.brian2  # noqa: F401

NEURONS = """
dv/dt = (0.9 + g + slow + gap - v)/(10*ms) + 0.05*xi/ms**0.5 : 1 (unless refractory)
dg/dt = -g/(3*ms) : 1
slow : 1
gap : 1
"""
STDP = "w : 1\nrate : 1\nda/dt = -a/(9*ms) : 1 (event-driven)\ndb/dt = -b/(9*ms) : 1 (event-driven)"
NMDA = "ds/dt = -s*(1 + s)/(20*ms) : 1 (clock-driven)\nslow_post = s/50 : 1 (summed)"


def main(out: str, seed: str, end_file: str, *launcher: str) -> None:
    """Take the runs, on several machines if there is a launcher."""
    # Otherwise Ctrl-C would end only the present run, and the script would go on as another one.
    b2.prefs.core.stop_on_keyboard_interrupt = False
    spread = {"machines": 3, "launcher": launcher, "placement": "interleaved"} if launcher else {}
    b2.set_device("ranvier", out=out, seed=int(seed), threads=1, **spread)
    cells = b2.NeuronGroup(600, NEURONS, threshold="v > 1", reset="v = 0", refractory=2 * ms, method="euler")
    cells.v = "rand()"
    drive = b2.PoissonInput(cells, "g", 10, 50 * Hz, 0.05)
    on_pre = "g += w; a += 1; w = clip(w - rate*b, 0, 0.02)"
    learning = b2.Synapses(cells, cells, STDP, on_pre, on_post="b += 1; w = clip(w + rate*a, 0, 0.02)")
    learning.connect(p=0.06)
    learning.w, learning.rate = "0.01*rand()", "2e-4*rand()"
    learning.run_regularly("w *= 0.999", dt=7 * ms)
    slow = b2.Synapses(cells, cells, NMDA, on_pre="s += 1", delay=0.5 * ms, method="euler")
    slow.connect(p=0.01)
    gaps = b2.Synapses(cells, cells, "gap_post = 0.05*(v_pre - v_post) : 1 (summed)")
    gaps.connect("abs(i - j) == 200")
    spikes, voltages = b2.SpikeMonitor(cells), b2.StateMonitor(cells, "v", [0, 599], dt=ms)
    printed = 0

    def answer(*arrays: Any) -> None:
        nonlocal printed
        printed += 1
        print(
            printed, hashlib.sha1(b"".join(np.array(it).tobytes() for it in arrays)).hexdigest(), flush=True
        )

    def steer() -> None:
        answer(cells.v[:], spikes.num_spikes)
        cells.v[:10] = spikes.num_spikes % 5 / 5

    operation = b2.NetworkOperation(steer, dt=5 * ms)
    network = b2.Network(cells, drive, learning, slow, gaps, spikes, voltages, operation)
    for number in count():
        gaps.active = number % 2 == 1
        network.run(1500 * ms)
        answer(spikes.i, spikes.t_, voltages.v, learning.w[:], learning.a[:], slow.s[:])
        if printed >= int(Path(end_file).read_text()):
            break


if __name__ == "__main__":
    main(*sys.argv[1:])
