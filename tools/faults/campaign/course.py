"""The course of a scenario: rounds of faults, changes and a fork between them, and a hard end."""

import time
from collections.abc import Callable, Iterator
from functools import partial
from itertools import pairwise
from signal import SIGKILL

from . import link_faults, machine_faults, recovery_faults, stops, store_faults
from .lab import first_step
from .processes import now, wait_for
from .scenario import FOR_EVER_MS, Scenario, Stage

FAULTS: dict[str, Callable[[Scenario], None]] = {
    name: function
    for module in (machine_faults, recovery_faults, link_faults, store_faults, stops)
    for name, function in vars(module).items()
    if getattr(function, "__module__", None) == module.__name__
}


def live_through(run: Scenario, seconds: float) -> None:
    stages = [partial(fork, run)] * run.settings.fork
    stages += [partial(change, run, number + 1) for number in range(run.settings.changes)]
    run.clients.follow_all()
    run.relaunch()
    run.insist_on_commit("after the launch")
    names, began = rounds(run), now()
    for part, next_stage in enumerate([*stages, None]):
        while now() < began + seconds * (part + 1) / (len(stages) + 1):
            strike(run, names)
        if next_stage:
            run.insist_on_commit("before a stage")
            next_stage()
            run.relaunch()
            run.insist_on_commit("in a new stage")
    finish(run)


def rounds(run: Scenario) -> Iterator[str]:
    while True:
        yield from run.shuffled(run.settings.faults.split())


def strike(run: Scenario, names: Iterator[str]) -> None:
    run.relaunch()
    name = next(names)
    if name == "long_pause":
        long_pause(run, (other for other in names if other not in ("long_pause", "blackout")))
    else:
        FAULTS[name](run)
    run.relaunch()
    if run.random.random() < 0.6:
        run.insist_on_commit(f"after {name}")


def long_pause(run: Scenario, names: Iterator[str]) -> None:
    """A machine sleeps through the next faults."""
    if len(run.alive()) <= max(2, run.settings.least):
        return
    sleeper = run.lab.live.pop(run.victim())
    run.hosts.remove(sleeper.host)
    run.lab.begin("long_pause", [sleeper.host])
    sleeper.pause()
    end = now() + run.random.choice([10, 40])
    while now() < end:
        strike(run, names)
    run.lab.trace(f"{sleeper.host} wakes")
    sleeper.wake()
    run.lab.live[sleeper.host] = sleeper
    run.hosts.append(sleeper.host)


def overrides(run: Scenario, number: int) -> list[str]:
    return [word for override in run.network.change(number) for word in ("--set", override)]


def change(run: Scenario, number: int) -> None:
    """Changes the model while the leader or a member of the last launch is only paused."""
    lab, sleeper = run.lab, run.lab.live.pop(run.victim())
    lab.begin("change_at", [sleeper.host])
    sleeper.pause()
    sleeper.may_fail = True
    run.kill(run.alive())
    time.sleep(1 if lab.s3 else 0.1)
    step, kept = run.committed(), run.arguments
    run.stages.append(Stage(step, kept, lab.store))
    if "--change-at" in kept:
        kept = kept[: kept.index("--change-at")]
    run.arguments = [*kept, "--change-at", run.ms(step), *overrides(run, number)]
    run.relaunch()
    time.sleep(run.random.uniform(0, 0.1))
    run.kill(run.random.sample(run.alive(), 1))
    wait_for(lambda: lab.last("change").get("step") == step, 20)
    time.sleep(run.random.choice([0, 3]))
    sleeper.wake()
    if not sleeper.wait(30):
        lab.complain("I3", "a machine with the old model stays after the change")


