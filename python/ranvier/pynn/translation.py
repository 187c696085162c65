"""From the objects that a script has made to a model."""

from __future__ import annotations

import sys
from collections import Counter, defaultdict

from ranvier._fronts import beyond_wmax
from ranvier._fronts.spelling import by_neuron
from ranvier._lists import Lists
from ranvier._text import warn
from ranvier._tree import Tree, checked, given
from ranvier.model import Model
from ranvier.pynn import native_projections
from ranvier.pynn.distributions import Distribution
from ranvier.pynn.drives import Drive, interleaved
from ranvier.pynn.protocols import CurrentSource, Population
from ranvier.pynn.sources import SpikeSourcePoisson, TimelyParameters
from ranvier.pynn.transit import Transit
from ranvier.pynn.unsupported import refuse
from ranvier.pynn.wiring import NativeProjection, Wiring

# A source fires at most once in a step, which lowers the variance of its counts by its probability to fire.
_NOTICEABLE_SPIKES_A_STEP = 0.1


class Translation:
    """Makes the models of one segment, which all have the same populations and projections.

    Only the sources of a drive may be added, when a script begins to record them. They come last.

    Attributes:
        running: For each projection, those that stand for it in the first model, by their numbers.
        transits: For each projection that was changed after a run, what has yet to reach its synapses.
    """

    def __init__(
        self, dt: float, populations: list[Population], projections: list[Wiring], lists: Lists
    ) -> None:
        self._dt, self._populations, self._projections, self._lists = dt, populations, projections, lists
        self.running: dict[Wiring, dict[int, NativeProjection]] = {}
        self.transits: dict[Wiring, Transit] = {}
        uses = Counter(population for it in projections for population, _ in it.sources.parts())
        drives = (Drive(it) for it in projections if Drive.can_replace(it))
        self._drives = [it for it in drives if uses[it.source] == 1]
        # Those whose sources have come to fire themselves, in that order.
        self._ended: list[Drive] = []
        self._timely: defaultdict[Population, TimelyParameters] = defaultdict(TimelyParameters)

    def model(self, now: float, current_sources: list[CurrentSource], drawn_with_seed: int | None) -> Model:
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
        by_target, step = defaultdict(list), round(now / self._dt)
        for drive in self._drives:
            acting = self._in_model(drive.projection, step + drive.target.celltype.input_lag_steps)
            by_target[drive.target].append(drive.native_entries(acting, now, has_ended=drive in self._ended))
        for target, drives in by_target.items():
            entries[target]["poisson"] = interleaved(drives)
        for source in current_sources:
            for population, current in source.native_currents():
                entries[population].setdefault("currents", []).append(current)

        projections: list[Tree] = []
        kept = [it for it in self._projections if it not in replaced]
        for projection in kept + [it.projection for it in self._ended]:
            natives = self.natives(projection, step)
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

        tree = given(
            name="PyNN",
            dt=self._dt,
            populations=list(entries.values()),
            projections=projections,
            neuron_models=definitions or None,
            synapse_models=beyond_wmax.synapse_models(projections, {}) or None,
            drawn_with_seed=drawn_with_seed,
        )
        if any(it.is_in_step and it.has_changed_at(step) for it in self.transits.values()):
            self._check_to_come(tree, entries)
        model = Model()
        model._lists = self._lists
        return model._adopt(checked(tree))

    def may_list_draws(self) -> bool:
        """Say whether the model has single synapses that may stem from what a rule has drawn."""
        has_lists = any(not self._in_model(it, sys.maxsize).rule for it in self._projections)
        is_drawn = any(isinstance(it.projection.shared.get("weight"), Distribution) for it in self._drives)
        return is_drawn or (has_lists and any(it.has_listed_draws for it in self._projections))

    def transit_of(self, projection: Wiring) -> Transit:
        """Return that of a projection which is about to be changed."""
        if projection not in self.transits:
            lead = sum(
                it.target.celltype.input_lag_steps for it in self._drives if it.projection is projection
            )
            self.transits[projection] = Transit(projection, self.running.get(projection, {}), lead)
        return self.transits[projection]

    def natives(self, projection: Wiring, step: int) -> list[NativeProjection]:
        """Return what stands for a projection in the model from this step on."""
        running = list(self.running.get(projection, {}).values())
        return native_projections.of(self._in_model(projection, step), running, self._lists)

    def _check_to_come(self, tree: Tree, entries: dict[Population, Tree]) -> None:
        """Check a model with the changes that it has yet to take, while the script can still undo them."""
        final = {
            it: {key: value for key, value in entry.items() if key != "poisson"}
            for it, entry in entries.items()
        }
        for drive in self._drives:
            own = final[drive.target].setdefault("poisson", [])
            own.append(
                entries[drive.target]["poisson"][len(own)] | {"weight": drive.native_weight(drive.projection)}
            )
        projections = [native.entry for it in self.running for native in self.natives(it, sys.maxsize)]
        checked({**tree, "populations": list(final.values()), "projections": projections})

    def _in_model(self, projection: Wiring, step: int) -> Wiring:
        return self.transits[projection].in_model(step) if projection in self.transits else projection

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
        warn(f"{problem}, since it fires at most once in a step. {fix}", stacklevel=2)
