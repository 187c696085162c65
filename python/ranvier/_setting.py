"""Changing the parameters, variables and recording of neurons, in a model and in its running simulation."""

from __future__ import annotations

import contextlib
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ranvier import _native, _units
from ranvier._assignments import Assignment
from ranvier._by_neuron import ByNeuron, distributions_in, draw_after, is_distribution
from ranvier._contents import Contents
from ranvier._feed import complete
from ranvier._indices import Places, as_array
from ranvier._recording import Recording, SignalTerms, by_variable, has_region, with_recording
from ranvier._stand_ins import MOST_RECEPTORS, SOURCES, of_few
from ranvier._time_grid import on_grid
from ranvier._tree import Tree, as_tree, checked, given, to_json
from ranvier._values import by_neuron, held_numbers, is_left_to_the_run, names_of
from ranvier._worked_out import forget, note_joined, note_limits, note_values
from ranvier.errors import ModelError, UnknownNameError
from ranvier.population import Neurons, Population, select
from ranvier.stimulus import as_signal, share_of
from ranvier.values import reusable

# The count of the draws that were given to a model, and not just to one of its runs.
_OF_MODEL = " of the model"


def set_values(model: Contents, neurons: Neurons, values: Mapping[str, object]) -> None:
    """Give neurons new values. If any is refused, none is given."""
    members, values = model._members(neurons), reusable(dict(values))
    size, before, changes = sum(it.size for it in members), 0, []
    for part in members:
        own = slice(before, before := before + part.size)
        # A list for one population may be a list by receptor, so only a union's arrays are cut.
        share = {name: share_of(it, own, size) if part.size < size else it for name, it in values.items()}
        changes.append(_Change(model, part, share))

    feed, variables = model._live_feed(), [it for change in changes for it in change.variables]
    waiting, of_run = model._waiting + variables, [it for it in variables if not it.is_initial]

    def note() -> None:
        for change in changes:
            change.make()
        model._waiting = waiting
        note_limits(model._entries, neurons, members)

    if (
        feed
        and feed.backlog.is_current
        and len(of_run) == len(variables)
        and all(it.is_edit() for it in changes)
    ):
        # The simulation checks an edit at a cost in proportion to it, which a check here could not match.
        of_parameters = [edit_of(model, it.part, it.given) for it in changes if it.given and it.part.size]
        of_variables = [
            edit_of(model, change.part, {it.variable: it.value for it in change.variables})
            for change in changes
            if change.variables
        ]
        return feed.edit(of_parameters + of_variables, note)
    for change in changes:
        change.check()
    unsent = feed.backlog.unsent + of_run if feed else []

    def note_for_later() -> None:
        if feed:
            feed.backlog.is_current, feed.backlog.unsent = False, unsent
        note()

    return complete(note_for_later)


def set_recording(
    model: Contents, neurons: Neurons, variables: Recording, interval: float | None, terms: SignalTerms | None
) -> None:
    """Record variables of these neurons, or with `terms` signals. If any is refused, none is recorded."""
    # An iterator would be used up by the first member of a union.
    members, variables, records = model._members(neurons), by_variable(variables), {}
    for part in select(model._populations, members):
        entry = model._entries[part.name]
        indices = (part._ascending() if terms else part)._spelt
        record = with_recording(entry, variables, indices, interval)["record"]
        if terms:
            known = names_of(model, part.name)
            record |= {it: record[it] | more for it, more in terms(known.variables | known.params).items()}
        [alone] = model._stand_ins([part.name], with_positions=has_region(record))
        records[part.name] = model._checked_alone([{**alone, "record": record}])["populations"][0]["record"]
    model._note_change()
    for name, record in records.items():
        model._entries[name]["record"] = record
        forget(model._entries[name], [f"record.{it}" for it in variables])
    for name in variables:
        # All spikes are recorded unless the model says otherwise.
        note_joined(model._entries, [it for it in members if name in records[it.name]], [f"record.{name}"])
    note_limits(model._entries, neurons, members)


def part_of(model: Contents, assignment: Assignment) -> Population | None:
    """Return the neurons that an assignment means now, unless their population is gone."""
    whole = model._populations.get(assignment.population)
    return whole if whole is None or assignment.neurons is None else whole[assignment.neurons]


def edit_of(model: Contents, part: Population, values: Mapping[str, Any]) -> _native.Edit:
    """Return what gives these values to neurons of a living simulation."""
    spelt = [
        (name, np.array(it, np.float64, ndmin=1) if _is_plain(it) else to_json(it))
        for name, it in values.items()
    ]
    return _native.Edit.set(model._places[part.name], part._for_ranks, spelt)


def next_draw(model: Contents, population: str, name: str, among: str = "") -> int:
    """Return a number for a new distribution of this parameter that none of its earlier ones has had.

    `among` names another count than that of all.
    """
    entry = model._entries[population]
    present = entry.get("params", {}).get(name) or entry.get("initial", {}).get(name)
    return max(model._draws.get((population, name + among), 0), draw_after(present))


