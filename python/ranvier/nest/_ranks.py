"""The `Simulation` behind a script, with a record of all that was done to it.

A run cannot gain populations or projections. If a script adds some after `Simulate`, the record is played
again on a model that has them from the start, where they do nothing.
"""

from __future__ import annotations

import atexit
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ranvier import _native
from ranvier._clock import Clock
from ranvier._fronts import beyond_wmax, segments
from ranvier._lists import Lists
from ranvier._tree import Tree, checked, given
from ranvier.catalog import remove
from ranvier.errors import ModelError, RanvierError
from ranvier.model import Model
from ranvier.nest import _coupling, _dopamine, _installed, _short_term
from ranvier.nest._arrays import Floats, Ints
from ranvier.nest._errors import UnsupportedNow, refuse
from ranvier.nest._network import LAST_STEP
from ranvier.nest._placement import ARRIVED, neuron_models
from ranvier.nest._stimuli import Stimulus
from ranvier.reading import Run
from ranvier.simulation import Simulation
from ranvier.stimulation import put_stimuli

# A stretch of more steps times neurons lies between two commits, which count the spikes so far.
_MOST_WITHOUT_COMMIT = 10**8
# The ranks hold the spikes of a stretch that is no launch. So a long one is cut into pieces of so many steps.
_STEPS_AT_ONCE = 1000
_DISTORTED = re.compile(r"projections\[(\d+)\]\.weight: .* would be distorted, .* in steps of (\S+):")


class Mark(NamedTuple):
    """A run and its model just before some actions, with the places of those in the history.

    At time 0 there is no run yet. `starts` tells how often the simulation had been started.
    """

    run: Run | None
    model: Model
    actions: slice
    starts: int


@dataclass(frozen=True)
class _Advance:
    """The action that goes from one step through another."""

    start: int
    until: int
    is_launch: bool

    def __call__(self, simulation: Simulation) -> Any:
        go_on = simulation.run if self.is_launch else simulation.advance
        return go_on((self.until - self.start) * simulation.model.dt)


