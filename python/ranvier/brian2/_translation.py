"""A network of Brian as a model, for one stretch of time."""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from brian2 import Group, SpatialNeuron, SpikeGeneratorGroup, Synapses, get_device
from brian2.synapses.synapses import SynapticPathway

from ranvier.brian2._code import whole_group
from ranvier.brian2._errors import NotSupportedError, refusal
from ranvier.brian2._generators import Generator
from ranvier.brian2._in_flight import spikes_to_repeat
from ranvier.brian2._monitors import RECORDERS, Recorder, SynapseRecorder, trace_indices
from ranvier.brian2._plastic import PlasticSynapses
from ranvier.brian2._populations import Population
from ranvier.brian2._receptors import Receptors
from ranvier.brian2._rules import Rule
from ranvier.brian2._schedule import Position, Schedule, Timeline
from ranvier.brian2._static import StaticPathway
from ranvier.brian2._wiring import SOURCE, TARGET, Wiring
from ranvier.errors import ModelError
from ranvier.model import Model


def check_objects(objects: list[Any]) -> None:
    """Refuse the kinds of objects that Ranvier does not have, before Brian prepares their code."""
    for it in (it for it in objects if it.active):
        if isinstance(it, SpatialNeuron):
            fix = "write a few compartments as variables of one NeuronGroup, or use another device"
            raise refusal(it, "Ranvier has only point neurons", fix)
        if isinstance(it, Group) and it.clock.variables["t"].device is not get_device():
            raise refusal(it, "it was made on another device", "call set_device before any object is made")
        if getattr(it, "_linked_variables", None):
            fix = (
                "copy the equation of the other group into this one, with (shared) if it is the same for all"
            )
            raise refusal(
                it, "linked variables are not supported, since only spikes pass between neurons", fix
            )
        if str(vars(it).get("method_choice")).startswith("gsl"):
            raise refusal(
                it, "the GSL's methods are not supported", 'use one with a fixed step, such as "rk4"'
            )
        if isinstance(it, Synapses) and it.summed_updaters:
            fix = "if the synapses' equation is linear, move it into the target and add to it in on_pre"
            raise refusal(
                it, "(summed) variables are not supported, since only spikes pass between neurons", fix
            )
        if isinstance(it, Synapses) and (it.state_updater or it.subexpression_updater):
            fix = "mark linear equations as (event-driven), and remove (constant over dt)"
            raise refusal(it, "synapses that change in every step are not supported", fix)
        if isinstance(it, Synapses) and any(isinstance(end, Synapses) for end in (it.source, it.target)):
            fix = "use Ranvier's own interface, in which a projection can have a modulator"
            raise refusal(it, "synapses can only join neurons, and not other synapses", fix)
        if isinstance(it, SynapticPathway) and it.event != "spike":
            fix = "make that event the threshold of a group"
            raise refusal(it, f'only spikes travel between neurons, and not the event "{it.event}"', fix)


