"""Runs that take more memory than `plan` says and `--memory` allows. On a cluster, the job is killed."""

from .expecting import mostly_fails, require
from .lab import Lab, Machine, private_mib, within
from .models import cells, driven, network, plastic, sources, stdp, synapses


@mostly_fails
def test_a_rank_that_hands_neurons_over_stays_within_the_memory_of_its_machine(lab: Lab) -> None:
    """All state that leaves is copied at once, encoded into a second copy, and queued in a third.

    That is in `NeuronTransfer::leave`, and `Resources::check_fit` counts none of it.
    """
    model = network([driven("E", 8000)], [synapses("E", "E", 6000, **stdp(1e-4, 2e-4))])
    assert lab.launch(model, duration_ms=1).wait(60) == 0
    # The machine gets just what the plan asks for.
    sizes = range(600, 2000, 50)
    given = next(mib for mib in sizes if not lab.plan(model, "--threads", 1, "--memory", f"{mib}MiB")["lack"])
    options = ["--machines", 2, "--memory", f"{given}MiB", "--placement", "area", "--timeout", 3]
    first = lab.launch(model, *options)
    lab.wait_for(lambda: first.commits_ms(after_ms=1), 60)
    allowed_mib = 1.1 * max(given, first.largest_rank_mib())

    lab.launch(model, *options)
    lab.wait_for(lambda: first.has("epoch", "joined"), 60)
    has_grown = within(8, lambda: first.largest_rank_mib() > allowed_mib)
    require(not has_grown, f"it held {first.largest_rank_mib()} MiB of {given}")


@mostly_fails
def test_a_handover_from_two_machines_to_four_keeps_to_their_memory(lab: Lab) -> None:
    """The same. And `migrate` gathers all state that arrives before it loads any."""
    model = network([sources("S", 20_000, 5), cells("N", 30_000)], [plastic("S", "N", 2500)])
    limit_mib, peak_mib = 650, 0.0
    options = ["--window", 200, "--machines", 2, "--memory", f"{limit_mib}MiB", "--placement", "area"]
    machines: list[Machine] = []

    def have_all_committed() -> bool:
        nonlocal peak_mib
        peak_mib = max(peak_mib, *(private_mib(machine.pid) for machine in machines))
        return any(len(commit["state"]["shares"]) == len(machines) for commit in lab.records("commit"))

    for hosts, allowed_mib in ((1, 2), limit_mib), ((3, 4), 1.1 * limit_mib):
        machines += [lab.launch(model, *options, duration_ms=1e6, address=f"127.0.0.{at}") for at in hosts]
        lab.wait_for(have_all_committed, 60)
        require(peak_mib < allowed_mib, f"one of {len(machines)} machines took {peak_mib} MiB")
