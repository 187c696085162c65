"""Reading what a run's synapses have learnt."""

from __future__ import annotations

import json
import os
from functools import cached_property
from tempfile import NamedTemporaryFile
from typing import Self
from weakref import WeakValueDictionary

import numpy as np

from ranvier import _command
from ranvier._opened import OpenedRun
from ranvier._temporary import TemporaryStore
from ranvier._text import say
from ranvier.errors import StoreError
from ranvier.model import Synapses, Unsaved
from ranvier.population import Selection, bounds, select
from ranvier.weights import WeightHistograms, WeightTraces


class _LatestState:
    """The temporary store with the state of a run that was last computed again. The next begins there."""

    store: TemporaryStore | None = None


# By the identity of a run. An entry lasts for as long as any results of that run are in use.
_latest_states = WeakValueDictionary[str, _LatestState]()


class LearningRun(OpenedRun):
    """The part of a `Run` that reads weights."""

    _unsaved: Unsaved | None = None

    def __init__(self, store: str | os.PathLike[str], run: str | None = None) -> None:
        super().__init__(store, run)
        self._latest_state = _latest_states.setdefault(self._log.identity, _LatestState())

    def weights(
        self,
        source: Selection = None,
        target: Selection = None,
        *,
        projection: int | None = None,
        variable: str = "w",
    ) -> Synapses:
        """Read the plastic synapses with their weights at the end of these results. Each takes 24 bytes.

        They are ordered by projection, target, source and delay.

        Args:
            source: Only those from these neurons.
            target: Only those onto these. Only their state is fetched.
            projection: Only those of the projection at this place in the model, from 0.
            variable: A variable of their equations, which then stands in the place of the weight.
        """
        if not all(bounds(select(self.populations, it)) for it in (source, target)):
            return Synapses(*np.empty((2, 0), np.uint32), *np.empty((2, 0)))
        if self._end == 0:
            return Synapses(*self._weights(source, target, projection, variable).at_start().synapses())
        if not self._is_passed():
            chosen = self._weights(source, target, projection, variable)
            self._tell_shortfall()
            if self._end is None or self._last_inputs:
                chosen = chosen.after(self._last_inputs)
            synapses = Synapses(*chosen.synapses())
            # The store may have gone further meanwhile, and would then have given later weights.
            if not self._is_passed():
                self._warn_of_states(are_stored=True)
                return synapses
        return self._in_last_state().weights(source, target, projection=projection, variable=variable)

    def weight_traces(
        self,
        source: Selection = None,
        target: Selection = None,
        *,
        projection: int | None = None,
        variable: str = "w",
        start: float | None = None,
        stop: float | None = None,
    ) -> WeightTraces:
        """Read what one projection's `record={"weights": ...}` has kept. Choose it as for `weights`.

        `start` and `stop` bound the times, which must not span a change of what is recorded.
        """
        (sources, targets, *_), steps, weights = self._weights(source, target, projection, variable).traces(
            *self._span(start, stop)
        )
        times = self._clock.all_ms(steps)
        return WeightTraces(times, sources, targets, weights.reshape(len(steps), len(sources)))

    def weight_histograms(
        self,
        source: Selection = None,
        target: Selection = None,
        *,
        projection: int | None = None,
        variable: str = "w",
        start: float | None = None,
        stop: float | None = None,
    ) -> WeightHistograms:
        """Read what one projection's `record={"histogram": ...}` has kept, for all its targets or some."""
        edges, steps, counts = self._weights(source, target, projection, variable).histograms(
            *self._span(start, stop)
        )
        return WeightHistograms(self._clock.all_ms(steps), edges, counts.reshape(len(steps), len(edges) - 1))

    def export_weights(
        self, path: str | os.PathLike[str], *, projection: int | None = None, variable: str = "w"
    ) -> None:
        """Write what `weights` gives as a Parquet table, at any size."""
        if self._is_passed() and self._end != 0:
            return self._in_last_state().export_weights(path, projection=projection, variable=variable)
        options = {
            "out": _command.location(path),
            "projection": projection,
            "variable": variable,
            "no_later_than": self._end,
        }
        arguments = [self.store, *_command.flags(options)]
        self._warn_of_states(are_stored=True)
        if not self._last_inputs:
            return self._call("weights", arguments)
        with NamedTemporaryFile("w", encoding="utf-8", prefix="ranvier-") as file:
            print(self._last_inputs, file=file, flush=True)
            return self._call("weights", [*arguments, f"--inputs={file.name}"])

    @property
    def _last_inputs(self) -> str | None:
        """What a simulation had been given since its last step, if these are its `results`."""
        return self._unsaved.inputs if self._unsaved else None

    def _in_last_state(self) -> Self:
        """Return the same results, in a store that has not passed them."""
        last, was_kept = self._last_state
        self._warn_of_states(are_stored=was_kept, stacklevel=4)
        same = last._ending_at(self._end)
        same._unsaved = self._unsaved
        return same

    @cached_property
    def _last_state(self) -> tuple[Self, bool]:
        """A run that has the state at the end of these results, and whether the store had kept that state."""
        if not (is_kept := self._end in self.status()["kept_states_ms"]):
            say(f"warning: the state at {self._end:g} ms was not kept, so it is computed again")
        store, name = TemporaryStore(), self._name()
        request: dict[str, object] = {
            "model": name,
            "parent": name,
            "out": store.path,
            "duration_ms": self._end,
        }
        sibling = self._latest_state.store
        request |= {"may_be_empty": True, "sibling": sibling and sibling.path}
        _command.call(["run-request", json.dumps(request), "--progress=none"], StoreError)
        self._latest_state.store = store
        return type(self)(store.path), is_kept
