"""Faults of the store, and commands that repair or delete beside a live run."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP
from stat import S_IROTH

from tools.faults.record import Entry

from .lab import part_keys
from .machine_faults import blackout, kill, kill_many, pause
from .media import Ceph, Disk
from .processes import false_clock, now, ranvier, send, shell, wait_for
from .scenario import Scenario
from .stops import stop, stop_all

FAILING_CALLS: dict[str, Entry] = {
    "all": {},
    "writing_parts": {"calls": ["create"], "only_parts": True},
    "reading_parts": {"calls": ["read"], "only_parts": True},
    "reads": {"calls": ["read"]},
    "listings": {"calls": ["list"]},
    "syncs": {"calls": ["sync"]},
    "deletions": {"calls": ["unlink"]},
    "hanging_syncs": {"calls": ["sync"], "failures": 0, "delays": 1000, "longest_ms": 90_000},
    "links": {"calls": ["link"]},
}


def _outage(run: Scenario, name: str, switch: Callable[[bool], None]) -> None:
    fault = run.lab.begin(name, store=True)
    switch(True)
    try:
        time.sleep(run.random.choice([2, 5, 11]))
        if run.random.random() < 0.3:
            host = run.victim()
            run.lab.begin("kill", [host], moment=name)
            run.lab.live[host].signal(SIGKILL)
            time.sleep(1)
    finally:
        switch(False)
    fault["end"] = now()
    time.sleep(0.5)


def stall(run: Scenario) -> None:
    _outage(run, "store_stalled", run.lab.medium.stall)


def full(run: Scenario) -> None:
    assert isinstance(run.lab.medium, Disk)
    _outage(run, "store_full", run.lab.medium.fill)


def unmount(run: Scenario) -> None:
    assert isinstance(run.lab.medium, Disk)
    # A launch that has not yet seen the run would rightly begin another in the empty place.
    wait_for(lambda: all(launch.last("epoch") for launch in run.lab.live.values()), 30)
    fault = run.lab.begin("store_unmounted", store=True)
    run.lab.medium.hide(True)
    time.sleep(run.random.choice([0.1, 2, 5]))
    run.lab.medium.hide(False)
    fault["end"] = now()
    time.sleep(1)


def gateway(run: Scenario) -> None:
    assert isinstance(run.lab.medium, Ceph)
    pids = run.lab.medium.pids([run.random.randrange(3)], "client")
    _outage(run, "gateway_paused", lambda on: send(pids, SIGSTOP if on else SIGCONT))


def flaky(run: Scenario) -> None:
    """For some or all machines, calls on the store fail or land late, while another fault strikes."""
    hosts = run.random.choice([run.hosts, run.hosts, [run.victim()]])
    settings = run.random.choice([(10, 0, 1), (60, 0, 1), (0, 5, 6000), (20, 20, 3000), (0, 1000, 40)])
    fault = run.lab.begin("store_flaky", hosts, settings=settings)
    for host in hosts:
        run.lab.dials.set(host, *settings)
    time.sleep(2)
    run.is_flaky = True
    run.random.choice([kill, pause, stop, stop_all, kill_many, blackout])(run)
    run.relaunch()
    time.sleep(2)
    run.is_flaky = False
    for host in hosts:
        run.lab.dials.set(host)
    fault["end"] = now()


def broken_store(run: Scenario) -> None:
    """Every call of some kind fails on one machine."""
    host, name = run.random.choice([run.worker(), run.lab.leader()]), run.random.choice(list(FAILING_CALLS))
    fault = run.lab.begin(f"store_fails_for_one_{name}", [host])
    settings: Entry = {"failures": 1000} | FAILING_CALLS[name]
    run.lab.dials.set(host, **settings)
    if name.startswith("read"):
        run.kill([run.random.choice([other for other in run.alive() if other != host])])
        if len(run.alive()) <= run.settings.least:
            run.relaunch()
    run.must_go_on("G15", fault, 40)
    run.lab.dials.set(host)
    is_wanted = name != "hanging_syncs" and not host.startswith("spare")
    if is_wanted and not wait_for(partial(run.lab.has_joined, host), 40):
        run.lab.complain("G8", f"{host} does not join again, though its store works")


def chmod(run: Scenario) -> None:
    """The live store is opened to all readers, perhaps while a machine is struck."""
    lab = run.lab
    run.await_commit(20)
    secret = Path(lab.store, f"{lab.log[0]['id']}-secret")
    was_opened = any(
        it["name"] == "store_opened_to_readers" and it["place"] == lab.store for it in lab.faults
    )
    if not was_opened and secret.stat().st_mode & S_IROTH:
        lab.complain("X3", "all may read the secret")
    fault = lab.begin("store_opened_to_readers")
    shell(f"chmod -R a+rX {lab.store}", check=False)
    if other := run.random.choice([kill, pause, stop, None, None]):
        time.sleep(run.random.uniform(0, 3))
        other(run)
        run.relaunch()
    run.must_go_on("G20", fault, 40)


def garble(run: Scenario) -> None:
    """Heartbeats and checkpoints of the log are hints only."""
    lab = run.lab
    lab.begin("hints_garbled")
    for _ in range(10):
        for path in [*Path(lab.store).glob("notices/*"), *Path(lab.store).glob("log-checkpoints/*")]:
            if "~" not in path.name and run.random.random() < 0.2:
                data = lab.medium.get(str(path.parent), path.name) or b""
                path.write_bytes(data[: len(data) // 2])
        time.sleep(0.2)


def _repair(run: Scenario) -> None:
    done = ranvier("verify", "--repair", run.lab.store)
    if done.returncode:
        run.lab.complain("D5", f"verify --repair exits with {done.returncode}: {done.stderr}")


def repair(run: Scenario) -> None:
    """Damages an early window, and repairs it once or twice at a time while another fault strikes."""
    lab, draw = run.lab, run.random
    windows = {record["spikes"]["end"]: record["spikes"] for record in lab.records("commit", "repair")}
    if not (keys := part_keys("spikes", windows[draw.choice(sorted(windows)[:4])])):
        return
    key, fault = draw.choice(keys), lab.begin("damage_and_repair", damage=True)
    if draw.random() < 0.6:
        data = bytearray(lab.medium.get(lab.store, key) or b"")
        data[draw.randrange(len(data))] ^= 16
        lab.medium.put(lab.store, key, bytes(data))
    else:
        lab.medium.delete(lab.store, key)
    with ThreadPoolExecutor() as pool:
        repairs = [pool.submit(_repair, run) for _ in range(draw.randint(1, 2))]
        draw.choice([kill, pause, stop, kill_many])(run)
        for it in repairs:
            it.result()
    fault["end"] = now()


def repair_state(run: Scenario) -> None:
    """The last state is lost while all machines are dead, but for a paused one that comes back."""
    lab, sleeper = run.lab, run.lab.live[run.victim()]
    sleeper.pause()
    run.kill([host for host in run.alive() if host != sleeper.host])
    time.sleep(0.5)
    lab.refresh()
    fault = lab.begin("last_state_lost_and_repaired", [sleeper.host], damage=True, store=True)
    state = [record["state"] for record in lab.records("commit", "repair") if record.get("state")][-1]
    lab.medium.delete(lab.store, run.random.choice(part_keys("state", state)))
    _repair(run)
    run.relaunch()
    sleeper.wake()
    fault["end"] = now()


def remove(run: Scenario) -> None:
    lab = run.lab
    lab.begin("remove_tried")
    run.await_commit(10)
    launch = ["run", run.model, "--out", lab.store, "--duration", 1]
    for words in ["remove", lab.store], [*launch, "--seed", run.seed + 1]:
        if ranvier(*words).returncode != 1:
            lab.complain("M2", f"{words} was not refused")


def force(run: Scenario) -> None:
    """Whatever its own clock says, no command takes a live run unless it is forced to."""
    lab = run.lab
    run.await_commit(20)
    prune = ["prune", lab.store.rsplit("/", 1)[0], "--delete"]
    for words in (
        ["remove", lab.store],
        [*prune, "--older-than", "1min"],
        [*prune, "--state", "stopped"],
    ):
        skew_s = run.random.choice([-86400, -40, 0, 40, 7200, 8640000])
        lab.begin(f"{words[0]}_beside_a_live_run", skew_s=skew_s)
        done = ranvier(*words, env=false_clock() | {"FAKETIME": f"{skew_s:+d}", "NO_FAKE_STAT": "1"})
        lab.trace(f"  {words[0]} exits with {done.returncode}: {done.stdout} {done.stderr}")
        if lab.current_run() is None or (words[0] == "remove" and done.returncode != 1):
            lab.complain("M2", f"{words} with a skew of {skew_s} s took a live run")
            raise RuntimeError("the run is gone")
