"""Calls of `Synapses.connect` that become a rule of Ranvier, which the ranks draw for themselves.

Brian's arrays for such synapses stay empty until the script reads them, or gives the synapses values that
differ in another way than by a distribution.
"""

from __future__ import annotations

import ast
import math
import weakref
import zlib
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import numpy as np
from brian2 import SpikeSource
from brian2.core.variables import ArrayVariable
from brian2.parsing.expressions import is_boolean_expression, parse_expression_dimensions
from brian2.synapses.parse_synaptic_generator_syntax import parse_synapse_generator
from brian2.utils.stringtools import get_identifiers
from numpy.typing import NDArray

import ranvier.rules as rules
from ranvier import _connecting
from ranvier.brian2._code import clock_of, parse, whole_group
from ranvier.brian2._distributions import Distribution, distribution_of
from ranvier.brian2._expressions import evaluate, is_known
from ranvier.brian2._names import name_in_model
from ranvier.brian2._random import NUMBERS
from ranvier.brian2._schedule import as_ms
from ranvier.model import Model, Synapses

Indices = NDArray[np.int64]

# Brian makes fewer synapses than this itself, so that its seed gives the network that it gives with NumPy.
_FEWEST_IN_A_RULE = 20_000


class Pairs(NamedTuple):
    """A rule between some neurons of two whole groups.

    Attributes:
        is_by_target: Whether Brian makes these synapses target by target, and not source by source.
    """

    sources: Indices
    targets: Indices
    rule: rules.Rule
    allow_autapses: bool = True
    is_by_target: bool = False

    @property
    def expected(self) -> float:
        """About how many synapses it makes."""
        match self.rule:
            case rules.PairwiseBernoulli(float(p)):
                return p * len(self.sources) * len(self.targets)
            case rules.FixedIndegree(degree):
                return degree * len(self.targets)
            case rules.FixedOutdegree(degree):
                return degree * len(self.sources)
            case rules.OneToOne():
                return len(self.sources)
        return len(self.sources) * len(self.targets)


