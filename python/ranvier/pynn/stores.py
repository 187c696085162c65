"""The folder that `setup` was given, with a store for each segment."""

from __future__ import annotations

import os
import re

from ranvier import _command, _native
from ranvier.catalog import list_runs

_NAME = re.compile(r"segment\d{3,}(-again|-to-[\d.e+-]+ms)?(-from-[\d.e+-]+ms)?")


def place_of(folder: str | os.PathLike[str] | None, segment: int) -> str | None:
    """Return the store in which a segment begins. Without a folder it is a temporary one."""
    return f"{os.fspath(folder).rstrip('/')}/segment{segment:03}" if folder else None


def retire_all_but(store: str) -> None:
    """Retire the other segments beside `store`, which a script with `overwrite` has just begun.

    Those that the script has too are restored when it comes to them, so no segment of an older script stays.
    """
    folder, _, own = _command.location(store).rpartition("/")
    for row in list_runs(folder):
        name = row["store"].removeprefix(f"{folder}/")
        if name != own and _NAME.fullmatch(name):
            _native.retire(row["store"])
