"""What all of a `Run`'s ways of reading share: its log, its span of time, and what was recorded in it."""

from __future__ import annotations

import os
from typing import Any, Self

from ranvier import _command, _native
from ranvier._arguments import expect, expect_name
from ranvier._clock import Clock
from ranvier._inputs import check_projection
from ranvier._recorded import Recording
from ranvier._temporary import TemporaryStore
from ranvier._text import say_once, warn
from ranvier.activity import Spikes
from ranvier.errors import StoreError, UsageError
from ranvier.population import Population, Selection, bounds, select

# What the methods of a `Run` call the options of the commands behind them.
_KEYWORDS = {"from": "start", "to": "stop", "population": "populations", "out": "path"}
_KEYWORDS |= {it: it for it in ("variable", "signal", "projection", "sample")}


class OpenedRun:
    """One run of a store, as far as a given time or else as far as it has come."""

    def __init__(self, store: str | os.PathLike[str], run: str | None = None) -> None:
        expect("run", run, str | None, "the name of a retired run")
        self.store = _command.location(store)
        self._log = _native.Log(self.store, run)
        origin = self._log.origin()
        self.seed: int = origin["seed"]
        self.trial: int = origin["trial"]
        self.version: str = origin["version"]
        self.dt: float = origin["dt_ms"]
        self._clock, self._first = Clock(self.dt), origin["start"]
        self.start = self._clock.ms(self._first)
        self.parent: str | None = origin["parent"]
        self.populations = {
            it["name"]: Population(
                it["name"], range(it["neurons"]["start"], it["neurons"]["end"]), _layout=layout
            )
            for it, layout in zip(origin["populations"], self._log.layouts(), strict=True)
        }
        self._numerics: tuple[int, bool] = tuple(origin["numerics"])
        # For a run of other numerics, the warning that goes with weights and states that were computed again.
        self._whose_states: str | None = origin["whose_states"]
        self._known_recording: Recording | None = None
        self.summary: dict[str, Any] = {}
        self._temporary = TemporaryStore.holding(self.store)
        # The time at which these results end, in ms, if that is not wherever the store has come to.
        self._end: float | None = None

    def status(self) -> dict[str, Any]:
        """Return what `ranvier status --json` prints: `state`, `rates_hz`, `waiting_for_rank` and more."""
        return self._log.status()

    def _warn_of_states(self, *, are_stored: bool, stacklevel: int = 3) -> None:
        """Warn if other numerics than the run's have computed the weights or variables being read."""
        if not self._whose_states:
            return
        if not are_stored or (status := self.status())["state_numerics"] != status["numerics"]:
            warn(self._whose_states, stacklevel)

    def _name(self) -> dict[str, Any]:
        """Return how a request names this run at its own time."""
        return {"location": self.store, "at_ms": self._end, "run_id": self._identity()}

    def _identity(self) -> str:
        """Return what tells the command which run is meant. A backup has its identity too."""
        return self._log.name

    def _call(self, verb: str, arguments: list[str], failure: type[StoreError] = StoreError) -> None:
        """Have the command work on this run, and on no other that may be in its store by then."""
        try:
            words = [verb, f"--run-id={self._identity()}", *arguments]
            _command.call(words, failure, about=self._log.identity, keywords=_KEYWORDS)
        except failure:
            # This raises the error of a run that is gone.
            self._log.refresh()
            raise

    def _ending_at(self, time: float | None) -> Self:
        """Have these results end at this time, in ms, or else wherever the store has come to."""
        self._end = None if time is None else self._clock.ms(self._clock.nearest_steps(time))
        return self

    @property
    def _step_limit(self) -> int:
        """The last step that these results can ever have."""
        return 2**32 - 1 if self._end is None else self._clock.nearest_steps(self._end)

    def _last_step(self) -> int:
        """Return the last step that these results have now."""
        return min(self._log.refresh(), self._step_limit)

    def _tell_shortfall(self, stop: float | None = None) -> None:
        """Say so if the run, as last read, is not complete and lacks some of these results up to `stop`."""
        _, wanted = self._clock.span(None, stop, 0, self._step_limit)
        if shortfall := self._log.shortfall(wanted):
            say_once(f"warning: {shortfall}", self._log.identity)

    def _end_time(self) -> float:
        """Return the time at which that step ends."""
        return self._clock.ms(self._last_step())

    def _end_of_store(self) -> float:
        """Return the time through which the run is committed, also beyond the end of these results."""
        return self._clock.ms(self._log.refresh())

    def _is_passed(self) -> bool:
        """Return whether these results have an end, and the store has gone further."""
        return self._log.refresh() > self._step_limit

    def _totals(self) -> dict[str, Any]:
        """Return what a summary says of the spikes, as far as these results go. `None` is what is unknown."""
        totals = dict.fromkeys(["spikes", "spike_digest", "rates_hz", "mean_rate_hz"])
        known = self._log.results_through(self._step_limit) or totals
        return {name: known[name] for name in totals}

    def _weights(
        self, source: Selection, target: Selection, projection: int | None, variable: str
    ) -> _native.ChosenWeights:
        check_projection(projection)
        expect_name("variable", variable)
        self._log.refresh()
        sources, targets = (bounds(select(self.populations, it)) for it in (source, target))
        return self._log.weights(sources, targets, projection, variable)

    def _has_slice(self, chosen: list[Population]) -> bool:
        return any(it.size < self.populations[it.name].size for it in chosen)

    def _span(self, start: float | None, stop: float | None) -> tuple[int, int]:
        """Return the steps that bound a read, and say so if the run has less than the read asks for."""
        span = self._clock.span(start, stop, self._first, self._last_step())
        self._tell_shortfall(stop)
        return span

    @property
    def _recording(self) -> Recording:
        if not (self._known_recording and self._known_recording.holds_for(self._step_limit)):
            self._known_recording = Recording(self._log, self.populations, self._step_limit)
        return self._known_recording

    def _with_spikes(self, selection: Selection, after: int, through: int) -> list[Population]:
        recorded = self._recording.spikes_in(after, through)
        return recorded.narrow(select(self.populations, recorded.names if selection is None else selection))

    def _with_all_spikes(self, selection: Selection, after: int, through: int) -> list[Population]:
        """Return the same for counting, which would take a time without recording for silence."""
        chosen = self._with_spikes(selection, after, through)
        if changes := self._recording.changes(chosen, after, through):
            ms = f"{self._clock.ms(changes[-1][0]):.15g}"
            raise UsageError(f"other spikes are recorded from {ms} ms on; give start={ms} or stop={ms}")
        return chosen

    def _spikes(self, chosen: list[Population], after: int, through: int) -> Spikes:
        steps, neurons = self._log.spikes(after, through, bounds(chosen))
        start, stop = self._clock.ms(after), self._clock.ms(through)
        return Spikes(
            steps, neurons, chosen, start, stop, self.dt, self._recording.stretches_in(after, through)
        )
