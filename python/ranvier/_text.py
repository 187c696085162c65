"""The one way by which messages reach the user. Names, notes and paths in them may be a stranger's."""

import re
import sys
import warnings
from functools import lru_cache


def printable(text: str) -> str:
    """Spell out the characters that a terminal would obey, but for line breaks."""
    return re.sub(r"[\x00-\x09\x0b-\x1f\x7f-\x9f]", lambda it: f"\\u{ord(it[0]):04x}", text)


def say(text: str) -> None:
    """Write a line to stderr."""
    print(printable(text), file=sys.stderr, flush=True)


@lru_cache(maxsize=1024)
def say_once(text: str, subject: str) -> None:
    """Write a line to stderr, unless it has been said of this `subject` already."""
    say(text)


def warn(message: str, stacklevel: int, category: type[Warning] = UserWarning) -> None:
    """Give a warning. The `stacklevel` counts from the caller, as that of `warnings.warn` does."""
    warnings.warn(printable(message), category, stacklevel=stacklevel + 1)  # noqa: TID251
