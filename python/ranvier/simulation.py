"""A network that stays alive while a script takes it forward, reads it and changes it."""

from __future__ import annotations

import copy
import weakref
from collections.abc import Callable, Iterable, Mapping
from typing import Any, Self, TypeVar, Unpack

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ranvier import _holders, _native
from ranvier._arguments import expect_name
from ranvier._assignments import Assignment, acting_at, joined, left_at, left_behind
from ranvier._feed import complete
from ranvier._initial import initial_values_of_run, make_initial
from ranvier._inputs import chosen_synapses, factors_by_target, plain_weights, spikes_to_fire
from ranvier._recording import recorded_neurons
from ranvier._session import Destination, Session
from ranvier._temporary import TemporaryStore
from ranvier._values import get_values, names_of
from ranvier.activity import Spikes
from ranvier.errors import ModelError, NoRunError, UsageError
from ranvier.launch import Options, Place
from ranvier.model import Model, Synapses, Unsaved
from ranvier.population import Neurons, Population, Selection, by_name
from ranvier.reading import Run
from ranvier.values import NeuronValue

_Result = TypeVar("_Result")


class Simulation:
    """Run, read or change something, and run on, as in NEST.

    Its processes keep the network between calls. Each change is kept in the store with its time, so the whole
    can be verified and repaired, and the same script resumes it after a crash. It ends with `close`, with a
    `with` block, or when nothing refers to it any more.

    Args:
        model: It is not copied. Change it with `Population.set`, `Model.set` and `Model.stimulate`.
            A model has one simulation, so this ends any that it had.
        out: The store. The default is a temporary one.
        progress: Whether each `run` shows a bar.
        **options: Those of `ranvier.run`. With `overwrite`, the first stage that differs from what is in the
            store retires that, and begins a new run.
    """

    # Those through the last step, once they are committed.
    _results: Run | None
    _why_ended: str | None
    # How many populations and projections its model had at its last step.
    _counts: tuple[int, int] | None

    def __init__(
        self, model: Model, out: Place | None = None, *, progress: bool = True, **options: Unpack[Options]
    ) -> None:
        self._model, self._session = model, Session(Destination(out, options), progress)
        self._begin()

    @property
    def start(self) -> float:
        """The time at which it began, in ms. That is 0 unless it starts from another run."""
        return self._session.destination.start

    @property
    def time(self) -> float:
        """The time that it has reached, in ms."""
        return self._session.time

    @property
    def model(self) -> Model:
        """What is simulated from now on."""
        return self._model

    @model.setter
    def model(self, model: Model) -> None:
        self._check_is_alive()
        if model is not (earlier := self._model):
            self._take(model, earlier._waiting, is_under_way=earlier._is_under_way)
            earlier._simulation = earlier._feed = None

    @property
    def results(self) -> Run:
        """All that has been simulated so far. It is committed first.

        Its `model`, and a fork from it, also have what the script has changed since the last step.
        """
        if self.time == self.start:
            raise UsageError("nothing has been simulated yet; call `run` first")
        if self._why_ended and self._results:
            return self._results
        if not self._results:
            self._check_is_alive()
            self._results = self._session.commit()
        inputs = self._session.latest_inputs()
        if self._session.backlog.is_current and not self._session.changes and not inputs:
            return self._results
        present = copy.copy(self._results)
        present._unsaved = Unsaved(self._model.copy(), inputs)
        return present

    def run(self, duration: float) -> Run:
        """Simulate so many more ms, which must be whole steps. Commit, and return all results so far."""
        return self._run_to(self._step_after(duration))

    def run_until(self, time: float) -> Run:
        """The same up to this time, which is rounded up to the grid, as a `duration` is."""
        clock = self._current().clock
        clock.check_is_reachable(end := clock.time(time))
        return self._run_to(self._later(clock.step_until(end)))

    def advance(self, duration: float) -> Spikes:
        """Simulate so many more ms without waiting for a commit, and return their recorded spikes."""
        start, until = self.time, self._step_after(duration)
        steps, neurons = self._call(lambda session: session.advance(until))
        return Spikes(steps, neurons, self._recorded, start, self.time, self._session.clock.dt)

    def get(self, neurons: Neurons, name: str) -> NDArray[np.float64]:
        """Return the present value of a variable or a parameter for each of these neurons, in their order."""
        expect_name("name", name)
        values = [self._get(it, name) for it in self._model._members(neurons)]
        return values[0] if len(values) == 1 else np.concatenate([np.empty(0), *values])

    def set(
        self, neurons: Neurons, values: Mapping[str, NeuronValue] | None = None, /, **named: NeuronValue
    ) -> None:
        """Give neurons new parameters or variables from now on, as `Population.set` does."""
        self._check_is_alive()
        self._model._set(neurons, by_name(values, named))

    def fire(self, neurons: Neurons, times: ArrayLike | Iterable[ArrayLike] | None = None) -> None:
        """Have neurons of a spike source fire, beside the spikes that its model gives it.

        Args:
            neurons: Which.
            times: In ms from time 0, and later than now: one for all, one for each, or a list for each.
                The default is the end of the next step.
        """
        times = self._current().clock.ms(self._session.step + 1) if times is None else times
        self._fire(spikes_to_fire(self._model, neurons, times))

    def weights(
        self,
        source: Selection = None,
        target: Selection = None,
        *,
        projection: int | None = None,
        variable: str = "w",
    ) -> Synapses:
        """Return the synapses that learn or are listed, with their present weights.

        They are ordered by projection, target, source and delay.

        Args:
            source: Only those from these neurons.
            target: Only those onto these.
            projection: Only those of the projection at this place in the model, from 0.
            variable: A variable of their equations, which then stands in the place of the weight.
        """
        query = _native.Query.weights(chosen_synapses(self._model, source, target, projection, variable))
        return Synapses(*self._call(lambda session: session.get(query)).synapses(self._session.clock.dt))

    def set_weights(
        self,
        weights: ArrayLike,
        source: Selection = None,
        target: Selection = None,
        *,
        projection: int | None = None,
        variable: str = "w",
    ) -> None:
        """Give the synapses that `weights` would list one weight, or one each in that order.

        One weight is refused if the choice also has synapses that cannot be set, such as those of a static
        rule. Then name a `projection`.

        As learnt weights do, these belong to this run and its forks, and not to the model.
        """
        chosen, numbers = (
            chosen_synapses(self._model, source, target, projection, variable),
            plain_weights(weights),
        )
        if numbers.ndim == 0:
            return self._give_weights(_native.Edit.set_weights(chosen, float(numbers)))
        return self._list_weights(chosen, numbers)

    def scale_weights(
        self,
        factor: ArrayLike,
        source: Selection = None,
        target: Selection = None,
        *,
        projection: int | None = None,
        variable: str = "w",
    ) -> None:
        """Multiply those weights by one factor, or by one for each neuron of `target`, in its order.

        One factor is refused where one weight is. An array is for the synapses that `weights` would list.
        """
        chosen = chosen_synapses(self._model, source, target, projection, variable)
        self._give_weights(_native.Edit.scale_weights(chosen, factors_by_target(self._model, target, factor)))

    def reset(self, out: Place | None = None, **options: Unpack[Options]) -> None:
        """Begin another run, as a new `Simulation` of the model would, but on the network that is built.

        Args:
            out: Its store. The default is a temporary one.
            **options: Those that differ from the last run's, such as `trial=3` or `start_from`.
        """
        self._check_is_alive()
        destination = Destination(out, self._session.destination.options | options)
        self._session.finish()

        def turn() -> None:
            self._session.turn_to(destination)
            self._begin()

        complete(turn)

    def close(self) -> None:
        """Commit, and end its processes. Its `results` stay."""
        self._end("it was closed")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<Simulation of {self._model.name!r} at {self.time:g} ms>"

    def _begin(self) -> None:
        self._results = self._why_ended = None
        self._recorded: list[Population] = []
        unsaved = self._session.destination.unsaved
        self._session.backlog.unsent = list(unsaved.model._waiting) if unsaved else []
        self._take(self._model, self._session.backlog.unsent, is_under_way=self.start > 0)

    def _take(self, model: Model, ours: list[Assignment], *, is_under_way: bool) -> None:
        """Become the one simulation of a model. `ours` are the variables set since the last step."""
        earlier = model._simulation and model._simulation()
        if earlier and earlier is not self and model._live_feed():
            earlier._end("its model was given to another; to keep both, give each its own `model.copy()`")
        here = [self._session.point, self._session.destination.forks_at if self.time == self.start else None]
        theirs = acting_at(here, model._waiting, model.dt) if self.time else model._waiting
        session, model._feed, self._counts = self._session, None, None
        model._left = {
            store: it
            for store, it in (model._left | left_behind(model._waiting)).items()
            if store != session.destination.place and not TemporaryStore.is_gone(store)
        }
        waiting = joined(ours, joined(left_at(here[1], model._left, model.dt), theirs))
        session.backlog.is_current = False
        if is_under_way:
            session.backlog.unsent = session.backlog.unsent + waiting[len(ours) :]
            model._waiting = [
                it._replace(is_initial=False) if it.is_initial and self.time else it for it in waiting
            ]
        else:
            # Initial values stay only with the model for which they were given, and with its copies.
            kept = [it for it in ours if not it.is_initial or any(it is own for own in model._waiting)]
            model._waiting = waiting[len(ours) :]
            make_initial(model)
            model._waiting = kept
        model._is_under_way, model._simulated_seeds = is_under_way, session.destination.seeds(model)
        session.backlog.model, session.backlog.seeds = model, None if self.start else model._simulated_seeds
        self._model, model._simulation, model._feed = model, weakref.ref(self), weakref.ref(session)

    def _end(self, why: str) -> None:
        if self._why_ended is None:
            try:
                self._finish()
            finally:
                self._why_ended, self._model._feed = why, None
                self._session.close()

    def _finish(self) -> None:
        summary = self._results.summary if self._results else {}
        self._session.finish()
        if self.time > self.start:
            # That may have put a run with only these steps in the place of a longer one.
            earlier, self._results = self._results, None
            try:
                self._results = self.results
                self._results.summary = summary
            except NoRunError:
                # The script has deleted its run, and whoever reads these results is told so.
                self._results = earlier

    def _check_is_alive(self) -> None:
        if self._why_ended:
            raise UsageError(f"this simulation ended at {self.time:g} ms, when {self._why_ended}")

    def _current(self) -> Session:
        """Return the session, once it has all that is in the model."""
        self._check_is_alive()
        if not self._session.backlog.is_current:
            if self._counts:
                self._model._refuse_additions(self._counts)
            self._recorded = [
                whole[neurons]
                for whole in self._model._populations.values()
                if (neurons := recorded_neurons(self._model._entries[whole.name])) is not None
            ]
            self._session.catch_up()
        return self._session

    def _call(self, work: Callable[[Session], _Result]) -> _Result:
        """Have the ranks do something. They are started at the first call."""
        session = self._current()
        _holders.hold(session.destination.place, session)
        before = session.step

        def note_steps() -> None:
            if session.step != before:
                self._model._waiting, self._model._is_under_way = [], True
                self._model._was_simulated, self._model._new_patterns = True, set()
                self._results, session.changes, self._counts = None, 0, self._model._counts()

        try:
            result = work(session)
            note_steps()
        except BaseException:
            note_steps()
            raise
        return result

    def _give(self, edits: list[_native.Edit]) -> None:
        """Give the run input of its own."""
        self._current().edit(edits, lambda: setattr(self._model, "_is_under_way", True))

    def _give_weights(self, edit: _native.Edit) -> None:
        whole = self._current().with_known_ranges(edit)
        self._give([whole or self._call(lambda session: session.with_asked_ranges(edit))])

    def _fire(self, batches: list[tuple[int, NDArray[np.uint32], NDArray[np.uint32]]]) -> None:
        self._give([_native.Edit.spikes(*it) for it in batches])

    def _list_weights(self, chosen: Any, numbers: NDArray[np.float64]) -> None:
        counts = self._current().known_counts(chosen) or self._call(lambda session: session.count(chosen))
        if numbers.shape != (count := counts.total,):
            raise ModelError(
                f"there are {numbers.size} weights for {count} synapses; give one for all, or a flat array "
                "in the order in which `weights` lists them"
            )
        self._give_weights(_native.Edit.list_weights(chosen, counts, numbers))

    def _get(self, part: Population, name: str) -> NDArray[np.float64]:
        model, is_variable = self._model, name in names_of(self._model, part.name).variables
        is_ours = model._simulation and model._simulation() is self
        has_ended = self._why_ended or self._session.is_inherited
        # Until the ranks are started, the script may still add to the network.
        if is_ours and (not is_variable if has_ended else not model._is_under_way):
            seeds = (it.seed, it.trial) if (it := self._results) else self._session.destination.seeds(model)
            if model._waiting and name not in names_of(model, part.name).params:
                model, later = model.copy(), [it for it in model._waiting if not it.is_initial]
                model._waiting = initial_values_of_run(model, seeds) + later
                make_initial(model)
            return get_values(model, part, name, seeds)
        query = _native.Query.values(model._places[part.name], part._for_ranks, name)
        return self._call(lambda session: session.get(query)).values()

    def _step_after(self, duration: Any) -> int:
        clock = self._current().clock
        steps = clock.whole_steps(clock.time(duration))
        return self._later(self._session.step + steps)

    def _later(self, step: int) -> int:
        if step <= self._session.step:
            time = step * self._session.clock.dt
            raise UsageError(
                f"the simulation is at {self.time:g} ms already; give a later time than {time:g} ms"
            )
        return step

    def _run_to(self, step: int) -> Run:
        self._results = self._call(lambda session: session.run(step))
        return self._results