class Rule:
    """All synapses of one `Synapses` object.

    Attributes:
        arrays: Those of the object's arrays that it fills.
        is_listed: Whether Brian's arrays have them by now.
        values: Until then, the value that all have in an array, or its distribution. The default is 0.
        delay_grid_s: The step in which the ranks draw its delays.
        learnt: For an array that a run has changed, what reads its values, by target and then by source.
    """

    def __init__(self, synapses: Any, pairs: Pairs) -> None:
        # The script may keep an array, such as `S.w`, and drop the object. So listing needs only the arrays.
        self._synapses, self._pairs, self._clock = weakref.ref(synapses), pairs, synapses.source.clock
        counts = (synapses.variables[it] for it in ("N", "N_incoming", "N_outgoing"))
        self.arrays = weakref.WeakSet([*synapses._registered_variables, *counts])
        source, target = whole_group(synapses.source), whole_group(synapses.target)
        self._ends = [("a", len(source)), ("a" if source.id == target.id else "b", len(target))]
        self._stops = {"N_outgoing": synapses.source.stop, "N_incoming": synapses.target.stop}
        self.stream = 0 if isinstance(pairs.rule, rules.AllToAll | rules.OneToOne) else new_stream()
        self.is_listed, self._checksum = False, 0
        self.values: weakref.WeakKeyDictionary[Any, float | Distribution] = weakref.WeakKeyDictionary()
        self.delay_grid_s: float | None = None
        # Those of the arrays that have been filled from a distribution.
        self._checksums: weakref.WeakKeyDictionary[Any, int] = weakref.WeakKeyDictionary()
        self.learnt: weakref.WeakKeyDictionary[Any, Callable[[], Any]] = weakref.WeakKeyDictionary()

    @property
    def holds(self) -> bool:
        """Whether it still describes the synapses. The script may have added others."""
        return not self.is_listed or self._checksum == checksum_of_pairs(self._synapses())

    @property
    def pathways(self) -> list[Any]:
        """Those of its object, if that is still there."""
        return [] if (synapses := self._synapses()) is None else [*synapses._pathways]

    def give(self, array: Any, values: float | Distribution) -> None:
        """Set an array for all synapses, before they are listed."""
        self.values[array] = values
        self.learnt.pop(array, None)

    def distribution_of(self, array: Any) -> Distribution | None:
        """Return the one from which the ranks can draw the present values of an array."""
        values = self.values.get(array)
        if not isinstance(values, Distribution) or array in self.learnt:
            return None
        is_kept = not self.is_listed or self._checksums.get(array) == zlib.crc32(array.get_value())
        return values if is_kept else None

    def connect(self, model: Model, keys: dict[str, Any], own: dict[str, Any] | None = None) -> None:
        """Add its projection to a model, with these further keys and perhaps a synapse model of its own."""
        synapses: Any = self._synapses()
        names = [name_in_model(whole_group(it)) for it in (synapses.source, synapses.target)]
        self._connect(model, names, keys, own)

    def _connect(self, model: Model, names: list[str], keys: dict[str, Any], own: Any = None) -> None:
        pairs = self._pairs
        source, target = (
            model.populations[name][_part(neurons)]
            for name, neurons in zip(names, (pairs.sources, pairs.targets), strict=True)
        )
        drawn = {key: it for key, it in keys.items() if isinstance(it, Distribution)}
        streams = {"pairs": self.stream} | {key: it.stream for key, it in drawn.items()}
        keys = (
            keys
            | {key: it.to_tree() for key, it in drawn.items()}
            | {"stream": streams | keys.get("stream", {})}
        )
        if not pairs.allow_autapses:
            keys["allow_autapses"] = False
        if isinstance(pairs.rule, rules.FixedIndegree | rules.FixedOutdegree):
            keys["allow_multapses"] = False
        _connecting.connect(model, source, target, pairs.rule, keys, own=own)

    def fill(self) -> None:
        """Fill Brian's arrays with the synapses that the ranks draw, in the order that Brian would give.

        Call it through `_in_flight.fill`, which takes it back after an exception.
        """
        # The device would otherwise begin again for each array that is set here.
        self.is_listed = True
        drawn, (source, target) = self._drawn(), self._ends
        sources, targets = (
            drawn.source.astype(np.int32),
            drawn.target.astype(np.int32) - (0 if source == target else source[1]),
        )
        order = order_by(targets, sources) if self._pairs.is_by_target else order_by(sources, targets)
        ends = {"_synaptic_pre": sources[order], "_synaptic_post": targets[order]}
        for array in list(self.arrays):
            if array.name == "N":
                array.set_value(len(order))
            elif stop := self._stops.get(array.name):
                array.resize(stop)
                array.set_value(
                    np.bincount(sources if array.name == "N_outgoing" else targets, minlength=stop)
                )
            else:
                array.resize(len(order))
                array.set_value(ends.get(array.name, 0))
        self._checksum = _checksum(*ends.values())
        for array, value in self.values.items():
            if not isinstance(value, Distribution):
                array.set_value(value)
            elif array not in self.learnt:
                array.set_value(self._values_from(value, is_delay=array.name == "delay")[order])
                self._checksums[array] = zlib.crc32(array.get_value())
        rows = order_by(targets[order], sources[order]) if self.learnt else None
        for array, read in self.learnt.items():
            array.get_value()[rows] = read()

    def _values_from(self, distribution: Distribution, *, is_delay: bool) -> NDArray[np.float64]:
        if not is_delay:
            return self._drawn(weight=distribution.mapped(1 / distribution.unit)).weight * distribution.unit
        step_s = self.delay_grid_s = self.delay_grid_s or float(self._clock.dt_)
        step_ms = as_ms(step_s)
        delays = self._drawn(step_ms, delay=distribution.mapped(1e3, step_ms)).delay
        return distribution.rounding_to(np.round(delays / step_ms) - 1, step_s)

    def _drawn(self, step_ms: float = 1, **keys: Distribution) -> Synapses:
        """Return its synapses in a model that has nothing else. The source's neurons come first there."""
        model = Model(dt=step_ms)
        for name, size in dict(self._ends).items():
            model.add_population(name, size, "iaf_psc_delta")
        self._connect(model, [name for name, _ in self._ends], {"weight": 1, "delay": step_ms} | keys)
        drawn = model.synapses()
        order = order_by(drawn.target, drawn.source)
        return Synapses._make(it[order] for it in drawn)


