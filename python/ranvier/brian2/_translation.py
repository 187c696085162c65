"""A network of Brian as a model, for one stretch of time."""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Any

import numpy as np
from brian2 import BrianObject, CodeRunner, Group, Quantity, SpatialNeuron, SpikeGeneratorGroup, get_device

from ranvier.brian2._additions import Additions, Arrivals
from ranvier.brian2._code import SOURCE, TARGET, TEMPLATES_OF_STEPS, group_at, whole_group
from ranvier.brian2._errors import NotSupportedError, refusal
from ranvier.brian2._generators import Generator
from ranvier.brian2._in_flight import spikes_to_repeat
from ranvier.brian2._monitors import RECORDERS, Recorder
from ranvier.brian2._names import age_of
from ranvier.brian2._plastic import PlasticSynapses
from ranvier.brian2._populations import Population
from ranvier.brian2._receptors import Receptors
from ranvier.brian2._schedule import Position, Schedule, Timeline, changed_by
from ranvier.brian2._static import StaticPathway
from ranvier.brian2._synapse_monitors import SynapseRecorder, aligning_lead
from ranvier.brian2._tasks import (
    DELIVERIES,
    OF_SYNAPSE_MODELS,
    Kind,
    Relay,
    Task,
    event_space,
    firing_group,
    synapses_of,
)
from ranvier.brian2._terms import Program
from ranvier.brian2._wiring import Wiring
from ranvier.errors import ModelError
from ranvier.model import Model


def check_objects(objects: list[Any]) -> None:
    """Refuse the kinds of objects that Ranvier does not have, before Brian prepares their code."""
    listened_to = {whole_group(it.source).name for it in objects if it.active and hasattr(it, "source")}
    for it in objects:
        if (
            isinstance(it, SpikeGeneratorGroup)
            and not it.active
            and len(it.spikes)
            and it.name in listened_to
        ):
            problem = "it is switched off just after a spike, which Brian would then repeat in every step"
            raise refusal(it, problem, "give it no spikes with set_spikes, and leave it active")
    for it in (it for it in objects if it.active):
        if isinstance(it, SpatialNeuron):
            fix = "write a few compartments as variables of one NeuronGroup, or use another device"
            raise refusal(it, "Ranvier has only point neurons", fix)
        if isinstance(it, CodeRunner) and (type(it).run is not BrianObject.run or "run" in vars(it)):
            fix = "move what it adds to a network_operation"
            raise refusal(it, "it has a `run` method of its own, but the engine runs its code", fix)
        if isinstance(it, CodeRunner) and it.template not in TEMPLATES_OF_STEPS:
            raise refusal(it, f'its template "{it.template}" is unknown', "use run_regularly")
        if isinstance(it, Group) and it.clock.variables["t"].device is not get_device():
            raise refusal(it, "it was made on another device", "call set_device before any object is made")
        if isinstance(period := vars(it).get("_refractory"), Quantity) and np.isinf(period):
            problem = "its refractory period is infinite, which overflows Brian's count of steps"
            raise refusal(it, problem, "give it one that is longer than the run, such as 1000*second")
        if str(vars(it).get("method_choice")).startswith("gsl"):
            raise refusal(
                it, "the GSL's methods are not supported", 'use one with a fixed step, such as "rk4"'
            )


