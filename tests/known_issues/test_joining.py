"""A machine joins a run whose memory is tight."""

from itertools import count

from .expecting import fails_with, require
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