def new_stream() -> int:
    """Return a key for random numbers of the ranks, which follows Brian's `seed` and `restore`."""
    return NUMBERS.stream()


def order_by(major: NDArray[Any], minor: NDArray[Any]) -> Indices:
    """Return the stable order of pairs of neurons."""
    return np.argsort(major.astype(np.int64) << 32 | minor, kind="stable")


def ranks_among_equals(*columns: NDArray[Any]) -> Indices:
    """Return for each row of a sorted table how many equal ones come before it."""
    places = np.arange(len(columns[0]))
    is_new = np.append(True, np.any([np.diff(it) != 0 for it in columns], axis=0))
    return places - np.maximum.accumulate(np.where(is_new, places, 0))


def checksum_of_pairs(synapses: Any) -> int:
    """Return a number that changes with who is connected to whom."""
    return _checksum(*(synapses.variables[it].get_value() for it in ("_synaptic_pre", "_synaptic_post")))


def _checksum(sources: NDArray[np.int32], targets: NDArray[np.int32]) -> int:
    return zlib.crc32(targets.data, zlib.crc32(sources.data))


def values_of_string(
    code: str, variables: Mapping[str, Any], array: Any, owner: Any
) -> float | Distribution | None:
    """Return the number or the distribution that a string gives an array, unless that takes the list."""

    def constant(node: ast.expr) -> float | None:
        text = ast.unparse(node)
        return float(evaluate(text, variables, {}, owner)) if is_known(text, variables, {}) else None

    if (value := constant(tree := parse(code))) is not None:
        return value
    distribution = distribution_of(tree, constant) if np.dtype(array.dtype) == np.float64 else None
    if distribution is None or (array.name == "delay" and distribution.extremes[0] < 0):
        return None
    return distribution._replace(stream=new_stream())


def pairs_of(synapses: Any, arguments: Mapping[str, Any], namespace: Mapping[str, Any]) -> Pairs | None:
    """Return the rule that the arguments of `connect` amount to, unless Brian has to work them out.

    That includes all arguments with a mistake, so that Brian reports it.
    """
    condition, i, j, p, n = (arguments[it] for it in ("condition", "i", "j", "p", "n"))
    if not (isinstance(n, int) and n == 1 and isinstance(p, int | float | str)):
        return None
    if not all(isinstance(it, SpikeSource) for it in (synapses.source, synapses.target)):
        return None
    reader = _Reader(synapses, namespace)
    try:
        if i is None and j is None and (condition is None or condition is True or isinstance(condition, str)):
            pairs = reader.with_condition(str(condition is None or condition), reader.constant(str(p)))
        elif condition is None and p == 1 and {type(i), type(j)} == {str, type(None)}:
            pairs = reader.with_generator("i" if i else "j", i or j)
        else:
            return None
    except (_NoRuleError, SyntaxError, KeyError, TypeError):
        return None
    return pairs if pairs.expected >= _FEWEST_IN_A_RULE and pairs.expected else None


class _NoRuleError(Exception):
    """No rule of Ranvier expresses this."""


