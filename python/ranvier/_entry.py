"""Reading and changing one population's entry in a model: its values, and what is recorded of it."""

from __future__ import annotations

from collections.abc import Iterable, Mapping, Sequence
from numbers import Real
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from ranvier import _native, _units
from ranvier._indices import Indices, ascending_tree, indices_tree
from ranvier._tree import Tree, given, parse, to_json
from ranvier.errors import ModelError, UnknownNameError
from ranvier.stimulus import as_signal

Recording: TypeAlias = str | Iterable[str] | Mapping[str, int | Indices]
"""The names of variables, to record them of all neurons. Or for each name, of which neurons."""

SOURCES = ("poisson_source", "gamma_source", "refractory_source", "spike_source")
_NO_FLOOR_MV = -1e9


class NeuronValues:
    """The parameters and the initial values of a population, defaults included.

    Args:
        model: The tree of a model.
        entry: That of one of its populations.
        now: How far a `Simulation` has taken the model, in ms. After 0, variables are set at that time.
    """

    def __init__(self, model: Tree, entry: Tree, now: float = 0) -> None:
        self._entry, self._now = entry, now
        alone = {**model, "populations": [entry], "projections": []}
        named_params, named_initial, variables = _native.neuron_values(to_json(alone))
        params, initial = dict(named_params), dict(named_initial)
        self._running_variables = variables if now > 0 else []
        # Sources have no defaults, so all of their parameters are in the entry.
        self._is_source = entry["model"] in SOURCES
        if self._is_source:
            params = {name: _numbers(_of_source(name, it)) for name, it in entry.get("params", {}).items()}
        self._tables = {"params": params, "initial": initial}

    def of_each_neuron(self, name: str) -> NDArray[np.float64]:
        """Return an array by neuron."""
        if name in self._running_variables:
            raise ModelError(
                f"the model does not know {name} at {self._now:g} ms; record it, and read the results"
            )
        numbers, whose = self._tables[self._table_of(name)].get(name), self._entry["name"]
        if numbers is None:
            known = [it for table in self._tables.values() for it in table]
            raise UnknownNameError(f"{whose}: {_native.suggest('parameter', name, known)}")
        if not numbers:
            raise ModelError(
                f'the model has no numbers for {name} of "{whose}", since the run works them out; '
                "first set it for the whole population, to a number or an array"
            )
        return np.array(np.broadcast_to(numbers, int(self._entry["size"])), np.float64)

    def takes_initial(self, variable: str) -> bool:
        """Return whether a model file's `initial` can give it a value."""
        return variable in self._tables["initial"]

    def changed(self, values: Mapping[str, object], indices: Sequence[int] | None) -> Tree:
        """Return the entry with new values for the neurons at these `indices`, or else for all."""
        entry = dict(self._entry)
        for name, value in values.items():
            if name in self._running_variables:
                entry["assignments"] = [*entry.get("assignments", []), self._assignment(name, value, indices)]
                continue
            table, value = self._table_of(name), as_signal(value) if self._is_source else value
            whole = value if indices is None else self._merged(name, value, indices)
            entry[table] = given(**{**entry.get(table, {}), name: whole})
        return entry

    def _assignment(self, name: str, value: object, indices: Sequence[int] | None) -> Tree:
        assignment: Tree = {"time": self._now, "variable": name, "value": value}
        if indices is None:
            return assignment
        if isinstance(each := parse(to_json(assignment))["value"], list) and len(each) == len(indices):
            assignment["value"] = [each[at] for at in np.argsort(indices)]
        return {**assignment, "neurons": sorted(indices)}

    def _table_of(self, name: str) -> str:
        return "initial" if self.takes_initial(name) else "params"

    def _merged(self, name: str, value: object, indices: Sequence[int]) -> object:
        value = _of_source(name, value) if self._is_source else value
        value, unit = _units.held(value) if _units.holds_unit(value) else (value, "1")
        merged, numbers = self.of_each_neuron(name), _numbers(value)
        if len(numbers) not in (1, len(indices)):
            raise ModelError(
                f"{name} does not fit these {len(indices)} neurons; give one plain number, or one for each"
            )
        merged[np.asarray(indices)] = numbers
        # A model file has no infinity, which is how a neuron without a floor has its V_min.
        merged[np.isneginf(merged) & np.isneginf(self.of_each_neuron(name))] = _NO_FLOOR_MV
        return merged if unit == "1" else _units.written(merged, unit)


def recording(
    spikes: bool | Indices, traced: Mapping[str, int | Indices] | None = None, interval: float | None = None
) -> Tree | None:
    """Spell a population's `record`."""
    if isinstance(spikes, Real) and spikes not in (0, 1):
        raise ModelError(f"record_spikes={spikes} is no part; for the first neurons, give slice({spikes})")
    kept = (False if not spikes else None) if np.isscalar(spikes) else {"neurons": ascending_tree(spikes)}
    traces = {name: given(neurons=_traced(it), interval=interval) for name, it in (traced or {}).items()}
    return {**given(spikes=kept), **traces} or None


def by_variable(variables: Recording | None) -> dict[str, int | Indices]:
    """Return, for each variable, of which neurons it is recorded."""
    if variables is None or isinstance(variables, Mapping):
        return dict(variables or {})
    names = (
        list(variables) if isinstance(variables, Iterable) and not isinstance(variables, str) else [variables]
    )
    if not all(isinstance(name, str) for name in names):
        raise ModelError('say which variables to record, as in ["V_m"], or of whom, as in {"V_m": [0, 17]}')
    return dict.fromkeys(names, True)


def with_recording(
    entry: Tree, variables: Recording, indices: Indices | None, interval: float | None
) -> Tree:
    """Return a population's entry that also records these variables, of some neurons or else of all."""
    record, whose = dict(entry.get("record", {})), True if indices is None else indices
    traced = dict.fromkeys(by_variable(variables), whose)
    if traced.pop("spikes", False) and record.get("spikes", True) is not True:
        del record["spikes"]
        record |= recording(whose) or {}
    return {**entry, "record": record | (recording(True, traced, interval) or {})}


def _traced(whose: int | Indices) -> object:
    """Spell all neurons as a slice without an end, which still holds if their number is changed."""
    if isinstance(whose, bool | np.bool_):
        return indices_tree(slice(None)) if whose else 0
    return indices_tree(whose)


def _of_source(name: str, value: object) -> object:
    """Drop the unit of a source's parameter. Its plain rates are in Hz, and those of equations in kHz."""
    if isinstance(value, list):
        return [_of_source(name, it) for it in value]
    return _units.plain(value, "Hz" if name == "rate" else "ms")


def _numbers(value: object) -> list[float]:
    """Return a number or an array as a list. Anything else, such as a distribution, gives an empty one."""
    plain = parse(to_json({"value": value}))["value"]
    items = plain if isinstance(plain, list) else [plain]
    return items if all(isinstance(it, int | float) for it in items) else []
