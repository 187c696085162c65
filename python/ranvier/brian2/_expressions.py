"""Brian's expressions, as terms for the engine or as numbers."""

from __future__ import annotations

import ast
import math
from collections.abc import Callable, Iterator, Mapping
from itertools import count
from typing import TYPE_CHECKING, Any

import numpy as np
from brian2 import BinomialFunction, Function, TimedArray
from brian2.codegen.runtime.numpy_rt import NumpyCodeObject
from brian2.core.variables import Constant
from brian2.parsing.rendering import NumpyNodeRenderer
from brian2.utils.stringtools import get_identifiers

from ranvier._fronts import portable
from ranvier.brian2._code import BUILT_IN, parse
from ranvier.brian2._errors import refusal
from ranvier.brian2._integers import EXACT, as_type, checked, type_of
from ranvier.brian2._portable import FUNCTIONS, without_powers
from ranvier.brian2._terms import Program, Term, choice, form, number, unit_for

if TYPE_CHECKING:
    from ranvier.brian2._schedule import Timeline

# The engine takes expressions of a limited length, so longer parts get names.
_LONGEST_TERM = 40

# A count that is drawn leaves out a tail with this chance. The engine's uniform numbers have 32 bits.
_NEGLIGIBLE_CHANCE = 2.0**-34

# A count is drawn by a comparison for each value that it can have.
_MOST_COUNTED = 1000

_OPERATORS: dict[type, str] = {
    **{ast.Add: "+", ast.Sub: "-", ast.Mult: "*", ast.Div: "/", ast.FloorDiv: "//", ast.Mod: "%"},
    **{ast.Pow: "**", ast.USub: "-", ast.UAdd: "+", ast.Not: "not ", ast.And: "and", ast.Or: "or"},
    **{ast.Lt: "<", ast.LtE: "<=", ast.Gt: ">", ast.GtE: ">=", ast.Eq: "==", ast.NotEq: "!="},
}


