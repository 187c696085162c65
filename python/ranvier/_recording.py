"""What is recorded of a population, as a model file spells it."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping, Set
from functools import partial
from numbers import Real
from typing import Any, Self, TypeAlias

import numpy as np

from ranvier._indices import Indices, ascending_tree, from_tree, indices_tree, is_empty
from ranvier._tree import Tree, given
from ranvier.errors import ModelError
from ranvier.spatial.masks import Mask

Recording: TypeAlias = str | Iterable[str] | Mapping[str, int | Indices]
"""The names of variables, to record them of all neurons. Or for each name, of which neurons."""

SignalTerms: TypeAlias = Callable[[Set[str]], Mapping[str, Tree]]
"""Gives what each of some signals sums, from the names of a neuron model's variables and parameters."""


class Recordable:
    """What a population and an assembly can record. Each member of an assembly has its own signals."""

    def record(self, variables: str | Iterable[str], *, interval: float | None = None) -> Self:
        """Record variables of these neurons, as in `E[:5].record("V_m")`, in the place of any chosen before.

        Args:
            variables: One name or several.
            interval: The time between samples, in ms. The default is `dt`.
        """
        self._own_model()._record(self, variables, interval)
        return self

    def record_signal(
        self,
        name: str,
        *,
        mean: str | None = None,
        sum: str | None = None,
        bin: float | None = None,
        interval: float | None = None,
    ) -> Self:
        """Record a [signal](signals.md) of these neurons, as in `E.record_signal("rate", mean="spikes")`.

        Args:
            name: By which `Run.signal` reads it. It replaces a signal of that name in the same population, so
                give each part a name of its own.
            mean: `"spikes"`, for a rate in Hz, or an expression in variables and parameters.
            sum: The same, but not divided by the number of neurons. Spikes are then counted.
            bin: In ms. The default is 1.
            interval: The time between the samples whose mean a bin shows. The default is at most 1 ms.
        """
        self._own_model()._record(self, name, interval, signal_terms(name, mean, sum, bin))
        return self

    def record_lfp(self, *, bin: float | None = None, interval: float | None = None) -> Self:
        """Record the two signals of synaptic currents that `Run.lfp` needs."""
        self._own_model()._record(self, ["lfp_ex", "lfp_in"], interval, partial(lfp_terms, bin))
        return self

    def _own_model(self) -> Any:
        raise NotImplementedError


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


def has_region(record: Tree) -> bool:
    """Return whether anything is recorded of a region, so that a check needs the positions."""
    parts = (it.get("neurons") for it in record.values() if isinstance(it, dict))
    return any(isinstance(from_tree(part), Mask) for part in parts)


def _traced(whose: int | Indices) -> object:
    """Spell all neurons as a slice without an end, which still holds if their number is changed."""
    if isinstance(whose, bool | np.bool_):
        return indices_tree(slice(None)) if whose else 0
    return 0 if is_empty(whose) else indices_tree(whose)


def signal_terms(name: str, mean: str | None, total: str | None, bin: float | None) -> SignalTerms:
    """Spell one signal, which is the same for any neuron model."""
    if name == "spikes" or not isinstance(name, str):
        raise ModelError(f'a signal cannot be called {name!r}; give it another name, such as "rate"')
    if (mean is None) == (total is None):
        raise ModelError('a signal is either a mean or a sum; give one of them, as in mean="V_m"')
    return lambda _: {name: given(mean=mean, sum=total, bin=bin)}


def lfp_terms(bin: float | None, known: Set[str]) -> dict[str, Tree]:
    """Spell the two signals of an LFP, for a model with these variables and parameters."""
    if {"I_syn_ex", "I_syn_in"} <= known:
        current = "abs(I_syn_{0})"
    elif {"g_ex", "g_in", "E_ex", "E_in", "V_m"} <= known:
        current = "abs(g_{0} * (E_{0} - V_m))"
    else:
        raise ModelError(
            "this neuron model has neither I_syn_ex and I_syn_in nor g_ex and g_in; "
            'give `record_signal` the sizes of its currents, as "lfp_ex" and "lfp_in"'
        )
    return {f"lfp_{sign}": given(sum=current.format(sign), bin=bin) for sign in ("ex", "in")}
