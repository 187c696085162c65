"""NEST's functions for the kernel and for simulating, and the two that Ranvier adds."""

from __future__ import annotations

import os
import sys
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from typing import Any

from ranvier._fronts.segments import Folder
from ranvier.errors import UsageError
from ranvier.launch import Options, fixed
from ranvier.nest import _difference_checks, _differences
from ranvier.nest._errors import NESTErrors, Unsupported, unknown
from ranvier.nest._kernel import VerbosityLevel, kernel
from ranvier.reading import Run as Results

__all__ = [
    "Cleanup",
    "GetKernelStatus",
    "GetLocalVPs",
    "NumProcesses",
    "Prepare",
    "Rank",
    "ResetKernel",
    "Run",
    "RunManager",
    "SetKernelStatus",
    "Simulate",
    "SyncProcesses",
    "get",
    "get_run",
    "get_verbosity",
    "message",
    "set",
    "set_verbosity",
    "setup",
]

# The others say which run is meant, and the script decides that.
_OPTIONS = Options.__annotations__.keys() - {"seed", "trial", "start_from", "change_at"}


def setup(store: str | os.PathLike[str] | None = None, *, strict: bool = True, **options: Any) -> None:
    """Say where Ranvier keeps its results, and on what it computes them. That outlasts `ResetKernel`.

    Args:
        store: A directory or an `s3://` URL, below which each network that is simulated gets a store. The
            same script then resumes where it was cut short. The default is a temporary place.
        strict: Whether a call that may give other numbers than in NEST is refused. If not, it only warns.
        **options: `ranks`, `threads`, `machines`, `launcher`, `overwrite` and the others of `ranvier.run`.
    """
    for name in options.keys() - _OPTIONS:
        raise UsageError(unknown("option of setup", name, _OPTIONS))
    if kernel.runner:
        raise UsageError("this network is being simulated already; call setup before, or after ResetKernel")
    kernel.folder, kernel.options = Folder(store), fixed(options)
    _differences.is_strict = strict


def get_run() -> Results:
    """Commit, and return all that was simulated since `ResetKernel`, for Ranvier's reports and exports."""
    if not (kernel.runner and kernel.runner.ranks.has_begun):
        raise UsageError("no neuron has been simulated yet; call Simulate first")
    kernel.network.has_shown_draws = True
    with kernel.running() as runner:
        return runner.ranks.results()


def ResetKernel() -> None:
    """Forget all nodes, connections, models and settings, and go back to time 0."""
    kernel.reset()


def Simulate(t: float) -> None:
    """Simulate so many more ms."""
    _difference_checks.check_run(t, prepares=True)
    with RunManager():
        kernel.run(t)


def Prepare() -> None:
    """Begin a series of calls of `Run`."""
    kernel.prepare()


def Run(t: float) -> None:
    """Simulate so many more ms, between `Prepare` and `Cleanup`."""
    _difference_checks.check_run(t, prepares=False)
    kernel.run(t)


def Cleanup() -> None:
    """End a series of calls of `Run`."""
    if not kernel.is_prepared:
        raise NESTErrors.KernelException("Cleanup needs Prepare before it")
    kernel.is_prepared = False


@contextmanager
def RunManager() -> Iterator[None]:
    """Call `Prepare` before a block, and `Cleanup` after it."""
    Prepare()
    try:
        yield
    finally:
        Cleanup()


def SetKernelStatus(params: Mapping[str, Any]) -> None:
    """Set attributes of the kernel."""
    kernel.set(params)


def GetKernelStatus(keys: str | Sequence[str] | None = None) -> Any:
    """Return all attributes of the kernel, one, or a tuple of some."""
    if keys is None:
        status = {}
        for name in kernel.names():
            # A value that would not be NEST's is refused only if the script asks for it by name.
            with suppress(Unsupported):
                status[name] = kernel.get(name)
        return status
    return kernel.get(keys) if isinstance(keys, str) else tuple(map(kernel.get, keys))


def set(**attributes: Any) -> None:
    """Set attributes of the kernel."""
    kernel.set(attributes)


def get(*names: Any) -> Any:
    """Return all attributes of the kernel, one, or a tuple of some."""
    return GetKernelStatus(names[0] if len(names) == 1 else names or None)


def set_verbosity(level: str | int) -> None:
    """Set which messages are printed, by a name such as "M_WARNING"."""
    kernel.set({"verbosity": VerbosityLevel[level.removeprefix("M_")] if isinstance(level, str) else level})


def get_verbosity() -> int:
    """Return the level from which messages are printed."""
    return int(kernel.verbosity)


def message(message: Any, severity: Any = VerbosityLevel.INFO, text: str | None = None, **_: object) -> None:
    """Print a message that is grave enough. Until NEST 3.9 it took a level, a sender and a text."""
    if text is not None:
        message, severity = f"{severity}: {text}", message
    if severity >= kernel.verbosity:
        print(message, file=sys.stderr if severity >= VerbosityLevel.WARNING else sys.stdout)


def Rank() -> int:
    """Return 0. The script is one process, however many ranks compute for it."""
    return 0


def NumProcesses() -> int:
    """Return 1."""
    return 1


def SyncProcesses() -> None:
    """Return at once, since the script has no other process to wait for."""


def GetLocalVPs() -> range:
    """Return all virtual processes."""
    return range(kernel.get("total_num_virtual_procs"))
