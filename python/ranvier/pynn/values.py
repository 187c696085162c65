"""PyNN's units and arrays, as a model file wants them."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray
from pyNN.errors import InvalidParameterValueError
from pyNN.standardmodels import build_translations

from ranvier.pynn.units import TakesUnits

Parameters: TypeAlias = Mapping[str, NDArray[Any]]
"""For each of PyNN's names, an array by neuron in PyNN's unit."""


def native_factor(unit: str) -> float:
    """Return what turns a number in one of PyNN's units into one in Ranvier's: pA, pF and nS."""
    return 1000.0 if unit in ("nA", "nF", "uS") else 1.0


def as_matrix(name: str, sequences: NDArray[Any]) -> NDArray[np.float64]:
    """Return a row for each neuron, from a parameter that is a `Sequence` or an `ArrayParameter` for each."""
    if len({it.value.size for it in sequences}) > 1:
        raise InvalidParameterValueError(f"{name} must be equally long for all neurons of a population")
    return np.array([it.value for it in sequences])


class Untranslated(TakesUnits):
    """A model of PyNN's whose parameters keep their names and units until a run."""

    def __init_subclass__(cls) -> None:
        cls.translations = untranslated(getattr(cls, "default_parameters", {}))  # type: ignore[attr-defined]


def untranslated(names: Iterable[str]) -> Any:
    """Return the `translations` that leave these parameters as they are."""
    return build_translations(*((name, name) for name in names))
