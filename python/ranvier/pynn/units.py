"""Values of `quantities`, Neo or Brian 2. PyNN would drop their units, and so read 500 pA as 500 nA."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from copy import copy
from functools import partial
from numbers import Real
from typing import Any

import numpy as np
from neo.core.spiketrainlist import SpikeTrainList
from pyNN.core import IndexBasedExpression
from pyNN.errors import InvalidParameterValueError
from pyNN.parameters import ArrayParameter, LazyArray
from pyNN.random import RandomDistribution

from ranvier._time_grid import check_is_not_widened, on_grid
from ranvier._units import has_unit, plain
from ranvier.pynn import grid


def in_pynn_units(values: Mapping[str, Any], units: Mapping[str, str]) -> dict[str, Any]:
    """Return the values as plain numbers. One that has a unit is refused unless `units` has its name."""
    return {name: in_unit(name, value, units.get(name)) for name, value in values.items()}


def in_unit(name: str, value: Any, unit: str | None) -> Any:
    """Return a value as plain numbers in `unit`. Without a `unit`, refuse a value that has one.

    It may be a number, an array, a `Sequence`, or a list or a function of those. Errors call it `name`.
    """
    if has_unit(value):
        if not unit:
            raise InvalidParameterValueError(
                f"{name} has a unit, which PyNN would drop; give a plain number in ms, mV, nA, nF, uS or Hz"
            )
        check_is_not_widened(value, grid.dt)
        value = on_grid(value, grid.dt) if _is_rounded_up(name, unit) else value
        numbers = plain(value, f"1{unit}" if unit.startswith("/") else f"1*{unit}")
        return np.array(numbers) if isinstance(numbers, list) else numbers
    if isinstance(value, ArrayParameter) and has_unit(value.value):
        return type(value)(in_unit(name, value.value, unit))
    if isinstance(value, RandomDistribution):
        # Not all of its parameters have the unit of its draws.
        in_pynn_units({f"the {key} of {name}": it for key, it in value.parameters.items()}, {})
    if isinstance(value, LazyArray):
        in_unit(name, [value.base_value, *(operand for _, operand in value.operations)], None)
        return value
    if callable(value):
        kind = _ConvertedByIndex if isinstance(value, IndexBasedExpression) else _Converted
        return kind(name, value, unit)
    if isinstance(value, Iterator):
        return map(partial(in_unit, name, unit=unit), value)
    if _may_hold_units(value):
        items = list(value)
        converted = [in_unit(name, it, unit) for it in items]
        return converted if any(new is not old for new, old in zip(converted, items, strict=True)) else value
    return on_grid(value, grid.dt) if _is_rounded_up(name, unit) else value


def _is_rounded_up(name: str, unit: str | None) -> bool:
    """Most times are. Delays go to the nearest step, by their bits as with NEST."""
    return unit == "ms" and name != "delay"


def _may_hold_units(value: Any) -> bool:
    is_of_objects = getattr(value, "dtype", None) == np.dtype(object) and np.ndim(value) > 0
    is_list = is_of_objects or isinstance(value, list | tuple | SpikeTrainList)
    return is_list and not all(issubclass(it, Real) for it in set(map(type, value)))


class _Converted:
    """A script's function, whose results are converted to a unit. Unlike a closure, it can be pickled."""

    def __init__(self, name: str, function: Any, unit: str | None) -> None:
        self.name, self.function, self.unit = name, function, unit

    def __call__(self, *arguments: Any) -> Any:
        return in_unit(self.name, self.function(*arguments), self.unit)


class _ConvertedByIndex(_Converted, IndexBasedExpression):
    """PyNN knows by this class that a function takes indices, and gives it the projection."""

    def __call__(self, *indices: Any) -> Any:
        function = copy(self.function)
        function.projection = self.projection
        return in_unit(self.name, function(*indices), self.unit)


def units_of(model: Any) -> Mapping[str, str]:
    """Return those that PyNN states for a model. A weight has none, since that depends on its target."""
    stated = getattr(model, "units", None)
    return {"delay": "ms", **(stated if isinstance(stated, Mapping) else {})}


class TakesUnits:
    """A model of PyNN's that converts the values which it is made with."""

    def __init__(self, *arguments: Any, **parameters: Any) -> None:
        in_unit(f"an argument of {type(self).__name__}", arguments, None)
        super().__init__(*arguments, **in_pynn_units(parameters, units_of(type(self))))
