"""What is recorded of a population, and its way from the store into Neo's objects."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

import neo
import numpy as np
import quantities as pq
from numpy.typing import NDArray
from pyNN import recording

from ranvier._fronts.spelling import part
from ranvier._tree import Tree
from ranvier.pynn import blocks, files, simulator
from ranvier.pynn.differences import Difference
from ranvier.pynn.units import in_unit


class Recorder(recording.Recorder):
    """It holds only earlier segments. The present one is read from the store, since the last `clear`."""

    _simulator = simulator
    sampling_interval: float

    def native_record(self) -> Tree:
        """Return the population's `record`."""
        record: Tree = {"spikes": False}
        for variable, cells in self.recorded.items():
            if cells and variable.name == "spikes":
                record["spikes"] = {"neurons": part(self._indices(cells))}
            elif cells:
                name, _ = self.population.celltype.native_variable(variable.name)
                record[name] = {"neurons": part(self._indices(cells)), "interval": self.sampling_interval}
        return record

    def record(self, variables: Any, ids: Any, sampling_interval: Any = None, locations: Any = None) -> None:
        """Convert the interval before PyNN compares it with that of the cells which are recorded already."""
        super().record(variables, ids, in_unit("sampling_interval", sampling_interval, "ms"), locations)

    # `clear` here and in the populations lets a later call return only what is new; no gain was measured. It
    # is off, as in PyNN, because the data are then gone. Turn it on to read a long run piece by piece
    # (journal/bugs/pynn-cleared-too-early.md).
    def get(
        self,
        variables: Any,
        gather: bool = False,
        filter_ids: Iterable[int] | None = None,
        clear: bool = False,
        annotations: dict[str, Any] | None = None,
        locations: Any = None,
    ) -> Any:
        """Return the recorded data as a block of Neo's, which shares nothing with what is kept here."""
        self._check_is_current()
        population, simulator.state.has_shown_draws = self.population, True
        wanted = variables if variables == "all" else self._localize_variables(variables, locations)
        names = None if wanted == "all" else [it.name for it in wanted]
        ids = np.fromiter(population.all_cells if filter_ids is None else filter_ids, np.int64)
        block = neo.Block(population.label, population.describe())
        block.segments.extend([blocks.selection(it, names, population, ids) for it in self.cache])
        if simulator.state.running:
            block.segments.append(self._get_current_segment(filter_ids, wanted))
        block.rec_datetime = block.segments[0].rec_datetime if block.segments else None
        block.annotate(**self.metadata | (annotations or {}))
        if clear:
            self.clear()
        return block

    def write(
        self,
        variables: Any,
        file: Any = None,
        gather: bool = False,
        filter_ids: Iterable[int] | None = None,
        clear: bool = False,
        **others: Any,
    ) -> None:
        """Write the recorded data. They are cleared only once that has succeeded."""
        files.write(self.get(variables, gather, filter_ids, **others), file or self.file)
        if clear:
            self.clear()

    def count(self, *arguments: Any, **keywords: Any) -> Any:
        """Return the number of spikes of each cell."""
        self._check_is_current()
        simulator.state.has_shown_draws = True
        return super().count(*arguments, **keywords)

    def _check_is_current(self) -> None:
        simulator.state.check_is_own(self.population.name, self.population.state)

    def _record(self, variable: Any, new_ids: set[int], sampling_interval: float | None = None) -> None:
        if sampling_interval is not None and variable.name != "spikes":
            self.sampling_interval = sampling_interval
        simulator.state.is_edited = True

    def _reset(self) -> None:
        simulator.state.is_edited = True
        if simulator.state.step:
            Difference.RECORDED_AGAIN.report()

    def _clear_simulator(self) -> None:
        """The store keeps everything. PyNN has moved the time from which it is read."""
        if simulator.state.step and any(cells for it, cells in self.recorded.items() if it.name != "spikes"):
            Difference.CLEARED.report()

    def store_to_cache(self, annotations: dict[str, Any] | None = None) -> None:
        """Keep the segment that ends. PyNN would drop all of it after a `clear`, even what was run since."""
        self.clear_flag = self._start_step() == simulator.state.step
        super().store_to_cache(annotations)

    def _get_current_segment(self, *arguments: Any, **keywords: Any) -> Any:
        segment = super()._get_current_segment(*arguments, **keywords)
        for signal in segment.analogsignals:
            signal.t_start = simulator.state.time_of(self._sample_steps().start) * pq.ms
        return segment

    def _get_spiketimes(self, ids: list[int], clear: bool = False) -> Any:
        if not ids:
            return {}
        indices, times = self._spikes()
        is_wanted = np.isin(indices, self._indices(ids))
        return indices[is_wanted] + int(self.population.first_id), times[is_wanted]

    def _local_count(self, variable: Any, filter_ids: Iterable[int] | None = None) -> dict[int, int]:
        counts = np.bincount(self._spikes()[0], minlength=self.population.size)
        indices = self._indices(self.filter_recorded(variable, filter_ids))
        return dict(
            zip((indices + int(self.population.first_id)).tolist(), counts[indices].tolist(), strict=True)
        )

    def _get_all_signals(
        self, variable: Any, ids: list[int], clear: bool = False
    ) -> tuple[NDArray[np.float64], None]:
        """Return a row for each time and a column for each cell. It is NaN before a cell was recorded."""
        state, steps, indices = simulator.state, self._sample_steps(), self._indices(ids)
        signals = np.full((len(steps), len(indices)), np.nan)
        if steps.start == 0:
            signals[0] = self.population.first_values[variable.name][indices]
        column_of = np.full(self.population.size, -1)
        column_of[indices] = np.arange(len(indices))
        name, factor = self.population.celltype.native_variable(variable.name)
        start = state.time_of(min(max(steps.start - 1, 0), state.step))
        for whose, samples in state.segment.samples(self.population.name, name, start, state.t):
            rows, off_grid = np.divmod(samples.steps - steps.start, steps.step)
            is_wanted = (column_of[whose] >= 0) & (off_grid == 0)
            signals[rows[is_wanted], column_of[whose[is_wanted]]] = samples.values[is_wanted] / factor
        return signals, None

    def _spikes(self) -> tuple[NDArray[np.int64], NDArray[np.float64]]:
        state = simulator.state
        return state.segment.spikes(self.population.name, state.time_of(self._start_step()), state.t)

    def _start_step(self) -> int:
        return simulator.state.steps_of(float(self._recording_start_time))

    def _sample_steps(self) -> range:
        """Samples are taken at the multiples of their interval, wherever the recording began."""
        interval = simulator.state.steps_of(self.sampling_interval)
        first = self._start_step() + -self._start_step() % interval
        return range(first, simulator.state.step + 1, interval)

    def _indices(self, cells: Iterable[int]) -> NDArray[np.int64]:
        return np.sort(np.fromiter(cells, np.int64)) - int(self.population.first_id)