class _Reader:
    """Reads the strings of one call of `connect`."""

    def __init__(self, synapses: Any, namespace: Mapping[str, Any]) -> None:
        self._synapses, self._namespace = synapses, namespace
        self._neurons = {
            index: np.arange(group.start, group.stop)
            for index, group in (("i", synapses.source), ("j", synapses.target))
        }

    def constant(self, expression: str) -> float:
        variables = self._resolved(expression)
        if not is_known(expression, variables, {}):
            raise _NoRuleError
        if not parse_expression_dimensions(expression, variables).is_dimensionless:
            raise _NoRuleError
        return float(evaluate(expression, variables, {}, self._synapses))

    def with_condition(self, condition: str, p: float) -> Pairs:
        """Read a condition whose parts, joined by `and`, are `i != j` or about only one of the two ends."""
        variables, tree = self._resolved(condition), parse(condition)
        parse_expression_dimensions(condition, variables)
        if not (0 < p <= 1 and is_boolean_expression(condition, variables)):
            raise _NoRuleError
        is_chosen = {index: np.ones(len(it), bool) for index, it in self._neurons.items()}
        allow_autapses = True
        is_conjunction = isinstance(tree, ast.BoolOp) and isinstance(tree.op, ast.And)
        for part in map(ast.unparse, tree.values if is_conjunction else [tree]):  # type: ignore[attr-defined]
            if part in ("i != j", "j != i") and self._has_one_numbering():
                allow_autapses = False
                continue
            for index in "ij":
                values = self._values_of_end(index, part, variables)
                if is_known(part, variables, values):
                    is_chosen[index] &= evaluate(part, variables, values, self._synapses)
                    break
            else:
                raise _NoRuleError
        rule = rules.AllToAll() if p == 1 else rules.PairwiseBernoulli(p)
        sources, targets = (self._neurons[it][is_chosen[it]] for it in "ij")
        return Pairs(sources, targets, rule, allow_autapses)

    def with_generator(self, index: str, expression: str) -> Pairs:
        """Read `j="i"`, or a generator that samples from all neurons of the end with this `index`."""
        return self._generated(index, expression)._replace(is_by_target=index == "i")

    def _generated(self, index: str, expression: str) -> Pairs:
        sources, targets = self._neurons.values()
        if expression.strip() == "ij".replace(index, "") and len(sources) == len(targets):
            return Pairs(sources, targets, rules.OneToOne())
        generator = parse_synapse_generator(expression)
        sample, size = generator["iterator_kwds"], len(self._neurons[index])
        if (
            (generator["iterator_func"], generator["if_expression"]) != ("sample", "True")
            or generator["element"] != generator["inner_variable"]
            or [self.constant(sample[it]) for it in ("low", "high", "step")] != [0, size, 1]
        ):
            raise _NoRuleError
        if sample["size"] is None:
            return self.with_condition("True", self.constant(sample["p"]))
        if not (0 < (degree := self.constant(sample["size"])) <= size and degree == math.floor(degree)):
            raise _NoRuleError
        return Pairs(
            sources, targets, (rules.FixedIndegree if index == "i" else rules.FixedOutdegree)(int(degree))
        )

    def _resolved(self, expression: str) -> dict[str, Any]:
        return dict(self._synapses.resolve_all(get_identifiers(expression), self._namespace))

    def _has_one_numbering(self) -> bool:
        source, target = self._synapses.source, self._synapses.target
        return bool(whole_group(source).id == whole_group(target).id and source.start == target.start)

    def _values_of_end(self, index: str, expression: str, variables: Mapping[str, Any]) -> dict[str, Any]:
        neurons, wanted = self._neurons[index], "_presynaptic_idx" if index == "i" else "_postsynaptic_idx"
        values = {index: np.arange(len(neurons), dtype=np.int32)}
        for name in get_identifiers(expression) - {"i", "j"}:
            array = variables[name]
            is_of_end = isinstance(array, ArrayVariable) and self._synapses.variables.indices[name] == wanted
            if is_of_end and not clock_of(array) and not array.dynamic:
                values[name] = array.get_value()[neurons]
        return values


def _part(neurons: Indices) -> Any:
    is_unbroken = neurons[-1] - neurons[0] == len(neurons) - 1
    return slice(int(neurons[0]), int(neurons[-1]) + 1) if is_unbroken else neurons