class Translation:
    """The model, and all that relates its parts to Brian's objects.

    Args:
        schedule: That of the network.
        begin: Where the stretch begins.
        end: The first step that is not a part of it.
        rule_of: Gives the rule of a `Synapses` object, if it has one.
        set_by_script: The arrays that the script is known to change during the run.

    Attributes:
        populations: By the names of their groups.
        longest_delays: Each pathway that has synapses, with its longest delay and its fingerprint.
    """

    def __init__(
        self,
        schedule: Schedule,
        begin: Position,
        end: int,
        rule_of: Callable[[Any], Rule | None],
        set_by_script: set[Any],
    ) -> None:
        self._schedule, self._changing = schedule, schedule.written | set_by_script
        synapses = {it.synapses.name: it.synapses for it in schedule.pathways}
        self._wirings = {name: Wiring(it, rule_of(it), schedule) for name, it in synapses.items()}
        wired = ((it, self._wirings[it.synapses.name]) for it in schedule.pathways)
        self._pathways = [(pathway, wiring) for pathway, wiring in wired if not wiring.is_empty]
        self.longest_delays = [(it, own.longest_delay(it), own.fingerprint(it)) for it, own in self._pathways]
        repeated, self._deaf = spikes_to_repeat(self._pathways)
        if begin.phase > schedule.fire_phase:
            self._repeat_present_spikes(repeated, begin)
        self.timeline = self._timeline(
            begin, end, max((it[:, 0].max() for it in repeated.values()), default=None)
        )

        self.populations: dict[str, Population] = {}
        self.plastic: list[PlasticSynapses] = []
        self.recorders: list[Recorder] = []
        self.generators: dict[Any, Generator] = {}
        self._projections: list[tuple[Any, StaticPathway | PlasticSynapses]] = []
        self._receptors: dict[str, Receptors] = {}
        self._check_order()
        self._add_pathways()
        # The engine's step begins with the last phase of one step of Brian, and goes on with the next.
        for runner in sorted(schedule.simulated, key=schedule.phase, reverse=True):
            self._add_runner(runner)
        for monitor in schedule.traced:
            # A model needs a population, even if nothing else is active.
            self._population(monitor.source.target)
            plastic = next((it for it in self.plastic if it.synapses.name == monitor.source.name), None)
            self.recorders.append(
                SynapseRecorder(monitor, plastic if len(monitor.record) else None, self.timeline)
            )
        for name, spikes in repeated.items():
            steps = self.timeline.first(schedule.fire_phase + 1) - spikes[:, 0]
            indices = self.timeline.index(steps, schedule.fire_phase)
            self.populations[name].given_spikes.append((indices, spikes[:, 1]))

        self.model = Model("brian2", dt=self.timeline.dt_ms)
        for population in sorted(self.populations.values(), key=lambda it: it.name):
            with _blaming(population.group):
                population.add_to(self.model)
        for culprit, projections in self._projections:
            with _blaming(culprit):
                projections.add_to(self.model)
        for population in (it for it in self.populations.values() if it.program.tables):
            with _blaming(population.group):
                self.model.set(population.whole_tables())

    @property
    def fixed(self) -> set[Any]:
        """The arrays whose values are built into the model."""
        parts: list[Population | Wiring] = [*self.populations.values(), *self._wirings.values()]
        return set().union(*(it.fixed for it in parts))

    @property
    def tables(self) -> list[Any]:
        """The `TimedArray`s whose values are built into the model."""
        parts: list[Population | PlasticSynapses] = [*self.populations.values(), *self.plastic]
        return [table for it in parts for table in it.program.tables]

    @property
    def draws(self) -> bool:
        """Whether the run draws random numbers."""
        return any(it.program.draws for it in self.populations.values())

    def _repeat_present_spikes(self, repeated: dict[str, Any], begin: Position) -> None:
        """Add the spikes of the step within which the stretch begins, since a monitor may still want them."""
        age = int(begin.phase > self._schedule.fire_phase + 1)
        for runner in self._schedule.firing:
            space = runner.group.variables["_spikespace"].get_value()
            if space[-1] and begin.step % self._schedule.period(runner.clock) == 0:
                spikes = np.column_stack([np.full(space[-1], age), space[: space[-1]]])
                earlier = repeated.get(runner.group.name, spikes)
                repeated[runner.group.name] = np.unique(np.concatenate([earlier, spikes]), axis=0)

    def _timeline(self, begin: Position, end: int, oldest_age: int | None) -> Timeline:
        """Begin so early that a source can prompt each neuron a step before it has to fire."""
        plain, phase = Timeline(self._schedule, begin, end, lead=0), self._schedule.fire_phase
        earliest = [plain.first(phase + 1) - oldest_age] if oldest_age is not None else []
        groups = [it.group(TARGET) for _, it in self._pathways]
        groups += [
            whole_group(it.group) for it in self._schedule.simulated if it.codeobj.template == "stateupdate"
        ]
        if any(isinstance(it, SpikeGeneratorGroup) for it in groups):
            earliest.append(plain.first(phase))
        lead = max([0, *(1 - int(plain.index(it, phase)) for it in earliest)])
        for monitor in self._schedule.traced[:1]:
            # The engine samples at multiples of an interval, so the monitor's ticks should fall on those.
            first, second = trace_indices(monitor, plain)[:2].tolist()
            lead += -(first + lead + 1) % (second - first)
        return Timeline(self._schedule, begin, end, lead)

    def _population(self, group: Any) -> Population:
        group = whole_group(group)
        if group.name not in self.populations:
            self.populations[group.name] = Population(group, self.timeline, self._changing)
            self._receptors[group.name] = Receptors(self.populations[group.name])
        return self.populations[group.name]

    def _receptors_of(self, group: Any) -> Receptors:
        return self._receptors[self._population(group).name]

    def _check_order(self) -> None:
        """Refuse the orders of objects that the engine cannot keep."""
        earlier: list[Any] = []
        for runner in self._schedule.simulated:
            code = runner.codeobj
            if code.template == "synapses":
                for other in earlier:
                    is_among = self._schedule.phase(other) == self._schedule.phase(runner)
                    if is_among and other.codeobj.template != "synapses" and _interfere(code, other.codeobj):
                        problem = f"it runs between synapses, and shares a variable with {runner.name}"
                        raise refusal(
                            other, problem, 'run it with when="before_synapses" or "after_synapses"'
                        )
            elif code.template in ("reset", "spikemonitor", "ratemonitor"):
                group = whole_group(runner.group if code.template == "reset" else runner.source)
                firing = getattr(group, "thresholder", {}).get(getattr(runner, "event", "spike"), group)
                if firing.active and all(it.name != firing.name for it in earlier):
                    fix = "leave its `when` as it is, or make it later than the threshold"
                    raise refusal(runner, "it runs before the threshold whose events it needs", fix)
            earlier.append(runner)

    def _add_pathways(self) -> None:
        learns = self._schedule.learns
        for pathway, wiring in self._pathways:
            code, deaf = pathway.codeobj, self._deaf.get(pathway.name, 0)
            can_be_in_flight = bool(self._schedule.scripted or wiring.longest_delay(pathway))
            self._population(pathway.source).keeps_spikes |= can_be_in_flight
            ends = sorted({code.indices[it] for it in code.written})
            if "0" in ends:
                raise refusal(wiring.synapses, "a spike changes a shared variable", "make it not shared")
            if not learns(pathway):
                for end in ends:
                    receptors = self._receptors_of(wiring.group(end))
                    static = StaticPathway(pathway, end, wiring, receptors, self.timeline, deaf)
                    self._projections.append((wiring.synapses, static))
                continue
            together = [it for it, own in self._pathways if own is wiring and learns(it)]
            if pathway is together[0]:
                self._population(wiring.group(SOURCE))
                receptors = self._receptors_of(wiring.group(TARGET))
                self.plastic.append(PlasticSynapses(together, wiring, receptors, self.timeline, deaf))
                self._projections.append((wiring.synapses, self.plastic[-1]))

    def _add_runner(self, runner: Any) -> None:
        match template := runner.codeobj.template:
            case "stateupdate" | "reset":
                self._population(runner.group).run(runner)
            case "threshold":
                self._population(runner.group).test_threshold(runner)
            case "spikegenerator":
                generator = Generator(runner, self._population(runner), self.timeline)
                self.generators[runner.variables["_spikespace"]] = generator
            case _ if template in RECORDERS:
                self.recorders.append(
                    RECORDERS[template](runner, self._population(runner.source), self.timeline)
                )


def _interfere(one: Any, other: Any) -> bool:
    """Tell whether the order of two pieces of code matters."""
    return any(a.variables[name] in b.used for a, b in ((one, other), (other, one)) for name in a.written)


@contextlib.contextmanager
def _blaming(culprit: Any) -> Iterator[None]:
    """Turn what the model's checks refuse into an error at the line of an object."""
    try:
        yield
    except NotSupportedError:
        raise
    except ModelError as error:
        raise refusal(culprit, "Ranvier refuses its translation", error.message) from error
