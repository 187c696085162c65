"""From the objects that a script has made to a model."""

from __future__ import annotations

import warnings
from collections import Counter, defaultdict

from ranvier._fronts.spelling import by_neuron
from ranvier._lists import Lists
from ranvier._tree import Tree, checked, given
from ranvier.model import Model
from ranvier.pynn import native_projections
from ranvier.pynn.drives import Drive, interleaved
from ranvier.pynn.protocols import CurrentSource, Population
from ranvier.pynn.sources import SpikeSourcePoisson, TimelyParameters
from ranvier.pynn.unsupported import refuse
from ranvier.pynn.wiring import NativeProjection, Wiring

# A source fires at most once in a step, which lowers the variance of its counts by its probability to fire.
_NOTICEABLE_SPIKES_A_STEP = 0.1


class Translation:
    """Makes the models of one segment, which all have the same populations and projections.

    Only the sources of a drive may be added, when a script begins to record them. They come last.

    Attributes:
        running: For each projection, those that stand for it in the first model, by their numbers.
    """

    def __init__(
        self, dt: float, populations: list[Population], projections: list[Wiring], lists: Lists
    ) -> None:
        self._dt, self._populations, self._projections, self._lists = dt, populations, projections, lists
        self.running: dict[Wiring, dict[int, NativeProjection]] = {}
        uses = Counter(population for it in projections for population, _ in it.sources.parts())
        drives = (Drive(it) for it in projections if Drive.can_replace(it))
        self._drives = [it for it in drives if uses[it.source] == 1]
        # Those whose sources have come to fire themselves, in that order.
        self._ended: list[Drive] = []
        self._timely: defaultdict[Population, TimelyParameters] = defaultdict(TimelyParameters)

    def model(self, now: float, current_sources: list[CurrentSource]) -> Model:
        """Return the network as it is `now`, in ms."""
        self._ended += [it for it in self._drives if it.is_recorded and it not in self._ended]
        replaced = {part for it in self._drives for part in (it.source, it.projection)}
        populations = [it for it in self._populations if it not in replaced] + [
            it.source for it in self._ended
        ]
        entries = {it: self._entry(it, now) for it in populations}
        definitions = {
            it["model"]: found for population, it in entries.items() if (found := _definition(population, it))
        }
        by_target = defaultdict(list)
        for drive in self._drives:
            by_target[drive.target].append(drive.native_entries(now, has_ended=drive in self._ended))
        for target, drives in by_target.items():
            entries[target]["poisson"] = interleaved(drives)
        for source in current_sources:
            for population, current in source.native_currents():
                entries[population].setdefault("currents", []).append(current)

        projections: list[Tree] = []
        kept = [it for it in self._projections if it not in replaced]
        for projection in kept + [it.projection for it in self._ended]:
            natives = native_projections.of(
                projection, list(self.running.get(projection, {}).values()), self._lists
            )
            self.running.setdefault(projection, dict(enumerate(natives, len(projections))))
            for native in natives:
                projections.append(native.entry)
                for target, _ in native.targets.parts() if native.tau_minus else ():
                    if (
                        entries[target]["params"].setdefault("tau_minus", native.tau_minus)
                        != native.tau_minus
                    ):
                        refuse(
                            f"several values of tau_minus onto {target.name}", "Give each its own population."
                        )

        tree = {
            "name": "PyNN",
            "dt": self._dt,
            "populations": list(entries.values()),
            "projections": projections,
        }
        model = Model()
        model._lists = self._lists
        return model._adopt(checked(given(**tree, neuron_models=definitions or None)))

    def silent_entries(self) -> list[tuple[Tree, Tree]]:
        """Return the sources that the first model lacked, each with its projection, as doing nothing."""
        return [it.silent_entries(*self.running[it.projection].values()) for it in self._ended]

    def _entry(self, population: Population, now: float) -> Tree:
        celltype, parameters = population.celltype, population.parameters
        if "duration" in parameters:
            parameters = dict(self._timely[population].of(parameters, now))
        entry = {
            "name": population.name,
            "size": int(population.size),
            **celltype.native_entry(parameters),
        }
        entry["record"] = population.recorder.native_record()
        if isinstance(celltype, SpikeSourcePoisson):
            _check_rate(population, self._dt)
        initial, assignments = {}, []
        for variable, values in population.first_values.items():
            name, factor = celltype.native_variable(variable)
            # Of their variables, the built-in neurons take only V_m as an initial value.
            if name != "V_m" and entry["model"].startswith("iaf_psc"):
                assignments += [{"time": 0, "variable": name, "value": by_neuron(values * factor)}] * bool(
                    values.any()
                )
            elif variable not in celltype.derived_variables:
                initial[name] = by_neuron(values * factor)
        return given(
            **entry, initial=initial or None, assignments=assignments + population.assignments or None
        )


def _definition(population: Population, entry: Tree) -> Tree | None:
    """Return the equations of a cell type that brings its own, with all parameters declared."""
    if not (definition := population.celltype.native_definition()):
        return None
    lists = definition.get("params", {})
    declared = {name.partition("[")[0] for name in lists}
    return {**definition, "params": {name: 1 for name in entry["params"] if name not in declared} | lists}


def _check_rate(population: Population, dt: float) -> None:
    hz = population.parameters["rate"].max()
    fix = "Shorten the time step, or connect it one to one to a single population and do not record it."
    if hz * dt / 1000 > 1:
        refuse(f"{population.name} firing at {hz:g} Hz, more than once in a step", fix)
    if hz * dt / 1000 > _NOTICEABLE_SPIKES_A_STEP * (1 + 1e-9):
        problem = (
            f"at {hz:g} Hz, the counts of {population.name} vary {hz * dt / 1000:.0%} less than they should"
        )
        warnings.warn(f"{problem}, since it fires at most once in a step. {fix}", stacklevel=2)