class Translator:
    """Turns the expressions of one object's code into terms.

    Args:
        runner: The object.
        timeline: Tells at which steps it draws.
        program: Gets the names and the tables that the terms need.
        read: Gives the term for an array of the code.
        draws_by_spike: Whether each spike draws its own random numbers, as in a receptor. They then have to
            stand in the statement itself, and not in a named expression.

    Attributes:
        temporaries: The terms for the code's temporary variables and subexpressions so far.
        known: Gives the term for any part of an expression that need not be worked out in the run.
    """

    def __init__(
        self,
        runner: Any,
        timeline: Timeline,
        program: Program,
        read: Callable[[str], Term],
        *,
        draws_by_spike: bool = False,
    ) -> None:
        self._runner, self._timeline, self._program, self._read = runner, timeline, program, read
        self._variables, self._draws_by_spike = runner.codeobj.variables, draws_by_spike
        self._is_shared = False
        self.temporaries: dict[str, Term] = {}
        self._types = {it.var: np.dtype(it.dtype) for it in runner.codeobj.statements if it.op == ":="}
        self.known: Callable[[str], Term | None] | None = None

    def assigned_by(self, statement: Any) -> Term:
        """Return the value that a `Statement` gives its variable."""
        value = self.right_side(statement)
        if statement.inplace:
            old = self.term(parse(statement.var))
            value = _operation(statement.op[:-1], old, value)
        if statement.op == ":=":
            self._types[statement.var] = type_of(parse(statement.expr), self._type_of)
        is_typed = statement.op == ":=" and value.is_whole
        return value if is_typed else as_type(statement.dtype, value, self._program)

    def right_side(self, statement: Any) -> Term:
        """Return the expression of a `Statement`."""
        self._is_shared = statement.scalar
        if self.known and (known := self.known(statement.expr)):
            return known
        cases = statement.boolean_simplified_expressions
        if not statement.used_boolean_variables or len(statement.used_boolean_variables) > 1:
            return self.term(parse(statement.expr))
        # Brian has simplified it for both values of a boolean, which keeps functions of constants constant.
        [condition] = statement.used_boolean_variables
        true, false = (self.term(parse(cases[((condition, it),)])) for it in (True, False))
        return choice(self.term(parse(condition)), true, false)

    def name(self, name: str) -> Term:
        """Return what a name stands for."""
        if name in self.temporaries:
            return self.temporaries[name]
        if isinstance(constant := self._variables.get(name), Constant):
            return number(constant.value)
        return self._read(name)

    def term(self, node: ast.expr) -> Term:
        """Translate an expression."""
        term = (self.known and self.known(ast.unparse(node))) or self._whole_term(node)
        if term.draws and self._draws_by_spike:
            return term
        is_named = term.draws or term.size > _LONGEST_TERM
        return self._program.named(term, is_shared=self._is_shared) if is_named else term

    def _check_bits(self, *operands: ast.expr) -> None:
        """Refuse a constant among the operands of an operation on integers, if a double may not hold it."""
        for node in operands:
            constant = self._variables.get(node.id) if isinstance(node, ast.Name) else node
            if isinstance(constant, Constant | ast.Constant) and abs(constant.value) >= EXACT:  # type: ignore[arg-type]
                raise refusal(self._runner, f"{ast.unparse(node)} has more than 53 bits", "make it a float")

    def _type_of(self, name: str) -> Any:
        if name in self._types:
            return self._types[name]
        variable = self._variables[name]
        is_plain = isinstance(variable, Constant) and type(variable.value) is int
        return None if is_plain else np.dtype(variable.dtype)

    def _whole_term(self, node: ast.expr) -> Term:
        match node:
            case ast.Constant(value):
                return number(value)
            case ast.Name(name):
                return self.name(name)
            case ast.UnaryOp(operator, operand):
                term = self.term(operand)
                is_whole = term.is_whole or isinstance(operator, ast.Not)
                return form(_OPERATORS[type(operator)] + "{}", term, is_whole=is_whole)
            case ast.BinOp(left, operator, right):
                term = _operation(_OPERATORS[type(operator)], self.term(left), self.term(right))
                if (dtype := type_of(node, self._type_of)) is None or dtype.kind != "f":
                    self._check_bits(left, right)
                may_grow = isinstance(operator, ast.Add | ast.Sub | ast.Mult | ast.Pow)
                return checked(term, dtype, self._program) if may_grow else term
            case ast.Compare(left, [comparison], [right]):
                template = f"{{}} {_OPERATORS[type(comparison)]} {{}}"
                return form(template, self.term(left), self.term(right), is_whole=True)
            case ast.BoolOp(operator, operands):
                template = f" {_OPERATORS[type(operator)]} ".join("{}" for _ in operands)
                return form(template, *map(self.term, operands), is_whole=True)
            case ast.Call(ast.Name(name), arguments):
                return self._call(name, arguments)
        raise refusal(self._runner, f"{ast.unparse(node)} cannot be translated", "write it in simpler steps")

    def _call(self, name: str, nodes: list[ast.expr]) -> Term:
        function = self._variables[name]
        if isinstance(function, BinomialFunction):
            return self._binomial(function)
        if function is BUILT_IN["poisson"]:
            return self._poisson(nodes[0])
        arguments = [self.term(it) for it in nodes]
        if isinstance(function, TimedArray):
            return self._look_up(function, *arguments)
        if function is not BUILT_IN.get(name):
            fix = "write its formula as a subexpression in the equations, or give its values as a TimedArray"
            raise refusal(self._runner, f"{name}() is written in Python or C, which ranks cannot run", fix)
        if name in ("rand", "randn"):
            return self._draw(name)
        if name == "int":
            is_boolean = (dtype := type_of(nodes[0], self._type_of)) is None or dtype.kind == "b"
            return (
                arguments[0]
                if is_boolean and arguments[0].is_whole
                else as_type(np.int32, arguments[0], self._program)
            )
        is_whole = name in ("floor", "ceil", "sign", "timestep")
        term = form(f"{name}({', '.join('{}' for _ in arguments)})", *arguments, is_whole=is_whole)
        # The time since a spike is finite, and is worked out for each neuron in each step.
        is_checked = name == "timestep" and "t" not in get_identifiers(ast.unparse(nodes[0]))
        return checked(term, np.int64, self._program) if is_checked else term

    def _draw(self, function: str) -> Term:
        task, is_shared = self._runner, self._is_shared
        ticks = self._timeline.ticks(task.phase, task.clock)
        return self._program.draw(function, (task, is_shared), task.streams[is_shared], ticks)

    def _look_up(self, array: Any, time: Term, *column: Term) -> Term:
        # Brian rounds the time to a fraction of the samples' interval that is finer than a step.
        parts = 2 ** max(math.ceil(portable.apply("log2", 8 / self._runner.group.clock.dt_ * array.dt)), 0)
        row = form("floor(floor({} / {} + 0.5) / {})", time, array.dt / parts, parts)
        value = form(f"{self._program.table(array)}({{}}*ms{', {}' * len(column)})", row, *column)
        return value if (unit := unit_for(array.values)) == 1 else form("{} * {}", value, unit)

    def _binomial(self, function: Any) -> Term:
        # Only the function that samples it for NumPy knows its parameters.
        sample = function.implementations[NumpyCodeObject].get_code(None)
        known = dict(
            zip(sample.__code__.co_freevars, (it.cell_contents for it in sample.__closure__), strict=True)
        )
        if "scale" in known:
            return form("{} * {} + {}", self._draw("randn"), known["scale"], known["loc"])
        trials, chance = int(known["n"]), float(known["p"])
        if chance > 0.5:
            return form("{} - {}", trials, self._count(_binomial_chances(trials, 1 - chance)), is_whole=True)
        return self._count(_binomial_chances(trials, chance))

    def _poisson(self, mean: ast.expr) -> Term:
        text = ast.unparse(mean)
        constants = constants_of(self._runner.codeobj)
        if not is_known(text, self._variables, constants):
            fix = "give it a constant, or use PoissonInput or a PoissonGroup"
            raise refusal(self._runner, f"the mean of poisson({text}) is not one constant", fix)
        return self._count(_poisson_chances(float(evaluate(text, self._variables, constants, self._runner))))

    def _count(self, chances: Iterator[float]) -> Term:
        """Draw a whole number from 0 on, with these chances."""
        if self._draws_by_spike:
            raise refusal(self._runner, "a synapse cannot draw a count", "use rand() or randn()")
        uniform, total, below = (
            self._program.named(self._draw("rand"), is_shared=self._is_shared),
            number(0),
            0.0,
        )
        for value, chance in enumerate(chances):
            if (below := below + chance) > 1 - _NEGLIGIBLE_CHANCE:
                break
            if value == _MOST_COUNTED:
                fix = "draw it from a normal distribution with randn()"
                raise refusal(self._runner, f"a count that it draws can pass {_MOST_COUNTED}", fix)
            total = form("{} + ({} > {})", total, uniform, below, is_whole=True)
            total = self._program.named(total) if total.size > _LONGEST_TERM // 2 else total
        return total


