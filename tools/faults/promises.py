"""Each promise as a function from a record to the ways in which it was broken."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate

from .record import Entry, answers, of_kind
from .reference import Reference

# How far the machines' clocks may be from the observer's.
CLOCK_SLACK_S = 0.1
# How long a fault may take to strike, and a rank's position to reach its heartbeat.
SETTLE_S = 1.5
# How far the longest chain of lookaheads lets one rank lead another, there and back.
LEAD_MS = 10
# The observer's commands that name the last commit.
_QUESTIONS = ("status", "verify", "weights")


def broken_promises(record: list[Entry], reference: Reference) -> list[str]:
    reached = max(map(reference.committed, answers(record, "status")), default=0)
    if not reference.is_read_through(reached):
        return [f"the undisturbed run has not been read up to step {reached}, so nothing was checked"]
    checks = (
        same_spikes,
        same_weights,
        commits_last,
        readers_get_the_commits,
        no_step_on_partial_input,
        the_run_finishes,
    )
    return [f"{check.__name__}: {breach}" for check in checks for breach in check(record, reference)]


def same_spikes(record: list[Entry], reference: Reference) -> Iterator[str]:
    """Every count and digest that anyone was told is the undisturbed run's, so no commit ever changed."""
    told = {
        (reference.committed(answer), answer["spikes"], answer["spike_digest"])
        for answer in answers(record, "status", "verify", "exit")
    }
    for step, spikes, digest in sorted(told):
        if reference.totals(step) != (spikes, digest):
            yield f"{spikes} spikes with digest {digest} at step {step}, not {reference.totals(step)}"


def same_weights(record: list[Entry], reference: Reference) -> Iterator[str]:
    """Plastic weights are the undisturbed run's at the commit that their reader named, or else at the end."""
    last = max(_window_ends(record, reference))
    told = {
        (reference.committed(read) if "committed_ms" in read else last, read["digest"])
        for read in of_kind(record, "weights")
        if read["code"] == 0
    }
    wanted = reference.weights(step for step, _ in told)
    for step, digest in sorted(told):
        if wanted.get(step) != digest:
            yield f"weights with digest {digest} at step {step}, not {wanted.get(step)}"


def commits_last(record: list[Entry], reference: Reference) -> Iterator[str]:
    """What any client was told is committed, or was given to read, is committed for all who ask later."""
    known = _Known(record, reference)
    for answer in answers(record, *_QUESTIONS):
        step, earlier = reference.committed(answer), known.before(answer["asked_s"])
        if step < earlier:
            yield f"{answer['kind']} gave step {step} at {answer['time_s']}, after a client had {earlier}"
        if answer.get("damaged"):
            yield f"verify found {answer['damaged']}"
    told = {reference.committed(answer) for answer in answers(record, *_QUESTIONS, "said", "exit")}
    for step in sorted(told.difference(_window_ends(record, reference))):
        yield f"a client was told of a commit at step {step}, where no window ends"


def readers_get_the_commits(record: list[Entry], reference: Reference) -> Iterator[str]:
    """Each spike or sample once and in order, from the range's start to its end or to a recent commit."""
    known, by_reader = _Known(record, reference), defaultdict(list)
    for found in of_kind(record, "slice"):
        by_reader[found["reader"]].append(found)
    commits = _window_ends(record, reference)
    for read in of_kind(record, "read"):
        got, follows = by_reader[read["reader"]], read["end"] is None
        who = f"the reader of `{read['output']}` from step {read['start']} to {read['end'] or 'the end'}"
        if not all(found["ordered"] for found in got):
            yield f"{who} got rows twice or out of order"
        if follows:
            end = known.before(float("inf"))
        else:
            # The first commit that explains both what it got and what was known when it asked.
            least = max(known.before(read["asked_s"]), got[-1]["arrivals"][-1][1] if got else 0)
            end = min([read["end"], *(step for step in commits if step >= least)])
        wanted = reference.slices_between(read["output"], read["start"], end)
        if read["code"] != 0 and not follows:
            # A ranged reader may give up, in the middle of a slice, while the store is away.
            got, wanted = got[:-1], wanted[: len(got[:-1])]
        if _contents(got) != _contents(wanted):
            yield f"{who} got other rows than the undisturbed run's through step {end}"


def no_step_on_partial_input(record: list[Entry], _: Reference) -> Iterator[str]:
    """While a member is silenced, the other members of its epoch stand still."""
    for fault in of_kind(record, "fault"):
        for (epoch, host), positions in positions_in_silence(record, fault).items():
            # The first may be stale, on a busy machine.
            fresh = sorted(positions)[1:]
            if fresh and fresh[-1] - fresh[0] > LEAD_MS:
                yield f"{host} went from {fresh[0]} to {fresh[-1]} ms in epoch {epoch}, in a {fault['name']}"


def the_run_finishes(record: list[Entry], _: Reference) -> Iterator[str]:
    """No machine gives up, and the last words of the observer's clients are that all is well."""
    for ended in of_kind(record, "exit"):
        if ended["code"] not in (0, 75, -9) or (ended["code"] == 0) != ended.get("finished", False):
            yield f"{ended['host']} exited with {ended['code']}"
    if [status.get("state") for status in of_kind(record, "status")[-1:]] != ["finished"]:
        yield "the last status is not `finished`"
    if [verify["code"] for verify in of_kind(record, "verify")[-1:]] != [0]:
        yield "the last verify did not pass"
    if any(read["code"] != 0 for read in of_kind(record, "weights")[-1:]):
        yield "the last weights could not be read"
    if {read["code"] for read in of_kind(record, "read") if read["end"] is None} != {0}:
        yield "not every follower lasted to the end"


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
        claims = [(seen_s, step) for found in of_kind(record, "slice") for seen_s, step in found["arrivals"]]
        for kinds, slack_s in ((_QUESTIONS, 0), (("said", "exit"), CLOCK_SLACK_S)):
            claims += [
                (told["time_s"] + slack_s, reference.committed(told)) for told in answers(record, *kinds)
            ]
        claims.sort()
        self._times_s = [time_s for time_s, _ in claims]
        self._steps: list[int] = list(accumulate((step for _, step in claims), max, initial=0))

    def before(self, time_s: float) -> int:
        return self._steps[bisect_left(self._times_s, time_s)]


def _window_ends(record: list[Entry], reference: Reference) -> list[int]:
    """By the last `verify`, with the start of the run."""
    verified = answers(record, "verify")
    return [0, *(reference.step(ms) for last in verified[-1:] for ms in last["window_ends_ms"])]


def _contents(slices: list[Entry]) -> list[tuple[int, int, str]]:
    return [(found["end"], found["rows"], found["hash"]) for found in slices]
