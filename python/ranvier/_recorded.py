"""What a run has recorded. A change of its model may record other things, so that depends on the time."""

from __future__ import annotations

from functools import cached_property
from itertools import pairwise
from typing import Any, TypeAlias

from ranvier import _native
from ranvier._indices import Indices
from ranvier.errors import UsageError
from ranvier.population import Population

# A variable, its unit, and the neurons of one population of which it is recorded.
Trace: TypeAlias = tuple[str, str, list[int]]


class RecordedSpikes:
    """Whose spikes were recorded at any time in a span.

    Attributes:
        names: The populations.
        parts: The recorded neurons of those that were not recorded whole.
    """

    def __init__(self, populations: dict[str, Population], infos: list[dict[str, Any]]) -> None:
        self.names: list[str] = [it["name"] for it in infos if it["recorded"]]
        self.parts: dict[str, Population] = {
            it["name"]: populations[it["name"]][_indices_of(it["recorded_part"])]
            for it in infos
            if "recorded_part" in it
        }
        self._populations = populations

    def has_all_of(self, name: str) -> bool:
        """Return whether the spikes of all neurons of a population were recorded."""
        return name in self.names and name not in self.parts

    def has(self, chosen: Population) -> bool:
        """Return whether the spikes of all these neurons were recorded."""
        if part := self.parts.get(chosen.name):
            return set(chosen.indices) <= set(part.indices)
        return chosen.name in self.names or not chosen.size

    def narrow(self, chosen: list[Population]) -> list[Population]:
        """Let a whole population stand for its recorded part, and refuse any other unrecorded neuron."""
        if lost := {it.name for it in chosen if it.size}.difference(self.names):
            raise UsageError(f'the spikes of "{min(lost)}" were not recorded; `rates()` has their counts')
        return [self._narrow(it) for it in chosen]

    def _narrow(self, chosen: Population) -> Population:
        if not (part := self.parts.get(chosen.name)):
            return chosen
        if chosen.size == self._populations[chosen.name].size:
            return part
        if lost := set(chosen.indices).difference(part.indices):
            raise UsageError(
                f'the spikes of neuron {min(lost)} of "{chosen.name}" were not recorded; leave it out'
            )
        return chosen


class Recording:
    """What a run has recorded through the step `limit`, as far as its log has been read."""

    def __init__(self, log: _native.Log, populations: dict[str, Population], limit: int) -> None:
        self._log, self._populations, self._limit, self._key = log, populations, limit, log.recording
        self.spikes = RecordedSpikes(populations, log.recorded_spikes(0, limit))

    def holds_for(self, limit: int) -> bool:
        """Return whether this still describes the run, through that step."""
        return self._key == self._log.recording and (self._key is None or limit == self._limit)

    @cached_property
    def traces(self) -> tuple[list[Trace], list[Trace], list[str]]:
        """All traces, those of a membrane potential, and the variables in the order of their numbers."""
        return self._log.traces(0, self._limit)

    def traces_in(self, after: int, through: int) -> tuple[list[Trace], list[Trace], list[str]]:
        """Return the same for what was recorded at any time in these steps."""
        return self.traces if self._key is None else self._log.traces(after, through)

    def stretches_in(self, after: int, through: int) -> tuple[RecordedSpikes, ...]:
        """Return whose spikes were recorded in each part of these steps, unless that has never changed."""
        ends = [*(step for step, _ in self._stretches), through][1:]
        pairs = zip(self._stretches, ends, strict=True)
        return tuple(
            RecordedSpikes(self._populations, it)
            for (start, it), end in pairs
            if start < through and after < end
        )

    def spikes_in(self, after: int, through: int) -> RecordedSpikes:
        """Return whose spikes were recorded at any time in these steps."""
        if self._key is None:
            return self.spikes
        return RecordedSpikes(self._populations, self._log.recorded_spikes(after, through))

    def changes(self, chosen: list[Population], after: int, through: int) -> list[tuple[int, bool, bool]]:
        """Return the steps within a span at which other spikes of these populations begin to be recorded.

        Each comes with whether any were recorded before it, and after it.
        """
        names = {it.name for it in chosen}
        kept = [
            (step, [it for it in infos if it["name"] in names and it["recorded"]])
            for step, infos in self._stretches
        ]
        return [
            (step, bool(earlier), bool(later))
            for (_, earlier), (step, later) in pairwise(kept)
            if after < step < through and earlier != later
        ]

    @cached_property
    def _stretches(self) -> list[tuple[int, list[dict[str, Any]]]]:
        return [] if self._key is None else self._log.recordings()


def _indices_of(view: dict[str, Any]) -> Indices:
    """Read a part of a population as a store spells it."""
    if "listed" in view:
        return list(view["listed"])
    start, step, size = (view["slice"][key] for key in ("start", "step", "len"))
    return slice(start, start + step * size, step)
