"""Random commands on one store are killed or paused, and single files are lost or damaged.

After each step, every run that nobody has named for deletion reads as before, or is refused until a repair.
`SEEDS=1000-1300 pytest tests/operating -n 8` tries other sequences. A failure prints its commands.
"""

import json
import os
import random
import signal
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path

import pytest

import ranvier as rv
from tools.simulators.commands import RANVIER

from .places import Folder, Prefix

FIRST_SEED, LAST_SEED = map(int, os.environ.get("SEEDS", "1-3").split("-"))
STEPS = 30
# A step takes dozens of commands, which are far slower on a Ceph that shares the machine.
STEPS_ON_S3 = STEPS if "SEEDS" in os.environ else 5
CELLS = {"name": "E", "size": 20, "model": "iaf_psc_exp", "poisson": [{"rate": 9000, "weight": 60}]}

seeds = pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))


@dataclass
class Run:
    seed: int
    spikes: str


@dataclass
class Command:
    """Its words, the seed of the run that it makes current, and the runs that it names for deletion."""

    words: list[object]
    seed: int | None = None
    doomed: set[str] = field(default_factory=set)
    may_retire: bool = False


class Operator:
    def __init__(self, place: Folder | Prefix, seed: int) -> None:
        self.place, self.store, self.draw = place, place.location, random.Random(seed)
        self.runs: dict[str, Run] = {}
        self.removed: dict[str, Run] = {}
        self.current: str | None = None
        Path("model.json").write_text(json.dumps({"populations": [CELLS]}))
        began = time.monotonic()
        self.calmly(self.overwrite())
        self.launch_s = time.monotonic() - began
        if seed % 2:
            place.put("report.html", b"This is no part of a run.")

    def start(self, words: list[object]) -> subprocess.Popen[str]:
        print("$", *words, flush=True)
        return subprocess.Popen(
            [RANVIER, *map(str, words)], stdout=subprocess.PIPE, text=True, process_group=0
        )

    def output(self, *words: object) -> str | None:
        """Return None if the command refuses."""
        with self.start(list(words)) as process:
            printed = process.communicate()[0]
        assert process.returncode in (0, 1)
        return None if process.returncode else printed

    def launch(self, seed: int, *more: object) -> Command:
        words: list[object] = ["run", "model.json", "--out", self.store, "--overwrite", "--seed", seed]
        words += ["--set", f"name=m{seed % 2}", "--duration", self.draw.choice([30, 40, 60])]
        words += ["--window", 10, "--threads", 1, "--progress", "none"]
        return Command([*words, *more], seed)

    def overwrite(self) -> Command:
        return self.launch(self.draw.randrange(1, 6))

    def any_command(self) -> Command:
        commands = [self.overwrite() for _ in range(4)]
        commands += [
            Command(["remove", self.store], may_retire=True),
            Command(["prune", self.store, "--older-than", "1d", "--delete"]),
            Command(["prune", self.store, "--model", "m1", "--delete"], may_retire=True),
        ]
        if retired := sorted(self.runs.keys() - {self.current}):
            commands.append(self.deletion(self.draw.sample(retired, self.draw.randint(1, len(retired)))))
        for name in self.draw.choices(list(self.runs), k=3) if self.runs else []:
            commands.append(Command(["restore", self.store, name], self.runs[name].seed))
        if self.current:
            commands.append(Command(["verify", self.store, "--repair"]))
            if self.runs[self.current].spikes.count("\n") > 1:
                edit = f"populations.E.params.I_e={self.draw.randrange(1, 4)}"
                commands += [self.launch(self.runs[self.current].seed, "--change-at", 10, "--set", edit)] * 2
        return self.draw.choice(commands)

    def deletion(self, names: list[str]) -> Command:
        return Command(["remove", self.store, "--retired", *names], doomed=set(names))

    def check(self, commands: list[Command], doomed: set[str], *, is_backup: bool = False) -> None:
        """Hold the store to what it was before these `commands`, which may have done part of their work."""
        status = json.loads(self.output("status", self.store, "--json") or '{"retired": []}')
        current, listed = (
            rv.open(self.store)._identity()[:16] if "seed" in status else None,
            status["retired"],
        )
        found = {it["run"]: it["seed"] for it in listed} | ({current: status["seed"]} if current else {})
        assert self.runs.keys() - doomed <= found.keys()
        meant = {it.seed for it in commands}
        may_retire = any(it.may_retire for it in commands)
        assert current == self.current or (status["seed"] in meant if current else may_retire)
        runs = {name: run for name, run in self.runs.items() if name in found}
        # A killed removal may have left runs. They count again in a backup, with the same spikes.
        known = self.removed | self.runs if is_backup else self.runs
        for name, seed in found.items():
            spikes = self.output("spikes", self.store, "--run-id", name)
            if name in known.keys() - self.runs.keys():
                assert spikes in (None, known[name].spikes)
                assert self.output("verify", self.store, "--repair", "--run-id", name) is not None
                spikes = self.output("spikes", self.store, "--run-id", name)
            assert spikes is not None
            before = known.get(name, Run(seed, ""))
            assert spikes.startswith(before.spikes) if seed in meant else spikes == before.spikes
            runs[name] = Run(before.seed, spikes)
        self.removed |= {name: run for name, run in self.runs.items() if name not in runs}
        self.runs, self.current = runs, current

    def calmly(self, command: Command | None = None) -> None:
        command = command or self.any_command()
        assert self.output(*command.words) is not None
        self.check([command], command.doomed)
        assert not command.doomed & self.runs.keys()
        assert command.seed is None or self.runs[self.current or ""].seed == command.seed

    def strike(self, command: Command, how: int) -> subprocess.Popen[str]:
        process = self.start(command.words)
        time.sleep(self.launch_s * self.draw.random() ** 2)
        os.killpg(process.pid, how)
        return process

    def killed(self) -> None:
        command = self.any_command()
        self.strike(command, signal.SIGKILL).communicate()
        self.check([command], command.doomed)

    def paused(self) -> None:
        """Another command comes and goes meanwhile. Either may refuse."""
        first, second = self.any_command(), self.any_command()
        process = self.strike(first, signal.SIGSTOP)
        try:
            self.check([first], first.doomed)
            self.output(*second.words)
            self.check([first, second], second.doomed)
        finally:
            os.killpg(process.pid, signal.SIGCONT)
            process.communicate()
        # A run that has been restored meanwhile is not deleted, although it was named.
        self.check([first], first.doomed - {self.current})

    def put_back(self) -> None:
        """First a backup of the store as the faults have left it, and then one that must outlast a loss."""
        empty = {name for name, run in self.runs.items() if run.spikes.count("\n") <= 1}
        if self.current is None or self.current in empty:
            return
        self.remove_and_unpack(empty)
        self.repair()
        self.remove_and_unpack(empty)
        self.lose_a_file()

    def remove_and_unpack(self, empty: set[str]) -> None:
        """A backup of all files is unpacked over whatever a removal has left."""
        backup = {key: self.place.get(key) for key in self.place.listing()}
        names = self.output("remove", self.store)
        assert names
        assert self.output(*self.deletion(names.split()).words) is not None
        for key, data in backup.items():
            self.place.put(key, data)
        if self.output("status", self.store) is None:
            assert self.output("restore", self.store, self.current) is not None
        self.check([], empty, is_backup=True)
        self.verify()

    def damaged(self) -> None:
        # A process that was killed may not have made the copy of its last record.
        self.repair()
        self.lose_a_file()

    def lose_a_file(self) -> None:
        """Before it is repaired, the retired runs may be deleted."""
        if not (keys := self.lasting_keys()):
            return
        key, how = self.draw.choice(keys), self.draw.choice(["lost", "torn", "flipped"])
        print(key, "is", how, flush=True)
        data = bytearray(self.place.get(key) or b" ")
        data[int(self.draw.random() * len(data))] ^= 1 << self.draw.randrange(8)
        if how == "lost":
            self.place.delete(key)
        else:
            self.place.put(key, bytes(data[: len(data) // 2] if how == "torn" else data))
        for name, run in self.runs.items():
            chosen = [] if name == self.current else ["--run-id", name]
            assert self.output("spikes", self.store, *chosen) in (None, run.spikes)
        deletion = self.deletion(sorted(self.runs.keys() - {self.current}))
        if self.draw.random() < 0.3 and self.output(*deletion.words) is not None:
            self.runs = {name: run for name, run in self.runs.items() if name == self.current}
        self.repair()
        self.check([], set())

    def lasting_keys(self) -> list[str]:
        """Return those of the runs and the run log."""
        keys = [it for it in self.place.listing() if "~" not in it]
        lasting = [it for it in keys if it.startswith("run-log/") and self.runs]
        for name in self.runs:
            own = [it for it in keys if name in it]
            # A run that has only a header has nothing to lose.
            if any(it.startswith("log/") for it in own):
                lasting += [it for it in own if not it.startswith(("notices/", "probes/"))]
        return lasting

    def repair(self) -> None:
        if not self.runs:
            # The run log outlasts all runs. This mends it, and then finds no run.
            assert self.output("verify", self.store, "--repair") is None
        for name in self.runs:
            assert self.output("verify", self.store, "--repair", "--run-id", name) is not None

    def verify(self) -> None:
        for name in self.runs:
            assert self.output("verify", self.store, "--run-id", name) is not None

    def work(self, count: int) -> None:
        steps = [self.calmly, self.killed, self.paused, self.damaged] * 3 + [self.put_back]
        for _ in range(count):
            self.draw.choice(steps)()
            self.verify()


@pytest.fixture(autouse=True)
def _in_a_folder_of_its_own(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


@seeds
def test_no_run_is_lost_in_a_directory(seed: int, tmp_path: Path) -> None:
    Operator(Folder(tmp_path / "store"), seed).work(STEPS)


@seeds
@pytest.mark.skipif("RANVIER_TEST_S3" not in os.environ, reason="`make test-s3` runs this beside a real Ceph")
def test_no_run_is_lost_on_s3(seed: int) -> None:
    Operator(Prefix(), seed).work(STEPS_ON_S3)
