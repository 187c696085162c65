"""Projections and their single synapses, as a script sees them."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from copy import copy
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pyNN import common, connectors, errors
from pyNN.parameters import LazyArray
from pyNN.space import Space
from pyNN.standardmodels.base import check_weights

from ranvier._clock import Clock
from ranvier._fronts.spelling import delay_steps, mixed
from ranvier._tree import given
from ranvier.pynn import differences, native_projections, simulator
from ranvier.pynn.distributions import Distribution, Shared
from ranvier.pynn.rules import Rule
from ranvier.pynn.synapses import SimpleStochasticSynapse, StaticSynapse, Synapse
from ranvier.pynn.table import Table, check_indices
from ranvier.pynn.twins import give_same_pairs
from ranvier.pynn.units import in_pynn_units, in_unit, units_of
from ranvier.pynn.unsupported import refuse
from ranvier.pynn.wiring import Wiring


class Projection(common.Projection):
    """The synapses of one type from some cells to others.

    Attributes:
        wiring: What they are. This class only checks and translates what a script asks for.
    """

    _simulator = simulator
    _static_synapse_class = StaticSynapse
    synapse_type: Any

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
        sources, targets = map(self.state.cell_set, ends)
        rule = Rule.of(connector, sources, targets)
        # This copies the generators of the values, before the connector can move one of them on.
        parameters = dict(connector._parameters_from_synapse_type(self).items())
        pairs = self.state.streams.of_pairs(connector, rule.description) if rule else mixed(self.shape)
        streams = {"pairs": pairs}
        if isinstance(self.synapse_type, SimpleStochasticSynapse):
            streams["p_transmit"] = self.state.streams.next_of("p_transmit")
        kind = connector, self.synapse_type, self.receptor_type
        self.wiring = Wiring(sources, targets, *kind, self.state.dt, self.state.seed, rule, streams)
        self._learnt: tuple[tuple[int, int], NDArray[np.float64]] | None = None
        if rule:
            self.wiring.shared = {"weight": 0.0, "delay": self.state.dt}
        else:
            parameters = self._connect_by_list(connector, parameters)
        self._set_attributes(parameters | self._from_targets(), is_new=True)
        if len(self.wiring.inputs()) > 1:
            self.set_column("weight", self.wiring.table.columns["weight"])
        self.state.projections.append(self.wiring)
        differences.check_projection(self)

    def __len__(self) -> int:
        self.state.has_shown_draws |= bool(self.wiring.rule and not self.wiring.rule.is_count_exact)
        return self.wiring.count

    def __getitem__(self, index: int | slice) -> Connection | list[Connection]:
        rows = range(len(self.wiring.table))[index]
        return [Connection(self, it) for it in rows] if isinstance(rows, range) else Connection(self, rows)

    @property
    def connections(self) -> Iterator[Connection]:
        """The synapses, by source and then by target."""
        return (Connection(self, row) for row in range(len(self.wiring.table)))

    def set(self, **attributes: Any) -> None:
        """Set parameters: to a number, an array, a `RandomDistribution` or a function of the distance."""
        before = self.wiring.copy()
        try:
            super().set(**in_pynn_units(attributes, units_of(self.synapse_type)))
        except BaseException:
            vars(self.wiring).update(vars(before))
            raise
        if "A_plus" in attributes and "A_minus" not in attributes:
            differences.Difference.NEW_A_PLUS.report()

    def column(self, name: str) -> NDArray[Any]:
        """Return a parameter as it is now, or the indices of one end, for each row of the table."""
        if name == "weight" and self.synapse_type.learns and self.state.step > 0:
            now = self.state.segment_counter, self.state.step
            if self._learnt is None or self._learnt[0] != now:
                running = self.state.translation.running[self.wiring]
                read = partial(
                    native_projections.learnt_weights, self.wiring, running, self.state.segment.model
                )
                self._learnt = now, self.state.segment.ahead(self.state.coming_rates(), read)
            return self._learnt[1]
        if name in self.wiring.shared and name not in self.wiring.table.columns:
            refuse(f"reading a {name} that is drawn", "To know each synapse's own, give an array.")
        return self.wiring.table.column(name)

    def set_column(
        self, name: str, values: NDArray[np.float64] | float, rows: int | slice = slice(None)
    ) -> None:
        """Give a parameter new values in some rows of the table. That makes the projection a list."""
        self._begin_change(name)
        table, checked = self.wiring.table, self._checked(name, values)
        if name not in table.columns:
            is_whole = isinstance(rows, slice)
            table.columns[name] = np.zeros(len(table)) if is_whole else self.column(name)
        table.columns[name][rows] = checked
        if name == "delay":
            self.state.note_delays(checked)
        self.wiring.become_list()

    def change_column(
        self, name: str, values: NDArray[np.float64] | float, rows: int | slice = slice(None)
    ) -> None:
        """The same, unless they have these values. A list gives other last bits than a rule."""
        known = self.wiring.table.columns.get(name)
        has_learnt = name == "weight" and self.synapse_type.learns and self.state.step > 0
        if known is None or has_learnt or np.any(known[rows] != self._checked(name, values)):
            self.set_column(name, values, rows)

    def _connect_by_list(self, connector: Any, parameters: dict[str, LazyArray]) -> dict[str, LazyArray]:
        """Make the table, and return those of the `parameters` that are still to be set."""
        if type(connector) is connectors.FromFileConnector:
            connector = _read(connector)
        if type(connector) is connectors.FromListConnector and connector.conn_list.size:
            table = Table.from_list(connector, self.shape, list(parameters))
        else:
            self._pieces: list[tuple[NDArray[np.int64], int, dict[str, Any]]] = []
            self._let_connect(self.state.streams.drawing(connector))
            # PyNN has passed over the rows that have no such target.
            if isinstance(connector, connectors.FromListConnector) and connector.conn_list.size:
                check_indices(connector.conn_list[:, 0], connector.conn_list[:, 1], self.shape)
            table = Table.from_pieces(self._pieces, self.shape, list(parameters))
            self._pieces.clear()
            self._check_autapses(connector, table)
            # PyNN has drawn these too, but a list has no columns for them.
            for name in set(self.synapse_type.drawable).difference(getattr(connector, "column_names", ())):
                if Distribution.of(parameters[name]):
                    table.columns.pop(name, None)
        self.wiring.listed = table
        for name, values in table.columns.items():
            self.set_column(name, values)
        return {name: it for name, it in parameters.items() if name not in table.columns}

    def _let_connect(self, connector: Any) -> None:
        """Have PyNN make the synapses. It takes their values from the synapse type."""
        given, values = self.synapse_type, self.synapse_type.native_parameters
        for name, lazy in list(values.items()):
            values[name] = self.state.streams.drawing(lazy)
        self.synapse_type = copy(given)
        self.synapse_type.to_draw = values
        try:
            connector.connect(self)
        finally:
            self.synapse_type = given

    def _check_autapses(self, connector: Any, table: Table) -> None:
        """Some of PyNN's connectors ignore the ban, or heed it only between a population and itself."""
        allowed = getattr(connector, "allow_self_connections", True)
        sources, targets = self.wiring.sources.ids[table.sources], self.wiring.targets.ids[table.targets]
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
                self.wiring.sources.indices(np.array(sources)),
                self.wiring.targets.indices(np.array([target])),
            )
        self._pieces.append((np.asarray(sources, np.int64), int(target), values))

    def _from_targets(self) -> dict[str, LazyArray]:
        by_target: dict[str, NDArray[np.float64]] = {}
        for population, indices in self.wiring.targets.parts():
            places = self.wiring.targets.indices(indices + int(population.first_id))
            for name, values in self.synapse_type.from_targets(population, self.receptor_type).items():
                by_target.setdefault(name, np.empty(len(self.wiring.targets)))[places] = values[indices]
        return {
            name: LazyArray((lambda _, target, it=it: it[target]) if np.ptp(it) else float(it[0]), self.shape)
            for name, it in by_target.items()
        }

    def _value_list_to_array(self, attributes: dict[str, Any]) -> Any:
        """Spare a large projection the matrix of all pairs that PyNN makes here, unless a list needs it."""
        has_list = any(isinstance(it, list) or np.ndim(it) == 1 for it in attributes.values())
        return super()._value_list_to_array(attributes) if has_list else attributes

    def _set_attributes(self, parameters: Mapping[str, LazyArray], *, is_new: bool = False) -> None:
        # PyNN gives a `ParameterSpace`, which cannot be searched.
        parameters, columns = dict(parameters.items()), {}
        for name, lazy in parameters.items():
            value = float(lazy.evaluate(simplify=True)) if lazy.is_homogeneous else Distribution.of(lazy)
            if value is not None and self._may_share(name, value):
                self._share(name, value, getattr(lazy.base_value, "rng", None))
            else:
                columns[name] = lazy
        if "weight" in parameters:
            self._keep_weights_within_w_max()
        if is_new and self.wiring.rule and hasattr(self._connector, "rng"):
            first = self.state.first_rules.setdefault(self.wiring.streams["pairs"], self.wiring.copy())
            give_same_pairs(first, self.wiring)
        # A column makes a list of what the rule draws, so the rule has to have all its other values first.
        for name, lazy in columns.items():
            values = self.wiring.table.evaluate(self.state.streams.drawing(lazy))
            (self.set_column if is_new else self.change_column)(name, values)

    def _may_share(self, name: str, value: Shared) -> bool:
        """Whether a parameter can do without a column."""
        if isinstance(value, Distribution) and name not in ("weight", "delay"):
            return name in self.synapse_type.drawable
        return self.wiring.rule is not None

    def _share(self, name: str, value: Shared, generator: Any) -> None:
        """Give all synapses a number, or a distribution that the ranks draw from as its `generator` says."""
        wiring, native_name = self.wiring, self.synapse_type.drawable.get(name, name)
        typical = self._checked(name, wiring.typical(value))
        if isinstance(value, Distribution):
            if name == "weight" and self._has_weights_of_one_sign:
                # The sign chooses the receptor, so a draw too rare for the check would reach the wrong one.
                value = value.with_sign(1 if typical.min() >= 0 else -1)
            stream = self.state.streams.of_value(name, generator)
            if name in self.synapse_type.drawable and stream != wiring.streams.get(native_name):
                self.state.change_structure(f"drawing {name} anew")
        else:
            value, stream = float(typical[0]), None
        if self.state.step > 0 and (value, stream) == (
            wiring.shared.get(name),
            wiring.streams.get(native_name),
        ):
            return
        self._begin_change(name)
        if name == "delay":
            self.state.note_delays(typical)
        wiring.shared[name], wiring.streams = value, given(**wiring.streams | {native_name: stream})
        if wiring.rule:
            wiring.listed = None
        else:
            wiring.table.columns.pop(name, None)

    def _keep_weights_within_w_max(self) -> None:
        """Draw a weight again if it passes the bound of learning, and that is too rare for the check."""
        shared = self.wiring.shared
        weight, w_max = shared.get("weight"), shared.get("w_max")
        if isinstance(weight, Distribution) and isinstance(w_max, float):
            typical = self.wiring.typical(weight)
            if np.all(np.abs(typical) <= abs(w_max)) and np.all(typical * w_max > 0):
                shared["weight"] = weight.up_to(w_max)

    def _begin_change(self, name: str) -> None:
        if name == "delay":
            self.state.change_structure("a change of delays")
        if name == "weight" and self.synapse_type.learns:
            self.state.change_structure("setting the weights of synapses that learn")
        if self.state.step > 0:
            self.state.translation.transit_of(self.wiring).is_edited = True
        self.wiring.native = None
        self.state.note_values()

    @property
    def _has_weights_of_one_sign(self) -> bool:
        # NEST lets the sign of a listed current choose its receptor, and scripts rely on that.
        is_listed = isinstance(self._connector, connectors.FromListConnector)
        return bool(self.post.conductance_based or (self._connector.safe and not is_listed))

    def _checked(self, name: str, values: NDArray[np.float64] | float) -> NDArray[np.float64]:
        """Refuse weights of the wrong sign and delays of no steps, and put delays on the grid."""
        array, dt = np.asarray(values, np.float64), self.state.dt
        self.synapse_type.check(name, array)
        if name == "weight" and array.size:
            if not np.isfinite(array).all():
                raise errors.ConnectionError("A synapse has a weight that is NaN or infinite")
            if self.post.conductance_based and array.min() < 0:
                raise errors.ConnectionError("Weights must be positive for conductance-based synapses")
            if self._has_weights_of_one_sign and not self.post.conductance_based:
                check_weights(array, self)
        if name == "delay":
            steps = delay_steps(array, dt)
            if not np.all(steps >= 1):
                raise errors.ConnectionError(
                    f"A delay of {array.min()} ms rounds to no step of {dt} ms, and PyNN's are at least one. "
                    "For a delay of 0, use ranvier.Model or ranvier.brian2."
                )
            return Clock(dt).all_ms(steps.astype(np.int64).ravel()).reshape(array.shape)
        return array

    def shown(self, name: str) -> NDArray[Any]:
        """Return a `column` to the script."""
        values = self.column(name)
        has_learnt = self.state.step > 0 and self.synapse_type.learns
        self.state.has_shown_draws |= self.wiring.has_listed_draws or has_learnt
        return values

    def _get_attributes_as_list(self, names: list[str]) -> list[tuple[float, ...]]:
        return list(zip(*(self.shown(name).tolist() for name in names), strict=True))

    def _get_attributes_as_arrays(
        self, names: list[str], multiple_synapses: str = "sum"
    ) -> list[NDArray[np.float64]]:
        return [self.wiring.table.matrix(self.shown(name), self.shape, multiple_synapses) for name in names]

    def _set_initial_value_array(self, variable: str, values: object) -> None:
        refuse(f"setting {variable} of synapses", "Their variables begin at rest.")


