"""Pathways that change only the variables of neurons, as projections and receptors."""

from __future__ import annotations

import ast
import contextlib
from collections.abc import Callable, Iterator
from functools import partial
from itertools import product
from typing import Any, NamedTuple

import numpy as np
from brian2.utils.stringtools import get_identifiers
from numpy.typing import NDArray

from ranvier import _connecting
from ranvier.brian2._code import SOURCE, TARGET, clock_of, parse
from ranvier.brian2._distributions import Distribution
from ranvier.brian2._errors import refusal
from ranvier.brian2._expressions import Translator, constants_of, evaluate, is_known
from ranvier.brian2._integers import lose_bits
from ranvier.brian2._populations import Population
from ranvier.brian2._receptors import WEIGHT, Receptors
from ranvier.brian2._rules import order_by, ranks_among_equals
from ranvier.brian2._schedule import Timeline
from ranvier.brian2._tasks import Task
from ranvier.brian2._terms import Term, both, choice, form, number, unit_for
from ranvier.brian2._wiring import Wiring, sender_of
from ranvier.equations import SynapseModel
from ranvier.model import Model
from ranvier.rules import FromArrays

# A pathway may take so many receptors, if each synapse onto a neuron needs one of its own.
_MOST_LAYERS = 16


class _DiffersError(Exception):
    """A receptor would need a further value that differs between synapses."""


class _Addition(NamedTuple):
    """What a statement adds: `weights` times a `factor` that the receptor works out, with some `chance`."""

    weights: Any
    factor: Term
    chance: Any


class _Projection(NamedTuple):
    """The synapses with these `rows` in Brian's arrays, and the `chance` that one passes a spike on."""

    receptor: str
    weights: Any = 1
    chance: Any = 1
    rows: Any = slice(None)


_Way = Callable[[], list[_Projection] | None]
"""Translates a pathway, unless it cannot."""

_Terms = Iterator[tuple[ast.expr, bool]]
"""Those of a sum, each with whether it is subtracted."""


