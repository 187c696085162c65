"""Between steps and milliseconds. The arithmetic is native, so that times equal those of the exports."""

import math
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ranvier import _native
from ranvier._arguments import number
from ranvier._time_grid import on_grid
from ranvier._units import plain
from ranvier.errors import UsageError


@dataclass(frozen=True)
class Clock:
    """The time grid of a run."""

    dt: float

    def ms(self, step: int) -> float:
        """Return the time at which a step ends."""
        return _native.time_ms(self.dt, int(step))

    def all_ms(self, steps: NDArray[np.integer]) -> NDArray[np.float64]:
        """Return the times at which steps end."""
        return _native.times_ms(self.dt, np.asarray(steps, np.uint32))

    def time(self, value: Any, name: str = "a time") -> float:
        """Return in ms a time that a script gives, perhaps with a unit or in single precision."""
        if type(value) in (int, float):
            return float(value)
        return number(name, plain(on_grid(value, self.dt), "ms"), "one number of ms")

    def end_of(self, duration: float) -> float:
        """Return the time at which a run of this duration ends, which the command rounds up to the grid."""
        step = self.step_until(duration)
        return self.ms(step) if duration >= 0 and step < 2**32 - 1 else duration

    def step_until(self, time: float) -> int:
        """Return the first step that ends at this time or later."""
        return int(self.steps_until([time])[0])

    def steps_until(self, times: ArrayLike) -> NDArray[np.uint32]:
        """The same for each of these times. That is the step that fires a spike."""
        return _native.first_steps_from(self.dt, np.asarray(times, np.float64))

    def nearest_steps(self, length: float) -> int:
        """Return the number of steps that is nearest to a length, such as that of a bin."""
        return _native.nearest_steps(self.dt, length)

    def check_is_reachable(self, time: float) -> None:
        """Refuse a time that no run has a step for, such as infinity."""
        if not abs(time) < self.ms(2**32 - 1):
            raise UsageError(
                f"a run cannot last {time:g} ms; to go on until you stop it, run shorter times in a loop"
            )

    def whole_steps(self, duration: float) -> int:
        """Return the steps of one stage of a run. Rounding it would add up over the stages."""
        self.check_is_reachable(duration)
        if (steps := _native.whole_steps(self.dt, abs(duration))) is None:
            raise UsageError(
                f"{duration:.15g} ms is not a whole number of steps of {self.dt:g} ms; "
                f"run for {self.ms(max(self.nearest_steps(duration), 1)):.15g} ms, or change the time step"
            )
        return steps if duration >= 0 else -steps

    def span(self, start: float | None, stop: float | None, first: int, last: int) -> tuple[int, int]:
        """Return the steps that bound the times in (start, stop], as far as they lie in (first, last]."""
        start = -math.inf if start is None else self.time(start, "start")
        stop = math.inf if stop is None else self.time(stop, "stop")
        if not start <= stop:
            raise UsageError(
                f"no time lies between start={start} and stop={stop}; give the earlier one as start"
            )
        after, through = (min(max(_native.last_step_by(self.dt, ms), first), last) for ms in (start, stop))
        return after, through
