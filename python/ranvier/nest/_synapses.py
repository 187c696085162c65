"""The connections that a script has made: rules that the ranks draw, and a table of all others."""

from __future__ import annotations

import json
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from enum import Enum
from typing import Any, NamedTuple

import numpy as np

from ranvier import _native
from ranvier._fronts.spelling import member
from ranvier._tree import Tree, to_json
from ranvier.nest import _installed
from ranvier.nest._arrays import Flags, Floats, Ints, among, join, ranges
from ranvier.nest._catalog import learns, native_names
from ranvier.nest._geometry import Layer
from ranvier.nest._nodes import Block, Part

# The table takes about 150 bytes a synapse on its way to the ranks.
MOST_LISTED = 200_000_000
# The synapses of a rule are listed about so many at a time. If that is all of them, they are kept.
_LISTED_AT_ONCE = 4_000_000
# For up to so many sources it is quicker to list the synapses of each than to pick them from all.
_FEW_SOURCES = 16


class ByRow(Enum):
    """Stands for a parameter of which each connection has its own value, in the `values` of the table.

    Only a negative `Wmax` is `NEGATIVE`, since its sign tells on which side of 0 the weights lie.
    """

    POSITIVE = np.inf
    NEGATIVE = -np.inf

    def __float__(self) -> float:
        return self.value


class Kind(NamedTuple):
    """All properties of a connection but its ends, its weight and its delay.

    Attributes:
        model: The script's name of its synapse model.
        base: Ranvier's.
        params: Those of that model, by name. A distribution that the ranks draw is a text of JSON.
        receptor: NEST's number.
        label: The `synapse_label`.
    """

    model: str
    base: str
    params: tuple[tuple[str, float | str | ByRow], ...]
    receptor: int = 0
    label: int = -1

    @property
    def p_transmit(self) -> float:
        """The share of the spikes that it passes on."""
        return float(dict(self.params)["p_transmit"]) if self.base == "bernoulli_synapse" else 1.0

    @property
    def by_row(self) -> list[str]:
        """The names of its parameters that are `ByRow`."""
        return [name for name, it in self.params if isinstance(it, ByRow)]

    @property
    def bounds(self) -> Floats:
        """The least and the greatest weight that it learns. Only the ranks know an installed model's."""
        if self.base in _installed.models:
            return np.array([-np.inf, np.inf])
        params = {"Wmin": 0 if learns(self.base) else -np.inf, "Wmax": np.inf, **dict(self.params)}
        return np.sort(np.array([params["Wmin"], params["Wmax"]], np.float64))

    @property
    def clips_later(self) -> bool:
        """Whether it takes a weight beyond `Wmax`, until that is next potentiated."""
        return self.base not in _installed.models and "Wmax" in dict(self.params)

    def with_values(self, values: dict[str, Any]) -> Kind:
        """Return it with other properties, which have their names in a `syn_spec`."""
        params = tuple((name, values.get(name, it)) for name, it in self.params)
        receptor, label = values.get("receptor_type", self.receptor), values.get("synapse_label", self.label)
        return Kind(self.model, self.base, params, int(receptor), int(label))

    def native_keys(self) -> Tree:
        """Spell its synapse model for a projection. The parameters `by_row` are left to the list."""
        names = native_names(self.base)
        common = {names[name]: it for name, it in self.params if not isinstance(it, ByRow)}
        params = {name: json.loads(it) if isinstance(it, str) else it for name, it in common.items()}
        is_named = self.params or self.base in _installed.models
        return {"synapse_model": self.base, "params": params} if is_named else {}


