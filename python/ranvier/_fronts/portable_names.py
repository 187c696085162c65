"""What a script's function calls by name, so that this is portable for plain numbers and arrays too.

While the function runs, the variables through which it reaches `math` and NumPy hold stand-ins. So do those
of the script's other functions that it names. Installed packages are left alone.
"""

from __future__ import annotations

import math
import site
import sysconfig
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from functools import cache, partial
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any, TypeAlias

import numpy as np

from ranvier._fronts import portable, portable_arrays
from ranvier._fronts.portable_arrays import INEXACT, wrapped

_INSTALLED = sysconfig.get_path("stdlib"), site.getusersitepackages(), *site.getsitepackages(), "<frozen"

_Variable: TypeAlias = tuple[Any, Callable[[Any], None]]
"""A value, and what puts another in its place."""


def call(function: Callable[..., Any], *arguments: Any) -> Any:
    """Call a script's function with portable names and arguments, and return its result as NumPy's own."""
    with ExitStack() as afterwards:
        for value, put in list(_variables(function, set())):
            if stand_in := _stand_ins().get(id(value)):
                afterwards.callback(put, value)
                put(stand_in)
        return portable_arrays.call(_stand_ins().get(id(function), function), *arguments)


def _variables(function: Any, seen: set[int]) -> Iterator[_Variable]:
    """Yield those that a function names, and those that their functions name."""
    if id(function) in seen or not callable(function):
        return
    seen.add(id(function))
    own: list[_Variable] = []
    if isinstance(function, FunctionType):
        is_ours = str(function.__module__).partition(".")[0] == "ranvier"
        names = _names(function.__code__)
        if not (is_ours or function.__code__.co_filename.startswith(_INSTALLED)):
            own = list(_outer_variables(function, names))
        modules = [vars(it) for it, _ in own if isinstance(it, ModuleType)]
        others = [it[name] for it in modules for name in names if name in it]
    elif isinstance(function, np.vectorize):
        own, others = [(function.pyfunc, partial(setattr, function, "pyfunc"))], []
    elif isinstance(function, partial):
        others = [function.func]
    else:
        owner = function.__self__ if isinstance(function, MethodType) else function
        others = [
            it for cls in type(owner).__mro__[:-1] for it in vars(cls).values() if type(it) is FunctionType
        ]
    yield from own
    for it in *others, *(value for value, _ in own):
        yield from _variables(it, seen)


def _outer_variables(function: FunctionType, names: set[str]) -> Iterator[_Variable]:
    for name in names & function.__globals__.keys():
        yield function.__globals__[name], partial(function.__globals__.__setitem__, name)
    for cell in function.__closure__ or ():
        # One that has no value yet raises this.
        with suppress(ValueError):
            yield cell.cell_contents, partial(setattr, cell, "cell_contents")


def _names(code: CodeType) -> set[str]:
    return set(code.co_names).union(*(_names(it) for it in code.co_consts if isinstance(it, CodeType)))


class _StandIn:
    """Has the attributes of a module or a function, but for its `own`."""

    def __init__(self, original: Any, /, **own: Any) -> None:
        vars(self).update(own, __wrapped__=original)

    def __getattr__(self, name: str) -> Any:
        return getattr(vars(self)["__wrapped__"], name)


class _OfMath(_StandIn):
    def __call__(self, *numbers: Any) -> Any:
        # It raises its own errors.
        self.__wrapped__(*numbers)
        if self.__name__ == "log" and len(numbers) == 2:
            return self(numbers[0]) / self(numbers[1])
        return wrapped(portable.apply(self.__name__, *map(float, numbers))[()])


class _OfNumpy(_StandIn):
    def __call__(self, first: Any, *others: Any, **keywords: Any) -> Any:
        if type(first) in (list, tuple) or (type(first) in (int, float) and not any(map(np.ndim, others))):
            first = np.asarray(first)
        return self.__wrapped__(*wrapped((first, *others)), **keywords)


class _MakingArrays(_StandIn):
    def __call__(self, *arguments: Any, **keywords: Any) -> Any:
        return wrapped(self.__wrapped__(*arguments, **keywords))


@cache
def _stand_ins() -> dict[int, Any]:
    """Return each by the id of what it stands for. Python has a `hypot` of its own, which is portable."""
    of_math = {it: _OfMath(getattr(math, it)) for it in INEXACT.values() if it != "hypot"}
    of_numpy: dict[str, _StandIn] = {
        it: _OfNumpy(function)
        for it, function in vars(np).items()
        if it in ("dot", "matmul", "inner")
        or (isinstance(function, np.ufunc) and function.__name__ in INEXACT)
    }
    of_numpy |= {it: _MakingArrays(getattr(np, it)) for it in ("array", "asarray", "arange", "linspace")}
    stand_ins = _StandIn(math, **of_math), _StandIn(np, **of_numpy), *of_math.values(), *of_numpy.values()
    return {id(it.__wrapped__): it for it in stand_ins}
