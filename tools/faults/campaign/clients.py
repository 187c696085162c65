"""The clients that ask while faults strike. Each answer is kept with what the log held before and after."""

import random
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable, Sequence
from io import BufferedReader
from pathlib import Path

from tools.faults.record import Entry
from tools.simulators.commands import RANVIER

from .lab import Lab, first_step
from .networks import Network
from .processes import now

PYTHON_READER = """
import sys, numpy, ranvier
spikes = ranvier.open(sys.argv[1]).spikes(start=float(sys.argv[2]), stop=float(sys.argv[3]))
print("step,neuron")
rows = numpy.column_stack([numpy.rint(spikes.times / float(sys.argv[4])), spikes.neurons])
numpy.savetxt(sys.stdout, rows, "%d", ",")
"""


class Clients:
    """They ask from when they are made until they are closed."""

    def __init__(self, lab: Lab, network: Network, seed: int) -> None:
        outputs, self._network = network.outputs, network
        self._lab, self._outputs, self._random = lab, ["spikes", *outputs], random.Random(seed)
        self.learns, self._is_over = "weights --traces" in outputs, False
        self.answers: list[Entry] = []
        self.followers: list[Entry] = []
        (lab.folder / "reads").mkdir()
        paces = [
            (self.status, 0.3),
            (self.ranged, 0.5),
            (self.verify, 6),
            (self.weights, 2),
            (self.other, 2.5),
            (self.exported_signal, 3),
            (self.replay, 5),
        ]
        self._loops = [
            threading.Thread(target=self._loop, args=it, daemon=True) for it in [*paces, (lab.refresh, 0.02)]
        ]
        for loop in self._loops:
            loop.start()

    def close(self) -> None:
        self._is_over = True
        for loop in self._loops:
            loop.join(160)

    def _loop(self, ask: Callable[[], object], pause_s: float) -> None:
        while not self._is_over:
            store = self._lab.store
            try:
                if self._lab.log or ask == self._lab.refresh:
                    ask()
            except Exception:
                # The log is empty for a while when the scenario turns to a fork.
                if store == self._lab.store:
                    self._lab.complain("unfinished", traceback.format_exc())
            time.sleep(pause_s)

    def _path(self, suffix: str = "csv") -> Path:
        return self._lab.folder / "reads" / f"{self._random.getrandbits(60):x}.{suffix}"

    def _command(self, output: str, *more: object) -> list[str]:
        verb, *rest = output.split()
        return [str(word) for word in (RANVIER, verb, self._lab.store, *rest, *more)]

    def _ask(self, kind: str, command: Sequence[str], **facts: object) -> None:
        lab, path = self._lab, self._path()
        answer = dict(kind=kind, store=lab.store, path=path, before=lab.refresh(), asked=now(), **facts)
        with path.open("wb") as out:
            process = subprocess.Popen(command, stdout=out, stderr=subprocess.PIPE, text=True)
            try:
                answer["said"] = process.communicate(timeout=150)[1]
            except subprocess.TimeoutExpired:
                process.kill()
                answer["said"] = "HUNG"
        self.answers.append(answer | {"answered": now(), "after": lab.refresh(), "code": process.wait()})

    def follow(self, output: str) -> None:
        """Starts a follower, and notes what was committed whenever it prints."""
        lab, path = self._lab, self._path()
        process = subprocess.Popen(
            self._command(output, "--follow"), stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )
        follower: Entry = {"output": output, "store": lab.store, "path": path, "process": process}
        follower.update(seen=[], code=None, began=now())

        def listen() -> None:
            assert isinstance(process.stdout, BufferedReader)
            assert process.stderr
            with path.open("wb") as out:
                while chunk := process.stdout.read1(1 << 22):
                    out.write(chunk)
                    rows = chunk.split(b"\n")
                    if len(rows) > 2 and rows[-2][:1].isdigit() and lab.store == follower["store"]:
                        step = int(rows[-2].split(b",")[0])
                        committed = lab.committed() if step <= lab.committed() else lab.refresh()
                        follower["seen"].append((now(), step, committed))
            follower.update(said=process.stderr.read().decode(), ended=now(), code=process.wait())

        threading.Thread(target=listen, daemon=True).start()
        self.followers.append(follower)

    def follow_all(self) -> None:
        for output in self._outputs:
            if not output.startswith(("weights", "signal")):
                self.follow(output)

    def kill_followers(self, store: str) -> None:
        for follower in self.followers:
            if follower["store"] == store and follower["code"] is None:
                follower["killed"] = True
                follower["process"].kill()

    def _span(self) -> tuple[Entry, str, str]:
        """Most ranges lie near the last commit, and many reach beyond it or end on a window's edge."""
        lab, draw = self._lab, self._random
        last, dt_ms = lab.committed(), lab.log[0]["dt_ms"]
        edge = draw.choice([commit["start"] for commit in lab.records("commit")] or [0])
        start = max(0, draw.choice([draw.randint(0, last), last - draw.randint(0, 5000), edge, edge - 1]))
        end = start + draw.randint(0, 12000)
        return {"start": start, "end": end}, f"{start * dt_ms:.4f}", f"{end * dt_ms:.4f}"

    def status(self) -> None:
        self._ask("status", self._command("status --json"))

    def verify(self) -> None:
        self._ask("verify", self._command("verify --json"))

    def weights(self) -> None:
        if self.learns and self._lab.last("commit"):
            output = self._random.choice(self._network.digests)
            self._ask("weights", self._command(output), output=output)

    def ranged(self) -> None:
        output, (facts, start, end) = self._random.choice(self._outputs + ["spikes"] * 3), self._span()
        command = self._command(output, "--from", start, "--to", end)
        if output == "spikes" and not self._network.unrecorded and self._random.random() < 0.4:
            population = self._random.choice(self._lab.log[0]["populations"])
            command += ["--population", population["name"]]
            facts["neurons"] = population["neurons"]["start"], population["neurons"]["end"]
        self._ask("range", command, output=output, **facts)

    def _is_committed(self, span: Entry, steps: int) -> bool:
        """Whether the run has so many steps of the span."""
        start, end = max(span["start"], first_step(self._lab.log)), min(span["end"], self._lab.committed())
        return bool(end - start >= steps)

    def exported_signal(self) -> None:
        facts, start, end = self._span()
        if self._network.signals and self._is_committed(facts, 500):
            name = self._random.choice(self._network.signals)
            file = self._path(self._random.choice(["parquet", "nwb"]))
            command = self._command("export", file, "--signal", name, "--from", start, "--to", end)
            self._ask("export", command, output=f"signal {name}", file=file, **facts)

    def replay(self) -> None:
        """Computes a neuron with a trace again, from the spikes of the live run."""
        facts, start, end = self._span()
        if self._network.traced and not self._network.unrecorded and self._is_committed(facts, 1):
            name, interval_ms = self._random.choice(list(self._network.traced.items()))
            [first] = [it["neurons"]["start"] for it in self._lab.log[0]["populations"] if it["name"] == name]
            options = ["--population", f"{name}[0]", "--interval", interval_ms, "--from", start, "--to", end]
            facts |= {"output": "samples V_m", "neurons": (first, first + 1)}
            self._ask("replay", self._command("replay V_m", *options), **facts)

    def other(self) -> None:
        lab, (facts, start, end) = self._lab, self._span()
        kind = self._random.choice(["python", "export", "export", "report", "statistics"])
        if not self._is_committed(facts, 1):
            return
        if kind == "python":
            command = [
                sys.executable,
                "-B",
                "-c",
                PYTHON_READER,
                lab.store,
                start,
                end,
                str(lab.log[0]["dt_ms"]),
            ]
        elif kind == "statistics":
            command = self._command(kind, "--from", start, "--to", end, "--json")
        else:
            facts["file"] = self._path("html" if kind == "report" else self._random.choice(["parquet", "h5"]))
            command = self._command(kind, facts["file"], "--from", start, "--to", end)
        self._ask(kind, command, output="spikes", **facts)
