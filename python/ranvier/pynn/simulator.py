"""What a script has made since `setup()`, and how far it has run.

PyNN's classes find the simulation through this module's `state` and `name`, so there is one in a process.
"""

from __future__ import annotations

import os
from collections import defaultdict
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pyNN import common

from ranvier._clock import Clock
from ranvier._fronts.segments import Folder
from ranvier._fronts.spelling import nearest_steps
from ranvier._lists import Lists
from ranvier._tree import Tree
from ranvier.errors import UsageError
from ranvier.launch import fixed
from ranvier.model import Model
from ranvier.pynn import differences
from ranvier.pynn.ends import CellSet
from ranvier.pynn.files import Files
from ranvier.pynn.protocols import CurrentSource, Population
from ranvier.pynn.segment import Changes, Segment
from ranvier.pynn.streams import Streams
from ranvier.pynn.translation import Translation
from ranvier.pynn.unsupported import refuse
from ranvier.pynn.wiring import Wiring

name = "Ranvier"


class State(common.control.BaseState):
    """The network, the time, and the runs since the last `reset()`.

    Args:
        dt: The length of a step, in ms.
        min_delay: The delay of synapses that are given none, or "auto".
        max_delay: It is only reported.
        store: Where each segment gets a store of its own. The default is a temporary place.
        options: Those of `ranvier.run`.
    """

    # The script is always one process, however many ranks its runs have.
    mpi_rank, num_processes = 0, 1
    step: int
    segment: Segment
    # Whether the network may differ from the model of the last run.
    is_edited: bool

    def __init__(
        self,
        dt: float = common.control.DEFAULT_TIMESTEP,
        min_delay: float | str = "auto",
        max_delay: float | str = "auto",
        store: str | os.PathLike[str] | None = None,
        options: dict[str, Any] | None = None,
    ) -> None:
        super().__init__()
        self.dt, self._delay_limits = dt, (min_delay, max_delay)
        self.folder, self.options = Folder(store), fixed(options or {})
        self.populations: list[Population] = []
        self.projections: list[Wiring] = []
        # For each stream of pairs, the first rule that has drawn from it.
        self.first_rules: dict[int, Wiring] = {}
        self.current_sources: list[CurrentSource] = []
        # The shortest and the longest that any synapse has had.
        self._delay_extremes: list[float] = []
        self.lists, self.files, self.streams = Lists(), Files(), Streams(self.seed)
        self.segment_counter, self._has_run, self._has_changed = -1, False, False
        # Whether the script has read synapses or results that follow the seed, and has given any value since.
        self.has_shown_draws = self._may_follow_draws = False
        self.reset()

    @property
    def t(self) -> float:
        """The time in ms."""
        return self.time_of(self.step)

    @property
    def seed(self) -> int:
        """The seed of all runs."""
        return int(self.options.get("seed", 1))

    @property
    def min_delay(self) -> float:
        """The delay of a synapse that is given none: that of `setup()`, or the shortest so far."""
        least = self._delay_limits[0]
        return min(self._delay_extremes, default=self.dt) if isinstance(least, str) else least

    @property
    def max_delay(self) -> float:
        """The one that `setup()` was given, or else the longest so far."""
        most = self._delay_limits[1]
        return max(self._delay_extremes, default=self.min_delay) if isinstance(most, str) else most

    def time_of(self, step: int) -> float:
        """Return the time at which a step ends."""
        return Clock(self.dt).ms(step)

    def steps_of(self, ms: float) -> int:
        """Round a time to the grid."""
        return int(nearest_steps(ms, self.dt))

    def step_at(self, time: float) -> int:
        """Return the step at which a run up to this time ends. That must take whole steps."""
        # As in NEST, a time may be a little off the grid.
        is_near = abs(time / self.dt - self.steps_of(time)) <= 1e-3
        return self.steps_of(time) if is_near else self.step + Clock(self.dt).whole_steps(time - self.t)

    def run_until(self, time: float) -> None:
        """Go on to this time, with the network as it is now."""
        until = self.step_at(time)
        self.running = True
        while self.step < until:
            if self.step == 0:
                is_longer = isinstance(self._delay_limits[0], str) and self.steps_of(self.min_delay) > 1
                differences.check_first_run(self.populations, has_longer_min_delay=is_longer)
                self.translation = Translation(self.dt, self.populations, self.projections, self.lists)
            stops = [it.next_change() for it in self.current_sources]
            for transit in self.translation.transits.values():
                transit.note_edits(self.step)
                stops += transit.dues(self.step + 1)
                self.is_edited |= transit.is_in_step and self.step in transit.dues(self.step)
            self._run_through(min([until, *filter(None, stops)]))

    def coming_rates(self) -> Changes:
        """Return the projections with the rates of learning that have yet to come due."""
        changes: defaultdict[int, dict[int, Tree]] = defaultdict(dict)
        for projection, transit in self.translation.transits.items():
            for due in transit.dues(self.step) if projection.synapse_type.learns else ():
                natives = zip(
                    self.translation.running[projection],
                    self.translation.natives(projection, due),
                    strict=True,
                )
                changes[due - self.step] |= {number: it.entry for number, it in natives}
        return changes

    def _run_through(self, until: int) -> None:
        for source in self.current_sources:
            source.prepare(until)
        if self.populations:
            model = self._model() if self.is_edited else None
            if model and self.step > 0:
                self.segment.allow_for(self.translation.silent_entries())
            weights = [it.weights_at(self.step) for it in self.translation.transits.values()]
            self.segment.run_until(self.time_of(until), model, list(filter(None, weights)))
            if not self._has_run:
                self.segment.retire_others()
            self._has_run = True
        self.step, self.is_edited = until, False

    def _model(self) -> Model:
        has_draws = (
            self.streams.has_served_script or self._may_follow_draws or self.translation.may_list_draws()
        )
        seed = self.seed if has_draws else None
        return self.translation.model(self.t, self.current_sources, seed)

    def reset(self) -> None:
        """Go back to time 0, and begin a new segment."""
        self.step, self.running, self.is_edited = 0, False, True
        self.segment_counter += 1
        earlier = self.segment if self.segment_counter else None
        self.segment = Segment.numbered(self.segment_counter, self.folder, self.options, earlier)
        for population in self.populations:
            population.rewind()
        for source in self.current_sources:
            source.rewind()
        self.segment.finish_earlier()

    def change_structure(self, what: str) -> None:
        """Note a change that a run cannot make on its way."""
        if self.step > 0:
            refuse(f"{what} after run()", "Do that before the first run, or after reset().")
        self.note_values()

    def note_values(self) -> None:
        """Note that the script gives the model some. It may have worked them out from what it has read."""
        self.is_edited, self._may_follow_draws = True, self.has_shown_draws
        if self.step and not self._has_changed:
            self._has_changed = True
            differences.Difference.CHANGE.report()

    def note_delays(self, delays: NDArray[np.float64]) -> None:
        """Note that synapses have these delays. As in NEST, the limits that they widen never narrow again."""
        if delays.size:
            known = [*self._delay_extremes, float(delays.min()), float(delays.max())]
            self._delay_extremes = [min(known), max(known)]

    def connect_current(self) -> None:
        """Note that a current is injected. NEST connects it with `min_delay`, which then cannot rise."""
        self.note_delays(np.array([self.min_delay]))
        self.note_values()

    def cell_set(self, cells: Any) -> CellSet:
        """Take the cells of a population, a view or an assembly, or any iterable of cells."""
        ids = []
        for it in getattr(cells, "populations", [cells]):
            if hasattr(it, "whole"):
                populations = {it.whole}
                ids.append(it.indices + int(it.whole.first_id))
            else:
                listed = list(it)
                populations = {cell.parent.whole for cell in listed}
                ids.append(np.fromiter(listed, np.int64))
            for population in populations:
                self.check_is_own(population.name, population.state)
        found = CellSet(np.concatenate(ids), self.populations)
        if not found.is_ascending and len(np.unique(found.ids)) < len(found):
            refuse("a list or an assembly that has a cell twice", "Name each once.")
        return found

    def check_is_own(self, what: str, made_in: State) -> None:
        """Refuse an object of an earlier `setup()`. Its name and its numbers now mean other cells."""
        if made_in is not self:
            raise UsageError(
                f"{what} was made before the last setup(); make it again, and read results before setup()"
            )


state = State()
