"""What is simulated: populations, and the projections between them."""

from __future__ import annotations

import contextlib
import copy
import os
import warnings
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import replace
from itertools import islice
from numbers import Real
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ranvier import _native
from ranvier._addressees import Addressees
from ranvier._assignments import Assignment, split_off, with_assignments, without_initial_values
from ranvier._entry import SOURCES, NeuronValues, Recording, by_variable, recording, with_recording
from ranvier._indices import Indices, indices_tree
from ranvier._lists import Lists
from ranvier._positional import in_model_order, without_arrays
from ranvier._saving import save_text
from ranvier._tree import DEFAULT_DT, Tree, checked, given, parse, to_json
from ranvier._units import as_written, has_unit, holds_unit, is_timed_array, plain
from ranvier._worked_out import (
    forget,
    note_apart,
    note_as_initial,
    note_joined,
    note_passed_over,
    note_values,
    sources_of,
)
from ranvier.equations import Method, NeuronModel
from ranvier.errors import ModelError
from ranvier.population import (
    Neurons,
    Population,
    Selection,
    bounds,
    name_of,
    same_part,
    select,
    terms,
    unknown,
)
from ranvier.rules import FromArrays, Matrix, Rule
from ranvier.spatial import Formula, Mask, Points, Positions
from ranvier.stimulus import Current, Poisson, Sampled, Signal, as_signal, share_of, with_signals
from ranvier.values import NeuronValue, Value, reusable

_MOST_LIST_ITEMS = 64
_ANY_POPULATION = {"name": "any", "size": 1, "model": "iaf_psc_exp"}


class Synapses(NamedTuple):
    """An entry for each synapse, with model-wide neuron numbers and delays in ms."""

    source: NDArray[np.uint32]
    target: NDArray[np.uint32]
    weight: NDArray[np.float64]
    delay: NDArray[np.float64]


class Connectivity(NamedTuple):
    """The expected number of synapses and their mean weight, by `[target, source]` population."""

    synapses: NDArray[np.float64]
    weight: NDArray[np.float64]


