"""A stop by SIGTERM or SIGUSR1 is to commit the window in progress, and to wait for nothing else."""

import os
import signal
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from .expecting import mostly_fails, mostly_passes, require
from .faults import SLOW_DISK, on_host
from .lab import Lab, Machine, within
from .models import pair, small

BY_AREA = ["--machines", 2, "--placement", "area", "--no-replan"]


def stop(*machines: Machine) -> None:
    for machine in machines:
        machine.send(signal.SIGUSR1)
    assert all(machine.wait() == 75 for machine in machines)


def require_committed(lab: Lab, step: int) -> None:
    require(lab.committed() >= step, f"{lab.committed()} of {step} steps are committed")


@pytest.mark.parametrize(
    "is_stopped",
    [
        pytest.param(False, id="control", marks=mostly_passes),
        pytest.param(True, id="stopped", marks=mostly_fails),
    ],
)
def test_a_stop_commits_what_the_ranks_had_computed_when_the_signal_came(lab: Lab, is_stopped: bool) -> None:
    """The command is held up while its rank finishes 16 windows, and leaves with 1 or 2 committed.

    `handle_stop_request` goes by the step that the ranks last reported, and does not ask them. The control
    shows that the rank had come so far.
    """
    machine = lab.launch(pair(20), "--window", 200)
    lab.wait_for(lambda: machine.reached() > 100_000)
    (rank,) = machine.ranks()
    # With the rank at rest, the command commits all that is finished. Then they change roles.
    os.kill(rank, signal.SIGSTOP)
    time.sleep(1)
    machine.process.send_signal(signal.SIGSTOP)
    before = lab.committed()
    os.kill(rank, signal.SIGCONT)
    time.sleep(1)
    if is_stopped:
        machine.process.send_signal(signal.SIGTERM)
        machine.process.send_signal(signal.SIGCONT)
        assert machine.wait() == 75
    else:
        os.kill(rank, signal.SIGSTOP)
        machine.process.send_signal(signal.SIGCONT)
        time.sleep(2)
    windows = ((lab.committed() if is_stopped else machine.reached()) - before) // 2000
    require(windows >= 10, f"{windows} windows")


@pytest.mark.parametrize(
    "spare_leads",
    [
        pytest.param(False, id="control", marks=mostly_passes),
        pytest.param(True, id="spare", marks=mostly_fails),
    ],
)
def test_a_stop_of_all_machines_commits_the_window_in_progress_whoever_leads(
    lab: Lab, spare_leads: bool
) -> None:
    """A leader that is no member has no `step_in_progress`, and leaves at once. Nobody takes over from it."""
    machines = []
    for is_spare in spare_leads, False, not spare_leads:
        machines.append(lab.launch(pair(), *BY_AREA, *["--spare"] * is_spare))
        lab.wait_for(lambda: machines[-1].events)
    worker = machines[1]
    lab.wait_for(lambda: len(lab.records("commit")) > 2 and len(lab.records("epoch")[-1]["members"]) == 2)
    before = lab.committed()
    lab.wait_for(lambda: lab.committed() > before)
    lab.wait_for(lambda: worker.reached() > lab.committed())
    reached = worker.reached()
    stop(*machines)
    require_committed(lab, reached)


def window_being_saved(lab: Lab) -> int | None:
    """Its last step, which follows the run's identity in the name of a part."""
    names = [name for _, _, names in os.walk(lab.store / "spikes") for name in names]
    end = max((int(name.split("-")[1]) for name in names), default=0)
    return end if end > lab.committed() else None


