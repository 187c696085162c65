"""Seeded random scripts that set the weights of a list, against an array of weights that is kept here.

`SEEDS=100-400 pytest tests/package/test_random_lists.py -n 8` tries other scripts.
"""

import os
import signal
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import ranvier as rv

FIRST_SEED, LAST_SEED = map(int, os.environ.get("SEEDS", "1-8").split("-"))
SOURCES, TARGETS, ROWS = 6, 10, 40
# It writes down the process of each machine, and starts that again once if it fails.
RESTARTING = '("$@" & echo $! >> machine; wait $! || exec "$@")'
TWO_MACHINES = ["sh", "-c", f"{RESTARTING} & {RESTARTING}; wait", "launcher"]
METER = rv.NeuronModel("meter", "x : 1", receptors={"input": "x += weight"})


class Script:
    """Does the same to a simulation and to `weights`. The list ends on a union, and has multapses."""

    def __init__(self, seed: int, store: str, **layout: Any) -> None:
        self.draw = draw = np.random.default_rng(seed)
        # The rows are in the order in which a simulation lists them, which is by delay within a pair.
        keys = np.sort(draw.choice(TARGETS * SOURCES * 2, ROWS, replace=False))
        self.target, self.source, self.delay = keys // (2 * SOURCES), keys // 2 % SOURCES, 1.0 + keys % 2
        if seed % 2 == 0:
            keys = np.sort(draw.choice(TARGETS * SOURCES, ROWS, replace=False))
            self.target, self.source, self.delay = keys // SOURCES, keys % SOURCES, np.ones(ROWS)
        self.store, self.forks = store, 0
        self.initial: Any = draw.choice([np.full(ROWS, 0.3), draw.uniform(0.1, 2, ROWS)])
        self.weights = self.initial.copy()
        self.assignments: list[dict[str, Any]] = []
        self.model = model = rv.Model(dt=0.5)
        self.cue = model.add_spike_source("cue", [[]] * SOURCES)
        self.meters = model.add_population("A", 4, METER) + model.add_population("B", TARGETS - 4, METER)
        model.connect(
            self.cue, self.meters, rv.FromArrays(self.source, self.target, self.initial, self.delay)
        )
        self.simulation = rv.Simulation(model, store, progress=False, **{"threads": 1, **layout})

    def play(self, rounds: int, before: Callable[[int], object] = lambda _: None) -> list[list[float]]:
        seen = []
        edits = [self.lesion, self.scale, self.normalise, self.give_each, self.respell, self.fork]
        edits += [self.schedule, self.schedule]
        with self.simulation:
            for number in range(rounds):
                before(number)
                if self.draw.random() < 0.15:
                    self.renew()
                self.make_assignments(self.simulation.time)
                for nth in self.draw.integers(len(edits), size=self.draw.integers(4)):
                    edits[nth]()
                if self.draw.random() < 0.5:
                    assert self.simulation.weights().weight.tolist() == self.weights.tolist()
                seen.append(self.measure())
        return seen

    def measure(self) -> list[float]:
        """Fire all sources, and compare what arrives. Assignments come only when no spike is on its way."""
        simulation, before = self.simulation, self.simulation.get(self.meters, "x")
        simulation.fire(self.cue)
        (simulation.run if self.draw.random() < 0.5 else simulation.advance)(4)
        expected = np.bincount(self.target, self.weights, TARGETS)
        self.make_assignments(simulation.time - 1)
        arrived = simulation.get(self.meters, "x") - before
        assert arrived == pytest.approx(expected, rel=1e-9, abs=1e-9 * (1 + np.abs(before).max()))
        return list(arrived)

    def make_assignments(self, time: float) -> None:
        for entry in (it for it in self.assignments if it["time"] == time):
            chosen = np.isin(self.source, entry["sources"]["neurons"])
            self.weights[chosen] = entry.get("weight", self.weights[chosen] * entry.get("factor", 1))

    def some_sources(self) -> list[int]:
        return sorted(self.draw.choice(SOURCES, self.draw.integers(1, SOURCES), replace=False).tolist())

    def lesion(self) -> None:
        sources, weight = self.some_sources(), float(self.draw.choice([0, 0, -3, 50]))
        self.simulation.set_weights(weight, source=self.cue[sources])
        self.weights[np.isin(self.source, sources)] = weight

    def scale(self) -> None:
        sources, factor = self.some_sources(), float(self.draw.choice([0.5, 1.1, 3, 40]))
        self.simulation.scale_weights(factor, source=self.cue[sources])
        self.weights[np.isin(self.source, sources)] *= factor

    def normalise(self) -> None:
        factors = 1 / np.maximum(np.bincount(self.target, np.abs(self.weights), TARGETS), 0.01)
        self.simulation.scale_weights(factors, target=self.meters)
        self.weights *= factors[self.target]

    def give_each(self) -> None:
        self.weights = self.draw.uniform(0, 5, ROWS)
        self.simulation.set_weights(self.weights)

    def schedule(self) -> None:
        """Drop some of the model's assignments, whether or not they have acted, and add later ones."""
        now = self.simulation.time
        kept = [it for it in self.assignments if it["time"] == now or self.draw.random() < 0.6]
        for time in now + self.draw.choice([3, 4, 7, 8, 12], self.draw.integers(3)):
            key, number = [("weight", 0), ("weight", 7), ("factor", 0.25), ("factor", 20)][
                self.draw.integers(4)
            ]
            sources = {"population": "cue", "neurons": self.some_sources()}
            kept.append({"time": float(time), "sources": sources, key: number})
        self.assignments = kept
        self.model.set("projections.0.assignments", kept or None)

    def renew(self) -> None:
        """New initial weights set all of them."""
        self.initial = self.draw.choice(
            [np.full(ROWS, self.draw.uniform(1, 9)), self.draw.uniform(1, 9, ROWS)]
        )
        self.weights = self.initial.copy()
        self.respell()

    def respell(self) -> None:
        """Shuffle the rows, and move what they all share into a column or out of it."""
        order, keys = self.draw.permutation(ROWS), dict[str, Any]()
        columns = {"weight": self.initial[order], "delay": self.delay[order]}
        for name in ("weight", "delay"):
            is_shared = np.ptp(columns[name]) == 0 and self.draw.random() < 0.5
            keys[name] = float(columns.pop(name)[0]) if is_shared else None
        keys = {"rule": rv.FromArrays(self.source[order], self.target[order], **columns), **keys}
        self.model.set({f"projections.0.{key}": value for key, value in keys.items()})

    def fork(self) -> None:
        if self.simulation.time > self.simulation.start:
            self.forks += 1
            self.simulation.reset(f"{self.store}-{self.forks}", start_from=self.simulation.results)


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_a_list_has_the_weights_that_were_set_last_in_any_layout_and_when_it_is_resumed(seed: int) -> None:
    seen = Script(seed, "one").play(10)
    assert Script(seed, "many", ranks=3, threads=2, window=1).play(10) == seen
    Script(seed, "resumed").play(5)
    assert Script(seed, "resumed", ranks=2).play(10) == seen
    assert Script(seed, "one").play(10) == seen


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1, 4))
def test_so_it_has_if_machines_are_killed(seed: int) -> None:
    def kill(number: int) -> None:
        if number in (4, 7):
            os.kill(int(Path("machine").read_text().split()[number // 7]), signal.SIGKILL)

    script = Script(seed, "killed", machines=2, launcher=TWO_MACHINES, window=10)
    assert script.play(10, kill) == Script(seed, "one").play(10)