class Translation:
    """The model, and all that relates its parts to Brian's objects.

    Args:
        schedule: That of the network.
        begin: Where the stretch begins.
        end: The first step that is not a part of it.
        noise_begin: From where the random numbers are counted.
        wiring_of: Gives the wiring of a `Synapses` object.
        set_by_script: The arrays that the script is known to change during the run.

    Attributes:
        populations: By the names of their groups.
        pathways: Each task to which spikes are delivered, with its synapses.
    """

    def __init__(
        self,
        schedule: Schedule,
        begin: Position,
        end: int,
        noise_begin: Position,
        wiring_of: Callable[[Any, Schedule], Wiring],
        set_by_script: set[Any],
    ) -> None:
        self._schedule, self._changing = schedule, schedule.written | set_by_script
        tasks = (it for it in schedule.tasks if it.kind is not Kind.SCRIPTED)
        synapses = {it.name: it for it in (synapses_of(it.runner) for it in tasks) if it is not None}
        self._wirings = {name: wiring_of(it, schedule) for name, it in synapses.items()}
        self.pathways = [(it, self._wirings[it.synapses.name]) for it in schedule.of_kind(*DELIVERIES)]
        monitors = schedule.of_kind(Kind.TRACE, Kind.PROBE)
        self._synapse_monitors = sorted(monitors, key=lambda it: it.clock.dt_)
        repeated, self._deaf = spikes_to_repeat(self.pathways, schedule.dt)
        if begin.phase > schedule.fire_phase or schedule.fire_phase >= schedule.delivery_phase:
            self._repeat_present_spikes(repeated, begin)
        self.timeline = self._timeline(begin, end, noise_begin, self._oldest_age(repeated, wiring_of))

        self.populations: dict[str, Population] = {}
        self.plastic: list[PlasticSynapses] = []
        self.recorders: list[Recorder] = []
        self.generators: list[Generator] = []
        self._projections: list[tuple[Any, StaticPathway | PlasticSynapses | Arrivals | Additions]] = []
        self._receptors: dict[str, Receptors] = {}
        self._give_spikes(repeated)
        self._add_synapses()
        for task in schedule.in_engines_order(*Kind):
            self._add_task(task)
        self.synapse_recorders: list[SynapseRecorder] = []
        for task in self._synapse_monitors:
            # A model needs a population, even if nothing else is active.
            self._population(task.host.target)
            self.synapse_recorders.append(SynapseRecorder(task, self._plastic_of(task.host), self.timeline))
        self.recorders += self.synapse_recorders

        self.model = Model(f"brian2 from {self.timeline.origin_ms:.12g} ms", dt=self.timeline.dt_ms)
        self._fill_model()

    @property
    def fixed(self) -> set[Any]:
        """The arrays whose values are built into the model."""
        parts: list[Population | Wiring | SynapseRecorder] = [*self.populations.values()]
        parts += [*self._wirings.values(), *self.synapse_recorders]
        return set().union(*(it.fixed for it in parts))

    @property
    def written(self) -> set[Any]:
        """The arrays that the engine changes."""
        return {
            array for it in self._schedule.tasks if it.kind is not Kind.SCRIPTED for array in changed_by(it)
        }

    @property
    def tables(self) -> list[Any]:
        """The `TimedArray`s whose values are built into the model."""
        return [table for it in self._programs for table in it.tables]

    @property
    def draws(self) -> bool:
        """Whether the run draws random numbers."""
        return any(it.draws for it in self._programs)

    @property
    def _programs(self) -> list[Program]:
        return [it.program for it in self.populations.values()] + [it.program for it in self.plastic]

    def _fill_model(self) -> None:
        """Noise follows the place in the model. So whatever draws comes first, and nothing else moves it."""
        populations = sorted(
            self.populations.values(), key=lambda it: (not it.program.draws, age_of(it.group))
        )
        for population in populations:
            with _blaming(population.group):
                population.add_to(self.model)
        drawing = sorted((it for it in self._projections if _draws(it[1])), key=lambda it: age_of(it[0]))
        for culprit, projections in drawing + [it for it in self._projections if not _draws(it[1])]:
            with _blaming(culprit):
                projections.add_to(self.model)
        for population in populations:
            with _blaming(population.group):
                population.add_sources_to(self.model)
        for population in (it for it in populations if it.program.tables):
            with _blaming(population.group):
                self.model.set(population.whole_tables())

    def _oldest_age(
        self, repeated: dict[str, Any], wiring_of: Callable[[Any, Schedule], Wiring]
    ) -> int | None:
        """Return that of the oldest spike for which there has to be room before the stretch, if any."""
        if not (ages := [int(it[:, 0].max()) for it in repeated.values()]):
            return None
        wirings = ((it, wiring_of(it.synapses, self._schedule)) for it in self._schedule.pathways)
        return max([1, *ages, *(own.longest_delay(it) for it, own in wirings if not own.is_empty)])

    def _repeat_present_spikes(self, repeated: dict[str, Any], begin: Position) -> None:
        """Add the spikes that were fired last before the stretch, for a delivery or a monitor to come."""
        age = int(begin.phase > self._schedule.delivery_phase)
        for runner in self._schedule.of_kind(Kind.FIRING):
            space = event_space(runner).get_value()
            if space[-1] and begin.step % self._schedule.period(runner.clock) == 0:
                spikes = np.column_stack([np.full(space[-1], age), space[: space[-1]]])
                earlier = repeated.get(runner.host.name, spikes)
                repeated[runner.host.name] = np.unique(np.concatenate([earlier, spikes]), axis=0)

    def _timeline(self, begin: Position, end: int, noise_begin: Position, oldest_age: int | None) -> Timeline:
        """Begin so early that a source can prompt each neuron a step before it has to fire."""
        plain, delivery = Timeline(self._schedule, begin, end, 0, noise_begin), self._schedule.delivery_phase
        earliest = (
            [] if oldest_age is None else [plain.index(plain.first(delivery) - oldest_age, delivery) - 1]
        )
        passes = self._schedule.of_kind(Kind.PASS, Kind.SUM, Kind.PROBE)
        # A synapse's own time lags by a step, so it misses a pass before the very first.
        lead = max([int(bool(passes)), *(1 - int(it) for it in earliest)])
        lead += aligning_lead(self._synapse_monitors, replace(plain, lead=lead))
        return replace(plain, lead=lead)

    def _population(self, group: Any) -> Population:
        group = whole_group(group)
        if group.name not in self.populations:
            self.populations[group.name] = Population(group, self.timeline, self._changing, self._population)
            self._receptors[group.name] = Receptors(self.populations[group.name])
        return self.populations[group.name]

    def _receptors_of(self, group: Any) -> Receptors:
        return self._receptors[self._population(group).group.name]

    def _give_spikes(self, repeated: dict[str, Any]) -> None:
        """Give the populations the generators' spikes and the `repeated` ones. Synapses need their order."""
        firings = self._schedule.in_engines_order(Kind.FIRING)
        for task in (it for it in firings if it.codeobj.template == "spikegenerator"):
            self.generators.append(Generator(task.runner, self._population(task.host), self.timeline))
        groups = [it.host for it in firings] + [firing_group(it) for it, _ in self.pathways]
        for name, group in {it.name: it for it in groups if it.name in repeated}.items():
            orders = [it.queue.order for it, _ in self.pathways if firing_group(it).name == name]
            self._population(group).given_spikes.repeat(repeated[name], orders)

    def _add_synapses(self) -> None:
        """Add the projections. Their receptors act in the order in which they are added."""
        schedule = self._schedule
        for task in schedule.in_engines_order(Kind.ADDITION, *DELIVERIES):
            wiring, senders = self._wirings[task.synapses.name], self._population(firing_group(task.runner))
            if task.kind is Kind.ADDITION:
                synapses = self._population(wiring.synapses)
                additions = Additions(task, wiring, senders, synapses, self._receptors_of(task.host))
                self._projections.append((wiring.synapses, additions))
                continue
            can_be_in_flight = bool(schedule.scripted or wiring.longest_delay(task))
            senders.keeps_spikes |= can_be_in_flight
            if task.kind is Kind.LEARNING:
                self._add_synapse_model(wiring)
                plastic = self._plastic_of(wiring.synapses)
                assert plastic
                plastic.add_receptors(task)
                continue
            kind = StaticPathway if task.kind is Kind.STATIC else Arrivals
            receptors, deaf = self._receptors_of(task.host), self._deaf.get(task.name, 0)
            pathway = kind(task, wiring, receptors, self.timeline, deaf, senders)
            self._projections.append((wiring.synapses, pathway))
        for task in schedule.of_kind(*OF_SYNAPSE_MODELS):
            self._add_synapse_model(self._wirings[task.host.name])

    def _add_synapse_model(self, wiring: Wiring) -> None:
        if not wiring.is_empty and not self._plastic_of(wiring.synapses):
            source, receptors = (
                self._population(wiring.group(SOURCE)),
                self._receptors_of(wiring.group(TARGET)),
            )
            self.plastic.append(
                PlasticSynapses(wiring, source, receptors, self.timeline, self._changing, self._deaf)
            )
            self._projections.append((wiring.synapses, self.plastic[-1]))

    def _plastic_of(self, synapses: Any) -> PlasticSynapses | None:
        return next((it for it in self.plastic if it.synapses.name == synapses.name), None)

    def _add_task(self, task: Task) -> None:
        """Add what a task does in a population, or records."""
        match task.kind:
            case Kind.STATEMENTS:
                self._population(task.host).run(task)
            case Kind.THRESHOLD:
                self._population(task.host).test_threshold(task)
            case Kind.FIRING if isinstance(task.host, Relay):
                self._population(task.host).relay(task)
            case Kind.SUM if len(group := group_at(task.host, task.end)):
                self._population(group).take_sum(task)
            case Kind.GATHER:
                wiring = self._wirings[synapses_of(task.runner).name]
                synapses = self._population(wiring.synapses)
                self._population(task.host).gather(task, synapses, wiring.neurons(task.end))
            case Kind.MONITOR:
                recorder = RECORDERS[task.codeobj.template]
                self.recorders.append(recorder(task, self._population(task.host), self.timeline))


def _draws(projections: object) -> bool:
    """Tell whether the synapses of some projections draw random numbers as time passes."""
    if isinstance(projections, PlasticSynapses):
        return projections.program.draws
    return isinstance(projections, StaticPathway) and projections.draws


@contextlib.contextmanager
def _blaming(culprit: Any) -> Iterator[None]:
    """Turn what the model's checks refuse into an error at the line of an object."""
    try:
        yield
    except NotSupportedError:
        raise
    except ModelError as error:
        raise refusal(culprit, "Ranvier refuses its translation", error.message) from error
