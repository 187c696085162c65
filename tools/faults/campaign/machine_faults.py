"""Faults of machines and their ranks. Like all faults, each is healed when it returns."""

import json
import shutil
import sys
import time
from signal import SIGCONT, SIGKILL, SIGSTOP

from .lab import record_key, workers
from .launch import Launch
from .media import Disk
from .oracle import read
from .processes import now, ranvier, send, shell, wait_for
from .scenario import Scenario


def kill(run: Scenario) -> None:
    moment, host = run.aim(), run.victim()
    fault = run.lab.begin("kill", [host], moment=moment)
    run.kill([host])
    run.outage(fault, run.relaunch)


def kill_alone(run: Scenario) -> None:
    """With a timeout of 20 s, whether or not it has links, and though nobody takes its place."""
    lab = run.lab
    run.await_commit(30)
    host, epoch = run.random.choice([lab.leader(), *lab.working()]), lab.last("epoch")
    lab.begin("kill_without_relaunch", [host])
    run.kill([host])
    if not wait_for(lambda: lab.last("epoch") is not epoch, 14):
        lab.complain("G5", f"{host} is not given up in half the timeout")


def calm(run: Scenario) -> None:
    """Nothing strikes but the model's own changes of activity, and windows must go on ending."""
    run.await_commit(30)
    run.lab.trace("calm")
    for _ in range(8):
        if not run.await_commit(10):
            run.lab.complain("D10", "no commit for 10 s, though nothing has failed")


def kill_many(run: Scenario) -> None:
    moment = run.aim()
    hosts = run.random.sample(run.alive(), run.random.randint(1, len(run.alive())))
    fault = run.lab.begin("kill_many", hosts, moment=moment)
    run.kill(hosts)
    run.outage(fault, run.relaunch)


def rank(run: Scenario) -> None:
    moment, host = run.aim(), run.victim()
    if ranks := run.lab.live[host].ranks():
        number = run.random.choice([SIGKILL, SIGKILL, SIGSTOP])
        run.lab.begin("rank_killed" if number == SIGKILL else "rank_stopped", [host], moment=moment)
        send([run.random.choice(ranks)], number)
        time.sleep(1)


def power(run: Scenario) -> None:
    """Unlike a kill, this closes no connection."""
    moment, host = run.aim(), run.victim()
    run.lab.live[host].pause()
    fault = run.lab.begin("power", [host], moment=moment)
    heal = run.cut_off([host], run.all_but([host]))
    run.kill([host])
    run.outage(fault, heal)


def pause(run: Scenario) -> None:
    moment, host = run.aim(), run.victim()
    launch, with_ranks = run.lab.live[host], run.random.random() < 0.75
    fault = run.lab.begin("pause" if with_ranks else "pause_without_ranks", [host], moment=moment)
    launch.signal(SIGSTOP, with_ranks)
    run.outage(fault, launch.wake)


def stutter(run: Scenario) -> None:
    """One of three or more machines pauses for 1.2 s of every 1.6, which is within the timeout.

    It must lose its neurons, and get none back while that goes on. Half of the time another machine is killed
    at some moment of that, and then only the results are judged.
    """
    lab, host = run.lab, run.worker()
    launch, is_judged = lab.live[host], len(lab.working()) >= 3
    kill_after = run.random.choice([None, run.random.randint(1, 5)])
    relieved_after = None
    for pauses in range(1, 41):
        lab.begin("stutter", [host])
        launch.pause()
        time.sleep(1.2)
        launch.wake()
        time.sleep(0.4)
        if pauses == kill_after and (others := [it for it in run.alive() if it != host]):
            victim, is_judged = run.random.choice(others), False
            lab.begin("kill", [victim])
            run.kill([victim])
        if "held the others up" in lab.last("epoch")["plan"]["reason"] and host not in lab.working():
            relieved_after = relieved_after or pauses
        elif relieved_after and is_judged and host in lab.working():
            lab.complain("G7", f"{host} has got neurons back although it still pauses")
        if (relieved_after and pauses >= relieved_after + 5) or (not is_judged and pauses >= 10):
            return
    if host in lab.working():
        lab.complain("G7", f"{host} still has its neurons after 40 pauses")


def flap(run: Scenario) -> None:
    launch = run.lab.live[run.victim()]
    for _ in range(4):
        run.lab.begin("repeated_pause", [launch.host])
        launch.pause()
        time.sleep(run.random.uniform(1.5, 3.5))
        launch.wake()
        time.sleep(run.random.uniform(0.1, 2))


def starve_leader(run: Scenario) -> None:
    """The leader's own process runs only for a moment now and then. It has to step down, and evict nobody."""
    lab = run.lab
    run.relaunch()
    wait_for(lambda: len(lab.working()) == run.settings.machines, 20)
    run.await_commit(30)
    host, records = lab.leader(), len(lab.log)
    if host not in run.alive():
        return
    launch, members = lab.live[host], set(lab.working())
    lab.begin("starved_leader", [host])
    end = now() + 20
    while now() < end and lab.leader() == host:
        launch.signal(SIGSTOP)
        time.sleep(0.7)
        launch.signal(SIGCONT)
        time.sleep(0.05)
    epochs = [it for it in lab.log[records:] if it["kind"] == "epoch"]
    lab.counts["leaders that stepped down"] += any("keep up" in it["plan"]["reason"] for it in epochs)
    for epoch in epochs:
        is_own = epoch["plan"]["leader"]["host"] == host
        if is_own and (evicted := (members & set(run.alive())) - set(workers(epoch))):
            lab.complain("G25", f"the starved {host} left out {sorted(evicted)}: {epoch['plan']['reason']}")


