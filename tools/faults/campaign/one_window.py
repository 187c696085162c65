"""A course in which joins, losses and a stop all fall into one window, as they do with a large state.

The other faults each wait for a commit first, and so never meet what an earlier one has left behind.
"""

import json
import time
from signal import SIGTERM

from tools.faults.record import Entry

from . import course
from .lab import workers
from .processes import now, wait_for
from .scenario import Scenario
from .stops import ask_to_stop


def live_through(run: Scenario, seconds: float) -> None:
    run.clients.follow_all()
    end = now() + seconds
    while now() < end:
        _gather(run)
        for _ in range(run.random.randint(2, 5)):
            _lose_in_a_row(run)
            _gather(run)
        _lose_and_stop(run)
    _gather(run)
    course.finish(run)


def _gather(run: Scenario) -> None:
    """Launches the missing machines, and waits until all of them take new steps."""
    lab = run.lab
    run.relaunch()

    def are_at_work() -> bool:
        epoch = lab.last("epoch")
        if not epoch or not all(lab.live[host].pid in _pids(epoch) for host in run.hosts):
            return False
        reached = epoch["plan"].get("recovery", {}).get("reached", 0)
        begun = max(reached, epoch.get("handover", {}).get("step", epoch["start"]))
        return all(run.step(lab.live[host].reached_ms(epoch["number"])) > begun for host in workers(epoch))

    if not wait_for(are_at_work, 90):
        lab.complain("G8", "the machines are not all at work after 90 s")


def _lose_in_a_row(run: Scenario) -> None:
    """A machine is lost with the one that keeps its spikes, and another while their neurons are replayed."""
    working = run.lab.working()
    place = run.random.randrange(len(working))
    _lose(run, "lose_with_its_keeper", [working[place], working[(place + len(working) // 2) % len(working)]])
    wait_for(lambda: _have_begun(run), 20)
    time.sleep(run.random.uniform(0, 0.3))
    _lose(run, "loss_during_a_replay", [run.victim()])


def _lose(run: Scenario, name: str, hosts: list[str]) -> None:
    """Waits for the recovery, so that machines which come later join by a handover."""
    lab, dead = run.lab, {run.lab.live[host].pid for host in hosts}
    lab.begin(name, hosts)
    run.kill(hosts)
    if len(run.alive()) < run.settings.least:
        run.relaunch()
    if not wait_for(lambda: dead.isdisjoint(_pids(lab.last("epoch", workers))), 45, 0.002):
        lab.complain("G2", f"no epoch without {hosts} after 45 s")


def _lose_and_stop(run: Scenario) -> None:
    """A machine is lost just before a stop, long before it, or during its own. No step may be lost."""
    lab, victim = run.lab, run.random.choice([run.lab.leader(), run.victim()])
    delay_s = run.random.choice([None, 0, 0.3, 6])
    lab.begin("lose_and_stop", [victim], delay_s=delay_s)
    if delay_s is None:
        lab.live[victim].signal(SIGTERM)
        time.sleep(run.random.uniform(0, 5))
    run.kill([victim])
    time.sleep(delay_s or 0)
    ask_to_stop(run, run.alive(), "after a loss", limit_s=90, is_judged=True)


def _have_begun(run: Scenario) -> bool:
    """Whether the heartbeats say that all ranks of the latest epoch have been built."""
    lab, epoch = run.lab, run.lab.last("epoch", workers)
    keys = [f"notices/{lab.log[0]['id']}-{member['name']}" for member in epoch["members"]]
    heartbeats = [json.loads(lab.medium.get(lab.store, key) or "{}").get("body", {}) for key in keys]
    return all(it.get("epoch") == epoch["number"] and it["position"] for it in heartbeats)


def _pids(epoch: Entry) -> list[int]:
    return [member["details"]["process"]["pid"] for member in epoch["members"]]
