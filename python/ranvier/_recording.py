"""What is recorded of a population, as a model file spells it."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from numbers import Real
from typing import TypeAlias

import numpy as np

from ranvier._indices import Indices, ascending_tree, from_tree, indices_tree, is_empty
from ranvier._tree import Tree, given
from ranvier.errors import ModelError

Recording: TypeAlias = str | Iterable[str] | Mapping[str, int | Indices]
"""The names of variables, to record them of all neurons. Or for each name, of which neurons."""


def recording(
    spikes: bool | Indices, traced: Mapping[str, int | Indices] | None = None, interval: float | None = None
) -> Tree | None:
    """Spell a population's `record`."""
    if isinstance(spikes, Real) and spikes not in (0, 1):
        raise ModelError(f"record_spikes={spikes} is no part; for the first neurons, give slice({spikes})")
    spikes = False if is_empty(spikes) else spikes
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
    if traced.pop("spikes", None) is not None and record.get("spikes", True) is not True:
        del record["spikes"]
        record |= recording(whose) or {}
    return {**entry, "record": record | (recording(True, traced, interval) or {})}


def recorded_neurons(entry: Tree) -> Indices | None:
    """Return those whose spikes are recorded, or `None` if there are none."""
    spikes = entry.get("record", {}).get("spikes", True)
    if isinstance(spikes, bool):
        return slice(None) if spikes else None
    neurons: Indices = from_tree(spikes.get("neurons", {}))
    return neurons


def _traced(whose: int | Indices) -> object:
    """Spell all neurons as a slice without an end, which still holds if their number is changed."""
    if isinstance(whose, bool | np.bool_):
        return indices_tree(slice(None)) if whose else 0
    return 0 if is_empty(whose) else indices_tree(whose)
