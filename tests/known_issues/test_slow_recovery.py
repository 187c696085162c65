"""Recoveries that take longer than promised, and stores whose trouble is remembered for too long."""

import shutil
import signal
import time

import pytest

from .expecting import mostly_fails, mostly_passes, require
from .faults import on_host, with_a_poor_store
from .lab import Lab, Machine, within
from .models import cells, driven, network, pair, small

NO_SUCH_CALL = "the store no longer renames through the C library, so poor_store.c has to follow it"


@pytest.mark.parametrize(
    "lost_before", [pytest.param(0, id="control", marks=mostly_passes), pytest.param(1, marks=mostly_fails)]
)
def test_an_earlier_loss_does_not_slow_the_relaunch_of_the_leader(lab: Lab, lost_before: int) -> None:
    """`Leader::next_epoch` waits 8 s for all `--machines`, though the run has long done without one."""

    def start(host: str) -> Machine:
        return lab.launch(pair(), "--machines", 3, "--placement", "area", prefix=on_host(host))

    machines = {host: start(host) for host in "abc"}
    lab.wait_for(lab.committed)
    host = lab.records("epoch")[-1]["plan"]["leader"]["host"]
    leader = machines.pop(host)
    for machine in list(machines.values())[:lost_before]:
        machine.kill()
        lab.wait_for(lambda: len(lab.records("epoch")[-1]["members"]) == 2)
    leader.kill()
    known = len(lab.records("epoch"))
    relaunched = start(host)
    has_gone_on = within(6.5, lambda: any(epoch["members"] for epoch in lab.records("epoch")[known:]))
    require(has_gone_on, relaunched.last_words())


@mostly_fails
def test_a_killed_machine_that_computes_alone_is_given_up_in_half_the_timeout(lab: Lab) -> None:
    """Only a broken link between ranks shortens the wait (`Liveness::is_lost`), and it has none."""
    timeout = 8
    options = ["--machines", 2, "--no-replan", "--timeout", timeout]
    machines = [lab.launch(pair(20), *options, prefix=on_host(host)) for host in "ab"]
    lab.wait_for(lambda: len(lab.records("commit")) > 1)
    epoch = lab.records("epoch")[-1]
    if len(epoch["members"]) != 1:
        pytest.skip("on this machine the plan does not give all neurons to one")
    (worker,) = epoch["members"]
    next(machine for machine in machines if machine.pid == worker["details"]["process"]["pid"]).kill()
    is_given_up = within(0.75 * timeout, lambda: lab.records("epoch")[-1]["number"] > epoch["number"])
    require(is_given_up, "there is no new epoch")


@mostly_fails
def test_a_machine_that_takes_its_place_back_from_a_spare_reads_no_state_from_the_store(lab: Lab) -> None:
    """The spare is no member of the new epoch, so it cannot hand over (`PlannedChange::next`)."""
    options = ["--machines", 2, "--placement", "area", "--no-replan"]
    machines = [lab.launch(pair(), *options) for _ in "ab"]
    lab.wait_for(lab.committed)
    spare = lab.launch(pair(), *options, "--spare")
    lab.wait_for(lambda: spare.says("as a spare"))
    machines[0].send(signal.SIGTERM)
    assert machines[0].wait() == 75
    lab.wait_for(lambda: any(event.get("member") for event in spare.events))
    joined = f"(pid {lab.launch(pair(), *options).pid}) joined"
    joins = lab.wait_for(
        lambda: [epoch for epoch in lab.records("epoch") if joined in epoch["plan"]["reason"]]
    )
    require("handover" in joins[-1], "the epoch begins from the store")


@mostly_fails
def test_commits_come_about_every_second_again_once_a_full_disk_has_room(lab: Lab) -> None:
    """The outage is taken for the time that a commit needs. If less is left, `is_due` waits for the end."""
    model = small() | {"populations": [driven("E", 2000, record={"spikes": False})]}
    trial = lab.launch(model)
    lab.wait_for(lambda: len(trial.commits_ms()) >= 3)
    trial.kill()
    shutil.rmtree(lab.store)
    # About 25 s of work, of which the last third is done after the outage.
    duration_ms, full = round(25 * trial.commits_ms()[2] / 3), lab.folder / "full"

    machine = lab.launch(
        model, duration_ms=duration_ms, env=with_a_poor_store(lab.folder, FULL_WHILE=str(full))
    )
    lab.wait_for(machine.commits_ms)
    full.touch()
    # Ranks that halt in the outage would do no wrong.
    within(90, lambda: machine.reached_ms() > 2 / 3 * duration_ms)
    lab.wait_for(lambda: machine.has("waiting", "full"), 0)
    before, room_since = len(machine.commits_ms()), time.monotonic()
    full.unlink()
    assert machine.wait(90) == 0
    # One is for the window that was waiting, and one for the end. No more are due if little time was left.
    require(len(machine.commits_ms()) - before > 2 or time.monotonic() - room_since < 3, machine.commits_ms())


@pytest.mark.parametrize(
    "slow_from",
    [
        pytest.param("/notices/", id="control_slow_from_the_start", marks=mostly_passes),
        pytest.param("/state/", id="slow_in_a_save", marks=mostly_fails),
    ],
)
def test_a_store_that_takes_3_s_for_each_write_saves_50_mb_in_about_a_minute(
    lab: Lab, slow_from: str
) -> None:
    """`UploadLimit` sinks to one smallest part and stays there, since its base delay is capped.

    journal/limiting-uploads.md says why measuring that delay again is unsafe beside other machines.
    """
    voltages = {"V_m": {"uniform": {"min": -70, "max": -56}}}
    model = network([cells("E", 2_000_000, model="iaf_psc_exp", initial=voltages)], [])
    machine = lab.launch(model, duration_ms=1, env=with_a_poor_store(lab.folder, SLOW_FROM=slow_from))
    began = time.monotonic()
    code = machine.exit_code(90)
    require(code is not None, machine.last_words())
    assert code == 0, machine.last_words()
    assert time.monotonic() - began > 3, NO_SUCH_CALL
