"""A script's arrays and times, as a model file wants them."""

from __future__ import annotations

import hashlib
import json
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray


def by_neuron(values: ArrayLike) -> Any:
    """Spell a value for each neuron: as one number if all are equal, or else as a list."""
    array = np.atleast_1d(np.asarray(values, np.float64))
    return float(array[0]) if (array == array[0]).all() else array.tolist()


def part(indices: NDArray[np.int64]) -> Any:
    """Spell ascending indices: as a slice if they are evenly spaced, or else as a list."""
    gaps = np.diff(indices)
    if (gaps != gaps[:1]).any():
        return indices.tolist()
    return {"start": int(indices[0]), "stop": int(indices[-1]) + 1, "step": int(gaps.max(initial=1))}


def member(population: str, size: int, indices: NDArray[np.int64]) -> object:
    """Spell some neurons of a population, by their ascending indices, as a member of a projection's end."""
    return population if len(indices) == size else {"population": population, "neurons": part(indices)}


def nearest_steps(ms: ArrayLike, step_ms: float) -> NDArray[np.float64]:
    """Round times to whole steps. Halves go up, also those that the division left a hair short.

    Rounding them to the even step would put two times that are one step apart onto the same.
    """
    steps = np.asarray(ms, np.float64) / step_ms
    return np.asarray(np.floor(steps + 0.5 + np.clip(1e-15 * steps, 1e-9, 1e-3)))


def delay_steps(ms: ArrayLike, step_ms: float, tics_per_ms: float = 1000.0) -> NDArray[np.float64]:
    """Round delays to whole steps. NEST's arithmetic decides about those that lie halfway between two."""
    tics = round(step_ms * tics_per_ms)
    # NEST takes only a whole number of tics for a step.
    step_ms = tics / tics_per_ms if abs(tics - step_ms * tics_per_ms) <= 1e-6 else step_ms
    return np.floor(np.asarray(ms, np.float64) * (1 / step_ms) + 0.5)


def refractory_period(ms: ArrayLike, step_ms: float) -> Any:
    """Spell one for each neuron. NEST rounds it to microseconds before it rounds it up to steps."""
    given, on_grid = np.asarray(ms, np.float64), nearest_steps(ms, step_ms) * step_ms
    is_barely_longer = (given - on_grid > 1e-9) & (given - on_grid < 0.0005)
    return by_neuron(np.where(is_barely_longer, on_grid, given))


def mixed(*parts: object) -> int:
    """Return a stream that depends on all `parts`, and is unrelated to each."""
    text = json.dumps(parts, default=lambda numpys: numpys.tolist())
    return int.from_bytes(hashlib.sha256(text.encode()).digest()[:4])
