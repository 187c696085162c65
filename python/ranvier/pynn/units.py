"""Values of `quantities`, Neo or Brian 2. PyNN would drop their units, and so read 500 pA as 500 nA."""

from __future__ import annotations

from collections.abc import Mapping
from numbers import Real
from types import FunctionType
from typing import Any

import numpy as np
from pyNN import connectors
from pyNN.errors import InvalidParameterValueError
from pyNN.parameters import ArrayParameter
from pyNN.random import RandomDistribution

from ranvier._units import has_unit, plain


def in_pynn_units(values: Mapping[str, Any], units: Mapping[str, str]) -> dict[str, Any]:
    """Return the values as plain numbers. One that has a unit is refused unless `units` has its name."""
    return {name: in_unit(name, value, units.get(name)) for name, value in values.items()}


def in_unit(name: str, value: Any, unit: str | None) -> Any:
    """Do that for one value: a number, an array, a `Sequence`, or a list or a function of those."""
    if has_unit(value):
        if not unit:
            raise InvalidParameterValueError(
                f"{name} has a unit, which PyNN would drop; give a plain number in ms, mV, nA, nF, uS or Hz"
            )
        numbers = plain(value, f"1*{unit}")
        return np.array(numbers) if isinstance(numbers, list) else numbers
    if isinstance(value, ArrayParameter) and has_unit(value.value):
        return type(value)(in_unit(name, value.value, unit))
    if isinstance(value, RandomDistribution):
        # Not all of its parameters have the unit of its draws.
        in_pynn_units({f"the {key} of {name}": it for key, it in value.parameters.items()}, {})
    if isinstance(value, FunctionType):
        return lambda *indices: in_unit(name, value(*indices), unit)
    if isinstance(value, list | tuple) and not all(issubclass(it, Real) for it in set(map(type, value))):
        return [in_unit(name, it, unit) for it in value]
    return value


def units_of(model: Any) -> Mapping[str, str]:
    """Return those that PyNN states for a model. A weight has none, since that depends on its target."""
    stated = getattr(model, "units", None)
    return {"delay": "ms", **(stated if isinstance(stated, Mapping) else {})}


class TakesUnits:
    """A model of PyNN's that converts the values which it is made with."""

    def __init__(self, *arguments: Any, **parameters: Any) -> None:
        in_unit(f"an argument of {type(self).__name__}", arguments, None)
        super().__init__(*arguments, **in_pynn_units(parameters, units_of(type(self))))


class FromListConnector(connectors.FromListConnector):
    """Connects by a list, with a row for each synapse."""

    def __init__(self, conn_list: Any, *arguments: Any, **keywords: Any) -> None:
        in_unit("a value in conn_list", conn_list, None)
        super().__init__(conn_list, *arguments, **keywords)