def pause_all(run: Scenario) -> None:
    run.lab.begin("pause_all", run.alive(), moment=run.aim())
    for host in run.alive():
        run.lab.live[host].pause()
    time.sleep(run.random.choice([3, 10]))
    for host in run.shuffled(run.alive()):
        run.lab.live[host].wake()
        time.sleep(run.random.uniform(0, 3 / run.settings.machines))


def silence(run: Scenario) -> None:
    """Within a long timeout the run may only wait: no commit, and no step of the others."""
    lab = run.lab
    run.await_commit(30)
    if len(lab.working()) < 2:
        return

    def reached() -> list[float]:
        return [
            lab.committed(),
            *(lab.live[it].last("progress").get("simulated_ms", 0) for it in run.alive()),
        ]

    launch, epoch = lab.live[run.random.choice(lab.working())], lab.last("epoch")
    lab.begin("silence_within_the_timeout", [launch.host])
    launch.pause()
    time.sleep(2)
    before = reached()
    time.sleep(2)
    awaited = json.loads(ranvier("status", lab.store, "--json").stdout)["waiting_for_machine"]
    if lab.last("epoch") is epoch:
        if reached() != before:
            lab.complain("B6", f"the others went from {before} to {reached()} while {launch.host} was paused")
        if launch.host not in (awaited or ""):
            lab.complain("T3", f"status names {awaited} while {launch.host} is paused")
    elif "silent" in lab.last("epoch")["plan"]["reason"]:
        lab.complain("G7", "a brief pause ended an epoch")
    launch.wake()


def blackout(run: Scenario) -> None:
    """All machines, all followers and the disk lose power in the same instant."""
    lab, moment = run.lab, run.aim()
    fault = lab.begin("power_cut_of_all", run.alive(), moment=moment, store=True)
    with lab.lock:
        for launch in lab.launches:
            launch.may_fail |= launch.code is None
        if isinstance(lab.medium, Disk):
            lab.medium.cut_power()
        run.kill(run.alive())
        if isinstance(lab.medium, Disk):
            run.clients.kill_followers(lab.store)
            lab.medium.restore_power()
            log = lab.log
            lab.log = [
                it for n, it in enumerate(log) if lab.medium.get(lab.store, record_key(log, n)) == it["bytes"]
            ]
            lab.counts["unsynced records lost to power cuts"] += len(log) - len(lab.log)
            fault["kept"] = lab.refresh()
            run.clients.follow("spikes")
    fault["end"] = now()
    run.relaunch()
    if not run.is_flaky and (commit := run.await_commit(60)):
        fault["commit_s"] = commit["t"] - fault["end"]


def old_disk(run: Scenario) -> None:
    """A machine comes back with an old copy of the store, and so runs alone with the live run's secret.

    Neither run may take anything from the other, or hold it up.
    """
    lab, host = run.lab, run.worker()
    copy = lab.folder / f"old{len(lab.faults)}"
    shell(f"""{sys.executable} -c 'import ranvier; ranvier.open("{lab.store}").save("{copy}")'""")
    run.await_commit(20)
    fault = lab.begin("return_with_an_old_store", [host])
    run.kill([host])
    words = [str(copy) if word == lab.store else word for word in lab.live[host].arguments]
    stray = Launch(host, words, {}, lambda text: lab.trace(f"  on the copy:{text}"))
    run.must_go_on("G2", fault, 30)
    if not wait_for(lambda: len({it.get("committed_ms") for it in stray.events} - {None}) > 2, 90):
        lab.complain("G1", f"{host} commits nothing to the copy: {stray.lines[-2:]}")
    stray.signal(SIGKILL)
    stray.wait(20)
    reached_ms = json.loads(ranvier("status", copy, "--json").stdout)["committed_ms"]
    wait_for(lambda: lab.committed() >= run.step(reached_ms), 60)
    span = ("--to", min(reached_ms, float(run.ms(lab.committed()))))
    lab.counts["old copies compared"] += 1
    for output in "spikes", *run.network.outputs:
        if read(output, copy, *span) != read(output, lab.store, *span):
            lab.complain("B16", f"the copy goes on with other {output}")
    shutil.rmtree(copy)


def clock(run: Scenario) -> None:
    """Wall clocks jump, as after a sleep. Machines that began without skew have no false clock."""
    hosts = [host for host in run.hosts if run.skews_s[host] and run.random.random() < 0.7]
    run.lab.begin("clock_jump", hosts)
    for host in hosts:
        run.skews_s[host] = run.random.choice([-7200, -1000, -40, 40, 1000, 86400])
        run.lab.dials.set_clock(host, run.skews_s[host])
    time.sleep(3)


def little_memory(run: Scenario) -> None:
    host, memory = run.victim(), run.random.choice(["1MiB", "12MiB", "20MiB", "40MiB"])
    fault = run.lab.begin("little_memory", [host], memory=memory)
    run.kill([host])
    run.launch(host, memory=memory).may_fail = True
    time.sleep(3)
    run.must_go_on("G1", fault, 25)
    run.kill([host])


def short(run: Scenario) -> None:
    """One machine comes back with an end that is near, and leaves there."""
    host = run.victim()
    run.lab.begin("shorter_duration", [host])
    run.kill([host])
    run.await_commit(15)
    ends = [commit["spikes"]["end"] for commit in run.lab.records("commit")][-3:]
    if not run.launch(host, run.ms(ends[-1] + run.random.randint(1, 3 * (ends[-1] - ends[0]) + 2))).wait(60):
        run.lab.complain("G17", f"{host} does not leave at its own end")
