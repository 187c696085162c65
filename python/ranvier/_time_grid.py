"""Times in single precision, of which only the time step can tell which step they mean.

A time within one rounding error of the end of a step, in the type in which it is given, lies at that end.
For double precision the native side sees to that.
"""

from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ranvier import _native
from ranvier._units import as_written, has_unit, held, ms_of, written
from ranvier.errors import ModelError

_SINGLE_ERROR = float(np.finfo(np.float32).eps)


def on_grid(value: Any, dt: float) -> Any:
    """Put what single precision cannot tell from the end of a step at that end. The rest is `as_written`.

    Numbers that are no times lose nothing by this but their last bit.
    """
    if isinstance(value, list | tuple):
        is_plain = set(map(type, value)) <= {int, float}
        return value if is_plain else [on_grid(it, dt) for it in value]
    dtype = getattr(value, "dtype", None)
    if not (isinstance(dtype, np.dtype) and dtype.kind == "f"):
        return value
    if dtype.itemsize >= 8:
        check_is_not_widened(value, dt)
        return value
    error = float(np.finfo(dtype).eps)
    if has_unit(value):
        ms = ms_of(value)
        return value if ms is None else written(_snapped(ms, error, held(value)[0], dt), "ms")
    if np.ma.is_masked(value):
        return value
    return _snapped(np.asarray(value, np.float64), error, as_written(value), dt)[()]


def check_is_not_widened(value: Any, dt: float) -> None:
    """Refuse a time with a unit that would lie in another step if it was meant in single precision.

    Multiplying by a unit widens single precision to double. The result has the same bits as a time that was
    meant exactly, such as a sample of a recording, so neither meaning can be assumed.
    """
    if not has_unit(value) or (ms := ms_of(value)) is None or np.asarray(value).dtype != np.float64:
        return
    ms = np.ravel(ms)
    # Brian 2 holds all times in seconds, whatever unit they were given in.
    in_each_unit = [np.ravel(np.asarray(value)), ms, *([1000 * ms] if hasattr(value, "dim") else [])]
    with np.errstate(all="ignore"):
        for numbers in (it for it in in_each_unit if _fit_single(it, it).all()):
            # Most times are rounded up, so the end of a step decides. For a delay its middle does.
            ends, middles = np.floor(ms / dt) * dt, (np.ceil(ms / dt - 0.5) + 0.5) * dt
            for border in ends, middles:
                is_doubtful = (abs(ms - border) > 1e-6 * dt) & (abs(ms - border) <= _SINGLE_ERROR * ms)
                # A whole number is exact, unless single precision is too coarse for the border itself.
                is_doubtful &= (numbers.astype(np.float32) % 1 != 0) | _fit_single(
                    border * numbers / ms, numbers
                )
                if is_doubtful.any():
                    raise ModelError(
                        f"{ms[is_doubtful][0]:.15g} ms may be {border[is_doubtful][0]:.12g} ms in single "
                        "precision, which a unit has widened into another step; give such times as plain "
                        "numbers of ms, or with `.astype(np.float32)` after the unit if they were single"
                    )


def _fit_single(meant: NDArray[np.float64], given: NDArray[np.float64]) -> Any:
    """Tell for each number whether single precision makes the `given` one of it, but for a unit's factor."""
    return np.isclose(meant.astype(np.float32), given, rtol=1e-15, atol=0)


def _snapped(ms: NDArray[np.float64], error: float, otherwise: Any, dt: float) -> NDArray[np.float64]:
    """`error` is a share of each time. Whole ms are exact in any type, and so stay."""
    with np.errstate(invalid="ignore", over="ignore"):
        steps = np.round(ms / dt)
        is_near = (abs(steps * dt - ms) <= error * ms) & (steps < 2**32) & (ms % 1 != 0)
    nearest = _native.times_ms(dt, np.where(is_near, steps, 0).astype(np.uint32).ravel())
    return np.where(is_near, nearest.reshape(ms.shape), otherwise)
