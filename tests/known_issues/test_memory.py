"""Runs that take more memory than `plan` says and `--memory` allows. On a cluster, the job is killed."""

import numpy as np

from .expecting import fails_with, require
from .lab import RANVIER, Lab, execute
from .long_list import LONG_LIST, peak_and_plan
from .models import Tree, cells, fast, firing, network, stdp
from .peaks import allocated_mib


@fails_with("relay", "iaf_psc_delta", control="parrot_neuron")
def test_the_plan_counts_the_spikes_that_are_held_back_for_neurons_that_fire_rarely(
    lab: Lab, relay: str
) -> None:
    """`awaited_ms_each` knows the rates of sources, and not how those of other neurons are spread."""
    rate = {"lognormal": {"mean": -3, "std": 1, "max": 1}}
    populations = [
        cells("S", 1000, model="poisson_source", params={"rate": rate}),
        cells("P", 1000, model=relay),
        cells("N", 1000, params={"I_e": 1200}, record={"spikes": False}),
    ]
    relaying = fast("S", "P", 1, rule="one_to_one", weight=1 if relay == "parrot_neuron" else 20)
    model = network(populations, [relaying, fast("P", "N", 50, **stdp(1e-4, 1e-3))], dt=1.0)
    planned_mib = lab.plan(model, "--duration", 60_000, "--threads", 1, "--memory", "32MiB")[
        "memory_per_rank_mib"
    ]
    lab.run(model, duration_ms=60_000)
    saved_mib = sum(part.stat().st_size for part in lab.store.glob("state/*/*.part")) / 2**20
    require(saved_mib < planned_mib, f"its state alone takes {saved_mib} MiB of {planned_mib}")


@fails_with("is_array", True, control=False)
def test_an_array_of_weights_stays_within_the_plan(is_array: bool) -> None:
    """Each rank gets the whole array, in several copies."""
    taken_mib, planned_mib = peak_and_plan(
        lambda it: it.set_weights(np.ones(LONG_LIST) if is_array else 1), sets_weights=True, ranks=8
    )
    require(taken_mib <= 1.2 * planned_mib, f"a rank took {taken_mib} MiB of {planned_mib}")


@fails_with("exceptions", [{"neurons": [0], "value": -56}], control=None)
def test_a_huge_model_with_values_by_neuron_is_refused_without_an_abort(
    lab: Lab, exceptions: list[Tree] | None
) -> None:
    """The check takes 8 bytes for each neuron, before anything asks whether the model fits."""
    initial = {"V_m": {"all": -70, "except": exceptions} if exceptions else -70}
    launch = lab.words(
        network([cells("E", 2 * 10**9, initial=initial)], []), "--memory", "2GiB", duration_ms=10
    )
    done = execute("prlimit", f"--data={4 << 30}", "--core=0", RANVIER, *launch)
    require("memory allocation" not in done.stderr, done.stderr)
    assert done.returncode == 1
    assert "does not fit" in done.stderr


@fails_with("current", 400, control=0)
def test_a_network_that_fires_faster_than_estimated_stays_within_the_plan(lab: Lab, current: float) -> None:
    """The plan has to guess the rate of these neurons."""
    neurons = firing("E", 30_000) | {"model": "iaf_cond_exp", "params": {"I_e": current}}
    delay = {"uniform": {"min": 1, "max": 40}}
    model = network([neurons], [fast("E", "E", 300, synapse_model="tsodyks2_synapse", delay=delay)])
    planned_mib = lab.plan(model, "--duration=150", "--window=50", "--threads=1")["memory_per_rank_mib"]
    taken_mib = allocated_mib(lab, model, "--window=50", duration_ms=150)
    require(taken_mib <= 1.2 * planned_mib + 5, f"its rank took {taken_mib} MiB of {planned_mib}")
