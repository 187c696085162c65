"""Errors and warnings that say which part of a circuit they are about."""

import contextlib
import inspect
from collections.abc import Iterator
from pathlib import Path

from ranvier import _text
from ranvier.errors import ModelError

# What files of other kinds begin with.
_SIGNATURES = {
    b"\x89HDF": "an HDF5 file",
    b"PK\x03\x04": "a workbook or an archive",
    b"\x1f\x8b": "compressed",
}


@contextlib.contextmanager
def within(place: object) -> Iterator[None]:
    """Put a place before the message of any `ModelError`."""
    try:
        yield
    except ModelError as error:
        error.message = _text.printable(f"{place}: {error.message}")
        error.args = (error.message,)
        raise


def warn(message: str) -> None:
    """Warn at the line of the script that loads the circuit."""
    frame, level = inspect.currentframe(), 1
    while frame and frame.f_globals.get("__package__") == __package__:
        frame, level = frame.f_back, level + 1
    _text.warn(message, stacklevel=level)


def warn_of_pointnet(place: object, ours: str, theirs: str) -> None:
    """Warn where a circuit gets what SONATA defines, and PointNet would do something else."""
    warn(f"{place}: {ours}, where PointNet {theirs}")


def read_text(path: Path) -> str:
    """Read a table or a JSON file."""
    try:
        return path.read_text(encoding="utf-8-sig")
    except UnicodeDecodeError as error:
        for kind in (it for start, it in _SIGNATURES.items() if error.object.startswith(start)):
            raise ModelError(f"{path} is {kind}, where text is expected; give a text file") from None
        line = error.object.count(b"\n", 0, error.start) + 1
        raise ModelError(f"{path}, line {line}: its encoding is not UTF-8; save it as UTF-8") from None
    except (OSError, ValueError) as error:
        raise ModelError(f"cannot read {path}: {getattr(error, 'strerror', error)}") from None
