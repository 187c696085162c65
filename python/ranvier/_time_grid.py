"""Times in single precision, of which only the time step can tell which step they mean."""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ranvier import _native
from ranvier._units import as_written, has_unit, held, is_of_a_clock, is_same, ms_of, written

# Times are not taken to lie by chance as close to their steps as they would once in a million trains.
_NO_CHANCE = 1e-6
# By this share a time in single precision may be off after a change of its unit, whose factor is rounded too.
_THREE_ROUNDINGS = 3 * 2**-24


def on_grid(value: Any, dt: float) -> Any:
    """Put what single precision cannot tell from the end of a step at that end. The rest is `as_written`.

    From seven digits on, only `dt` says which time a number means. Numbers that are no times lose nothing
    by this but their last bit.
    """
    if isinstance(value, list | tuple):
        is_plain = set(map(type, value)) <= {int, float}
        return value if is_plain else [on_grid(it, dt) for it in judged_together(value, dt)]
    if not has_unit(value):
        written_out = as_written(value)
        is_single = getattr(getattr(value, "dtype", None), "itemsize", 0) == 4 and written_out is not value
        return _snapped(np.asarray(value, np.float64), written_out, dt)[()] if is_single else written_out
    ms = ms_of(value)
    if ms is None or not _was_single(value, ms, dt):
        return value
    return written(_snapped(ms, held(value)[0], dt), "ms")


def judged_together(value: Any, dt: float) -> Any:
    """Put times at the ends of their steps if only the list that holds them shows that they were single.

    Alone, a time that a unit has widened may look like the tick of a clock. The lists may be nested, and
    within dictionaries.
    """
    if isinstance(value, dict):
        return {key: judged_together(it, dt) for key, it in value.items()}
    if not _is_mixed_list(value):
        return value
    times = [(it, ms) for it in _items(value) if (ms := ms_of(it)) is not None and _fits_single(it, ms)]
    ticks = [it for it, _ in times if is_of_a_clock(it)]
    if ticks:
        all_ms = np.concatenate([ms.ravel() for _, ms in times])
        if _is_near_steps(all_ms, dt) and (len(ticks) < len(times) or _is_no_chance(all_ms, dt)):
            return _with_snapped(value, set(map(id, ticks)), dt)
    return _with_snapped(value, set(), dt)


def _is_mixed_list(value: Any) -> bool:
    return isinstance(value, list | tuple) and not set(map(type, value)) <= {int, float, str}


def _items(values: Any) -> Iterator[Any]:
    for it in values:
        if _is_mixed_list(it):
            yield from _items(it)
        elif has_unit(it):
            yield it


def _with_snapped(value: Any, ids: set[int], dt: float) -> Any:
    """Each time keeps its kind and unit."""
    if _is_mixed_list(value):
        return [_with_snapped(it, ids, dt) for it in value]
    if id(value) in ids and (ms := ms_of(value)) is not None:
        is_time = (ms > 0) & (ms < np.inf)
        return value * np.divide(_snapped(ms, ms, dt), ms, out=np.ones_like(ms), where=is_time)
    return judged_together(value, dt) if isinstance(value, dict) else value


def _was_single(time: Any, ms: NDArray[np.float64], dt: float) -> bool:
    """The ticks of a clock fit whatever they were, so those count only if they follow the grid."""
    if not _fits_single(time, ms):
        return False
    return not is_of_a_clock(time) or (_is_near_steps(ms, dt) and _is_no_chance(ms, dt))


def _fits_single(time: Any, ms: NDArray[np.float64]) -> bool:
    """Whether a time fits single precision in its own unit, in ms or in seconds.

    Multiplying by a unit may widen it, and a later change of the unit then fills the other bits.
    """
    with np.errstate(invalid="ignore", over="ignore"):
        return any(is_same(it, it.astype(np.float32)) for it in (ms, ms / 1000, np.asarray(time)))


def _is_near_steps(ms: NDArray[np.float64], dt: float) -> bool:
    """Whether rounding explains how far each time is from the end of a step."""
    ms = ms[np.isfinite(ms)]
    return bool(np.all(_distances(ms, dt) <= _THREE_ROUNDINGS * ms))


def _is_no_chance(ms: NDArray[np.float64], dt: float) -> bool:
    """Whether the times are closer to the ends of steps than those of a recording would be."""
    ms = ms[np.isfinite(ms)]
    # A regular train is as close to its steps as its first spike, so each place within a ms counts once.
    places = len(np.unique(np.round(ms % 1, 6)))
    return bool((2 * _distances(ms, dt).max(initial=0) / dt) ** places <= _NO_CHANCE)


def _distances(ms: NDArray[np.float64], dt: float) -> NDArray[np.float64]:
    return abs(np.round(ms / dt) * dt - ms)


def _snapped(ms: NDArray[np.float64], otherwise: NDArray[np.float64], dt: float) -> NDArray[np.float64]:
    with np.errstate(invalid="ignore", over="ignore"):
        steps = np.round(ms / dt)
        is_near = (abs(steps * dt - ms) <= _THREE_ROUNDINGS * ms) & (steps < 2**32) & (ms % 1 != 0)
    nearest = _native.times_ms(dt, np.where(is_near, steps, 0).astype(np.uint32).ravel())
    return np.where(is_near, nearest.reshape(ms.shape), otherwise)
