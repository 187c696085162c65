"""Synapses as the projections of a model, and the way between their weights there and in the table."""

from __future__ import annotations

from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from ranvier._lists import Lists
from ranvier._tree import Tree, given
from ranvier.nest._arrays import Floats, Ints, among, groups, ranges
from ranvier.nest._catalog import learns
from ranvier.nest._errors import NESTErrors, refuse
from ranvier.nest._network import Network
from ranvier.nest._nodes import Part
from ranvier.nest._placement import Placement
from ranvier.nest._synapses import Kind, Rule, listing_order, pair_keys
from ranvier.rules import FromArrays

# Each is a list of its own, and a file in the store.
_MOST_KINDS = 2000
# A rank reads a list once for each population of sources, so one with so many synapses gets its own.
_FEWEST_APART = 20_000


@dataclass(eq=False)
class Projection:
    """One of the model, with the `kind` that it was last given there.

    Attributes:
        rule: The one that it stands for, if any.
        rows: Its synapses in the table, if they are there.
        weights: Those that the ranks were last known to have for these rows.
        is_sorted: Whether the rows are in the order in which the ranks list them.
    """

    number: int
    kind: Kind
    rule: Rule | None
    rows: Ints
    weights: Floats
    is_sorted: bool = False


class Projections:
    """The projections so far. New ones come last."""

    def __init__(self, network: Network, placement: Placement) -> None:
        self._network, self._table, self._placement = network, network.table, placement
        self.all: list[Projection] = []
        self.lists = Lists()
        self._ends: dict[object, list[object]] = {}

    def add_rule(self, rule: Rule) -> Tree | None:
        """Return the entry of a rule, unless its populations make it necessary to list it."""
        ends = [self._end(it) for it in (rule.sources, rule.targets)]
        receptors = {it.receptor(rule.kind.receptor) for it in self._populations(rule.targets)}
        is_moved = rule.is_spatial and not all(map(self._is_at_its_place, (rule.sources, rule.targets)))
        if is_moved or len(receptors) > 1:
            return None
        rule.projection = self._add(rule.kind, rule).number
        keys = {"source": ends[0], "target": ends[1], **rule.keys, **self._model_keys(rule.kind)}
        return given(**keys, receptor=receptors.pop())

    def add_rows(self, rows: Ints, *, are_silent: bool) -> list[Tree]:
        """Return the lists for these rows of the table. If they `are_silent`, their weights are 0."""
        weights = np.zeros(len(rows)) if are_silent else self._table.weight[rows]
        return self._add_lists(
            rows, self._placement.numbers(self._table.source[rows]), weights, are_kept=True
        )

    def add_relays(self, rows: Ints, sources: Ints, factors: Floats) -> list[Tree]:
        """Return the lists by which the neurons `sources` take the place of the generators of these rows."""
        return self._add_lists(rows, sources, self._table.weight[rows] * factors, are_kept=False)

    def adopt_rows(self, projection: Projection, rows: Ints, first_weights: Floats) -> None:
        """Note that these rows of the table are its synapses."""
        projection.rows, projection.weights = rows, first_weights
        self._table.projection[rows] = projection.number

    def sort(self, projection: Projection) -> None:
        """Put its rows into the ranks' order, before its weights are first read or set."""
        if not projection.is_sorted:
            table, numbers, rows = self._table, self._placement.numbers, projection.rows
            pairs = pair_keys(numbers(table.target[rows]), numbers(table.source[rows]))
            order = listing_order(pairs, table.delay[rows], projection.weights)
            projection.rows, projection.weights, projection.is_sorted = (
                rows[order],
                projection.weights[order],
                True,
            )

    def sources(self, projection: Projection) -> Ints:
        """Return the nodes from which it may have synapses."""
        if projection.rule:
            return np.concatenate([it.block.first + it.indices for it in projection.rule.sources])
        return np.unique(self._table.source[projection.rows])

    def as_list(self, projection: Projection) -> Tree:
        """Return the keys that make a list of a rule whose rows have been adopted."""
        assert projection.rule
        table, rows = self._table, projection.rows
        ends = [
            np.searchsorted(self._numbers(parts), self._placement.numbers(ids[rows]))
            for parts, ids in (
                (projection.rule.sources, table.source),
                (projection.rule.targets, table.target),
            )
        ]
        listed = FromArrays(ends[0], ends[1], projection.weights, table.delay[rows] * self._network.dt)
        return dict.fromkeys(projection.rule.keys.keys() - {"stream"}) | {"rule": self.lists.add(listed)}

    def present_kind(self, projection: Projection) -> Kind:
        """Return the kind that the script has given to its synapses by now."""
        if not len(projection.rows):
            return projection.rule.kind if projection.rule else projection.kind
        kind, *others = (self._table.kinds[int(it)] for it in np.unique(self._table.kind[projection.rows]))
        if any(it.params != kind.params for it in others):
            refuse(
                f"giving only some of the alike {kind.model} new parameters after Simulate",
                "set them for all, or let them differ from the start",
            )
        return kind

    def with_weights(self, projection: Projection, rows: Ints, weights: Floats) -> tuple[Any, Floats]:
        """Give some ascending rows new weights. Return a `choice` that covers them, and its weights."""
        self.sort(projection)
        table, is_set = self._table, among(projection.rows, rows)
        projection.weights[is_set] = weights[np.searchsorted(rows, projection.rows[is_set])]
        sources, targets = np.unique(table.source[rows]), np.unique(table.target[rows])
        is_sent = among(table.source[projection.rows], sources) & among(
            table.target[projection.rows], targets
        )
        return self.choice(projection.number, sources, targets), projection.weights[is_sent]

    def choice(self, number: int, sources: Ints | None = None, targets: Ints | None = None) -> Any:
        """Name to the ranks the synapses of a projection between these nodes. `None` is all."""
        ends = (None if it is None else ranges(self._placement.numbers(it)) for it in (sources, targets))
        return [number], *ends, "w"

    def _model_keys(self, kind: Kind) -> Tree:
        """Return all that a projection says of its synapse model."""
        network, table, keys = self._network, self._table, kind.native_keys()
        if learns(kind.base):
            # NEST's synapses see a spike when it is delivered, which is in the next slice.
            keys["latency"] = network.ms(network.delay_extremes[0])
        if (transmitter := network.catalog[kind.model].defaults.get("volume_transmitter")) is None:
            return keys
        rows = table.between(None, transmitter.astype(np.int64))
        numbers, delays = np.unique(self._placement.numbers(table.source[rows])), np.unique(table.delay[rows])
        if not len(rows):
            raise NESTErrors.BadProperty(
                f"a {kind.model} needs a volume_transmitter with neurons connected to it"
            )
        if len(delays) > 1 or len(numbers) < len(rows) or numbers[0] < 0:
            refuse(
                "this input to a volume_transmitter",
                "connect neurons or parrots, once each and with one delay",
            )
        return keys | {"modulator": self._placement.end(numbers), "modulator_delay": network.ms(delays[0])}

    def _add(self, kind: Kind, rule: Rule | None = None) -> Projection:
        self.all.append(Projection(len(self.all), kind, rule, np.empty(0, np.int64), np.empty(0)))
        return self.all[-1]

    def _add_lists(self, rows: Ints, sources: Ints, weights: Floats, *, are_kept: bool) -> list[Tree]:
        """Return a list for each kind of synapses and each population of targets."""
        table, placement, entries = self._table, self._placement, []
        targets = placement.numbers(table.target[rows])
        owners = placement.population_numbers(targets)
        if np.count_nonzero(np.bincount(table.kind[rows])) > _MOST_KINDS:
            refuse(f"synapses with more than {_MOST_KINDS} sets of parameters", "round those to fewer values")
        pairs = owners * len(placement.populations) + placement.population_numbers(sources)
        _, places, counts = np.unique(pairs, return_inverse=True, return_counts=True)
        for at in groups(table.kind[rows], owners, np.where(counts[places] < _FEWEST_APART, -1, pairs)):
            kind = table.kinds[table.kind[rows[at[0]]]]
            receptor = placement.populations[owners[at[0]]].receptor(kind.receptor)
            (source, from_), (target, onto) = (self._whole_populations(it[at]) for it in (sources, targets))
            listed = FromArrays(from_, onto, weights[at], table.delay[rows[at]] * self._network.dt)
            ends = {"source": source, "target": target}
            if receptor == "input":
                if are_kept and self._network.step:
                    refuse("connecting a neuron to a parrot after Simulate", "connect them before")
                # A parrot repeats a spike whatever its weight is, so a weight learns at its other port.
                plain = (
                    kind if kind.base == "bernoulli_synapse" else Kind("static_synapse", "static_synapse", ())
                )
                entries.append(
                    self._add_list(plain, replace(listed, weight=np.ones(len(at))), ends, receptor)
                )
                if not learns(kind.base):
                    continue
            entries.append(self._add_list(kind, listed, ends, "mute" if receptor == "input" else receptor))
            if are_kept:
                self.adopt_rows(self.all[-1], rows[at], weights[at])
        return entries

    def _add_list(self, kind: Kind, listed: FromArrays, ends: Tree, receptor: str | int | None) -> Tree:
        self._add(kind)
        keys = {"rule": self.lists.add(listed), "stream": self._network.new_stream(), "receptor": receptor}
        return given(**ends, **keys, **self._model_keys(kind))

    def _whole_populations(self, numbers: Ints) -> tuple[list[str], Ints]:
        """Return the populations that have these neurons, and the position of each neuron in their union."""
        populations, owners = self._placement.populations, self._placement.population_numbers(numbers)
        is_used = np.bincount(owners, minlength=len(populations)) > 0
        left_out = np.cumsum([it.size for it in populations] * ~is_used)
        return [populations[it].name for it in np.flatnonzero(is_used)], numbers - left_out[owners]

    def _is_at_its_place(self, parts: list[Part]) -> bool:
        """Tell whether a layer is the one population for which `Rule.alone` has taken it."""
        place = parts[0].block.layers_before
        return self._populations(parts) == self._placement.populations[place : place + 1]

    def _populations(self, parts: list[Part]) -> list[Any]:
        blocks = {it.block for it in parts}
        return [it for it in self._placement.populations if it.block in blocks]

    def _numbers(self, parts: list[Part]) -> Ints:
        return np.sort(self._placement.numbers(np.concatenate([it.block.first + it.indices for it in parts])))

    def _end(self, parts: list[Part]) -> list[object]:
        """Many rules have the same collection at an end, and they keep its parts alive."""
        if id(parts) not in self._ends:
            self._ends[id(parts)] = self._placement.end(self._numbers(parts))
        return self._ends[id(parts)]
