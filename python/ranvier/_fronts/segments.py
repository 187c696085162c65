"""A script's segments. Each runs from time 0, in a store of its own below the folder given to `setup`."""

from __future__ import annotations

import os
import re
from contextlib import suppress
from typing import Any

from ranvier import _command, _native
from ranvier.catalog import list_runs, restore
from ranvier.errors import DamagedStoreError, NoRunError, StoreError
from ranvier.model import Model
from ranvier.reading import Run
from ranvier.simulation import Simulation

_NAME = re.compile(r"segment\d{3,}(-again|-to-[\d.e+-]+ms)?(-from-[\d.e+-]+ms)?")


def place_of(folder: str | os.PathLike[str] | None, segment: int) -> str | None:
    """Return the store in which a segment begins. Without a folder it is a temporary one."""
    return f"{os.fspath(folder).rstrip('/')}/segment{segment:03}" if folder else None


def has_numerics_7(store: str) -> bool:
    """Say whether a store has such a run. What is to be done about damage is left to the launch."""
    try:
        return Run(store)._numerics == 7
    except (NoRunError, DamagedStoreError):
        return False


def restore_if_old(folder: str | os.PathLike[str] | None, segment: int) -> None:
    """Undo `retire_all_but` for a segment that follows a run of numerics 7, so that it can be looked at."""
    before, store = (place_of(folder, it) for it in (segment - 1, segment))
    if not (segment and before and store and has_numerics_7(before)):
        return
    with suppress(StoreError):
        try:
            Run(store)
        except NoRunError:
            restore(store)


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
