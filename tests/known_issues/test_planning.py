"""The leader plans on the thread that sends its heartbeats and hears its signals."""

import random
import signal
import time

import pytest

from .expecting import mostly_fails, mostly_passes, require
from .lab import Lab, within
from .models import Tree, cells, driven, fast, network, synapses


def many_populations(count: int) -> Tree:
    """The time that a plan takes grows with the square of their count."""
    populations = [cells(f"p{at}", 10) for at in range(count)]
    return network(populations, [fast(f"p{at}", f"p{(7 * at + 1) % count}", 3) for at in range(count)])


@pytest.mark.parametrize(
    "populations",
    [pytest.param(40, id="control", marks=mostly_passes), pytest.param(3000, marks=mostly_fails)],
)
def test_a_leader_is_not_taken_for_dead_while_it_plans(lab: Lab, populations: int) -> None:
    """It is silent during `Planner::plan_for`, so two sound machines depose each other again and again."""
    model = many_populations(populations)
    # That timeout is the default once machines hear each other. Machines that are alike would reuse a plan.
    options = ["--machines", 2, "--timeout", 2]
    machines = [
        lab.launch(model, *options, "--memory", f"{at}GiB", duration_ms=1, address=f"127.0.0.{at}")
        for at in (1, 2)
    ]

    def leaders() -> int:
        return len({epoch["leader"] for epoch in lab.records("epoch")})

    lab.wait_for(lambda: leaders() > 1 or not any(machine.is_alive() for machine in machines), 120)
    require(leaders() <= 1, "a machine that was only planning lost the lead")
    assert [machine.wait() for machine in machines] == [0, 0]


@mostly_fails
def test_a_leader_that_plans_for_longer_than_the_timeout_is_not_deposed_for_ever(lab: Lab) -> None:
    """Only epochs with a plan count in `takeovers_since_commit`, so no timeout ever grows."""
    rng, count = random.Random(1), 4000
    projections = [
        synapses(f"p{source}", f"p{target}", 2, delay=rng.choice([2, 3, 5, 8]))
        for target in range(count)
        for source in rng.sample(range(count), 10)
    ]
    model = network([driven(f"p{index}", 20) for index in range(count)], projections)
    # Planning this takes a few seconds. With the default timeouts, the same happens once it takes over 10 s.
    options = ["--machines", 2, "--min-machines", 2, "--ranks", 4, "--timeout", 0.3]
    machines = [lab.launch(model, *options, duration_ms=1) for _ in "ab"]
    has_begun = within(90, lambda: any(machine.has("epoch") for machine in machines))
    assert all(machine.exit_code(0) in (None, 0) for machine in machines), machines[0].last_words()
    require(has_begun, machines[0].last_words())


@mostly_fails
def test_ctrl_c_ends_the_command_at_once_while_the_leader_plans(lab: Lab) -> None:
    """The leader of several machines waits for its plan, which takes seconds here."""
    model = many_populations(4000)
    options = ["--machines", 2, "--timeout", 60]
    machines = [lab.launch(model, *options, "--memory", f"{at}GiB", duration_ms=1e6) for at in (1, 2)]
    lab.wait_for(lambda: len(list(lab.store.glob("notices/*[0-9a-f]"))) >= 2, 60)
    time.sleep(1.5)
    for machine in machines:
        machine.process.send_signal(signal.SIGINT)
    require(within(1.5, lambda: not any(it.is_alive() for it in machines)), "one is still planning")
