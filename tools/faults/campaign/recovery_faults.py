"""Losses at the moments at which a recovery is most delicate. The survivors are to keep their work (G2)."""

import time
from functools import partial
from signal import SIGKILL, SIGTERM

from tools.faults.record import Entry

from .lab import workers
from .processes import crowded, send, wait_for
from .scenario import Scenario


def lose_one(run: Scenario) -> None:
    """In a calm run, any one machine is lost. Nobody may go back to the last commit for that."""
    lab, host = run.lab, run.random.choice([run.worker(), run.lab.leader()])
    is_calm = wait_for(lambda: _is_settled(run), 40)
    time.sleep(run.random.uniform(0, 2))
    is_calm = is_calm and _is_settled(run) and host in lab.working() and len(lab.working()) > 1
    fault, epoch = _lose(run, "lose_one", host)
    if commit := run.await_commit(60, since=fault["t"]):
        fault["commit_s"] = commit["t"] - fault["t"]
    else:
        lab.complain("G2", f"no commit after the loss of {host} alone", fault["t"])
    if is_calm:
        _insist_on_recovery(run, fault, epoch)


def lose_late(run: Scenario) -> None:
    """A worker is lost late in a long window, so that its replay is worth sharing. An heir may follow it."""
    lab, worker = run.lab, run.lab.live[run.worker()]
    late = lab.committed() + 0.7 * run.step(float(worker.option("--window")))
    wait_for(lambda: run.step(worker.last("progress").get("simulated_ms", 0)) > late, 30)
    before = lab.working()
    fault, epoch = _lose(run, "lose_late", run.random.choice(before))
    _insist_on_recovery(run, fault, epoch)
    if (heirs := [it for it in workers(epoch) if it not in before]) and run.random.random() < 0.5:
        time.sleep(run.random.uniform(0, 2))
        _lose(run, "lose_an_heir", run.random.choice(heirs))
    run.must_go_on("G2", fault, 90)


def lose_around_a_move(run: Scenario) -> None:
    """A machine joins, and any one is lost while neurons move or soon after. Nothing is saved between."""
    lab, draw, joiner = run.lab, run.random, run.worker()
    is_calm = wait_for(lambda: _is_settled(run), 40)
    _lose(run, "loss_before_a_move", joiner)
    for _ in range(draw.randint(2, 5)):
        known = len(lab.log)
        run.relaunch()
        if not wait_for(partial(_has_handover, run, known), 45, 0.002):
            lab.complain("G8", f"{joiner} has not joined after 45 s")
            return
        time.sleep(draw.choice([0, 0.02, 0.2, 2]) * draw.random())
        joiner = draw.choice([joiner, lab.leader(), draw.choice(lab.working())])
        is_calm = is_calm and joiner in lab.working()
        fault, epoch = _lose(run, "loss_after_a_move", joiner)
        time.sleep(draw.choice([0, 3]))
        if is_calm:
            _insist_on_recovery(run, fault, epoch)
    run.must_go_on("G2", fault, 90)


def lose_while_balancing(run: Scenario) -> None:
    """A machine shares one core with other programs until the balancer moves neurons. Then any is lost."""
    lab, draw, slow = run.lab, run.random, run.worker()
    is_calm, known = wait_for(lambda: _is_settled(run), 40), len(lab.log)
    lab.begin("slow_machine", [slow])
    with crowded(lab.live[slow].ranks()):
        epochs = wait_for(lambda: [it for it in lab.log[known:] if it["kind"] == "epoch"], 25, 0.002)
        if not (epochs and epochs[0]["plan"]["reason"].endswith("new plan")):
            return
        time.sleep(draw.choice([0, 0.02, 0.2, 1]) * draw.random())
        host = draw.choice([slow, lab.leader(), draw.choice(lab.working())])
        is_calm = is_calm and host in lab.working() and len(lab.working()) > 1
        fault, epoch = _lose(run, "loss_while_balancing", host)
    if is_calm:
        _insist_on_recovery(run, fault, epoch)
    if draw.random() < 0.3 and len(run.alive()) > 2:
        _lose(run, "second_loss_while_balancing", run.victim())
    run.must_go_on("G2", fault, 90)


