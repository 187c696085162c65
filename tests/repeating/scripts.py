"""Random scripts of launches, and what each line has to give by the manual."""

from __future__ import annotations

import random
from collections import defaultdict
from dataclasses import dataclass, field, replace
from itertools import count
from typing import NamedTuple

CURRENT = "populations.E.params.I_e"
SWEPT_CURRENTS = 1, 2
# Most scripts put no more runs than this into one store, and none has more sweeps.
FEW_RUNS = 3


class Stretch(NamedTuple):
    """What is simulated from a time on, in ms."""

    since: int
    current: int
    trial: int


@dataclass(frozen=True)
class History:
    """All that decides a run's spikes. A fork has only those after its `start`."""

    seed: int
    stretches: tuple[Stretch, ...]
    end: int
    start: int = 0

    def until(self, end: int) -> History:
        return replace(self, stretches=tuple(it for it in self.stretches if it.since < end), end=end)

    def then(self, current: int, trial: int, end: int) -> History:
        return replace(self, stretches=(*self.stretches, Stretch(self.end, current, trial)), end=end)


@dataclass
class Run:
    """One in a store. `made_at` is the line since which it has been the current one."""

    history: History
    made_at: int
    ends: set[int]
    options: dict[str, object]


@dataclass
class Line:
    """One launch, sweep or simulation in stages.

    Attributes:
        options: By the names that Python gives them, with `model`, `out`, `duration` and the `current`.
        results: What it shows: one history, or one for each stage or each run of a sweep.
        needs: The stores that it reads, each with the line that made its run.
    """

    kind: str
    options: dict[str, object]
    results: list[History]
    needs: list[tuple[str, int]] = field(default_factory=list)


