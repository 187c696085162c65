"""How a model passes its changes on to its `Simulation`."""

from __future__ import annotations

from collections.abc import Callable
from typing import Protocol

from ranvier import _native
from ranvier._assignments import Assignment, Point


class Backlog(Protocol):
    """What a controller has yet to get.

    Attributes:
        is_current: Whether it has all that is in the model.
        unsent: The variables that it is to get after that model.
    """

    is_current: bool
    unsent: list[Assignment]


class Feed(Protocol):
    """The controller gets a change as an edit if there is one, or else the whole model when next needed."""

    @property
    def backlog(self) -> Backlog:
        """What the controller has yet to get."""

    @property
    def is_inherited(self) -> bool:
        """Whether it belongs to the process from which this one was forked."""

    @property
    def point(self) -> Point:
        """Where its run stands."""

    def edit(self, edits: list[_native.Edit], note: Callable[[], None]) -> None:
        """Make all edits and `note` them in the model, or else do neither. `note` may be called twice."""


def complete(change: Callable[[], object]) -> None:
    """Make a change that Ctrl-C must not leave half made. It has to bear being made again."""
    try:
        change()
    except BaseException:
        change()
        raise
