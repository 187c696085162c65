"""Refusing what Ranvier cannot simulate as Brian does."""

from __future__ import annotations

import re
from typing import Any

from ranvier.errors import ModelError


class NotSupportedError(ModelError, NotImplementedError):
    """A script uses something that the device cannot simulate as Brian does.

    The error names the line that made the object in question, and says what to write instead.
    """


def refusal(culprit: Any, problem: str, fix: str) -> NotSupportedError:
    """Return the error for an object of Brian, or with `None` for the script's present line."""
    error = NotSupportedError(
        f"{culprit.name}: {problem}; {fix}" if culprit is not None else f"{problem}; {fix}"
    )
    if made_at := re.search(r"File '(.*)', line (\d+)", getattr(culprit, "_creation_stack", "")):
        error.filename, error.lineno = made_at[1], int(made_at[2])
    return error
