"""Runs that take more memory than `plan` says and `--memory` allows. On a cluster, the job is killed."""

import re
from pathlib import Path

import numpy as np

import ranvier as rv

from .expecting import fails_with, require
from .lab import QUIET, RANVIER, Lab, children_of, execute
from .models import Tree, assemblies, cells, fast, learning, network, stdp


def peak_mib(pid: int) -> float:
    (kib,) = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(kib) / 1024


def require_within(lab: Lab, model: Tree, *, mib: int, duration_ms: float) -> None:
    """With one window, so that the machine's speed does not decide how much is saved at a time."""
    summary = lab.run(model, "--memory", f"{mib}MiB", "--window", duration_ms, duration_ms=duration_ms)
    require(summary["peak_rss_mib"] <= mib, f"one process took {summary['peak_rss_mib']} MiB of {mib}")


@fails_with("profile", {"p": "gaussian(distance, 0, 0.2)"}, control={})
def test_a_fixed_indegree_in_space_stays_within_the_memory(lab: Lab, profile: Tree) -> None:
    """`thresholds::search` holds all candidates of many targets at once, and `building_bytes` counts none."""
    space = {"positions": {"extent": [1, 1]}}
    sources = cells("S", 200_000, model="poisson_source", params={"rate": 10}, **space)
    model = network([sources, cells("E", 400, **space)], [fast("S", "E", 100_000, **profile)])
    require_within(lab, model, mib=150, duration_ms=2)


@fails_with("record", {"weights": {}}, control={})
def test_recorded_weights_stay_within_the_memory(lab: Lab, record: Tree) -> None:
    """The plan counts nothing for a `WeightProbe`, whose samples take about 40 bytes a synapse."""
    require_within(lab, learning(10_000, 1000, record=record), mib=350, duration_ms=200)


@fails_with("are_parts", True, control=False)
def test_plastic_projections_between_parts_stay_within_the_memory(lab: Lab, are_parts: bool) -> None:
    """Each projection saves a list for each neuron of the population, also for those outside its part."""
    require_within(lab, assemblies(50, are_parts=are_parts), mib=400, duration_ms=100)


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


@fails_with("assignments", [{"time": 5, "factor": 0.5}], control=[])
def test_a_huge_model_with_assigned_weights_is_refused_without_an_abort(
    lab: Lab, assignments: list[Tree]
) -> None:
    """The check takes 8 bytes for each target of a `factor`, before anything asks whether the model fits."""
    launch = lab.words(learning(2 * 10**9, 5, assignments=assignments), "--memory", "2GiB", duration_ms=10)
    done = execute("prlimit", f"--data={4 << 30}", "--core=0", RANVIER, *launch)
    require("memory allocation" not in done.stderr, done.stderr)
    assert done.returncode == 1
    assert "does not fit" in done.stderr


@fails_with("sets_weights", True, control=False)
def test_a_list_whose_weights_are_set_stays_within_the_plan(sets_weights: bool) -> None:
    """A block then keeps 24 bytes more for each synapse."""
    model, places = rv.Model(), np.arange(8_000_000)
    neurons = model.add_population("E", 4000)
    model.connect(neurons, neurons, rv.FromArrays(places % 4000, places // 2000, 1 + places % 7), delay=1)
    planned_mib = rv.plan(model, 2, threads=1)["memory_per_rank_mib"]
    with rv.Simulation(model, "store", **QUIET) as simulation:
        simulation.advance(1)
        if sets_weights:
            simulation.scale_weights(0.5)
        simulation.advance(1)
        (rank,) = children_of(simulation.results.status()["machines"][0]["pid"])
        taken_mib = peak_mib(rank)
    # The slack keeps the control, which takes nine tenths of the plan, clear of chance.
    require(taken_mib <= 1.2 * planned_mib, f"its rank took {taken_mib} MiB of {planned_mib}")


@fails_with("spikes", 1000, control=10)
def test_the_launch_of_a_model_with_many_spike_times_stays_within_the_memory(lab: Lab, spikes: int) -> None:
    """The plan does not count the text of the model, nor what is parsed from it."""
    sources = cells("S", 1000, model="spike_source", params={"times": [list(range(1, spikes + 1))] * 1000})
    require_within(lab, network([sources], []), mib=80, duration_ms=2)
