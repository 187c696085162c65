"""A model as the plain dictionaries and lists of its file, which is how the native side takes it."""

import json
from collections.abc import Iterable, Mapping
from functools import partial
from typing import Any, TypeAlias

import numpy as np

from ranvier import _native, _units
from ranvier._time_grid import on_grid
from ranvier.errors import ModelError
from ranvier.values import Part

Tree: TypeAlias = dict[str, Any]

DEFAULT_DT = 0.1


def to_json(value: object, dt: float | None = None) -> str:
    """Spell out distributions, rules and NumPy's types. Times in single precision need the model's `dt`."""
    try:
        return json.dumps(value, default=partial(_plain, dt=dt))
    except TypeError as error:
        raise ModelError(str(error)) from None


def checked(tree: Mapping[str, Any]) -> Tree:
    """Return a plain copy of a valid model, or raise what is wrong with it."""
    dt = tree.get("dt", DEFAULT_DT)
    return parse(_native.check(to_json(tree, dt if isinstance(dt, float | int) and dt > 0 else None)))


def parse(text: str) -> Tree:
    """Read JSON that is known to hold an object."""
    tree: Tree = json.loads(text)
    return tree


def as_tree(value: object, dt: float | None = None) -> Any:
    """Return a plain copy of any piece of a model, unchecked."""
    return json.loads(to_json(value, dt))


def given(**entries: object) -> Tree:
    """Leave out what was not given, so that the defaults stay in one place."""
    return {key: value for key, value in entries.items() if value is not None}


def _plain(value: object, dt: float | None) -> object:
    if isinstance(value, Part):
        return value.to_tree()
    if _units.has_unit(value):
        timed = on_grid(value, dt) if dt else value
        return _units.spelt(value) if timed is value else timed
    if isinstance(value, np.ndarray | np.generic):
        if value.dtype.kind == "M":
            raise TypeError("a date cannot be part of a model; give the time since the start of the run")
        return (on_grid(value, dt) if dt else _units.as_written(value)).tolist()
    # Iterating over a data frame would give the names of its columns.
    if hasattr(value, "to_numpy"):
        return value.to_numpy()
    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, Iterable):
        return list(value)
    raise TypeError(f"{value!r} cannot be part of a model; give a number, a list or a distribution")
