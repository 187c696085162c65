"""Synapses as the projections of a model, and the way between their weights there and in the table."""

from __future__ import annotations

from dataclasses import dataclass, replace
from itertools import chain
from typing import Any

import numpy as np

from ranvier._fronts import beyond_wmax
from ranvier._lists import Lists
from ranvier._tree import Tree, given
from ranvier.nest import _coupling, _dopamine, _short_term
from ranvier.nest._arrays import Floats, Ints, among, groups, ranges
from ranvier.nest._catalog import learns, native_names
from ranvier.nest._errors import refuse
from ranvier.nest._network import Network
from ranvier.nest._nodes import Part
from ranvier.nest._pairings import check_transmitter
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
        since: The step at which the script has added it.
        rule: The one that it stands for, if any.
        rows: Its synapses in the table, if they are there.
        weights: Those that the ranks were last known to have for these rows.
        relays: If neurons of their own fire the trains of these rows, the one for each. A row then comes
            once for each of its generator's `spike_weights`, which are the `factors`.
        is_sorted: Whether the rows are in the order in which the ranks list them.
        heaviest: The greatest weight for which the ranks have made room, once it has rows.
        limit: The size up to which it takes weights beyond `Wmax`, if it does.
        listed: If its kind has parameters `ByRow`, its list as the ranks have it, and the rows of that.
        bounds: Those of its weights, if it has short-term plasticity in the form of equations.
    """

    number: int
    kind: Kind
    since: int
    rule: Rule | None
    rows: Ints
    weights: Floats
    relays: Ints | None = None
    factors: Floats | None = None
    is_sorted: bool = False
    heaviest: float = 1.0
    limit: float = 0.0
    listed: tuple[FromArrays, Ints] | None = None
    bounds: tuple[float, float] | None = None

    def is_beyond(self, size: float) -> bool:
        """Tell whether it needs more room for a weight of this size, which its synapses would clip later."""
        bounds = np.abs(self.kind.bounds)
        return self.kind.clips_later and size > max(self.limit, *bounds[np.isfinite(bounds)])

    def make_room(self, size: float) -> float | None:
        """Raise its `limit` if a weight of this size `is_beyond` that, and return the new one."""
        if not self.is_beyond(size):
            return None
        self.limit = 2 * float(size)
        return self.limit


class Projections:
    """The projections so far. New ones come last."""

    def __init__(self, network: Network, placement: Placement) -> None:
        self._network, self._table, self._placement = network, network.table, placement
        self.all: list[Projection] = []
        self.lists = Lists()
        # The entry of a source that never fires, if a volume transmitter has no other.
        self.silent: Tree | None = None
        self._ends: dict[object, list[object]] = {}

    def add_rule(self, rule: Rule) -> Tree | None:
        """Return the entry of a rule, unless its populations make it necessary to list it."""
        ends = [self._end(it) for it in (rule.sources, rule.targets)]
        receptors = {it.receptor(rule.kind.receptor) for it in self._populations(rule.targets)}
        is_moved = rule.is_spatial and not all(
            map(self._is_at_its_place, (rule.sources, rule.targets), rule.places)
        )
        # The ranks refuse to learn later than the least delay that the rule could give.
        is_too_early = learns(rule.kind.base) and rule.shortest < self._network.delay_extremes[0]
        if (
            is_moved
            or is_too_early
            or len(receptors) > 1
            or not all(map(self._are_in_order, (rule.sources, rule.targets)))
        ):
            return None
        rule.projection = self._add(rule.kind, rule).number
        keys = {"source": ends[0], "target": ends[1], **rule.keys, **self._model_keys(rule.kind)}
        keys["stream"] = self._network.wired_by(keys["stream"], rule.seed, rule.kind)
        if rule.kind.base == _coupling.DELAYED:
            keys["value_delay"] = self._network.ms(_coupling.native_delay(rule.kind.base, rule.shortest))
        if isinstance(keys["weight"], float) and (limit := self.all[-1].make_room(abs(keys["weight"]))):
            keys = beyond_wmax.with_limit(keys, limit)
        return given(**keys, receptor=receptors.pop())

    def add_rows(self, rows: Ints) -> list[Tree]:
        """Return the lists for these rows of the table."""
        return self._add_lists(rows, self._placement.numbers(self._table.source[rows]))

    def add_relays(self, rows: Ints, sources: Ints, factors: Floats) -> list[Tree]:
        """Return the lists by which the neurons `sources` take the place of the generators of these rows."""
        return self._add_lists(rows, sources, factors)

    def adopt_rows(self, projection: Projection, rows: Ints, first_weights: Floats) -> None:
        """Note that these rows of the table are its synapses."""
        projection.rows, projection.weights = rows, first_weights
        projection.heaviest = float(first_weights.max(initial=0)) or 1.0
        self._table.projection[rows] = projection.number

    def sort(self, projection: Projection) -> None:
        """Put its rows into the ranks' order, before its weights are first read or set."""
        if not projection.is_sorted:
            pairs = pair_keys(*self._ends_of(projection)[::-1])
            order = listing_order(pairs, self._table.delay[projection.rows], projection.weights)
            projection.rows, projection.weights = projection.rows[order], projection.weights[order]
            if projection.relays is not None and projection.factors is not None:
                projection.relays, projection.factors = projection.relays[order], projection.factors[order]
            projection.is_sorted = True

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

    def with_new_values(self, projection: Projection, kind: Kind) -> Tree:
        """Return the keys for the parameters `ByRow` of its present `kind`, if the script has changed any."""
        if not projection.listed:
            return {}
        (listed, rows), values = projection.listed, self._values(kind, projection.listed[1])
        if all(np.array_equal(it, (listed.values or {}).get(name, ())) for name, it in values.items()):
            return {}
        projection.listed = replace(listed, values=values), rows
        return {"rule": self.lists.add(projection.listed[0]), "params": dict.fromkeys(values)}

    def as_equations(self, projection: Projection) -> Tree:
        """Return the keys with which it follows the equations of short-term plasticity, and note that."""
        network, rule = self._network, projection.rule
        listed = self._table.weight[projection.rows] * (
            1 if projection.factors is None else projection.factors
        )
        drawn = (it.weight for it in rule.pieces(None, None)) if rule else ()
        # The ranks may still have other weights than the table.
        weights = chain([listed, projection.weights], drawn)
        extremes = [(it.min(initial=0), it.max(initial=0)) for it in weights]
        ends = [*(projection.bounds or ()), *(2 * np.ravel(extremes))]
        projection.bounds = (float(min(ends)), float(max(ends))) if any(ends) else (0.0, 1.0)
        return _short_term.keys_for(projection.kind, network.ms(network.delay_extremes[0]), projection.bounds)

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
        is_set, (source, target) = among(projection.rows, rows), self._ends_of(projection)
        factors = 1 if projection.factors is None else projection.factors[is_set]
        projection.weights[is_set] = weights[np.searchsorted(rows, projection.rows[is_set])] * factors
        sources, targets = np.unique(source[is_set]), np.unique(target[is_set])
        is_sent = among(source, sources) & among(target, targets)
        return ([projection.number], ranges(sources), ranges(targets), "w"), projection.weights[is_sent]

    def choice(
        self, number: int, sources: Ints | None = None, targets: Ints | None = None, variable: str = "w"
    ) -> Any:
        """Name to the ranks the synapses of a projection between these nodes. `None` is all."""
        ends = (None if it is None else ranges(self._placement.numbers(it)) for it in (sources, targets))
        return [number], *ends, variable

    def _ends_of(self, projection: Projection) -> tuple[Ints, Ints]:
        """Return the neurons of the model that each of its rows joins."""
        source, target = (
            self._placement.numbers(it[projection.rows]) for it in (self._table.source, self._table.target)
        )
        return source if projection.relays is None else projection.relays, target

    def _values(self, kind: Kind, rows: Ints) -> dict[str, Floats]:
        """Return the further columns of a list of these rows."""
        return {native_names(kind.base)[it]: self._table.values[it][rows] for it in kind.by_row}

    def _model_keys(self, kind: Kind) -> Tree:
        """Return all that a projection says of its synapse model."""
        network, table, keys = self._network, self._table, kind.native_keys()
        if kind.base in _coupling.SYNAPSES:
            return _coupling.model_keys(kind.base, uses_wfr=network.uses_wfr)
        if learns(kind.base):
            # NEST's synapses see a spike when it is delivered, which is in the next slice.
            keys["latency"] = network.ms(network.delay_extremes[0])
        if (transmitter := network.catalog[kind.model].defaults.get("volume_transmitter")) is None:
            return keys
        keys = _dopamine.with_rule(network, kind, keys)
        rows = table.between(None, transmitter.astype(np.int64))
        rows = rows[np.array([it.p_transmit > 0 for it in table.kinds], bool)[table.kind[rows]]]
        if not len(rows):
            self.silent = self.silent or self._placement.add_relays(1)
            return keys | {"modulator": self.silent["name"], "modulator_delay": keys["latency"]}
        check_transmitter(network, table.source[rows], table.delay[rows], table.kind[rows])
        numbers = np.sort(self._placement.numbers(table.source[rows]))
        return keys | {
            "modulator": self._placement.end(numbers),
            "modulator_delay": network.ms(table.delay[rows[0]]),
        }

    def _add(self, kind: Kind, rule: Rule | None = None) -> Projection:
        self.all.append(
            Projection(len(self.all), kind, self._network.step, rule, np.empty(0, np.int64), np.empty(0))
        )
        return self.all[-1]

    def _add_lists(self, rows: Ints, sources: Ints, factors: Floats | None = None) -> list[Tree]:
        """Return a list for each kind of synapses and each population of targets.

        Late ones begin with the weight 0. Any other would change the unit of their targets' sums in the past.
        """
        table, placement, entries = self._table, self._placement, []
        weights = np.zeros(len(rows)) if self._network.has_run else table.weight[rows]
        weights = weights if factors is None else weights * factors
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
            delays = _coupling.native_delay(kind.base, table.delay[rows[at]])
            listed = FromArrays(from_, onto, weights[at], delays * self._network.dt)
            ends = {"source": source, "target": target}
            is_repeated = (
                receptor == "input" and placement.populations[owners[at[0]]].model == "parrot_neuron"
            )
            if is_repeated:
                # A parrot repeats a spike whatever its weight is, so a weight learns at its other port.
                plain = (
                    kind if kind.base == "bernoulli_synapse" else Kind("static_synapse", "static_synapse", ())
                )
                entries.append(
                    self._add_list(plain, replace(listed, weight=np.ones(len(at))), ends, receptor)
                )
                self.all[-1].rows = rows[at] if plain is kind else rows[:0]
                if not learns(kind.base):
                    continue
            listed = replace(listed, values=(values := self._values(kind, rows[at])))
            entries.append(self._add_list(kind, listed, ends, "mute" if is_repeated else receptor))
            self.adopt_rows(self.all[-1], rows[at], weights[at])
            if values:
                self.all[-1].listed = listed, rows[at]
                self.all[-1].limit = float(np.abs(values.get("Wmax", 0.0)).max())
                entries[-1] |= self.as_equations(self.all[-1]) if _short_term.applies_to(kind) else {}
            if limit := self.all[-1].make_room(np.abs(weights[at]).max()):
                entries[-1] = beyond_wmax.with_limit(entries[-1], limit)
            if factors is not None:
                self.all[-1].relays, self.all[-1].factors = sources[at], factors[at]
        return entries

    def _add_list(self, kind: Kind, listed: FromArrays, ends: Tree, receptor: str | int | None) -> Tree:
        self._add(kind)
        keys = {
            "rule": self.lists.add(listed),
            "stream": self._network.stream_of_list(kind),
            "receptor": receptor,
        }
        return given(**ends, **keys, **self._model_keys(kind))

    def _whole_populations(self, numbers: Ints) -> tuple[list[str], Ints]:
        """Return the populations that have these neurons, and the position of each neuron in their union."""
        populations, owners = self._placement.populations, self._placement.population_numbers(numbers)
        is_used = np.bincount(owners, minlength=len(populations)) > 0
        left_out = np.cumsum([it.size for it in populations] * ~is_used)
        return [populations[it].name for it in np.flatnonzero(is_used)], numbers - left_out[owners]

    def _is_at_its_place(self, parts: list[Part], place: int) -> bool:
        """Tell whether a layer is the one population for which `Rule.alone` has taken it."""
        return self._populations(parts) == self._placement.populations[place : place + 1]

    def _are_in_order(self, parts: list[Part]) -> bool:
        """Tell whether the model has these nodes in the order in which `Rule.alone` has them."""
        ids = [block.first + block.indices(np.sort(block.places(indices))) for block, indices, _ in parts]
        return bool((np.diff(self._placement.numbers(np.concatenate(ids))) > 0).all())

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