class Ranks:
    """Computes one segment of a script. Until `start`, changes only go into its first model.

    Args:
        dt: The length of a step, in ms.
        store: Where the segment is kept, unless that is a temporary place.
        options: Those of a `Simulation`.
        earlier: The simulation of an earlier segment, whose processes this one takes over.
    """

    def __init__(
        self, dt: float, store: str | None, options: dict[str, Any], earlier: Simulation | None
    ) -> None:
        self._dt, self._store, self._options = dt, store, options
        self._simulation = earlier
        self._tree: Tree = {"name": "NEST", "dt": dt, "populations": [], "projections": []}
        self._lists = Lists()
        self._history: list[Callable[[Simulation], Any]] = []
        # Whether the simulation has all of the tree and of the history, and whether it has ever had any.
        self._is_current = self.has_begun = False
        self._step = self._starts = 0
        self._begun_with = Model()
        # A fork that goes a few steps further, and whether it has begun at the present step.
        self._scout: Simulation | None = None
        self.is_looking_ahead = False
        # If this machine has no room for that fork, the step at which `look_ahead` has last ended, and the
        # run that the simulation has left to be the fork itself.
        self._ahead_on_own_ranks: int | None = None
        self._left: Run | None = None
        # A copy that stays behind, for forks from the past, and the place in the history at which it goes on.
        self._trailer: Simulation | None = None
        self._trailed = 0

    @property
    def simulation(self) -> Simulation | None:
        """The one of the script's network, at the present step."""
        self._come_back()
        return self._simulation

    def extend(self, populations: list[Tree], projections: list[Tree], lists: Lists) -> None:
        """Add to the model."""
        if populations or projections:
            self._tree["populations"] += populations
            self._tree["projections"] += projections
            self._lists, self._is_current = lists, False

    def keep_seed(self) -> None:
        """Have the stored model refuse other seeds, with which it would repeat what the script has drawn."""

        def action(simulation: Simulation) -> None:
            simulation.model._tree["drawn_with_seed"] = self._options["seed"]
            simulation.model._note_change()

        if self.has_begun and "drawn_with_seed" not in self._tree:
            self._do(action)
        self._tree["drawn_with_seed"] = self._options["seed"]

    def limit_weights(self, number: int, limit: float) -> None:
        """Let a projection have weights of this size, from time 0 on."""
        projections = self._tree["projections"]
        projections[number] = beyond_wmax.with_limit(projections[number], limit)
        self._is_current = False

    def redefine_projection(self, number: int, keys: Tree) -> None:
        """Give a projection other keys from time 0 on."""
        self._tree["projections"][number] |= keys
        self._is_current = False

    def list_distorted(self, as_list: Callable[[int], tuple[Tree, float] | None]) -> None:
        """Before the start, give each projection whose weights would be distorted the keys of a list."""
        while True:
            try:
                model = self._first_model()
                model.synapses(
                    next(iter(model.populations.values()))[:1], source=0, seed=self._options["seed"]
                )
                return
            except ModelError as error:
                found = _DISTORTED.search(error.message)
                if not found or "assignments" in self._tree["projections"][number := int(found[1])]:
                    return
                if not (listed := as_list(number)):
                    return
                keys, sign = listed
                # A list's heaviest weight has to keep its digits, and the others only what a neuron can feel.
                never = {"time": Clock(self._dt).ms(LAST_STEP), "weight": sign * 10**7 * float(found[2])}
                entry = self._tree["projections"][number] | keys | {"assignments": [never]}
                self._tree["projections"][number] = given(**entry)

    def start(self) -> None:
        """Bring a simulation of the extended model to the present step."""
        if self._is_current or not self._tree["populations"]:
            return
        digest = self.results().digest if self.has_begun and self._step else None
        store = (
            f"{self._store}-from-{self._step * self._dt:.15g}ms" if self._store and digest else self._store
        )
        earlier, self._begun_with = self.simulation, self._first_model()
        self._simulation = simulation = segments.begin(self._begun_with.copy(), store, self._options, earlier)
        for action in self._history:
            action(simulation)
        self._is_current = self.has_begun = True
        self._starts += 1
        self._dismiss_trailer()
        if digest and digest != self.results().digest:
            refuse(
                "this addition or heavier weight after Simulate, with which the past came out differently",
                "make it before",
            )

    def record(self, records: dict[str, Tree]) -> None:
        """Give populations a new `record`."""

        def action(simulation: Simulation) -> None:
            for name, record in records.items():
                simulation.model._entries[name]["record"] = record
            simulation.model._note_change()

        self._do(action)

    def change_projection(self, number: int, keys: Tree) -> None:
        """Give a projection other keys. `None` removes one, and `params` are added to those that it has."""

        def action(simulation: Simulation) -> None:
            model = simulation.model
            entry = model._tree["projections"][number]
            params = given(**entry.get("params", {}) | keys.get("params", {}))
            model._tree["projections"][number] = given(**entry | keys | {"params": params or None})
            model._lists = self._lists
            model._note_change()

        self._do(action)

    def stimulate(self, stimuli: list[Stimulus]) -> None:
        """Put drives and currents into their places."""
        if stimuli:
            self._do(lambda simulation: put_stimuli(simulation.model, stimuli))

    def set(self, population: str, neurons: Ints, values: Tree) -> None:
        """Give some neurons of a population new parameters or variables."""

        def action(simulation: Simulation) -> None:
            whole = simulation.model._populations[population]
            simulation.set(whole if len(neurons) == whole.size else whole[neurons], values)

        self._do(action)

    def set_weights(self, choice: Any, weights: Floats) -> None:
        """Give each of the chosen synapses a weight."""
        self._do(lambda simulation: simulation._list_weights(choice, weights))

    def fire(self, population: str, neurons: Ints, steps: Ints) -> None:
        """Have neurons of a source fire in these steps."""
        self._do(_firing(population, neurons, steps))

    def advance(self, until: int) -> tuple[NDArray[np.uint32], NDArray[np.uint32]] | None:
        """Go on through this step. Return the spikes' steps and neurons, unless only the store has them."""
        start, self._step = self._step, until
        self.is_looking_ahead = False
        size = sum(it["size"] for it in self._tree["populations"])
        is_long = (until - start) * size > _MOST_WITHOUT_COMMIT
        # A launch shows its progress and waits for its commit, but it also loads all learnt weights.
        learns = any("latency" in it for it in self._tree["projections"])
        wants_launch = self._store or self._options["progress"] or not learns
        if size and ((is_long and wants_launch) or (self._store and not start)):
            self._do(_Advance(start, until, is_launch=True))
            return None
        starts = range(start, until, max(_MOST_WITHOUT_COMMIT // (size or 1), _STEPS_AT_ONCE))
        commit = [_begin_commit] if is_long else []
        advances = [_Advance(*it, is_launch=False) for it in pairwise([*starts, until])]
        actions: list[Callable[[Simulation], Any]] = [*commit, *advances, *commit]
        pieces = [self._do(it) for it in actions]
        none, found = np.empty(0, np.uint32), [it for it in pieces if it is not None]
        steps, neurons = [it.steps for it in found], [it.neurons for it in found]
        return np.concatenate([none, *steps]), np.concatenate([none, *neurons])

    def values(self, population: str, name: str) -> Floats:
        """Return a variable of all neurons of a population."""
        assert self.simulation
        return self.simulation.get(population, name)

    def look_ahead(self, until: int) -> None:
        """Have `weights` tell those of a later step, until the next `advance`. That changes nothing."""
        if self._ahead_on_own_ranks is None:
            try:
                assert self.simulation
                scout = self._fork(self.results(), self.simulation.model)
                scout.advance(until * self._dt - scout.time)
            except RanvierError as error:
                self.dismiss_copies()
                if "does not fit in memory" not in error.message:
                    raise UnsupportedNow(
                        "reading learnt weights between two multiples of min_delay takes a copy of the "
                        f"network on this machine, which failed ({error.message}); "
                        "simulate up to such a multiple first"
                    ) from error
                self._ahead_on_own_ranks = until
        else:
            self.dismiss_copies()
            self._come_back()
            self._ahead_on_own_ranks = until
        self.is_looking_ahead = True

    def _ahead(self) -> Simulation:
        """Return the fork that looks ahead. The run's own ranks stay that until the run is needed again."""
        if self._scout:
            return self._scout
        assert self._simulation
        assert self._ahead_on_own_ranks
        if not self._left:
            run, model = self.results(), self._simulation.model.copy()
            # All machines have to reach it.
            store = self._store and f"{self._store}-ahead"
            segments.begin(
                model, store, self._options | {"start_from": run, "overwrite": bool(store)}, self._simulation
            )
            self._left = run
            atexit.register(self._come_back)
            self._take_to(self._simulation, self._ahead_on_own_ranks)
        return self._simulation

    def _come_back(self) -> None:
        """Have ranks that have looked ahead resume their own run, and delete the fork."""
        if not (self._left and self._simulation) or self._simulation._session.is_inherited:
            return
        run, self._left = self._left, None
        atexit.unregister(self._come_back)
        segments.begin(self._begun_with.copy(), run.store, self._options, self._simulation)
        for action in self._history:
            action(self._simulation)
        if self._store:
            # The fork is the first of these. Any other run in that store is not ours to delete.
            remove(store := f"{self._store}-ahead", retired=remove(store)[:1])

    def fire_marked(self, spikes: Iterable[tuple[str, Ints, Ints]]) -> Mark:
        """Call `fire` with each of these, and return what `instead` needs to leave them out."""
        assert self.simulation
        run, first = self.results() if self._step else None, len(self._history)
        model = self.simulation.model.copy()
        for it in spikes:
            self.fire(*it)
        return Mark(run, model, slice(first, len(self._history)), self._starts)

    @contextmanager
    def instead(self, mark: Mark, spikes: Iterable[tuple[str, Ints, Ints]], until: int) -> Iterator[None]:
        """Within this, `weights` tells those of a later step, had these spikes been the marked ones."""
        if mark.run and mark.starts == self._starts:
            scout, before = self._fork(mark.run, mark.model), []
        else:
            scout, before = self._fork(None, self._first_model()), self._history[: mark.actions.start]
        for action in [*before, *(_firing(*it) for it in spikes), *self._history[mark.actions.stop :]]:
            action(scout)
        scout.advance(until * self._dt - scout.time)
        self.is_looking_ahead = True
        yield
        self.is_looking_ahead = False

    @contextmanager
    def without(self, step: int, spikes: Iterable[tuple[str, Ints]], until: int) -> Iterator[None]:
        """Like `instead`, had parrots not fired these spikes of a past step. Calls go forward in time."""
        self._trailer = self._trailer or Simulation(self._first_model(), **self._options_of_copies())
        self._trailed = self._play(self._trailer, self._trailed, step - 1)
        scout = self._fork(self._trailer.results, self._trailer.model)
        for name, neurons in spikes:
            arrived = scout.get(name, ARRIVED)
            scout.set(name, {ARRIVED: arrived - np.bincount(neurons, minlength=len(arrived))})
        self._play(scout, self._trailed, until)
        self._take_to(scout, until)
        self.is_looking_ahead = True
        yield
        self.is_looking_ahead = False

    def _play(self, copy: Simulation, first: int, until: int) -> int:
        """Give a copy the history from this place on and through this step. Return where it has to go on."""
        for place, action in enumerate(self._history[first:], first):
            if not isinstance(action, _Advance):
                action(copy)
                continue
            self._take_to(copy, min(action.until, until))
            if action.until > until:
                return place
        return len(self._history)

    def _take_to(self, copy: Simulation, step: int) -> None:
        if steps := step - round(copy.time / self._dt):
            copy.advance(steps * self._dt)

    def _options_of_copies(self) -> dict[str, Any]:
        return {it: self._options.get(it) for it in ("seed", "trial", "threads")} | {"progress": False}

    def _fork(self, run: Run | None, model: Model) -> Simulation:
        options = self._options_of_copies() | {"start_from": run}
        self._scout = segments.begin(model.copy(), None, options, self._scout)
        return self._scout

    def finish(self) -> Simulation | None:
        """End the segment, and return the simulation whose processes the next one can take over."""
        self.dismiss_copies()
        if self.simulation and self._store:
            segments.finish(self.simulation)
        return self.simulation

    def dismiss_copies(self) -> None:
        """End the processes that have looked ahead or back, if there are any."""
        scout, self._scout, self.is_looking_ahead = self._scout, None, False
        if scout:
            scout.close()
        self._dismiss_trailer()

    def _dismiss_trailer(self) -> None:
        trailer, self._trailer, self._trailed = self._trailer, None, 0
        if trailer:
            trailer.close()

    def weights(self, choice: Any) -> tuple[NDArray[np.uint32], NDArray[np.uint32], Floats, Floats]:
        """Return the sources, the targets, the weights and the delays of the chosen synapses."""
        simulation = self._ahead() if self.is_looking_ahead else self.simulation
        assert simulation
        return simulation._call(lambda it: it.get(_native.Query.weights(choice))).synapses(self._dt)

    def results(self) -> Run:
        """Commit, and return all that has been simulated."""
        assert self.simulation
        return self.simulation.results

    def results_ahead(self) -> Run:
        """The same for the steps of `look_ahead`."""
        return self._ahead().results

    def count_spikes(self, through: int) -> int:
        """Return the number of all spikes through a step. The store knows that only at its commits."""
        if not (through and self.has_begun):
            return 0
        if known := self.results()._log.results_through(through):
            return int(known["spikes"])
        with Simulation(
            self._first_model(), progress=False, **{it: self._options[it] for it in ("seed", "trial")}
        ) as again:
            self._play(again, 0, through)
            return int(again.results._totals()["spikes"])

    def has_spikes_after(self, step: int) -> bool:
        """Tell whether anything has fired since this step. Only unrecorded spikes take `count_spikes`."""
        size = sum(it["size"] for it in self._tree["populations"])
        recorded, _ = self.results()._log.spikes(step, self._step, [(0, size)])
        return bool(len(recorded)) or self.count_spikes(self._step) > self.count_spikes(step)

    def _first_model(self) -> Model:
        used = {it["model"] for it in self._tree["populations"]}
        own = neuron_models(used)
        model = Model()
        model._lists = self._lists
        projections = self._tree["projections"]
        named, dopamine = {it.get("synapse_model") for it in projections}, _dopamine.synapse_models()
        rules = {name: it for name, it in dopamine.items() if name in named}
        rules |= beyond_wmax.synapse_models(projections, dopamine) | _short_term.synapse_models(projections)
        rules |= _coupling.synapse_models(projections)
        installed = _installed.definitions([*used, *named])
        own, rules = own | installed.get("neuron_models", {}), rules | installed.get("synapse_models", {})
        return model._adopt(
            checked(given(**self._tree, neuron_models=own or None, synapse_models=rules or None))
        )

    def _do(self, action: Callable[[Simulation], Any]) -> Any:
        result = action(self.simulation) if self.simulation and self._is_current else None
        self._history.append(action)
        return result


def _begin_commit(simulation: Simulation) -> None:
    simulation._session.begin_commit()


def _firing(population: str, neurons: Ints, steps: Ints) -> Callable[[Simulation], None]:
    spikes = neurons.astype(np.uint32), steps.astype(np.uint32)
    return lambda simulation: simulation._fire([(simulation.model._places[population], *spikes)])
