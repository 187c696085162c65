"""Spikes that are on their way when a script changes their synapses.

In NEST a spike passes its synapse when it is fired, and in the ranks only when it acts on its target. So a
change reaches each synapse as many steps late as the ranks take its spikes.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator, Mapping
from functools import cached_property, partial
from itertools import product
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from ranvier import _native
from ranvier.population import bounds
from ranvier.pynn.distributions import Distribution
from ranvier.pynn.unsupported import refuse
from ranvier.pynn.wiring import MOST_LISTED, NativeProjection, Wiring
from ranvier.simulation import Simulation


class _Synapses(NamedTuple):
    """Rows of a table, each with the index of its target and its place among that target's synapses."""

    rows: NDArray[np.int64]
    targets: NDArray[np.uint32]
    places: NDArray[np.uint32]


class _Block(NamedTuple):
    """The synapses of one of a model's projections between two populations, by their lag in steps."""

    projection: int
    source: str
    target: str
    factor: float
    by_lag: dict[int, _Synapses]


class Transit:
    """The changes of one projection in a segment. It is made just before the first.

    If all its synapses lag alike, the model takes a change late. Otherwise the model takes it at once, as
    a list. The run is then given the old weights back, and each new one when its last old spike has arrived.

    Args:
        wiring: The projection, which the script goes on to change.
        running: Those that stand for it in the model, by their numbers. Background input has none.
        lead: So many steps sooner than synapses, background input takes its weight.

    Attributes:
        is_edited: Whether the script may have changed it since the last run.
    """

    def __init__(self, wiring: Wiring, running: Mapping[int, NativeProjection], lead: int) -> None:
        self._wiring, self._running, self.is_edited = wiring, running, False
        self._lag, self._lead = self._common_lag(), lead
        # Each holds for the spikes that are fired after its step.
        self._versions = {0: wiring.copy()}

    @property
    def is_in_step(self) -> bool:
        """Whether a change reaches all synapses at one step."""
        return self._lag is not None

    def note_edits(self, step: int) -> None:
        """Take what the script has changed at this step, or refuse it, now that no `reset` has followed."""
        if self.is_edited and (names := self._wiring.changes_since(self._versions[max(self._versions)])):
            for name in names:
                self._check(name)
            oldest = self._latest_by(step - self._lags[-1] - 1)
            kept = {since: it for since, it in self._versions.items() if since >= oldest}
            self._versions = kept | {step: self._wiring.copy(as_list=not self.is_in_step)}
        self.is_edited = False

    def has_changed_at(self, step: int) -> bool:
        """Say whether `note_edits` has found a change at this step."""
        return step in self._versions

    def dues(self, first: int) -> list[int]:
        """Return the steps from this one on at which a change reaches some synapses."""
        return [
            since + lag for since in self._versions if since for lag in self._lags if since + lag >= first
        ]

    def in_model(self, step: int) -> Wiring:
        """Return the projection as the model has it from this step on."""
        return self._versions[self._latest_by(step - (self._lag or 0))]

    def weights_at(self, step: int) -> Callable[[Simulation], None] | None:
        """Return what gives a run the weights that act from this step on, unless it has them."""
        if self.is_in_step or not (step in self._versions or step in self.dues(step)):
            return None
        if step in self._versions:
            return partial(self._send_all, self._versions, step)
        return partial(self._send_due, self._versions, step)

    def _check(self, name: str) -> None:
        wiring, fix = self._wiring, "Set it back, or call reset() before you run on."
        if name in wiring.synapse_type.fixed:
            refuse(f"a change of {name} after run()", fix)
        if any(isinstance(wiring.shared.get(it), Distribution) for it in wiring.synapse_type.drawable):
            refuse(f"a new {name} after run() for synapses with drawn dynamics", fix)
        count = wiring.rule.count if wiring.rule else wiring.count
        if not self.is_in_step and (name != "weight" or count > MOST_LISTED):
            refuse(
                f"a new {name} after run() for {count:,.0f} synapses with different delays or target types",
                f"Spikes on their way would take it, unless each delay had its own projection. {fix}",
            )

    def _send_all(self, versions: Mapping[int, Wiring], step: int, simulation: Simulation) -> None:
        for number, native in self._running.items():
            first, *later = ((since, it, it.rows_in_order(native)) for since, it in versions.items())
            weights = first[1].table.columns["weight"][first[2]]
            for since, version, rows in later:
                has_arrived = since + _lags_by_row(version)[rows] <= step
                weights = np.where(has_arrived, version.table.columns["weight"][rows], weights)
            simulation.set_weights(weights * native.way.factor, projection=number)

    def _send_due(self, versions: Mapping[int, Wiring], step: int, simulation: Simulation) -> None:
        """Send only the weights that begin to act at this step."""
        for block in self._blocks:
            source, target = (simulation.model.populations[it] for it in (block.source, block.target))
            choice = [block.projection], bounds([source]), bounds([target]), "w"
            for since, version in versions.items():
                if since and (due := block.by_lag.get(step - since)):
                    weights = version.table.columns["weight"][due.rows] * block.factor
                    simulation._give_weights(_native.Edit.single_weights(choice, *due[1:], weights))

    @cached_property
    def _blocks(self) -> list[_Block]:
        latest = self._versions[max(self._versions)]
        return [block for it in self._running.items() for block in _blocks_of(latest, *it)]

    def _latest_by(self, step: int) -> int:
        return max((it for it in self._versions if it <= step), default=min(self._versions))

    @cached_property
    def _lags(self) -> list[int]:
        lags = _lags_by_row(self._wiring) if self._lag is None else [self._lag - self._lead, self._lag]
        return list(np.unique(lags).tolist())

    def _common_lag(self) -> int | None:
        wiring = self._wiring
        if wiring.synapse_type.learns:
            lags = {lag for it in self._running.values() for lag, _ in wiring.learning_lags(it)}
        else:
            delays = [round(it / wiring.dt) for it in wiring.delay_extremes()]
            of_targets = {it.celltype.input_lag_steps for it, _ in wiring.targets.parts()}
            lags = {
                it + lag for it in (wiring.delay_steps() if wiring.rule else delays) for lag in of_targets
            }
        # A rule that has drawn no synapses cannot become a list.
        is_empty = len(lags) > 1 and wiring.rule and wiring.rule.count < 100 and not wiring.count
        return min(lags, default=0) if len(lags) < 2 or is_empty else None


