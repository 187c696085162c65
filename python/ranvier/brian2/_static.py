"""Pathways that change only the variables of neurons, as projections and receptors."""

from __future__ import annotations

import ast
from collections.abc import Iterator
from typing import Any

import numpy as np
from brian2.utils.stringtools import get_identifiers

from ranvier.brian2._code import clock_of
from ranvier.brian2._errors import refusal
from ranvier.brian2._expressions import Translator, constants_of, evaluate, is_known, parse
from ranvier.brian2._receptors import Receptors, Sum
from ranvier.brian2._schedule import Timeline
from ranvier.brian2._terms import Term, both, choice, form, number
from ranvier.brian2._wiring import SOURCE, TARGET, Wiring, sender_of
from ranvier.model import Model
from ranvier.rules import FromArrays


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

        self._projections: list[tuple[Sum | str, Any]] = []
        if (additions := self._additions()) is None:
            self._projections.append((receptors.for_each_spike(self._for_each_spike()), 1))
            return
        for name, weights, factor in additions:
            if not np.isfinite(weights).all():
                raise refusal(
                    wiring.synapses, f"what is added to {name} is infinite or NaN", "check its values"
                )
            if np.any(weights):
                receptor = receptors.sum(self._read(name), factor, self._condition(name))
                receptor.make_room_for(weights)
                self._projections.append((receptor, weights))

    def add_to(self, model: Model) -> None:
        """Add its projections."""
        wiring, sender = self._wiring, sender_of(self._pathway)
        delays = (self._timeline.schedule.stride * wiring.delays(self._pathway) + 1) * model.dt
        for receptor, weights in self._projections:
            if isinstance(receptor, Sum):
                weights, receptor = weights / receptor.scale, receptor.name
            keys = {"weight": weights, "delay": delays, "receptor": receptor}
            if (
                wiring.rule
                and (sender, self._end) == (SOURCE, TARGET)
                and np.ndim(weights) + np.ndim(delays) == 0
            ):
                wiring.rule.connect(model, keys)
            else:
                pairs = FromArrays(wiring.neurons(sender), wiring.neurons(self._end))
                model.connect(wiring.group(sender).name, self._population.name, pairs, **keys)

    def _additions(self) -> list[tuple[str, Any, Term]] | None:
        """Return each variable that it adds to, with the weights and their factor, if it only adds."""
        self._begin()
        additions = []
        for statement in self._statements:
            if not self._code.is_array(statement.var):
                if self._temporary(statement):
                    return None
                continue
            if statement.op not in ("+=", "-="):
                return None
            weights, factor = self._split(statement.expr)
            if factor.draws or factor.reads & self._changed:
                return None
            additions.append((statement.var, -weights if statement.op == "-=" else weights, factor))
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
            if self._is_fixed(array := self._code.variables[name]) and not self._is_own(name):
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

    def _split(self, expression: str) -> tuple[Any, Term]:
        """Return an expression as the product of known weights and a term."""
        if (weights := self._evaluated(expression)) is not None:
            return np.asarray(weights, np.float64)[()], number(1)
        weights, rest = np.float64(1), number(1)
        for factor, is_divisor in _factors(parse(expression)):
            if (values := self._evaluated(ast.unparse(factor))) is None:
                rest = form("{} / {}" if is_divisor else "{} * {}", rest, self._translator.term(factor))
            else:
                weights = weights / values if is_divisor else weights * values
        return weights, rest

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
