"""PyNN's current sources."""

from __future__ import annotations

from collections.abc import Iterator
from copy import deepcopy
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pyNN import errors
from pyNN.parameters import ArrayParameter, ParameterSpace
from pyNN.standardmodels import electrodes

from ranvier._clock import Clock
from ranvier._fronts import portable
from ranvier._fronts.spelling import by_neuron, nearest_steps, part
from ranvier._text import warn
from ranvier._tree import Tree
from ranvier.pynn import simulator
from ranvier.pynn.generators import PortableState
from ranvier.pynn.protocols import Population
from ranvier.pynn.units import in_pynn_units, units_of
from ranvier.pynn.values import Untranslated, native_factor

PA_PER_NA = native_factor("nA")
# A model lists recorded noise so far ahead, and its run stops for more.
_MOST_LISTED_DRAWS, _MOST_LISTED_VALUES = 1000, 50_000


class CurrentSource(Untranslated):
    """What all current sources share. Their parameters are plain numbers and arrays, in nA and ms."""

    parameter_space: ParameterSpace
    get_schema: Any

    def __init__(self, **parameters: Any) -> None:
        self._state = simulator.state
        self._values: dict[str, Any] = {}
        self._injections: list[tuple[Population, NDArray[np.int64]]] = []
        self._is_recorded = False
        self._number = len(simulator.state.current_sources)
        self.rewind()
        super().__init__(**parameters)
        self._take(self.parameter_space)
        simulator.state.current_sources.append(self)

    def get_parameters(self) -> dict[str, Any]:
        """Return all parameters."""
        return deepcopy(dict(vars(self).get("_values", {})))

    def set_parameters(self, copy: bool = True, **parameters: Any) -> None:
        """Change parameters from now on."""
        for name in parameters.keys() - self._values.keys():
            raise errors.NonExistentParameterError(name, type(self).__name__, self._values)
        self._take(ParameterSpace(in_pynn_units(parameters, units_of(type(self))), self.get_schema()))

    def inject_into(self, cells: Any) -> None:
        """Let the current flow into a population, a view, an assembly or a list of cells."""
        simulator.state.check_is_own(f"this {type(self).__name__}", self._state)
        parts = list(self._state.cell_set(cells).parts())
        if not all(population.celltype.injectable for population, _ in parts):
            raise TypeError("Can't inject current into a spike source.")
        self._injections += parts
        self._changed_at = simulator.state.step
        simulator.state.connect_current()

    def record(self) -> None:
        """Keep the current at each step, for `get_data`."""
        self._is_recorded, simulator.state.is_edited = True, True

    def rewind(self) -> None:
        """Go back to time 0."""
        self._trace, self._changed_at = np.empty(0), 0
        # The start in the model, in steps. Once that has passed, an earlier one is new only in the past.
        self._began = 0

    def next_change(self) -> int | None:
        """Return the step at which the model has to change, although the script does nothing."""
        return None

    def prepare(self, until: int) -> None:
        """Get ready for a run through this step. The current at a time flows in the step after it."""
        if "start" in self._values:
            is_passed = self._began <= simulator.state.step
            self._began = max(self._steps()[0], self._began if is_passed else 0)
        if self._is_recorded:
            now = simulator.state.step
            past = np.pad(self._trace[:now], (0, max(now - len(self._trace), 0)), constant_values=np.nan)
            self._trace = np.concatenate([past, self._current(np.arange(now, until + 1))])

    def native_currents(self) -> Iterator[tuple[Population, Tree]]:
        """Yield an entry of `currents` for each population that it flows into.

        A model must not bring something new only to the past, so one that was changed too late does nothing.
        """
        first, is_too_late = 0, "stop" in self._values and 0 < self._changed_at >= self._steps()[1]
        for population, indices in self._injections:
            current = {"amplitude": 0} if is_too_late else self._native(slice(first, first + len(indices)))
            yield population, {**current, "neurons": part(indices)}
            first += len(indices)

    def _native(self, cells: slice) -> Tree:
        """Spell the current for some of the cells that it flows into, counted over all injections."""
        raise NotImplementedError

    def _current(self, steps: NDArray[np.int64]) -> NDArray[np.float64]:
        """Return the current in nA at the ends of these steps."""
        raise NotImplementedError

    def _take(self, space: ParameterSpace) -> None:
        space.shape = (1,)
        values = dict(self._values)
        for name, lazy in space.items():
            value = np.ravel(lazy.evaluate(simplify=True))[0] if lazy.dtype is float else lazy.base_value
            values[name] = (
                np.array(ArrayParameter(value).value, float) if lazy.dtype is not float else float(value)
            )
        self._values, self._changed_at = self._on_grid(values), simulator.state.step
        simulator.state.note_values()

    def _on_grid(self, values: dict[str, Any]) -> dict[str, Any]:
        return values

    def _steps(self) -> tuple[int, int]:
        """Return the start and the stop in steps."""
        start, stop = (simulator.state.steps_of(min(self._values[it], 1e18)) for it in ("start", "stop"))
        return start, max(start, stop)

    def _span(self) -> Tree:
        start, stop = (max(it, self._began) for it in self._steps())
        return {"start": start * simulator.state.dt, "stop": stop * simulator.state.dt}

    def _is_on(self, steps: NDArray[np.int64]) -> NDArray[np.bool_]:
        start, stop = self._steps()
        return (steps >= start) & (steps < float(stop))

    def _get_data(self) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        if not self._is_recorded:
            raise errors.NothingToWriteError(
                "this current source is not recorded; call its record() before run()"
            )
        return Clock(simulator.state.dt).all_ms(np.arange(len(self._trace))), self._trace.copy()


