"""A script's segments. Each runs from time 0, in a store of its own below the folder given to `setup`."""

from __future__ import annotations

import multiprocessing
import os
import re
import secrets
import time
from typing import Any

from ranvier import _command, _native
from ranvier.catalog import list_runs
from ranvier.launch import Options
from ranvier.model import Model
from ranvier.simulation import Simulation

_NAME = re.compile(r"segment\d{3,}(-again|-to-[\d.e+-]+ms)?(-from-[\d.e+-]+ms)?")


def place_of(folder: str | os.PathLike[str] | None, segment: int) -> str | None:
    """Return the store in which a segment begins. Without a folder it is a temporary one."""
    return f"{os.fspath(folder).rstrip('/')}/segment{segment:03}" if folder else None


class Folder:
    """The place that a script has named for its segments, or `None` for temporary ones.

    A worker that has inherited it gets a new folder below it. Chance decides which worker takes which task,
    so none could resume the segments of an earlier one.

    Attributes:
        count: How many stores `next_store` has given to this process.
    """

    def __init__(self, place: str | os.PathLike[str] | None) -> None:
        self._named = self._own = _command.location(place) if place else None
        # A worker that is not forked inherits by importing the script again.
        is_inherited = getattr(multiprocessing.current_process(), "_inheriting", False)
        self._process, self.count = None if is_inherited else os.getpid(), 0

    def store(self, segment: int) -> str | None:
        """Return the store in which a segment of this process begins."""
        self._turn_to_this_process()
        return place_of(self._own, segment)

    def next_store(self) -> str | None:
        """Return that of the next segment."""
        self._turn_to_this_process()
        self.count += 1
        return self.store(self.count - 1)

    def _turn_to_this_process(self) -> None:
        if self._process != os.getpid():
            name = f"worker-{time.strftime('%Y%m%d-%H%M%S')}-{secrets.token_hex(4)}"
            self._own = self._named and f"{self._named.rstrip('/')}/{name}"
            self._process, self.count = os.getpid(), 0


def begin(model: Model, store: str | None, options: dict[str, Any], earlier: Simulation | None) -> Simulation:
    """Return a segment's simulation, which takes over the processes and the synapses of an `earlier` one."""
    if earlier and earlier._session.is_inherited:
        earlier = None
    if earlier and earlier.model.dt != model.dt:
        earlier.close()
        earlier = None
    if earlier is None:
        return Simulation(model, store, **options)
    _reset(earlier, store, options)
    earlier.model = model
    return earlier


def finish(simulation: Simulation) -> None:
    """End a segment's run, so that its store may be moved. The processes stay for the next segment."""
    if not simulation._session.is_inherited:
        _reset(simulation, None, {"progress": False})


def _reset(simulation: Simulation, store: str | None, options: dict[str, Any]) -> None:
    """Turn to a run with just these options. By itself, `reset` would keep those that are not named."""
    whole: dict[str, Any] = dict.fromkeys(Options.__annotations__) | options
    simulation._session._progress = whole.pop("progress")
    simulation.reset(store, **whole)


def retire_all_but(store: str) -> None:
    """Retire the other segments beside `store`, which a script with `overwrite` has just begun.

    Those that the script has too are restored when it comes to them, so no segment of an older script stays.
    """
    folder, _, own = _command.location(store).rpartition("/")
    for row in list_runs(folder):
        name = row["store"].removeprefix(f"{folder}/")
        if name != own and _NAME.fullmatch(name):
            _native.retire(row["store"])
