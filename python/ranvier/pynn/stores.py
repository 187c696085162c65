"""The folder that `setup` was given, with a store for each segment."""

from __future__ import annotations

import os
import re
from pathlib import Path
from typing import Any

from ranvier import _command, launch
from ranvier.catalog import list_runs
from ranvier.errors import StoreError, UsageError
from ranvier.model import Model

_NAME = re.compile(r"segment\d{3,}(-again|-to-[\d.e+-]+ms)?(-from-[\d.e+-]+ms)?")


def place_of(folder: str | os.PathLike[str] | None, segment: int) -> str | None:
    """Return the store in which a segment begins. Without a folder it is a temporary one."""
    return f"{os.fspath(folder).rstrip('/')}/segment{segment:03}" if folder else None


def remove_all_but(store: str, model: Model, options: dict[str, Any]) -> None:
    """Remove the other segments of the script that `model` is about to overwrite in `store`.

    One step shows that the model runs, so that a script with a mistake deletes nothing. Waiting for the end
    of its first run would leave two networks in the folder if that is cut short.
    """
    folder, _, own = _command.location(store).rpartition("/")
    if "://" not in folder and not Path(folder).is_dir():
        return
    others = {}
    for row in list_runs(folder):
        name = row["store"].removeprefix(f"{folder}/")
        if name != own and _NAME.fullmatch(name):
            others[row["store"]] = row["state"]
    for other, state in others.items():
        if state in ("running", "waiting"):
            raise UsageError(f"{other} is live, so it cannot be overwritten; stop it, or give another store")
    if others:
        launch.run(model, store, model.dt, **options)
    for other in others:
        _command.call(["remove", other], StoreError)
