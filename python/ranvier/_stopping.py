"""SIGTERM and SIGUSR1 that reach a script while it waits for a command."""

from __future__ import annotations

import contextlib
import ctypes
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Iterator

from ranvier.errors import RanvierError, StoppedError

_STOPS = signal.SIGTERM, signal.SIGUSR1

# Unlike `signal.getsignal`, this also knows the handlers of native code, such as `faulthandler`. It gives
# `None` for the default action.
_handler_of = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_int)(("PyOS_getsig", ctypes.pythonapi))


def stopped() -> StoppedError:
    """Return the error for a stop of which the command has said nothing."""
    return StoppedError("stopped by a signal; the same script resumes from what is committed")


def _free_stops() -> list[signal.Signals]:
    """Return the stop signals for which the script has no handler of its own."""
    # A pool ends its workers by SIGTERM, and a worker would outlive an exception.
    if threading.current_thread() is not threading.main_thread() or multiprocessing.parent_process():
        return []
    return [it for it in _STOPS if _handler_of(it) is None]


@contextlib.contextmanager
def passing_on_stops(send: Callable[[int], None]) -> Iterator[None]:
    """Within this, `send` gets those signals, unless the script handles or ignores them.

    After one, it ends with a `StoppedError` even if the work got done, or else the script would go on.
    """
    received, owner = list[int](), os.getpid()

    def pass_on(number: int, _: object) -> None:
        if os.getpid() == owner:
            received.append(number)
            send(number)
        else:
            # Another thread has forked this process meanwhile.
            signal.signal(number, signal.SIG_DFL)
            signal.raise_signal(number)

    taken = _free_stops()
    try:
        for number in taken:
            signal.signal(number, pass_on)
        yield
    except RanvierError as error:
        if received and not isinstance(error, StoppedError):
            raise stopped() from error
        raise
    finally:
        for number in taken:
            signal.signal(number, signal.SIG_DFL)
    if received:
        raise stopped()
