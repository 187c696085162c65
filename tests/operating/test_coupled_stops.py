"""Coupled neurons cannot keep their work after a loss, so a stop has them take those steps again."""

from bisect import bisect_left

import pytest
from known_issues.lab import FOR_EVER_MS, Lab, ranvier
from known_issues.models import fast, firing, network

# Nothing is committed before the stop, and nobody is given up for being slow.
OPTIONS = ["--placement=interleaved", "--window", FOR_EVER_MS]
MODEL = network([firing("E", 2000)], [fast("E", "E", 50, synapse_model="gap_junction")])


def too_little_memory_for_one(lab: Lab) -> int:
    def is_enough(size: int) -> bool:
        return not lab.plan(MODEL, *OPTIONS, "--threads=1", f"--memory={size}")["lack"]

    sizes = range(1 << 14, 1 << 27, 1 << 14)
    return sizes[bisect_left(sizes, True, key=is_enough) - 1]


@pytest.mark.parametrize(("loses_leader", "lacks"), [(False, ""), (True, "machines"), (True, "memory")])
def test_a_stop_after_a_loss_commits_every_step(lab: Lab, loses_leader: bool, lacks: str) -> None:
    limit = [f"--memory={too_little_memory_for_one(lab)}"] if lacks == "memory" else []
    options = [*OPTIONS, *limit, "--machines=2", f"--min-machines={1 + (lacks == 'machines')}"]
    machines = [lab.launch(MODEL, *options, "--no-replan", "--timeout=60") for _ in range(2)]
    lab.wait_for(lambda: all(it.reached_ms() > 20 for it in machines))
    leader = lab.records("epoch")[-1]["plan"]["leader"]["pid"]
    survivor, victim = sorted(machines, key=lambda it: (it.pid == leader) == loses_leader)
    taken_ms = survivor.reached_ms()
    victim.kill()
    survivor.process.terminate()
    assert survivor.wait() == 75, survivor.last_words()
    assert lab.committed() >= 10 * taken_ms
    plan = [it["plan"] for it in lab.records("epoch") if it["members"]][-1]
    assert plan["repeats_through"] > 0
    assert plan["plan"].get("is_paged", False) == (lacks == "memory")
    ranvier("verify", "store", "--sample=1")
