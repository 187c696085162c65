"""One machine can halt a run that the others could carry on, or ought to end."""

import os
import signal
import time

import pytest

from .expecting import mostly_fails, mostly_passes, require
from .faults import calls_fail
from .lab import Lab, within
from .models import learning, pair, stdp

LARGE = ["--machines", 2, "--memory", "2GiB"]
SMALL = ["--machines", 2, "--memory", "40MiB"]


@mostly_fails
def test_a_run_begins_if_one_of_its_machines_can_hold_the_model_and_the_other_is_small(lab: Lab) -> None:
    """The leader waits for ever for more memory.

    Neurons are shared by speed alone, a plan on all machines is never held to their memory (`best` in the
    planner's search), and `plan_with_reserve` only ever adds machines.
    """
    large, small = lab.launch(learning(), *LARGE), lab.launch(learning(), *SMALL)
    within(20, large.commits_ms)
    # If the small one is refused, the new run waits a minute for another.
    require(within(70 if small.exit_code(0) == 1 else 0, large.commits_ms), large.last_words())


@pytest.mark.parametrize(
    "small_machines",
    [pytest.param(0, id="control", marks=mostly_passes), pytest.param(1, marks=mostly_fails)],
)
def test_a_run_recovers_from_a_dead_rank_beside_a_small_machine(lab: Lab, small_machines: int) -> None:
    """A sound run keeps the small machine out. But after a failure `Leader::next_epoch` plans for it."""
    large, other = lab.launch(learning(), *LARGE), lab.launch(learning(), *LARGE)
    lab.wait_for(large.commits_ms)
    other.kill()
    within(20, lambda: large.has("warning", "only 1 of 2"))  # There is none if the other only stood by.
    for _ in range(small_machines):
        lab.launch(learning(), *SMALL)
    before_ms = large.commits_ms()[-1]
    lab.wait_for(lambda: len(large.commits_ms(before_ms)) >= 2, 25)

    os.kill(lab.wait_for(large.ranks)[0], signal.SIGKILL)
    lab.wait_for(lambda: large.has("warning", "afresh"), 10)
    time.sleep(1)
    before_ms = large.commits_ms()[-1]
    require(within(15, lambda: large.commits_ms(before_ms)), large.last_words())


@pytest.mark.parametrize(
    "third",
    [
        pytest.param(None, id="control", marks=mostly_passes),
        pytest.param("regular", marks=mostly_fails),
        pytest.param("spare", marks=mostly_fails),
    ],
)
def test_a_run_recovers_from_a_lost_machine_beside_a_small_one(lab: Lab, third: str | None) -> None:
    """The same, even with a spare, though the leader alone has 20 times the memory that is needed."""
    model = pair(10_000, 80, **stdp(1, 2))
    machines = [lab.launch(model, "--machines", 2, "--memory", "4GiB") for _ in "ab"]
    lab.wait_for(lab.committed)
    if third:
        small = lab.launch(model, *SMALL, *["--spare"] * (third == "spare"))
        lab.wait_for(lambda: small.events or not small.is_alive())
        time.sleep(1.5)
    (other,) = set(machines) - {lab.leader_among(machines)}
    other.kill()
    time.sleep(1)
    require(lab.commits_again(15), lab.status())


@pytest.mark.parametrize(
    ("who", "failing"),
    [
        pytest.param("member", "writes", id="control", marks=mostly_passes),
        pytest.param("leader", "writes", marks=mostly_fails),
        pytest.param("member", "reads", marks=mostly_fails),
        pytest.param("leader", "reads", marks=mostly_fails),
    ],
)
def test_a_machine_whose_store_fails_is_left_out_though_its_heartbeats_arrive(
    lab: Lab, who: str, failing: str
) -> None:
    """Nothing is committed again. Only a member that cannot write is left out (`unable_to_save`).

    A leader is replaced only if it is silent (`vacancy`), and one machine that cannot read keeps all from
    ending a window. Trouble that all machines have must still evict nobody.
    """
    options = ["--machines", 3, "--placement", "interleaved", "--no-replan", "--timeout", 1]
    machines = [lab.launch(pair(), *options) for _ in "abc"]
    lab.wait_for(lab.committed)
    leader = lab.leader_among(machines)
    victim = leader if who == "leader" else next(machine for machine in machines if machine is not leader)
    # Heartbeats are not synced, and only a read seeks.
    with calls_fail(victim, {"writes": "fdatasync", "reads": "lseek"}[failing]):
        time.sleep(1.5)
        has_gone_on, status = lab.commits_again(18), lab.status()
    require(has_gone_on, status)


@pytest.mark.parametrize(
    "need",
    [
        pytest.param(["--min-machines", 1], id="control", marks=mostly_passes),
        pytest.param(["--min-machines", 2], id="min_machines", marks=mostly_fails),
        pytest.param(["--memory", "150MiB"], id="the_memory_of_both", marks=mostly_fails),
    ],
)
def test_a_neuron_that_becomes_infinite_ends_the_run_on_every_machine(lab: Lab, need: list[object]) -> None:
    """Its machine leaves without a word (`RankEvent::Fatal`). Those that need it wait for ever."""
    explodes = {"equations": "dw/dt = w * w / (20*ms) : 1", "method": "euler", "initial": "w = 1"}
    model = learning()
    model["neuron_models"] = {"explodes": explodes | {"threshold": "w < 0", "reset": "w = 0"}}
    model["populations"].append({"name": "bad", "size": 1, "model": "explodes"})
    machines = [lab.launch(model, "--machines", 2, *need) for _ in "ab"]
    lab.wait_for(lambda: any(machine.has("failed", "became inf") for machine in machines))
    codes = [machine.exit_code(15) for machine in machines]
    require(codes == [1, 1], [machine.last_words() for machine in machines])


@pytest.mark.parametrize(
    "needed", [pytest.param(1, id="control", marks=mostly_passes), pytest.param(2, marks=mostly_fails)]
)
def test_numbers_that_go_wrong_in_one_area_end_the_run_on_every_machine(lab: Lab, needed: int) -> None:
    """The same, where the machines have an area each. `status` only says that one of them is missing."""
    runaway = {"equations": "dv/dt = v*v/(200*ms) : 1", "method": "euler", "initial": "v = 1"}
    model = pair()
    model["neuron_models"] = {"runaway": runaway | {"threshold": "v < 0", "reset": "v = 0"}}
    model["populations"].append({"name": "X", "size": 1, "model": "runaway"})
    options = ["--machines", 2, "--min-machines", needed, "--placement", "area", "--timeout", 1]
    machines = [lab.launch(model, *options, duration_ms=5000) for _ in "ab"]
    within(15, lambda: not any(machine.is_alive() for machine in machines))
    codes = [machine.exit_code(0) for machine in machines]
    assert all(machine.is_alive() or machine.says("became inf") for machine in machines)
    require(codes == [1, 1], codes)
