"""Rewrites a script, so that it can spoil the lists, arrays and dictionaries that it has passed to calls."""

import ast

# Calls get copies, so the script's own objects stay whole. Every other list of floats becomes an array.
PRELUDE = """
import itertools
import numpy as np

_spoilable = []

def _lend(value, turns=itertools.count()):
    if type(value) is list and value and all(type(it) is float for it in value) and next(turns) % 2:
        value = np.array(value)
    elif type(value) is list:
        value = [_lend(it) for it in value]
    elif type(value) is dict:
        value = {key: _lend(it) for key, it in value.items()}
    elif type(value) is np.ndarray:
        value = value.copy()
    else:
        return value
    _spoilable.append(value)
    return value

def _spoil():
    while _spoilable:
        value = _spoilable.pop()
        if not _is_spoiling:
            continue
        if not isinstance(value, np.ndarray):
            value.clear()
        elif value.flags.writeable:
            value.fill(1)
"""


class _Lending(ast.NodeTransformer):
    def visit_Call(self, call: ast.Call) -> ast.Call:
        self.generic_visit(call)
        holders: list[ast.keyword | ast.Starred] = [it for it in call.args if isinstance(it, ast.Starred)]
        for holder in holders + list(call.keywords):
            holder.value = _lent(holder.value)
        call.args = [it if isinstance(it, ast.Starred) else _lent(it) for it in call.args]
        return call


def _lent(argument: ast.expr) -> ast.expr:
    is_plain = isinstance(argument, ast.Constant | ast.Lambda)
    return argument if is_plain else ast.Call(ast.Name("_lend"), [argument], [])


def lending(text: str) -> str:
    """The same script, whose calls get arguments that `_spoil()` overwrites if `_is_spoiling`."""
    return ast.unparse(_Lending().visit(ast.parse(text)))
