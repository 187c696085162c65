"""Numbers that mean more than NumPy would make of them: those with a unit, and those in single precision.

Values of Brian 2 and `quantities` are recognised without importing either. A time delta has a unit too.
A model file writes such a value as a string, as in `"10*ms"`. The native side knows what the units mean.
"""

from __future__ import annotations

from datetime import timedelta
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ranvier import _native
from ranvier.errors import ModelError

# Time steps that are powers of two are multiples of this, in ms. Times on their grids are exact in binary.
_FINEST_BINARY_STEP = 2**-7
# In ms. A coarser last bit may be all that tells a time from that of the step before.
_COARSEST_LAST_BIT = 2**-9


def has_unit(value: object) -> bool:
    """Whether it is a number or an array with a unit, which NumPy would drop without a word."""
    is_of_brian = hasattr(getattr(value, "dim", None), "get_dimension")
    return is_of_brian or hasattr(value, "dimensionality") or _is_time_delta(value)


def holds_unit(value: object) -> bool:
    """Whether it has a unit, or is a string like `"1*nA"`, or is a list with such an item."""
    if not isinstance(value, list | tuple):
        return has_unit(value) or isinstance(value, str)
    return not set(map(type, value)) <= {int, float} and any(map(holds_unit, value))


def is_timed_array(value: object) -> bool:
    """Whether it is a `TimedArray` of Brian 2."""
    return has_unit(value) and all(hasattr(value, name) for name in ("dim", "dt", "values"))


def spelt(value: Any) -> object:
    """Return a value with a unit as a model file has it."""
    if is_timed_array(value):
        samples = _in_held_unit(value.values, _si_unit_of_brian(value.dim))
        return {"interval": _rounded(1000 * float(value.dt)), "values": written(*samples)}
    # Most angles of a model are in degrees, and would take a bare number of radians for that.
    return written(held(value)[0], "radian") if _is_angle(value) else written(*held(value))


def held(value: Any) -> tuple[NDArray[np.float64], str]:
    """Return the numbers of a value or of a string like `"0.2*nF"` in ms, mV, pA and so on, and that unit."""
    if isinstance(value, str):
        return _in_held_unit(1, value)
    if isinstance(value, list | tuple):
        items = (held(it) if holds_unit(it) else (as_written(it), "1") for it in value)
        numbers, units = zip(*items, strict=True)
        if len(set(units)) > 1:
            raise ModelError(
                "the items of this list differ in their units; give each a unit of the same kind"
            )
        return np.array(numbers), units[0]
    if _is_time_delta(value):
        deltas = np.asarray(value.to_numpy() if hasattr(value, "to_numpy") else value, "timedelta64")
        if np.datetime_data(deltas.dtype)[0] == "generic":
            raise ModelError(f"the time delta {value} has no unit; give it one, or give a number of ms")
        return np.asarray(deltas / np.timedelta64(1, "ms")), "ms"
    if hasattr(value, "simplified"):
        return _held_of_quantities(as_written(value.magnitude) * value.units)
    if hasattr(value, "dim"):
        return _in_held_unit(as_written(np.asarray(value)), _si_unit_of_brian(value.dim))
    raise ModelError(f'{value} has a unit of an unknown library; give it as a string, as in "10*ms"')


def written(numbers: NDArray[np.float64], unit: str) -> object:
    """Return the reverse of `held`, for a model file. Rates are in Hz there, as scripts have them."""
    if numbers.ndim > 0:
        return [written(it, unit) for it in numbers]
    if unit == "kHz":
        return f"{1000 * numbers:.15g}*Hz"
    return float(numbers) if unit == "1" else f"{numbers:.15g}*{unit}"


def plain(value: Any, unit: str) -> Any:
    """Return numbers in this `unit` if the value has one, as `"10*ms"` has, and else the value as written."""
    if not holds_unit(value):
        return as_written(value)
    (number, its_unit), (factor, wanted_unit) = held(value), held(unit)
    if its_unit != wanted_unit:
        raise ModelError(f"{value} cannot be converted to {unit}; give a unit of that kind")
    return np.vectorize(_rounded, otypes=[np.float64])(number / factor).tolist()


