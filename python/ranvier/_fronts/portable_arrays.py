"""Arguments for a script's own functions, on which NumPy computes the same bits everywhere.

They take `np.exp`, `**` and the like to the engine's functions, and so does all that is computed from them.
"""

from __future__ import annotations

import operator
from collections.abc import Callable
from typing import Any

import numpy as np

from ranvier._fronts import portable

# For each of NumPy's functions that may round either way, its name in C.
INEXACT = {
    **{it: it for it in ("exp", "exp2", "expm1", "cbrt", "log", "log1p", "log2", "log10", "hypot")},
    **{it: it for it in ("sin", "cos", "tan", "sinh", "cosh", "tanh", "erf", "erfc")},
    **{f"arc{it}": f"a{it}" for it in ("sin", "cos", "tan", "tan2", "sinh", "cosh", "tanh")},
    "power": "pow",
    "float_power": "pow",
}


def call(function: Callable[..., Any], *arguments: Any) -> Any:
    """Call a function with portable arguments, and return its result as NumPy's own."""
    return unwrapped(function(*wrapped(arguments)))


def wrapped(value: Any) -> Any:
    """Make NumPy's arrays and numbers portable, also those in a tuple or a list."""
    kind = type(value)
    if kind in (tuple, list):
        return kind(map(wrapped, value))
    if kind is np.ndarray:
        return value.view(_Array)
    return _Float(value) if kind is np.float64 else _Integer(value) if kind is np.int64 else value


def unwrapped(value: Any) -> Any:
    """Undo `wrapped`."""
    kind = type(value)
    if kind in (tuple, list):
        return kind(map(unwrapped, value))
    if kind is dict:
        return {key: unwrapped(it) for key, it in value.items()}
    if kind is _Array:
        return value.view(np.ndarray)
    return np.float64(value) if kind is _Float else np.int64(value) if kind is _Integer else value


class _Portable:
    def __array_ufunc__(self, ufunc: Any, method: str, *inputs: Any, **keywords: Any) -> Any:
        inputs, keywords = unwrapped((inputs, keywords))
        if any(
            hasattr(it, "__array_ufunc__") and not isinstance(it, np.ndarray | np.generic) for it in inputs
        ):
            # Such as a series of pandas, which calls again with its array.
            return NotImplemented
        if ufunc is np.matmul and not keywords and _are_doubles(inputs):
            return wrapped(_product(*inputs))
        name = INEXACT.get(ufunc.__name__) if method == "__call__" else None
        if name is None or any(np.asarray(it).dtype.kind not in "biuf" for it in inputs):
            return wrapped(getattr(ufunc, method)(*inputs, **keywords))
        # NumPy still decides the result's type, unit and place, which may be that of an input.
        values, result = portable.apply(name, *inputs), ufunc(*inputs, **keywords)
        if result.dtype.kind != "f":
            return wrapped(result)
        if isinstance(result, np.generic):
            return wrapped(values.astype(result.dtype)[()])
        np.copyto(np.asarray(result), values, where=keywords.get("where", True))
        return wrapped(result)

    def __array_function__(self, function: Any, types: Any, arguments: Any, keywords: Any) -> Any:
        arguments, keywords = unwrapped((arguments, keywords))
        if function is np.linalg.norm and not keywords and _are_doubles(arguments * 2):
            return wrapped(np.sqrt(np.square(arguments[0]).sum()))
        if function in (np.dot, np.inner) and not keywords and _are_doubles(arguments):
            return wrapped(
                _product(arguments[0], np.transpose(arguments[1]) if function is np.inner else arguments[1])
            )
        return wrapped(np.empty(0).__array_function__(function, (), arguments, keywords))


def _are_doubles(factors: Any) -> bool:
    """Tell whether these are two plain vectors or matrices whose product has double precision."""
    return (
        len(factors) == 2
        and all(type(it) in (np.ndarray, list, tuple) and np.ndim(it) in (1, 2) for it in factors)
        and np.result_type(*map(np.asarray, factors)) == np.float64
    )


def _product(left: Any, right: Any) -> Any:
    """Multiply vectors or matrices. BLAS would choose the order of its sums by the CPU."""
    left, right, total = np.asarray(left), np.asarray(right), np.zeros_like(np.matmul(left, right))
    if right.ndim == 1:
        return (left * right).sum(axis=-1)
    for column, row in zip(left.T, right, strict=True):
        total += np.multiply.outer(column, row)
    return total


class _Array(_Portable, np.ndarray):
    def __getitem__(self, key: Any) -> Any:
        return wrapped(super().__getitem__(key))

    def dot(self, *others: Any, **keywords: Any) -> Any:
        return np.dot(self, *others, **keywords)


class _Number(_Portable):
    """Stands for one of NumPy's numbers. Subclasses of those crash NumPy if they have other bases."""

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        return getattr(unwrapped(self), name)

    def __pow__(self, other: Any) -> Any:
        return np.power(self, other)

    def __rpow__(self, other: Any) -> Any:
        return np.power(other, self)


def _pass_on(name: str, *, has_reflection: bool) -> None:
    """Give `_Number` an operator of NumPy's numbers. Their `*` also repeats a list, unlike `np.multiply`."""
    function = getattr(operator, f"__{name}__")
    setattr(_Number, f"__{name}__", lambda *operands: wrapped(function(*unwrapped(operands))))
    if has_reflection:
        setattr(_Number, f"__r{name}__", lambda *operands: wrapped(function(*unwrapped(operands[::-1]))))


for _name in "add", "sub", "mul", "truediv", "floordiv", "mod":
    _pass_on(_name, has_reflection=True)
for _name in "neg", "pos", "abs", "eq", "ne", "lt", "le", "gt", "ge":
    _pass_on(_name, has_reflection=False)


class _Float(_Number, float):  # type: ignore[misc]
    __hash__ = float.__hash__


class _Integer(_Number, int):  # type: ignore[misc]
    __hash__ = int.__hash__
