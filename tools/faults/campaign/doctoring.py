"""The judge can fail: each scenario ends by falsifying its own record, in one way at a time.

A falsehood that passes is the finding `blind`.
"""

import copy
import json
from collections import Counter
from collections.abc import Callable, Iterator
from functools import partial

import numpy as np

from tools.faults.record import Entry

from . import judge_readers
from .judge import Judge
from .lab import first_step
from .oracle import read
from .processes import now

# The promise that is broken, how, and what has a judge look at it.
Falsehood = tuple[str, str, Callable[[Judge], None]]


def doctor_records(judge: Judge) -> None:
    for kind in false_logs, false_launches, false_answers, false_rows, false_rows_beyond_a_fork:
        for promise, how, look in kind(judge):
            judge.counts["doctored records"] += 1
            if promise not in _findings(judge, look):
                judge.complain("blind", f"{how} is no breach of {promise}")


def _findings(judge: Judge, look: Callable[[Judge], None]) -> list[str]:
    found: list[str] = []

    def complain(promise: str, text: str, time_s: float | None = None) -> None:
        found.append(promise)

    other = copy.copy(judge)
    other.counts, other.complain = Counter(), complain
    other.told, other.ends, other.logs = list(judge.told), copy.deepcopy(judge.ends), dict(judge.logs)
    look(other)
    return found


def false_logs(judge: Judge) -> Iterator[Falsehood]:
    store, log = judge.lab.store, judge.lab.log
    commit, epoch = judge.lab.last("commit"), judge.lab.last("epoch", lambda it: it["members"])

    def altering(record: Entry, **fields: object) -> Callable[[Judge], None]:
        def look(other: Judge) -> None:
            other.logs[store] = [it | fields if it is record else it for it in log]
            del other.ends[store][1:]
            other.log(store)

        return look

    yield "B1", "another digest", altering(commit, totals=commit["totals"] | {"digest": "f" * 32})
    yield "D1", "a commit of an earlier epoch", altering(commit, epoch=commit["epoch"] - 1)
    yield "D1", "a gap between windows", altering(commit, start=commit["start"] + 1)
    yield "D1", "a record that has changed", altering(commit, bytes=epoch["bytes"])
    yield "B4", "an epoch that skips a step", altering(epoch, start=epoch["start"] + 1)


def false_launches(judge: Judge) -> Iterator[Falsehood]:
    for launch in [it for it in judge.lab.launches if it.code == 75 and it.summary][-1:]:
        for promise, code in ("S7", 0), ("G20", 101):
            false = copy.copy(launch)
            false.code = code
            yield promise, f"the exit code {code} after a stop", partial(Judge.launch, launch=false)
    for stop in judge.run.stops[-1:]:
        false_stop = stop | {"is_judged": True, "together": 1, "reported": 2**32}
        yield "S1", "a stop that loses steps", partial(Judge.stop, stop=false_stop)
    for cut in [it for it in judge.lab.faults if "kept" in it][-1:]:
        yield "B3", "a commit that a power cut takes back", partial(_hear_of_more, cut=cut)


def _hear_of_more(judge: Judge, cut: Entry) -> None:
    judge.told.append((cut["t"], cut["place"], cut["kept"] + 1))
    judge.power_cuts()


def _printing(judge: Judge, it: Entry, text: bytes) -> Entry:
    (path := judge.lab.folder / "reads/doctored").write_bytes(text)
    return it | {"path": path}


def _answered(judge: Judge) -> list[Entry]:
    return [it for it in judge.run.clients.answers if it["code"] == 0 and it["store"] == judge.lab.store]


def false_answers(judge: Judge) -> Iterator[Falsehood]:
    def giving(it: Entry, text: str) -> Callable[[Judge], None]:
        return partial(judge_readers.answer, it=_printing(judge, it, text.encode()))

    last = {it["kind"]: it for it in _answered(judge)}
    status, said = last["status"], json.loads(last["status"]["path"].read_bytes())
    yield "B1", "one spike more", giving(status, json.dumps(said | {"spikes": said["spikes"] + 1}))
    yield "T2", "a status that goes back", giving(status, json.dumps(said | {"committed_ms": 0}))
    yield "V7", "a read that hangs", partial(judge_readers.answer, it=status | {"code": 1, "said": "HUNG"})
    if weights := last.get("weights"):
        yield "R2", "other weights", giving(weights, "f" * 32)
        stale = weights | {"said": f"weights at {judge.run.ms(judge.ends[judge.lab.store][-2])} ms"}
        yield "B5", "stale weights", partial(judge_readers.answer, it=stale)


def false_rows(judge: Judge) -> Iterator[Falsehood]:
    """One read of each output is falsified, and one follower."""
    tables = [it for it in _answered(judge) if it["kind"] in ("range", "python", "replay")]
    long = {
        f"{it['kind']} of {it['output']}": it for it in tables if it["path"].read_bytes().count(b"\n") > 3
    }
    cases = [(name, it, judge_readers.answer) for name, it in long.items()]
    ended = [it for it in judge.run.clients.followers if it["code"] == 0 and it["store"] == judge.lab.store]
    for name, it, look in cases + [("a follower", it, judge_readers.follower) for it in ended[-1:]]:
        head, first, second, rest = it["path"].read_bytes().split(b"\n", 3)
        start, value = second.rsplit(b",", 1)
        nearest = int(value) + 1 if value.isdigit() else float(np.nextafter(float(value), np.inf))
        for how, rows in {
            "a lost row": [first],
            "a repeated row": [first, second, second],
            "rows out of order": [second, first],
            "another last bit": [first, start + f",{nearest}".encode()],
        }.items():
            if rows != [first, second]:
                false = _printing(judge, it, b"\n".join([head, *rows, rest]))
                yield "B5", f"{how} in {name}", partial(look, it=false)


def false_rows_beyond_a_fork(judge: Judge) -> Iterator[Falsehood]:
    """A slow reader of a parent gets commits from after the fork. Its true answer is judged first."""
    start = first_step(judge.lab.log)
    for parent in judge.run.earlier_logs:
        text = read("spikes", parent, "--to", judge.run.ms(judge.reach[parent]))
        slow = {"kind": "range", "store": parent, "output": "spikes", "start": 0, "end": judge.reach[parent]}
        slow |= {"code": 0, "before": start, "after": None, "asked": now(), "answered": now()}
        judge_readers.answer(judge, _printing(judge, slow, text))
        judge.counts["steps compared beyond a fork"] += judge.reach[parent] - start
        false = _printing(judge, slow, text + text.splitlines(keepends=True)[-1])
        yield "B5", "a repeated last row of a parent", partial(judge_readers.answer, it=false)
