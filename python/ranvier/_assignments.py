"""Variables that a script sets between two runs of a `Simulation`.

They are no part of the model, which other runs may use too. So they wait beside its tree for the next run.
"""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass, replace
from typing import Any

from ranvier._tree import Tree, given


@dataclass(frozen=True)
class Assignment:
    """A value for a variable of some neurons.

    Attributes:
        population: Its name.
        entry: As it stands in the `assignments` of a model file.
        is_latest: Whether a run from time 0 begins with it, since no initial value was given after it.
    """

    population: str
    entry: Tree
    is_latest: bool = True

    @property
    def variable(self) -> str:
        """Its name."""
        return str(self.entry["variable"])

    def at(self, time: float) -> Assignment:
        """Return the same for another time, in ms."""
        return replace(self, entry={**self.entry, "time": time})

    def of_one_run(self) -> Assignment:
        """Return it as a run carries it out, whose store must not pass it on to other runs."""
        return replace(self, entry={**self.entry, "this_run_only": True}) if self.entry["time"] else self

    def initial_value_in(self, tree: Tree) -> Any:
        """Return what a model gives its variable at time 0, if anything."""
        initial = {it["name"]: it.get("initial", {}) for it in tree["populations"]}
        return initial.get(self.population, {}).get(self.variable)


def with_assignments(tree: Tree, assignments: Iterable[Assignment]) -> Tree:
    """Return a model that also makes these. Those of a population that it does not have are left out."""
    entries = {it["name"]: it for it in tree["populations"]}
    own = {name: it.get("assignments", []) for name, it in entries.items()}
    for it in assignments:
        if (entry := entries.get(it.population)) and it.entry not in own[it.population]:
            entries[it.population] = {**entry, "assignments": [*entry.get("assignments", []), it.entry]}
    return {**tree, "populations": list(entries.values())}


def split_off(tree: Tree, earlier: Tree) -> tuple[Tree, tuple[Assignment, ...]]:
    """Return a model without the assignments that it has gained since it was `earlier`, and those."""
    entries, added = [], []
    for entry, old in zip(tree["populations"], earlier["populations"], strict=True):
        new = entry.get("assignments", [])[len(old.get("assignments", [])) :]
        added += [Assignment(entry["name"], it) for it in new]
        entries.append(given(**{**entry, "assignments": old.get("assignments")}))
    return {**tree, "populations": entries}, tuple(added)


def without_initial_values(tree: Tree, assignments: Iterable[Assignment]) -> Tree:
    """Return a model that gives the variables of these assignments no value at time 0."""
    entries = {it["name"]: it for it in tree["populations"]}
    for it in assignments:
        if initial := entries.get(it.population, {}).get("initial"):
            kept = given(**{**initial, it.variable: None})
            entries[it.population] = {**entries[it.population], "initial": kept}
    return {**tree, "populations": list(entries.values())}
