"""Reading and changing the parameters and the variables of neurons in a model."""

from __future__ import annotations

import contextlib
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ranvier import _native, _units
from ranvier._assignments import Assignment
from ranvier._by_neuron import ByNeuron, distributions_in, is_distribution
from ranvier._contents import Contents
from ranvier._indices import Places, as_array, as_index, ascending_tree, sorting_order
from ranvier._stand_ins import MOST_RECEPTORS, SOURCES, of_few
from ranvier._tree import Tree, as_tree, checked, given, to_json
from ranvier._worked_out import note_limits, note_values
from ranvier.errors import ModelError, UnknownNameError
from ranvier.population import Neurons, Population
from ranvier.spatial.masks import Mask
from ranvier.stimulus import as_signal, share_of
from ranvier.values import reusable

# A model file has no infinity, which is how a neuron without a floor has its V_min.
_NO_FLOOR_MV = -1e9
_PARAMETERS_OF_SOURCES = frozenset({"rate", "order", "dead_time"})


class Names(NamedTuple):
    """What each neuron of a population has a number for.

    Attributes:
        params: Its parameters. An item of a list by receptor has a name like `tau_syn.0`.
        initial: The variables that a model file can give an initial value.
        variables: All that can be set.
    """

    params: frozenset[str]
    initial: frozenset[str]
    variables: frozenset[str]


def names_of(model: Contents, population: str) -> Names:
    """Return those of a population, which are kept until its neuron model may have changed."""
    if population not in model._names:
        entry = model._entries[population]
        if entry["model"] in SOURCES:
            own = _PARAMETERS_OF_SOURCES.intersection(entry["params"])
            model._names[population] = Names(own, frozenset(), frozenset())
        else:
            [alone] = model._stand_ins([population], with_positions=False)
            params, initial, variables = _native.neuron_values(to_json(model._alone([alone])))
            model._names[population] = Names(*map(frozenset, (dict(params), dict(initial), variables)))
    return model._names[population]


def get_values(
    model: Contents, part: Population, name: str, seed: int, trial: int = 0
) -> NDArray[np.float64]:
    """Return a parameter or a variable for each neuron, as a run with this seed and trial begins with it."""
    numbers = None
    if not model._entries[part.name].get("assignments"):
        with contextlib.suppress(ModelError):
            numbers = _by_neuron(model, part.name, name, for_a_file=False).numbers[as_index(part._places)]
    if numbers is None or np.isnan(numbers).any():
        unconnected, place = (
            to_json({**model._tree, "projections": []}),
            list(model._entries).index(part.name),
        )
        numbers = _native.values_at_start(unconnected, (seed, trial), place, name)[as_index(part._places)]
    return np.array(numbers)


def set_values(model: Contents, neurons: Neurons, values: Mapping[str, object]) -> None:
    """Give neurons new values. If any is refused, none is given."""
    members, values = model._members(neurons), reusable(dict(values))
    size, before, changes = sum(it.size for it in members), 0, []
    for part in members:
        own = slice(before, before := before + part.size)
        # A list for one population may be a list by receptor, so only a union's arrays are cut.
        share = {name: share_of(it, own, size) if part.size < size else it for name, it in values.items()}
        changes.append(_Change(model, part, share))
    for change in changes:
        change.check()
    for change in changes:
        change.make()
    note_limits(model._entries, neurons, members)


def make_initial(model: Contents) -> None:
    """Take a model back to time 0, with the variables that wait as its initial values."""
    waiting, model._waiting, model._now = model._waiting, [], 0.0
    for population, entry in (it for it in waiting if it.population in model._entries):
        part = part_at(model._populations[population], entry.get("neurons"))
        try:
            set_values(model, part, {entry["variable"]: entry["value"]})
        except ModelError:
            # The equations work out the initial values of the other neurons.
            model._entries[population].setdefault("assignments", []).append(entry)


def next_draw(model: Contents, population: str, name: str) -> int:
    """Return a number for a new distribution of this parameter that none of its earlier ones has had."""
    entry = model._entries[population]
    present = distributions_in([entry.get(table, {}).get(name) for table in ("params", "initial")])
    return max([model._draws.get((population, name), 0), *(it.get("draw", 0) + 1 for it in present)])


