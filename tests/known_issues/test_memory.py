"""Runs that take more memory than `plan` says and `--memory` allows. On a cluster, the job is killed."""

import json
from pathlib import Path

from .expecting import fails, mostly_fails, require
from .lab import Lab, ranvier
from .models import cells, fast, network, stdp


@fails
def test_the_plan_counts_the_spikes_that_are_held_back_for_neurons_that_fire_rarely(lab: Lab) -> None:
    """`awaited_ms_each` knows the rates of sources, and not how those of other neurons are spread."""
    rate = {"lognormal": {"mean": -3, "std": 1, "max": 1}}
    populations = [
        cells("S", 1000, model="poisson_source", params={"rate": rate}),
        cells("P", 1000, model="parrot_neuron"),
        cells("N", 1000, params={"I_e": 1200}, record={"spikes": False}),
    ]
    relay = fast("S", "P", 1, rule="one_to_one", weight=1)
    model = network(populations, [relay, fast("P", "N", 50, **stdp(1e-4, 1e-3))], dt=1.0)
    options = ["--duration", 15_000, "--threads", 1, "--memory", "32MiB"]
    planned_mib = lab.plan(model, *options)["memory_per_rank_mib"]
    ranvier("run", lab.file_of(model), "--out", lab.store, *options)
    saved_mib = sum(part.stat().st_size for part in lab.store.glob("state/*/*.part")) / 2**20
    require(saved_mib < planned_mib, f"its state alone takes {saved_mib} MiB of {planned_mib}")


def private_peak_mib(pid: int) -> float:
    """Without the pages of the program."""
    fields = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return (int(fields["VmHWM"].split()[0]) - int(fields["RssFile"].split()[0])) / 1024


@mostly_fails
def test_a_small_machine_loads_the_parts_of_a_large_one_within_its_memory(lab: Lab) -> None:
    """`StateReader::next` reads a part whole, and the plan counts only the machine's own, smaller ones."""
    populations = [cells("S", 2000, model="poisson_source", params={"rate": 5}), cells("N", 4000)]
    model = network(populations, [fast("S", "N", 2000, **stdp(1e-4, 1e-3))])
    assert lab.launch(model, "--memory", "4GiB", duration_ms=1).wait() == 0
    sizes = range(80, 200, 5)
    given = next(mib for mib in sizes if not lab.plan(model, "--threads", 1, "--memory", f"{mib}MiB")["lack"])
    machine = lab.launch(model, "--memory", f"{given}MiB", "--timeout", 1000)
    lab.wait_for(lambda: machine.reached_ms() > 1, 60)
    taken = sum(map(private_peak_mib, [machine.pid, *machine.ranks()]))
    require(taken < given, f"it took {taken} MiB of {given}")


@mostly_fails
def test_a_report_keeps_to_its_bound_although_one_rank_was_ahead(lab: Lab) -> None:
    """It takes the spikes of a part to be spread evenly over its steps. Here 20 million are those of 2 ms."""
    burst = cells("S", 1_000_000, model="poisson_source", params={"rate": 10_000, "start": 56})
    model, page = lab.file_of(network([burst], [], rate_limit=1e9)), lab.folder / "report.html"
    ranvier("run", model, "--out", lab.store, "--duration", 70, "--window", 1000, "--ranks", 2)
    ranvier("report", lab.store, page)
    data = page.read_text().split('<script id="report" type="application/json">')[1]
    raster = json.loads(data.split("</script>")[0])["raster"]
    require(raster["to_ms"] - raster["from_ms"] < 2.5, raster["from_ms"])
