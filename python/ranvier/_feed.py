"""Keeping the ranks of a `Simulation` up to date with what its script changes."""

from __future__ import annotations

import heapq
from collections.abc import Sequence
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from ranvier import _native
from ranvier.errors import ModelError


class _Ranks(Protocol):
    """What a feed needs of a `Session`."""

    @property
    def step(self) -> int: ...
    def use_model(self, model: Any) -> None: ...
    def edit(self, edit: _native.Edit) -> None: ...


class Feed:
    """Ranks get a change as an edit if there is one for it, and otherwise the whole model when next needed.

    A whole model replaces the edits of its step. So those that the model does not hold are kept, and sent
    again: the variables and weights of this step, and the spikes that are still to be fired.

    Attributes:
        is_current: Whether the ranks have all that is in the model.
    """

    def __init__(self, session: _Ranks) -> None:
        self.session, self.is_current = session, False
        self._kept: list[_native.Edit] = []
        # A heap of the last step, a serial number, the population, the neurons and the steps of each batch.
        self._spikes: list[tuple[int, int, int, NDArray[np.uint32], NDArray[np.uint32]]] = []
        self._batches = 0

    def send(self, edits: Sequence[_native.Edit]) -> None:
        """Give edits to ranks that are up to date. If any is refused, none counts."""
        for sent, edit in enumerate(edits):
            try:
                self.session.edit(edit)
            except BaseException as error:
                self.is_current = not sent and isinstance(error, ModelError)
                raise

    def keep(self, edits: Sequence[_native.Edit]) -> None:
        """Note edits of this step that the model does not hold."""
        self._kept += edits

    def keep_spikes(self, population: int, neurons: NDArray[np.uint32], steps: NDArray[np.uint32]) -> None:
        """The same for spikes."""
        self._batches += 1
        heapq.heappush(self._spikes, (int(steps.max(initial=0)), self._batches, population, neurons, steps))

    def catch_up(self, model: object) -> None:
        """Bring the ranks up to date with a whole `Model`."""
        self.session.use_model(model)
        for edit in self._kept:
            self.session.edit(edit)
        for *_, population, neurons, steps in sorted(self._spikes):
            if (is_due := steps > self.session.step).any():
                self.session.edit(_native.Edit.spikes(population, neurons[is_due], steps[is_due]))
        self.is_current = True

    def note_steps(self) -> None:
        """Forget what the ranks have carried out, now that they have gone further."""
        self._kept = []
        while self._spikes and self._spikes[0][0] <= self.session.step:
            heapq.heappop(self._spikes)
