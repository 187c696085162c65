"""A run stays within `--memory`, or is refused before anything is written."""

import random
import re

import pytest
from known_issues.counting import bytes_read
from known_issues.lab import RANVIER, Lab, call, execute, ranvier
from known_issues.long_list import peak_and_plan
from known_issues.models import Tree, assemblies, cells, fast, firing, learning, network, stdp
from known_issues.peaks import taken_mib

import ranvier as rv

SPACE = {"positions": {"extent": [1, 1]}}
NEAR = {"p": "gaussian(distance, 0, 0.2)"}
# The room that the program's own pages take beside what a process allocates.
PROGRAM_MIB = 20


def peak_mib(lab: Lab, model: Tree, allowed_mib: float, duration_ms: float) -> float:
    """That of the largest process. With fixed windows, the machine's speed decides nothing."""
    options = "--memory", f"{allowed_mib:.0f}MiB", "--window", duration_ms / 2
    return taken_mib(lab, model, *options, duration_ms=duration_ms)


def least_mib(lab: Lab, model: Tree, duration_ms: float) -> int:
    """The `--memory` that following the advice of `plan` leads to."""
    mib, options = 1, ("--duration", duration_ms, "--window", duration_ms / 2, "--threads", 1)
    while lack := lab.plan(model, *options, "--memory", f"{mib}MiB")["lack"]:
        mib = int(float(re.findall(r"needs ([\d.]+) MiB", lack)[0])) + 2
    return mib


def generated(seed: int) -> Tree:
    """Three million synapses with a state, too weak to change a rate, in any shape."""
    choice = random.Random(seed).choice
    size, count = choice([600, 6000, 60_000]), choice([1, 1, 3, 12])
    bounds, firsts = range(0, size + 1, size // count), range(count)
    slices = [{"start": bounds[nth], "stop": bounds[nth + 1]} for nth in firsts]
    parts = choice([[{"start": nth, "step": count} for nth in firsts], slices])
    ends = [{"population": "E", "neurons": part} for part in parts]
    projection = (
        fast("E", "E", 0, **stdp(1e-4, 2e-4))
        | choice([{}, NEAR])
        | {
            "rule": {choice(["fixed_indegree", "fixed_outdegree"]): 3_000_000 // size // count},
            "synapse_model": choice(["stdp_synapse", "stdp_triplet_synapse", "stdp_nn_symm_synapse"]),
            "delay": choice([1, {"uniform": {"min": 1, "max": 10}}]),
            "record": choice([{}, {"weights": {"interval": 10}}, {"histogram": {"targets": {"step": 2}}}]),
            "assignments": choice([[], [{"time": 5, "factor": 0.5}]]),
        }
    )
    return network(
        [firing("E", size, **SPACE)], [projection | {"source": a, "target": b} for a in ends for b in ends]
    )


@pytest.mark.parametrize("seed", range(12))
def test_a_generated_model_runs_in_the_least_memory_that_is_accepted(lab: Lab, seed: int) -> None:
    allowed = least_mib(lab, generated(seed), 40)
    assert allowed / 4 - PROGRAM_MIB < peak_mib(lab, generated(seed), allowed, 40) < 1.1 * allowed + 5


def test_a_large_fixed_indegree_in_space_takes_little(lab: Lab) -> None:
    sources = cells("S", 200_000, model="poisson_source", params={"rate": 10}, **SPACE)
    model = network([sources, cells("E", 400, **SPACE)], [fast("S", "E", 100_000, **NEAR)])
    assert peak_mib(lab, model, 50, 2) < 50 - PROGRAM_MIB


def test_long_plastic_rows_in_space_are_built_a_few_at_a_time(lab: Lab) -> None:
    model = network([firing("E", 300, **SPACE)], [fast("E", "E", 10_000, **NEAR, **stdp(1e-4, 2e-4))])
    assert peak_mib(lab, model, 60, 2) < 60


def test_plastic_projections_between_parts_take_no_room_for_the_other_neurons(lab: Lab) -> None:
    assert peak_mib(lab, assemblies(50, are_parts=True), 150, 20) < 150 - PROGRAM_MIB


def test_their_weights_are_read_in_proportion(lab: Lab) -> None:
    lab.run(assemblies(10, are_parts=True), "--window", 10, duration_ms=10)
    assert bytes_read(lambda: ranvier("weights", lab.store)) < 1000 * 40_000


@pytest.mark.parametrize("reason", ["recorded weights", "recorded weights of a part", "spike times"])
def test_what_would_not_fit_is_refused(lab: Lab, reason: str) -> None:
    part = {"population": "E", "neurons": {"stop": 1000}}
    sources = cells("S", 1000, model="spike_source", params={"times": [list(range(1, 1001))] * 1000})
    model = {
        "recorded weights": learning(5000, 1000, record={"weights": {}}),
        "recorded weights of a part": learning(
            20_000, 5000, source=part, target=part, record={"weights": {}}
        ),
        "spike times": network([sources], []),
    }[reason]
    assert "does not fit" in call(*lab.words(model, "--memory", "150MiB", duration_ms=200)).stderr
    assert not lab.store.exists()


def test_a_huge_model_with_assigned_weights_is_refused_without_an_abort(lab: Lab) -> None:
    model = learning(2 * 10**9, 5, assignments=[{"time": 5, "factor": 0.5}])
    launch = lab.words(model, "--memory", "2GiB", duration_ms=10)
    done = execute("prlimit", f"--data={4 << 30}", "--core=0", RANVIER, *launch)
    assert done.returncode == 1
    assert "does not fit" in done.stderr


def test_many_spike_times_run_in_the_least_memory_that_is_accepted(lab: Lab) -> None:
    sources = cells("S", 1000, model="spike_source", params={"times": [list(range(1, 1001))] * 1000})
    model = network([sources], [])
    allowed = least_mib(lab, model, 2)
    assert peak_mib(lab, model, allowed, 2) < allowed


def test_one_exception_does_not_count_as_a_list(lab: Lab) -> None:
    initial = {"V_m": {"all": -70, "except": [{"neurons": [0], "value": -56}]}}
    assert peak_mib(lab, network([cells("E", 10**6, initial=initial)], []), 200, 2) < 200 - PROGRAM_MIB


@pytest.mark.parametrize("sets_weights", [False, True], ids=["read", "set"])
def test_a_list_whose_weights_are_read_or_set_stays_within_the_plan(sets_weights: bool) -> None:
    def use(simulation: rv.Simulation) -> None:
        if sets_weights:
            simulation.scale_weights(0.5)
        simulation.weights()

    most_mib, planned_mib = peak_and_plan(use, sets_weights=sets_weights)
    assert most_mib <= 1.2 * planned_mib
