"""Finding runs, telling how two differ, and restoring and removing them."""

from __future__ import annotations

import os
from datetime import UTC, datetime
from typing import Any, Literal

from ranvier import _command, _holders
from ranvier._table import Table
from ranvier._tree import parse
from ranvier.errors import StoreError, UsageError
from ranvier.reading import Run


def list_runs(
    folder: str | os.PathLike[str] = ".",
    *,
    name: str | None = None,
    model: str | None = None,
    user: str | None = None,
    note: str | None = None,
    state: Literal["finished", "stopped", "running", "waiting"] | None = None,
    older_than: str | None = None,
    newer_than: str | None = None,
) -> Table:
    """Return a row for each run below a directory or an `s3://` URL that meets all the conditions.

    Args:
        folder: Where to look.
        name: A pattern with `*` and `?` for the last part of the store's path.
        model: One for the model's name.
        user: One for who made the run.
        note: One for its whole note.
        state: What it is doing.
        older_than: How long ago it was last written, such as `"90d"`, `"12h"` or `"2w"`.
        newer_than: Likewise.

    Returns:
        The fields of `ranvier list --json`, such as `store`, `user`, `git_commit` and `mean_rate_hz`, with
            the time as `written`. The run that was written last comes last.
    """
    patterns = {"name": name, "model": model, "user": user, "note": note, "state": state}
    flags = _command.flags({**patterns, "older_than": older_than, "newer_than": newer_than, "json": True})
    rows = parse(_command.call(["list", _command.location(folder), *flags], StoreError, warn=True))["runs"]
    for row in rows:
        unix_ms = row.pop("written_unix_ms")
        row["written"] = unix_ms and datetime.fromtimestamp(unix_ms // 1000, UTC)
    return Table(rows)


def diff(first: Run | str | os.PathLike[str], second: Run | str | os.PathLike[str]) -> dict[str, Any]:
    """Say how two runs differ.

    Returns:
        What `ranvier diff --json` prints: a sentence for each difference in the `model`, the pairs of
            `fields` and `rates_hz` that differ, and whether and from when the `spikes` do.
    """
    runs = [it if isinstance(it, Run) else Run(it) for it in (first, second)]
    _check_whole(runs)
    names = _command.flags({"run_id": runs[0]._identity(), "other_run_id": runs[1]._identity()})
    arguments = ["diff", *(it.store for it in runs), *names, "--json"]
    differences = parse(_command.call(arguments, StoreError, about=runs[0]._log.identity))
    # The command has compared what the runs had committed by then.
    _check_whole(runs)
    return differences


def restore(store: str | os.PathLike[str], run: str | None = None) -> Run:
    """Make a retired run the current one of its store again, and return it. The current one is retired.

    Args:
        store: A directory or an `s3://` URL.
        run: Its name in `status()["retired"]`, or the start of that. The default is the latest retired run.
    """
    words = [_command.location(store), *([] if run is None else [run])]
    return Run(store, _command.call(["restore", *words], StoreError).strip())


# These two switches have no gain to measure. The options of `ranvier remove` say when to turn them on.
def remove(store: str | os.PathLike[str], *, retired: bool = False, force: bool = False) -> None:
    """Delete the runs in a store for good, unless one is live. Other files there stay.

    Args:
        store: A directory or an `s3://` URL.
        retired: Whether to delete only the retired runs, and keep the current one.
        force: Whether machines that fell silent without signing off have ended, and are not just paused.
    """
    flags = _command.flags({"retired": retired, "force": force})
    if not retired:
        _holders.give_up(_command.location(store))
    _command.call(["remove", _command.location(store), *flags], StoreError)


def _check_whole(runs: list[Run]) -> None:
    """Refuse a run whose store now holds more of it."""
    for run in runs:
        if run._is_passed():
            raise UsageError(
                f"this run ended at {run._end:g} ms, but its store has come to {run.committed:g} ms; give "
                "`run.store` to compare all of that, or compare `models()` and `spikes()` yourself"
            )
