"""Projections. One stays a rule for as long as it can, and otherwise becomes a list of its synapses."""

from __future__ import annotations

import json
from collections.abc import Iterator, Mapping
from copy import deepcopy
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pyNN import common, connectors, errors
from pyNN.parameters import LazyArray
from pyNN.random import NumpyRNG
from pyNN.space import Space
from pyNN.standardmodels.base import check_weights

from ranvier._clock import Clock
from ranvier.pynn import native_projections, simulator
from ranvier.pynn.distributions import Distribution, Shared, state_of
from ranvier.pynn.ends import CellSet
from ranvier.pynn.native_projections import NativeProjection
from ranvier.pynn.pairs import HeldPairs
from ranvier.pynn.rules import Rule
from ranvier.pynn.synapses import SimpleStochasticSynapse, StaticSynapse, Synapse
from ranvier.pynn.table import Connection, Table, check_indices
from ranvier.pynn.units import in_pynn_units, units_of
from ranvier.pynn.unsupported import refuse

# A rule's weights and delays are checked on a draw for each synapse, within these limits.
_CHECKED_DRAWS = 100, 10_000
# That of the generator which PyNN gives to a connector without one.
_DEFAULT_SEED = connectors._get_rng(None).seed


class Projection(common.Projection):
    """The synapses of one type from some cells to others.

    Attributes:
        sources: The cells at one end.
        targets: Those at the other.
        rule: How the ranks draw the synapses. It is `None` once they are a list.
        shared: The parameters that are not columns of a list: with a rule, all of them.
        stream: Keys all that the ranks draw for it.
        pairs: Those of a rule whose connector has a seed, if there is room to hold them whatever is drawn.
    """

    _simulator = simulator
    _static_synapse_class = StaticSynapse

    def __init__(
        self,
        presynaptic_neurons: Any,
        postsynaptic_neurons: Any,
        connector: Any,
        synapse_type: Any = None,
        source: str | None = None,
        receptor_type: str | None = None,
        space: Space | None = None,
        label: str | None = None,
    ) -> None:
        self.state = simulator.state
        self.state.change_structure("a new projection")
        ends = presynaptic_neurons, postsynaptic_neurons
        super().__init__(*ends, connector, synapse_type, source, receptor_type, space or Space(), label)
        if not isinstance(self.synapse_type, Synapse):
            refuse(f"the synapse type {type(self.synapse_type).__name__}", "Take one from ranvier.pynn.")
        if source is not None or connector.location_selector is not None:
            refuse("synapses at a given place on a cell", "Its neurons are points.")
        self.sources, self.targets = (CellSet.of(it, self.state) for it in ends)
        self.rule = Rule.of(connector, self.sources, self.targets)
        self.shared: dict[str, Shared] = {}
        self.stream = len(self.state.projections)
        self.pairs: HeldPairs | None = None
        # The synapses one by one. With a rule this is only a copy, which is made when a script asks for it.
        self._table: Table | None = None
        # Whether a script has seen or run them. From then on they must stay the same synapses.
        self._is_fixed = False
        self._has_run = False
        self._count: int | None = None
        self._native: list[NativeProjection] | None = None
        # With a generator that the script has seeded: all that decides which pairs PyNN would connect.
        self._origin: object = None
        # The state of the generator from which each distribution came.
        self._generators: dict[str, float | None] = {}
        self._learnt: tuple[tuple[int, int], NDArray[np.float64]] | None = None

        parameters = dict(connector._parameters_from_synapse_type(self).items())
        alike = self._seed_rule(self.rule, connector, parameters) if self.rule else []
        if not self.rule:
            parameters = self._connect_by_list(connector, parameters)
        parameters |= self._from_targets()
        twin = next((it for it in alike if self._may_draw_as(it, parameters)), None)
        # A connector without a generator gives the same pairs with any stream.
        if alike and twin is None and hasattr(connector, "rng"):
            self.rule, self._table = None, Table(alike[0].table.sources, alike[0].table.targets, {})
        if self.rule:
            self.shared = {"weight": 0.0, "delay": self.state.dt}
        self._set_attributes(parameters)
        if twin is not None and self.rule:
            self.stream, self._is_fixed, twin._is_fixed = twin.stream, True, True
            self.pairs = twin.pairs
        if len(native_projections.inputs(self)) > 1:
            self._become_list()
        self.state.projections.append(self)

    def __len__(self) -> int:
        if self._table is not None or not self.rule:
            return len(self.table)
        if self._count is None and self.rule.is_count_exact:
            return int(self.rule.count)
        if self._count is None:
            self._count = sum(len(it.source) for it in native_projections.drawn(self))
            self._is_fixed |= self.pairs is None
        return self._count

    def __getitem__(self, index: int | slice) -> Connection | list[Connection]:
        rows = range(len(self.table))[index]
        return [Connection(self, it) for it in rows] if isinstance(rows, range) else Connection(self, rows)

    @property
    def connections(self) -> Iterator[Connection]:
        """The synapses, by source and then by target."""
        return (Connection(self, row) for row in range(len(self.table)))

    @property
    def table(self) -> Table:
        """The synapses one by one, as they are at time 0 or were last set."""
        if self._table is None:
            found = zip(*native_projections.drawn(self), strict=True)
            sources, targets, weights, delays = map(np.concatenate, found)
            if self.is_drawn_apart:
                weights, delays = native_projections.drawn_values(self, len(sources))
            numbers = {name: it for name, it in self.shared.items() if isinstance(it, float)}
            self._table = Table(sources, targets, {"weight": weights, "delay": delays, **numbers})
            self._is_fixed = True
        return self._table

    @property
    def is_drawn_apart(self) -> bool:
        """Whether a rule's pairs have another stream than its values, so that the ranks need a list."""
        return self.pairs is not None and self.pairs.stream != self.stream

    def set(self, **attributes: Any) -> None:
        """Set parameters: to a number, an array, a `RandomDistribution` or a function of the distance."""
        super().set(**in_pynn_units(attributes, units_of(self.synapse_type)))

    def column(self, name: str) -> NDArray[Any]:
        """Return a parameter as it is now, or the indices of one end, for each row of the table."""
        if name == "weight" and self.synapse_type.learns and self.state.step > 0:
            now = self.state.segment_counter, self.state.step
            if self._learnt is None or self._learnt[0] != now:
                self._learnt = now, native_projections.learnt_weights(self)
            return self._learnt[1]
        if name in self.shared and name not in self.table.columns:
            refuse(f"reading a {name} that is drawn", "To know each synapse's own, give an array.")
        return self.table.column(name)

    def set_column(
        self, name: str, values: NDArray[np.float64] | float, rows: int | slice = slice(None)
    ) -> None:
        """Give a parameter new values in some rows of the table. That makes the projection a list."""
        self._begin_change(name)
        table, checked = self.table, self._checked(name, values)
        if name not in table.columns:
            is_whole = isinstance(rows, slice)
            table.columns[name] = np.zeros(len(table)) if is_whole else self.column(name)
        table.columns[name][rows] = checked
        if name == "delay":
            self.state.note_delays(checked)
        self.rule, self.shared = (
            None,
            {name: it for name, it in self.shared.items() if name not in table.columns},
        )

    def delay_extremes(self) -> list[float]:
        """Return about the shortest and the longest delay, unless there are no synapses."""
        delays = self._typical(self.shared["delay"]) if self.rule else self.table.columns["delay"]
        return [float(delays.min()), float(delays.max())] if delays.size else []

    def native(self, running: list[NativeProjection]) -> list[NativeProjection]:
        """Return the projections of a model that stand for it, in the place of those that are `running`."""
        if self._native is None:
            self._native = native_projections.of(self, running)
        self._is_fixed = self._has_run = True
        return self._native

    def _seed_rule(self, rule: Rule, connector: Any, parameters: Mapping[str, LazyArray]) -> list[Projection]:
        """Key the rule, and return the earlier projections with which PyNN would share its random numbers."""
        generator: Any = getattr(connector, "rng", None)
        # PyNN draws this connector's pairs from a copy, and those of the others from the generator itself.
        if type(generator) is NumpyRNG and isinstance(connector, connectors.FixedProbabilityConnector):
            generator = deepcopy(generator)
        number = generator.next() if hasattr(generator, "rng") else getattr(generator, "seed", 0)
        self._mix_into_stream(number)
        if generator is None:
            drawn = [it.base_value.rng for it in parameters.values() if Distribution.of(it)]
            is_seeded = bool(drawn) and all(type(it) is NumpyRNG and it.seed is not None for it in drawn)
            number = [state_of(it) for it in drawn]
        else:
            is_seeded = type(generator) is NumpyRNG and generator.seed != _DEFAULT_SEED
        if not is_seeded:
            return []
        keys = {name: it for name, it in rule.keys.items() if name not in ("source", "target")}
        _, *autapses = np.intersect1d(self.sources.ids, self.targets.ids, return_indices=True)
        banned = None if keys.get("allow_autapses", True) else np.array(autapses).tobytes()
        # A number of NumPy's would be compared with each item of another projection's list.
        self._origin = np.asarray(number).tolist(), self.shape, keys, banned
        alike = [it for it in self.state.projections if it._origin == self._origin]
        if generator is not None and not alike:
            self.stream = native_projections.mixed(0, json.dumps(self._origin, default=str))
            pairs = HeldPairs(self.stream, rule.count)
            if pairs.have_room(it.pairs for it in self.state.projections if it.pairs):
                self.pairs = pairs
        return alike

    def _may_draw_as(self, twin: Projection, parameters: Mapping[str, LazyArray]) -> bool:
        """Whether the twin's stream gives the same pairs, and ties together nothing that PyNN would not."""
        ends = self.pre, self.post, twin.pre, twin.post
        if not twin.rule or not all(isinstance(it, common.Population) for it in ends):
            return False
        drawn = {name: Distribution.of(it) for name, it in parameters.items() if not it.is_homogeneous}
        twins_delay = twin.shared["delay"] if isinstance(twin.shared["delay"], Distribution) else None
        return (
            not isinstance(self.synapse_type, SimpleStochasticSynapse)
            and drawn.get("delay") == twins_delay
            and all(
                name in ("weight", "delay")
                and distribution is not None
                and twin._generators.get(name, ()) == state_of(parameters[name].base_value.rng)
                for name, distribution in drawn.items()
            )
        )

    def _connect_by_list(self, connector: Any, parameters: dict[str, LazyArray]) -> dict[str, LazyArray]:
        """Make the table, and return those of the `parameters` that are still to be set."""
        if type(connector) is connectors.FromListConnector and connector.conn_list.size:
            self._table = Table.from_list(connector, self.shape, list(parameters))
        else:
            self._pieces: list[tuple[NDArray[np.int64], int, dict[str, Any]]] = []
            connector.connect(self)
            # PyNN has passed over the rows of a file that have no such target.
            if isinstance(connector, connectors.FromListConnector) and connector.conn_list.size:
                check_indices(connector.conn_list[:, 0], connector.conn_list[:, 1], self.shape)
            self._table = Table.from_pieces(self._pieces, self.shape, list(parameters))
            self._pieces.clear()
            self._check_autapses(connector, self._table)
            # PyNN has drawn these too, but a list has no columns for them.
            for name in set(self.synapse_type.drawable).difference(getattr(connector, "column_names", ())):
                if Distribution.of(parameters[name]):
                    self._table.columns.pop(name, None)
        for name, values in self._table.columns.items():
            self.set_column(name, values)
        return {name: it for name, it in parameters.items() if name not in self._table.columns}

    def _check_autapses(self, connector: Any, table: Table) -> None:
        """Some of PyNN's connectors ignore the ban, or heed it only between a population and itself."""
        allowed = getattr(connector, "allow_self_connections", True)
        sources, targets = self.sources.ids[table.sources], self.targets.ids[table.targets]
        if allowed == "NoMutual" and np.isin(sources << 32 | targets, targets << 32 | sources).any():
            refuse(
                f'allow_self_connections="NoMutual" with this {type(connector).__name__}',
                "PyNN would ignore it. Use a FixedProbabilityConnector, or give a list.",
            )
        if not allowed and np.any(sources == targets):
            refuse(
                f"allow_self_connections=False with this {type(connector).__name__}",
                "PyNN would ignore it. Give a number n that is no more than the cells to choose from.",
            )

    def _convergent_connect(
        self, sources: Any, target: int, location_selector: None = None, **values: Any
    ) -> None:
        """Take the synapses onto one target from one of PyNN's connectors."""
        # The connector of a connection set gives cells, where all others give indices.
        if isinstance(target, common.IDMixin):
            sources, [target] = (
                self.sources.indices(np.array(sources)),
                self.targets.indices(np.array([target])),
            )
        self._pieces.append((np.asarray(sources, np.int64), int(target), values))

    def _from_targets(self) -> dict[str, LazyArray]:
        by_target: dict[str, NDArray[np.float64]] = {}
        for population, indices in self.targets.parts():
            places = self.targets.indices(indices + int(population.first_id))
            for name, values in self.synapse_type.from_targets(population, self.receptor_type).items():
                by_target.setdefault(name, np.empty(len(self.targets)))[places] = values[indices]
        return {
            name: LazyArray((lambda _, target, it=it: it[target]) if np.ptp(it) else float(it[0]), self.shape)
            for name, it in by_target.items()
        }

    def _value_list_to_array(self, attributes: dict[str, Any]) -> Any:
        """Spare a large projection the matrix of all pairs that PyNN makes here, unless a list needs it."""
        has_list = any(isinstance(it, list) or np.ndim(it) == 1 for it in attributes.values())
        return super()._value_list_to_array(attributes) if has_list else attributes

    def _set_attributes(self, parameters: Mapping[str, LazyArray]) -> None:
        columns, drawn = {}, {name: Distribution.of(lazy) for name, lazy in parameters.items()}
        # The stream keys all draws, so a new one would also change those that the script has not set.
        keeps_draws = self._has_run and any(name not in drawn for name in self._drawn_parameters())
        for name, lazy in parameters.items():
            self._begin_change(name)
            value = float(lazy.evaluate(simplify=True)) if lazy.is_homogeneous else drawn[name]
            generator = state_of(lazy.base_value.rng) if isinstance(value, Distribution) else None
            is_redrawn = self._is_fixed and bool(drawn[name]) and self._generators.get(name, ()) != generator
            if value is None or not self._may_share(name, value, generator) or (is_redrawn and keeps_draws):
                columns[name] = lazy
                continue
            typical = self._checked(name, self._typical(value))
            if name == "delay":
                self.state.note_delays(typical)
            if name == "weight" and isinstance(value, Distribution) and self._has_weights_of_one_sign:
                # The sign chooses the receptor, so a draw too rare for the check would reach the wrong one.
                value = value.with_sign(1 if typical.min() >= 0 else -1)
            if is_redrawn:
                self.state.change_structure(f"drawing {name} anew")
                self._become_list()
            if isinstance(value, Distribution) and (is_redrawn or not self._is_fixed):
                self._mix_into_stream(generator)
                self._generators[name] = generator
            self.shared[name] = value if isinstance(value, Distribution) else float(typical[0])
            if self.rule:
                self._table = None
            else:
                self.table.columns.pop(name, None)
        if drawn.get("weight"):
            self._keep_weights_within_w_max()
        # Only now is it settled which synapses a rule draws.
        for name, lazy in columns.items():
            self.set_column(name, self.table.evaluate(lazy))

    def _keep_weights_within_w_max(self) -> None:
        """Draw a weight again if it passes the bound of learning, and that is too rare for the check."""
        weight, w_max = self.shared.get("weight"), self.shared.get("w_max")
        if isinstance(weight, Distribution) and isinstance(w_max, float):
            typical = self._typical(weight)
            if np.all(np.abs(typical) <= abs(w_max)) and np.all(typical * w_max > 0):
                self.shared["weight"] = weight.up_to(w_max)

    def _drawn_parameters(self) -> list[str]:
        """Return those, besides the weight and the delay, that the ranks draw for each synapse."""
        return [it for it in self.synapse_type.drawable if isinstance(self.shared.get(it), Distribution)]

    def _become_list(self) -> None:
        self.set_column("weight", self.table.columns["weight"])

    def _may_share(self, name: str, value: Shared, generator: float | None) -> bool:
        """Whether a parameter can do without a column.

        Other delays would make a rule draw other synapses. And it would draw the same weights a second time,
        which is right only if their `generator` is where it was then.
        """
        is_drawn = isinstance(value, Distribution)
        if name == "delay" or (name == "weight" and is_drawn):
            repeats = name == "weight" and generator is not None and generator == self._generators.get(name)
            return self.rule is not None and (repeats or not self._is_fixed)
        return name in self.synapse_type.drawable if is_drawn else self.rule is not None

    def _begin_change(self, name: str) -> None:
        if name == "delay":
            self.state.change_structure("a change of delays")
        if name == "weight" and self.synapse_type.learns:
            self.state.change_structure("setting the weights of synapses that learn")
        self._native, self.state.is_edited = None, True

    def _mix_into_stream(self, number: float | None) -> None:
        """Let a generator of the script decide the synapses, although it does not draw them."""
        self.stream = native_projections.mixed(self.stream, number)

    def _typical(self, value: Shared) -> NDArray[np.float64]:
        count = int(np.clip(self.rule.count if self.rule else 1, *_CHECKED_DRAWS))
        return np.array([value]) if isinstance(value, float) else value.sample(count)

    @property
    def _has_weights_of_one_sign(self) -> bool:
        # NEST lets the sign of a listed current choose its receptor, and scripts rely on that.
        is_listed = isinstance(self._connector, connectors.FromListConnector)
        return bool(self.post.conductance_based or (self._connector.safe and not is_listed))

    def _checked(self, name: str, values: NDArray[np.float64] | float) -> NDArray[np.float64]:
        """Refuse weights of the wrong sign and delays of no steps, and put delays on the grid."""
        array, dt = np.asarray(values, np.float64), self.state.dt
        if name == "weight" and array.size:
            if self.post.conductance_based and array.min() < 0:
                raise errors.ConnectionError("Weights must be positive for conductance-based synapses")
            if self._has_weights_of_one_sign and not self.post.conductance_based:
                check_weights(array, self)
        if name == "delay":
            steps = np.floor(array / dt + 0.5 + 1e-9)
            if not np.all(steps >= 1):
                raise errors.ConnectionError(f"A delay of {array.min()} ms rounds to no step of {dt} ms")
            return Clock(dt).all_ms(steps.astype(np.int64).ravel()).reshape(array.shape)
        return array

    def _get_attributes_as_list(self, names: list[str]) -> list[tuple[float, ...]]:
        return list(zip(*(self.column(name).tolist() for name in names), strict=True))

    def _get_attributes_as_arrays(
        self, names: list[str], multiple_synapses: str = "sum"
    ) -> list[NDArray[np.float64]]:
        return [self.table.matrix(self.column(name), self.shape, multiple_synapses) for name in names]

    def _set_initial_value_array(self, variable: str, values: object) -> None:
        refuse(f"setting {variable} of synapses", "Their variables begin at rest.")
