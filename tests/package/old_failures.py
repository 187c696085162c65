"""The model of `old_failures.tar.gz`. To make that, run this file here with a release of numerics 9."""

import shutil
import tempfile
from pathlib import Path
from typing import Any

import ranvier as rv


def failing() -> rv.Model:
    """Synapses that fail, under a rule that repeats pairs, with a stream for the weights."""
    model = rv.Model()
    ends = model.add_poisson_source("S", 5, 100), model.add_population("E", 20, "iaf_psc_delta")
    keys: dict[str, Any] = {"synapse_model": "bernoulli_synapse", "params": {"p_transmit": 0.5}}
    model.connect(*ends, rv.FixedIndegree(10), weight=rv.Uniform(5, 10), delay=1, **keys)
    return model.set("projections.0.stream", {"weight": 1})


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        rv.run(failing(), Path(folder, "old"), 40, threads=1, progress=False)
        shutil.make_archive("old_failures", "gztar", folder)
