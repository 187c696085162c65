"""Functions that give the same bits everywhere. NumPy's round differently from one CPU to the next."""

from __future__ import annotations

from functools import partial

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ranvier import _native


def apply(name: str, *arguments: ArrayLike) -> NDArray[np.float64]:
    """Apply the function that has this name in C to numbers or arrays, which are broadcast."""
    arrays = np.broadcast_arrays(*(np.asarray(it, np.float64) for it in arguments))
    return _native.portable(name, *(it.flatten() for it in arrays)).reshape(arrays[0].shape)


cos, exp, log, log1p, power, sin = (partial(apply, it) for it in ("cos", "exp", "log", "log1p", "pow", "sin"))
