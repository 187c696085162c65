"""Finding runs, telling how two differ, and restoring and removing them."""

from __future__ import annotations

import os
from collections.abc import Iterable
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
    state: Literal["finished", "stopped", "running", "waiting", "retired"] | None = None,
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
        state: What it is doing. A store without a current run shows its latest retired one, as `"retired"`.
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


# `force` has no gain to measure. The option of `ranvier remove` says when to turn it on.
def remove(
    store: str | os.PathLike[str],
    *,
    retired: str | Iterable[str] | Literal[False] = False,
    force: bool = False,
) -> list[str]:
    """Retire the run in a store, which `restore` undoes, or delete retired runs for good.

    Retiring frees no room. `rv.remove(store, retired=rv.remove(store))` takes both steps, for good.

    Args:
        store: A directory or an `s3://` URL.
        retired: The names of retired runs to delete for good. The current run then stays as it is.
        force: Whether to go ahead even if a process seems to be at work on the run. That process then stops.

    Returns:
        The names of the runs that still take room there, the latest first. With `retired`, none.
    """
    words = ["remove", _command.location(store), *_command.flags({"force": force})]
    if retired is False:
        _holders.give_up(_command.location(store))
        return _command.call(words, StoreError).split()
    if not isinstance(retired, Iterable):
        raise UsageError(
            'name the runs to delete, as in retired=[it["run"] for it in run.status()["retired"]]; '
            "rv.remove(store) also returns such names"
        )
    if names := [retired] if isinstance(retired, str) else list(retired):
        _command.call([*words, "--retired", "--", *names], StoreError)
    return []


def _check_whole(runs: list[Run]) -> None:
    """Refuse a run whose store now holds more of it."""
    for run in runs:
        if run._is_passed():
            raise UsageError(
                f"this run ended at {run._end:g} ms, but its store has come to {run._end_of_store():g} ms; "
                "give `run.store` to compare all of that, or compare `models()` and `spikes()` yourself"
            )