def in_degrees(angle: Any) -> Any:
    """Return plain degrees for an angle with a unit, or for a list of them. Anything else stays as it is."""
    if isinstance(angle, list | tuple) and holds_unit(angle):
        return [in_degrees(it) for it in angle]
    if not _is_angle(angle):
        return angle
    return np.vectorize(_rounded, otypes=[np.float64])(as_written(angle.magnitude) * _degrees(angle)).tolist()


def in_cycles(frequency: Any) -> Any:
    """Return a frequency in turns, and not in radians, if its unit has an angle. Else it stays as it is."""
    return frequency / (2 * np.pi) if _power_of_radian(frequency) == 1 else frequency


def as_written(value: Any) -> Any:
    """Widen single precision by its digits. By its bits, 10.1 ms would round up to the step of 10.2.

    It takes a number or an array of NumPy, a series of pandas, or a list of those, and leaves all else alone.
    """
    if isinstance(value, list | tuple):
        is_plain = set(map(type, value)) <= {int, float}
        return value if is_plain else [as_written(it) for it in value]
    dtype = getattr(value, "dtype", None)
    if not (isinstance(dtype, np.dtype) and dtype.kind == "f" and dtype.itemsize < 8) or has_unit(value):
        return value
    short = value.to_numpy() if hasattr(value, "to_numpy") else np.asanyarray(value)
    if np.ma.is_masked(short):
        return value
    # A decimal fraction fills all bits. So 10000.09375, with bits to spare, is meant as it is.
    with np.errstate(invalid="ignore", over="ignore"):
        is_exact = short % np.maximum(16 * np.spacing(abs(short)), _FINEST_BINARY_STEP) == 0
    return np.where(is_exact, short, _digits_of(short))[()]


def ms_of(value: Any) -> NDArray[np.float64] | None:
    """Return the ms of a time of Brian 2 or `quantities` by its bits, and `None` for anything else."""
    if hasattr(value, "simplified"):
        factor, unit = _held_of_quantities(value.units)
    elif hasattr(value, "dim") and not is_timed_array(value):
        factor, unit = _in_held_unit(1, _si_unit_of_brian(value.dim))
    else:
        return None
    return np.asarray(value).astype(np.float64) * factor if unit == "ms" else None


def _digits_of(short: NDArray[Any]) -> NDArray[np.float64]:
    """Arithmetic leaves the last bit wrong, so a number that is next to one of six digits means that one."""
    wide = short.astype(np.float64)
    with np.errstate(all="ignore"):
        scale = 10 ** (5 - np.floor(np.log10(abs(wide))))
        rounded = np.round(wide * scale) / scale
        last_bit = np.spacing(abs(short))
        is_next = (abs(rounded.astype(short.dtype) - short) <= last_bit) & (last_bit <= _COARSEST_LAST_BIT)
    is_next &= (short.dtype == np.float32) & (scale < 1e22)
    return np.where(is_next, rounded, short.astype(bytes).astype(np.float64))


def _is_time_delta(value: object) -> bool:
    return isinstance(value, timedelta) or getattr(getattr(value, "dtype", None), "kind", None) == "m"


def _is_angle(value: Any) -> bool:
    """Whether it is an angle of `quantities`. Those of Brian 2 are plain numbers."""
    return _power_of_radian(value) == 1 and not value.simplified.dimensionality


def _power_of_radian(value: Any) -> float:
    """Return how often an angle is a factor of its unit, which `simplified` forgets."""

    def of_unit(unit: Any) -> float:
        is_derived = unit not in unit.definition.dimensionality
        return 1 if unit.name == "radian" else _power_of_radian(unit.definition) if is_derived else 0

    units = value.dimensionality.items() if hasattr(value, "simplified") else ()
    return float(sum(power * of_unit(unit) for unit, power in units))


def _degrees(angle: Any) -> float:
    return float(np.degrees(float(angle.units.simplified.magnitude)))


def _held_of_quantities(value: Any) -> tuple[NDArray[np.float64], str]:
    in_si = value.simplified
    powers = {it.symbol: power for it, power in in_si.dimensionality.items()}
    return _in_held_unit(in_si.magnitude, _product(powers))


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
