"""The runs from one `reset()` to the next, and reading what they recorded."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from itertools import pairwise
from typing import Any, TypeAlias, TypeVar

import numpy as np
from numpy.typing import NDArray

from ranvier._fronts import segments
from ranvier._tree import Tree
from ranvier.activity import Events, Samples
from ranvier.catalog import remove
from ranvier.errors import ModelError, RanvierError, UsageError
from ranvier.model import Model
from ranvier.pynn.edits import Edits, edits_between
from ranvier.reading import Run
from ranvier.simulation import Simulation

# Each trial of a script owns so many of Ranvier's trials, one for each segment.
_SEGMENTS_OF_A_TRIAL = 100_000
_TRIALS = 2**32 // _SEGMENTS_OF_A_TRIAL
# A further run that is no longer than this neither waits for a commit nor shows its progress.
_LONGEST_STEP_OF_A_LOOP_MS = 100

Input: TypeAlias = Callable[[Simulation], None]
"""Gives a run something that its model does not have."""

Changes: TypeAlias = Mapping[int, Mapping[int, Tree]]
"""For some numbers of further steps, the projections that a model gets after them, by their places."""

_Found = TypeVar("_Found")


class Segment:
    """Mostly one store. A run cannot gain neurons, so a network that does continues in a further one.

    Args:
        store: Gives this process the first, after which the others are named. Without it they are temporary.
        options: Those of `ranvier.run`.
        earlier: The segment before, whose processes and synapses this one takes over.
    """

    def __init__(
        self, store: Callable[[], str | None], options: dict[str, Any], earlier: Segment | None = None
    ) -> None:
        self._find_store, self._options = store, options
        self._is_closed: bool = False
        self._process = os.getpid()
        self._built: Simulation | None = None
        if earlier and not earlier._is_closed:
            self._built = [earlier._built, *earlier._simulations][-1]
        self._simulations: list[Simulation] = []
        # What held from each time on. The simulation changes copies of these models.
        self._history: dict[float, Model | Edits] = {}
        self._inputs: dict[float, list[Input]] = {}
        self._latest = Model()
        # Sources that were added on the way, each with its projection, and a run with room for the latest.
        self._added: list[tuple[Tree, Tree]] = []
        self._with_room: Run | None = None
        # The copy of the network that has last run `ahead`.
        self._scout: Simulation | None = None
        # Whether this machine has had no room for one, and the run from which the last simulation starts.
        self._lacks_room = False
        self._parent: Run | None = None
        if earlier:
            earlier._dismiss_scout()

    @classmethod
    def numbered(
        cls,
        number: int,
        folder: segments.Folder,
        options: dict[str, Any],
        earlier: Segment | None,
    ) -> Segment:
        """Begin a script's segment, counting from 0. Each is another trial, and so has other noise."""
        trial = _trial(options.get("trial"), number)
        return cls(partial(folder.store, number), {"progress": False, **options, "trial": trial}, earlier)

    @property
    def _store(self) -> str | None:
        return self._find_store()

    def finish_earlier(self) -> None:
        """End the run of the segment before, so that its store may be moved."""
        built, self._built = self._built, None
        if built and self._store:
            segments.finish(built)
        self._built = built

    @property
    def time(self) -> float:
        """How far it has run, in ms."""
        return self._simulations[-1].time if self._simulations else 0.0

    @property
    def runs(self) -> list[Run]:
        """The results so far, in the order of time."""
        return [it.results for it in self._simulations if it.time > it.start]

    @property
    def model(self) -> Model:
        """That of the last run."""
        return self._simulations[-1].model

    def run_until(self, time: float, model: Model | None, inputs: list[Input]) -> None:
        """Go on to this time with these `inputs`, and with a new `model` if the network was edited."""
        edits = None
        if model and self.time > 0:
            inputs = [*inputs, *self._slopes_to_keep(model)]
        if model and self.time == 0:
            self._simulations = [segments.begin(model.copy(), self._store, self._options, self._built)]
        elif model and (self._with_room or self._is_closed):
            self._parent, self._with_room = self._with_room or self.runs[-1], None
            store = self._store and f"{self._store}-from-{self.time:.15g}ms"
            self._simulations[-1].close()
            self._simulations.append(
                Simulation(model.copy(), store, **{**self._options, "start_from": self._parent})
            )
        elif model:
            edits = self._go_on_with(model)
        if model:
            self._history[self.time], self._latest = edits or model, model
        simulation, self._is_closed = self._simulations[-1], False
        if simulation.time == time:
            # Ctrl-C came just as it got there.
            return
        if inputs:
            self._inputs[self.time] = inputs
        for give in inputs:
            give(simulation)
        if simulation.time > simulation.start and time - simulation.time <= _LONGEST_STEP_OF_A_LOOP_MS:
            simulation.advance(time - simulation.time)
        else:
            simulation.run_until(time)

    def _slopes_to_keep(self, model: Model) -> list[Input]:
        """Unlike NEST's, an `iaf_psc_alpha` would scale a spike that has just arrived by a new `tau_syn`."""
        changed = [
            (name, f"dI_syn_{kind}")
            for name, it in self._latest._entries.items()
            for kind in (("ex", "in") if it["model"] == "iaf_psc_alpha" else ())
            if it["params"][f"tau_syn_{kind}"] != model._entries[name]["params"][f"tau_syn_{kind}"]
        ]

        def read(after: Callable[[int], Simulation]) -> list[Input]:
            return [partial(_keep_values, *it, after(0).get(*it)) for it in changed]

        return self.ahead({}, read) if changed and self._is_closed else read(lambda _: self._simulations[-1])

    def ahead(self, changes: Changes, read: Callable[[Callable[[int], Simulation]], _Found]) -> _Found:
        """Let something `read` the network after more steps, whose rising numbers it names.

        A copy on this machine takes them if there is room for one, and otherwise a fork on the run's ranks.
        """
        run = self.runs[-1]
        if not self._lacks_room:
            try:
                return read(lambda steps: _advanced(self._copy_before(run, steps), steps, changes))
            except RanvierError:
                self._lacks_room = True
                self._dismiss_scout()
        with self._lent(run) as simulation:
            return read(lambda steps: _advanced(simulation, steps, changes))

    def _copy_before(self, run: Run, steps: int) -> Simulation:
        """Return a fork of the run that has taken no more than so many steps."""
        scout, self._scout = self._scout, None
        if not scout or scout.start != self.time or _steps_taken(scout) > steps:
            options = {"threads": self._options.get("threads"), "progress": False, "start_from": run}
            scout = segments.begin(run.model, None, options, scout)
        self._scout = scout
        return scout

    @contextlib.contextmanager
    def _lent(self, run: Run) -> Iterator[Simulation]:
        """Turn the simulation to a fork of its run. Afterwards it resumes the run."""
        simulation, calls = self._simulations[-1], self._calls(self.time)
        # All machines have to reach it.
        store = self._store and f"{self._store}-ahead"
        has_forked = False
        try:
            options = {**self._options, "start_from": run, "overwrite": bool(store)}
            yield segments.begin(run.model, store, options, simulation)
            has_forked = simulation.time > simulation.start
        finally:
            options = {"overwrite": False, **self._options, "start_from": self._parent}
            segments.begin(run.model, run.store, options, simulation)
            for until, model, inputs in (it for it in calls if it[0] > simulation.start):
                simulation.model = model or simulation.model
                for give in inputs:
                    give(simulation)
                simulation.advance(until - simulation.time)
            if store and has_forked:
                # The fork is the first of these. Any other run in that store is not ours to delete.
                remove(store, retired=remove(store)[:1])

    def close(self) -> None:
        """Commit, and end the processes. The results can still be read, and a further run is a fork."""
        # A forked process leaves them to its parent.
        if self._process == os.getpid():
            self._dismiss_scout()
            for simulation in filter(None, (self._built, *self._simulations)):
                simulation.close()
        self._built, self._is_closed = None, True

    def _dismiss_scout(self) -> None:
        scout, self._scout = self._scout, None
        if scout:
            scout.close()

    def _go_on_with(self, model: Model) -> Edits | None:
        """Give the simulation only what has changed if it can, since a whole model costs a commit."""
        # Edits count from the last time, so a second try at this one takes the whole model.
        if self.time not in self._history and (edits := edits_between(self._latest._tree, model._tree)):
            with contextlib.suppress(ModelError):
                edits.make(self.model)
                return edits
        self._simulations[-1].model = model.copy()
        return None

    def allow_for(self, added: list[tuple[Tree, Tree]]) -> None:
        """Prepare for a model with more sources than the first had. `added` has all of them, silent.

        A run cannot gain neurons. So the time so far is simulated again with them, to the same state.
        """
        if len(added) > len(self._added):
            store = self._store and f"{self._store}-to-{self.time:.15g}ms"
            # Nothing is noted before that has succeeded, since a script may go on after Ctrl-C.
            with_room = self._repeated_in(Segment(lambda: store, self._options), added)
            self._added, self._with_room = added, with_room

    def retire_others(self) -> None:
        """After a script's first run, `overwrite` also retires the segments of earlier scripts."""
        if self._store and self._options.get("overwrite"):
            segments.retire_all_but(self._store)

    def _repeated_in(self, other: Segment, sources: list[tuple[Tree, Tree]]) -> Run:
        """Take another segment to the present time, by the same models with these further `sources`."""
        for until, model, inputs in self._calls(self.time):
            other.run_until(until, model and _with_sources(model, sources), inputs)
        other.close()
        return other.runs[-1]

    def _calls(self, now: float) -> Iterator[tuple[float, Model | None, list[Input]]]:
        """Yield the arguments of calls of `run_until` that lead to this time again."""
        model = Model()
        for start, until in pairwise(sorted({*self._history, *self._inputs, now})):
            if isinstance(change := self._history.get(start), Edits):
                change.make(model)
            elif change:
                model = change.copy()
            yield until, model.copy() if change else None, self._inputs.get(start, [])

    def spikes(
        self, population: str, start: float, stop: float
    ) -> tuple[NDArray[np.int64], NDArray[np.float64]]:
        """Return the index within the population and the time of each recorded spike in (start, stop]."""
        indices, times = [np.empty(0, np.int64)], [np.empty(0)]
        for run in self.runs:
            if population in run.recorded:
                spikes = run.spikes(population, start, stop)
                indices.append(_indices(spikes, run, population))
                times.append(spikes.times)
        return np.concatenate(indices), np.concatenate(times)

    def samples(
        self, population: str, variable: str, start: float, stop: float
    ) -> Iterator[tuple[NDArray[np.int64], Samples]]:
        """Yield the samples in (start, stop] of each store, each with its index within the population."""
        for run in self.runs:
            neurons = run.populations[population].neurons if population in run.populations else ()
            if any(neuron in neurons for neuron in run.variables.get(variable, [])):
                samples = run.samples(variable, population, start, stop)
                yield _indices(samples, run, population), samples


