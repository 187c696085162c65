"""Between steps and milliseconds."""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from ranvier.errors import UsageError


@dataclass(frozen=True)
class Clock:
    """The time grid of a run."""

    dt: float

    def ms(self, step: int) -> float:
        """Return the time at which a step ends."""
        return float(self.all_ms(np.array([step]))[0])

    def all_ms(self, steps: NDArray[np.integer]) -> NDArray[np.float64]:
        """Return the times at which steps end."""
        # Dividing gives 0.3 where multiplying gives 0.30000000000000004.
        return np.asarray(steps / (1 / self.dt))

    def span(self, start: float | None, stop: float | None, first: int, last: int) -> tuple[int, int]:
        """Return the steps that bound the times in (start, stop], as far as they lie in (first, last]."""
        start, stop = -math.inf if start is None else start, math.inf if stop is None else stop
        if not start <= stop:
            raise UsageError(
                f"no time lies between start={start} and stop={stop}; give the earlier one as start"
            )
        after, through = (math.floor(min(max(ms / self.dt + 1e-6, first), last)) for ms in (start, stop))
        return after, through
