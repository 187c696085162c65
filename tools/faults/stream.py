"""Boils printed spikes, samples or recorded weights down to a hash for each slice of time."""

import hashlib
import json
import operator
import time
from array import array
from bisect import bisect_right
from collections.abc import Iterator
from io import BufferedIOBase
from itertools import groupby

from .record import Entry

# An output is named by the command that prints it, without the store. Another is `samples V_m`.
SPIKES = "spikes"
# Ranged reads must begin and end on multiples of this.
# Windows end anywhere, so a slice may come in pieces, and a reader's last may be cut short.
SLICE_STEPS = 50


def command_for(ranvier: str, output: str, store: str, *options: str) -> list[str]:
    verb, *rest = output.split()
    return [ranvier, verb, store, *rest, *options]


def slices(csv: BufferedIOBase) -> Iterator[Entry]:
    """Yields each slice that has rows: its last step, what was in it, and when that arrived."""
    columns = csv.readline().strip().split(b",")
    width, previous = len(columns), (0, 0)
    for end, pieces in groupby(_pieces(csv, width), key=operator.itemgetter(0)):
        arrivals, count, ordered, digest = [], 0, True, hashlib.sha256()
        for _, arrived_s, numbers in pieces:
            rows = [previous, *zip(numbers[::width], numbers[1::width], strict=True)]
            # Only tables of neurons promise an order within a step. The hash covers that of the others.
            ordered &= b"neuron" not in columns or all(map(operator.lt, rows, rows[1:]))
            count, previous = count + len(rows) - 1, rows[-1]
            arrivals.append((arrived_s, previous[0]))
            digest.update(array("d", numbers))
        yield {
            "end": end,
            "arrivals": arrivals,
            "rows": count,
            "ordered": ordered,
            "hash": digest.hexdigest()[:16],
        }


def _pieces(csv: BufferedIOBase, width: int) -> Iterator[tuple[int, float, list[int]]]:
    """Rows as they arrive, flattened, and cut where a slice ends."""
    rest = b""
    while chunk := csv.read1(1 << 20):
        arrived_s = time.time()
        rows, _, rest = (rest + chunk).rpartition(b"\n")
        # Several times faster than `int` on each field.
        numbers: list[int] = json.loads(b"[" + rows.replace(b"\n", b",") + b"]")
        steps, first = numbers[::width], 0
        while first < len(steps):
            end = -(-steps[first] // SLICE_STEPS) * SLICE_STEPS
            last = bisect_right(steps, end, lo=first + 1)
            yield end, arrived_s, numbers[width * first : width * last]
            first = last