class Table:
    """A row for each connection that is no part of a rule. That includes all from and to devices.

    Attributes:
        source: The id of a node.
        target: The same.
        weight: The one that was last set or read.
        delay: In steps.
        kind: A place in `kinds`.
        projection: The number of the model's projection that lists it, or -1.
        is_shuffled: Whether NEST would have made the connections of its `Connect` in another order.
        is_shown: Whether the script has read anything that tells it from the others of its source.
        values: By name, the parameters that are `ByRow` in its kind.
    """

    source: Ints
    target: Ints
    weight: Floats
    delay: Ints
    kind: Ints
    projection: Ints
    is_shuffled: Flags
    is_shown: Flags

    def __init__(self) -> None:
        self.size, self.kinds = 0, list[Kind]()
        self.values: dict[str, Floats] = {}
        self._kind_numbers: dict[Kind, int] = {}
        types: dict[str, type] = {"source": np.int64, "target": np.int64, "weight": np.float64}
        types |= dict.fromkeys(["delay", "kind", "projection"], np.int32)
        types |= dict.fromkeys(["is_shuffled", "is_shown"], np.bool_)
        self._room: dict[str, Any] = {name: np.empty(0, it) for name, it in types.items()}
        vars(self).update(self._room)
        # For each end, the rows in the order of its ids, and those ids.
        self._indexes: dict[str, tuple[Ints, Ints]] = {}

    def number_of(self, kind: Kind) -> int:
        """Return its place in `kinds`."""
        if kind not in self._kind_numbers:
            self._kind_numbers[kind] = len(self.kinds)
            self.kinds.append(kind)
        return self._kind_numbers[kind]

    def put(self, name: str, rows: Ints, values: Any) -> None:
        """Give some rows their own values of a parameter."""
        if len(old := self.values.get(name, np.empty(0))) < self.size:
            self.values[name] = np.concatenate([old, np.empty(max(self.size - len(old), len(old)))])
        self.values[name][rows] = values

    def change_kinds(self, change: Callable[[Kind], Kind]) -> None:
        """Replace each kind."""
        self.kinds = list(map(change, self.kinds))
        self._kind_numbers = {it: number for number, it in enumerate(self.kinds)}

    def between(self, sources: Ints | None, targets: Ints | None) -> Ints:
        """Return the ascending rows that join these nodes. `None` is all."""
        given = [(end, it) for end, it in (("source", sources), ("target", targets)) if it is not None]
        if not given:
            return np.arange(self.size)
        (end, wanted), *others = sorted(given, key=lambda it: len(it[1]))
        # Scripts ask for one node after the other, also while they connect. So the latest rows have no index.
        column, (order, ids) = getattr(self, end), self._indexes.get(end, (self.source[:0],) * 2)
        if self.size > 1.1 * len(order):
            order, ids = self._indexes[end] = (order := np.argsort(column, kind="stable")), column[order]
        latest = len(order) + np.flatnonzero(among(column[len(order) :], wanted))
        rows = np.append(np.sort(order[join(wanted, ids)[1]]), latest)
        for end, wanted in others:
            rows = rows[among(getattr(self, end)[rows], wanted)]
        return rows

    def append(
        self, source: Ints, target: Ints, weight: Any, delay: Any, kind: Any, *, is_shuffled: bool
    ) -> range:
        """Add rows, and return their numbers."""
        rows, self.size = range(self.size, self.size + len(source)), self.size + len(source)
        for name, values in zip(
            self._room, (source, target, weight, delay, kind, -1, is_shuffled, False), strict=True
        ):
            if len(old := self._room[name]) < self.size:
                self._room[name] = np.empty(max(self.size, 2 * rows.start), old.dtype)
                self._room[name][: rows.start] = old[: rows.start]
            self._room[name][rows.start : self.size] = values
            setattr(self, name, self._room[name][: self.size])
        return rows


class Drawn(NamedTuple):
    """Synapses of a rule, in any order. Delays are in steps."""

    source: Ints
    target: Ints
    delay: Ints
    weight: Floats

    def between(self, sources: Ints | None, targets: Ints | None) -> Drawn:
        """Return those that join these nodes. `None` is all."""
        found = self if sources is None else self.some(among(self.source, sources))
        return found if targets is None else found.some(among(found.target, targets))

    def some(self, chosen: Any) -> Drawn:
        """Return those that an index or a mask of NumPy selects."""
        return Drawn._make(it[chosen] for it in self)