def draw_anew(value: object, draw: int) -> int:
    """Give the distributions in a value this `draw`, and return the one that comes next."""
    tables = distributions_in(value)
    for table in tables if draw else ():
        table.setdefault("draw", draw)
    return draw + bool(tables)


def _suggest_variable(part: Population, name: str, variables: frozenset[str]) -> None:
    """Refuse a misspelt variable. The check of the model would take it for a parameter."""
    for meant in (
        it for it in sorted(variables) if it.replace("_", "").lower() == name.replace("_", "").lower()
    ):
        raise UnknownNameError(f'{part.name}: unknown variable "{name}"; did you mean "{meant}"?')


class _Change:
    """New values for neurons of one population."""

    def __init__(self, model: Contents, part: Population, values: Mapping[str, object]) -> None:
        self.model, self.part, self.entry = model, part, model._entries[part.name]
        self.names, self.is_source = names_of(model, part.name), self.entry["model"] in SOURCES
        # What was given: for a run, for the model's assignments at time 0, and for the population's tables.
        self.variables: list[Assignment] = []
        self.assignments: list[Assignment] = []
        self.given: Tree = {}
        # The new contents of those tables. For a part, what they hold now, its new values and their unit.
        self.values: Tree = {}
        self.of_part: dict[str, tuple[ByNeuron, Any, str]] = {}
        self.draws: dict[tuple[str, str], int] = {}
        is_for_run = model._is_under_way or model._waiting or model._live_feed()
        for name, value in values.items():
            value = self._copy_of(name, value)
            if name in self.names.variables and (is_for_run or name not in self.names.initial):
                if part.size:
                    (self.variables if is_for_run else self.assignments).append(self._assignment(name, value))
                continue
            if name not in self.names.params | self.names.initial:
                _suggest_variable(part, name, self.names.variables)
            self.given[name] = value
            if part.size:
                following = draw_anew(value, next_draw(model, part.name, name))
                self.draws[part.name, name] = self.draws[part.name, name + _OF_MODEL] = following
            if part._holds_all:
                self.values[name] = ByNeuron(value) if isinstance(value, np.ndarray) else value
            elif self.is_source and name == "times":
                self.values[name] = self._with_trains(value)
            else:
                self.of_part[name] = by_neuron(model, part.name, name), *self._for_part(name, value)

    def is_edit(self) -> bool:
        """Return whether a living simulation can be told of it without the whole model."""
        if self.is_source and self.given.keys() == {"times"}:
            return isinstance(self.given["times"], list)
        if self.given and self._may_change_initial_values():
            return False
        # A list that is still one here has another length than the part, or units.
        is_plain = not any(isinstance(it, list | None) for it in self.given.values())
        # A model has no key for an item of a list by receptor, such as `tau_syn.0`.
        return is_plain and all(it in self.names.params and "." not in it for it in self.given)

    def check(self) -> None:
        """Raise what is wrong with it."""
        if self._may_change_receptors():
            entries = {**self.model._entries, self.part.name: self._with(self.entry, self.values)}
            checked({**self.model._tree, "populations": list(entries.values())})
        elif self.given:
            self._check_values()
        if assignments := self.variables + self.assignments:
            [alone] = self.model._stand_ins([self.part.name], with_positions=False)
            listed = [it._replace(neurons=self.part._places).entry(0.0) for it in assignments]
            self.model._checked_alone([{**alone, "assignments": listed}])

    def make(self) -> None:
        """Change the model."""
        model, entry = self.model, self.entry
        if self._may_change_receptors():
            model._names.pop(self.part.name, None)
        for name, (values, value, _) in self.of_part.items() if self.part.size else ():
            # Another part of a union may have put the same parameter there meanwhile.
            if isinstance(present := entry.get(self._table(name), {}).get(name), ByNeuron):
                values = present
            values.put(self.part._places, value)
            self.values[name] = values
        if self.values:
            entry.update(self._with(entry, self.values))
            note_values(entry, self.part, [f"{self._table(name)}.{name}" for name in self.values])
        model._draws |= self.draws
        if self.assignments or "assignments" in entry:
            # What a script sets later wins, although an assignment at time 0 comes after the initial values.
            replaced = self.values if self.part._holds_all else ()
            kept = [it for it in entry.get("assignments", []) if it["time"] or it["variable"] not in replaced]
            entry["assignments"] = kept + [it.entry(0.0) for it in self.assignments]

    def _copy_of(self, name: str, value: Any) -> Any:
        """Return a number as it is, plain numbers by neuron as an array, and anything else as a tree."""
        if type(value) in (int, float, np.float64):
            return value if type(value) is int else float(value)
        is_by_neuron = name in self.names.params or name in self.names.variables
        if is_by_neuron and type(value) in (np.ndarray, list) and not _units.holds_unit(value):
            # A list of lists may be ragged.
            with contextlib.suppress(ValueError):
                array = np.asarray(on_grid(value, self.model.dt))
                if (
                    array.dtype.kind in "iuf"
                    and array.shape == (self.part.size,)
                    and np.isfinite(array).all()
                ):
                    return array.astype(np.float64)
        return as_tree(as_signal(value) if self.is_source else value, self.model.dt)

    def _assignment(self, name: str, value: Any) -> Assignment:
        # What a script sets has to come after the model's own assignments at time 0.
        is_assigned = any(
            not it["time"] and it["variable"] == name for it in self.entry.get("assignments", [])
        )
        if is_initial := name in self.names.initial and not (self.model._is_under_way or is_assigned):
            self._draw_initial_value(name, value)
        elif distributions_in(value):
            # The step keys an assignment's draws, so it would repeat those of an earlier call in this one.
            earlier = (
                it
                for it in self.model._waiting
                if it.variable == name and not it.is_initial and self._meets(it)
            )
            draw_anew(value, max((draw_after(it.value) for it in earlier), default=0))
        point = feed.point if (feed := self.model._live_feed()) else None
        return Assignment(self.part.name, name, value, self.part._spelt, is_initial, point)

    def _draw_initial_value(self, name: str, value: Any) -> None:
        """Each seed and trial counts its own draws, so that it is the same alone and in a loop."""
        model, population = self.model, self.part.name
        draw = next_draw(model, population, name)
        tables = distributions_in(value)
        self.draws[population, name] = draw + bool(tables)
        if model._live_feed():
            of_run = f" of {model._simulated_seeds}"
            draw = max(next_draw(model, population, name, it) for it in (_OF_MODEL, of_run))
            self.draws[population, name + of_run] = draw + bool(tables)
        for table in tables:
            table.setdefault("draw", draw)

    def _meets(self, assignment: Assignment) -> bool:
        other = part_of(self.model, assignment) if assignment.population == self.part.name else None
        return other is not None and bool(np.isin(as_array(self.part._places), as_array(other._places)).any())

    def _may_change_initial_values(self) -> bool:
        """A run at time 0 may have been given the outcome of statements that read these parameters."""
        model, name, feed = self.model, self.part.name, self.model._live_feed()
        waiting = model._waiting if feed and feed.point.time == 0 else []
        variables = {it.variable for it in waiting if it.is_initial and it.population == name}
        return any(is_left_to_the_run(model, name, it) for it in variables)

    def _may_change_receptors(self) -> bool:
        """A list by receptor or a flag may change which inputs the neurons can take."""
        is_number = (it in self.names.params or it in self.names.initial for it in self.given)
        return not (self.is_source or all(is_number))

    def _check_values(self) -> None:
        size, places = int(self.entry["size"]), as_array(self.part._places if self.of_part else range(0))
        if not self.values and size > MOST_RECEPTORS and not _has_exceptions(self.entry):
            # One neuron that keeps its values is checked too, since some must be the same for all.
            other = np.setdiff1d(np.arange(min(len(places) + 1, size)), places, assume_unique=True)[:1]
            few = np.concatenate([places, other])
            # If that fails, the check of the whole population names the neuron that is at fault.
            with contextlib.suppress(ModelError):
                return self._check_as(of_few(self.entry, few), few, range(len(places)))
        return self._check_as(of_few(self.entry, None), np.arange(size if self.of_part else 0), places)

    def _check_as(self, entry: Tree, indices: NDArray[np.intp], places: Places) -> None:
        """Check an `entry` of the neurons at these `indices`, among which the part has these `places`."""
        values = dict(self.values)
        for name, (present, value, unit) in self.of_part.items():
            (changed := present.of(indices)).put(places, value)
            values[name] = changed.to_tree(unit)
        positions = given(positions=self.entry.get("positions")) if _has_exceptions(entry) else {}
        self.model._checked_alone([self._with(entry, values) | positions])

    def _with(self, entry: Tree, values: Tree) -> Tree:
        entry = dict(entry)
        for name, value in values.items():
            entry[self._table(name)] = given(**{**entry.get(self._table(name), {}), name: value})
        return entry

    def _table(self, name: str) -> str:
        return "initial" if name in self.names.initial else "params"

    def _for_part(self, name: str, value: Any) -> tuple[Any, str]:
        if isinstance(value, np.ndarray) or is_distribution(value):
            return value, "1"
        numbers, unit = held_numbers(name, value, is_source=self.is_source)
        if numbers is None or len(numbers) not in (1, self.part.size) or np.isnan(numbers).any():
            fix = "give one number, one for each, or a distribution"
            raise ModelError(f"{name} does not fit these {self.part.size} neurons; {fix}")
        return numbers, unit

    def _with_trains(self, trains: object) -> list[object]:
        if not isinstance(trains, list) or len(trains) != self.part.size:
            raise ModelError(f"times does not fit these {self.part.size} neurons; give a list for each")
        of_all = list(self.entry["params"]["times"])
        for index, train in zip(self.part.indices, trains, strict=True):
            of_all[index] = train
        return of_all


def _is_plain(value: object) -> bool:
    """Return whether what `_Change` has copied is a number, or numbers by neuron."""
    return type(value) in (int, float, np.ndarray)


def _has_exceptions(entry: Tree) -> bool:
    """Return whether a value has them as a file spells them, which is by their places among all neurons."""
    values = (it for table in ("params", "initial") for it in entry.get(table, {}).values())
    return any(isinstance(it, dict) and "except" in it for it in values)
