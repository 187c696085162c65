"""A machine joins a run whose memory is tight, or whose windows are short."""

from itertools import count

import pytest

from .expecting import BrokenPromiseError, fails_with, require
from .lab import FOR_EVER_MS, Lab
from .models import driven, network, stdp, synapses


@fails_with("is_tight", True, control=False)
def test_a_join_reads_no_state_from_the_store_however_tight_the_memory(lab: Lab, is_tight: bool) -> None:
    """A handover copies all state that moves at once. Without room for that, it goes through the store."""
    model = network([driven("E", 2000)], [synapses("E", "E", 1000, **stdp(1e-4, 2e-4))])
    # In the control, no commit must happen to fall on the join.
    options: list[object] = ["--memory"] if is_tight else ["--window", FOR_EVER_MS, "--memory"]
    sizes = (f"{mib}MiB" for mib in count(60 if is_tight else 1000, 10))
    options.append(next(it for it in sizes if not lab.plan(model, "--threads", 1, *options, it)["lack"]))
    # With a commit in the store, the first machine waits only one timeout for the second.
    lab.run(model, *options, duration_ms=1)
    options += ["--machines", 2, "--placement", "interleaved", "--no-replan", "--timeout", 8]
    first = lab.launch(model, *options)
    lab.wait_for(lambda: first.reached_ms() > 1)
    lab.launch(model, *options)
    joins = lab.wait_for(lambda: [it for it in lab.records("epoch") if "joined" in it["plan"]["reason"]])
    require("handover" in joins[0], "the epoch begins from the store")


# On a disk that commits faster than the ranks take ten steps, the machine can join by chance.
MOSTLY_FAILS = pytest.mark.xfail(raises=BrokenPromiseError, strict=False, reason="a known issue")


@pytest.mark.parametrize("window_ms", [None, pytest.param(1, marks=MOSTLY_FAILS)], ids=["control", "trigger"])
def test_a_machine_joins_however_short_the_windows(lab: Lab, window_ms: int | None) -> None:
    """The likely cause: the leader attends to a join only while it has no window to commit."""
    model = network([driven("E", 100)], [synapses("E", "E", 10)])
    lab.run(model, duration_ms=1)
    options = ["--machines", 2, "--placement", "interleaved", "--no-replan"]
    options += ["--window", window_ms] if window_ms else []
    first = lab.launch(model, *options)
    lab.wait_for(lambda: first.reached_ms() > 1)
    second = lab.launch(model, *options)
    lab.wait_for(lambda: second.says("waiting to join") or second.reached_ms())
    commits = len(lab.records("commit"))

    def has_joined() -> bool:
        return any("joined" in it["plan"]["reason"] for it in lab.records("epoch"))

    lab.wait_for(lambda: has_joined() or len(lab.records("commit")) > commits + 300)
    require(has_joined(), "300 windows were committed without the machine")