def fork(run: Scenario) -> None:
    """Forks from any time of the live run, on machines of which one is killed while they find that state."""
    lab, parent, before = run.lab, run.lab.store, run.arguments
    kept = run.committed()
    step = run.random.choice([kept, run.random.randint(1, kept)])
    if earlier := run.steps_to_keep(0, kept):
        step = run.random.choice([step, run.random.choice(earlier)])
    lab.begin("fork_of_a_live_run", step=step)
    old, lab.live, run.earlier_logs[parent] = lab.live, {}, lab.log
    lab.use("fork")
    run.arguments = [
        "--seed",
        str(run.seed),
        "--from",
        f"{parent}@{run.ms(step)}",
        "--trial",
        "2",
        *overrides(run, 9),
    ]
    run.clients.follow_all()
    run.relaunch()
    time.sleep(run.random.choice([0, 0.3, 2]))
    run.kill(run.random.sample(run.alive(), 1))
    # An earlier state has to be computed again.
    assert wait_for(lambda: lab.log, 60 if step == kept else 150), "the fork did not begin"
    if first_step(lab.log) != step:
        lab.complain("R6", f"the fork begins at step {first_step(lab.log)}, not {step}")
    run.stages.append(Stage(step, before, parent))
    run.relaunch()
    time.sleep(3)
    for launch in old.values():
        launch.signal(SIGKILL)
    run.clients.kill_followers(parent)


def finish(run: Scenario) -> None:
    """The run must end though a partition stays, and a paused machine wakes only after that."""
    lab, settings, clients = run.lab, run.settings, run.clients
    stops.ask_to_stop(run, run.alive(), "any")
    run.until_ms = run.ms(run.committed() + run.random.randint(30000, 40000))
    run.relaunch()

    def is_under_way() -> bool:
        epoch = lab.last("epoch")
        return bool(epoch["members"] and epoch["until"] < run.step(float(FOR_EVER_MS)))

    sleepers = []
    if settings.machines > settings.least and wait_for(is_under_way, 30):
        sleepers.append(lab.live[run.victim()])
        lab.begin("pause_past_the_end", [sleepers[0].host])
        sleepers[0].pause()
    if settings.least == 1:
        side = run.random.sample(run.hosts, run.random.randint(1, len(run.hosts) // 2))
        lab.begin("partition_that_stays", side)
        run.cut_off(side, run.all_but(side, with_store=False), both_ways=run.random.random() < 0.5)
    for launch in sorted(lab.live.values(), key=sleepers.__contains__):
        if launch in sleepers:
            launch.wake()
        if not launch.wait(120):
            lab.complain("G1", f"{launch.host} does not finish: {_pace(run, 120)}")
            launch.signal(SIGKILL)
    run.stages.append(Stage(run.committed(), run.arguments, lab.store))
    add_the_rest_of_parents(run)
    wait_for(lambda: all(follower["code"] is not None for follower in clients.followers), 60)
    clients.close()
    for ask in clients.status, clients.verify, clients.weights:
        ask()


def add_the_rest_of_parents(run: Scenario) -> None:
    """A parent goes on after its fork, and readers see that. The undisturbed run repeats it last of all."""
    for parent, log in run.earlier_logs.items():
        run.lab.read_on(parent, log, log[0]["id"])
        end = max(it["spikes"]["end"] for it in log if it["kind"] == "commit")
        forked = [stage for stage in run.stages if stage.store == parent][-1]
        if end > forked.end:
            run.stages.append(Stage(end, forked.arguments, parent))


def _pace(run: Scenario, seconds: float) -> str:
    """What tells a run that stands still from one that a busy host has slowed down."""
    since = now() - seconds
    told = [it for launch in run.lab.live.values() for it in launch.events if it["event"] == "progress"]
    advances: list[tuple[float, float]] = []
    for time_s, ms in sorted((it["t"], it["simulated_ms"]) for it in told if it["t"] > since):
        if not advances or ms > advances[-1][1]:
            advances.append((time_s, ms))
    if not advances:
        return f"no machine has reported a step in {seconds} s"
    longest_s = max(b - a for a, b in pairwise([since, *(time_s for time_s, _ in advances), now()]))
    way = f"from {advances[0][1]} to {advances[-1][1]} of {run.until_ms} ms"
    return f"in {seconds} s the run went {way}, and stood still for at most {longest_s:.1f} s"
