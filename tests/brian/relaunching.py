"""Prints digests of the models of random scripts: `python -m tests.brian.relaunching FIRST END LITTER`.

With LITTER above 0, groups and synapses get other automatic names, since garbage holds the first ones.
Brian's order follows those names, so the script is then run again on the store that it has made without them.
"""

import gc
import hashlib
import json
import sys
import tempfile
from typing import Any

import brian2

from ranvier.brian2 import RanvierDevice
from ranvier.brian2._stores import Stores

from .comparing import run_script
from .coupled_scripts import CoupledScript
from .random_scripts import Script

NOISY = """
G = NeuronGroup(5, '''
    dv/dt = (a - b + c - v)/(10*ms) + v*xi_v/sqrt(90*ms) : 1
    da/dt = -a/(3*ms) + xi_a/sqrt(3*ms) : 1
    db/dt = -b/(9*ms) + (xi_b + xi_a)/sqrt(9*ms) : 1
    c = d*h + f : 1
    d = a + rand() : 1 (constant over dt)
    h = b*rand() : 1 (constant over dt)
    f = exp(-dt/ms)*a + sin(dt/ms)*b : 1''', threshold="v > 0.01", reset="v = 0", method="heun")
P = PoissonGroup(5, 900*Hz)
A = Synapses(P, G, on_pre="a += 0.1; b += 0.2; v += 0.01*rand()", delay=1*ms); A.connect()
B = Synapses(G, G, "dw/dt = (xi_1 - xi_2)/sqrt(ms) : 1 (clock-driven)", on_pre="a += w", method="euler")
B.connect(); inputs = [PoissonInput(G[:3], it, 3, 90*Hz, 0.1) for it in "ab"]
M = StateMonitor(G, ["c", "f", "v"], True)
net = Network(collect(), inputs); net.run(2*ms); net.run(1*ms)
"""


def main() -> None:
    first, end, litter = map(int, sys.argv[1:])
    texts = [NOISY, NOISY.replace("v*xi_v", "xi_v").replace("heun", "euler")]
    texts += [str(writer(seed)) for seed in range(first, end) for writer in (Script, CoupledScript)]
    simulate = RanvierDevice.simulate

    def show(device: RanvierDevice, translation: Any, trial: int) -> Any:
        tree = json.dumps(translation.model._tree)
        print(nth, hashlib.sha256(tree.encode()).hexdigest())
        return simulate(device, translation, trial)

    gc.disable()
    for nth, text in enumerate(texts):  # noqa: B007
        with tempfile.TemporaryDirectory() as folder:
            if litter:
                RanvierDevice.simulate = simulate  # type: ignore[method-assign]
                run_script("")
                gc.collect()
                run_script(text, out=folder)
                brian2.get_device().close()
                brian2.get_device().stores = Stores()
            RanvierDevice.simulate = show  # type: ignore[assignment]
            run_script("")
            gc.collect()
            garbage: list[Any] = [brian2.NeuronGroup(1, "") for _ in range(litter)]
            garbage += [*(brian2.Synapses(it) for it in garbage), garbage]
            del garbage
            run_script(text, out=folder)
            brian2.get_device().close()


if __name__ == "__main__":
    sys.excepthook = sys.__excepthook__
    main()
