"""Turning the variables that a script has set into the initial values of a run from time 0."""

from __future__ import annotations

from typing import TypeVar

import numpy as np

from ranvier import _native
from ranvier._assignments import Assignment
from ranvier._contents import Contents
from ranvier._indices import as_index
from ranvier._setting import part_of, set_values
from ranvier._tree import Tree, given, to_json
from ranvier._values import get_values, is_left_to_the_run, names_of
from ranvier._worked_out import NOTES
from ranvier.errors import ModelError

_Model = TypeVar("_Model", bound=Contents)


def make_initial(model: Contents) -> None:
    """Take a model without a feed back to time 0, with the variables that wait as its initial values."""
    waiting, model._waiting, model._is_under_way = model._waiting, [], False
    for it in waiting:
        if part := part_of(model, it):
            try:
                set_values(model, part, {it.variable: it.value})
            except ModelError:
                _replace_statement_in_part(model, it)


def _replace_statement_in_part(model: Contents, own: Assignment) -> None:
    """Give some neurons an initial value that the `initial` statements work out for the others.

    If no other variable follows from it, it is an assignment at time 0.
    """
    entry, spelt = model._entries[own.population], own.entry(0.0)
    initial, assignments = entry.get("initial", {}), entry.get("assignments", [])
    exceptions = [
        *initial.get(own.variable, {}).get("except", []),
        given(neurons=spelt.get("neurons", {}), value=spelt["value"]),
    ]
    stated = entry | {"initial": initial | {own.variable: {"except": exceptions}}}
    assigned = entry | {"assignments": [*assignments, spelt]}

    def others(entry: Tree) -> list[bytes]:
        alone, names = (
            to_json(model._alone([entry])),
            names_of(model, own.population).initial - {own.variable},
        )
        return [_native.values_at_start(alone, (1, 0), 0, it).tobytes() for it in sorted(names)]

    is_overruled = any(it["variable"] == own.variable and not it["time"] for it in assignments)
    entry |= assigned if is_overruled or others(stated) == others(assigned) else stated


def with_initial_values_of_run(model: _Model, seeds: tuple[int, int]) -> _Model:
    """Return a model that has those among the waiting variables, marked as no part of it."""
    if not (own := initial_values_of_run(model, seeds)):
        return model
    other = model._copy()
    other._waiting = own
    make_initial(other)
    for name in {it.population for it in own}:
        entry, old = other._entries[name], model._entries[name]
        variables = {it.variable for it in own if it.population == name}
        values = {variable: it for variable, it in entry.pop("initial", {}).items() if variable in variables}
        entry |= given(initial=old.get("initial"), initial_of_run=values)
        # What these values were worked out from is nothing to the model.
        entry.pop(NOTES, None)
        entry |= given(**{NOTES: old.get(NOTES)})
    return other


def initial_values_of_run(model: Contents, seeds: tuple[int, int]) -> list[Assignment]:
    """Return those among the waiting variables, with what it takes to make each a population's own."""
    own = [it for it in model._waiting if it.is_initial and it.population in model._entries]
    by_population: dict[str, list[Assignment]] = {}
    for it in own:
        by_population.setdefault(it.population, []).append(it)
    return [it for each in by_population.values() for it in _from_statements(model, each, seeds)] + own


def _from_statements(model: Contents, own: list[Assignment], seeds: tuple[int, int]) -> list[Assignment]:
    """Return the outcome of a population's `initial` statements, if its `own` values replace one in part.

    A model can only replace a statement for all neurons. So each group of neurons with the same given
    variables is worked out by itself, and the run gets the numbers.
    """
    whole = model._populations[name := own[0].population]
    is_given = {it: np.zeros(whole.size, bool) for it in {it.variable for it in own}}
    for it in own:
        is_given[it.variable][as_index((part_of(model, it) or whole)._places)] = True
    of_all = {it.variable for it in own if it.neurons is None}
    partial = [it for it in is_given.keys() - of_all if is_left_to_the_run(model, name, it)]
    if not partial:
        return []
    plain = model._copy()
    plain._entries[name].pop("assignments", None)
    stated = [it for it in sorted(names_of(model, name).initial) if is_left_to_the_run(model, name, it)]
    values = {it: np.array(get_values(plain, whole, it, seeds)) for it in stated}
    groups, group_of = np.unique([is_given[it] for it in partial], axis=1, return_inverse=True)
    for group, flags in enumerate(groups.T):
        lacking, other = {it for it, flag in zip(partial, flags, strict=True) if not flag}, plain._copy()
        filled = [Assignment(name, it, values[it], None) for it in partial] + own
        other._waiting = [it for it in filled if it.variable not in lacking]
        make_initial(other)
        for variable, numbers in values.items():
            np.copyto(numbers, get_values(other, whole, variable, seeds), where=group_of.ravel() == group)
    return [Assignment(name, variable, it, None, is_initial=True) for variable, it in values.items()]
