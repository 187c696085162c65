"""Random scripts are killed anywhere and run again, and each line always shows the undisturbed result.

`SEEDS=1000-1300 pytest tests/repeating -n 8` tries other scripts.
A failure prints the script and its attempts.
"""

import json
import os
import random
import signal
import subprocess
import sys
import time
from functools import cache
from itertools import count
from pathlib import Path

import pytest

from tools.simulators.commands import RANVIER, output_of

from . import spelling
from .scripts import CURRENT, History, Script, Stretch

FIRST_SEED, LAST_SEED = map(int, os.environ.get("SEEDS", "1-20").split("-"))

# Its weights learn, and it is chaotic, so any wrong state shows in the spikes.
MODEL = {
    "populations": [
        {
            "name": "E",
            "size": 100,
            "model": "iaf_psc_exp",
            "params": {"I_e": 0},
            "initial": {"V_m": {"uniform": {"min": -70, "max": -55}}},
            "poisson": [{"rate": 9000, "weight": 30}],
        }
    ],
    "projections": [
        {
            "source": "E",
            "target": "E",
            "rule": {"fixed_indegree": 10},
            "weight": 40,
            "delay": {"uniform": {"min": 0.5, "max": 9}},
            "synapse_model": "stdp_synapse",
            "params": {"Wmax": 100, "lambda": 0.1},
        }
    ],
}


def spikes_in(store: object, *options: object) -> list[bytes]:
    return output_of(RANVIER, "spikes", store, *options).splitlines()[1:]


class Oracle:
    """Makes each history in the plainest way: each stretch is a fork from the end of the last."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._numbers = folder, count()
        (folder / "model.json").write_text(json.dumps(MODEL))
        self._store = cache(self._make)
        self.launch_s = 0.0

    def spikes(self, history: History) -> list[bytes]:
        ends = [*(it.since for it in history.stretches[1:]), history.end]
        stores = [
            self._store(history.seed, history.until(it).stretches, it) for it in ends if it > history.start
        ]
        return [row for store in stores for row in spikes_in(store)]

    def _make(self, seed: int, stretches: tuple[Stretch, ...], end: int) -> Path:
        *earlier, (since, current, trial) = stretches
        parent = ["--from", self._store(seed, tuple(earlier), since)] if earlier else []
        store, began = self._folder / str(next(self._numbers)), time.monotonic()
        options = [
            "--seed",
            seed,
            "--trial",
            trial,
            "--set",
            f"{CURRENT}={current}",
            "--duration",
            end,
            *parent,
        ]
        output_of(RANVIER, "run", self._folder / "model.json", "--out", store, *options, "--threads", 1)
        self.launch_s = time.monotonic() - began
        return store


class Attempts:
    """Runs a script in a folder, again and again."""

    def __init__(self, script: Script, folder: Path) -> None:
        self._script, self._folder, self._numbers = script, folder, count()
        (folder / "seen").mkdir()
        (folder / "model.json").write_text(json.dumps(MODEL))

    def run(self, first: int, kill: tuple[int, float, int] | None = None) -> tuple[int, str]:
        """Return the last line begun, and stderr. `kill` is a line, seconds after its start, and a signal."""
        number, text = next(self._numbers), spelling.text(self._script, first)
        print(f"attempt {number} from the line {first}, killed at {kill}")
        said = self._folder / f"said{number}"
        with said.open("w") as stderr:
            process = subprocess.Popen(
                [sys.executable if self._script.is_python else "bash", "-c", text],
                cwd=self._folder,
                env=os.environ | {"RANVIER": str(RANVIER), "ATTEMPT": str(number)},
                stdout=subprocess.PIPE,
                stderr=stderr,
                process_group=0,
            )
        assert process.stdout
        reached, was_struck = first, False
        with process:
            for reached in map(int, process.stdout):
                if kill and reached == kill[0]:
                    time.sleep(kill[1])
                    if was_struck := process.poll() is None:
                        os.killpg(process.pid, kill[2])
        errors = said.read_text()
        # That refusal is a known issue. Any other failure must not pass for a kill.
        is_refused = reached in self._script.bare_forks_of_extended_runs(first) and "several ends" in errors
        assert was_struck or is_refused or process.returncode == 0, f"the line {reached} failed: {errors}"
        return reached, errors


def runs_in(store: Path) -> list[list[bytes]]:
    """Return the spikes of the current run and of each retired one. All are removed, and then restored."""
    found = []
    output_of(RANVIER, "remove", store)
    for retired in json.loads(output_of(RANVIER, "status", store, "--json"))["retired"]:
        output_of(RANVIER, "restore", store, retired["run"])
        output_of(RANVIER, "verify", store)
        found.append(spikes_in(store))
    return found


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_a_script_that_is_killed_and_run_again_gives_the_undisturbed_results(
    seed: int, tmp_path: Path, tmp_path_factory: pytest.TempPathFactory
) -> None:
    script, draw, oracle = Script(seed), random.Random(seed), Oracle(tmp_path_factory.mktemp("oracle"))
    print(spelling.text(script, 0))
    expected = {
        f"{number}-{at}": oracle.spikes(history)
        for number, line in enumerate(script.lines)
        for at, history in enumerate(line.results)
    }
    assert all(expected.values())

    attempts, first, furthest = Attempts(script, tmp_path), 0, 0
    for _ in range(4):
        line = draw.randrange(first, min(furthest + 4, len(script.lines)))
        how = draw.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM, signal.SIGINT])
        reached, _ = attempts.run(first, (line, draw.uniform(0, 2.5) * oracle.launch_s, how))
        furthest = max(furthest, reached)
        first = draw.choice([it for it in range(reached + 1) if script.may_begin_at(it)])
    # This attempt has to reach the end.
    while script.bare_forks_of_extended_runs(first) or not script.may_begin_at(first):
        first -= 1
    attempts.run(first)
    parts = set(tmp_path.rglob("*.part"))
    _, said = attempts.run(0)

    seen = {it.name: it.read_bytes().splitlines()[1:] for it in (tmp_path / "seen").iterdir()}
    assert [name for name, rows in sorted(seen.items()) if rows != expected[name.partition("-")[2]]] == []
    assert {f"5-{name}" for name in expected} <= seen.keys()
    assert set(tmp_path.rglob("*.part")) <= parts
    assert "computes it again" not in said
    for store, runs in script.runs.items():
        found, wanted = runs_in(tmp_path / store), [oracle.spikes(it.history) for it in runs]
        is_kept = [it in found for it in wanted]
        assert (store, found[0] == wanted[-1], is_kept) == (store, True, [True] * len(runs))
        assert len(found) == len(runs), f"{store} has runs that were computed twice"


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1, 5))
def test_a_script_whose_runs_were_removed_computes_the_same_results_anew(seed: int, tmp_path: Path) -> None:
    script = Script(seed)
    print(spelling.text(script, 0))
    attempts = Attempts(script, tmp_path)
    attempts.run(0)
    removed = {store: runs_in(tmp_path / store) for store in script.runs}
    output_of(RANVIER, "prune", tmp_path, "--name=*", "--delete")
    attempts.run(0)
    for first in (tmp_path / "seen").glob("0-*"):
        assert first.with_name(f"1{first.name[1:]}").read_bytes() == first.read_bytes()
    for store, runs in removed.items():
        assert sorted(runs_in(tmp_path / store)) == sorted(runs * 2), store
