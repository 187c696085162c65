"""PyNN's own classes that make plain numbers of what they are given, before any backend sees it.

A script imports them from PyNN, and not from its backend, so their constructors are wrapped where they are.
"""

from __future__ import annotations

import inspect
from collections.abc import Callable
from functools import wraps
from itertools import chain
from typing import Any

import quantities as pq
from pyNN import connectors, parameters, random, space

from ranvier._time_grid import on_grid
from ranvier._units import held, holds_unit
from ranvier.pynn import grid
from ranvier.pynn.generators import PortableState
from ranvier.pynn.units import in_unit


def install() -> None:
    """From now on they keep a unit, convert it or refuse it, and a `NumpyRNG` draws alike on any CPU."""
    random.NumpyRNG.rng = property(_portable_state, lambda self, state: vars(self).update(rng=state))
    _wrap(parameters.ArrayParameter, value=_as_one_array)
    _wrap(connectors.FixedProbabilityConnector, p_connect=_probability)
    _wrap(connectors.IndexBasedProbabilityConnector, index_expression=_probability)
    _wrap(connectors.DisplacementDependentProbabilityConnector, disp_function=_probability)
    _wrap(connectors.FromListConnector, conn_list=_plain_rows)
    for shape in space.Line, space.Grid2D, space.Grid3D, space.Cuboid, space.Sphere, space.RandomStructure:
        names = list(inspect.signature(shape).parameters)
        _wrap(shape, **dict.fromkeys(set(names) - {"boundary", "rng"}, _plain_length))


def _portable_state(generator: Any) -> Any:
    """Convert it when it is used, since the generator may be a copy, or older than this backend."""
    if "rng" in (own := vars(generator)):
        own["rng"] = PortableState.of(own["rng"])
    return own.get("rng")


def _wrap(cls: Any, **conversions: Callable[[Any], Any]) -> None:
    """Pass some arguments of a constructor through a function each."""
    construct = cls.__init__
    names = list(inspect.signature(construct).parameters)

    def converted(name: str, value: Any) -> Any:
        return conversions[name](value) if name in conversions else value

    @wraps(construct)
    def guarded(*arguments: Any, **keywords: Any) -> None:
        first = map(converted, names, arguments)
        rest = {name: converted(name, it) for name, it in keywords.items()}
        construct(*first, *arguments[len(names) :], **rest)

    cls.__init__ = guarded


def _as_one_array(value: Any) -> Any:
    """A `Sequence` keeps an array as it is, with its unit."""
    is_list = isinstance(value, list | tuple)
    if is_list and holds_unit(value) and not any(isinstance(it, str) for it in value):
        numbers, unit = held(on_grid(value, grid.dt))
        return pq.Quantity(numbers, "" if unit == "1" else unit)
    return on_grid(value, grid.dt) if is_list else value


def _probability(value: Any) -> Any:
    return in_unit("a probability", value, "1")


def _plain_rows(rows: Any) -> Any:
    # One flat list is checked much faster than many short rows.
    values = list(chain.from_iterable(rows)) if isinstance(rows, list | tuple) else rows
    in_unit("a value in conn_list", values, None)
    return rows


def _plain_length(length: Any) -> Any:
    return in_unit("a length", length, None)
