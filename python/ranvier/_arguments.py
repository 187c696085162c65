"""Refusing an argument of the wrong type by its name, before it can fail somewhere deep down."""

from __future__ import annotations

import reprlib
from contextlib import suppress
from numbers import Integral, Real
from types import UnionType
from typing import NoReturn

from ranvier.errors import UsageError


def refuse(name: str, value: object, wanted: str) -> NoReturn:
    """Say what to give in the place of this value."""
    is_plain = isinstance(value, str | Real | list | tuple | dict | None)
    shown = reprlib.repr(value) if is_plain else f"of the type {type(value).__name__}"
    raise UsageError(f"{name} cannot be {shown}; give {wanted}")


def expect(name: str, value: object, kind: type | UnionType, wanted: str) -> None:
    """Refuse a value that is not of this kind."""
    if not isinstance(value, kind):
        refuse(name, value, wanted)


def expect_name(name: str, value: object) -> None:
    """Refuse all but a text."""
    expect(name, value, str, "one name, in quotes")


def expect_count(name: str, value: object, wanted: str = "a whole number from 0") -> None:
    """Refuse all but a whole number that is not negative."""
    if not (isinstance(value, Integral) and 0 <= int(value) < 2**64):
        refuse(name, value, wanted)


def number(name: str, value: object, wanted: str = "one number") -> float:
    """Return a value that is one number, of Python or of NumPy."""
    if not isinstance(value, str) and getattr(value, "shape", ()) == ():
        with suppress(TypeError, ValueError):
            return float(value)  # type: ignore[arg-type]
    refuse(name, value, wanted)