def draw_anew(value: object, draw: int) -> int:
    """Give the distributions in a value this `draw`, and return the one that comes next."""
    tables = distributions_in(value)
    for table in tables if draw else ():
        table.setdefault("draw", draw)
    return draw + bool(tables)


class _Change:
    """New values for neurons of one population."""

    def __init__(self, model: Contents, part: Population, values: Mapping[str, object]) -> None:
        self.model, self.part, self.entry = model, part, model._entries[part.name]
        self.names, self.is_source = names_of(model, part.name), self.entry["model"] in SOURCES
        self.assignments: list[Assignment] = []
        # The values that go into the tables of the population, and their numbers if they are for a part.
        self.values: Tree = {}
        self.of_part: dict[str, tuple[ByNeuron, Any, str]] = {}
        self.draws: dict[tuple[str, str], int] = {}
        for name, value in values.items():
            value = as_tree(as_signal(value) if self.is_source else value, model.dt)
            if name in self.names.variables and (model._now > 0 or name not in self.names.initial):
                self.assignments += [assignment(part, name, value)] if part.size else []
                continue
            if part.size:
                self.draws[part.name, name] = draw_anew(value, next_draw(model, part.name, name))
            if part._holds_all:
                self.values[name] = value
            elif self.is_source and name == "times":
                self.values[name] = self._with_trains(value)
            else:
                self.of_part[name] = _by_neuron(model, part.name, name), *self._for_part(name, value)

    def check(self) -> None:
        """Raise what is wrong with it."""
        if not (self.is_source or self.values.keys() <= self.names.params | self.names.initial):
            # A list by receptor or a flag may change which inputs the neurons can take.
            entries = {**self.model._entries, self.part.name: self._with(self.entry, self.values)}
            checked({**self.model._tree, "populations": list(entries.values())})
        elif self.values or self.of_part:
            self._check_values()
        if self.assignments:
            [alone] = self.model._stand_ins([self.part.name], with_positions=False)
            listed = [{**it.entry, "neurons": self._listed()} for it in self.assignments]
            self.model._checked_alone([{**alone, "assignments": [given(**it) for it in listed]}])

    def make(self) -> None:
        """Change the model."""
        model, entry = self.model, self.entry
        for name, (by_neuron, value, _) in self.of_part.items():
            # Another part of a union may have put the same parameter there meanwhile.
            if isinstance(present := entry.get(self._table(name), {}).get(name), ByNeuron):
                by_neuron = present
            if self.part.size:
                by_neuron.put(self.part._places, value)
                self.values[name] = by_neuron
        entry.update(self._with(entry, self.values))
        if not self.values.keys() <= self.names.params | self.names.initial:
            del model._names[self.part.name]
        note_values(entry, self.part, [f"{self._table(name)}.{name}" for name in self.values])
        model._draws |= self.draws
        if model._now > 0:
            model._waiting += self.assignments
        elif self.assignments or "assignments" in entry:
            # What a script sets later wins, although an assignment at time 0 comes after the initial values.
            replaced = self.values if self.part._holds_all else ()
            kept = [it for it in entry.get("assignments", []) if it["time"] or it["variable"] not in replaced]
            entry["assignments"] = kept + [it.entry for it in self.assignments]

    def _check_values(self) -> None:
        size, places = int(self.entry["size"]), as_array(self.part._places)
        if not self.values and size > MOST_RECEPTORS and not _has_exceptions(self.entry):
            # One neuron that keeps its values is checked too, since some must be the same for all.
            other = np.setdiff1d(np.arange(min(len(places) + 1, size)), places, assume_unique=True)[:1]
            few = np.concatenate([places, other])
            try:
                return self._check_as(of_few(self.entry, few), few, range(len(places)))
            except ModelError:
                # The check of the whole population names the neuron that is at fault.
                pass
        return self._check_as(of_few(self.entry, None), np.arange(size if self.of_part else 0), places)

    def _check_as(self, entry: Tree, indices: NDArray[np.intp], places: Places) -> None:
        """Check an `entry` of the neurons at these `indices`, among which the part has these `places`."""
        values = dict(self.values)
        for name, (by_neuron, value, unit) in self.of_part.items():
            (changed := by_neuron.of(indices)).put(places, value)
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

    def _listed(self) -> object:
        return None if self.part._holds_all else ascending_tree(self.part._places)

    def _for_part(self, name: str, value: object) -> tuple[Tree | NDArray[np.float64], str]:
        if isinstance(value, dict) and is_distribution(value):
            return value, "1"
        numbers, unit = _numbers(name, value, self.is_source)
        if numbers is None or numbers.shape not in ((), (1,), (self.part.size,)):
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


