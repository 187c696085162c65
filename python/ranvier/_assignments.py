"""Variables that a script sets once a `Simulation` is under way.

They are no part of the model, which other runs may use too. So they wait beside its tree for the next run.
"""

from __future__ import annotations

from collections.abc import Iterable
from typing import NamedTuple

from ranvier._tree import Tree


class Assignment(NamedTuple):
    """A value for a variable of some neurons.

    Attributes:
        population: Its name.
        entry: As it stands in the `assignments` of a model file.
    """

    population: str
    entry: Tree

    def at(self, time: float) -> Assignment:
        """Return the same for a run that begins at this time, whose store must not pass it on to others."""
        entry = {**self.entry, "time": time, "this_run_only": True}
        return self._replace(
            entry=entry if time else {k: v for k, v in entry.items() if k != "this_run_only"}
        )


def with_assignments(tree: Tree, assignments: Iterable[Assignment]) -> Tree:
    """Return a model that also makes these. Those of a population that it does not have are left out."""
    entries = {it["name"]: it for it in tree["populations"]}
    for it in assignments:
        if entry := entries.get(it.population):
            entries[it.population] = {**entry, "assignments": [*entry.get("assignments", []), it.entry]}
    return {**tree, "populations": list(entries.values())}


def gained(tree: Tree, earlier: Tree) -> list[Assignment]:
    """Return the assignments that a model has beyond those of an `earlier` one with the same populations."""
    return [
        Assignment(entry["name"], it)
        for entry, old in zip(tree["populations"], earlier["populations"], strict=True)
        for it in entry.get("assignments", [])[len(old.get("assignments", [])) :]
    ]
