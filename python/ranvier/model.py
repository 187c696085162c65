"""What is simulated: populations, and the projections between them."""

from __future__ import annotations

import os
import weakref
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, NamedTuple, Protocol, Self, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ranvier import _connecting, _native, _overrides
from ranvier._arguments import expect, expect_count, expect_name, number
from ranvier._assignments import Point, acting_at, joined, left_at, with_assignments
from ranvier._command import location
from ranvier._contents import Contents
from ranvier._indices import Indices
from ranvier._initial import make_initial
from ranvier._recording import Recording, SignalTerms, by_variable, recording
from ranvier._saving import save_text
from ranvier._setting import set_recording, set_values
from ranvier._text import warn
from ranvier._tree import DEFAULT_DT, Tree, as_tree, checked, given, parse, to_json
from ranvier._units import holds_unit, plain
from ranvier._values import get_values, names_of
from ranvier.equations import Method, NeuronModel, SynapseModel
from ranvier.errors import ModelError, UsageError
from ranvier.population import Neurons, Population, Selection, bounds, select
from ranvier.rules import Matrix, Rule
from ranvier.spatial import Formula, Mask, Points, Positions
from ranvier.stimulation import Stimulation
from ranvier.stimulus import Current, Poisson, Signal, as_signal, with_signals
from ranvier.values import NeuronValue, Value

# A weight or a delay: one for all, a distribution, a formula of distance, or one for each synapse.
SynapseValue: TypeAlias = Value | Formula | Matrix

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


class _Simulation(Protocol):
    """What a model needs of its `Simulation`."""

    def _get(self, part: Population, name: str) -> NDArray[np.float64]: ...
    def _end(self, why: str) -> None: ...