def assignment(part: Population, variable: str, value: Any) -> Assignment:
    """Return what gives a variable of these neurons a value, which is in their order if it is an array."""
    entry: Tree = {"time": 0.0, "variable": variable, "value": value}
    if (neurons := part._spelt) is None:
        return Assignment(part.name, entry)
    if (order := sorting_order(neurons)) is not None and np.ndim(value) and len(value) == len(order):
        entry["value"] = share_of(value, order, len(order))
    return Assignment(part.name, {**entry, "neurons": as_tree(ascending_tree(neurons))})


def part_at(population: Population, neurons: Any) -> Population:
    """Return the part that the `neurons` of a model file choose, or without them all."""
    if neurons is None:
        return population
    if isinstance(neurons, list):
        return population[neurons]
    if neurons.keys() <= {"start", "stop", "step"}:
        return population[
            slice(*(neurons.get(key) and int(neurons[key]) for key in ("start", "stop", "step")))
        ]
    return population[_Region(neurons)]


class _Region(Mask):
    """One that a model file has spelt."""

    def __init__(self, tree: Tree) -> None:
        vars(self)["tree"] = tree

    def to_tree(self) -> Any:
        return vars(self)["tree"]


def _by_neuron(model: Contents, population: str, name: str, *, for_a_file: bool = True) -> ByNeuron:
    """Return a value for each neuron: the very object that the model has, or else a new one."""
    entry, names = model._entries[population], names_of(model, population)
    value = entry.get("initial" if name in names.initial else "params", {}).get(name)
    if isinstance(value, ByNeuron):
        return value
    if value is None:
        if name not in names.params | names.initial:
            known = sorted({*names.params, *names.initial})
            raise UnknownNameError(f"{population}: {_native.suggest('parameter', name, known)}")
        alone = of_few(entry, None) | given(positions=entry.get("positions"))
        params, initial, _ = _native.neuron_values(to_json(model._alone([alone])))
        value = dict(params + initial)[name] or None
    whole = model._populations[population]
    by_neuron, has_exceptions = ByNeuron(np.empty(whole.size)), isinstance(value, dict) and "except" in value
    for layer in [{"value": value["all"]}, *value["except"]] if has_exceptions else [{"value": value}]:
        own = layer["value"]
        if not is_distribution(own) and (own := _numbers(name, own, entry["model"] in SOURCES)[0]) is None:
            raise ModelError(
                f'the model has no numbers for {name} of "{population}", since the run works them out; '
                "first set it for the whole population, to a number or an array"
            )
        by_neuron.put(part_at(whole, layer.get("neurons"))._places, own)
    if for_a_file:
        by_neuron.numbers[np.isneginf(by_neuron.numbers)] = _NO_FLOOR_MV
    return by_neuron


def _numbers(name: str, value: Any, is_source: bool) -> tuple[NDArray[np.float64] | None, str]:
    """Return a number or a list of them as it is held, and its unit. Anything else gives `None`."""
    items = value if isinstance(value, list) else [value]
    if not set(map(type, items)) <= {int, float, str, bool}:
        return None, "1"
    if is_source:
        # The plain rates of sources are in Hz, and those of equations in kHz.
        items = [
            _units.plain(it, "Hz" if name == "rate" else "ms") if type(it) is str else it for it in items
        ]
    numbers, unit = _units.held(items) if _units.holds_unit(items) else (items, "1")
    return np.array(numbers, np.float64), unit


def _has_exceptions(entry: Tree) -> bool:
    """Return whether a value has them as a file spells them, which is by their places among all neurons."""
    values = (it for table in ("params", "initial") for it in entry.get(table, {}).values())
    return any(isinstance(it, dict) and "except" in it for it in values)
