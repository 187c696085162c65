"""Times in single precision, of which only the time step can tell which step they mean.

A time within one rounding error of the end of a step, in the type in which it is given, lies at that end.
For double precision the native side sees to that.
"""

from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ranvier import _native
from ranvier._units import FINEST_BINARY_STEP, as_written, has_unit, held, ms_of, written
from ranvier.errors import ModelError

# The clocks of recordings tick at multiples of one of these: 1 MHz, 128 kHz and 2¹⁶ Hz.
_TICKS_MS = (1e-3, FINEST_BINARY_STEP, 1000 / 2**16)
# Those of 1,024 kHz and 2²⁰ Hz.
_RARE_TICKS_MS = (2**-10, 1000 / 2**20)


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
        ms = ms_of(value) if has_unit(value) else None
        if ms is None or not _were_widened(np.ravel(np.asarray(value)), np.ravel(ms), dt):
            return value
        error = float(np.finfo(np.float32).eps)
        return written(_snapped(ms, error, np.round(2 * ms / dt) * dt / 2, dt), "ms")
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


def _were_widened(numbers: NDArray[np.float64], ms: NDArray[np.float64], dt: float) -> bool:
    """Say whether a unit has taken times on the grid from single to double precision, and so to other steps.

    The ticks of a clock fit single precision whatever they were, and count as they are. If only a
    far quicker clock could have made these times, they are refused.
    """
    with np.errstate(invalid="ignore", over="ignore"):
        were_single = any(np.allclose(it.astype(np.float32), it, rtol=1e-15, atol=0) for it in (numbers, ms))
        halves = np.round(2 * ms / dt)
        excess = ms - halves * dt / 2
        are_on_grid = (abs(excess) <= np.finfo(np.float32).eps * ms).all()
        # Most times are rounded up, and a delay to the nearest step.
        moves = np.where(halves % 2, -excess, excess) > 1e-6 * dt
        moves &= ~_are_ticks(ms, _TICKS_MS)
    if not (were_single and are_on_grid and moves.any()):
        return False
    if _are_ticks(ms[moves], _RARE_TICKS_MS).all():
        raise ModelError(
            f"{ms[moves][0]:.15g} ms may be {ms[moves][0]:.7g} ms in single precision, which a unit has "
            "widened into another step; give such times with `.astype(np.float32)`, or as plain numbers of ms"
        )
    return True


def _are_ticks(ms: NDArray[np.float64], ticks: tuple[float, ...]) -> Any:
    return np.any([np.isclose(ms / it, np.round(ms / it), rtol=1e-15, atol=0) for it in ticks], axis=0)
