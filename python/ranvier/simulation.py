"""A run that a script takes forward in stages, with changes in between."""

from __future__ import annotations

import weakref
from typing import Unpack

import numpy as np
from numpy.typing import NDArray

from ranvier import _command, launch
from ranvier._assignments import Assignment
from ranvier._clock import Clock
from ranvier._process import Spare
from ranvier._request import place_of, start_of
from ranvier._temporary import TemporaryStore
from ranvier._values import get_values, make_initial, names_of
from ranvier.errors import DifferentRunError, ModelError, NoRunError, StoreError, UsageError
from ranvier.launch import Options, Place
from ranvier.model import Model
from ranvier.population import Population
from ranvier.reading import Run


class Simulation:
    """Run, change something, and run on, as in NEST.

    Each `run` continues the same store with the model as it is then. A change is kept in the store with its
    time, so the whole can be verified and repaired, and the same script resumes it after a crash.

    Args:
        model: It is not copied. Change it with `Population.set`, `Model.set` and `Model.stimulate`.
            A model has one simulation, so this ends any that it had.
        out: The store. The default is a temporary one.
        progress: Whether each run shows a bar.
        **options: Those of `ranvier.run`. With `overwrite`, the first stage that differs from what is in the
            store retires that, and begins a new run.

    Attributes:
        start: The time at which it began, in ms. That is 0 unless it starts from another run.
        time: The time that it has reached.
    """

    def __init__(
        self, model: Model, out: Place | None = None, *, progress: bool = True, **options: Unpack[Options]
    ) -> None:
        self._temporary = None if out is not None else TemporaryStore()
        # Places are pinned now, since the script may change its working directory between two runs.
        self._store = _command.location(self._temporary.path if self._temporary else out or "")
        self._temporary = self._temporary or TemporaryStore.holding(self._store)
        parent = options.get("start_from")
        if parent and not isinstance(parent, Run):
            options["start_from"] = _command.location(parent)
        self._parents_temporary = parent and TemporaryStore.holding(place_of(parent))
        if trace := options.get("trace"):
            options["trace"] = _command.location(trace)
        self._options, self._progress = options, progress
        self._spare: Spare | None = None
        self._results: Run | None = None
        # The last variables that it has set. Later stages keep them, or each would count as a change.
        self._assignments: list[Assignment] = []
        self._is_ended = False
        self.time = self.start = self._start_now()
        self._model = self.model = model

    @property
    def model(self) -> Model:
        """What the next run simulates."""
        return self._model

    @model.setter
    def model(self, model: Model) -> None:
        self._check_is_not_ended()
        if (earlier := model._simulation and model._simulation()) and earlier is not self:
            earlier._is_ended = True
        if model is not self._model:
            # Variables go to the simulation in which they were set.
            self._model._simulation, model._waiting = None, [*self._model._waiting, *model._waiting]
        if self.time == 0:
            make_initial(model)
        self._model, model._simulation, model._now = model, weakref.ref(self), self.time

    @property
    def results(self) -> Run:
        """All that has been simulated so far."""
        if self._results is None:
            raise UsageError("nothing has been simulated yet; call `run` first")
        return self._results

    def run(self, duration: float) -> Run:
        """Simulate so many more ms, which must be whole steps, and return the results of the whole."""
        clock = Clock(self.model.dt)
        steps = clock.whole_steps(clock.time(duration))
        return self.run_until(self.time + steps * self.model.dt)

    def run_until(self, time: float) -> Run:
        """Simulate up to this time, which is rounded to the grid, and return the results of the whole."""
        time = Clock(self.model.dt).time(time)
        until = Clock(self.model.dt).ms(max(round(time / self.model.dt), 0))
        if until <= self.time:
            raise UsageError(
                f"the simulation is at {self.time:g} ms already; give a later time than {time:g} ms"
            )
        self._check_is_not_ended()
        options = self._options.copy()
        if self._results is not None:
            # The store has its own copy of a parent's state, so the parent may be gone by now.
            options.pop("start_from", None)
            options |= {"change_at": self.time}
            self._check_store_is_ours(self._results)
        elif (start := self._start_now()) != self.start:
            raise UsageError(
                f"the run to start from has come from {self.start:g} to {start:g} ms since this simulation "
                "was made; make it again"
            )
        model, waiting = self.model._for_run(self.time, self._assignments), self.model._waiting
        waiting = [it.at(self.time) for it in waiting]
        spare, self._spare = self._spare, None
        job = launch._launch(
            model,
            self._store,
            until,
            options,
            background=False,
            spare=spare,
            continued=self._results,
        )
        # A script that has come back once will most likely come again.
        if self._results is not None:
            self._spare = Spare()
        try:
            results = job.wait(progress=self._progress)
        except (StoreError, DifferentRunError):
            if self._results is not None:
                self._check_store_is_ours(self._results)
            raise
        if results.start != self.start:
            raise DifferentRunError(
                f"the run in {self._store} began at {results.start:g} ms, not at {self.start:g} ms; "
                "choose another store, or give overwrite=True"
            )
        self._results, self.time, self._assignments = results, until, waiting or self._assignments
        self.model._now, self.model._waiting = until, []
        return results

    def _get(self, part: Population, name: str) -> NDArray[np.float64]:
        if self.time > 0 and name in names_of(self.model, part.name).variables:
            raise ModelError(
                f"the model does not know {name} at {self.time:g} ms; record it, and read the results"
            )
        seed = self._results.seed if self._results else self._options.get("seed", self.model._seed)
        return get_values(self.model, part, name, seed)

    def _check_is_not_ended(self) -> None:
        if self._is_ended:
            raise UsageError(
                f"this simulation ended at {self.time:g} ms, when its model was given to another; to keep "
                "both, give each its own `model.copy()`"
            )

    def _start_now(self) -> float:
        overwrite = self._options.get("overwrite", False)
        return start_of(self._options.get("start_from"), self._store, overwrite=overwrite)

    def _check_store_is_ours(self, results: Run) -> None:
        try:
            results._log.refresh()
        except NoRunError:
            raise DifferentRunError(
                f"the run of this simulation has been overwritten or removed from {self._store}; "
                "give each simulation its own store"
            ) from None
