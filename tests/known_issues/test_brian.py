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


@fails_with("times_ms", [0.04, 0.02, 0], control=[0, 0, 0])
def test_synapses_that_learn_add_a_generators_spikes_of_one_step_by_their_times(
    times_ms: list[float],
) -> None:
    brians, ours = spike_times(f"""
        P = SpikeGeneratorGroup(3, [0, 1, 2], {times_ms}*ms)
        G = NeuronGroup(1, "v : 1", threshold="v > 0.6", reset="v = 0")
        S = Synapses(P, G, "w : 1", on_pre="v += w; w *= 2"); S.connect(); S.w = [0.1, 0.2, 0.3]
        M = SpikeMonitor(G); run(1*ms)""")
    require(ours == brians, ours)
