"""The synapses of a projection: a rule for as long as that can be, and otherwise a list."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator
from copy import copy
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ranvier import _native
from ranvier._tree import Tree, to_json
from ranvier.model import Model, Synapses
from ranvier.pynn.cells import Input
from ranvier.pynn.distributions import Shared, native_value
from ranvier.pynn.ends import CellSet
from ranvier.pynn.protocols import Population
from ranvier.pynn.rules import Rule
from ranvier.pynn.table import Table

# A rule's weights and delays are checked on a draw for each synapse, within these limits.
_CHECKED_DRAWS = 100, 10_000
# So many targets are listed at a time, so that counting a projection's synapses takes little memory.
_TARGETS_AT_ONCE = 4096
# A rule with more synapses becomes a list only if the script itself gives them single values.
MOST_LISTED = 20_000_000


class NativeProjection(NamedTuple):
    """One projection of a model."""

    entry: Tree
    targets: CellSet
    way: Input
    """How they take its weights."""
    rows: NDArray[np.int64] | slice
    """Which rows of PyNN's table it has."""
    tau_minus: Shared | None
    """If it learns. PyNN gives this to synapses, and Ranvier, like NEST, to their targets."""


@dataclass(eq=False)
class Wiring:
    """All that a model needs to know of a projection. Reading it changes nothing but its caches.

    Attributes:
        sources: The cells at one end.
        targets: Those at the other.
        connector: PyNN's.
        synapse_type: PyNN's.
        receptor_type: PyNN's name for it.
        dt: The length of a step, in ms.
        seed: That of all runs.
        rule: How the ranks draw the synapses. It is `None` once they are a list.
        streams: That of the `pairs` and that of each value which the ranks draw, by their native names.
        shared: The parameters that are not columns of a list: with a rule, all of them.
        listed: The synapses one by one. With a rule this is only a copy, which is made on demand.
        native: The projections that stood for it in the last model, until it is changed.
        has_listed_draws: Whether its table was ever made of what a rule draws from the seed.
    """

    sources: CellSet
    targets: CellSet
    connector: Any
    synapse_type: Any
    receptor_type: str
    dt: float
    seed: int
    rule: Rule | None
    streams: dict[str, int]
    shared: dict[str, Shared] = field(default_factory=dict)
    listed: Table | None = None
    native: list[NativeProjection] | None = None
    has_listed_draws: bool = False
    _count: int | None = None

    @property
    def count(self) -> int:
        """The number of synapses."""
        if self.listed is not None or not self.rule:
            return len(self.table)
        if self.rule.is_count_exact:
            return int(self.rule.count)
        if self._count is None:
            self._count = sum(len(it.source) for it in self.drawn())
        return self._count

    @property
    def table(self) -> Table:
        """The synapses one by one, as they are at time 0 or were last set."""
        if self.listed is None:
            sources, targets, weights, delays = map(np.concatenate, zip(*self.drawn(), strict=True))
            numbers = {name: it for name, it in self.shared.items() if isinstance(it, float)}
            self.listed = Table(sources, targets, {"weight": weights, "delay": delays, **numbers})
            self.has_listed_draws |= hasattr(self.connector, "rng") or len(numbers) < len(self.shared)
        return self.listed

    def inputs(self) -> list[tuple[Input, CellSet]]:
        """Return each way in which targets take the weights, with those targets. Mostly there is one."""
        groups: dict[Input, list[Population]] = defaultdict(list)
        for population, _ in self.targets.parts():
            groups[population.celltype.native_input(self.receptor_type)].append(population)
        return [(way, self.targets.subset(populations)) for way, populations in groups.items()]

    def typical(self, value: Shared) -> NDArray[np.float64]:
        """Return a number, or draws by which to check a distribution."""
        count = int(np.clip(self.rule.count if self.rule else 1, *_CHECKED_DRAWS))
        return np.array([value]) if isinstance(value, float) else value.sample(count)

    def delay_extremes(self) -> list[float]:
        """Return about the shortest and the longest delay, unless there are no synapses."""
        delays = self.typical(self.shared["delay"]) if self.rule else self.table.columns["delay"]
        return [float(delays.min()), float(delays.max())] if delays.size else []

    def rule_entry(self, factor: float) -> Tree:
        """Spell the rule as a projection of a model, with each weight times `factor`."""
        assert self.rule
        weight = native_value(self.shared["weight"], factor)
        delay = native_value(self.shared["delay"], least=self.dt / 2)
        return {**self.rule.keys, "stream": dict(self.streams), "weight": weight, "delay": delay}

    def become_list(self) -> None:
        """Go by the table from now on, and not by a rule."""
        columns, self.rule, self.native = self.table.columns, None, None
        self.shared = {name: it for name, it in self.shared.items() if name not in columns}

    def copy(self, *, as_list: bool = False) -> Wiring:
        """Return one that no later change reaches."""
        other = replace(self, streams=dict(self.streams), shared=dict(self.shared), listed=copy(self.listed))
        if other.listed is not None:
            other.listed.columns = {name: it.copy() for name, it in other.listed.columns.items()}
        if as_list:
            other.become_list()
        return other

    def changes_since(self, other: Wiring) -> list[str]:
        """Return the parameters in which it differs from an earlier `copy`."""
        ours, theirs = (it._values(by_row=not (self.rule and other.rule)) for it in (self, other))
        return [name for name, it in ours.items() if not np.array_equal(it, theirs[name])]

    def delay_steps(self) -> tuple[int, int]:
        """Return the shortest and the longest delay that a model allows for. The rule may draw neither."""
        shortest, longest = zip(*_native.delay_steps(to_json(self._alone())), strict=True)
        return min(shortest), max(longest)

    def learning_lags(self, native: NativeProjection) -> Iterator[tuple[int, Population]]:
        """Yield each population of targets, with the steps after which its synapses learn from a spike."""
        for target, _ in native.targets.parts():
            if self.rule:
                yield self.delay_steps()[0] + target.celltype.input_lag_steps, target
            elif (delays := self.table.columns["delay"][self.rows_onto(native, target)]).size:
                yield round(delays.min() / self.dt) + target.celltype.input_lag_steps, target

    def rows_in_order(self, native: NativeProjection) -> NDArray[np.int64]:
        """Return the rows of one of a model's projections in the order in which a run lists its weights."""
        table, rows = self.table, np.arange(len(self.table))[native.rows]
        keys = table.columns["delay"], self.sources.ids[table.sources], self.targets.ids[table.targets]
        return rows[np.lexsort([it[rows] for it in keys])]

    def rows_onto(self, native: NativeProjection, target: Population) -> NDArray[np.int64]:
        """Return those rows of the table that one of a model's projections has onto one population."""
        rows = np.arange(len(self.table))[native.rows]
        indices = self.targets.ids[self.table.targets[rows]] - int(target.first_id)
        return np.extract((indices >= 0) & (indices < target.size), rows)

    def _values(self, *, by_row: bool) -> dict[str, Any]:
        names = self.synapse_type.drawable
        shared = {name: (it, self.streams.get(names.get(name, name))) for name, it in self.shared.items()}
        return {**shared, **self.table.columns} if by_row else shared

    def _alone(self) -> Tree:
        """Return a model of only the rule and its two ends. What it draws depends on nothing else."""
        populations = [it for it, _ in self.sources.union(self.targets).parts()]
        stand_ins = [{"name": it.name, "size": int(it.size), "model": "iaf_psc_delta"} for it in populations]
        streams = {name: it for name, it in self.streams.items() if name in ("pairs", "weight", "delay")}
        rule = self.rule_entry(self.inputs()[0][0].factor) | {"stream": streams}
        return {"dt": self.dt, "populations": stand_ins, "projections": [rule]}

    def drawn(self) -> Iterator[Synapses]:
        """Yield the synapses that a run will draw for the rule, with PyNN's indices and weights."""
        pre, post, factor = self.sources, self.targets, self.inputs()[0][0].factor
        model = Model.from_dict(self._alone())
        ids = pre.ids_in(model)
        for population, indices in post.parts():
            for first in range(indices[0], indices[-1] + 1, _TARGETS_AT_ONCE):
                some = model.populations[population.name][first : first + _TARGETS_AT_ONCE]
                found = model.synapses(some, seed=self.seed)
                source, target = pre.indices(ids[found.source]), post.indices(ids[found.target])
                yield Synapses(
                    source.astype(np.uint32), target.astype(np.uint32), found.weight / factor, found.delay
                )
