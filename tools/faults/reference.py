"""The undisturbed run, at any step: the windows of the run under test end wherever its clock says."""

import io
import json
import subprocess
from bisect import bisect_right
from collections.abc import Iterable
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory

from .record import Entry, load, of_kind
from .stream import SPIKES, command_for, slices

WORD = (1 << 64) - 1


class Reference:
    """A run in one process, with the same model and seed, that records all its spikes."""

    def __init__(self, ranvier: str, store: Path, record: Path) -> None:
        paths = [*store.glob("headers/*.json"), *sorted(store.glob("log/*.json"))]
        log = [json.loads(path.read_text())["body"]["record"] for path in paths]
        self.dt_ms: float = log[0]["genesis"]["dt_ms"]
        self.slices = of_kind(load(record), "slice")
        self._totals = {0: (0, 0)}
        for commit in (entry["commit"] for entry in log if "commit" in entry):
            totals = commit["totals"]
            self._totals[commit["spikes"]["end"]] = (sum(totals["counts"]), int(totals["digest"], 16))
        self._last_step = max(self._totals)
        self._weights: dict[int, str] = {}
        self._ranvier, self._store = ranvier, str(store)

    def step(self, time_ms: float) -> int:
        return round(time_ms / self.dt_ms)

    def committed(self, entry: Entry) -> int:
        return self.step(float(entry["committed_ms"]))

    def is_read_through(self, step: int) -> bool:
        """Whether the slices lack no spike through a step. The last few steps may well have none."""
        read = max((found["end"] for found in self.slices), default=0)
        return step <= read or (
            read > 0 and step <= self._last_step and self.totals(step) == self.totals(read)
        )

    def totals(self, step: int) -> tuple[int, str] | None:
        """The number and digest of the spikes through a step, if the run got that far."""
        if step > self._last_step:
            return None
        known = sorted(self._totals)
        start = known[bisect_right(known, step) - 1]
        spikes, digest = self._totals[start]
        for row in self._read(SPIKES, start, step).splitlines()[1:]:
            stamp, neuron = map(int, row.split(b","))
            spikes, digest = spikes + 1, (digest + _digest(stamp << 32 | neuron)) % (1 << 128)
        self._totals[step] = (spikes, digest)
        return spikes, f"{digest:032x}"

    def weights(self, steps: Iterable[int]) -> dict[int, str]:
        """The digests of the plastic weights, at least at those of the steps that the run reached.

        A store keeps only its last weights. For earlier ones the run is made again, and stopped at each step.
        """
        with TemporaryDirectory() as again:
            for step in sorted(set(steps).difference(self._weights)):
                if step < self._last_step:
                    run = [self._ranvier, "run", self._store, "--out", again, "--duration", self._ms(step)]
                    subprocess.run(run, capture_output=True, check=True)
                    self._weights[step] = self._weights_in(again)
                elif step == self._last_step:
                    self._weights[step] = self._weights_in(self._store)
        return self._weights

    def slices_between(self, output: str, start: int, end: int) -> list[Entry]:
        """What a reader of the steps after `start` and through `end` should get."""
        whole = [found for found in self.slices if found["output"] == output and start < found["end"] <= end]
        cut = self._read(output, max(start, whole[-1]["end"] if whole else 0), end)
        return whole + list(slices(io.BytesIO(cut)))

    def _read(self, output: str, start: int, end: int) -> bytes:
        if start >= end:
            return b""
        span = ["--from", self._ms(start), "--to", self._ms(end)]
        return _output_of(*command_for(self._ranvier, output, self._store, *span))

    def _weights_in(self, store: str) -> str:
        command = command_for(self._ranvier, "weights --digest", store)
        return subprocess.run(command, capture_output=True, check=True, text=True).stdout.strip()

    def _ms(self, step: int) -> str:
        return f"{step * self.dt_ms:.6f}"


@cache
def _output_of(*command: str) -> bytes:
    return subprocess.run(command, capture_output=True, check=True).stdout


def _digest(word: int) -> int:
    """As docs/store-format.md defines it."""
    return _mix(0x243F6A8885A308D3 ^ word) << 64 | _mix(0x13198A2E03707344 ^ word)


def _mix(word: int) -> int:
    word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9 & WORD
    word = (word ^ word >> 27) * 0x94D049BB133111EB & WORD
    return word ^ word >> 31