def _blocks_of(wiring: Wiring, number: int, native: NativeProjection) -> Iterator[_Block]:
    table, ordered, lags = wiring.table, wiring.rows_in_order(native), _lags_by_row(wiring)
    ids = wiring.sources.ids[table.sources[ordered]], wiring.targets.ids[table.targets[ordered]]
    for (source, _), (target, _) in product(wiring.sources.parts(), native.targets.parts()):
        sources, targets = ids[0] - int(source.first_id), ids[1] - int(target.first_id)
        is_own = (sources >= 0) & (sources < source.size) & (targets >= 0) & (targets < target.size)
        rows, targets = ordered[is_own], targets[is_own].astype(np.uint32)
        places = (np.arange(len(rows)) - targets.searchsorted(targets)).astype(np.uint32)
        order = np.argsort(lags[rows], kind="stable")
        distinct, firsts = np.unique(lags[rows][order], return_index=True)
        groups = (_Synapses(rows[at], targets[at], places[at]) for at in np.split(order, firsts)[1:])
        by_lag = dict(zip(distinct.tolist(), groups, strict=True))
        yield _Block(number, source.name, target.name, native.way.factor, by_lag)


def _lags_by_row(wiring: Wiring) -> NDArray[np.int64]:
    of_targets = np.empty(len(wiring.targets), np.int64)
    for it, indices in wiring.targets.parts():
        of_targets[wiring.targets.indices(indices + int(it.first_id))] = it.celltype.input_lag_steps
    table = wiring.table
    return np.asarray(np.rint(table.columns["delay"] / wiring.dt) + of_targets[table.targets], np.int64)
