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


def on_grid(value: Any, dt: float) -> Any:
    """Put what single precision cannot tell from the end of a step at that end. The rest is `as_written`.

    Numbers that are no times lose nothing by this but their last bit.
    """
    if isinstance(value, list | tuple):
        is_plain = set(map(type, value)) <= {int, float}
        return value if is_plain else [on_grid(it, dt) for it in value]
    dtype = getattr(value, "dtype", None)
    if not (isinstance(dtype, np.dtype) and dtype.kind == "f" and dtype.itemsize < 8):
        return value
    error = float(np.finfo(dtype).eps)
    if has_unit(value):
        ms = ms_of(value)
        return value if ms is None else written(_snapped(ms, error, held(value)[0], dt), "ms")
    if np.ma.is_masked(value):
        return value
    return _snapped(np.asarray(value, np.float64), error, as_written(value), dt)[()]


def _snapped(ms: NDArray[np.float64], error: float, otherwise: Any, dt: float) -> NDArray[np.float64]:
    """`error` is a share of each time. Whole ms are exact in any type, and so stay."""
    with np.errstate(invalid="ignore", over="ignore"):
        steps = np.round(ms / dt)
        is_near = (abs(steps * dt - ms) <= error * ms) & (steps < 2**32) & (ms % 1 != 0)
    nearest = _native.times_ms(dt, np.where(is_near, steps, 0).astype(np.uint32).ravel())
    return np.where(is_near, nearest.reshape(ms.shape), otherwise)
