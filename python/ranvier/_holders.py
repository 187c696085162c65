"""Which `Simulation` of this process is at work in which store.

One that waits between two calls has not committed its last steps, and keeps other launches out. So it lets go
when its script turns to that store in another way. Its next call takes the store back.
"""

from __future__ import annotations

import os
import threading
import weakref
from typing import Protocol


class Holder(Protocol):
    """A simulation's `Session`."""

    def let_go(self, *, leaves: bool) -> None:
        """Commit. If it `leaves`, also end its launch and say in the store that the run has an end here."""

    def give_up(self) -> None:
        """Leave, and no longer keep followers waiting and removals away."""


_holders: weakref.WeakValueDictionary[tuple[str, int], Holder] = weakref.WeakValueDictionary()
os.register_at_fork(after_in_child=_holders.clear)


def place_of(store: str) -> str:
    """Return the one name of a store."""
    return store.rstrip("/") if "://" in store else os.path.realpath(store)


def hold(place: str, holder: Holder) -> None:
    """Take a store over from any other simulation of this thread."""
    if (earlier := _holders.get(key := (place, threading.get_ident()))) is not holder:
        if earlier:
            earlier.give_up()
        forget(holder)
        _holders[key] = holder


def forget(holder: Holder) -> None:
    """Note that it has left its store."""
    for key in [key for key, it in _holders.items() if it is holder]:
        del _holders[key]


def holder_of(store: str) -> Holder | None:
    """Return the simulation of this thread that is at work there."""
    return _holders.get((place_of(store), threading.get_ident()))


def release(store: str, *, leaves: bool = True) -> None:
    """Have that let go of a store."""
    if holder := holder_of(store):
        holder.let_go(leaves=leaves)


def give_up(store: str) -> None:
    """The same, where its run is to be removed or may be retired."""
    if holder := holder_of(store):
        holder.give_up()
