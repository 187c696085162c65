"""A script that goes on with a run of numerics 7 has to give it what it gave then."""

from __future__ import annotations

import math

import numpy as np
from numpy.typing import NDArray

from ranvier import _request
from ranvier._assignments import Assignment, with_assignments
from ranvier._clock import Clock
from ranvier._initial import initial_values_of_run, make_initial
from ranvier._values import get_values, names_of
from ranvier.errors import DamagedStoreError, DifferentRunError, NoRunError, UsageError
from ranvier.model import Model
from ranvier.reading import Run

_OLD_MARGIN = 1e-3


class OldRun:
    """The run of numerics 7 that a store may have. It is looked for only when that matters."""

    def __init__(self, store: str | None, *, overwrite: bool) -> None:
        self._store, self._overwrite, self._was_seen = store, overwrite, False

    def exists(self) -> bool:
        """Say whether there is one."""
        self._was_seen = (self._was_seen and not self._overwrite) or bool(self._open())
        return self._was_seen

    def step_until(self, clock: Clock, time: float) -> int:
        """Return the last step of a stage that ends at this time. In such a run it is the nearest."""
        step = clock.step_until(time)
        return (
            step - 1 if math.isfinite(time) and round(time / clock.dt) == step - 1 and self.exists() else step
        )

    def whole_steps(self, clock: Clock, duration: float) -> int:
        """Return the steps of a stage. In such a run it may be a thousandth of one off."""
        try:
            return clock.whole_steps(duration)
        except UsageError:
            if (
                abs(duration / clock.dt - (steps := clock.nearest_steps(duration))) <= _OLD_MARGIN
                and self.exists()
            ):
                return steps
            raise

    def has_assigned(self, model: Model, after_read: list[Assignment], seeds: tuple[int, int]) -> bool:
        """Say whether it took initial values that were set after a read as assignments, to the same effect.

        If the effect was another, its results were wrong, and it can only be replaced.
        """
        if not (run := self._open()):
            return False
        own = set(map(id, after_read))
        stored, after = run.models().get(0), _begun(model, model._waiting, seeds)
        before = _begun(model, [it for it in model._waiting if id(it) not in own], seeds)
        names = {it.population for it in after_read} & model._entries.keys()
        # Otherwise its script did not read first, or was another altogether.
        if not (stored and _begin_alike(_unassigned(stored), _unassigned(before), names, seeds)):
            return False
        before._adopt(with_assignments(before._tree, after_read))
        if (is_right := _begin_alike(before, after, names, seeds)) or self._overwrite:
            return is_right
        raise DifferentRunError(
            f"{run.store} holds a different run: Ranvier {run.version} made it with numerics 7, and this "
            "release has mended setting a variable after a read and before the first step; go on with the "
            "release that made it, or give a new store or overwrite=True"
        )

    def _open(self) -> Run | None:
        try:
            run = _request.patiently(lambda: Run(store)) if (store := self._store) else None
        except (NoRunError, DamagedStoreError):
            # What is to be done about damage is left to the launch.
            run = None
        if run and run._log.origin()["own_numerics"] == 7:
            return run
        self._store = None
        return None


def _begun(model: Model, variables: list[Assignment], seeds: tuple[int, int]) -> Model:
    (other := model.copy())._waiting = variables
    other._waiting = initial_values_of_run(other, seeds)
    make_initial(other)
    return other


def _unassigned(model: Model) -> Model:
    for entry in (other := model.copy())._entries.values():
        entry.pop("assignments", None)
    return other


def _begin_alike(one: Model, other: Model, populations: set[str], seeds: tuple[int, int]) -> bool:
    def start(model: Model, population: str, variable: str) -> NDArray[np.float64]:
        return get_values(model, model._populations[population], variable, seeds)

    return all(
        name in one._entries
        and (names := names_of(one, name)) == names_of(other, name)
        and all(
            np.array_equal(start(one, name, variable), start(other, name, variable))
            for variable in names.variables | names.initial
        )
        for name in populations
    )