class StaticPathway:
    """What a pathway does to the neurons at one `end` of its synapses.

    A receptor runs its statements for each spike. If a value in them differs between synapses, that is the
    spike's weight. If several do, and it only adds, each statement becomes a projection whose weights are the
    factors that differ. Otherwise each synapse onto a neuron gets a receptor of its own, and its values
    become parameters of the neuron.

    Args:
        deaf: For so many of Brian's steps it delivers nothing.
        senders: The population whose spikes it delivers.
    """

    def __init__(
        self,
        pathway: Task,
        wiring: Wiring,
        receptors: Receptors,
        timeline: Timeline,
        deaf: int,
        senders: Population,
    ) -> None:
        self._senders = senders
        self._pathway, self._code, self._end, self._wiring = pathway, pathway.codeobj, pathway.end, wiring
        self._timeline, self._receptors, self._population = timeline, receptors, receptors.population
        self._gate = self._population.gate(pathway, deaf)
        changed = [self._code.variables[it] for it in self._code.written]
        self._population.receiving.update(changed)
        self._changed = {self._population.present(it, pathway).text for it in changed}

        # While a receptor is made for only some synapses, which then end on different neurons, their rows.
        self._layer: NDArray[np.int64] | None = None
        self._drawn = self._drawn_weights()
        self._projections = self._translated()
        has_weights = any(_is_list(it.weights) for it in self._projections)
        self._ordered_by = senders.ordered_by() if has_weights else None

    @property
    def draws(self) -> bool:
        """Whether its projections draw random numbers, which a receptor's statements may do besides."""
        return any(np.any(it.chance < 1) for it in self._projections)

    def add_to(self, model: Model) -> None:
        """Add its projections."""
        wiring, source = self._wiring, self._senders.name
        if self._layer is not None and self._senders.given_spikes.mix_up(*self._ends()):
            problem = "Brian takes a generator's spikes of one step by their times, and two values differ"
            raise refusal(wiring.synapses, problem, "round those times to multiples of dt")
        schedule = self._timeline.schedule
        ticks = self._timeline.ticks(schedule.fire_phase, self._pathway.clock)
        least_delay = 1 + self._pathway.phase - schedule.delivery_phase
        for receptor, weights, chance, rows in self._projections:
            is_rule = self._may_follow_rule() and not _is_list(weights) and not _is_list(rows)
            delays = (is_rule and wiring.drawn_delays(self._pathway)) or (
                (schedule.stride * wiring.delays(self._pathway) + least_delay) * model.dt
            )
            keys = {"weight": weights, "delay": delays[rows] if _is_list(delays) else delays}
            keys["receptor"], place = receptor, len(model._tree["projections"])
            if _is_list(weights):
                keys |= self._carrying(weights, chance, f"static{place}", ticks)
            elif chance < 1:
                keys |= {"synapse_model": "bernoulli_synapse", "params": {"p_transmit": float(chance)}}
                keys["stream"] = {"p_transmit": place, "ticks": list(ticks)}
            if wiring.rule and is_rule:
                wiring.rule.connect(model, keys)
            else:
                pairs = FromArrays(*(it[rows] for it in self._ends()))
                if "stream" in keys:
                    _connecting.connect(model, source, self._population.name, pairs, keys)
                else:
                    model.connect(source, self._population.name, pairs, **keys)

    def _carrying(self, weights: Any, chance: Any, name: str, ticks: tuple[int, int]) -> dict[str, Any]:
        """Return the keys of a projection whose synapses pass on these weights, each with some `chance`."""
        unit, params = unit_for(weights), {}
        senders, receivers = self._ends()
        # The engine orders the synapses of two neurons by their `w`, but is quickest if they have only that.
        pairs = np.sort(senders.astype(np.int64) << 32 | receivers)
        if (pairs[1:] == pairs[:-1]).any():
            params["amount"] = weights / unit
        passed, initial = (
            f"weight = {'amount' if params else 'w'} * {unit!r}",
            1 if params else weights / unit,
        )
        if np.any(chance < 1):
            params["chance"] = chance
            passed += f" * int(rand(0, {ticks[0]}, {ticks[1]}) < chance)"
        keys: dict[str, Any] = {"on_pre": passed, "has_weight": False, "ordered_by": self._ordered_by}
        definition = SynapseModel(name, "w : 1", params=dict.fromkeys(params, 0) or None, **keys)
        return {"weight": initial, "synapse_model": definition, "params": params}

    def _ends(self) -> tuple[NDArray[np.int32], NDArray[np.int32]]:
        """Return each synapse's sender and receiver."""
        return self._wiring.neurons(sender_of(self._pathway)), self._wiring.neurons(self._end)

    def _translated(self) -> list[_Projection]:
        # Only a projection can draw the weights, and it draws failures more quickly than a receptor does.
        ways: list[_Way] = [self._as_additions] if self._drawn or self._code.draws else []
        ways += [self._whole, partial(self._whole, by_name=True), self._as_additions]
        for way in ways:
            if (projections := self._tried(way)) is not None:
                return projections
        if layers := self._layers():
            projections = []
            for layer in layers:
                self._layer = layer
                projections += [it._replace(rows=layer) for it in self._whole()]
            return projections
        # These come last, since they round after each term. Multiplying out would repeat a draw.
        for terms_of in [_terms] if self._code.draws else [_terms, _multiplied_out]:
            if (projections := self._tried(partial(self._as_additions, terms_of))) is not None:
                return projections
        problem = "several values differ between synapses, but are not just factors of what they add"
        fix = (
            "keep them out of temporaries and functions, as in g_post += w*(rand() < p), or give a neuron "
            f"up to {_MOST_LAYERS} synapses with one delay"
        )
        raise refusal(self._wiring.synapses, problem, fix)

    def _tried(self, way: _Way) -> list[_Projection] | None:
        with contextlib.suppress(_DiffersError):
            if (projections := way()) is not None:
                return projections
        self._drawn = {}
        return None

    def _may_follow_rule(self) -> bool:
        """Tell whether the ranks can draw its synapses with their delays."""
        wiring, pathway = self._wiring, self._pathway
        is_forward = (sender_of(pathway), self._end) == (SOURCE, TARGET) and pathway.event == "spike"
        return bool(
            wiring.rule
            and is_forward
            and (wiring.drawn_delays(pathway) or not np.ndim(wiring.delays(pathway)))
        )

    def _drawn_weights(self) -> dict[str, Distribution]:
        """Return the array that the ranks can draw as the weights, if it is the only one that differs."""
        code, wiring = self._code, self._wiring
        drawn = {name: it for name in code.read if (it := wiring.drawn_weights(code.variables[name]))}
        if len(drawn) != 1 or not self._may_follow_rule():
            return {}
        [name] = drawn
        for statement in (it for it in self._code.statements if name in get_identifiers(it.expr)):
            uses = [(ast.unparse(node), is_divisor) for node, is_divisor in _factors(parse(statement.expr))]
            if not code.is_array(statement.var) or [it for it in uses if name in get_identifiers(it[0])] != [
                (name, False)
            ]:
                return {}
        others = (
            it
            for it in code.read
            if it != name and self._is_fixed(code.variables[it]) and not self._is_own(it)
        )
        if any(np.ndim(wiring.values(code.variables[it], code.indices[it])) for it in others):
            return {}
        wiring.fixed.add(code.variables[name])
        return drawn

    def _layers(self) -> list[NDArray[np.int64]]:
        """Part the synapses into each neuron's first, second and so on, if those can keep Brian's order."""
        code, wiring = self._code, self._wiring
        receivers = wiring.neurons(self._end)
        rows = order_by(receivers, wiring.neurons(sender_of(self._pathway)))
        layers = ranks_among_equals(receivers[rows])
        # With several delays, the spikes of one step come in the order in which they were fired.
        is_ordered = not np.ndim(wiring.delays(self._pathway)) or not layers.any()
        only_adds = all(code.only_adds_to(code.variables[it]) for it in code.written)
        if layers.max() >= _MOST_LAYERS or not (is_ordered or only_adds):
            return []
        return [rows[layers == it] for it in range(layers.max() + 1)]

    def _as_additions(self, terms_of: Callable[[ast.expr], _Terms] | None = None) -> list[_Projection] | None:
        """Return a projection for each statement or for each of its terms, if they only add."""
        self._begin(knows_parts=False)
        additions = []
        for statement in self._code.statements:
            if not self._code.is_array(statement.var):
                if self._temporary(statement):
                    return None
                continue
            if statement.op not in ("+=", "-="):
                return None
            tree, is_float = parse(statement.expr), np.dtype(statement.dtype).kind == "f"
            for term, is_negative in terms_of(tree) if terms_of and is_float else [(tree, False)]:
                weights, factor, chance = self._split(ast.unparse(term))
                is_summed = isinstance(weights, Distribution)
                if factor.reads & self._changed or (is_summed and (factor.draws or not is_float)):
                    return None
                factor = form("-{}", factor) if is_negative != (statement.op == "-=") else factor
                weights = np.broadcast_to(weights, len(chance)) if _is_list(chance) else weights
                additions.append((statement.var, _Addition(weights, factor, chance)))
        return [self._adding(name, it) for name, it in additions if np.any(it.chance > 0)]

    def _adding(self, name: str, added: _Addition) -> _Projection:
        variable, condition, (weights, factor, chance) = self._read(name), self._condition(name), added
        if isinstance(weights, Distribution):
            receptor = self._receptors.sum(variable, factor, condition, weights)
            return _Projection(receptor, weights.mapped(1 / weights.unit), chance)
        if not np.isfinite(weights).all():
            problem = f"what is added to {name} is infinite or NaN"
            raise refusal(self._wiring.synapses, problem, "check its values")
        has_weights = _is_list(weights)
        amount = form("{} * {}", WEIGHT if has_weights else weights, factor)
        receptor = self._receptors.adding(variable, self._code.variables[name].dtype, amount, condition)
        return _Projection(receptor, weights if has_weights else 1, chance)

    def _whole(self, *, by_name: bool = False) -> list[_Projection]:
        """Return one projection, whose receptor runs all statements as they stand.

        The weight is as much of an expression as is known before the run, or else just one array `by_name`.
        """
        self._begin(knows_parts=self._layer is None, by_name=by_name)
        statements = []
        for name in self._read_after_change():
            old = self._read(name)
            self._loaded[name] = self._population.program.scratch()._replace(is_whole=old.is_whole)
            statements.append((self._loaded[name], old))
        for statement in self._code.statements:
            if self._code.is_array(name := statement.var):
                old, new = self._read(name), self._translator.assigned_by(statement)
                statements.append((old, choice(self._condition(name), new, old)))
            elif value := self._temporary(statement):
                scratch = self._population.program.scratch()._replace(is_whole=value.is_whole)
                self._translator.temporaries[name] = scratch
                self._changed.add(scratch.text)
                statements.append((scratch, value))
        has_weights = self._weights is not None
        receptor = self._receptors.in_order(statements, has_weights=has_weights)
        return [_Projection(receptor, self._weights if has_weights else 1)]

    def _read_after_change(self) -> list[str]:
        """Return the names that Brian loads once, and uses after another name has changed their array."""
        code, changed, names = self._code, set(), set()
        for statement in code.statements:
            read = filter(code.is_array, get_identifiers(statement.expr))
            names |= {it for it in read if (code.variables[it], code.indices[it]) in changed}
            if code.is_array(statement.var):
                changed.add((code.variables[statement.var], code.indices[statement.var]))
        return sorted(filter(self._pathway.runner.codeobj.is_loaded_once, names))

    def _begin(self, *, knows_parts: bool, by_name: bool = False) -> None:
        """Start a pass over the statements. If it `knows_parts` of expressions, one of those may differ."""
        self._translator = Translator(
            self._pathway, self._timeline, self._population.program, self._read, draws_by_spike=True
        )
        self._translator.known = self._known_part if knows_parts else None
        self._by_name = by_name
        # The copies of values from before the spike.
        self._loaded: dict[str, Term] = {}
        self._weights: NDArray[np.float64] | None = None
        # The numbers that are known before the run: one for all synapses, or one for each.
        self._known = constants_of(self._code)
        # The other temporaries that are set once, from such values.
        self._definitions: dict[str, str] = {}
        for name in self._code.read:
            array = self._code.variables[name]
            if self._is_fixed(array) and not self._is_own(name) and name not in self._drawn:
                self._known[name] = self._wiring.fixed_values(array, self._code.indices[name])

    def _known_part(self, expression: str) -> Term | None:
        """Return an expression as a number or as the spike's weight, if it is known before the run."""
        if (values := self._evaluated(expression)) is None:
            return None
        if not _is_list(values):
            return number(values)
        if lose_bits(values):
            raise refusal(self._wiring.synapses, f"{expression} has more than 53 bits", "make it a float")
        if not np.isfinite(values).all() or not (self._weights is None or (self._weights == values).all()):
            raise _DiffersError
        self._weights = values.astype(np.float64)
        return WEIGHT._replace(is_whole=values.dtype.kind in "biu")

    def _temporary(self, statement: Any) -> Term | None:
        """Take note of a temporary's value. Return that if it has to be put aside, as it would not last."""
        name, expression = statement.var, statement.expr
        if statement.inplace:
            expression = f"{name} {statement.op[:-1]} ({expression})"
        if (values := self._evaluated(expression)) is not None:
            self._known[name] = values
            self._translator.temporaries.pop(name, None)
            return None
        value = self._translator.temporaries[name] = self._translator.assigned_by(statement)
        self._known.pop(name, None)
        assigned = [it.var for it in self._code.statements]
        if all(assigned.count(it) <= 1 for it in (name, *get_identifiers(expression))):
            self._definitions[name] = expression
        return value if value.draws or value.reads & self._changed else None

    def _split(self, expression: str) -> _Addition:
        """Return an expression as the product of known weights, a term, and a draw that lets a spike pass."""
        if (weights := self._evaluated(expression)) is not None:
            return _Addition(np.asarray(weights, np.float64)[()], number(1), 1)
        weights, rest, drawn, chance = np.float64(1), number(1), None, 1.0
        for factor, is_divisor in _factors(parse(expression)):
            if (text := ast.unparse(factor)) in self._drawn:
                drawn = self._drawn[text]
            elif (values := self._evaluated(text)) is not None:
                weights = weights / values if is_divisor else weights * values
            elif not is_divisor and (passes := self._chance_of(factor)) is not None:
                chance = chance * np.clip(passes, 0, 1)
                self._population.program.draws = True
            else:
                rest = form("{} / {}" if is_divisor else "{} * {}", rest, self._translator.term(factor))
        # A distribution stays as it is, so that each projection draws the values that the script can read.
        return (
            _Addition(drawn, form("{} * {}", rest, weights), chance)
            if drawn
            else _Addition(weights, rest, chance)
        )

    def _chance_of(self, node: ast.expr) -> Any:
        """Return the chance of `rand() < p` or `rand() > p`, if that is known before the run."""
        match node:
            case ast.Call(ast.Name("int"), [inner]):
                return self._chance_of(inner)
            case ast.Compare(ast.Call(ast.Name("rand"), []), [ast.Lt() | ast.LtE()], [bound]):
                return self._evaluated(ast.unparse(bound))
            case ast.Compare(ast.Call(ast.Name("rand"), []), [ast.Gt() | ast.GtE()], [bound]):
                return self._evaluated(f"1 - ({ast.unparse(bound)})")
        return None

    def _evaluated(self, expression: str) -> Any:
        """Return the values of an expression, or `None` if the receptor has to work it out."""
        code, known, names = self._code, dict(self._known), get_identifiers(expression)
        if any(np.ndim(known.get(it, 0)) for it in names):
            if self._by_name and not code.is_array(expression):
                return None
            # The synapses are listed anyway, so the neurons' fixed values can go into their weights too.
            self._add_fixed_values(names, known)
        if not is_known(expression, code.variables, known):
            return None
        values = evaluate(expression, code.variables, known, self._wiring.synapses)
        return np.ravel(values)[0] if np.all(values == np.ravel(values)[0]) else values

    def _add_fixed_values(self, names: set[str], known: dict[str, Any]) -> None:
        code = self._code
        for name in names - known.keys():
            if code.is_array(name) and self._is_fixed(code.variables[name]):
                known[name] = self._wiring.fixed_values(code.variables[name], code.indices[name])
            elif definition := self._definitions.get(name):
                self._add_fixed_values(get_identifiers(definition), known)
                if is_known(definition, code.variables, known):
                    known[name] = evaluate(definition, code.variables, known, self._wiring.synapses)

    def _read(self, name: str) -> Term:
        if name in self._loaded:
            return self._loaded[name]
        if name in self._known:
            if not np.ndim(values := self._known[name]):
                return number(values)
            if self._layer is None:
                raise _DiffersError
            by_neuron = np.full(self._population.size, values[self._layer[0]])
            by_neuron[self._wiring.neurons(self._end)[self._layer]] = values[self._layer]
            return self._population.parameter(by_neuron)
        if self._code.is_linked(name, self._population.group, self._end):
            return self._population.linked(self._pathway, name)
        return self._population.present(self._code.variables[name], self._pathway)

    def _condition(self, name: str) -> Term:
        array = self._code.condition_of(name)
        allows = None if array is None else self._population.present(array, self._pathway)
        return both(self._gate, allows) or self._gate

    def _is_own(self, name: str) -> bool:
        """Tell whether an array belongs to the neuron that receives the spike."""
        return not self._code.is_linked(name, self._population.group, self._end)

    def _is_fixed(self, array: Any) -> bool:
        return not clock_of(array) and array not in self._timeline.schedule.written


