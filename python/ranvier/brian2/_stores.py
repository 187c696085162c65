"""Which store below `out` each simulation of a script gets."""

from __future__ import annotations

import hashlib
from collections import Counter
from typing import Any

from ranvier import _command
from ranvier._fronts import segments
from ranvier._tree import to_json
from ranvier.brian2._workers import worker_id
from ranvier.errors import DifferentRunError, StoreError
from ranvier.model import Model
from ranvier.reading import Run

_BEFORE_MOVED = " in the order "


def note_moved(model: Model, moved: list[str]) -> None:
    """Put into a model's name which objects are moved. `_ordering.py` explains those."""
    if moved:
        model._tree["name"] += _BEFORE_MOVED + " ".join(moved)


class Stores:
    """Names stores so that a script finds its own again when it is launched again.

    The main process counts its segments. A pool hands out its tasks in no fixed order, so the store of a
    worker is named after what it simulates.

    Attributes:
        given: How many simulations have asked for one.
    """

    def __init__(self) -> None:
        self.given = 0
        # By the folder.
        self._counts, self._suffixes = Counter[str](), dict[str, str]()
        self._folder: str | None = None
        self._last: str | None = None
        self._last_run: object = None
        self._last_suffix, self._replaces_others, self._is_undone = "", False, False

    def next(self, out: Any, model: Model, options: dict[str, Any], *, is_steered: bool) -> str | None:
        """Return the next store, and change the simulation's `options` as that needs.

        Args:
            out: The script's option. Without it the store is a temporary one.
            model: What is simulated.
            options: Those of the simulation.
            is_steered: Whether the script can give it input that the model does not have.
        """
        self._folder = folder = _command.location(out).rstrip("/") if out else None
        run = folder, model._tree, options["trial"]
        is_resumed, self._is_undone = self._is_undone and to_json(run) == to_json(self._last_run), False
        self.given += 1
        if folder and is_resumed:
            self._suffixes[folder] = self._last_suffix
            return self._last
        self._last, self._last_run, self._replaces_others = None, run, False
        if not folder:
            return None
        self._last_suffix = self._suffixes.get(folder, "")
        number, segment = self._counts[folder], self._next_segment(folder)
        self._counts[folder] += 1
        if not (worker := worker_id()):
            self._last = segment
            self._replaces_others = bool(options.get("overwrite")) and not number
            return self._last
        key = [model._tree, options["trial"]]
        if is_steered:
            # Two tasks may have one model and other input, and may change places in the next launch.
            key += [worker, number]
            options["overwrite"] = True
        self._last = f"{folder}/worker-{hashlib.sha256(to_json(key).encode()).hexdigest()[:16]}"
        return self._last

    def moved_in_next(self, out: Any) -> list[str] | None:
        """Return what the main process's next store has noted as moved, or `None` if it shows no run."""
        folder = _command.location(out).rstrip("/")
        is_resumed = self._is_undone and self._last and folder == self._folder
        try:
            name = Run(str(self._last) if is_resumed else self._next_segment(folder)).model.name
        except StoreError:
            # The launch waits for a store that is away, and reports one that is damaged.
            return None
        return name.partition(_BEFORE_MOVED)[2].split()

    def _next_segment(self, folder: str) -> str:
        return f"{segments.place_of(folder, self._counts[folder])}{self._suffixes.get(folder, '')}"

    def note_commit(self) -> None:
        """With `overwrite`, retire the other segments of an earlier script once the first is replaced."""
        if self._last and self._replaces_others:
            segments.retire_all_but(self._last)

    def note_interruption(self, time_ms: float) -> None:
        """Keep later segments from the places of those that follow when the script is not interrupted."""
        if self._folder:
            self._suffixes[self._folder] = f"-from-{time_ms:.12g}ms"

    def note_undoing(self, given_before: int) -> None:
        """Give a run's store out again if the script repeats that run, as a notebook's cell may.

        The run got none if no more are `given` than before it.
        """
        self._is_undone |= self.given > given_before

    def refusal(self) -> DifferentRunError:
        """Return the error for a store with another run. The engine's would quote the translation."""
        assert self._last
        fix = (
            "give another `out`, or retire it with overwrite=True in set_device or --overwrite in the command"
        )
        # Only earlier releases gave their models this name.
        if Run(self._last).model.name == "brian2":
            return DifferentRunError(
                f"{self._last} was made by an earlier release of Ranvier, which translated scripts in "
                f"another way. It is unharmed, and ranvier.open reads it. To compute it anew, {fix}"
            )
        return DifferentRunError(
            f"{self._last} holds a different run: the script, its values or its random numbers differ. To "
            f"resume it, run the script that made it with the same seed. Otherwise {fix}"
        )
