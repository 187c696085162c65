"""Reading and changing the synapses of a running network, at the steps at which NEST's do.

NEST sends the spikes of neurons through their synapses when the next slice of `min_delay` begins, and those
of devices at once. The ranks take a fixed weight when its spike arrives, and learn one `min_delay` after it
was fired.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import numpy as np

from ranvier._tree import Tree
from ranvier.nest import _dopamine, _short_term
from ranvier.nest._arrays import Floats, Ints, groups, repeats_before
from ranvier.nest._catalog import learns
from ranvier.nest._errors import UnsupportedNow, refuse
from ranvier.nest._network import Network
from ranvier.nest._projections import Projection
from ranvier.nest._ranks import Ranks
from ranvier.nest._synapses import ends_of, pair_keys
from ranvier.nest._translation import Translation
from ranvier.nest._weight_recorders import WeightTap, give_events
from ranvier.reading import Run

# These take the weight of a spike when it first acts, which is in the step after it has arrived.
_TAKE_WEIGHTS_LATE = "iaf_psc_exp", "iaf_psc_alpha"
# The ranks bound a rule that has no bound at so many times its heaviest initial weight.
_ROOM_TO_GROW = 1000


class Weights:
    """Those of all projections. `later` carries out a change when the run has reached a step."""

    def __init__(
        self,
        network: Network,
        translation: Translation,
        ranks: Ranks,
        taps: list[WeightTap],
        later: Callable[[int, Callable[[], None]], None],
    ) -> None:
        self._network, self._translation, self._ranks = network, translation, ranks
        self._placement, self._projections = translation.placement, translation.projections
        self._taps, self._later = taps, later
        # By projection that learns: when and what was last read, and the rows with waiting weights.
        self._read_at: dict[Projection, tuple[int, str]] = {}
        self._unsent: dict[Projection, list[Ints]] = {}
        # What the end of an interval at a step has added to the weights, before any were set there.
        self._gains: dict[Projection, tuple[int, Floats]] = {}
        # By the number of a projection, the last `pairs_that_learnt_early` with their step.
        self._learnt_early: dict[int, tuple[int, Ints]] = {}
        # The projections whose weights the script has set since time 0.
        self._given_weights: set[Projection] = set()
        # The projections that the ranks have been given changes of. Whoever acts on that empties it.
        self.changed: set[Projection] = set()

    def between(self, number: int, sources: Ints | None, targets: Ints | None) -> tuple[Ints, Floats]:
        """Return a projection's ascending `pair_keys` between these nodes, and its last spikes' weights."""
        variable = _dopamine.passed_on(self._network, self._projections.all[number].kind)
        return self._between(number, sources, targets, variable)

    def present(self, number: int, sources: Ints | None, targets: Ints | None) -> tuple[Ints, Floats]:
        """The same with the weights that NEST would tell now."""
        self.look_ahead()
        return self._between(number, sources, targets, self._shown(self._projections.all[number]))

    def state(
        self, number: int, sources: Ints | None, targets: Ints | None, name: str
    ) -> tuple[Ints, Floats]:
        """The same with a variable of short-term plasticity."""
        self._follow_equations(self._projections.all[number])
        return self._between(number, sources, targets, name)

    def state_of_rows(self, rows: Ints, name: str) -> Floats:
        """Return such a variable of these rows of the table."""
        self.follow_listings()
        numbers, values = self._network.table.projection[rows], np.empty(len(rows))
        for at in groups(numbers):
            projection = self._projections.all[numbers[at[0]]] if numbers[at[0]] >= 0 else None
            if not (projection and projection.relays is None and _short_term.applies_to(projection.kind)):
                refuse(
                    f"reading the {name} of synapses of devices or onto parrots",
                    "read those that end on other neurons",
                    UnsupportedNow,
                )
            self._follow_equations(projection)
            self._projections.sort(projection)
            order = np.argsort(projection.rows)
            own = self._ranks.weights(self._projections.choice(projection.number, variable=name))[2]
            values[at] = own[order[projection.rows.searchsorted(rows[at], sorter=order)]]
        return values

    def _follow_equations(self, projection: Projection) -> None:
        """Make the state of its short-term plasticity readable. The ranks may have to start again."""
        network = self._network
        if network.nodes.are_devices(self._projections.sources(projection)).any():
            refuse(
                "reading the state of synapses from a generator",
                "put a parrot_neuron behind that",
                UnsupportedNow,
            )
        if not projection.bounds:
            # A rule becomes a list when single weights are set, and equations could not follow that change.
            is_set = projection in self._given_weights or (projection.rule and len(projection.rows))
            if is_set or any(isinstance(it, str) for _, it in projection.kind.params):
                refuse(
                    "reading the state of synapses with drawn parameters, or after setting their weights",
                    "read it once before setting them, or give Connect an array of values",
                    UnsupportedNow,
                )
            self._ranks.redefine_projection(projection.number, self._projections.as_equations(projection))
            self._ranks.dismiss_copies()
            self._ranks.start()
        self.look_ahead()

    def pairs_that_learnt_early(self, number: int) -> Ints:
        """Return the `pair_keys` of the nearest-neighbour synapses that are further than NEST's would be.

        NEST's take their targets' spikes only when their source fires, which leaves its trace at 1 or more.
        The ranks do not wait for a source that is silent for seconds.
        """
        if self._learnt_early.get(number, [None])[0] != (end := self._network.slice_end):
            self.look_ahead()
            (pairs, trace), (_, last_post) = (
                self._between(number, None, None, it) for it in ("pre", "last_post")
            )
            self._learnt_early[number] = end, pairs[(trace < 1) & (last_post > 0)]
        return self._learnt_early[number][1]

    def _shown(self, projection: Projection) -> str:
        """Name the variable that has NEST's present weights at the `slice_end`."""
        network, steps = self._network, _dopamine.interval_steps(self._network, projection.kind)
        ends_there = steps and network.step < network.slice_end and network.slice_end % steps == 0
        return _dopamine.BEFORE_END if ends_there else "w"

    def _between(self, *choice: Any) -> tuple[Ints, Floats]:
        source, target, weight, _ = self._ranks.weights(self._projections.choice(*choice))
        pairs = pair_keys(self._placement.ids[source], self._placement.ids[target])
        order = np.argsort(pairs, kind="stable")
        return pairs[order], weight[order]

    def look_ahead(self) -> None:
        """Have the weights that are read next, and their recorders, show all that NEST has `delivered`."""
        now, end = self._network.step, self._network.slice_end
        if self._ranks.is_looking_ahead:
            return
        self.look_back(end)
        if now < end:
            self._ranks.look_ahead(end)

    def update_recorder(self, taps: list[WeightTap]) -> None:
        """Give the recorder of these taps all events that it would have in NEST by now."""
        if any((it.steps[:1] <= self._network.delivered).any() for it in taps):
            self.look_ahead()
        give_events(taps, self._placement, self._stretches)

    def _stretches(self, after: int, through: int) -> Iterator[tuple[Run, int, int]]:
        if after < (now := self._network.step):
            yield self._ranks.results(), after, min(through, now)
        if through > now:
            self.look_ahead()
            yield self._ranks.results_ahead(), max(after, now), through

    def look_back(self, now: int) -> None:
        """Tell the taps that the weights show the spikes until one `min_delay` before this step."""
        self._read_within_bursts(now)
        for tap in self._taps:
            tap.note_shown(now)

    def _read_within_bursts(self, now: int) -> None:
        """Give the taps the weights within those bursts of the ranks' own parrots that show by now."""
        taps = [it for it in self._taps if not it.is_foreseen and len(it.steps) > 1]
        placement, latency, counts = self._placement, self._network.delay_extremes[0], dict[int, int]()
        for tap in taps:
            keys = pair_keys(tap.steps, tap.senders)[tap.steps <= now - latency]
            keys, each = np.unique(keys, return_counts=True)
            counts.update(zip(keys[each > 1].tolist(), each[each > 1].tolist(), strict=True))
        if not counts:
            return
        spikes = np.sort(np.repeat(list(counts), list(counts.values())))
        (steps, senders), nth = ends_of(spikes), repeats_before(spikes)
        for step in np.unique(steps).tolist():
            for count in range(1, nth[steps == step].max() + 1):
                later = senders[(steps == step) & (nth >= count)]
                if not len(later := later[placement.have_model(later, "parrot_neuron")]):
                    break
                neurons = np.sort(placement.numbers(later))
                left_out = [(it.name, neurons[at] - it.first) for it, at in placement.by_population(neurons)]
                with self._ranks.without(step, left_out, step + latency):
                    for tap in taps:
                        if len(own := np.intersect1d(later, tap.sources)):
                            tap.take_interim(own, step, count, self.between)

    def read_rows(self, rows: Ints) -> None:
        """Put the present weights of these rows into the table, as far as they learn."""
        network = self._network
        self.follow_listings()
        numbers = np.unique(network.table.projection[rows])
        for projection in (self._projections.all[it] for it in numbers.tolist() if it >= 0):
            reading = network.slice_end, self._shown(projection)
            if learns(projection.kind.base) and self._read_at.get(projection) != reading:
                self.look_ahead()
                self._projections.sort(projection)
                projection.weights = self._ranks.weights(
                    self._projections.choice(projection.number, variable=reading[1])
                )[2]
                self._read_at[projection] = reading
                set_rows = [projection.rows[:0], *network.changed_weights, *self._unsent.get(projection, [])]
                is_unset = ~np.isin(projection.rows, np.concatenate(set_rows))
                network.table.weight[projection.rows[is_unset]] = projection.weights[is_unset]

    def follow_listings(self) -> None:
        """Take note where the script has moved the synapses of a running rule into the table."""
        for projection in self._projections.all if self._translation.is_behind() else ():
            if not (rule := projection.rule) or rule.rows is None or len(projection.rows):
                continue
            rows = np.arange(rule.rows.start, rule.rows.stop)
            self._projections.adopt_rows(projection, rows, rule.first_weights)
            if not (learns(rule.kind.base) or projection.bounds):
                if rule.is_random:
                    self._ranks.keep_seed()
                self._ranks.change_projection(projection.number, self._projections.as_list(projection))

    def excesses(self) -> dict[Projection, float]:
        """Return the heaviest new weight of each projection whose bound in the ranks is too low for it."""
        table, found = self._network.table, dict[Projection, float]()
        for projection in self._projections.all if self._network.changed_weights else ():
            if projection.bounds:
                own = table.weight[projection.rows] * (
                    1 if projection.factors is None else projection.factors
                )
                if (own != own.clip(*projection.bounds)).any():
                    found[projection] = float(np.abs(own).max())
            elif (
                is_unbounded := projection.kind.base == "stdp_pl_synapse_hom"
            ) or projection.kind.clips_later:
                rows = np.concatenate(self._network.changed_weights)
                own = table.weight[rows[table.projection[rows] == projection.number]]
                weight = float(np.abs(own).max(initial=0))
                if projection.is_beyond(weight) or (
                    is_unbounded and weight > _ROOM_TO_GROW * projection.heaviest
                ):
                    found[projection] = weight
        return found

    def raise_limits(self) -> None:
        """Make room for those. The ranks then have to start again."""
        for projection, weight in self.excesses().items():
            projection.heaviest = weight
            if projection.bounds:
                self._ranks.redefine_projection(projection.number, self._projections.as_equations(projection))
                continue
            self._ranks.limit_weights(
                projection.number, projection.make_room(weight) or _ROOM_TO_GROW * weight
            )

    def check_in_step(self, projections: Ints | int, source: Ints, target: Ints, delay: Ints) -> None:
        """Refuse a new `p_transmit` unless it is due at one step for all these synapses of a projection."""
        lags = delay + self._placement.have_model(target, *_TAKE_WEIGHTS_LATE)
        projections = np.broadcast_to(projections, lags.shape)
        if len(groups(projections, lags, self._network.nodes.are_devices(source))) > len(groups(projections)):
            refuse(
                "a new p_transmit after Simulate for synapses with different delays or models at their ends",
                "connect each such set by a CopyModel of its own",
            )

    def change_kinds(self) -> None:
        """Give the ranks the present parameters of all projections."""
        table = self._network.table
        for projection in self._projections.all:
            kind = self._projections.present_kind(projection)
            keys = self._projections.with_new_values(projection, kind)
            if not keys and kind.params == projection.kind.params:
                continue
            keys["params"] = keys.get("params", {}) | kind.native_keys()["params"]
            if rule := projection.rule:
                source, target = (
                    it[0].block.first + it[0].indices[:1] for it in (rule.sources, rule.targets)
                )
                due = self._due(projection, source, target, np.array([rule.shortest]))
            else:
                due = self._due(
                    projection, *(it[projection.rows] for it in (table.source, table.target, table.delay))
                )
            self._later(int(due.min()), partial(self._send_keys, projection, keys))
            projection.kind = kind

    def change_rows(self, rows: Ints) -> None:
        """Give the ranks the weights of these ascending rows, for the spikes that have yet to pass them."""
        table = self._network.table
        rows = rows[table.projection[rows] >= 0]
        for own in (rows[it] for it in groups(table.projection[rows])):
            projection = self._projections.all[table.projection[own[0]]]
            self._given_weights.add(projection)
            due = self._due(projection, table.source[own], table.target[own], table.delay[own])
            for at in groups(due):
                self._unsent.setdefault(projection, []).append(own[at])
                weights = table.weight[own[at]]
                self._later(
                    int(due[at[0]]),
                    partial(self._send, projection, own[at], weights, self._shown(projection)),
                )

    def _due(self, projection: Projection, source: Ints, target: Ints, delay: Ints) -> Ints:
        """Return for some synapses the step by which the ranks have taken all spikes that NEST's have."""
        network = self._network
        if learns(projection.kind.base):
            return np.full(len(source), network.slice_end)
        sent = np.where(
            network.nodes.are_devices(source), network.step, max(network.delivered, projection.since)
        )
        if projection.bounds:
            return sent + network.delay_extremes[0]
        return sent + delay + self._placement.have_model(target, *_TAKE_WEIGHTS_LATE)

    def _send(self, projection: Projection, rows: Ints, weights: Floats, shown: str) -> None:
        self.read_rows(rows)
        if shown != "w":
            # An interval has ended since the script set them, and what that has added stays.
            if self._gains.get(projection, [None])[0] != (now := self._network.step):
                before = self._ranks.weights(self._projections.choice(projection.number, variable=shown))[2]
                self._gains[projection] = now, projection.weights - before
            order = np.argsort(projection.rows)
            gains = self._gains[projection][1][order[projection.rows.searchsorted(rows, sorter=order)]]
            weights = np.clip(weights + gains, *projection.kind.bounds)
            self._network.table.weight[rows] = weights
        self._ranks.set_weights(*self._projections.with_weights(projection, rows, weights))
        del self._unsent[projection][0]
        self.changed.add(projection)

    def _send_keys(self, projection: Projection, keys: Tree) -> None:
        self._ranks.change_projection(projection.number, keys)
        self.changed.add(projection)
