"""A machine joins a run whose memory is tight."""

from itertools import count

from .expecting import mostly_fails, require
from .lab import Lab
from .models import driven, network, stdp, synapses


@mostly_fails
def test_a_join_reads_no_state_from_the_store_however_tight_the_memory(lab: Lab) -> None:
    """A handover copies all state that moves at once. Without room for that, it goes through the store."""
    model = network([driven("E", 2000)], [synapses("E", "E", 1000, **stdp(1e-4, 2e-4))])
    sizes = (f"{mib}MiB" for mib in count(60, 10))
    memory = next(it for it in sizes if not lab.plan(model, "--threads", 1, "--memory", it)["lack"])
    options = ["--machines", 2, "--memory", memory, "--placement", "interleaved", "--no-replan"]
    assert lab.launch(model, "--memory", memory, duration_ms=1).wait() == 0
    lab.launch(model, *options)
    lab.wait_for(lambda: lab.committed() > 10, 40)
    lab.launch(model, *options)
    joins = lab.wait_for(lambda: [it for it in lab.records("epoch") if "joined" in it["plan"]["reason"]])
    require("handover" in joins[0], "the epoch begins from the store")