class Model:
    """A description of a network. It holds no neuron and no synapse, so any size is cheap.

    Each change is checked as it is made. One that is refused leaves the model as it was.

    Args:
        name: A label for reports.
        dt: The length of a step, in ms.
        rate_limit: Stop a run when a population's mean rate over a window passes this, in Hz.
    """

    # Set if this is the model of a run whose synapses this release cannot make again.
    _other_wiring: str | None = None
    # The tree with which a run was made. It had its synapses, even if they would now be refused.
    _tree_of_run: Tree | None = None
    # The projections whose list counted the neurons in the script's order, and now does in the model's.
    _renumbered: frozenset[int] = frozenset()
    # That of its run, if it has one.
    _seed = 1

    def __init__(
        self, name: str = "model", *, dt: float = DEFAULT_DT, rate_limit: float | None = None
    ) -> None:
        dt, rate_limit = plain(dt, "ms"), plain(rate_limit, "Hz")
        tree = checked(given(name=name, dt=dt, rate_limit=rate_limit, populations=[_ANY_POPULATION]))
        # How far a `Simulation` has taken it, in ms.
        self._now = 0.0
        # The variables that `set` has been given since, for the next run.
        self._waiting: tuple[Assignment, ...] = ()
        self._addressees = Addressees()
        self._lists = Lists()
        # The model of a run reads its lists from that run's store, which must stay even if it is temporary.
        self._lists_store: object = None
        self._adopt({**tree, "populations": [], "projections": []})

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        """Read a model file, in JSON or TOML."""
        return cls()._adopt(_with_warnings(parse(_native.load(path))))

    @classmethod
    def from_dict(cls, tree: Mapping[str, Any]) -> Self:
        """Take what a model file would hold."""
        return cls()._adopt(_with_warnings(checked(with_signals(tree, [], _functions(tree)))))

    def to_dict(self) -> dict[str, Any]:
        """Return a copy of what a model file would hold, for `from_dict`.

        Lists that were given as arrays are inside it, as text. To get a model file with those, use `save`.
        """
        return self._lists.embed(copy.deepcopy(self._for_run(0)._tree))

    def save(self, path: str | os.PathLike[str], *, lists: str | os.PathLike[str] | None = None) -> None:
        """Write a model file: TOML if its name ends so, or else JSON.

        Lists that came from arrays or from a store are written beside it, or into the folder `lists`.
        """
        path = Path(path).absolute()
        folder = Path(lists).absolute() if lists else path.parent
        tree = self._lists.copy_out(self._for_run(0)._tree, folder, path.parent)
        save_text(_native.text(to_json(tree), path.suffix == ".toml"), path)

    @property
    def name(self) -> str:
        """A label for reports."""
        return str(self._tree.get("name", "model"))

    @property
    def dt(self) -> float:
        """The length of a step, in ms."""
        return float(self._tree.get("dt", 0.1))

    @property
    def populations(self) -> dict[str, Population]:
        """By name, in the order of their neurons."""
        return dict(self._populations)

    def add_population(
        self,
        name: str,
        size: int,
        model: str | NeuronModel = "iaf_psc_exp",
        params: Mapping[str, NeuronValue | Sequence[NeuronValue]] | None = None,
        *,
        method: Method | None = None,
        V_m: NeuronValue | None = None,
        initial: Mapping[str, NeuronValue] | None = None,
        poisson: Poisson | Sequence[Poisson] | None = None,
        currents: Current | Sequence[Current] | None = None,
        positions: Positions | ArrayLike | None = None,
        record_spikes: bool | Indices = True,
        record_V_m: int | Indices | None = None,
        record: Recording | None = None,
        record_interval: float | None = None,
    ) -> Population:
        """Add neurons.

        Args:
            name: Unique. In `"V1/E"`, `V1` is an area, by which plots group populations.
            size: How many neurons.
            model: The name of one of NEST's models, such as `aeif_cond_exp`, or your own equations.
            params: With NEST's names, units and defaults. Each may be a distribution, or an array by neuron.
                A number may have a unit, as in `"10*ms"` or in a value of Brian 2 or of `quantities`.
            method: How the equations are solved, if not by the model's own method. `euler` is the quickest.
            V_m: The voltage at time 0, in mV. The default is NEST's, whatever `E_L` is.
            initial: The same for any variables, by name.
            poisson: Background input.
            currents: Injected currents.
            positions: Where the neurons lie: `rv.spatial.Random`, `Grid` or `Points`, or a row for each.
            record_spikes: Whether spikes are kept, or whose: a slice, indices or a mask. All are counted.
            record_V_m: Whose voltage is kept: `True` for all, a slice, indices, a mask, or n for the first n.
            record: Variables to keep of all neurons, as in `["V_m", "w"]`. Or of whom, as for `record_V_m`:
                `{"g_ex": 5, "w": [0, 17]}`.
            record_interval: The time between samples, in ms. The default is `dt`.
        """
        traced = {**given(V_m=record_V_m), **by_variable(record)}
        if "spikes" in traced:
            if record_spikes is not True:
                raise ModelError("both `record` and record_spikes say whose spikes are kept; give one")
            whose = traced.pop("spikes")
            record_spikes = slice(whose) if type(whose) is int and whose else whose
        if record_interval is not None and not traced:
            raise ModelError("there is a record_interval but no neurons to record; give record_V_m or record")
        return self._add(
            {model.name: model.to_tree()} if isinstance(model, NeuronModel) else None,
            name=name,
            size=size,
            model=model.name if isinstance(model, NeuronModel) else model,
            params=params,
            method=method,
            initial={**given(V_m=V_m), **(initial or {})} or None,
            poisson=[poisson] if isinstance(poisson, Poisson) else poisson,
            currents=[currents] if isinstance(currents, Current) else currents,
            positions=positions,
            record=recording(record_spikes, traced, record_interval),
        )

    def add_poisson_source(
        self,
        name: str,
        size: int,
        rate: Signal,
        *,
        dead_time: NeuronValue | None = None,
        start: float | None = None,
        stop: float | None = None,
        positions: Positions | ArrayLike | None = None,
        record_spikes: bool | Indices = True,
    ) -> Population:
        """Add neurons that fire at random, at `rate` Hz. All targets of one neuron see the same train.

        With a `dead_time` (ms), a neuron is silent that long after each spike, at the same mean rate.
        """
        model = "poisson_source" if dead_time is None else "refractory_source"
        params = given(rate=as_signal(rate), dead_time=dead_time, start=start, stop=stop)
        return self._add(
            name=name,
            size=size,
            model=model,
            params=params,
            positions=positions,
            record=recording(record_spikes),
        )

    def add_gamma_source(
        self,
        name: str,
        size: int,
        rate: Signal,
        order: NeuronValue,
        *,
        start: float | None = None,
        stop: float | None = None,
        positions: Positions | ArrayLike | None = None,
        record_spikes: bool | Indices = True,
    ) -> Population:
        """Add neurons whose intervals have a gamma distribution, with a CV of `1 / sqrt(order)`."""
        params, record = (
            given(rate=as_signal(rate), order=order, start=start, stop=stop),
            recording(record_spikes),
        )
        return self._add(
            name=name, size=size, model="gamma_source", params=params, positions=positions, record=record
        )

    def add_spike_source(
        self,
        name: str,
        times: Iterable[ArrayLike],
        *,
        positions: Positions | ArrayLike | None = None,
        record_spikes: bool | Indices = True,
    ) -> Population:
        """Add a neuron for each list of `times` (ms), which fires at those."""
        params, record = {"times": list(times)}, recording(record_spikes)
        return self._add(
            name=name,
            size=len(params["times"]),
            model="spike_source",
            params=params,
            positions=positions,
            record=record,
        )

    def connect(
        self,
        source: Neurons,
        target: Neurons,
        rule: Rule | Matrix | None = None,
        *,
        weight: Value | Formula | str | Matrix | None = None,
        delay: Value | Formula | str | Matrix | None = None,
        mask: Mask | None = None,
        p: Formula | str | None = None,
        receptor: str | int | None = None,
        allow_autapses: bool = True,
        allow_multapses: bool = True,
        synapse_model: str | None = None,
        params: Mapping[str, Value] | None = None,
        learning: bool = True,
        record: Mapping[str, Mapping[str, object]] | None = None,
    ) -> None:
        """Add a projection. The order of these calls keys their random numbers.

        A matrix, of NumPy or SciPy, has a row for each target and a column for each source, as in NEST.
        So `connect(E, I, weight=W, delay=1)` makes a synapse from `E[j]` to `I[i]` unless `W[i, j]` is 0.

        Args:
            source: The presynaptic neurons: a population, a part like `E[:50]`, or a union like `E + I`.
            target: The postsynaptic ones. The rule is drawn once, between all sources and all targets.
            rule: Who connects to whom, such as `FixedIndegree(100)`, or a matrix of booleans.
            weight: In pA, nS or mV, by the target's model. Negative inhibits. A number, a distribution, a
                formula of distance or a matrix; with `OneToOne` or `FromArrays`, also an array. Not for a
                list with its own.
            delay: In ms, rounded to the nearest step. It takes the same forms.
            mask: Only pairs within this shape connect, such as `rv.spatial.Circular(0.5)`.
            p: For a fixed degree, partners are chosen in proportion to this formula of distance.
            receptor: Its name, or its number from 1, if the target has several and the sign does not choose.
            allow_autapses: Whether a neuron may connect to itself.
            allow_multapses: Whether the `Fixed` rules may connect a pair twice.
            synapse_model: One of NEST's, such as `"stdp_synapse"`. Synapses are static by default.
            params: Those of the synapse model, with NEST's names: `{"lambda": 0.01, "Wmax": 100}`.
            learning: Whether plastic synapses change their weights.
            record: What to keep of plastic weights over time, as in
                `{"weights": {"targets": [0, 1], "interval": 10}, "histogram": {"bins": 50}}`.
        """
        named = sources, targets = self._members(source), self._members(target)
        shape = sum(it.size for it in targets), sum(it.size for it in sources)
        connection = without_arrays(rule, weight, delay, shape)
        if reordered := in_model_order(connection.rule, sources, targets):
            connection = connection._replace(rule=reordered)
            sources, targets = select(self._populations, sources), select(self._populations, targets)
        ends = [
            self._stand_in(it.name) for it in select(self._populations, [it.name for it in sources + targets])
        ]
        projection = given(
            source=_end(sources),
            target=_end(targets),
            rule=self._storable(connection.rule),
            weight=connection.weight,
            delay=connection.delay,
            mask=mask,
            p=p,
            receptor=receptor,
            allow_autapses=_unless_true(allow_autapses),
            allow_multapses=_unless_true(allow_multapses),
            synapse_model=synapse_model,
            params=params,
            learning=_unless_true(learning),
            record=record,
        )
        # Checking only what it touches keeps a model of ten thousand projections quick to write.
        alone = self._checked_alone(ends, projections=[projection])
        if ignored := _native.ignored_keys(to_json(alone)):
            raise ModelError(ignored[0])
        if reordered:
            self._renumbered |= {len(self._tree.get("projections", []))}
        for end, members in zip((source, target), named, strict=True):
            note_joined(self._entries, members if reordered else [], ["list"])
            note_passed_over(self._entries, end)
        self._tree.setdefault("projections", []).extend(alone["projections"])

    def stimulate(self, target: Neurons, stimulus: Poisson | Current) -> None:
        """Give a population, a part or a union one more drive or current, whose arrays are for it."""
        if not isinstance(stimulus, Poisson | Current):
            raise ModelError(f"a {type(stimulus).__name__} is no stimulus; give one Current or one Poisson")
        if stimulus.neurons is not None:
            raise ModelError(
                "the neurons are chosen twice; leave out `neurons`, and index the target instead"
            )
        members, key = self._members(target), "poisson" if isinstance(stimulus, Poisson) else "currents"
        # The neurons of a union count once each.
        named, joined = members, select(self._populations, members)
        if (size := sum(map(len, joined))) < sum(map(len, members)):
            members = joined
            # Only arrays are cut.
            if to_json(share_of(stimulus, slice(0), size)) != to_json(share_of(stimulus, slice(None), size)):
                raise ModelError(
                    "an array has no clear order for a union with repeats; name each neuron once"
                )
        size, before, added = sum(it.size for it in members), 0, []
        for member in members:
            share = share_of(stimulus, slice(before, before := before + member.size), size)
            share = replace(share, neurons=member._spelt)
            stand_in, entry = self._stand_in(member.name), self._entries[member.name]
            if key == "currents" and entry["model"] in self._tree.get("neuron_models", {}):
                # A current may have no effect on the first neuron, and still have one on others.
                stand_in["params"] = entry.get("params", {})
            added += self._checked_alone([{**stand_in, key: [share]}])["populations"]
        entries = {entry["name"]: entry for entry in self._tree["populations"]}
        for population in added:
            entries[population["name"]].setdefault(key, []).extend(population[key])
        if members is joined:
            note_joined(entries, named, [key])
        else:
            note_apart(entries, named, key)
        note_passed_over(entries, target)

    def set(self, path: str | Mapping[str, object], value: object = ...) -> Self:
        """Change the model in place, as `--set` does, and return it.

        Args:
            path: Keys joined by dots, such as `"populations.V1/*.params.I_e"` or `"projections.I->*.weight"`.
                Or a dictionary of paths and values, which are checked together.
            value: The new value. `None` removes the key.
        """
        if isinstance(path, str) == (value is ...):
            raise ModelError("give a path and a value, or one dictionary of paths and values")
        changes = {path: value} if isinstance(path, str) else path
        assignments = [
            f"{path}={to_json(self._storable(it), self.dt)}" for path, it in self._spelt(changes).items()
        ]
        changed = parse(_native.overridden(to_json(self._tree), assignments))
        if any(isinstance(it, FromArrays) for it in changes.values()):
            self._refuse_lists_in_another_order(changed)
        if self._has_waiting_regions():
            _native.overridden(to_json(self._for_run(0)._tree), assignments)
        if self._waiting:
            self._note_initial_values(changed, assignments)
        return self._adopt(changed)

    def scaled(self, factor: float) -> Self:
        """Return a model with `factor` times the neurons, each with as many inputs as before."""
        if self._has_waiting_regions():
            _native.scaled(to_json(self._for_run(0)._tree), factor)
        return self.copy()._adopt(parse(_native.scaled(to_json(self._tree), factor)))

    def copy(self) -> Self:
        """Return a model that can be changed without changing this one."""
        other = copy.copy(self)._adopt(copy.deepcopy(self._tree))
        other._now = 0.0
        return other

    def connectivity(self) -> Connectivity:
        """Sum up the projections, without making a synapse. Lists are read."""
        counts, weights = np.zeros((2, len(self._populations), len(self._populations)))
        for source, target, count, weight, _ in self._projections():
            counts[target, source] += count
            weights[target, source] += count * weight
        return Connectivity(counts, np.divide(weights, counts, out=weights, where=counts > 0))

    def synapses(
        self, target: Selection = None, *, source: int | None = None, seed: int | None = None
    ) -> Synapses:
        """Return the synapses that a run with this seed has onto `target`. Each takes 24 bytes.

        With a `source`, they are only those of the neuron that has this model-wide number.
        The default seed is that of the run from which the model was taken, and else 1.
        """
        if self._other_wiring:
            fix = "use the release that made it, or Model.from_dict(model.to_dict()) for the new network"
            raise ValueError(f"{self._other_wiring}; {fix}")
        targets = bounds(select(self._populations, target))
        with TemporaryDirectory(prefix="ranvier-") as folder:
            text, was_run = self._to_json(Path(folder)), self._tree is self._tree_of_run
            seed = self._seed if seed is None else seed
            return Synapses(*_native.synapses(text, seed, targets, source, was_run))

    def __repr__(self) -> str:
        populations, projections = len(self._populations), len(self._tree.get("projections", []))
        parts = f"{self._size():,} neurons, {populations} populations, {projections} projections"
        return f"<Model {self.name!r}: {parts}>"

    def _to_json(self, folder: Path) -> str:
        """Spell out the model, with lists that can be read for as long as the temporary `folder` lasts."""
        return to_json(self._lists.as_files(self._tree, folder))

    def _spelt(self, changes: Mapping[str, object]) -> Tree:
        """Return values by path, each as its place in this model means it."""
        functions = _functions(self._tree)
        return {path: with_signals(value, path.split("."), functions) for path, value in changes.items()}

    def _projections(self) -> list[tuple[int, int, float, float, float]]:
        """Return the source, the target, the synapses, their mean weight and their excitation of each."""
        with TemporaryDirectory(prefix="ranvier-") as folder:
            return _native.projections(self._to_json(Path(folder)))

    def _adopt(self, tree: Tree) -> Self:
        self._tree, self._lists = tree, self._lists.of(tree)
        # A script keeps the populations that it was given, and their sizes may just have changed.
        kept = {name: it for name, it in getattr(self, "_populations", {}).items() if it._model is self}
        self._populations: dict[str, Population] = {}
        self._entries: dict[str, Tree] = {}
        for entry in tree["populations"]:
            self._enrol(entry, kept.get(entry["name"]))
        return self

    def _checked_alone(self, populations: list[Tree], own: Tree | None = None, **rest: object) -> Tree:
        """Check some populations apart from the others, with the neuron models that they may use."""
        neuron_models = {**self._tree.get("neuron_models", {}), **(own or {})} or None
        return checked(given(dt=self.dt, neuron_models=neuron_models, populations=populations, **rest))

    def _add(self, own: Tree | None = None, *, name: str, **entries: object) -> Population:
        """Add a population, and the neuron model of its `own` that it may bring."""
        known = self._tree.get("neuron_models", {})
        if not isinstance(points := entries.get("positions"), Positions | Mapping | None):
            entries["positions"] = {"points": points} if holds_unit(points) else Points(np.asarray(points))
        for model, definition in (own or {}).items():
            is_used = any(entry["model"] == model for entry in self._entries.values())
            if known.get(model, None if is_used else definition) != definition:
                raise ModelError(f'there is another neuron model "{model}" already; choose another name')
        [entry] = self._checked_alone([given(name=name, **entries)], own)["populations"]
        if name in self._populations:
            raise ModelError(f'there is a population "{name}" already; choose another name')
        if own:
            self._tree["neuron_models"] = {**known, **own}
        self._tree["populations"].append(entry)
        return self._enrol(entry)

    def _values(self, name: str) -> NeuronValues:
        model = self._for_run(0) if self._now == 0 else self
        return NeuronValues(model._tree, model._entries[name], self._now)

    def _set_values(self, neurons: Neurons, values: Mapping[str, object]) -> None:
        members, values = self._members(neurons), reusable(dict(values))
        if self._now == 0 and self._waiting:
            self._make_way_for(members, values)
        if not (len(members) == 1 and self._set_in_arrays(members[0], values)):
            self._set_in_tree(members, values)
        for member in members:
            note_values(self._entries[member.name], member, values, is_running=self._now > 0)
        note_passed_over(self._entries, neurons)
        if self._now == 0 and self._addressees.any_has_run:
            initial = {name for it in members for name in self._entries[it.name].get("initial", {})}
            if initial & values.keys():
                self._addressees = self._addressees.after_setting(0)

    def _has_waiting_regions(self) -> bool:
        """Return whether a change must also be tried on the next run's model, which has their values."""
        return any(self._sources_of(it) for it in self._waiting)

    def _sources_of(self, waiting: Assignment) -> list[str]:
        return sources_of(self._entries.get(waiting.population, {}), f"assignments.{waiting.variable}")

    def _refuse_lists_in_another_order(self, changed: Tree) -> None:
        pairs = zip(self._tree.get("projections", []), changed.get("projections", []), strict=False)
        for number, (old, new) in enumerate(pairs):
            has_same_ends = all(old[end] == new[end] for end in ("source", "target"))
            if number in self._renumbered and has_same_ends and old["rule"] != new["rule"]:
                raise ModelError(
                    f"projection {number} was connected in another order than the model's, so a new list "
                    "could count either way; connect it in the model's order, or make the model anew"
                )

    def _set_in_tree(self, members: list[Population], values: Mapping[str, object]) -> None:
        entries, size, before = dict(self._entries), sum(it.size for it in members), 0
        for part in members:
            own = slice(before, before := before + part.size)
            # A list for one population may be a list by receptor, so only a union's arrays are cut.
            share = {name: share_of(it, own, size) if part.size < size else it for name, it in values.items()}
            indices = part.indices if part._whole else None
            entries[part.name] = NeuronValues(self._tree, entries[part.name], self._now).changed(
                share, indices
            )
        tree, added = split_off(checked({**self._tree, "populations": list(entries.values())}), self._tree)
        self._adopt(tree)._waiting += added
        if added:
            self._addressees = self._addressees.after_setting(self._now)

    def _set_in_arrays(self, part: Population, values: Mapping[str, Any]) -> bool:
        """Set plain numbers where there is an array by neuron already, and return whether that was possible.

        Only these neurons are checked, so that `E[i].set(...)` in a loop does not check all of E each time.
        """
        entry = self._entries[part.name]
        arrays = {**(entry.get("initial", {}) if self._now == 0 else {}), **entry.get("params", {})}
        if not part._whole or not all(
            isinstance(value, Real) and not has_unit(value) and _is_by_neuron(arrays.get(name))
            for name, value in values.items()
        ):
            return False
        # One neuron that keeps its values is checked with them, since some values must be the same for all.
        changed = set(part.indices)
        indices = [*part.indices, *islice((at for at in range(len(part._whole)) if at not in changed), 1)]
        few = {
            **given(method=entry.get("method")),
            "name": part.name,
            "size": len(indices),
            "model": entry["model"],
        }
        for table in entry.keys() & {"params", "initial"}:
            few[table] = {name: _of(it, indices) for name, it in entry[table].items()}
            for name in values.keys() & few[table].keys():
                few[table][name][: part.size] = [values[name]] * part.size
        try:
            self._checked_alone([few])
        except ModelError:
            # The check of the whole population names the neuron that is at fault.
            return False
        for name, value in values.items():
            for index in part.indices:
                arrays[name][index] = float(as_written(value))
        return True

    def _advance(self, time: float) -> None:
        """Note that a `Simulation` has come to this time, and has set the variables that waited."""
        self._now, self._waiting, self._addressees = time, (), self._addressees.after_running()

    def _take_over(self, time: float) -> None:
        """Note that a `Simulation` which has come to this time with another model goes on with this one."""
        self._now, self._addressees = time, self._addressees.after_taking_over()

    def _rewind(self, start: float) -> Self:
        """Begin anew. The variables that wait are set at `start`, and so at 0 become initial values."""
        waiting = tuple(it.at(start) for it in self._waiting)
        if start == 0 and waiting:
            self._adopt(self._beginning_with(waiting))
        self._now, self._waiting = start, waiting if start else ()
        self._addressees = self._addressees.after_making()
        if waiting:
            self._addressees = self._addressees.after_setting(start)
        return self

    def _for_run(self, start: float, earlier: Sequence[Assignment] = ()) -> Self:
        """Return the model for a run from `start`, and leave this one to the `Simulation` that may use it.

        It sets the variables that wait, or else the `earlier` ones.
        """
        if not (self._waiting or earlier):
            return self
        other, waiting = self.copy(), [it.at(start) for it in self._waiting]
        other._waiting = ()
        if start == 0:
            waiting = [it for it in waiting if it.is_latest]
            # Initial values cannot be drawn for some neurons and given for others. Those stay assignments.
            with contextlib.suppress(ModelError):
                return other._adopt(self._beginning_with(waiting))
        return other._adopt(with_assignments(other._tree, [it.of_one_run() for it in waiting or earlier]))

    def _beginning_with(self, assignments: Iterable[Assignment]) -> Tree:
        """Return the tree of this model with these as initial values."""
        other = self.copy()
        other._waiting = ()
        for it in assignments:
            if not it.is_latest or it.population not in other._populations:
                continue
            if other._values(it.population).takes_initial(it.variable):
                neurons = other._populations[it.population][it.entry.get("neurons", slice(None))]
                other._set_values(neurons, {it.variable: it.entry["value"]})
                note_as_initial(other._entries[it.population], it.variable, self._sources_of(it))
            else:
                other._adopt(with_assignments(other._tree, [it.at(0)]))
        return other._tree

    def _make_way_for(self, members: list[Population], variables: Collection[str]) -> None:
        """Keep what waits from overriding the initial values that these neurons are about to be given."""
        names, parts = {it.name for it in members}, {it.name for it in members if it._whole}
        earlier = [it for it in self._waiting if it.population in names and it.variable in variables]
        self._adopt(self._beginning_with(it for it in earlier if it.population in parts))
        self._waiting = tuple(replace(it, is_latest=False) if it in earlier else it for it in self._waiting)

    def _note_initial_values(self, changed: Tree, overrides: list[str]) -> None:
        """The same for the initial values that `overrides` give, even if they are those that were there."""
        probe = bare = without_initial_values(self._tree, self._waiting)
        # A path to one item of an array fails without the array, but then it shows in `changed`.
        with contextlib.suppress(ModelError):
            probe = parse(_native.overridden(to_json(bare), overrides))

        def is_given(it: Assignment) -> bool:
            is_changed = it.initial_value_in(changed) != it.initial_value_in(self._tree)
            return is_changed or it.initial_value_in(probe) is not None

        self._waiting = tuple(replace(it, is_latest=False) if is_given(it) else it for it in self._waiting)

    def _record(self, neurons: Neurons, variables: Recording, interval: float | None) -> None:
        # An iterator would be used up by the first member of a union.
        entries, variables = dict(self._entries), by_variable(variables)
        for part in select(self._populations, members := self._members(neurons)):
            entries[part.name] = with_recording(entries[part.name], variables, part._spelt, interval)
        self._adopt_entries(entries)
        paths = [f"record.{name}" for name in variables]
        for it in members:
            forget(self._entries[it.name], paths)
        for name in variables:
            # All spikes are recorded unless the model says otherwise.
            spelt = [it for it in members if name in self._entries[it.name].get("record", {})]
            note_joined(self._entries, spelt, [f"record.{name}"])
        note_passed_over(self._entries, neurons)

    def _adopt_entries(self, entries: Mapping[str, Tree]) -> None:
        """Check the whole model, since a population's parameters decide which receptors it has."""
        self._adopt(checked({**self._tree, "populations": list(entries.values())}))

    def _enrol(self, entry: Tree, kept: Population | None = None) -> Population:
        name, first = entry["name"], self._size()
        neurons = range(first, first + int(entry["size"]))
        if kept is not None:
            object.__setattr__(kept, "_neurons", neurons)
        self._populations[name] = Population(name, neurons, _model=self) if kept is None else kept
        self._entries[name] = entry
        return self._populations[name]

    def _size(self) -> int:
        return next((last.neurons[-1] + 1 for last in reversed(self._populations.values())), 0)

    def _members(self, neurons: Neurons) -> list[Population]:
        if not self._populations:
            raise ModelError("there are no populations yet; add them first")
        wanted = terms(neurons)
        for name in map(name_of, wanted):
            if name not in self._populations:
                raise unknown(str(name), self._populations)
        return [same_part(self._populations[name_of(it)], it) for it in wanted]

    def _stand_in(self, name: str) -> Tree:
        return _stand_in(self._entries[name])

    def _storable(self, value: object) -> object:
        return self._lists.add(value) if isinstance(value, FromArrays) else value