class DCSource(CurrentSource, electrodes.DCSource):
    """A steady current from `start` to `stop`."""

    def _native(self, cells: slice) -> Tree:
        return {"amplitude": self.amplitude * PA_PER_NA, **self._span()}

    def _current(self, steps: NDArray[np.int64]) -> NDArray[np.float64]:
        return np.where(self._is_on(steps), self.amplitude, 0.0)


class ACSource(CurrentSource, electrodes.ACSource):
    """A sine, which has its `phase` at `start`."""

    def _native(self, cells: slice) -> Tree:
        sine = {"offset": self.offset * PA_PER_NA, "amplitude": self.amplitude * PA_PER_NA}
        sine |= {"frequency": self.frequency, "phase": self._degrees(np.array(0)).item() % 360}
        return {"amplitude": {"sine": sine}, **self._span()}

    def _current(self, steps: NDArray[np.int64]) -> NDArray[np.float64]:
        return np.where(
            self._is_on(steps),
            self.offset + self.amplitude * portable.sin(np.radians(self._degrees(steps))),
            0.0,
        )

    def _degrees(self, steps: NDArray[np.int64]) -> NDArray[np.float64]:
        seconds = (steps - self._steps()[0]) * simulator.state.dt / 1000
        return np.asarray(self.phase + 360 * self.frequency * seconds)


class StepCurrentSource(CurrentSource, electrodes.StepCurrentSource):
    """Each amplitude from its time to the next. Of those whose times round to one step, the last counts.

    If it is given new times after a run, the current that flows goes on until the first of them, as in NEST.
    """

    _last_run: tuple[NDArray[np.float64], NDArray[np.float64]]

    def set_parameters(self, copy: bool = True, **parameters: Any) -> None:
        """Change parameters from now on."""
        super().set_parameters(copy, **parameters)
        self._before_first = float(_amplitudes_at(np.array(simulator.state.step), *self._last_run))

    def rewind(self) -> None:
        """Go back to time 0."""
        super().rewind()
        self._before_first, self._last_run = 0.0, (np.empty(0), np.empty(0))

    def prepare(self, until: int) -> None:
        """Get ready for a run through this step."""
        super().prepare(until)
        if len(self.times) == len(self.amplitudes):
            self._last_run = self._schedule()

    def _schedule(self) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        if self._before_first and len(self.times) and self.times[0] > 0:
            return np.append(0.0, self.times), np.append(self._before_first, self.amplitudes)
        return self.times, self.amplitudes

    def _on_grid(self, values: dict[str, Any]) -> dict[str, Any]:
        times, amplitudes = values["times"], values["amplitudes"]
        if np.any(times < 0) or np.any(np.diff(times) <= 0):
            raise ValueError("the times of a StepCurrentSource must rise, and cannot be negative")
        # A script may set the two one after the other.
        if len(times) != len(amplitudes):
            return values
        steps = nearest_steps(times, simulator.state.dt).astype(np.int64)
        is_last = np.diff(steps, append=np.inf) > 0
        is_lost = ~is_last & (np.diff(amplitudes, append=0) != 0)
        if is_lost.any():
            warn(
                f"{is_lost.sum()} amplitudes of a StepCurrentSource have no effect, the first at "
                f"{times[is_lost][0]:g} ms, since the next time rounds to the same step; shorten the step",
                stacklevel=2,
            )
        return {"times": Clock(simulator.state.dt).all_ms(steps[is_last]), "amplitudes": amplitudes[is_last]}

    def _native(self, cells: slice) -> Tree:
        if len(self.times) == len(self.amplitudes) == 0:
            return {"amplitude": 0}
        times, amplitudes = self._schedule()
        if self._changed_at and len(times) == len(amplitudes):
            steps = nearest_steps(times, simulator.state.dt).astype(np.int64)
            steps = np.unique(np.maximum(steps, self._changed_at))
            times, amplitudes = Clock(simulator.state.dt).all_ms(steps), self._current(steps)
        return {"amplitude": {"times": times.tolist(), "values": (amplitudes * PA_PER_NA).tolist()}}

    def _current(self, steps: NDArray[np.int64]) -> NDArray[np.float64]:
        return _amplitudes_at(steps, *self._schedule())


