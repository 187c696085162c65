"""Which run a launch asks for. This only spells the request: `crates/request` says what it means."""

from __future__ import annotations

import contextlib
import copy
import json
import math
import numbers
import os
import shlex
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeAlias, TypeVar

from ranvier import _command, _holders, _native
from ranvier._assignments import Point
from ranvier._text import say
from ranvier.errors import StoreError, StoreUnavailableError, UsageError
from ranvier.reading import Run

RunOrPlace: TypeAlias = Run | str | os.PathLike[str]
_Result = TypeVar("_Result")

# `python -c` may be given a whole program.
_LONGEST_COMMAND = 10_000
_RETRY_S = 0.5


def name_of(run: RunOrPlace) -> dict[str, Any]:
    """Name a file, a `STORE`, a `STORE@MS`, or a `Run` at its own time."""
    if isinstance(run, Run):
        return run._name()
    location, at_ms, spelt_time = _native.parse_name(_command.location(run))
    return {"location": location, "at_ms": at_ms, "spelt_time": spelt_time}


def place_of(run: RunOrPlace) -> str:
    """Return the store or the file that `run` names."""
    return run.store if isinstance(run, Run) else str(name_of(run)["location"])


def settle(parent: RunOrPlace | None) -> None:
    """Have a simulation that is at work in a `parent`'s store save all that a fork needs."""
    if parent and not (isinstance(parent, Run) and parent._end is not None):
        _holders.release(place_of(parent), leaves=name_of(parent)["at_ms"] is None)


def as_now(run: RunOrPlace, time: float | None = None) -> RunOrPlace:
    """Name the very run that a store has now, at this time or else at that of its name."""
    name = name_of(run)
    time = name["at_ms"] if time is None else time
    try:
        opened = copy.copy(run) if isinstance(run, Run) else patiently(lambda: Run(name["location"]))
    except StoreError:
        # A fork that exists needs no parent, and any other launch says what is wrong with that.
        return run
    return opened._ending_at(time)


def start_of(parent: RunOrPlace | None, store: str | None = None, *, overwrite: bool = False) -> float:
    """Return the time at which a run from `parent` begins, or at which the one in `store` has begun."""
    if not parent:
        return 0.0
    if isinstance(parent, Run) and parent._end is not None:
        return parent._end
    request = {"parent": name_of(parent), "out": store or place_of(parent), "overwrite": overwrite}
    return patiently(lambda: _native.start_ms(json.dumps(request)))


def point_of(run: RunOrPlace | None, time: float) -> Point | None:
    """Return a time of a run, if there is one."""
    if not run:
        return None
    point = Point(time, _holders.place_of(place_of(run)))
    # A fork that exists needs no parent, and any other launch says what is wrong with that.
    with contextlib.suppress(StoreError):
        point.identities.add(
            (run if isinstance(run, Run) else patiently(lambda: Run(place_of(run))))._log.identity
        )
    return point


def patiently(read: Callable[[], _Result]) -> _Result:
    """Wait for as long as a store is away, as a launch does."""
    has_said = False
    while True:
        try:
            return read()
        except StoreUnavailableError as error:
            if not has_said:
                say(f"waiting for the store: {error.message}")
            has_said = True
        time.sleep(_RETRY_S)


def spelt(
    model: RunOrPlace,
    out: str,
    duration: float | None,
    *,
    start_from: RunOrPlace | None = None,
    change_at: float | None = None,
    seed: int | None = None,
    trial: int | None = None,
    overwrite: bool = False,
    note: str | None = None,
) -> str:
    """Return a request as JSON."""
    request = {
        "model": name_of(model),
        "out": out,
        "duration_ms": None if duration is None else _time("duration", duration),
        "parent": name_of(start_from) if start_from else None,
        "change_at_ms": None if change_at is None else _time("change_at", change_at),
        "seed": _whole("seed", seed, 2**64),
        "trial": _whole("trial", trial, 2**32),
        "overwrite": bool(overwrite),
        "note": None if note is None else str(note),
        "caller": _caller(),
    }
    return json.dumps(request, ensure_ascii=False)


def _time(name: str, value: Any) -> float:
    number = _command.in_ms(value)
    try:
        ms = float(number)
    except (TypeError, ValueError):
        ms = math.nan
    if not 0 < ms < math.inf:
        raise UsageError(f"invalid value '{value}' for '{name}': give a number greater than 0")
    return ms


def _whole(name: str, value: object, limit: int) -> int | None:
    if value is None:
        return None
    is_whole = isinstance(value, numbers.Integral) or (isinstance(value, str) and value.isdecimal())
    if isinstance(value, bool) or not is_whole or not 0 <= int(str(value)) < limit:
        raise UsageError(f"invalid value '{value}' for '{name}': give a whole number from 0 to {limit - 1}")
    return int(str(value))


def _caller() -> dict[str, str]:
    """Return what a store records of our script or notebook, in the place of our command."""
    notebook = os.environ.get("JPY_SESSION_NAME")
    script = notebook or getattr(sys.modules["__main__"], "__file__", None)
    is_ours = script and not Path(script).is_relative_to(sys.prefix)
    words = ["jupyter", notebook] if notebook else [Path(sys.executable).name, *sys.orig_argv[1:]]
    # A run's repository is the one that holds this file, which need not exist.
    source = Path(script) if script and is_ours else Path("session")
    return {"command": shlex.join(words)[:_LONGEST_COMMAND], "source": str(source.absolute())}