class Model(Contents):
    """A description of a network. It holds no neuron and no synapse, so any size is cheap.

    Each change is checked as it is made. One that is refused leaves the model as it was.

    Args:
        name: A label for reports.
        dt: The length of a step, in ms.
        rate_limit: Stop a run when a population's mean rate over a window passes this, in Hz.
    """

    # Its one simulation. The script decides how long that lives, and with it its processes.
    _simulation: weakref.ref[_Simulation] | None = None

    def __init__(
        self, name: str = "model", *, dt: float = DEFAULT_DT, rate_limit: float | None = None
    ) -> None:
        dt, rate_limit = plain(dt, "ms"), plain(rate_limit, "Hz")
        tree = checked(given(name=name, dt=dt, rate_limit=rate_limit, populations=[_ANY_POPULATION]))
        super().__init__({**tree, "populations": [], "projections": []})

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        """Read a model file, in JSON or TOML."""
        return cls()._adopt(_with_warnings(parse(_native.load(location(path)))))

    @classmethod
    def from_dict(cls, tree: Mapping[str, Any]) -> Self:
        """Take what a model file would hold."""
        return cls()._adopt(_with_warnings(checked(with_signals(tree, [], _overrides.functions_of(tree)))))

    def to_dict(self) -> dict[str, Any]:
        """Return a copy of what a model file would hold, for `from_dict`.

        Lists that were given as arrays are inside it, as text. To get a model file with those, use `save`.
        """
        return self._lists.embed(as_tree(self._for_run()._tree))

    def save(self, path: str | os.PathLike[str], *, lists: str | os.PathLike[str] | None = None) -> None:
        """Write a model file: TOML if its name ends so, or else JSON.

        Lists that came from arrays or from a store are written beside it, or into the folder `lists`.
        """
        path = Path(location(path))
        folder = Path(location(lists)) if lists else path.parent
        tree = self._lists.copy_out(self._for_run()._tree, folder, path.parent)
        save_text(_native.text(to_json(tree), path.suffix == ".toml"), path)

    @property
    def name(self) -> str:
        """A label for reports."""
        return str(self._tree.get("name", "model"))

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
        expect("initial", initial, Mapping | None, 'a value for each name, as in {"V_m": -65}')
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
        weight: SynapseValue | None = None,
        delay: SynapseValue | None = None,
        mask: Mask | None = None,
        p: Formula | str | None = None,
        receptor: str | int | None = None,
        allow_autapses: bool = True,
        allow_multapses: bool = True,
        symmetric: bool = False,
        synapse_model: str | SynapseModel | None = None,
        params: Mapping[str, Value | Matrix] | None = None,
        initial: Mapping[str, Matrix] | None = None,
        axonal_delay: float | None = None,
        value_delay: float | None = None,
        modulator: Neurons | None = None,
        modulator_delay: float | None = None,
        learning: bool = True,
        normalise: Mapping[str, float | str] | None = None,
        record: Mapping[str, Mapping[str, object]] | None = None,
    ) -> None:
        """Add a projection. The order of these calls decides their random numbers.

        A matrix, of NumPy or SciPy, has a row for each target and a column for each source, as in NEST.
        So `connect(E, I, weight=W, delay=1)` makes a synapse from `E[j]` to `I[i]` unless `W[i, j]` is 0.
        A sparse matrix of delays or other values needs an entry for each synapse.

        Args:
            source: The presynaptic neurons: a population, a part like `E[:50]`, or a union like `E + I`.
            target: The postsynaptic ones. The rule is drawn once, between all sources and all targets.
            rule: Who connects to whom, such as `FixedIndegree(100)`, or a matrix of booleans.
            weight: In pA, nS or mV, by the target's model. Negative inhibits. A number, a distribution, a
                formula of distance or a matrix; with `OneToOne` or `FromArrays`, also an array. Not for a
                list with its own.
            delay: In ms, rounded to the nearest step. It takes the same forms. With 0, a spike acts at the
                beginning of the next step.
            mask: Only pairs within this shape connect, such as `rv.spatial.Circular(0.5)`.
            p: For a fixed degree, partners are chosen in proportion to this formula of distance.
            receptor: Its name, or its number from 1, if the target has several and the sign does not choose.
            allow_autapses: Whether a neuron may connect to itself.
            allow_multapses: Whether the `Fixed` rules may connect a pair twice.
            symmetric: Whether each synapse gets a mirror image that goes the other way, as gap junctions do.
            synapse_model: One of NEST's, such as `"stdp_synapse"`, or your own. The default is static.
            params: Those of the synapse model, with NEST's names: `{"lambda": 0.01, "Wmax": 100}`. Unless the
                rule is random, each may be a matrix, or an array with a value for each synapse. For
                `AllToAll` or a matrix, such an array goes by target and then by source.
            initial: Such arrays for the variables of the synapse model, at time 0.
            axonal_delay: The part of each delay that comes before a plastic synapse, in ms. By default none.
            value_delay: How late the synapses see their sources' variables, in ms. By default their delay.
            modulator: The neurons whose spikes reach all of the synapses, if their model takes such.
            modulator_delay: After how many ms they do. The default is 1.
            learning: Whether plastic synapses change their weights.
            normalise: Puts the sum of each target's plastic weights back to its first value, or to a `"sum"`.
                It is `{"every": 20, "method": "divide"}`, or the same with `"subtract"`.
            record: What to keep of plastic weights over time, as in
                `{"weights": {"targets": [0, 1], "interval": 10}, "histogram": {"bins": 50}}`.
        """
        keys = given(
            weight=weight,
            delay=delay,
            mask=mask,
            p=p,
            receptor=receptor,
            allow_autapses=_unless_true(allow_autapses),
            allow_multapses=_unless_true(allow_multapses),
            synapse_model=synapse_model.name if isinstance(synapse_model, SynapseModel) else synapse_model,
            params=params,
            symmetric=symmetric or None,
            axonal_delay=axonal_delay,
            value_delay=value_delay,
            modulator_delay=modulator_delay,
            learning=_unless_true(learning),
            normalise=normalise,
            record=record,
        )
        own = {synapse_model.name: synapse_model.to_tree()} if isinstance(synapse_model, SynapseModel) else {}
        _connecting.connect(self, source, target, rule, keys, own=own, modulator=modulator, initial=initial)

    def stimulate(self, target: Neurons, stimulus: Poisson | Current) -> Stimulation:
        """Give a population, a part or a union one more drive or current, whose arrays are for it."""
        return Stimulation(self, target, stimulus)

    def set(self, path: str | Mapping[str, object], value: object = ...) -> Self:
        """Change the model in place, as `--set` does, and return it.

        Args:
            path: Keys joined by dots, such as `"populations.V1/*.params.I_e"` or `"projections.I->*.weight"`.
                Or a dictionary of paths and values, which are checked together.
            value: The new value. `None` removes the key.
        """
        if not isinstance(path, Mapping if value is ... else str):
            raise ModelError("give a path and a value, or one dictionary of paths and values")
        _overrides.override(self, {path: value} if isinstance(path, str) else path)
        return self

    def scaled(self, factor: float) -> Self:
        """Return a model with `factor` times the neurons, each with as many inputs as before."""
        _overrides.scale(other := self.copy(), number("factor", factor))
        return other

    def copy(self) -> Self:
        """Return a model that can be changed without changing this one. It has no `Simulation`."""
        return self._copy()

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
        expect_count("source", 0 if source is None else source, "the model-wide number of one neuron")
        expect_count("seed", 0 if seed is None else seed)
        targets = bounds(select(self._populations, target))
        with TemporaryDirectory(prefix="ranvier-") as folder:
            text = self._to_json(Path(folder))
            numerics = self._numerics if self._is_as_in_its_run() else None
            seed = self._seed if seed is None else seed
            return Synapses(*_native.synapses(text, seed, targets, source, numerics))

    def __repr__(self) -> str:
        populations, projections = len(self._populations), len(self._tree.get("projections", []))
        parts = f"{self._size():,} neurons, {populations} populations, {projections} projections"
        return f"<Model {self.name!r}: {parts}>"

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "_simulation": None, "_feed": None}

    def __setstate__(self, state: dict[str, Any]) -> None:
        # What an earlier release has pickled lacks some attributes.
        vars(self).update(vars(Contents({"populations": []})) | state)

    def _spelt(self, changes: Mapping[str, object]) -> Tree:
        """Return values by path, each as its place in this model means it."""
        return _overrides.spelt(self._tree, changes)

    def _projections(self) -> list[tuple[int, int, float, float, float]]:
        """Return the source, the target, the synapses, their mean weight and their excitation of each."""
        with TemporaryDirectory(prefix="ranvier-") as folder:
            return _native.projections(self._to_json(Path(folder)))

    def _add(self, own: Tree | None = None, *, name: str, **entries: object) -> Population:
        """Add a population, and the neuron model of its `own` that it may bring."""
        known = self._tree.get("neuron_models", {})
        if not isinstance(points := entries.get("positions"), Positions | Mapping | None):
            entries["positions"] = {"points": points} if holds_unit(points) else Points(np.asarray(points))
        for model, definition in (own or {}).items():
            is_used = any(entry["model"] == model for entry in self._entries.values())
            if known.get(model, None if is_used else definition) != definition:
                raise ModelError(f'there is another neuron model "{model}" already; choose another name')
        [entry] = self._checked_alone([given(name=name, **entries)], own=own)["populations"]
        if name in self._populations:
            raise ModelError(f'there is a population "{name}" already; choose another name')
        if own:
            self._tree["neuron_models"] = {**known, **own}
        return self._add_entry(entry)

    def _get(self, part: Population, name: str) -> NDArray[np.float64]:
        expect_name("name", name)
        if simulation := self._simulation and self._simulation():
            return simulation._get(part, name)
        if self._simulation and self._is_under_way and name in names_of(self, part.name).variables:
            raise UsageError(f"{name} went with this model's simulation; keep that in a variable to read it")
        model = self._for_run() if name in names_of(self, part.name).variables else self
        return get_values(model, part, name, self._simulated_seeds if self._simulation else (self._seed, 0))

    def _set(self, neurons: Neurons, values: Mapping[str, object]) -> None:
        set_values(self, neurons, values)

    def _record(
        self, neurons: Neurons, variables: Recording, interval: float | None, terms: SignalTerms | None = None
    ) -> None:
        set_recording(self, neurons, variables, interval, terms)

    def _for_run(self, start: Point | None = None, unsaved: Unsaved | None = None) -> Self:
        """Return one for a run from `start` or time 0, with its variables and a parent's `unsaved` input."""
        left = left_at(start, self._left, self.dt)
        if not (left or self._waiting or (unsaved and unsaved.has_input)):
            return self
        other, of_parent = self.copy(), unsaved.model._waiting if unsaved else []
        if not start or start.time == 0:
            make_initial(other)
            return other
        waiting = joined(of_parent, joined(left, acting_at([start], self._waiting, self.dt)))
        tree, other._waiting = with_assignments(other._tree, waiting, start.time), []
        if unsaved and unsaved.inputs:
            tree = parse(_native.Controller.with_inputs(to_json(tree), unsaved.inputs))
        return other._adopt(tree)


class Unsaved(NamedTuple):
    """What a script has done since the last step of its run. The store gets that only with the next.

    Attributes:
        model: A copy of the script's, with the variables that wait.
        inputs: The weights and the spikes, as the controller has spelt them.
    """

    model: Model
    inputs: str | None

    @property
    def has_input(self) -> bool:
        """Whether any of it belongs to the run and its forks."""
        return bool(self.inputs or self.model._waiting)


def _unless_true(flag: object) -> object:
    """Leave out a flag that has its default. The check judges any other value, such as `"no"`."""
    return None if flag in (True,) else flag


def _with_warnings(tree: Tree) -> Tree:
    """Point out, at the line that loads a model, the parts of it that have no effect."""
    for message in _native.ignored_keys(to_json(tree)):
        warn(message, stacklevel=3)
    return tree