def lose_while_saving(run: Scenario) -> None:
    """Parts take seconds to write, so only some machines have saved their shares of a window."""
    host = run.random.choice([run.worker(), run.lab.leader()])
    for it in run.hosts:
        run.lab.dials.set(it, delays=1000, longest_ms=run.random.choice([1, 1500]), only_parts=True)
    time.sleep(run.random.uniform(2, 6))
    fault, _ = _lose(run, "lose_while_saving", host)
    time.sleep(run.random.uniform(0, 3))
    if run.random.random() < 0.4 and len(run.alive()) > 1:
        _lose(run, "lose_another_while_saving", run.victim())
    for it in run.hosts:
        run.lab.dials.set(it)
    run.must_go_on("G2", fault, 60)


def fault_while_recovering(run: Scenario) -> None:
    """One or two more faults strike while the survivors build, load or catch up."""
    lab, draw = run.lab, run.random
    fault, _ = _lose(run, "first_loss", run.worker())
    for _ in range(draw.choice([1, 1, 2])):
        time.sleep(draw.choice([0, 0.03, 0.1, 0.3, 1]) * draw.random())
        if len(run.alive()) < 3:
            break
        kind = draw.choice(["loss", "loss", "leader", "rank", "pause", "stop", "cut", "return"])
        host = lab.leader() if kind == "leader" and lab.leader() in run.alive() else run.victim()
        if kind in ("loss", "leader"):
            _lose(run, "loss_while_recovering", host)
            continue
        lab.begin(f"{kind}_while_recovering", [host])
        launch = lab.live[host]
        if kind == "rank":
            send(launch.ranks()[:1], SIGKILL)
        elif kind == "stop":
            launch.signal(SIGTERM)
        elif kind == "return":
            run.relaunch()
        else:
            heal = (
                run.cut_off([host], run.all_but([host], with_store=False)) if kind == "cut" else launch.wake
            )
            if kind == "pause":
                launch.pause()
            time.sleep(draw.uniform(1, 5))
            heal()
    run.must_go_on("G2", fault, 60)


def lose_two(run: Scenario) -> None:
    """One of them may have kept the other's spikes."""
    run.worker()
    working = [it for it in run.lab.working() if it in run.alive()]
    if len(working) > 2:
        fault = run.lab.begin("lose_two", run.random.sample(working, 2))
        run.kill(fault["hosts"])
        run.must_go_on("G2", fault, 60)


def _insist_on_recovery(run: Scenario, fault: Entry, epoch: Entry) -> None:
    lab = run.lab
    told = [it for host in run.alive() for it in lab.live[host].events if it["t"] > fault["t"]]
    rollbacks = [it["text"] for it in told if "goes back to the last commit" in it.get("text", "")]
    lab.counts[f"judged: {fault['name']}"] += 1
    if rollbacks or "recovery" not in epoch.get("plan", {}):
        lab.complain("G2", f"no recovery after {fault['name']} of {fault['hosts']}: {rollbacks}", fault["t"])


def _has_handover(run: Scenario, first_record: int) -> bool:
    return any("handover" in record for record in run.lab.log[first_record:])


def _is_settled(run: Scenario) -> bool:
    lab = run.lab
    return lab.last("commit").get("epoch") == lab.last("epoch")["number"] and all(
        map(lab.has_joined, run.alive())
    )


def _lose(run: Scenario, name: str, host: str) -> tuple[Entry, Entry]:
    """Kills a machine, at times without closing its connections. Gives the fault and the next epoch."""
    lab, known = run.lab, len(run.lab.log)
    if is_silent := run.random.random() < 0.4:
        lab.live[host].pause()
    fault, matters = lab.begin(name, [host]), host in (lab.leader(), *lab.working())
    heal = run.cut_off([host], run.all_but([host])) if is_silent else lambda: None
    run.kill([host])
    epochs = wait_for(lambda: [it for it in lab.log[known:] if it.get("members")], 20 * matters, 0.002)
    heal()
    return fault, epochs[0] if epochs else {}
