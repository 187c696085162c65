"""Brian's inexact functions, with the same bits on every CPU. So a script finds its store on any node."""

from __future__ import annotations

import ast
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from ranvier._fronts import portable

_NAMES_IN_C = {"arcsin": "asin", "arccos": "acos", "arctan": "atan"} | {
    it: it for it in ("exp", "expm1", "log", "log1p", "log10", "sin", "cos", "tan", "sinh", "cosh", "tanh")
}


def _apply(name: str, *arguments: Any) -> Any:
    return portable.apply(name, *arguments)[()]


def _exprel(x: Any) -> Any:
    return np.where(x == 0, 1, _apply("expm1", x) / np.where((x == 0) | (x == np.inf), 1, x))[()]


def _power(base: Any, exponent: Any) -> Any:
    is_whole = all(isinstance(it, int) or np.asarray(it).dtype.kind in "biu" for it in (base, exponent))
    return base**exponent if is_whole and np.all(exponent >= 0) else _apply("pow", base, exponent)


FUNCTIONS: dict[str, Callable[..., Any]] = {
    **{name: partial(_apply, in_c) for name, in_c in _NAMES_IN_C.items()},
    **{"exprel": _exprel, "_power": _power},
}
"""By their names in an expression that is `without_powers`."""


class _Powers(ast.NodeTransformer):
    def visit_BinOp(self, node: ast.BinOp) -> ast.expr:
        self.generic_visit(node)
        is_power = isinstance(node.op, ast.Pow)
        return ast.Call(ast.Name("_power"), [node.left, node.right], []) if is_power else node


def without_powers(expression: str) -> str:
    """Return an expression with a call in the place of each `**`."""
    return ast.unparse(_Powers().visit(ast.parse(expression))) if "**" in expression else expression
