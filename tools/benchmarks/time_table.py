"""Says where the time of a run on many machines went, from the records of `record_machine.py`.

    python3 tools/benchmarks/time_table.py records/*.json

A destroyed machine leaves no record. Machines that stand by count only for the first rows.
"""

import json
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable
from itertools import pairwise
from pathlib import Path
from statistics import mean, median
from typing import Any

Record = dict[str, Any]


def percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))]


def first_event(machine: Record, matches: Callable[[Record], bool]) -> float | None:
    return next((event["unix_s"] for event in machine["events"] if matches(event)), None)


def progress_past(machine: Record, time_ms: float, field: str = "simulated_ms") -> float | None:
    return first_event(machine, lambda event: event.get(field, 0) > time_ms)


def last_step(machine: Record) -> float:
    return float(max(rank["last_step_unix_s"] for rank in machine["ranks"]))


def upload_end(machine: Record) -> float:
    """When the machine had sent 99% of what it sent after its last step."""
    samples = [it for it in machine["samples"] if it["unix_s"] >= last_step(machine)]
    nearly_all = 0.01 * samples[0]["sent_bytes"] + 0.99 * samples[-1]["sent_bytes"]
    return float(next(it["unix_s"] for it in samples if it["sent_bytes"] >= nearly_all - 1))


def phase_ends(machines: list[Record], workers: list[Record]) -> dict[str, list[float | None]]:
    """For each phase, when each machine finished it."""
    epochs = [event for event in workers[0]["events"] if event["event"] == "epoch"]
    ends: dict[str, list[float | None]] = {"start": [it["samples"][0]["unix_s"] for it in machines]}
    for epoch in epochs:
        name = f"plan of epoch {epoch['number']}: {epoch['reason']}"
        ends[name] = [first_event(it, lambda e, n=epoch["number"]: e.get("number") == n) for it in machines]  # type: ignore[misc]
        earlier = (e for it in workers for e in it["events"] if e["unix_s"] <= epoch["unix_s"])
        reached_ms = max((event.get("simulated_ms", 0) for event in earlier), default=0)
        # The heirs of a lost machine catch up, and the others take the few steps that they were behind.
        ends[f"steps beyond {reached_ms:.0f} ms"] = [progress_past(it, reached_ms * 1.01) for it in workers]
    ends["last step"] = [last_step(it) for it in workers]
    ends["upload"] = [upload_end(it) for it in workers]
    end_ms = workers[0]["summary"]["committed_ms"]
    ends["last commit"] = [progress_past(it, end_ms - 1e-6, "committed_ms") for it in workers]
    return ends


def summed(items: Iterable[tuple[str, float]]) -> dict[str, float]:
    sums: dict[str, float] = defaultdict(float)
    for key, value in items:
        sums[key] += value
    return sums


def rank_phases_s(machine: Record, start: float, end: float) -> dict[str, float]:
    """The seconds that the machine's ranks spent in each phase of their trace."""
    seconds = (it for rank in machine["ranks"] for it in rank["phases_s"].items())
    return summed(it for second, phases in seconds if start <= int(second) < end for it in phases.items())


def rate(machine: Record, counter: str, start: float, end: float) -> float:
    """How quickly one of the kernel's counters grew, for each second."""
    first, *_, last = (it for it in machine["samples"] if start <= it["unix_s"] <= end)
    return float((last[counter] - first[counter]) / (last["unix_s"] - first["unix_s"]))


def print_use(name: str, workers: list[Record], start: float, end: float) -> None:
    if end - start < 1:
        return
    counters = ("user_s", "system_s", "disk_s", "stolen_s", "idle_s")
    cores = {it: mean(rate(machine, it, start, end) for machine in workers) for it in counters}
    shares = ", ".join(f"{it[:-2]} {used / sum(cores.values()):.0%}" for it, used in cores.items())
    sent = mean(rate(machine, "sent_bytes", start, end) for machine in workers) / 1e6
    print(f"- {name} ({end - start:.0f} s). Cores: {shares}. Sent by a machine: {sent:.1f} MB/s.")


def print_steps(workers: list[Record], start: float, end: float) -> None:
    """What the ranks did between two times, and which of them the others waited for."""
    phases = {it["host"]: rank_phases_s(it, start, end) for it in workers}
    total = summed(it for of_machine in phases.values() for it in of_machine.items())
    kinds = summed((phase.split()[0], seconds) for phase, seconds in total.items())
    print("- Ranks:", ", ".join(f"{kind} {s / sum(kinds.values()):.0%}" for kind, s in kinds.items()))
    ranks = [machine["ranks"][-1] for machine in workers]
    typical, slow = (median(it[key] for it in ranks) for key in ("median_wait_ms", "p99_wait_ms"))
    print(f"- One wait for spikes: typically {typical:.2f} ms, and the slowest 1% over {slow:.1f} ms.")
    print("\n| machine | share of all waits that it ended | its engine, s | its cores stolen |")
    print("|---|--:|--:|--:|")
    rows = []
    for machine in workers:
        awaited_s = sum(total[f"wait for rank {rank['rank']}"] for rank in machine["ranks"][-1:])
        engine_s = phases[machine["host"]]["advance"] + phases[machine["host"]]["prepare"]
        rows.append(
            (awaited_s / kinds["wait"], engine_s, rate(machine, "stolen_s", start, end), machine["host"])
        )
    middle = (
        median(it[0] for it in rows),
        median(it[1] for it in rows),
        median(it[2] for it in rows),
        "median",
    )
    for awaited, engine_s, stolen, host in [*sorted(rows, reverse=True)[:5], middle]:
        print(f"| {host} | {awaited:.0%} | {engine_s:.1f} | {stolen:.2f} |")


def main(paths: list[str]) -> None:
    machines = [json.loads(Path(path).read_text()) for path in paths]
    workers = [it for it in machines if it["ranks"]]
    launch = min(it["samples"][0]["unix_s"] for it in machines)
    summary = workers[0]["summary"]
    print(f"{len(workers)} of {len(machines)} records are of machines that took steps.")
    print(f"Spikes: {summary['spike_digest']}. Synaptic events: {summary['synaptic_events']:.3g}.\n")
    print("| seconds after the launch | half | 90% | last |\n|---|--:|--:|--:|")
    ends = {name: [it for it in times if it] for name, times in phase_ends(machines, workers).items()}
    for name, times in ends.items():
        cells = (f"{percentile(times, share) - launch:.1f}" for share in (0.5, 0.9, 1) if times)
        print(f"| {name} | {' | '.join(cells)} |")
    print()
    boundaries = [(name, percentile(times, 0.9)) for name, times in ends.items() if times]
    for (_, start), (name, end) in pairwise(boundaries):
        print_use(f"Until {name}", workers, start, end)
    print("\nThe steps of the last epoch:")
    end = percentile(ends["last step"], 0.9)
    steady = next(time for name, time in reversed(boundaries) if name.startswith("steps") and time < end)
    print_steps(workers, steady, end)


if __name__ == "__main__":
    main(sys.argv[1:])
