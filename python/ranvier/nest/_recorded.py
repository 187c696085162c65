"""The events of a recorder as rows for a plot: the sender, the time, and any values."""

from __future__ import annotations

import os
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from ranvier.nest._arrays import Floats
from ranvier.nest._node_collection import NodeCollection


def rows_of(recorder: NodeCollection) -> Floats:
    """Return those of one recorder, from memory or from its text files."""
    if recorder.record_to == "ascii":
        return rows_in(recorder.filenames)
    events = recorder.events
    return np.column_stack([events[it] for it in ("senders", "times", *getattr(recorder, "record_from", []))])


def rows_in(files: Iterable[str | os.PathLike[str]]) -> Floats:
    """Return those in text files."""
    lines = [it for file in files for it in Path(file).read_text().splitlines()]
    if not (events := [it for it in lines if it[:1].isdigit()]):
        return np.empty((0, 3))
    rows = np.loadtxt(events, ndmin=2)
    return np.delete(rows, 2, axis=1) if any("time_offset" in it for it in lines[:3]) else rows
