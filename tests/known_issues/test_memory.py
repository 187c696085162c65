"""Runs that take more memory than `plan` says and `--memory` allows. On a cluster, the job is killed."""

import tomllib

import pytest

from .expecting import fails, mostly_fails, mostly_passes, require
from .lab import ROOT, Lab, Machine, private_mib, within
from .models import cells, driven, fast, network, plastic, sources, stdp, synapses


@mostly_fails
def test_a_run_that_fits_in_its_memory_also_resumes_in_it(lab: Lab) -> None:
    """The first launch takes 600 of its 640 MiB, and the resume over 850.

    `Resources::need` does not count the batches of state that are being loaded, nor their copies.
    """
    model = network([sources("S", 20_000, 5), cells("N", 20_000)], [plastic("S", "N", 2500)])
    limit_mib = 640
    for duration_ms in 20, 40:
        peak = lab.peak_mib(model, "--ranks", 2, "--memory", f"{limit_mib}MiB", duration_ms=duration_ms)
        require(peak < 1.1 * limit_mib, f"the launch up to {duration_ms} ms took {peak} MiB")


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


@pytest.mark.parametrize(
    "rate",
    [
        pytest.param(10, id="control", marks=mostly_passes),
        pytest.param({"lognormal": {"mean": 0, "std": 2, "max": 100}}, id="lognormal", marks=mostly_fails),
    ],
)
def test_the_memory_of_plastic_synapses_does_not_grow_with_the_duration(lab: Lab, rate: object) -> None:
    """If some sources fire rarely, each target keeps nearly all its spikes, in memory and in every commit.

    `StdpInput::forget` keeps 40 time constants after the last spike of any source. The plan counts 64 spikes.
    """
    targets = cells("N", 5000, params={"I_e": 450}, record={"spikes": False})
    model = network([sources("S", 1000, rate), targets], [plastic("S", "N", 10)], dt=1.0)
    planned = lab.plan(model, "--duration", 40_000, "--threads", 1)["memory_per_rank_mib"]
    peak = lab.peak_mib(model, duration_ms=40_000)
    require(peak < 2 * planned, f"it took {peak} MiB for {planned}")


@pytest.mark.parametrize("count", [pytest.param(2500, id="control"), pytest.param(250_000, marks=fails)])
def test_a_part_of_plastic_state_holds_about_16_mib_at_most(lab: Lab, count: int) -> None:
    """`NeuronStates::split` stops at 32 times the traces of a block's sources, which here are 170 MB."""
    model = network([sources("S", count, 200), cells("N", 8192)], [plastic("S", "N", 2500)])
    assert lab.launch(model, duration_ms=20).wait(60) == 0
    largest = max(part.stat().st_size for part in lab.store.glob("state/*/*.part"))
    require(largest < 32 << 20, f"a part has {largest} bytes")


@pytest.mark.parametrize(
    "count", [pytest.param(30_000, id="control", marks=mostly_passes), pytest.param(3, marks=mostly_fails)]
)
def test_storing_the_long_rows_of_few_sources_keeps_to_the_memory(lab: Lab, count: int) -> None:
    """A source's row is put in order as a whole, but `building_bytes` counts 32,768 synapses at most."""
    delay, limit_mib = {"uniform": {"min": 0.1, "max": 0.4}}, 600
    model = network([sources("S", count, 0), cells("N", 100)], [fast("S", "N", 2_000_000, delay=delay)])
    peak = lab.peak_mib(model, "--synapses", "stored", "--memory", f"{limit_mib}MiB", duration_ms=50)
    require(peak < 1.1 * limit_mib, f"it took {peak} MiB")


@pytest.mark.parametrize(
    "millions", [pytest.param(2, id="control", marks=mostly_passes), pytest.param(32, marks=mostly_fails)]
)
def test_building_plastic_synapses_takes_no_table_of_all_sources(lab: Lab, millions: int) -> None:
    """Each thread takes 8 bytes for every neuron of the source population (`ends` in `SynapseTable::new`)."""
    model = network([cells("E", millions * 1_000_000)], [plastic("E", "E", 100)])
    layout = ["--machines", 32 * millions, "--threads", 8, "--memory", "32GiB", "--placement", "area"]
    peak = lab.plan(model, *layout, "--dry-run", 5)["peak_rss_mib"]
    planned = lab.plan(model, *layout)["memory_per_rank_mib"]
    require(peak < 1.5 * planned, f"it took {peak} MiB for {planned}")


@fails
def test_a_rank_of_a_sheet_needs_no_more_memory_as_the_sheet_grows_with_its_ranks(lab: Lab) -> None:
    """Each rank makes and keeps the `Territory` of every other, though it has only 45 peers."""

    def peak_mib(ranks: int) -> float:
        model = tomllib.loads((ROOT / "examples/sheet.toml").read_text())
        for population in model["populations"]:
            population["size"] *= ranks // 128
            population["positions"]["extent"] = [4 * (ranks / 128) ** 0.5] * 2
        layout = "--ranks 8 --threads 1 --memory 32GiB --placement area --synapses drawn --dry-run 5"
        return float(lab.plan(model, "--machines", ranks // 8, *layout.split())["peak_rss_mib"])

    among_few, among_many = peak_mib(1024), peak_mib(16_384)
    require(among_many < 2 * among_few, f"{among_many} MiB, against {among_few}")