def _amplitudes_at(
    steps: NDArray[np.int64], times: NDArray[np.float64], amplitudes: NDArray[np.float64]
) -> NDArray[np.float64]:
    passed = np.searchsorted(nearest_steps(times, simulator.state.dt), steps, side="right")
    return np.append(0.0, amplitudes)[passed]


class NoisyCurrentSource(CurrentSource, electrodes.NoisyCurrentSource):
    """Gaussian noise that is drawn anew every `dt`, for each cell by itself.

    The ranks draw it, unless it is recorded. Then it is drawn here, and its mean over the cells
    is kept. As in NEST, a new `mean` or `stdev` waits for the next draw.
    """

    def rewind(self) -> None:
        """Go back to time 0."""
        super().rewind()
        # The mean and the deviation of the last run, if it flowed into a cell.
        self._law: tuple[float, float] | None = None
        # All that decided the draws which the model lists.
        self._listed: object = None

    def next_change(self) -> int | None:
        """Return the step of a draw that has a new law, or that the model does not list."""
        return min(filter(None, (self._waits_until(), self._listed_until())), default=None)

    def _listed_until(self) -> int | None:
        """Recorded draws are listed in stretches that do not depend on the length of a run."""
        if not self._is_recorded:
            return None
        now, (start, stop) = simulator.state.step, self._steps()
        draws = int(np.clip(_MOST_LISTED_VALUES // self._cells, 1, _MOST_LISTED_DRAWS))
        length = draws * max(simulator.state.steps_of(self.dt), 1)
        return min(start + (max(now - start, 0) // length + 1) * length, stop) if now < stop else None

    @property
    def _cells(self) -> int:
        return max(sum(len(it) for _, it in self._injections), 1)

    def _waits_until(self) -> int | None:
        """Return the step of the next draw, if that is to come and has a new mean or deviation."""
        now, (start, stop) = simulator.state.step, self._steps()
        start, interval = max(start, self._began), max(simulator.state.steps_of(self.dt), 1)
        if self._law in (None, (self.mean, self.stdev)) or not start < now < stop:
            return None
        return now + left if (left := (start - now) % interval) else None

    def prepare(self, until: int) -> None:
        """Get ready for a run through this step."""
        if self._injections and self._law != (self.mean, self.stdev) and not self._waits_until():
            self._law, simulator.state.is_edited = (self.mean, self.stdev), True
            self._changed_at = simulator.state.step
        super().prepare(until)

    def _native(self, cells: slice) -> Tree:
        if not self._is_recorded:
            mean, stdev = self._law or (self.mean, self.stdev)
            noise = {"gaussian": {"std": stdev * PA_PER_NA, "interval": self.dt}}
            return {"amplitude": mean * PA_PER_NA, "noise": noise, **self._span()}
        steps, currents = self._drawn
        values = [by_neuron(row[cells] * PA_PER_NA) for row in currents]
        return {"amplitude": {"times": (steps * simulator.state.dt).tolist(), "values": values}}

    def _current(self, steps: NDArray[np.int64]) -> NDArray[np.float64]:
        last = self._listed_until()
        if (listed := (last, self._law, self._cells, dict(self._values))) != self._listed:
            self._draw(np.arange(steps[0], (last or steps[0]) + 1))
            self._listed = listed
        firsts, currents = self._drawn
        return np.asarray(currents.mean(axis=1)[firsts.searchsorted(steps, "right") - 1])

    def _draw(self, steps: NDArray[np.int64]) -> None:
        state = simulator.state
        interval = state.steps_of(self.dt)
        if interval < 1 or not np.isclose(interval * state.dt, self.dt):
            raise errors.InvalidParameterValueError(
                f"the dt of a NoisyCurrentSource is {self.dt:g} ms; give a multiple of {state.dt:g} ms"
            )
        # A draw is known by the step at which it begins, so a source that is started again draws anew.
        draws = np.where(self._is_on(steps), steps - (steps - self._steps()[0]) % interval, -1)
        is_new = np.diff(draws, prepend=-2) != 0
        currents = np.zeros((is_new.sum(), self._cells))
        mean, stdev = self._law or (self.mean, self.stdev)
        # Of a `Generator`, NumPy keeps only the raw bits the same from version to version.
        for row, draw in zip(currents, draws[is_new].tolist(), strict=True):
            if draw >= 0:
                key = [state.seed, state.options.get("trial", 0), state.segment_counter, self._number, draw]
                row[:] = PortableState(np.random.PCG64(key)).normal(mean, stdev, len(row))
        state.streams.has_served_script = True
        self._drawn, state.is_edited = (steps[is_new], currents), True
