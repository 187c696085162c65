"""How long faults held the run up, as the observer's `status` calls saw it."""

import math
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from .record import Entry, answers, of_kind


def recoveries(record: list[Entry]) -> Iterator[tuple[Entry, float]]:
    """Each fault that silenced a member or the leader, and the time from its start to the next commit.

    Windows saved before the fault do not count: the commit must follow a new epoch or the fault's end.
    """
    statuses = answers(record, "status")
    for fault in of_kind(record, "fault"):
        earlier = [status for status in statuses if status["time_s"] <= fault["time_s"]]
        needed = {m["host"] for last in earlier[-1:] for m in last["machines"] if m["ranks"] or m["leads"]}
        if needed.isdisjoint(fault["silenced"]):
            continue
        stuck, recovered_s = earlier[-1], math.inf
        for status in statuses[len(earlier) :]:
            has_moved_on = stuck["epochs"] > earlier[-1]["epochs"] or status["time_s"] > fault["until_s"]
            if has_moved_on and status["committed_ms"] > stuck["committed_ms"]:
                recovered_s = status["time_s"]
                break
            stuck = status
        yield fault, recovered_s - fault["time_s"]


def late_recoveries(record: list[Entry], limit_s: float) -> list[str]:
    return [
        f"the next commit came {took_s:.1f} s after the {fault['name']} at {fault['time_s']:.0f}"
        for fault, took_s in recoveries(record)
        if took_s > limit_s
    ]


def summary(record: list[Entry]) -> Iterator[str]:
    statuses, faults = answers(record, "status"), of_kind(record, "fault")
    yield f"{len(faults)} faults: {dict(Counter(fault['name'] for fault in faults))}"
    yield f"entries: {dict(Counter(entry['kind'] for entry in record))}"
    failed = (call["kind"] for call in of_kind(record, "status", "verify", "weights", "read") if call["code"])
    yield f"calls that failed: {dict(Counter(failed))}"
    rows: Counter[str] = Counter()
    for found in of_kind(record, "slice"):
        rows[found["output"]] += found["rows"]
    yield f"rows read: {dict(rows)}"
    digests = {read["digest"] for read in of_kind(record, "weights") if read["code"] == 0}
    yield f"different weights read: {len(digests)}"
    for last in statuses[-1:]:
        yield f"at the end: {last['committed_ms']} ms, {last['spikes']} spikes, {last['epochs']} epochs"
    took_s: dict[str, list[float]] = {}
    for fault, seconds in recoveries(record):
        took_s.setdefault(fault["name"], []).append(seconds)
    for name, times_s in took_s.items():
        yield f"to the next commit, {name}: {_spread(times_s)}"
    yield f"to the next commit, all: {_spread([time_s for times_s in took_s.values() for time_s in times_s])}"
    commits_s = [
        new["time_s"] for old, new in pairwise(statuses) if new["committed_ms"] > old["committed_ms"]
    ]
    yield f"between commits: {_spread([b - a for a, b in pairwise(commits_s)])}"
    yield f"between answers of status: {_spread([b['time_s'] - a['time_s'] for a, b in pairwise(statuses)])}"


def _spread(times_s: list[float]) -> str:
    if not times_s:
        return "none"
    median, high, worst = (sorted(times_s)[math.ceil(share * len(times_s)) - 1] for share in (0.5, 0.99, 1))
    return f"{len(times_s)} times, median {median:.1f} s, 99th percentile {high:.1f} s, worst {worst:.1f} s"
