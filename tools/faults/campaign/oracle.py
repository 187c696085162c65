"""The undisturbed run of one process, to which all answers are held."""

import io
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow.csv
from numpy.typing import NDArray

from tools.simulators.commands import RANVIER, output_of

Columns = list[NDArray[Any]]
WHOLE_NUMBERS = ("step", "neuron", "source", "target")


def run_calmly(model: Path | str, store: object, *arguments: object) -> bytes:
    """PLANT gives this run a slightly different model, to show that the checks can fail."""
    planted = ["--set", os.environ["PLANT"]] if "PLANT" in os.environ else []
    options = ["--threads", 1, "--progress", "none", "--json"]
    return output_of(RANVIER, "run", model, "--out", store, *arguments, *planted, *options)


def read(output: str, store: object, *more: object) -> bytes:
    """What a command such as `samples V_m` prints of a store."""
    verb, *rest = output.split()
    return output_of(RANVIER, verb, store, *rest, *more)


def table(text: bytes) -> Columns:
    """The columns of a CSV, parsed exactly. A last row that a kill has cut short is dropped."""
    text = text[: text.rfind(b"\n") + 1]
    if not text:
        return [np.zeros(0, np.int64)] * 2
    names = text[: text.index(b"\n")].decode().split(",")
    types = {name: "uint32" if name in WHOLE_NUMBERS else "float64" for name in names}
    parsed = pyarrow.csv.read_csv(
        io.BytesIO(text),
        pyarrow.csv.ReadOptions(use_threads=False),
        convert_options=pyarrow.csv.ConvertOptions(column_types=types),
    )
    return [column.to_numpy() for column in parsed.columns]


def same(got: Columns, wanted: Columns) -> bool:
    """A reader that was killed before its header has no rows, and any number of columns."""
    has_all_columns = len(got) == len(wanted) or not len(wanted[0])
    return has_all_columns and all(np.array_equal(a, b) for a, b in zip(got, wanted, strict=False))


def begins(got: Columns, wanted: Columns) -> bool:
    return same(got, [column[: len(got[0])] for column in wanted])


def mix(word: NDArray[np.uint64]) -> NDArray[np.uint64]:
    word = (word ^ word >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    word = (word ^ word >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return word ^ word >> np.uint64(31)


class Oracle:
    """One store of the undisturbed run. If that lacks spikes, a `complete` one gives the digests."""

    def __init__(self, store: Path, outputs: Sequence[str] = (), complete: Path | None = None) -> None:
        self._tables = {output: table(read(output, store)) for output in ["spikes", *outputs]}
        steps, neurons = table(read("spikes", complete)) if complete else self._tables["spikes"]
        self._steps = steps
        words = steps.astype(np.uint64) << np.uint64(32) | neurons
        halves = [mix(words ^ np.uint64(start)) for start in (0x13198A2E03707344, 0x243F6A8885A308D3)]
        # Running sums of 32 bits at a time, which cannot overflow.
        self._limbs = [
            np.cumsum(it >> np.uint64(shift) & np.uint64(2**32 - 1)) for it in halves for shift in (0, 32)
        ]

    def totals(self, step: int) -> tuple[int, str]:
        """The count and the digest of the spikes through a step."""
        count = int(np.searchsorted(self._steps, np.uint32(step), "right"))
        digest = (
            sum(int(limb[count - 1]) << 32 * place for place, limb in enumerate(self._limbs)) if count else 0
        )
        return count, f"{digest % 2**128:032x}"

    def rows(self, output: str, start: int, end: int, neurons: tuple[int, int] | None = None) -> Columns:
        columns = self._tables[output]
        if output.startswith("signal") and len(columns[0]) > 1:
            # Only whole bins are read.
            start += int(columns[0][1] - columns[0][0]) - 1
        first, last = np.searchsorted(columns[0], np.array([start, max(start, end)], np.uint32), "right")
        columns = [column[first:last] for column in columns]
        if neurons is None:
            return columns
        return [column[(columns[1] >= neurons[0]) & (columns[1] < neurons[1])] for column in columns]
