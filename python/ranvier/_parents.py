"""The time of another run that a script means when it starts from it.

A script that is run again finds its stores further on than it has taken them so far, or finds a fork that
began before its warm-up was edited. So this process remembers how far it has itself taken each run.
"""

from __future__ import annotations

import contextlib
import os
import sys
from time import sleep
from typing import NamedTuple, TypeAlias

from ranvier import _command
from ranvier.errors import NoRunError, StoreError, StoreUnavailableError
from ranvier.reading import Run

Parent: TypeAlias = Run | str | os.PathLike[str] | None


class _Reached(NamedTuple):
    """The ends that this process has asked of a run, and what the store held after its last launch."""

    furthest: float
    last: float
    committed: float


# By the identity of the run.
_reached: dict[str, _Reached] = {}
# The stores of those runs.
_stores: set[str] = set()

_RETRY_S = 0.5


def note_launch(run: Run, until: float, committed: float) -> None:
    """Remember a launch that has finished, and has given `run`."""
    earlier = _reached.get(run._log.identity)
    # A copy or a backup has the identity of its run, and may hold less than was asked of that.
    furthest = max(until, earlier.furthest) if earlier and earlier.furthest <= committed else until
    _reached[run._log.identity] = _Reached(furthest, until, committed)
    _stores.add(run.store)
    if until == furthest:
        run._launched_until = until


def time_meant(parent: Parent, store: str | None = None, *, in_stages: bool = False) -> float | None:
    """Return the time at which a run from `parent` has to begin, or `None` for wherever that has come to.

    A run in `store` that this process has launched before goes on though its parent was extended since, if
    that is given as the `Run` from which it began. A path means the time that was last asked of it, since a
    call that takes a fork further looks like a cell that is run again after an edit. Only a script, which
    nobody edits while it runs, may take up a fork `in_stages` again by a path.
    """
    if not parent:
        return None
    if isinstance(parent, Run) and parent._launched_until is None:
        return parent._end
    if not _reached:
        return None
    fork = _run_in(store)
    start = fork.start if fork and fork._log.identity in _reached else None
    if isinstance(parent, Run):
        if start == parent._launched_until:
            return start
        return reached.furthest if (reached := _how_far(parent)) else parent._end
    if not (reached := _how_far(_run_in(parent))):
        return None
    is_interactive = hasattr(sys, "ps1")
    goes_on = in_stages and not is_interactive and start is not None and start < reached.last
    return None if goes_on else reached.last


def _how_far(run: Run | None) -> _Reached | None:
    """If another process has taken it further meanwhile, the script may well mean that."""
    reached = _reached.get(run._log.identity) if run else None
    return reached if run and reached and reached.committed == run.committed else None


def start_of(parent: Parent, store: str | None = None, *, in_stages: bool = False) -> float:
    """Return the time at which a run begins from `parent`, or at which the one in `store` has begun."""
    if not parent:
        return 0.0
    if (meant := time_meant(parent, store, in_stages=in_stages)) is not None:
        return meant
    with contextlib.suppress(NoRunError):
        if store and (begun := Run(store)).parent is not None:
            return begun.start
    return (parent if isinstance(parent, Run) else Run(parent)).committed


def check_parent(parent: Run, time: float | None, *, has_begun: bool) -> None:
    """Refuse a `parent` that was replaced, or whose state at this `time` is needed and gone.

    A run that `has_begun` has its own copy of that state, so it resumes wherever the parent is now.
    """
    if not has_begun and time == parent._end:
        parent._check_state_is_kept()
    elif not has_begun or _run_in(parent.store):
        parent._log.refresh()


def began_at(store: str | None, time: float | None) -> bool:
    """Return whether there is a run in `store` that began at this time."""
    return time is not None and (run := _run_in(store)) is not None and run.start == time


def _run_in(store: str | os.PathLike[str] | None) -> Run | None:
    """The command waits for a store that is away, and says what is wrong with any other.

    It cannot know which time is meant of a run that this process has made, so such a store is awaited here.
    """
    has_said = False
    while store:
        try:
            return Run(store)
        except StoreError as error:
            if not isinstance(error, StoreUnavailableError) or _command.location(store) not in _stores:
                break
            if not has_said:
                has_said = True
                print(f"waiting for the store: {error.message}", file=sys.stderr)
        sleep(_RETRY_S)
    return None
