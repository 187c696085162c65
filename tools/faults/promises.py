"""Each promise as a function from a record to the ways in which it was broken."""

import json
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import accumulate
from pathlib import Path

from faults.record import Entry, answers, load, of_kind

# How far the machines' clocks may be from the observer's.
CLOCK_SLACK_S = 0.1
# How long a fault may take to strike, and a rank's position to reach its heartbeat.
SETTLE_S = 1.5
# How far the longest chain of lookaheads lets one rank lead another, there and back.
LEAD_MS = 10


@dataclass
class Reference:
    """An undisturbed run with the same model, seed and window."""

    dt_ms: float
    totals: dict[int, tuple[int, str]]
    """The number and digest of the spikes up to each committed step."""
    slices: list[Entry]

    @classmethod
    def load(cls, store: Path, record: Path) -> "Reference":
        log = [json.loads(path.read_text())["body"]["record"] for path in sorted(store.glob("log/*.json"))]
        totals = {0: (0, "0" * 32)}
        for commit in (entry["commit"] for entry in log if "commit" in entry):
            totals[commit["spikes"]["end"]] = (sum(commit["totals"]["counts"]), commit["totals"]["digest"])
        return cls(log[0]["genesis"]["dt_ms"], totals, of_kind(load(record), "slice"))

    def committed(self, entry: Entry) -> int:
        return round(float(entry["committed_ms"]) / self.dt_ms)


def broken_promises(record: list[Entry], reference: Reference) -> list[str]:
    reached = max(map(reference.committed, answers(record, "status")), default=0)
    if reached > max((found["end"] for found in reference.slices), default=0):
        return [f"the undisturbed run has not been read up to step {reached}, so nothing was checked"]
    checks = (same_spikes, commits_last, readers_get_the_commits, no_step_on_partial_input, the_run_finishes)
    return [f"{check.__name__}: {breach}" for check in checks for breach in check(record, reference)]


def same_spikes(record: list[Entry], reference: Reference) -> Iterator[str]:
    """Every count and digest that anyone was told is the undisturbed run's, so no commit ever changed."""
    told = {
        (reference.committed(answer), answer["spikes"], answer["spike_digest"])
        for answer in answers(record, "status", "verify", "exit")
    }
    for step, spikes, digest in sorted(told):
        if reference.totals.get(step) != (spikes, digest):
            yield f"{spikes} spikes with digest {digest} at step {step}, not {reference.totals.get(step)}"


def commits_last(record: list[Entry], reference: Reference) -> Iterator[str]:
    """What any client was told is committed, or was given to read, is committed for all who ask later."""
    known = _Known(record, reference)
    for answer in answers(record, "status", "verify"):
        step, earlier = reference.committed(answer), known.before(answer["asked_s"])
        if step < earlier:
            yield f"{answer['kind']} gave step {step} at {answer['time_s']}, after a client had {earlier}"
        if answer.get("damaged"):
            yield f"verify found {answer['damaged']}"


def readers_get_the_commits(record: list[Entry], reference: Reference) -> Iterator[str]:
    """Each spike once and in order, from the range's start to its end or to a recent commit."""
    known, by_reader = _Known(record, reference), defaultdict(list)
    for found in of_kind(record, "slice"):
        by_reader[found["reader"]].append(found)
    for read in of_kind(record, "read"):
        got, follows = by_reader[read["reader"]], read["end"] is None
        who = f"the reader of steps {read['start']} to {read['end'] or 'the end'}"
        end = known.before(float("inf")) if follows else read["end"]
        wanted = [found for found in reference.slices if read["start"] < found["end"] <= end]
        if not all(found["ordered"] for found in got):
            yield f"{who} got spikes twice or out of order"
        if read["code"] != 0:
            # A ranged reader may give up, in the middle of a slice, while the store is away.
            got = got[:-1]
        if _contents(got) != _contents(wanted[: len(got)]):
            yield f"{who} got other spikes than the undisturbed run's"
        elif len(got) < len(wanted) and (follows or read["code"] == 0):
            reached, missed = got[-1]["end"] if got else 0, wanted[len(got)]["end"]
            least = end if follows else known.before(read["asked_s"])
            if not any(max(reached, least) <= step < missed for step in reference.totals):
                yield f"{who} stopped at step {reached}, which is not the last commit"


def no_step_on_partial_input(record: list[Entry], _: Reference) -> Iterator[str]:
    """While a member is silenced, the other members of its epoch stand still."""
    for fault in of_kind(record, "fault"):
        for (epoch, host), positions in positions_in_silence(record, fault).items():
            # The first may be stale, on a busy machine.
            fresh = sorted(positions)[1:]
            if fresh and fresh[-1] - fresh[0] > LEAD_MS:
                yield f"{host} went from {fresh[0]} to {fresh[-1]} ms in epoch {epoch}, in a {fault['name']}"


def the_run_finishes(record: list[Entry], _: Reference) -> Iterator[str]:
    """No machine gives up, and the last words of `status`, `verify` and the follower are that all is well."""
    for ended in of_kind(record, "exit"):
        if ended["code"] not in (0, 75, -9) or (ended["code"] == 0) != ended.get("finished", False):
            yield f"{ended['host']} exited with {ended['code']}"
    if [status.get("state") for status in of_kind(record, "status")[-1:]] != ["finished"]:
        yield "the last status is not `finished`"
    if [verify["code"] for verify in of_kind(record, "verify")[-1:]] != [0]:
        yield "the last verify did not pass"
    if {read["code"] for read in of_kind(record, "read") if read["end"] is None} != {0}:
        yield "no follower lasted to the end"


def positions_in_silence(record: list[Entry], fault: Entry) -> dict[tuple[int, str], set[float]]:
    """By epoch and host, where the fellow members of a silenced machine said they were."""
    positions = defaultdict(set)
    for status in answers(record, "status"):
        members = [machine for machine in status["machines"] if machine["ranks"]]
        if status["time_s"] > fault["until_s"] or all(m["host"] not in fault["silenced"] for m in members):
            continue
        for member in members:
            if member["host"] in fault["silenced"] or None in (member["silence_s"], member["simulated_ms"]):
                continue
            if status["asked_s"] - member["silence_s"] > fault["time_s"] + SETTLE_S:
                positions[status["epochs"], member["host"]].add(member["simulated_ms"])
    return positions


class _Known:
    """The latest step that any client had reason to think committed, over time."""

    def __init__(self, record: list[Entry], reference: Reference) -> None:
        claims = [(found["seen_s"], found["end"]) for found in of_kind(record, "slice")]
        for kinds, slack_s in ((("status", "verify"), 0), (("said", "exit"), CLOCK_SLACK_S)):
            claims += [
                (told["time_s"] + slack_s, reference.committed(told)) for told in answers(record, *kinds)
            ]
        claims.sort()
        self._times_s = [time_s for time_s, _ in claims]
        self._steps: list[int] = list(accumulate((step for _, step in claims), max, initial=0))

    def before(self, time_s: float) -> int:
        return self._steps[bisect_left(self._times_s, time_s)]


def _contents(slices: list[Entry]) -> list[tuple[int, int, str]]:
    return [(found["end"], found["spikes"], found["hash"]) for found in slices]
