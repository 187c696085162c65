"""Scripts for PyNN and their stores."""

from pathlib import Path

from .expecting import fails_with, require, require_success
from .lab import execute, output, python


@fails_with("longest_ms", 5.9, control=1)
def test_new_weights_take_no_more_room_for_many_delays(longest_ms: float) -> None:
    """All weights are sent and stored once for each delay, so that spikes on their way keep the old ones."""
    script = f"""
        import numpy as np, ranvier.pynn as sim
        sim.setup(store="store", threads=1, timestep=0.1)
        cells, ramp = sim.Population(50, sim.IF_cond_exp()), np.linspace(0, 1, 2500).reshape(50, 50)
        synapse = sim.StaticSynapse(weight=1 + ramp, delay=1 + {longest_ms - 1} * ramp)
        projection = sim.Projection(cells, cells, sim.AllToAllConnector(), synapse)
        sim.run(10)
        projection.set(weight=2 + ramp)
        sim.run(10)
        sim.end()
    """
    output(*python(script))
    each = sum(file.stat().st_size for file in Path("store").rglob("*") if file.is_file()) / 2500
    require(each < 200, f"the store has {each} bytes for each synapse")


@fails_with("name", "a", control="fast")
def test_a_receptor_may_be_named_like_a_parameter(name: str) -> None:
    script = f"""
        import ranvier.pynn as sim
        sim.setup(threads=1)
        sim.Population(1, sim.PointNeuron(sim.AdExp(), {name}=sim.CondAlphaPostSynapticResponse()))
        sim.run(1)
    """
    require_success(execute(*python(script)), "invalid base value")
