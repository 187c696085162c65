"""NEST's `SynapseCollection`, and finding the connections that make one up."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from ranvier._clock import Clock
from ranvier.nest import _by_row, _coupling, _difference_checks, _order, _short_term
from ranvier.nest._arrays import Floats, Ints, groups, repeats_before
from ranvier.nest._catalog import SYNAPSE_STATE, Role, learns
from ranvier.nest._differences import Difference
from ranvier.nest._errors import NESTErrors, UnknownKey, refuse, unknown
from ranvier.nest._kernel import kernel
from ranvier.nest._limits import check_params, check_synapses, check_weights
from ranvier.nest._network import Network
from ranvier.nest._node_collection import to_json
from ranvier.nest._parameters import Parameter, Sites, evaluate
from ranvier.nest._synapses import ByRow, Kind, Rule, pair_keys

# Without a `rule`, `row` is that of the table. With one, it counts the earlier synapses of the same pair.
# The `place` is that in the answer to `GetConnections`.
_CONNECTION = np.dtype(
    [
        *((it, np.int64) for it in ("source", "target", "row")),
        ("rule", np.int32),
        ("delay", np.int32),
        ("weight", np.float64),
        ("place", np.int64),
    ]
)
_OF_ALL = "delay", "receptor", "source", "synapse_model", "target", "target_thread", "weight"
_IDENTITY = ["source", "target", "row", "rule"]
_MOST_PRINTED = 30


@dataclass(eq=False)
class _Found:
    """The answer to one `GetConnections`, which all parts of that collection share.

    Attributes:
        connects: The network's `sorted_connects` as of that call.
        learnt: By rule, the step of the last reading between these nodes, with its pairs and weights.
        connections: All of the answer.
        ties: Once they are needed, the `tied_runs` of those, and the length of each run.
        knows_sources: Whether the script has read the source of any.
    """

    network: Network
    sources: Ints | None
    targets: Ints | None
    connects: Counter[str]
    learnt: dict[Rule, tuple[int, Ints, Floats]] = field(default_factory=dict)
    connections: Any = None
    ties: tuple[Ints, Ints] | None = None
    knows_sources: bool = False

    def note_sources_read(self) -> None:
        """Note that the script can tell the connections of different sources apart."""
        if not self.knows_sources:
            self.knows_sources, self.ties = True, None


def find(
    sources: Ints | None, targets: Ints | None, model: str | None, label: int | None
) -> SynapseCollection:
    """Return the connections that fit, in NEST's order."""
    network, table = kernel.network, kernel.network.table

    def fits(kind: Kind) -> bool:
        return model in (None, kind.model) and label in (None, kind.label)

    rows = table.between(sources, targets)
    rows = rows[np.array(list(map(fits, table.kinds)), bool)[table.kind[rows]]]
    if targets is not None:
        # NEST does not look for connections between two devices then.
        rows = rows[
            ~(network.nodes.are_devices(table.source[rows]) & network.nodes.are_devices(table.target[rows]))
        ]
    _difference_checks.check_listing(table.target[rows])
    network.note_sorted()
    pieces = [_connections(table.source[rows], table.target[rows], rows, -1, 0, 0)]
    for number, rule in enumerate(network.rules):
        if rule.rows is None and fits(rule.kind) and rule.may_join(sources, targets):
            source, target, delay, weight = rule.drawn(sources, targets)
            network.has_shown_draws |= rule.is_random
            pieces.append(
                _connections(source, target, repeats_before(pair_keys(source, target)), number, delay, weight)
            )
    found = SynapseCollection(
        np.concatenate(pieces), _Found(network, sources, targets, network.sorted_connects)
    )
    found = found._sorted() if len(found) > 1 else found
    found._connections["place"], found._found.connections = np.arange(len(found)), found._connections
    return found


def _connections(*columns: Any) -> Any:
    connections = np.empty(len(columns[0]), _CONNECTION)
    for name, column in zip(_CONNECTION.names or (), (*columns, 0), strict=True):
        connections[name] = column
    return connections


