"""Time the steps of Brian networks on one thread, for each kind of synapse, in some builds of Ranvier.

    target/brian-2.9.0/bin/python -m tools.benchmarks.brian_steps [OTHER/target/brian-2.9.0/bin/python ...]

Each figure is the processor seconds of the rank, which builds the synapses and takes the steps. Those of the
script itself follow in brackets. The builds take turns.
"""

import argparse
import subprocess
import sys

SCRIPT = """
import os
from brian2 import *
import ranvier.brian2
set_device("ranvier", threads=1, seed={seed})
equations = '''dv/dt = (ge + gi - (v - El))/(20*ms) : volt (unless refractory)
dge/dt = -ge/(5*ms) : volt
dgi/dt = -gi/(10*ms) : volt
El : volt (constant)'''
G = NeuronGroup({size}, equations, threshold="v > -50*mV", reset="v = -60*mV", refractory=5*ms)
G.v, G.El = "-60*mV + rand()*10*mV", {drive!r}
cut, J = {size}*4//5, 80/{inputs}*{strength}*mV
E = Synapses(G[:cut], G, "w : volt", on_pre={excite!r})
I = Synapses(G[cut:], G, "w : volt", on_pre={inhibit!r})
for S in E, I:
    S.connect(p={inputs}/{size})
{lines}
M = SpikeMonitor(G, record=False)
run({duration_ms}*ms)
get_device().close()
print(sum(os.times()[2:4]), sum(os.times()[:2]), M.num_spikes/{size}/{duration_ms}*1000)
"""
NETWORKS = {
    "sparse": {"size": 20_000, "inputs": 80, "drive": "-49*mV", "strength": 1, "duration_ms": 5000},
    "dense": {
        "size": 5000,
        "inputs": 1000,
        "drive": "-48*mV + 4*mV*rand()",
        "strength": 0.1,
        "duration_ms": 4000,
    },
}
EQUAL = {"excite": "ge += 1.62*J", "inhibit": "gi -= 9*J", "lines": ""}
LISTED = {
    "excite": "ge += w",
    "inhibit": "gi -= w",
    "lines": "E.w, I.w = 3.24*J*np.random.rand(len(E)), 18*J*np.random.rand(len(I))",
}
STDP = """E = Synapses(G[:cut], G, '''w : volt
da/dt = -a/(20*ms) : volt (event-driven)
db/dt = -b/(20*ms) : volt (event-driven)''', on_pre="ge += w; a += J/100; w = clip(w + b, 0*mV, 3*J)",
    on_post="b -= J/95; w = clip(w + a, 0*mV, 3*J)")
E.connect(p={inputs}/{size}); E.w = 1.62*J"""
SYNAPSES = {
    "equal": EQUAL,
    "equal, onto v": EQUAL | {"excite": "v += 0.4*J", "inhibit": "v -= 4.5*J"},
    "listed": LISTED,
    "listed, with delays": LISTED | {"lines": LISTED["lines"] + "\nE.delay = 3*ms*np.random.rand(len(E))"},
    "STDP": EQUAL | {"lines": STDP},
}


def measure(python: str, keys: dict[str, object]) -> list[float]:
    """Return the processor seconds of the rank and of the script, and the rate in Hz."""
    script = SCRIPT.format(**keys | {"lines": str(keys["lines"]).format(**keys)})
    ended = subprocess.run([python, "-c", script], check=True, stdout=subprocess.PIPE, cwd="/")
    return [float(it) for it in ended.stdout.split()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("others", nargs="*", help="the Python of each other build, with Brian")
    parser.add_argument("--networks", nargs="+", default=list(NETWORKS), choices=list(NETWORKS))
    parser.add_argument("--synapses", nargs="+", default=list(SYNAPSES), choices=list(SYNAPSES))
    parser.add_argument("--repeats", type=int, default=3, help="each has another seed (3)")
    args = parser.parse_args()

    pythons = [*args.others, sys.executable]
    print("network", "synapses", "Hz", *pythons, sep=" | ")
    for network in args.networks:
        for synapses in args.synapses:
            cells, rate = [[] for _ in pythons], 0.0  # type: ignore[var-annotated]
            for seed in range(args.repeats):
                keys = NETWORKS[network] | SYNAPSES[synapses] | {"seed": seed}
                for cell, python in zip(cells, pythons, strict=True):
                    rank_s, script_s, rate = measure(python, keys)
                    cell.append(f"{rank_s:.2f} ({script_s:.1f})")
            print(network, synapses, f"{rate:.0f}", *map(" ".join, cells), sep=" | ", flush=True)


if __name__ == "__main__":
    main()