def _keep_values(population: str, name: str, values: NDArray[np.float64], simulation: Simulation) -> None:
    """Give a variable these values again, in those neurons in which it has others now."""
    if len(others := np.flatnonzero(simulation.get(population, name) != values)):
        simulation.model.populations[population][others].set({name: values[others]})


def _steps_taken(fork: Simulation) -> int:
    return round((fork.time - fork.start) / fork.model.dt)


def _advanced(fork: Simulation, steps: int, changes: Changes) -> Simulation:
    """Take it on until it has taken so many steps."""
    taken = _steps_taken(fork)
    for start, stop in pairwise(sorted({taken, steps, *(it for it in changes if taken < it < steps)})):
        if start in changes:
            model = fork.model.copy()
            projections = dict(enumerate(model._tree["projections"])) | dict(changes[start])
            fork.model = model._adopt({**model._tree, "projections": list(projections.values())})
        fork.advance((stop - start) * fork.model.dt)
    return fork


def _trial(of_script: int | None, segment: int) -> int:
    if of_script is not None and not (0 <= of_script < _TRIALS and segment < _SEGMENTS_OF_A_TRIAL):
        raise UsageError(
            f"a trial must be below {_TRIALS}, and have at most {_SEGMENTS_OF_A_TRIAL} segments; "
            "give repetitions another rng_seed instead"
        )
    return (of_script or 0) * _SEGMENTS_OF_A_TRIAL + segment


def _indices(events: Events, run: Run, population: str) -> NDArray[np.int64]:
    return events.neurons.astype(np.int64) - run.populations[population].first


def _with_sources(model: Model, sources: list[tuple[Tree, Tree]]) -> Model:
    """Add to a model those populations that it lacks, each with its projection."""
    tree, lacking = model._tree, [it for it in sources if it[0]["name"] not in model.populations]
    populations = [*tree["populations"], *(it for it, _ in lacking)]
    projections = [*tree.get("projections", []), *(it for _, it in lacking)]
    return (
        model._adopt({**tree, "populations": populations, "projections": projections}) if lacking else model
    )
