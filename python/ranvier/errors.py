"""What can go wrong. Each error names the line of your script that it is about."""

from __future__ import annotations

import inspect
from pathlib import Path

from ranvier._text import printable


class RanvierError(Exception):
    """The base of all of Ranvier's errors.

    Attributes:
        message: What is wrong, and what would put it right.
        filename: The script that called Ranvier.
        lineno: The line of that call.
    """

    def __init__(self, message: str) -> None:
        self.message = printable(message)
        super().__init__(self.message)
        frame = inspect.currentframe()
        passed_over = __package__, "contextlib", "brian2"
        while frame and str(frame.f_globals.get("__name__")).partition(".")[0] in passed_over:
            frame = frame.f_back
        self.filename = frame.f_code.co_filename if frame else None
        self.lineno = frame.f_lineno if frame else None

    def __str__(self) -> str:
        line = f"{Path(self.filename).name}:{self.lineno}: " if self.filename else ""
        return printable(line + self.message)


class ModelError(RanvierError, ValueError):
    """The model cannot be simulated as it is written."""


class UnknownNameError(ModelError):
    """No population, parameter, rule or neuron model has this name. The message says what to give."""


class UsageError(RanvierError, ValueError):
    """An argument makes no sense, or asks for more than the machine has. Nothing was written."""


class StoreError(RanvierError):
    """The directory or bucket cannot be used."""


class NoRunError(StoreError):
    """There is no run in that place."""


class DamagedStoreError(StoreError):
    """Something that was committed is missing or changed. `Run.verify(repair=True)` recomputes it."""


class StoreUnavailableError(StoreError):
    """The store cannot be reached now. The same call may work later."""


class RunError(RanvierError):
    """A run ended early. What it had committed is safe."""


class DifferentRunError(RunError):
    """The store, or the run to start from, has another model, seed or trial. The message says which."""

    def __str__(self) -> str:
        # Messages name an array, or a list of synapses, by its digest.
        if "(digest " not in self.message:
            return super().__str__()
        return (
            f"{super().__str__()}. If the script computes those values, their last bits can differ on "
            "another CPU or with another NumPy: save them to a file once, and load that"
        )


class RunawayError(RunError):
    """A population fired faster than the rate limit."""


class StoppedError(RunError):
    """A signal stopped the run, as at a batch job's time limit. The same call resumes it."""
