"""A script for Brian 2 that takes one run for each line of its input: give it the device's options as JSON.

After each, it prints a hash of all its arrays. The network has noise, a rule, learning, spikes on their way,
a sum, a linked variable, synapses onto synapses, and in every other run a `network_operation`.
"""

import hashlib
import json
import sys

import brian2 as b2
from brian2 import Hz, ms

from .comparing import arrays_of

NEURONS = """
dv/dt = (0.9 + g + slow + gap - v)/(10*ms) + 0.05*xi/ms**0.5 : 1 (unless refractory)
dg/dt = -g/(3*ms) : 1
slow : 1
gap : 1
"""
STDP = "w : 1\nda/dt = -a/(9*ms) : 1 (event-driven)\ndb/dt = -b/(9*ms) : 1 (event-driven)"
NMDA = "ds/dt = -s*(1 + s)/(20*ms) : 1 (clock-driven)\nslow_post = s/50 : 1 (summed)"


def main(options: str) -> None:
    b2.set_device("ranvier", seed=3, threads=1, **json.loads(options))
    cells = b2.NeuronGroup(600, NEURONS, threshold="v > 1", reset="v = 0", refractory=2 * ms, method="euler")
    cells.v = "rand()"
    reader = b2.NeuronGroup(9, "dy/dt = (seen - y)/ms : 1\nseen : 1 (linked)", method="euler")
    reader.seen = b2.linked_var(cells, "v", index=b2.np.arange(9) * 70)
    drive = b2.PoissonInput(cells, "g", 10, 50 * Hz, 0.05)
    on_pre, on_post = "g += w; a += 1e-4; w = clip(w + b, 0, 0.02)", "b -= 1e-4; w = clip(w + a, 0, 0.02)"
    learning = b2.Synapses(cells, cells, STDP, on_pre=on_pre, on_post=on_post, delay=1.5 * ms)
    learning.connect(p=0.06)
    learning.w = "0.01*rand()"
    learning.run_regularly("w *= 0.99", dt=7 * ms)
    slow = b2.Synapses(cells, cells, NMDA, on_pre="s += 1", delay=0.5 * ms, method="euler")
    slow.connect(p=0.01)
    gate = b2.Synapses(cells[:50], slow, on_pre="s_post += 0.1")
    gate.connect(j="i*7")
    gaps = b2.Synapses(cells, cells, "gap_post = 0.05*(v_pre - v_post) : 1 (summed)")
    gaps.connect("abs(i - j) == 200")
    spikes, voltages = b2.SpikeMonitor(cells), b2.StateMonitor(cells, "v", [0, 599])

    def steer() -> None:
        cells.v[:10] = spikes.num_spikes % 5 / 5

    operation = b2.NetworkOperation(steer, dt=5 * ms)
    network = b2.Network(cells, reader, drive, learning, slow, gate, gaps, spikes, voltages, operation)
    for number, _ in enumerate(sys.stdin):
        operation.active = number % 2 == 1
        network.run(40 * ms)
        arrays = arrays_of({it.name: it for it in network.objects})
        digest = hashlib.sha1(b"".join(arrays[it].tobytes() for it in sorted(arrays))).hexdigest()
        print(spikes.num_spikes, digest, flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
