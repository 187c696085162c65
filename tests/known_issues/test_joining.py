"""Machines that join a run, or should."""

import os
import signal
from itertools import count
from typing import Any

from .expecting import fails_with, require
from .lab import FOR_EVER_MS, PATIENCE_S, Lab, within
from .models import driven, network, pair, stdp, synapses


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


@fails_with("has_one_window", True, control=False)
def test_a_machine_whose_rank_has_died_twice_joins_again(lab: Lab, has_one_window: bool) -> None:
    """Its quarantine lasts four timeouts, but also until a commit, and nothing brings that forward."""
    options = ["--machines", 2, "--placement", "area", "--timeout", 8]
    options += ["--window", FOR_EVER_MS] if has_one_window else []
    machines = [lab.launch(pair(2000), *options) for _ in range(2)]

    def epochs() -> list[Any]:
        return [it for it in lab.records("epoch") if it["members"]]

    def has_both(after: int) -> bool:
        return any(len(it["members"]) == 2 for it in epochs()[after:])

    lab.wait_for(lambda: has_both(0) and all(it.reached_ms() for it in machines))
    (victim,) = (it for it in machines if it.pid != epochs()[-1]["plan"]["leader"]["pid"])

    def kill_its_rank() -> int:
        before, (rank,) = len(epochs()), victim.ranks()
        os.kill(rank, signal.SIGKILL)
        return before

    before, reached_ms = kill_its_rank(), victim.reached_ms()
    lab.wait_for(lambda: has_both(before) and victim.reached_ms() > reached_ms + 1000)
    before = kill_its_rank()
    lab.wait_for(lambda: len(epochs()) > before)
    # With one window no wait is long enough, so that case need not take all our patience.
    require(within(40 if has_one_window else PATIENCE_S, lambda: has_both(before)), "it is still left out")
