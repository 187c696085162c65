"""The time of another run that a script means when it starts from it.

A script that is run again finds its stores further on than it has taken them so far, or finds a fork that
began before its warm-up was edited. So this process remembers how far it has itself taken each run.
"""

from __future__ import annotations

import contextlib
import os
from typing import NamedTuple, TypeAlias

from ranvier.errors import NoRunError, StoreError
from ranvier.reading import Run

Parent: TypeAlias = Run | str | os.PathLike[str] | None


class _Reached(NamedTuple):
    """The latest end that this process has asked of a run, and what the store held after its last launch."""

    asked: float
    committed: float


# By the identity of the run.
_reached: dict[str, _Reached] = {}


def note_launch(run: Run, until: float, committed: float) -> None:
    """Remember a launch that has finished, and has given `run`."""
    earlier = _reached.get(run._log.identity)
    # A copy or a backup has the identity of its run, and may hold less than was asked of that.
    asked = max(until, earlier.asked) if earlier and earlier.asked <= committed else until
    _reached[run._log.identity] = _Reached(asked, committed)
    if until == asked:
        run._launched_until = until


def time_meant(parent: Parent, store: str | None = None) -> float | None:
    """Return the time at which a run from `parent` has to begin, or `None` for wherever that has come to.

    A run in `store` that this process has launched before goes on, though its parent was extended since.
    """
    if not parent:
        return None
    if isinstance(parent, Run) and parent._launched_until is None:
        return parent._end
    if not _reached:
        return None
    if (fork := _run_in(store)) and fork._log.identity in _reached:
        if not isinstance(parent, Run):
            return None
        if fork.start == parent._launched_until:
            return fork.start
    latest = parent if isinstance(parent, Run) else _run_in(parent)
    # If another process has taken it further meanwhile, the script may well mean that.
    if latest and (reached := _reached.get(latest._log.identity)) and reached.committed == latest.committed:
        return reached.asked
    return parent._end if isinstance(parent, Run) else None


def start_of(parent: Parent, store: str | None = None) -> float:
    """Return the time at which a run begins from `parent`, or at which the one in `store` has begun."""
    if not parent:
        return 0.0
    if (meant := time_meant(parent, store)) is not None:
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
    """The command waits for a store that is away, and says what is wrong with any other."""
    with contextlib.suppress(StoreError):
        return Run(store) if store else None
    return None
