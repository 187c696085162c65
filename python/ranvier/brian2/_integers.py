"""Brian's integers, which the engine holds as doubles.

An integer that leaves its type wraps round in Brian, or is undefined, and a double has only 53 bits. So such
a result becomes NaN or infinite here, which ends the run.
"""

from __future__ import annotations

import ast
from collections.abc import Callable
from typing import Any

import numpy as np

from ranvier.brian2._terms import Program, Term, form

EXACT = 2**53
"""A double has all integers below this."""

_FLOAT = np.dtype(np.float64)


def type_of(node: ast.expr, of_name: Callable[[str], Any]) -> Any:
    """Return the dtype in which NumPy works out an expression. `None` takes that of the other operand."""
    match node:
        case ast.Constant(value):
            return _FLOAT if isinstance(value, float) else None
        case ast.Name(name):
            return of_name(name)
        case ast.UnaryOp(ast.USub() | ast.UAdd(), operand) | ast.Call(ast.Name("abs" | "sign"), [operand]):
            return type_of(operand, of_name)
        case ast.Call(ast.Name("int" | "timestep" as name)):
            return np.dtype(np.int32 if name == "int" else np.int64)
        case ast.BinOp(_, ast.Div(), _):
            return _FLOAT
        case ast.BinOp(left, _, right):
            return _common([left, right], of_name)
        case ast.Call(ast.Name("clip"), operands):
            return _common(operands, of_name)
        case ast.Call():
            return _FLOAT
    return None


def _common(operands: list[ast.expr], of_name: Callable[[str], Any]) -> Any:
    types = [dtype for it in operands if (dtype := type_of(it, of_name)) is not None and dtype.kind != "b"]
    return np.result_type(*types) if types else None


def checked(value: Term, dtype: Any, program: Program) -> Term:
    """Return a value as it is, but not finite if it is an integer that its type or a double cannot hold."""
    if dtype is None or np.dtype(dtype).kind not in "iu":
        return value
    low, end = max(np.iinfo(dtype).min, -EXACT), min(np.iinfo(dtype).max + 1, EXACT)
    if value.draws:
        # It can stand only once. A power of two changes no bit, unless the product overflows.
        return form("{0} * {1} / {1}", value, 2.0**1023 / end * 2, is_whole=value.is_whole)
    value = program.named(value)
    beyond = form("({} - {}) * {}", value, (low + end - 1) / 2, 2.0**1023 / (end - low) * 4)
    return form("{0} + ({1} - {1})", value, beyond, is_whole=value.is_whole)


def as_type(dtype: Any, value: Term, program: Program) -> Term:
    """Return what a variable of a type holds once it is given a value."""
    if np.dtype(dtype).kind == "b":
        return form("{} != 0", value, is_whole=True)
    if np.dtype(dtype).kind in "iu" and not value.is_whole:
        value = form("int({})", value, is_whole=True)
    return checked(value, dtype, program)


def lose_bits(values: Any) -> bool:
    """Tell whether some values are integers that a double may not hold."""
    values = np.asarray(values)
    return values.dtype.kind in "iu" and bool((np.abs(values.astype(np.float64)) >= EXACT).any())
