"""Work that is lost with a machine, although the others still have it."""

import signal

from .expecting import fails_with, require
from .lab import FOR_EVER_MS, Lab, Machine
from .models import learning, pair

LARGE = learning(8000, 1000, delay=5)
ONE_WINDOW = ["--window", FOR_EVER_MS, "--placement", "interleaved"]


def too_little_memory(lab: Lab) -> list[str]:
    """For one machine, and enough for two."""
    whole_mib = lab.plan(LARGE, "--threads", 1, "--memory", "1MiB", *ONE_WINDOW)["memory_per_rank_mib"]
    return ["--memory", f"{0.85 * whole_mib:.0f}MiB"]


def follower_and_leader(lab: Lab, machines: list[Machine]) -> list[Machine]:
    """Once both have taken steps."""
    lab.wait_for(lambda: all(it.reached_ms() for it in machines))
    return sorted(machines, key=lambda it: it.pid == lab.records("epoch")[-1]["plan"]["leader"]["pid"])


def require_a_stop_to_commit(lab: Lab, machine: Machine, taken_ms: float) -> None:
    machine.send(signal.SIGTERM)
    assert machine.wait() == 75
    require(lab.committed() >= round(10 * taken_ms), f"{lab.committed()} steps of {taken_ms} ms")


@fails_with("is_by_memory", True, control=False)
def test_a_stop_commits_when_too_few_machines_are_left(lab: Lab, is_by_memory: bool) -> None:
    """The lost neurons would have to be computed again, and no plan has room for them."""
    options = [*ONE_WINDOW, *(too_little_memory(lab) if is_by_memory else ["--min-machines", "2"])]
    machines = [lab.launch(LARGE, "--machines", 2, "--timeout", 20, *options) for _ in range(2)]
    follower, leader = follower_and_leader(lab, machines)
    taken_ms = leader.reached_ms()
    follower.kill()
    lab.wait_for(lambda: leader.says("missing: "))
    require_a_stop_to_commit(lab, leader, taken_ms)


@fails_with("fault", signal.SIGSTOP, control=signal.SIGKILL)
def test_a_stop_waits_until_a_silent_machine_is_given_up(lab: Lab, fault: int) -> None:
    """It allows 25 s without progress, and the wait for a timeout is none."""
    options = ["--machines", 2, "--placement", "area", "--window", FOR_EVER_MS, "--timeout", 200]
    follower, leader = follower_and_leader(lab, [lab.launch(pair(2000), *options) for _ in range(2)])
    taken_ms = follower.reached_ms()
    leader.send(fault)
    require_a_stop_to_commit(lab, follower, taken_ms)


@fails_with("has_stepped_in", False, control=True)
def test_a_spare_stays_for_a_stop_that_needs_it(lab: Lab, has_stepped_in: bool) -> None:
    """`may_stop` lets any machine go that takes no part."""
    options = [*ONE_WINDOW, "--machines", 2, "--timeout", 20]
    tight = [*options, *too_little_memory(lab)]
    follower, leader = follower_and_leader(lab, [lab.launch(LARGE, *tight) for _ in range(2)])
    spare, taken_ms = lab.launch(LARGE, *options, "--spare"), leader.reached_ms()
    lab.wait_for(lambda: spare.says("spare"))
    if has_stepped_in:
        follower.kill()
        lab.wait_for(lambda: any(it.get("member") for it in spare.events) and spare.reached_ms() > taken_ms)
    follower.send(signal.SIGSTOP)
    spare.send(signal.SIGTERM)
    assert spare.wait() == 75
    follower.kill()
    require_a_stop_to_commit(lab, leader, taken_ms)


@fails_with("memory", "64MiB", control="1000GiB")
def test_a_survivor_keeps_its_work_however_many_spikes_the_window_has(lab: Lab, memory: str) -> None:
    """Kept spikes get a 64th of the memory, and without them all go back to the commit."""
    options = [
        "--machines=2",
        "--placement=area",
        "--window",
        FOR_EVER_MS,
        "--timeout=60",
        "--memory",
        memory,
    ]
    follower, leader = follower_and_leader(lab, [lab.launch(pair(2000), *options) for _ in range(2)])
    lab.wait_for(lambda: leader.reached_ms() > 30_000)
    follower.kill()
    lab.wait_for(lambda: leader.says("left or died"))
    require_a_stop_to_commit(lab, leader, 30_000)
    require(not leader.says("no memory for all its spikes"), leader.last_words())
