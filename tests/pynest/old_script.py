"""The script of two stores.

A release of numerics 7 wrote `old_script.tar.gz` by `script(nest, "old")`, and one of numerics 8
`old_script_8.tar.gz` by `script(nest, "recent")`.
"""

from typing import Any


def script(nest: Any, store: str, seed: int = 9, **options: Any) -> Any:
    nest.ResetKernel()
    nest.setup(store, threads=1, **options)
    cells, parrots = nest.Create("iaf_psc_exp", 50, {"I_e": 900.0}), nest.Create("parrot_neuron", 3)
    cues = nest.Create("spike_generator", 2, {"spike_times": [2.0, 12.0]})
    cues[1].spike_weights = [2.0, 3.0]
    noise = nest.Create("poisson_generator", 2, {"rate": 5000.0, "stop": [5.0, 50.0]})
    nest.Connect(cells, cells)
    nest.Connect(parrots + cues + noise, cells)
    for source, parrot in zip((cues[0], cells[0], parrots[0]), parrots, strict=True):
        nest.Connect(source, parrot)
    nest.Connect(meter := nest.Create("voltmeter"), cells[0])
    nest.rng_seed = seed
    nest.Simulate(10.0)
    nest.Connect(cues[0], cells[0], syn_spec={"weight": 0.5})
    cells.set(V_m=cells.V_m, tau_minus=10.0)
    nest.GetConnections(parrots, cells).weight = 1.0
    noise.rate = 7000.0
    nest.Simulate(10.0)
    return meter.events["V_m"]
