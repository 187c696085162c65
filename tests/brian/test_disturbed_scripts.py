"""Seeded scripts for Brian, with faults and a second writer. See `tests/disturbing.py`."""

import random
from pathlib import Path
from typing import Any

import pytest
from disturbing import Disturbing, Script, in_turns, seeds

TWICE = ["sh", "-c", '"$@" & "$@" && wait $!', "launcher"]
NETWORK = """
equations = "dv/dt = (drive - v)/(9*ms) : 1\\ndrive : 1"
cells = NeuronGroup(12, equations, threshold="v > 1", reset="v = 0", method="exact")
cells.drive = np.linspace(1.5, 4, 12)
synapses = Synapses(cells, cells, "w : 1", on_pre="v += w; w += 0.001", delay=1*ms)
synapses.connect("i != j")
synapses.w = np.linspace(0, 0.02, 132)
spikes = SpikeMonitor(cells)
network = Network(cells, synapses, spikes)
"""


def of_brian(draw: random.Random) -> Script:
    options: dict[str, Any] = {"out": "out", "seed": 1, "threads": 1, "overwrite": draw.random() < 0.3}
    # With several machines the device takes its steps by `run`, and otherwise by `advance`.
    options |= draw.choice([{}, {"machines": 2, "launcher": TWICE, "address": "127.0.0.1"}])
    head = ["from brian2 import *", "import ranvier.brian2", f"set_device('ranvier', **{options})", NETWORK]

    def line() -> str:
        return draw.choice(
            [
                f"setattr(cells, 'drive', {draw.uniform(1.5, 6)})",
                f"setattr(cells, 'v', {draw.random()})",
                f"setattr(synapses, 'w', synapses.w[:] * {draw.uniform(0.5, 1.5)})",
            ]
        )

    body = in_turns(draw, line, "network.run({}*ms)", "(spikes.t_[:], cells.v[:], synapses.w[:])")
    return Script(head, body, "round(network.t / ms, 6)", "out/segment000", owns_results=False)


@pytest.mark.parametrize("seed", seeds(range(1, 3)))
def test_a_script_for_brian(seed: int, tmp_path: Path) -> None:
    Disturbing(of_brian(draw := random.Random(seed)), draw, tmp_path).check()
