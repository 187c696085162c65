"""The script of `old_script.tar.gz`. To make that, run this file here with the release of format 4.

`old_script_8.tar.gz` has the store "recent", which the release of format 5 has made in the same way.
"""

import shutil
import tempfile
from pathlib import Path
from typing import Any

import ranvier.pynn

sim: Any = ranvier.pynn


def script(store: Path, **options: Any) -> Any:
    """Return the voltages. Each of its edits was spelt otherwise in numerics 7."""
    sim.setup(store=store, threads=1, **options)
    cells, pulse = sim.Population(2, sim.IF_curr_exp(i_offset=2)), sim.DCSource(start=1)
    sources = [sim.Population(2, sim.SpikeSourcePoisson(rate=900, start=1)) for _ in range(3)]
    synapse = sim.StaticSynapse(weight=0.5, delay=2)
    inputs = [sim.Projection(it, cells, sim.OneToOneConnector(), synapse) for it in sources]
    cells.inject(pulse)
    cells.record("v")
    sources[2].record("spikes")
    sim.run(5)
    sources[0].set(rate=500)
    sources[2].set(start=2)
    pulse.start = 2
    sim.run(5)
    sim.end()
    for it in inputs[1:]:
        it.set(weight=0.7)
    sim.run(5)
    return cells.get_data().segments[0].analogsignals[0].magnitude


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        script(Path(folder, "old"))
        sim.setup()
        for it in Path(folder).glob("old/*/*/*secret"):
            it.unlink()
        shutil.rmtree(f"{folder}/old/segment000/provenance")
        shutil.make_archive("old_script", "gztar", folder, "old")