def _operation(operator: str, left: Term, right: Term) -> Term:
    is_whole = operator == "//" or (operator in ("+", "-", "*", "%") and left.is_whole and right.is_whole)
    return form(f"{{}} {operator} {{}}", left, right, is_whole=is_whole)


def _binomial_chances(trials: int, chance: float) -> Iterator[float]:
    ratios = ((trials - it) / (it + 1) * chance / (1 - chance) for it in range(trials - 1))
    return _chances(trials * float(portable.log1p(-chance)), ratios)


def _poisson_chances(mean: float) -> Iterator[float]:
    return _chances(-mean, (mean / it for it in count(1)))


def _chances(logarithm: float, ratios: Iterator[float]) -> Iterator[float]:
    """Yield the chance with this `logarithm`, and each further one from its ratio to the last."""
    yield float(portable.exp(logarithm))
    for ratio in ratios:
        logarithm += float(portable.log(ratio))
        yield float(portable.exp(logarithm))


def is_known(expression: str, variables: Mapping[str, Any], values: Mapping[str, Any]) -> bool:
    """Tell whether an expression follows from constants and these `values`, with no random numbers."""
    return all(
        name in values
        or isinstance(it := variables.get(name), Constant)
        or (
            isinstance(it, Function)
            and it.stateless
            and (it is BUILT_IN.get(name) or isinstance(it, TimedArray))
        )
        for name in get_identifiers(expression)
    )


def evaluate(expression: str, variables: Mapping[str, Any], values: Mapping[str, Any], owner: Any) -> Any:
    """Work out an expression that `is_known`, as Brian does but on any CPU. The `values` may be arrays."""
    namespace: dict[str, Any] = {"logical_not": np.logical_not, "int_": np.int32, "_numpy": np, **FUNCTIONS}
    for name in get_identifiers(expression):
        if name in values:
            namespace[name] = values[name]
        elif isinstance(it := variables[name], Constant):
            namespace[name] = it.value
        elif name not in FUNCTIONS or it is not BUILT_IN[name]:
            namespace[name] = it.implementations[NumpyCodeObject].get_code(owner)
    return eval(without_powers(NumpyNodeRenderer().render_expr(expression)), namespace)


def constants_of(code: Any) -> dict[str, Any]:
    """Return the values of the step's length, and of those of a code's temporaries that are constant."""
    values = {
        name: it.get_value()[0]
        for name, it in code.variables.items()
        if code.is_array(name) and it.name == "dt"
    }
    assigned = [it.var for it in code.statements]
    for it in code.statements:
        if it.op == ":=" and assigned.count(it.var) == 1 and is_known(it.expr, code.variables, values):
            values[it.var] = evaluate(it.expr, code.variables, values, code.owner)
    return values
