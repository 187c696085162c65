"""Runs that take more memory than `plan` says and `--memory` allows. On a cluster, the job is killed."""

import numpy as np

from .expecting import fails_with, require
from .lab import RANVIER, Lab, execute
from .long_list import LONG_LIST, peak_and_plan
from .models import Tree, cells, fast, firing, learning, network, stdp
from .peaks import peaks_mib, taken_mib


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
    most_mib, planned_mib = peak_and_plan(
        lambda it: it.set_weights(np.ones(LONG_LIST) if is_array else 1), sets_weights=True, ranks=8
    )
    require(most_mib <= 1.2 * planned_mib, f"a rank took {most_mib} MiB of {planned_mib}")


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
    most_mib = taken_mib(lab, model, "--window=50", duration_ms=150)
    require(most_mib <= 1.2 * planned_mib + 5, f"its rank took {most_mib} MiB of {planned_mib}")


@fails_with("count", 4000, control=4)
def test_thousands_of_populations_stay_within_the_memory(lab: Lab, count: int) -> None:
    populations = [firing(f"P{nth}", 40_000 // count) for nth in range(count)]
    ring = [fast(f"P{nth}", f"P{(nth + 1) % count}", 10) for nth in range(count)]
    most_mib = taken_mib(lab, network(populations, ring), "--memory=90MiB", duration_ms=2)
    require(most_mib < 90, f"a process took {most_mib} MiB")


@fails_with("samples", 1_000_000, control=10_000)
def test_a_long_sampled_stimulus_stays_within_the_memory(lab: Lab, samples: int) -> None:
    current = {"amplitude": {"interval": 0.1, "values": [nth % 97 for nth in range(samples)]}}
    model = network([cells("E", 2000, currents=[current])], [])
    taken_mib(lab, model, "--memory=700MiB", "--ranks=4", "--placement=interleaved", duration_ms=2)
    require(sum(peaks_mib()) < 700, f"its processes took {peaks_mib()} MiB")


@fails_with("machines", 3, control=1)
def test_a_model_that_is_too_large_for_all_machines_is_refused(lab: Lab, machines: int) -> None:
    options = "--memory=100MiB", f"--machines={machines}", "--timeout=60"
    launched = [lab.launch(learning(10_000, 100_000), *options, duration_ms=10) for _ in range(machines)]
    lab.wait_for(lambda: any(it.says("more memory") or not it.is_alive() for it in launched))
    require(not lab.store.exists(), "the machines wait for good")
    assert launched[0].wait() == 1


@fails_with("last", 1_000_000, control=2)
def test_a_sweep_of_too_many_runs_is_refused(lab: Lab, last: int) -> None:
    sweep = ["sweep", lab.file_of(network([cells("E", 1)], [])), "--out=sweep", "--duration=1"]
    limits = "prlimit", f"--data={1 << 30}", "--core=0"
    done = execute(*limits, RANVIER, *sweep, f"--seeds=1-{last}", f"--trials=1-{last}", "--threads=1")
    require("memory allocation" not in done.stderr, done.stderr)
    assert done.returncode in (0, 1, 2), done.stderr
