"""What names a run of a sweep, and stands in its table, for a value that a function is given."""

from __future__ import annotations

import hashlib
import os
import re
from collections.abc import Mapping

import numpy as np

from ranvier._lists import Lists
from ranvier._tree import to_json
from ranvier.equations import NeuronModel, SynapseModel
from ranvier.errors import ModelError, UsageError
from ranvier.rules import FromArrays


def label(name: str, value: object) -> object:
    """Return the value if JSON can hold it, or else what tells it from others and is the same next time."""
    match value:
        case FromArrays():
            summary = Lists().add(value)["list"]
            return f"list-{summary['digest'][:8]}{summary['layout'][:8]}"
        case NeuronModel() | SynapseModel():
            return f"{value.name}-{hashlib.sha256(to_json(value.to_tree()).encode()).hexdigest()[:8]}"
        case os.PathLike():
            return os.fspath(value)
        case slice():
            return ":".join(
                "" if it is None else str(it) for it in (value.start, value.stop, value.step)
            ).removesuffix(":")
        case float() | np.floating() if not np.isfinite(value):
            return str(value)
        case np.ndarray() if not is_finite(value):
            return label(name, value.tolist())
    if _is_json(value):
        return value
    if isinstance(value, Mapping):
        return {str(key): label(name, it) for key, it in value.items()}
    if isinstance(value, list | tuple):
        return [label(name, it) for it in value]
    text = getattr(value, "__qualname__", None) or repr(value)
    if re.search("<lambda>| at 0x", text):
        raise UsageError(
            f'a value of "{name}" has no name that the next call would know it by, but only {text}; '
            "sweep over words, and have the function look each up in a dictionary"
        )
    return text


def is_finite(value: object) -> bool:
    """Tell whether a number, or a list of any depth, has neither an infinity nor a NaN."""
    if isinstance(value, list | tuple):
        return all(map(is_finite, value))
    if isinstance(value, float | np.floating | np.ndarray) and np.asarray(value).dtype.kind == "f":
        return bool(np.isfinite(value).all())
    return True


def _is_json(value: object) -> bool:
    try:
        return not re.search(r"\b(Infinity|NaN)\b", re.sub(r'"(\\.|[^"\\])*"', "", to_json(value)))
    except ModelError:
        return False
