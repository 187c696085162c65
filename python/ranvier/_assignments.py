"""Variables that a script sets while its model has a `Simulation`.

They are no part of the model, which other runs may use too. So they wait beside its tree: for the next step,
for a fork from the point at which they were set, or for a run from time 0.
"""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np

from ranvier._indices import Indices, ascending_tree, from_tree, sorting_order
from ranvier._tree import Tree, as_tree
from ranvier.stimulus import share_of


@dataclass(eq=False)
class Point:
    """A time of one run.

    Attributes:
        time: In ms.
        place: The store, for as long as it has that run.
        identities: Those that the run is known to have had at that time. Its backups have them too.
    """

    time: float
    place: str | None = None
    identities: set[str] = field(default_factory=set)

    def is_same(self, other: Point, dt: float) -> bool:
        """Return whether both mean one step of one run."""
        is_of_run = (self.place and self.place == other.place) or self.identities & other.identities
        return self is other or (bool(is_of_run) and abs(self.time - other.time) < dt / 2)


class Assignment(NamedTuple):
    """A `value` for a `variable` of some `neurons` of a `population`, or with `None` of all.

    An array is in the order of those neurons. It `is_initial` if it came before all other input to a run from
    time 0, and is then an initial value of that run alone. `set_at` is where the model's simulation stood,
    unless that had ended.
    """

    population: str
    variable: str
    value: Any
    neurons: Indices | None
    is_initial: bool = False
    set_at: Point | None = None

    def entry(self, time: float) -> Tree:
        """Spell it for a run that begins at this time, whose store must not pass it on to other runs."""
        entry: Tree = {"time": time, "variable": self.variable, "value": self.value}
        if self.neurons is not None:
            entry["neurons"], order = ascending_tree(self.neurons), sorting_order(self.neurons)
            if order is not None and np.ndim(self.value) and len(self.value) == len(order):
                entry["value"] = share_of(self.value, order, len(order))
        spelt: Tree = as_tree({**entry, "this_run_only": True} if time else entry)
        return spelt


def with_assignments(tree: Tree, assignments: Iterable[Assignment], time: float = 0.0) -> Tree:
    """Return a model that also makes these. Those of a population that it does not have are left out."""
    entries = {it["name"]: it for it in tree["populations"]}
    for it in assignments:
        if entry := entries.get(it.population):
            entries[it.population] = {**entry, "assignments": [*entry.get("assignments", []), it.entry(time)]}
    return {**tree, "populations": list(entries.values())}


def acting_at(points: list[Point | None], assignments: list[Assignment], dt: float) -> list[Assignment]:
    """Leave out those that belong to another run, or to another time."""
    return [
        it for it in assignments if not it.set_at or any(at and at.is_same(it.set_at, dt) for at in points)
    ]


def left_behind(assignments: list[Assignment]) -> dict[str, list[Assignment]]:
    """Return them by the stores of the runs in which they were set."""
    by_store: dict[str, list[Assignment]] = {}
    for it in assignments:
        if it.set_at and it.set_at.place:
            by_store.setdefault(it.set_at.place, []).append(it)
    return by_store


def left_at(point: Point | None, left: dict[str, list[Assignment]], dt: float) -> list[Assignment]:
    """Return those with which a run has ended at this point. Its store may have got another one since."""
    of_run = point and Point(point.time, None, point.identities)
    return acting_at([of_run], [it for each in left.values() for it in each], dt) if point else []


def joined(earlier: list[Assignment], later: list[Assignment]) -> list[Assignment]:
    """Return those of two models in order. One may be a copy of the other, and share some with it."""
    shared = set(map(id, earlier))
    return earlier + [it for it in later if id(it) not in shared]


def gained(tree: Tree, earlier: Tree) -> list[Assignment]:
    """Return the assignments that a model has beyond those of an `earlier` one with the same populations."""
    return [
        Assignment(entry["name"], it["variable"], it["value"], from_tree(it.get("neurons")))
        for entry, old in zip(tree["populations"], earlier["populations"], strict=True)
        for it in entry.get("assignments", [])[len(old.get("assignments", [])) :]
    ]