def _is_list(values: Any) -> bool:
    return isinstance(values, np.ndarray) and values.ndim > 0


def _terms(node: ast.expr, *, is_negative: bool = False) -> _Terms:
    """Yield the terms of a sum or a difference, each with whether it is subtracted."""
    match node:
        case ast.BinOp(left, ast.Add() | ast.Sub() as operator, right):
            yield from _terms(left, is_negative=is_negative)
            yield from _terms(right, is_negative=is_negative != isinstance(operator, ast.Sub))
        case _:
            yield node, is_negative


def _multiplied_out(node: ast.expr) -> _Terms:
    """The same, with no sum left among the factors of a term."""
    for term, is_negative in _terms(node):
        match term:
            case ast.BinOp(left, ast.Mult() | ast.Div() as operator, right):
                rights = _multiplied_out(right) if isinstance(operator, ast.Mult) else [(right, False)]
                for (one, minus), (other, its_minus) in product(_multiplied_out(left), rights):
                    yield ast.BinOp(one, operator, other), is_negative ^ minus ^ its_minus
            case _:
                yield term, is_negative


def _factors(node: ast.expr, *, is_divisor: bool = False) -> Iterator[tuple[ast.expr, bool]]:
    """Yield the factors of a product or a quotient, each with whether it divides."""
    match node:
        case ast.BinOp(left, ast.Mult() | ast.Div() as operator, right):
            yield from _factors(left, is_divisor=is_divisor)
            yield from _factors(right, is_divisor=is_divisor != isinstance(operator, ast.Div))
        case ast.UnaryOp(ast.USub(), operand):
            yield ast.Constant(-1), False
            yield from _factors(operand, is_divisor=is_divisor)
        case _:
            yield node, is_divisor