@dataclass(eq=False)
class Rule:
    """A call of `Connect` whose synapses the ranks draw, so that they take no memory here.

    Attributes:
        sources: The nodes at one end.
        targets: Those at the other.
        keys: Those of its projection, without the ends and the synapse model.
        kind: What its synapses have in common.
        expected: The mean number of its synapses.
        known_count: Their number, if the rule fixes it or they have been counted.
        dt: The length of a step, in ms.
        seed: That of the run.
        shortest: The least delay that the ranks allow for, in steps.
        longest: The greatest that its synapses have, which is an estimate if they are very many.
        shown_sources: The sources that have a synapse which `is_shown`, in the sense of the table.
        twin: An earlier spatial rule that had the same seed, and whose draws it repeats.
        rows: Its synapses in the table, once the script has changed single ones.
        projection: Its number in the model, once it is simulated.
        pairs: The `pair_keys` of those rows.
        first_weights: The weights that they had in the rule.
    """

    sources: list[Part]
    targets: list[Part]
    keys: Tree
    kind: Kind
    expected: float
    known_count: int | None
    is_spatial: bool
    dt: float
    seed: int
    shortest: int = 1
    longest: int = 1
    shown_sources: set[int] = field(default_factory=set)
    twin: Rule | None = None
    rows: range | None = None
    projection: int | None = None
    pairs: Ints = field(default_factory=lambda: np.empty(0, np.int64))
    first_weights: Floats = field(default_factory=lambda: np.empty(0))
    _all: Drawn | None = None

    @property
    def count(self) -> int:
        """The number of its synapses."""
        if self.known_count is None:
            self.known_count = sum(len(it.source) for it in self.pieces(None, None))
        return self.known_count

    @property
    def is_random(self) -> bool:
        """Whether another seed may give it other synapses."""
        is_full = self.keys["rule"] == "all_to_all" and "p" not in self.keys
        return not (is_full and all(isinstance(self.keys[it], float) for it in ("weight", "delay")))

    @property
    def places(self) -> list[int]:
        """Where the two layers of a spatial rule have to be among the populations, which keys its draws."""
        return (
            self.twin.places
            if self.twin
            else [it[0].block.layers_before for it in (self.sources, self.targets)]
        )

    def alone(self, *, is_for_check: bool = False) -> Tree:
        """Return a model of only this rule. Its synapses depend on nothing else in the network.

        A check needs the very positions only if there is a degree to reach, and they may be many numbers.
        """
        spelt = Layer.outline if is_for_check and self.known_count is None else Layer.native
        populations = [
            {"name": str(it.first), "size": it.size, "model": "iaf_psc_delta"}
            | ({"positions": spelt(it.layer)} if self.is_spatial and it.layer else {})
            for it in self._blocks()
        ]
        ends = {
            key: [member(str(it.first), it.size, np.sort(it.places(indices))) for it, indices, _ in parts]
            for key, parts in (("source", self.sources), ("target", self.targets))
        }
        weight = self.keys["weight"]
        is_beyond = isinstance(weight, float) and abs(weight) > np.abs(self.kind.bounds).max()
        if is_beyond or self.kind.base in _installed.models:
            # The real rule may need other targets than these, or other bounds. It has the same synapses.
            projection = ends | self.keys | {"synapse_model": "any"}
            rules = {"synapse_models": {"any": {"equations": "w : 1"}}}
            return {"dt": self.dt, "populations": populations, "projections": [projection], **rules}
        projection = ends | self.keys | self.kind.native_keys()
        return {"dt": self.dt, "populations": populations, "projections": [projection]}

    def check_weights(self) -> None:
        """Raise a `ModelError` if the ranks would distort them, as they can a formula or a long tail."""
        weight = self.keys["weight"]
        if isinstance(weight, str) or (isinstance(weight, dict) and weight.keys() & {"formula", "lognormal"}):
            _native.synapses(to_json(self.alone()), self.seed, [], None, None)

    def may_join(self, sources: Ints | None, targets: Ints | None) -> bool:
        """Tell whether its ends have any of these nodes. `None` is all."""
        return all(
            wanted is None or any(among(it.indices + it.block.first, wanted).any() for it in parts)
            for parts, wanted in ((self.sources, sources), (self.targets, targets))
        )

    def drawn(self, sources: Ints | None = None, targets: Ints | None = None) -> Drawn:
        """Return its synapses between these nodes as they begin, in their `listing_order`."""
        if self.expected > _LISTED_AT_ONCE:
            return _in_order([it.between(sources, targets) for it in self.pieces(sources, targets)])
        self._all = self._all or _in_order(list(self.pieces(None, None)))
        # Scripts ask for one source after the other, so the sorted synapses are searched and not scanned.
        found = self._all if sources is None else self._all.some(join(sources, self._all.source)[1])
        return found.between(None, targets)

    def delay_extremes(self) -> Ints:
        """Return some of its delays, among which are the shortest and the longest."""
        pieces = (it.delay for it in self.pieces(None, None))
        return np.array([end for it in pieces if len(it) for end in (it.min(), it.max())])

    def move_to(self, table: Table) -> range:
        """Make its synapses rows of the table, unless they are."""
        if self.rows is None:
            source, target, delay, weight = self.drawn()
            self.rows, self._all = (
                table.append(source, target, weight, delay, table.number_of(self.kind), is_shuffled=True),
                None,
            )
            table.is_shown[self.rows.start :] = self.are_shown(source)
            self.pairs, self.first_weights = pair_keys(source, target), weight
        return self.rows

    def are_shown(self, sources: Ints) -> Flags:
        """Tell for each of these whether it is one of the `shown_sources`."""
        distinct, places = np.unique(sources, return_inverse=True)
        return np.array([it in self.shown_sources for it in distinct.tolist()], bool)[places]

    def set_weight(self, weight: float) -> None:
        """Give all its synapses one weight."""
        self.keys, self._all = self.keys | {"weight": weight}, None

    def _blocks(self) -> list[Block]:
        """Return those of its ends. In space, blocks of one node keep the places of all earlier layers."""
        blocks = sorted({it.block for it in self.sources + self.targets}, key=lambda it: it.first)
        if not self.is_spatial:
            return blocks
        own = dict(zip(self.places, (self.sources[0].block, self.targets[0].block), strict=True))
        filler = replace(blocks[0], size=1, layer=None)
        return [own.get(it) or replace(filler, first=-it) for it in range(max(own) + 1)]

    def pieces(self, sources: Ints | None, targets: Ints | None) -> Iterator[Drawn]:
        """Yield at least the synapses between these nodes, in no order."""
        model = to_json(self.alone())
        ids = np.concatenate([it.first + it.indices(np.arange(it.size)) for it in self._blocks()])
        own = np.concatenate([it.block.first + it.indices for it in self.targets])
        numbers = np.flatnonzero(among(ids, own if targets is None else own[among(own, targets)]))
        are_few = sources is not None and len(sources) <= _FEW_SOURCES
        each_source = np.flatnonzero(np.isin(ids, sources)).tolist() if are_few else [None]  # type: ignore[arg-type]
        pieces = 1 if are_few else 1 + int(self.expected * len(numbers) / len(own) / _LISTED_AT_ONCE)
        for some in np.array_split(numbers, min(pieces, len(numbers))):
            for one in each_source:
                source, target, weight, delay = _native.synapses(model, self.seed, ranges(some), one, None)
                yield Drawn(ids[source], ids[target], np.rint(delay / self.dt).astype(np.int64), weight)


def pair_keys(source: Ints, target: Ints) -> Ints:
    """Return a number for each pair of nodes, which rises with the source and then with the target."""
    return source.astype(np.int64) << 31 | target


def ends_of(pairs: Ints) -> tuple[Ints, Ints]:
    """Return the source and the target of each of such pairs."""
    return pairs >> 31, pairs & (2**31 - 1)


def listing_order(pairs: Ints, delays: Ints, first_weights: Floats) -> Ints:
    """Sort synapses by their pairs, and those of one pair as the ranks list them."""
    return np.lexsort([*(it for it in (np.abs(first_weights), delays) if (it != it[:1]).any()), pairs])


def _in_order(pieces: list[Drawn]) -> Drawn:
    source, target, delay, weight = map(np.concatenate, zip(*pieces, strict=True))
    order = listing_order(pair_keys(source, target), delay, weight)
    return Drawn(source[order], target[order], delay[order], weight[order])
