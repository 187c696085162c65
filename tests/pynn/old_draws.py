"""The script of `old_draws.tar.gz`, which a release with numerics 7 wrote by `script(Path("drawn"))`."""

from pathlib import Path
from typing import Any

from old_script import sim


def script(store: Path, mean: float = 1.5, **options: Any) -> list[Any]:
    """Return the voltages of two segments. It draws an odd number of values before `setup`."""
    rng = sim.NumpyRNG(3)
    currents, weights = (sim.RandomDistribution("normal", (mean, 0.3), rng=rng).next(it) for it in (201, 200))
    sim.setup(store=store, threads=1, **options)
    cells = sim.Population(201, sim.IF_curr_exp(i_offset=currents))
    cells.initialize(v=sim.RandomDistribution("normal", (-60, 2), rng=rng))
    sim.Projection(cells, cells, sim.FromListConnector([(n, 0, it, 1) for n, it in enumerate(weights)]))
    cells[:1].record("v")
    for _ in range(2):
        sim.run(5)
        cells.set(tau_m=currents * 10)
        sim.run(5)
        sim.reset()
    return [it.analogsignals[0].magnitude.tolist() for it in cells.get_data().segments]


def noisy(store: Path, stdev: float = 1, **options: Any) -> list[Any]:
    """That of `old_noise.tar.gz`, with the store "noisy". It records noise, and edits background input."""
    sim.setup(store=store, threads=1, **options)
    cells, noise = sim.Population(2, sim.IF_curr_exp()), sim.NoisyCurrentSource(stdev=stdev, dt=1)
    sources = [sim.Population(2, sim.SpikeSourcePoisson(rate=900)) for _ in range(2)]
    for it in sources:
        sim.Projection(it, cells, sim.OneToOneConnector(), sim.StaticSynapse(weight=0.5, delay=2))
    cells.inject(noise)
    noise.record()
    cells.record("v")
    sim.run(5)
    sources[0].set(rate=500)
    sim.run(5)
    return list(cells.get_data().segments[0].analogsignals[0].magnitude[1:].flat)
