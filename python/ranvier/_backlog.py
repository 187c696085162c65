"""The changes of a simulation's model that its controller has yet to get."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

import ranvier.launch as launch
from ranvier import _native
from ranvier._assignments import Assignment
from ranvier._initial import with_initial_values_of_run
from ranvier._setting import edit_of, part_of
from ranvier.model import Model


@dataclass
class Backlog:
    """It refers to no session, so the finalizer of one can still send it.

    Attributes:
        model: That of the simulation.
        seeds: The seed and the trial of a run from time 0, for its initial values. A fork has `None`.
        is_current: Whether the controller has all that is in the model.
        unsent: The variables that it is to get after that model.
    """

    model: Model = field(init=False)
    seeds: tuple[int, int] | None = None
    is_current: bool = False
    unsent: list[Assignment] = field(default_factory=list)

    def write_model(self, folder: Path) -> str:
        """Return the path of a file with the whole model."""
        of_run = with_initial_values_of_run(self.model, self.seeds) if self.seeds else self.model
        return str(launch._write_model(of_run, folder / "model.json"))

    def send_variables(self, controller: _native.Controller) -> None:
        """Give them to a controller that has just got the model."""
        parts = ((part_of(self.model, it), it) for it in self.unsent)
        edits = [edit_of(self.model, part, {it.variable: it.value}) for part, it in parts if part]
        edit_and_note(controller, edits, self.unsent.clear)


def edit_and_note(
    controller: _native.Controller, edits: list[_native.Edit], note: Callable[[], None]
) -> None:
    """Make all edits and `note` them in the model, or else do neither. `note` may be called twice."""
    before = controller.edits
    try:
        controller.edit(edits)
        note()
    except BaseException:
        if controller.edits != before:
            note()
        raise
