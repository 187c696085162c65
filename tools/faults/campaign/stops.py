"""Signals that ask a machine to leave."""

import re
import time
from functools import partial
from pathlib import Path
from signal import SIGCONT, SIGINT, SIGKILL, SIGSTOP, SIGTERM, SIGUSR1

from .launch import Launch
from .processes import now, wait_for
from .scenario import Scenario


def catches_signals(launch: Launch) -> bool:
    """Before that, no program can do anything about them."""
    try:
        status = Path(f"/proc/{launch.pid}/status").read_text()
    except OSError:
        return True
    caught = int(re.findall(r"SigCgt:\s*(\w+)", status)[0], 16)
    return "ranvier" in status and all(caught >> number - 1 & 1 for number in (SIGTERM, SIGUSR1))


def is_window_doomed(run: Scenario) -> bool:
    """If another fault has struck the window in progress, no stop can commit it."""
    commits = [0, 0, *(commit["t"] for commit in run.lab.records("commit"))]
    # Commits can follow the death of a machine that had saved several windows ahead.
    working = [member["details"]["process"]["pid"] for member in run.lab.last("epoch").get("members", [])]
    has_lost_one = any(launch.pid in working and launch.code == -SIGKILL for launch in run.lab.launches)
    return (
        run.is_flaky
        or has_lost_one
        or any(
            fault["t"] > commits[-1 if fault["name"] == "kill_to_provoke_an_epoch" else -2]
            for fault in run.lab.faults
            if not fault["name"].startswith("stop")
        )
    )


def ask_to_stop(
    run: Scenario,
    hosts: list[str],
    moment: str,
    gap_s: float = 0,
    lagging: bool = False,
    limit_s: int = 27,
    is_judged: bool = False,
) -> None:
    """If it `is_judged`, it is held to its promise whatever has struck its window."""
    lab, is_doomed = run.lab, not is_judged and is_window_doomed(run)
    launches = [lab.live[host] for host in hosts]
    for launch in launches:
        wait_for(partial(catches_signals, launch), 10, 0.0005)
        if lagging:
            # The ranks go on, and the command hears of that only after its signal.
            launch.signal(SIGSTOP)
            time.sleep(run.random.uniform(0, 0.4))
        takes_part = launch.last("epoch").get("member") or lab.leader() == launch.host
        reported = run.step(launch.last("progress").get("simulated_ms", 0))
        facts = {"moment": moment, "together": len(hosts), "is_judged": bool(takes_part and not is_doomed)}
        run.stops.append({"launch": launch, "t": now(), "reported": reported, **facts})
        launch.signal(run.random.choice([SIGTERM, SIGUSR1]), with_ranks=run.random.random() < 0.5)
        if lagging:
            launch.signal(SIGCONT)
        time.sleep(run.random.uniform(0, gap_s))
    for launch in launches:
        if not launch.wait(launch.signals[-1][0] + limit_s - now() if launch.signals else 0):
            lab.complain("S4", f"{launch.host} is still there {limit_s} s after its signal")
            run.kill([launch.host])


def stop(run: Scenario) -> None:
    moment, host = run.aim(), run.victim()
    run.lab.begin("stop", [host], moment=moment)
    ask_to_stop(run, [host], moment)
    time.sleep(run.random.uniform(0, 2))


def stop_all(run: Scenario) -> None:
    moment, gap_s = run.aim(), run.random.choice([0, 0.1, 3]) / run.settings.machines
    hosts = run.shuffled(run.alive())
    run.lab.begin("stop_all", hosts, moment=moment, gap_s=gap_s)
    ask_to_stop(run, hosts, moment, gap_s)


def stop_some(run: Scenario) -> None:
    moment, gap_s = run.aim(), run.random.choice([0, 0.05, 0.3, 1.5])
    hosts = run.random.sample(run.alive(), run.random.randint(1, len(run.alive())))
    lagging = run.random.random() < 0.3
    run.lab.begin("stop_some", hosts, moment=moment, gap_s=gap_s, lagging=lagging)
    ask_to_stop(run, hosts, moment, gap_s, lagging)


def slow_stop(run: Scenario) -> None:
    """Each part takes seconds to write, so the last save takes more than 25 s. A stop must wait for it."""
    for _ in range(3):
        run.await_commit(30)
    hosts = run.shuffled(run.alive()) if run.random.random() < 0.5 else [run.worker()]
    slow = run.random.choice([run.hosts, [run.worker()]])
    fault = run.lab.begin("stop_with_a_slow_save", hosts, slow=slow)
    for host in slow:
        run.lab.dials.set(host, delays=1000, longest_ms=15000, calls=["create"], only_parts=True)
    time.sleep(2)
    ask_to_stop(run, hosts, "slow save", limit_s=150)
    run.lab.counts["stops of over 25 s"] += now() - fault["t"] > 27
    for host in slow:
        run.lab.dials.set(host)


def early_stop(run: Scenario) -> None:
    """Stops in the first moments of a launch."""
    for _ in range(4):
        host = run.victim()
        run.lab.begin("kill_and_stop_while_launching", [host])
        run.kill([host])
        run.launch(host)
        time.sleep(run.random.choice([0, 0.03, 0.2, 1]) * run.random.random())
        ask_to_stop(run, [host], "launching")
        run.relaunch()


def ctrl_c(run: Scenario) -> None:
    moment, launch = run.aim(), run.lab.live[run.victim()]
    wait_for(lambda: now() > launch.began + 0.3 and catches_signals(launch), 10)
    run.lab.begin("ctrl_c", [launch.host], moment=moment)
    launch.signal(SIGINT, with_ranks=run.random.random() < 0.5)
    if not launch.wait(5):
        run.lab.complain("S6", f"{launch.host} outlives Ctrl-C")
