"""NEST's exceptions, and the one for what Ranvier lacks."""

from __future__ import annotations

from collections.abc import Iterable
from typing import NoReturn

from ranvier import _native
from ranvier.errors import RanvierError


class NESTError(RanvierError):
    """The base of the errors that NEST's kernel would raise."""


class Unsupported(NESTError, NotImplementedError):
    """NEST can do this, and Ranvier cannot. The message names the nearest thing that it can."""


class UnsupportedAttribute(Unsupported, AttributeError):
    """The same for a name that a script may probe for with `hasattr`."""


class UnsupportedNow(Unsupported):
    """The same for a question that has no answer at present. The simulation can go on."""


class UnknownKey(NESTError, KeyError, AttributeError):
    """Nodes, synapses or the kernel have no such property."""


class _Errors:
    """Has a subclass of `NESTError` for each name, since a script may catch any of NEST's."""

    def __getattr__(self, name: str) -> type[NESTError]:
        if name.startswith("_"):
            raise AttributeError(name)
        error = type(name, (NESTError,), {"__module__": "NESTErrors"})
        setattr(self, name, error)
        return error

    NESTError = KernelException = NESTError


NESTErrors = _Errors()


def refuse(what: str, advice: str, error: type[Unsupported] = Unsupported) -> NoReturn:
    """Raise the error for something that NEST can do and Ranvier cannot."""
    raise error(f"Ranvier does not support {what}; {advice}")


def unknown(what: str, name: object, known: Iterable[str]) -> str:
    """Say that there is no such thing, and which known one is nearest."""
    return _native.suggest(what, str(name), sorted(it for it in known if not it.startswith("_")))
