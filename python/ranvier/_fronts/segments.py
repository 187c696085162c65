"""A script's segments. Each runs from time 0, in a store of its own below the folder given to `setup`."""

from __future__ import annotations

import os
import re
from typing import Any

from ranvier import _command, _native
from ranvier.catalog import list_runs
from ranvier.model import Model
from ranvier.simulation import Simulation

_NAME = re.compile(r"segment\d{3,}(-again|-to-[\d.e+-]+ms)?(-from-[\d.e+-]+ms)?")


def place_of(folder: str | os.PathLike[str] | None, segment: int) -> str | None:
    """Return the store in which a segment begins. Without a folder it is a temporary one."""
    return f"{os.fspath(folder).rstrip('/')}/segment{segment:03}" if folder else None


def begin(model: Model, store: str | None, options: dict[str, Any], earlier: Simulation | None) -> Simulation:
    """Return a segment's simulation, which takes over the processes and the synapses of an `earlier` one."""
    if earlier and earlier.model.dt != model.dt:
        earlier.close()
        earlier = None
    if earlier is None:
        return Simulation(model, store, **options)
    options = {"start_from": None, **options}
    del options["progress"]
    earlier.reset(store, **options)
    earlier.model = model
    return earlier


def retire_all_but(store: str) -> None:
    """Retire the other segments beside `store`, which a script with `overwrite` has just begun.

    Those that the script has too are restored when it comes to them, so no segment of an older script stays.
    """
    folder, _, own = _command.location(store).rpartition("/")
    for row in list_runs(folder):
        name = row["store"].removeprefix(f"{folder}/")
        if name != own and _NAME.fullmatch(name):
            _native.retire(row["store"])
