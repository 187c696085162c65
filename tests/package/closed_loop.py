"""A closed loop with each kind of input. As a program, it prints what each round has seen."""

import json
import sys
import zlib
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

import ranvier as rv


def network() -> rv.Model:
    model = rv.Model("loop")
    for name, size in ("E", 240), ("I", 60):
        model.add_population(
            name, size, "iaf_psc_exp", V_m=rv.Normal(-60, 4), poisson=rv.Poisson(8000, 25), record_V_m=[1]
        )
    model.add_spike_source("cue", [[], [], []])
    learning: dict[str, Any] = {"synapse_model": "stdp_synapse", "params": {"Wmax": 60}}
    model.connect("E", "E", rv.FixedIndegree(20), weight=15, delay=1.5, **learning)
    model.connect("E", "I", rv.FixedIndegree(20), weight=20, delay=rv.Uniform(1, 2))
    model.connect("I", "E", rv.FixedIndegree(5), weight=-60, delay=0.8)
    model.connect(
        "cue", "E", rv.FromArrays(np.arange(90) % 3, np.arange(90), np.linspace(50, 200, 90)), delay=1
    )
    return model


def rounds(simulation: rv.Simulation, count: int, *, gain: float = 1.0, after: int = 0) -> Iterator[int]:
    """Yield a checksum of what each round has read. The feedback has the `gain` from the round `after` on."""
    E, cue = simulation.model.populations["E"], simulation.model.populations["cue"]
    for number in range(count):
        voltages = simulation.get(E, "V_m")
        simulation.set(E[:40], I_e=(gain if number >= after else 1.0) * 4 * (-55 - voltages[40:80]))
        seen: list[NDArray[Any]] = [voltages]
        if number % 3 == 0:
            simulation.fire(cue[int(abs(voltages[0]) * 1000) % 3])
        if number % 5 == 1:
            simulation.set(E[100:110], V_m=voltages[110:120])
            seen.append(simulation.get(E[95:115], "V_m"))
        if number % 7 == 2:
            simulation.scale_weights(0.9, target=E[:50], projection=0)
            simulation.set_weights(float(100 + number), source=cue[0], projection=3)
            seen.append(simulation.weights(target=E[:20], projection=0).weight)
        spikes = simulation.advance(0.7 + 2.3 * (number % 4))
        seen += [spikes.steps, spikes.neurons]
        yield zlib.crc32(b"".join(np.ascontiguousarray(it).tobytes() for it in seen))


def play(out: str | None, count: int, *, gain: float = 1.0, after: int = 0, **options: Any) -> list[object]:
    """Return the checksums, and then the digest."""
    with rv.Simulation(network(), out, progress=False, **options) as simulation:
        return [*rounds(simulation, count, gain=gain, after=after), simulation.results.digest]


if __name__ == "__main__":
    with rv.Simulation(network(), sys.argv[1], progress=False, **json.loads(sys.argv[2])) as endless:
        for checksum in rounds(endless, 10**9):
            print(checksum, flush=True)
            sys.stdin.readline()