@mostly_fails
def test_a_leader_that_stands_by_stays_for_the_window_that_the_workers_have_reported(lab: Lab) -> None:
    """If all are stopped while a window is being saved, it commits only that one.

    It takes the window in progress from heartbeats that are up to a second old (`step_in_progress`).
    """

    def stop_during_a_save() -> None:
        options = ["--machines", 2, "--no-replan"]
        leader = lab.launch(pair(20), *options, prefix=on_host("b"))
        lab.wait_for(lambda: lab.records("epoch"))
        worker = lab.launch(pair(20), *options, prefix=SLOW_DISK + on_host("a"))
        lab.wait_for(lab.committed)
        end = lab.wait_for(lambda: window_being_saved(lab))
        lab.wait_for(lambda: worker.reached() > end)
        reached = worker.reached()
        stop(leader, worker)
        require_committed(lab, reached)

    # This is a race.
    for attempt in range(4):
        lab.store = lab.folder / f"store-{attempt}"
        stop_during_a_save()


@mostly_fails
def test_a_stop_of_all_machines_in_a_handover_commits_the_window_that_ends_there(lab: Lab) -> None:
    """A joining machine that has not read its epoch is no member, and leaves at once (`may_stop`).

    The leader then takes the epoch for lost, and all leave without the finished window that they were saving.
    """
    options = [*BY_AREA, "--timeout", 20]
    machines = [lab.launch(pair(), *options)]
    lab.wait_for(lambda: lab.records("epoch"))
    machines.append(lab.launch(pair(), *options, prefix=SLOW_DISK))
    lab.wait_for(lab.committed)
    joiner = lab.launch(pair(), *options)
    lab.wait_for(lambda: joiner.says("to join"))

    def handovers() -> list[int]:
        return [epoch["handover"]["step"] for epoch in lab.records("epoch") if "handover" in epoch]

    for seconds_to_get_ready in 0.05, 0.5, 2:
        joiner.send(signal.SIGCONT)
        time.sleep(seconds_to_get_ready)
        joiner.send(signal.SIGSTOP)  # It is a moment slower than the others to see the next record.
        if within(10, handovers):
            break
    step = lab.wait_for(handovers, 0)[0]
    for machine in joiner, *machines:
        machine.send(signal.SIGUSR1)
    joiner.send(signal.SIGCONT)
    assert [machine.wait() for machine in (joiner, *machines)] == [75] * 3
    require_committed(lab, step)


@mostly_fails
def test_a_machine_that_is_stopped_after_the_leader_keeps_the_steps_that_it_has_taken(lab: Lab) -> None:
    """While the leader waits for its last commit, the ranks run on into a window that nobody will commit.

    The scheduler only hurries them, where it would have to hold them at the end of the leader's last window.
    """
    options = [*BY_AREA, "--min-machines", 2]
    leader = lab.launch(pair(), *options)
    lab.wait_for(lambda: lab.records("epoch"))
    other = lab.launch(pair(), *options, prefix=SLOW_DISK)
    lab.wait_for(lab.committed)
    leader.send(signal.SIGTERM)
    assert leader.wait() == 75
    time.sleep(0.5)
    reached = other.reached()
    other.send(signal.SIGTERM)
    assert other.wait() == 75
    require_committed(lab, reached)


@mostly_fails
def test_a_stop_during_a_build_leaves_at_once(lab: Lab) -> None:
    """It waits for the build and a first window, or else for 25 s.

    A member always has a window in progress, even before its first step (`Membership::step_in_progress`).
    """
    pq.write_table(pa.table({"source": [0, 1], "target": [1, 2]}), "list.parquet")
    model = small()
    model["projections"][0]["rule"] = {"list": str(Path("list.parquet").resolve())}
    earlier = lab.launch(model)
    lab.wait_for(earlier.commits_ms)
    machine = lab.launch(model, "--timeout", 100)
    lab.wait_for(lambda: machine.has("waiting", "also runs"))
    # Nobody writes to this pipe, so the build that opens it never ends.
    (copy,) = (lab.store / "connection-lists").iterdir()
    copy.unlink()
    os.mkfifo(copy)
    earlier.kill()
    lab.wait_for(lambda: machine.has("epoch"))
    machine.process.send_signal(signal.SIGUSR1)
    code = machine.exit_code(10)
    require(code is not None, "it has not left after 10 s")
    assert code == 75, machine.last_words()