class SynapseCollection:
    """Connections, whose properties can be read and set as attributes. `GetConnections` makes them."""

    _connections: Any
    _found: _Found
    print_full: bool

    def __init__(self, connections: Any, found: _Found) -> None:
        vars(self).update(_connections=connections, _found=found, print_full=False)

    def get(self, keys: Any = None, output: str = "") -> Any:
        """Return all properties, one, or a dictionary of some: a value for one connection, or else a list."""
        if not self and not output:
            return {} if keys is None else ()
        self._check_is_up_to_date()
        names = self._names() if keys is None else [keys] if isinstance(keys, str) else keys
        columns = {it: self._column(it) for it in names}
        if "weight" in columns and (network := self._network).has_run:
            network.has_shown_draws |= any(learns(it.base) for it in network.table.kinds)
        if "source" in columns:
            self._found.note_sources_read()
        if any(_tells_apart(*it) for it in columns.items()):
            self._note_shown()
        if output == "pandas":
            import pandas

            return pandas.DataFrame(columns, index=self._connections["source"])
        values = {name: it.item() if len(self) == 1 else it.tolist() for name, it in columns.items()}
        result = values[keys] if isinstance(keys, str) else values
        return to_json(result) if output == "json" else result

    def set(self, params: Any = None, **kwargs: Any) -> None:
        """Set properties by keywords, by a dictionary, or by a list with a dictionary for each connection."""
        if kwargs and params:
            raise TypeError("give either a dictionary or keywords")
        if params is None or isinstance(params, Mapping):
            changes = [(self, *it) for it in (kwargs or params or {}).items() if self]
        elif len(params) != len(self):
            raise TypeError(
                f"there are {len(params)} dictionaries for {len(self)} connections; give one for each"
            )
        else:
            changes = []
            for name in dict.fromkeys(name for it in params for name in it):
                places = [at for at, it in enumerate(params) if name in it]
                changes.append((self[places], name, [params[at][name] for at in places]))
        self._check_is_up_to_date()
        with self._network.connecting():
            checked = [(some, name, some._checked(name, it)) for some, name, it in changes]
        for some, name, values in checked:
            if values is not None:
                some._set(name, values)

    def sources(self) -> Iterator[int]:
        """Return the id of each source."""
        self._found.note_sources_read()
        return map(int, self._connections["source"])

    def targets(self) -> Iterator[int]:
        """Return the id of each target."""
        self._note_shown()
        return map(int, self._connections["target"])

    def disconnect(self) -> None:
        """Refuse to remove them."""
        refuse("removing connections", "set their weight to 0")

    @property
    def distance(self) -> tuple[float, ...]:
        """The length of each, or NaN between nodes without positions."""
        nodes, distances = self._network.nodes, np.full(len(self), np.nan)
        source, target = self._connections["source"], self._connections["target"]
        for at in groups(nodes.block_numbers(source), nodes.block_numbers(target)):
            pre, post = nodes.block_of(source[at[0]]), nodes.block_of(target[at[0]])
            if pre.layer and post.layer:
                offsets = (
                    post.layer.positions[target[at] - post.first]
                    - pre.layer.positions[source[at] - pre.first]
                )
                distances[at] = np.linalg.norm(post.layer.shortest(offsets), axis=1)
        self._note_shown()
        return tuple(distances.tolist())

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        return self.get(name)

    def __setattr__(self, name: str, value: Any) -> None:
        if name == "print_full":
            vars(self)[name] = value
        else:
            self.set({name: value})

    def __len__(self) -> int:
        return len(self._connections)

    def __getitem__(self, key: Any) -> SynapseCollection:
        return SynapseCollection(
            self._connections[[key] if isinstance(key, int | np.integer) else key], self._found
        )

    def __iter__(self) -> Iterator[SynapseCollection]:
        return (self[at : at + 1] for at in range(len(self)))

    def __eq__(self, other: object) -> bool:
        return isinstance(other, SynapseCollection) and np.array_equal(
            self._connections[_IDENTITY], other._connections[_IDENTITY]
        )

    def __str__(self) -> str:
        if not self:
            return "There are no connections in this collection."
        shown = self if self.print_full else self[:_MOST_PRINTED]
        rows = zip(*map(shown._column, ("source", "target", "synapse_model", "weight", "delay")), strict=True)
        lines = [f"{'source':>8} {'target':>8} {'synapse model':>20} {'weight':>8} {'delay':>7}"]
        lines += [
            f"{a:8} {b:8} {model:>20} {weight:#8.4g} {delay:#7.4g}" for a, b, model, weight, delay in rows
        ]
        return "\n".join(lines + [f"and {len(self) - len(shown):,} more"] * (len(shown) < len(self)))

    @property
    def _network(self) -> Network:
        if self._found.network is not kernel.network:
            raise NESTErrors.KernelException("these connections were made before the last ResetKernel")
        return kernel.network

    def _pieces(self) -> Iterator[tuple[Any, Rule | Ints]]:
        """Yield the places of some connections, with their rule or else their rows of the table."""
        network, numbers = self._network, self._connections["rule"]
        for at in [slice(1)] if len(self) == 1 else groups(numbers):
            own = self._connections[at]
            rule = network.rules[own["rule"][0]] if own["rule"][0] >= 0 else None
            if rule and rule.rows is not None:
                yield (
                    at,
                    rule.rows.start
                    + rule.pairs.searchsorted(pair_keys(own["source"], own["target"]))
                    + own["row"],
                )
            else:
                yield at, rule or own["row"]

    def _kinds(self) -> Ints:
        """Return the number of each connection's kind."""
        table, kinds = self._network.table, np.empty(len(self), np.int64)
        for at, owner in self._pieces():
            kinds[at] = table.number_of(owner.kind) if isinstance(owner, Rule) else table.kind[owner]
        return kinds

    def _sorted(self) -> SynapseCollection:
        network, kinds = self._network, self._kinds()
        source, target, names = (
            self._connections["source"],
            self._connections["target"],
            network.catalog.names(of_synapses=True),
        )
        from_device, to_device = map(network.nodes.are_devices, (source, target))
        has_device = from_device | to_device
        # Of each synapse model, those between neurons come first. The others follow the question.
        keys: list[Any] = [] if self._found.sources is None else [source]
        keys += [from_device] if self._found.targets is None else [to_device, target * has_device]
        models = np.array([names.index(it.model) for it in network.table.kinds])[kinds]
        return self[np.lexsort([models, has_device, *keys, source][::-1])]

    def _names(self) -> list[str]:
        """Return the properties that all of them have."""
        kinds = [self._network.table.kinds[it] for it in np.unique(self._kinds())]
        own = [
            {name for name, value in _properties_of(it).items() if not isinstance(value, str)} for it in kinds
        ]
        names = set.intersection(*own or [set()]).union(_OF_ALL)
        are_installed = all(self._network.catalog[it.model].is_installed for it in kinds)
        return sorted(names - SYNAPSE_STATE if self._network.has_run and not are_installed else names)

    def _column(self, name: str) -> Any:
        if name in ("source", "target"):
            return self._connections[name]
        if name == "target_thread":
            return self._connections["target"] % kernel.settings["local_num_threads"]
        network = self._network
        if name in ("weight", "delay"):
            values = self._connections[name].copy()
            for at, owner in self._pieces():
                if name == "weight":
                    values[at] = self._weights(self._connections[at], owner)
                elif not isinstance(owner, Rule):
                    values[at] = network.table.delay[owner]
            if name == "weight":
                return values
            # NEST shows 1 ms for a connection that has no delay.
            kinds = self._kinds()
            has_none = np.array([it.base in _coupling.WITHOUT_DELAY for it in network.table.kinds], bool)
            return np.where(has_none[kinds], 1.0, Clock(network.dt).all_ms(values))
        numbers, places = np.unique(self._kinds(), return_inverse=True)
        is_short_term = all(_short_term.applies_to(network.table.kinds[it]) for it in numbers)
        is_state = is_short_term and name in SYNAPSE_STATE and network.has_run
        if not is_state:
            self._check_is_no_state(name)
        values = []
        for kind in (network.table.kinds[it] for it in numbers):
            if name not in (own := _properties_of(kind)):
                raise UnknownKey(unknown(f"property of {kind.model}", name, [*own, *_OF_ALL]))
            if isinstance(own[name], str) and name != "synapse_model":
                refuse(
                    f"reading a {name} that the ranks draw for each synapse",
                    "give Connect an array of values",
                )
            values.append(own[name])
        is_by_row = np.array([isinstance(it, ByRow) for it in values], bool)[places]
        column = np.array([np.nan if isinstance(it, ByRow) else it for it in values])[places]
        for at, rows in self._pieces() if is_by_row.any() else ():
            if not isinstance(rows, Rule):
                column[np.arange(len(self))[at][is_by_row[at]]] = network.table.values[name][
                    rows[is_by_row[at]]
                ]
        if is_state:
            for at, owner in self._pieces():
                column[at] = self._state(self._connections[at], owner, name)
        return column

    def _state(self, connections: Any, owner: Rule | Ints, name: str) -> Any:
        """Return a variable of short-term plasticity, as the last spike that NEST has delivered left it."""
        with kernel.running() as runner:
            if not isinstance(owner, Rule):
                return runner.weights.state_of_rows(owner, name)
            if owner.projection is None:
                return dict(owner.kind.params)[name]
            pairs, values = runner.weights.state(
                owner.projection, self._found.sources, self._found.targets, name
            )
        return values[
            pairs.searchsorted(pair_keys(connections["source"], connections["target"])) + connections["row"]
        ]

    def _weights(self, connections: Any, owner: Rule | Ints) -> Any:
        network, found = self._network, self._found
        if not isinstance(owner, Rule):
            if kernel.runner:
                with kernel.running() as runner:
                    runner.weights.read_rows(owner)
            return network.table.weight[owner]
        if owner.projection is None or not learns(owner.kind.base):
            return owner.keys["weight"] if isinstance(owner.keys["weight"], float) else connections["weight"]
        if found.learnt.get(owner, [None])[0] != network.step:
            with kernel.running() as runner:
                found.learnt[owner] = (
                    network.step,
                    *runner.weights.present(owner.projection, found.sources, found.targets),
                )
        _, pairs, weights = found.learnt[owner]
        return weights[
            pairs.searchsorted(pair_keys(connections["source"], connections["target"])) + connections["row"]
        ]

    def _checked(self, name: str, value: Any) -> Floats | None:
        """Return one value or one for each, or `None` if they have those already. Or refuse them."""
        network = self._network
        values = (
            evaluate(value, Sites(len(self)))
            if isinstance(value, Parameter)
            else np.asarray(value, np.float64)
        )
        if values.shape not in ((), (len(self),)):
            raise IndexError(f"there are {values.size} values of {name} for {len(self)} connections")
        if name not in ("weight", "delay"):
            self._check_settable(name)
        numbers = self._kinds()
        kinds = [network.table.kinds[it] for it in np.unique(numbers)]
        for kind in (it for it in kinds if name == "delay" and it.base in _coupling.WITHOUT_DELAY):
            raise NESTErrors.BadProperty(f"a {kind.model} has no delay")
        is_drawn = any(isinstance(dict(it.params).get(name), str) for it in kinds)
        if not (is_drawn or name in ("weight", "synapse_label")) and (self._column(name) == values).all():
            return None
        for number, kind in zip(np.unique(numbers), kinds, strict=True) if network.has_run else ():
            check_synapses(kind, name)
            own = values[numbers == number] if values.ndim else values[None]
            if name == "weight":
                check_weights(kind, own)
            for it in set(np.sort(own)[[0, -1]].tolist()) if name in dict(kind.params) else ():
                check_params(kind.with_values({name: it}), network.dt)
        if name == "p_transmit":
            self._check_failures()
        elif name == "delay":
            network.delay_steps(values)
        # The draws of a parameter are alike for all connections, in whatever order those come.
        self._check_order(name, np.zeros(()) if isinstance(value, Parameter) else values)
        for number, kind in zip(np.unique(numbers), kinds, strict=True) if network.has_run else ():
            _difference_checks.check_synapses(kind, name)
            if _difference_checks.may_have_learnt_early(kind, name):
                self[numbers == number]._check_nearest_neighbours(name)
        return values

    def _check_is_up_to_date(self) -> None:
        """NEST knows a connection between neurons by its place in a list, which each sort changes."""
        network, then = self._found.network, self._found.connects
        if network is not kernel.network or then is network.sorted_connects or not self:
            return
        ends = map(network.nodes.are_devices, (self._connections["source"], self._connections["target"]))
        kinds = np.unique(self._kinds()[~np.logical_or(*ends)])
        if any(
            then[it] != network.sorted_connects[it] for it in (network.table.kinds[it].model for it in kinds)
        ):
            Difference.OLD_COLLECTION.report()

    def _note_shown(self) -> None:
        """Note that the script has seen which synapse is at which position."""
        for at, owner in self._pieces() if self and self._found.network is kernel.network else ():
            if isinstance(owner, Rule):
                owner.shown_sources.update(np.unique(self._connections["source"][at]).tolist())
            else:
                self._network.table.is_shown[owner] = True

    def _check_order(self, name: str, values: Floats) -> None:
        """Check that the same synapses would get these values in NEST, unless the script has read them."""
        network, found = self._network, self._found
        is_unseen = np.empty(len(self), bool)
        for at, owner in self._pieces():
            source = self._connections["source"][at]
            is_unseen[at] = ~(
                owner.are_shown(source) if isinstance(owner, Rule) else network.table.is_shown[owner]
            )
        if len(self) == len(found.connections) and not np.ptp(values):
            network.unfinished_loops.pop((found, name), None)
            return
        if not (is_unseen.any() or (found, name) in network.unfinished_loops):
            return
        if not found.ties:
            whole = SynapseCollection(found.connections, found)
            columns = {it: found.connections[it] for it in _IDENTITY} | {"kind": whole._kinds()}
            threads = kernel.settings["local_num_threads"]
            runs = _order.tied_runs(network, columns, threads, knows_sources=found.knows_sources)
            found.ties = runs, np.bincount(runs)
        if len(self) == 1 and self._continues_loop(name, values.item(), found.ties[0]):
            return
        runs, values = found.ties[0][self._connections["place"]], np.broadcast_to(values, len(self))
        numbers, firsts, places, counts = np.unique(runs, True, True, True)
        # A run of tied connections must be set as a whole, and to one value.
        is_doubtful = (counts < found.ties[1][numbers])[places] | (values != values[firsts][places])
        if (is_doubtful & is_unseen).any():
            Difference.ORDER.report()

    def _continues_loop(self, name: str, value: float, runs: Ints) -> bool:
        """Tell whether this one connection is the next of a tied run that is being given one value.

        Such a loop does not depend on NEST's order if it is finished by the next `Simulate`.
        """
        loops, key = self._network.unfinished_loops, (self._found, name)
        place = int(self._connections["place"][0])
        is_first = place == 0 or runs[place - 1] != runs[place]
        if not (loops[key] == (place, value) if key in loops else is_first):
            return False
        loops[key] = place + 1, value
        if place + 1 == len(runs) or runs[place + 1] != runs[place]:
            del loops[key]
        return True

    def _check_nearest_neighbours(self, name: str) -> None:
        pairs = pair_keys(self._connections["source"], self._connections["target"])
        with kernel.running() as runner:
            runner.weights.follow_listings()
        for at, owner in self._pieces():
            numbers = (
                [owner.projection or 0] if isinstance(owner, Rule) else self._network.table.projection[owner]
            )
            for number in np.unique(numbers).tolist():
                _difference_checks.check_nearest_neighbours(number, pairs[at], name)

    def _set(self, name: str, values: Floats) -> None:
        table = self._network.table
        # The spikes so far have taken their way to the recorders as it was.
        kernel.recorders.deal_out()
        self._network.note_values()
        for at, owner in self._pieces():
            own = values[at] if values.ndim else values
            if name == "weight" and self[at]._has_weights(owner, own):
                continue
            if isinstance(owner, Rule):
                if not values.ndim and self._set_for_rule(owner, len(self[at]), name, float(values)):
                    continue
                owner.move_to(table)
                [(_, owner)] = self[at]._pieces()
            self._set_rows(np.asarray(owner), name, own)

    def _check_failures(self) -> None:
        """Refuse a new `p_transmit` that could not act when NEST's does."""
        roles = self._network.nodes.roles(self._connections["target"])
        if (roles == Role.TRANSMITTER).any():
            refuse("a new p_transmit on the way to a volume_transmitter", "put a parrot between them")
        if kernel.runner:
            some = self[roles <= Role.PARROT]
            for at, owner in some._pieces():
                numbers = 0 if isinstance(owner, Rule) else self._network.table.projection[owner]
                kernel.runner.weights.check_in_step(
                    numbers, *map(some[at]._column, ("source", "target", "delay"))
                )

    def _has_weights(self, owner: Rule | Ints, weights: Floats) -> bool:
        """Tell whether they are known to have these already. Setting them again could change last bits."""
        kinds = (self._network.table.kinds[it] for it in np.unique(self._kinds()))
        if self._network.has_run and any(learns(it.base) for it in kinds):
            return False
        return bool(np.all(self._weights(self._connections, owner) == weights))

    def _check_is_no_state(self, name: str) -> None:
        if name not in SYNAPSE_STATE or not self._network.has_run:
            return
        kinds = (self._network.table.kinds[it] for it in np.unique(self._kinds()))
        if not all(self._network.catalog[it.model].is_installed for it in kinds):
            refuse(
                f"reading or setting the {name} of synapses after Simulate",
                "of their state it gives the weight, and lets you read that of short-term plasticity",
            )

    def _check_settable(self, name: str) -> None:
        self._check_is_no_state(name)
        network = self._network
        for kind in (network.table.kinds[it] for it in np.unique(self._kinds())):
            known = [it for it in network.catalog[kind.model].defaults if it != "receptor_type"]
            if name not in known:
                raise NESTErrors.DictError(unknown(f"property of {kind.model} that can be set", name, known))
            if name in network.catalog[kind.model].shared:
                raise NESTErrors.BadProperty(f"all of a {kind.model} have one {name}; use SetDefaults")

    def _set_for_rule(self, rule: Rule, count: int, name: str, value: float) -> bool:
        """Give all synapses of a rule one value, if it can stay a rule with that, and tell whether it can."""
        # The pairs of a rule can depend on its delays, and in space on its weights too.
        if (
            name == "delay"
            or (name == "weight" and (self._network.has_run or rule.is_spatial))
            or count < rule.expected / 2
            or count != rule.count
        ):
            return False
        if name == "weight":
            rule.set_weight(value)
        else:
            rule.kind, self._network.are_kinds_changed = rule.kind.with_values({name: value}), True
        return True

    def _set_rows(self, rows: Ints, name: str, values: Floats) -> None:
        network, table = self._network, self._network.table
        if name == "weight":
            # A static list that is sent the weights it has becomes state, which can change last bits.
            kinds, places = np.unique(table.kind[rows], return_inverse=True)
            do_learn = np.array([learns(table.kinds[it].base) for it in kinds], bool)[places]
            changed = rows[do_learn | (table.weight[rows] != values)]
            table.weight[rows] = values
            network.changed_weights += [changed] if network.has_run and len(changed) else []
        elif name == "delay":
            table.delay[rows] = network.delay_steps(values)
        else:
            network.are_kinds_changed = True
            _by_row.set_values(network, rows, {name: np.broadcast_to(values, rows.shape)})


def _tells_apart(name: str, column: Any) -> bool:
    """Tell whether a script that has read this property can know which synapse of a source is which."""
    if name in ("source", "synapse_model", "target_thread"):
        return False
    return name == "target" or len(column) == 1 or bool((column != column[:1]).any())


def _properties_of(kind: Kind) -> dict[str, Any]:
    label = {"synapse_label": kind.label} if kind.label >= 0 else {}
    return {
        "synapse_model": kind.model,
        "synapse_id": kernel.get("synapse_models").index(kind.model),
        "receptor": kind.receptor,
        **label,
        **dict(kind.params),
    }
