"""Scripts for Brian 2. They run in the environment that `make test-brian` makes."""

import subprocess

import pytest

from .expecting import fails_with, require
from .lab import ROOT

COMPARING = """
import sys
from tests.brian.comparing import outcome_of
print(*(outcome_of(sys.argv[1], it)["M.t"].tolist() for it in ("runtime", "ranvier")), sep="\\n")
"""


def spike_times(script: str) -> list[str]:
    """Those of its monitor `M`, in Brian and in Ranvier."""
    python = next(ROOT.glob("target/brian-*/bin/python"), None) or pytest.skip("Brian is not installed")
    command = [str(python), "-c", COMPARING, script]
    return subprocess.run(
        command, cwd=ROOT, check=True, stdout=subprocess.PIPE, text=True
    ).stdout.splitlines()


@fails_with("delay_ms", 0.2, control=0)
def test_slow_synapses_add_at_their_place_among_the_pathways(delay_ms: float) -> None:
    brians, ours = spike_times(f"""
        P = SpikeGeneratorGroup(2, [0, 1], [0, 0]*ms)
        G = NeuronGroup(1, "v : 1", threshold="v > 0.6", reset="v = 0")
        A = Synapses(P, G, "w : 1", on_pre="v += w", on_post="w *= 2", name="a",
            delay=dict(post={delay_ms}*ms))
        B = Synapses(P, G, on_pre="v += 0.1", name="b")
        A.connect(); A.w = [0.3, 0.2]; B.connect(i=0, j=0)
        M = SpikeMonitor(G); run(1*ms)""")
    require(ours == brians, ours)
