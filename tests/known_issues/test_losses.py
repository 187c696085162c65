"""Work that is lost with a machine, although the others still have it."""

import signal

from .expecting import fails_with, require
from .lab import FOR_EVER_MS, Lab, Machine
from .models import pair


def follower_and_leader(lab: Lab, machines: list[Machine]) -> list[Machine]:
    """Once both have taken steps."""
    lab.wait_for(lambda: all(it.reached_ms() for it in machines))
    return sorted(machines, key=lambda it: it.pid == lab.records("epoch")[-1]["plan"]["leader"]["pid"])


def require_a_stop_to_commit(lab: Lab, machine: Machine, taken_ms: float) -> None:
    machine.send(signal.SIGTERM)
    assert machine.wait() == 75
    require(lab.committed() >= round(10 * taken_ms), f"{lab.committed()} steps of {taken_ms} ms")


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
