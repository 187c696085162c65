"""Pathways that change only the variables of neurons, as projections and receptors."""

from __future__ import annotations

import ast
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from brian2.utils.stringtools import get_identifiers

from ranvier.brian2._code import clock_of
from ranvier.brian2._distributions import Distribution
from ranvier.brian2._errors import refusal
from ranvier.brian2._expressions import Translator, constants_of, evaluate, is_known, parse
from ranvier.brian2._receptors import Receptors, Sum
from ranvier.brian2._rules import new_stream
from ranvier.brian2._schedule import Timeline
from ranvier.brian2._terms import Term, both, choice, form, number
from ranvier.brian2._wiring import SOURCE, TARGET, Wiring, sender_of
from ranvier.model import Model
from ranvier.rules import FromArrays


class _Addition(NamedTuple):
    """What a statement adds: `weights` times a `factor` that the receptor works out, with some `chance`."""

    weights: Any
    factor: Term
    chance: float


class StaticPathway:
    """What a pathway does to the neurons at one `end` of its synapses.

    If it only adds to their variables, each statement becomes a projection. Its weights are the factors that
    differ between synapses, and its receptor has those that depend on the neuron. Any other code is run by a
    receptor for each spike, so it has to be the same for all synapses.

    Args:
        deaf: For so many of Brian's steps it delivers nothing.
    """

    def __init__(
        self, pathway: Any, end: str, wiring: Wiring, receptors: Receptors, timeline: Timeline, deaf: int
    ) -> None:
        self._pathway, self._code, self._end, self._wiring = pathway, pathway.codeobj, end, wiring
        self._timeline, self._population = timeline, receptors.population
        self._gate = self._population.gate(pathway, deaf)
        code = self._code
        self._statements = [it for it in code.statements if not code.is_array(it.var) or self._is_own(it.var)]
        changed = {code.variables[it] for it in code.written if self._is_own(it)}
        self._population.receiving |= changed
        self._changed = {self._population.present(it, pathway).text for it in changed}

        self._drawn = self._drawn_weights()
        self._projections: list[tuple[Sum | str, Any, float]] = []
        if (additions := self._additions()) is None:
            self._drawn = {}
            self._projections.append((receptors.for_each_spike(self._for_each_spike()), 1, 1))
            return
        for name, (weights, factor, chance) in additions:
            sizes = [0, *weights.extremes] if isinstance(weights, Distribution) else weights
            if not np.isfinite(sizes).all():
                problem = f"what is added to {name} is infinite or NaN"
                raise refusal(wiring.synapses, problem, "check its values")
            if np.any(sizes) and chance > 0:
                receptor = receptors.sum(self._read(name), factor, self._condition(name))
                receptor.make_room_for(sizes)
                self._projections.append((receptor, weights, chance))

    def add_to(self, model: Model) -> None:
        """Add its projections."""
        wiring, sender = self._wiring, sender_of(self._pathway)
        for receptor, weights, chance in self._projections:
            is_rule = self._may_follow_rule() and not (isinstance(weights, np.ndarray) and weights.ndim)
            if isinstance(receptor, Sum):
                is_drawn = isinstance(weights, Distribution)
                weights = weights.mapped(1 / receptor.scale) if is_drawn else weights / receptor.scale
                receptor = receptor.name
            delays = (is_rule and wiring.drawn_delays(self._pathway)) or (
                (self._timeline.schedule.stride * wiring.delays(self._pathway) + 1) * model.dt
            )
            keys = {"weight": weights, "delay": delays, "receptor": receptor}
            if chance < 1:
                keys |= {"synapse_model": "bernoulli_synapse", "params": {"p_transmit": chance}}
            if wiring.rule and is_rule:
                failures = {"stream": {"p_transmit": new_stream()}} if chance < 1 else {}
                wiring.rule.connect(model, keys | failures)
            else:
                pairs = FromArrays(wiring.neurons(sender), wiring.neurons(self._end))
                model.connect(wiring.group(sender).name, self._population.name, pairs, **keys)

    def _may_follow_rule(self) -> bool:
        """Tell whether the ranks can draw its synapses with their delays."""
        wiring, pathway = self._wiring, self._pathway
        is_forward = (sender_of(pathway), self._end) == (SOURCE, TARGET)
        return bool(
            wiring.rule
            and is_forward
            and (wiring.drawn_delays(pathway) or not np.ndim(wiring.delays(pathway)))
        )

    def _drawn_weights(self) -> dict[str, Distribution]:
        """Return the array that the ranks can draw as the weights, if it is the only one that differs."""
        code, wiring = self._code, self._wiring
        drawn = {name: it for name in code.read if (it := wiring.distribution_of(code.variables[name]))}
        if len(drawn) != 1 or not self._may_follow_rule():
            return {}
        [name] = drawn
        for statement in (it for it in self._statements if name in get_identifiers(it.expr)):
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

    def _additions(self) -> list[tuple[str, _Addition]] | None:
        """Return each variable that it adds to, with what is added, if it only adds."""
        self._begin()
        additions = []
        for statement in self._statements:
            if not self._code.is_array(statement.var):
                if self._temporary(statement):
                    return None
                continue
            if statement.op not in ("+=", "-="):
                return None
            addition = self._split(f"-({statement.expr})" if statement.op == "-=" else statement.expr)
            if addition.factor.draws or addition.factor.reads & self._changed:
                return None
            additions.append((statement.var, addition))
        return additions

    def _for_each_spike(self) -> list[str]:
        self._begin()
        lines = []
        for statement in self._statements:
            if self._code.is_array(name := statement.var):
                old, new = self._read(name), self._translator.assigned_by(statement)
                lines.append(f"{old.text} = {choice(self._condition(name), new, old).text}")
            elif value := self._temporary(statement):
                scratch = self._translator.temporaries[name] = self._population.program.scratch()
                self._changed.add(scratch.text)
                lines.append(f"{scratch.text} = {value.text}")
        return lines

    def _begin(self) -> None:
        """Start a pass over the statements."""
        self._translator = Translator(
            self._pathway, self._population.program, self._read, draws_by_spike=True
        )
        # The numbers that are known before the run: one for all synapses, or one for each.
        self._known = constants_of(self._code)
        for name in self._code.read:
            array = self._code.variables[name]
            if self._is_fixed(array) and not self._is_own(name) and name not in self._drawn:
                self._known[name] = self._wiring.fixed_values(array, self._code.indices[name])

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
                chance *= min(max(passes, 0), 1)
                self._population.program.draws = True
            else:
                rest = form("{} / {}" if is_divisor else "{} * {}", rest, self._translator.term(factor))
        # A distribution stays as it is, so that each projection draws the values that the script can read.
        return (
            _Addition(drawn, form("{} * {}", rest, weights), chance)
            if drawn
            else _Addition(weights, rest, chance)
        )

    def _chance_of(self, node: ast.expr) -> float | None:
        """Return the p of `rand() < p`, if it is one number."""
        match node:
            case ast.Call(ast.Name("int"), [inner]):
                return self._chance_of(inner)
            case ast.Compare(ast.Call(ast.Name("rand"), []), [ast.Lt() | ast.LtE()], [bound]):
                chance = self._evaluated(ast.unparse(bound))
                return None if chance is None or np.ndim(chance) else float(chance)
        return None

    def _evaluated(self, expression: str) -> Any:
        """Return the values of an expression, or `None` if the receptor has to work it out."""
        code, known, names = self._code, dict(self._known), get_identifiers(expression)
        if any(np.ndim(known.get(it, 0)) for it in names):
            # The synapses are listed anyway, so the neurons' fixed values can go into their weights too.
            for name in names - known.keys():
                if code.is_array(name) and self._is_fixed(code.variables[name]):
                    known[name] = self._wiring.fixed_values(code.variables[name], code.indices[name])
        if not is_known(expression, code.variables, known):
            return None
        values = evaluate(expression, code.variables, known, self._wiring.synapses)
        return np.ravel(values)[0] if np.all(values == np.ravel(values)[0]) else values

    def _read(self, name: str) -> Term:
        if name in self._known:
            if np.ndim(self._known[name]):
                subject = "a value" if name.startswith("_") else name
                problem = f"{subject} differs between synapses, but is not just a factor of what they add"
                fix = "write it as in g_post += w*(...), or make a Synapses object for each value"
                raise refusal(self._wiring.synapses, problem, fix)
            return number(self._known[name])
        array = self._code.variables[name]
        if clock_of(array) or self._is_own(name):
            return self._population.present(array, self._pathway)
        problem = f"{name} changes during the run, and only spikes travel from one neuron to another"
        raise refusal(self._wiring.synapses, problem, "make it an (event-driven) variable of the synapses")

    def _condition(self, name: str) -> Term:
        array = self._code.condition_of(name)
        allows = None if array is None else self._population.present(array, self._pathway)
        return both(self._gate, allows) or self._gate

    def _is_own(self, name: str) -> bool:
        """Tell whether an array belongs to the neuron that receives the spike."""
        array, index = self._code.variables[name], self._code.indices[name]
        is_of_group = array.owner.name == self._population.name
        return bool(is_of_group and (index == self._end or array.scalar))

    def _is_fixed(self, array: Any) -> bool:
        return not clock_of(array) and array not in self._timeline.schedule.written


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