class Script:
    """Every line that writes to a store which is used for several runs has `overwrite`.

    Attributes:
        runs: Those that each store has in the end, with the current one last.
    """

    def __init__(self, seed: int) -> None:
        self._draw = draw = random.Random(seed)
        self._currents, self._names = count(3), count()
        self.is_python, self._is_crowded = draw.random() < 0.5, draw.random() < 0.25
        self.lines: list[Line] = []
        self.runs: dict[str, list[Run]] = defaultdict(list)
        self._sweeps = 0
        makers = [
            self._launch,
            self._extension,
            self._change,
            self._return,
            self._sweep,
            self._fork,
            self._fork,
        ]
        self.lines.append(self._launch())
        while len(self.lines) < 9:
            if line := draw.choice(makers + [self._stages] * self.is_python)():
                self.lines.append(line)

    def may_begin_at(self, first: int) -> bool:
        """Whether each later line finds its parents, wherever the script had come to before."""
        needs = (it for line in self.lines[first:] for it in line.needs)
        return all(made_at >= first or self.runs[store][-1].made_at == made_at for store, made_at in needs)

    def bare_forks_of_extended_runs(self, first: int) -> list[int]:
        """Return the lines that name no time of a parent from before `first` which gets several ends."""
        return [
            number
            for number, line in enumerate(self.lines[first:], first)
            for store, made_at in line.needs
            if made_at < first
            and line.options.get("start_from") == store
            and len(self.runs[store][-1].ends) > 1
        ]

    def _store(self, other_than: str = "") -> str:
        """One that is used again, or a new one."""
        shared = [it for it in ("shared0", "shared1") if it != other_than and self._has_room(it)]
        return (
            self._draw.choice(shared) if shared and self._draw.random() < 0.7 else f"own{next(self._names)}"
        )

    def _has_room(self, store: str) -> bool:
        return self._is_crowded or len(self.runs.get(store, [])) < FEW_RUNS

    def _options(self, store: str, history: History, **more: object) -> dict[str, object]:
        last, overwrite = history.stretches[-1], store.startswith("shared") or self._draw.random() < 0.4
        inputs = {"model": "model.json", "current": last.current, "seed": history.seed, "trial": last.trial}
        return {**inputs, "out": store, "duration": history.end, "overwrite": overwrite, **more}

    def _later(self, time: int) -> int:
        return time + self._draw.randrange(20, 90)

    def _new(self) -> History:
        stretch = Stretch(0, next(self._currents), self._draw.choice([0, 0, 1]))
        return History(self._draw.choice([1, 2]), (stretch,), self._later(0))

    def _begin(self, store: str, history: History, options: dict[str, object]) -> Run:
        self.runs[store].append(Run(history, len(self.lines), {history.end}, options))
        return self.runs[store][-1]

    def _any_run(self) -> tuple[str, Run]:
        store = self._draw.choice(sorted(self.runs))
        return store, self.runs[store][-1]

    def _launch(self) -> Line:
        store, history = self._store(), self._new()
        return Line("run", self._begin(store, history, self._options(store, history)).options, [history])

    def _extension(self) -> Line:
        """The last launch of a store again, or its own model, for a longer time."""
        store, run = self._any_run()
        run.history = replace(run.history, end=self._later(run.history.end))
        run.ends.add(run.history.end)
        options = run.options | {"duration": run.history.end}
        if "start_from" in options or self._draw.random() < 0.4:
            options = {"model": store, **{key: options[key] for key in ("out", "duration", "overwrite")}}
        return Line("run", options, [run.history], [(store, run.made_at)])

    def _change(self) -> Line:
        store, run = self._any_run()
        at, trial = run.history.end, run.history.stretches[-1].trial
        run.history = run.history.then(next(self._currents), trial, self._later(at))
        run.ends.add(run.history.end)
        run.options = self._options(store, run.history, change_at=at)
        return Line("run", run.options, [run.history], [(store, run.made_at)])

    def _return(self) -> Line | None:
        """A retired run is asked for again, and for longer."""
        store, _ = self._any_run()
        plain = [
            it for it in self.runs[store][:-1] if len(it.history.stretches) == 1 and not it.history.start
        ]
        if not plain:
            return None
        self.runs[store].remove(run := self._draw.choice(plain))
        history = replace(run.history, end=self._later(run.history.end))
        again = self._begin(store, history, self._options(store, history))
        again.ends |= run.ends
        return Line("run", again.options, [history])

    def _parent(self, store: str, run: Run, *, may_be_bare: bool) -> tuple[History, dict[str, object]]:
        """Return the history through the time of a fork, and the options that name it."""
        draw, history = self._draw, run.history
        if may_be_bare and len(run.ends) == 1 and draw.random() < 0.5:
            return replace(history, start=history.end), {"start_from": store}
        at = draw.choice([*sorted(run.ends), draw.randrange(history.start, history.end) + 1])
        named: dict[str, object] = {"start_from": f"{store}@{at}"}
        if draw.random() < 0.4:
            named |= {"model": f"{store}@{at}", "seed": None}
        return replace(history.until(at), start=at), named

    def _fork(self) -> Line:
        parent, run = self._any_run()
        store = self._store(other_than=parent)
        past, named = self._parent(
            parent, run, may_be_bare=not (self._is_crowded and store.startswith("shared"))
        )
        trial = self._draw.choice([None, 3])
        history = past.then(next(self._currents), trial or past.stretches[-1].trial, self._later(past.end))
        options = self._options(store, history, trial=trial, **named)
        return Line("run", self._begin(store, history, options).options, [history], [(parent, run.made_at)])

    def _sweep(self) -> Line | None:
        if self._sweeps == FEW_RUNS:
            return None
        self._sweeps += 1
        folder = self._draw.choice(["shared-sweep", f"sweep{self._sweeps}"])
        parent, run = self._any_run()
        past, named = self._parent(parent, run, may_be_bare=True)
        # Each sweep has a later end than those before it, which may have asked for the same runs.
        end = self._later(max(it.end for line in self.lines for it in line.results))
        results = [past.then(it, past.stretches[-1].trial, end) for it in SWEPT_CURRENTS]
        options = self._options(folder, results[0], **named) | {"current": None, "trial": None, "seed": None}
        return Line("sweep", options, results, [(parent, run.made_at)])

    def _stages(self) -> Line:
        """A `Simulation`. It may begin as the store's current run did, and then go another way."""
        store, results = self._store(), [self._new()]
        if earlier := [it.history for it in self.runs.get(store, [])[-1:] if not it.history.start]:
            results = [earlier[0].until(it.since) for it in earlier[0].stretches[1:2]] or results
        for _ in range(self._draw.choice([1, 2])):
            last = results[-1]
            results.append(last.then(next(self._currents), last.stretches[0].trial, self._later(last.end)))
        last_stage = self._options(store, results[-1], change_at=results[-2].end)
        self._begin(store, results[-1], last_stage).ends |= {it.end for it in results}
        return Line("stages", self._options(store, results[0]), results)
