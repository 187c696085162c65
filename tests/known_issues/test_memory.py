"""Runs that take more memory than `plan` says and `--memory` allows. On a cluster, the job is killed."""

from .expecting import fails, require
from .lab import Lab, ranvier
from .models import cells, fast, network, stdp


@fails
def test_the_plan_counts_the_spikes_that_are_held_back_for_neurons_that_fire_rarely(lab: Lab) -> None:
    """`awaited_ms_each` knows the rates of sources, and not how those of other neurons are spread."""
    rate = {"lognormal": {"mean": -3, "std": 1, "max": 1}}
    populations = [
        cells("S", 1000, model="poisson_source", params={"rate": rate}),
        cells("P", 1000, model="iaf_psc_delta"),
        cells("N", 1000, params={"I_e": 1200}, record={"spikes": False}),
    ]
    relay = fast("S", "P", 1, rule="one_to_one", weight=20)
    model = network(populations, [relay, fast("P", "N", 50, **stdp(1e-4, 1e-3))], dt=1.0)
    options = ["--duration", 60_000, "--threads", 1, "--memory", "32MiB"]
    planned_mib = lab.plan(model, *options)["memory_per_rank_mib"]
    ranvier("run", lab.file_of(model), "--out", lab.store, *options)
    saved_mib = sum(part.stat().st_size for part in lab.store.glob("state/*/*.part")) / 2**20
    require(saved_mib < planned_mib, f"its state alone takes {saved_mib} MiB of {planned_mib}")