def _read(connector: Any) -> Any:
    """Return the list in a `FromFileConnector`. PyNN would sort it in an order that depends on the CPU."""
    file = connector.file
    if connector.distributed:
        file.rename(f"{file.name}.0")
    names = [it for it in file.get_metadata().get("columns", ("weight", "delay")) if it not in ("i", "j")]
    rows = np.asarray(file.read())
    return connectors.FromListConnector(np.atleast_2d(rows) if rows.size else [], names)


class Connection(common.Connection):
    """One synapse. Its parameters are attributes, which can be set."""

    _projection: Projection
    _row: int

    def __init__(self, projection: Projection, row: int) -> None:
        self.__dict__.update(_projection=projection, _row=row)

    def __getattr__(self, name: str) -> Any:
        try:
            return vars(self)["_projection"].shown(name)[self._row].item()
        except KeyError:
            raise AttributeError(f"a synapse of this type has no {name}") from None

    def __setattr__(self, name: str, value: float) -> None:
        if not self._projection.synapse_type.has_parameter(name):
            raise AttributeError(f"a synapse of this type has no parameter {name}")
        self._projection.change_column(name, in_unit(name, value, None), self._row)

    def as_tuple(self, *names: str) -> tuple[Any, ...]:
        """Return some of its attributes."""
        return tuple(getattr(self, name) for name in names)
