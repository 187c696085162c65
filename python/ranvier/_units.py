"""Values that carry a unit: those of Brian 2 and `quantities`, recognised without importing either.

A model file writes such a value as a string, as in `"10*ms"`. The native side knows what the units mean.
"""

from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ranvier import _native
from ranvier.errors import ModelError


def has_unit(value: object) -> bool:
    """Whether it is a number or an array with a unit, which NumPy would drop without a word."""
    return hasattr(value, "dimensionality") or hasattr(getattr(value, "dim", None), "get_dimension")


def holds_unit(value: object) -> bool:
    """Whether it has a unit, or is a string like `"1*nA"`, or is a list with such an item."""
    if not isinstance(value, list | tuple):
        return has_unit(value) or isinstance(value, str)
    return not set(map(type, value)) <= {int, float} and any(map(holds_unit, value))


def is_timed_array(value: object) -> bool:
    """Whether it is a `TimedArray` of Brian 2."""
    return has_unit(value) and hasattr(value, "dt") and hasattr(value, "values")


def spelt(value: Any) -> object:
    """Return a value with a unit as a model file has it."""
    if is_timed_array(value):
        samples = _in_held_unit(value.values, _si_unit_of_brian(value.dim))
        return {"interval": _rounded(1000 * float(value.dt)), "values": written(*samples)}
    return written(*held(value))


def held(value: Any) -> tuple[NDArray[np.float64], str]:
    """Return the numbers of a value or of a string like `"0.2*nF"` in ms, mV, pA and so on, and that unit."""
    if isinstance(value, str):
        return _in_held_unit(1, value)
    if isinstance(value, list | tuple):
        numbers, units = zip(*(held(it) if holds_unit(it) else (it, "1") for it in value), strict=True)
        if len(set(units)) > 1:
            raise ModelError(
                "the items of this list differ in their units; give each a unit of the same kind"
            )
        return np.array(numbers), units[0]
    if hasattr(value, "simplified"):
        in_si = (as_written(value.magnitude) * value.units).simplified
        powers = {it.symbol: power for it, power in in_si.dimensionality.items()}
        return _in_held_unit(in_si.magnitude, _product(powers))
    if hasattr(value, "dim"):
        return _in_held_unit(value, _si_unit_of_brian(value.dim))
    raise ModelError(f'{value} has a unit of an unknown library; give it as a string, as in "10*ms"')


def written(numbers: NDArray[np.float64], unit: str) -> object:
    """Return the reverse of `held`, for a model file. Rates are in Hz there, as scripts have them."""
    if numbers.ndim > 0:
        return [written(it, unit) for it in numbers]
    if unit == "kHz":
        return f"{1000 * numbers:.15g}*Hz"
    return float(numbers) if unit == "1" else f"{numbers:.15g}*{unit}"


def plain(value: Any, unit: str) -> Any:
    """Return numbers in this `unit` if the value has one, as `"10*ms"` has, and else the value as it is."""
    if not holds_unit(value):
        return value
    (number, its_unit), (factor, wanted_unit) = held(value), held(unit)
    if its_unit != wanted_unit:
        raise ModelError(f"{value} cannot be converted to {unit}; give a unit of that kind")
    return np.vectorize(_rounded, otypes=[np.float64])(number / factor).tolist()


def as_written(times: Any) -> Any:
    """Widen an array of single precision by its digits. Otherwise 10.1 would round up to the step of 10.2."""
    is_short = type(times) is np.ndarray and times.dtype in (np.float16, np.float32)
    return times.astype(str).astype(np.float64) if is_short else times


def _si_unit_of_brian(dimension: Any) -> str:
    return _product({base: dimension.get_dimension(base) for base in ("m", "kg", "s", "A", "K", "mol", "cd")})


def _product(powers: dict[str, float]) -> str:
    return "*".join(["1", *(f"{base}**{power}" for base, power in powers.items() if power)])


def _in_held_unit(numbers: Any, unit: str) -> tuple[NDArray[np.float64], str]:
    factor, held_unit = _native.held_unit(unit)
    return np.vectorize(_rounded, otypes=[np.float64])(np.asarray(numbers, np.float64) * factor), held_unit


def _rounded(number: float) -> float:
    """Drop the last bits, which a conversion leaves: 0.07 V is 70 mV, and not 70.00000000000001."""
    return float(f"{number:.15g}")