def _unless_true(flag: object) -> object:
    """Leave out a flag that has its default. The check judges any other value, such as `"no"`."""
    return None if flag in (True,) else flag


def _end(members: list[Population]) -> object:
    """Spell the source or the target of a projection."""
    spelt = [
        it.name if (part := it._spelt) is None else {"population": it.name, "neurons": indices_tree(part)}
        for it in map(Population._ascending, members)
    ]
    return spelt[0] if len(spelt) == 1 else spelt


def _functions(tree: Mapping[str, Any]) -> list[str]:
    """Return the names of the parameters of a model's own equations that are functions of time."""
    definitions = tree.get("neuron_models")
    return [
        name
        for definition in (definitions.values() if isinstance(definitions, Mapping) else ())
        if isinstance(definition, Mapping) and isinstance(params := definition.get("params"), Mapping)
        for name, value in params.items()
        if is_timed_array(value)
        or isinstance(value, Sampled)
        or (isinstance(value, Mapping) and "values" in value)
    ]


def _with_warnings(tree: Tree) -> Tree:
    """Point out, at the line that loads a model, the parts of it that have no effect."""
    for message in _native.ignored_keys(to_json(tree)):
        warnings.warn(message, stacklevel=3)
    return tree


def _stand_in(entry: Tree) -> Tree:
    """All of a population that a projection's checks look at. Parameters can add receptors."""
    kept: Tree = {key: entry[key] for key in ("name", "size", "model", "positions") if key in entry}
    if entry["model"] in SOURCES:
        return {**kept, "model": "poisson_source", "params": {"rate": 0}}
    return {**kept, "params": {name: _of_first_neuron(it) for name, it in entry.get("params", {}).items()}}


def _is_by_neuron(value: object) -> bool:
    """Whether it is an array of plain numbers, and too long to be a list of receptors."""
    return isinstance(value, list) and len(value) > _MOST_LIST_ITEMS and isinstance(value[0], int | float)


def _of(value: object, indices: Sequence[int]) -> object:
    """Cut the arrays by neuron in a parameter to those at these indices."""
    if not isinstance(value, list):
        return value
    return (
        [value[at] for at in indices] if len(value) > _MOST_LIST_ITEMS else [_of(it, indices) for it in value]
    )


def _of_first_neuron(value: object) -> object:
    """Spare each call of `connect` the numbers of all neurons. No list of receptors is that long."""
    if not isinstance(value, list):
        return value
    return value[0] if len(value) > _MOST_LIST_ITEMS else [_of_first_neuron(item) for item in value]
