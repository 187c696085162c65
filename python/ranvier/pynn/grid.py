"""The time step of the last `setup()`, for cell types and sequences. PyNN makes those without a simulator."""

import numpy as np
from numpy.typing import ArrayLike, NDArray
from pyNN.common.control import DEFAULT_TIMESTEP

dt: float = DEFAULT_TIMESTEP


def nearest_steps(ms: ArrayLike, step_ms: float) -> NDArray[np.float64]:
    """Round times to whole steps. Halves go up, also those that the division left a hair short.

    Rounding them to the even step would put two times that are one step apart onto the same.
    """
    steps = np.asarray(ms, np.float64) / step_ms
    return np.asarray(np.floor(steps + 0.5 + np.clip(1e-15 * steps, 1e-9, 1e-3)))
