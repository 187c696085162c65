"""The process of a job, which ends with the script."""

from __future__ import annotations

import os
import threading
from concurrent.futures import Future
from subprocess import DEVNULL, PIPE, Popen

from ranvier import _command


def start(command: list[str], *, background: bool) -> Popen[str]:
    """Start a command.

    The tether holds to the thread that starts a process, so each gets a thread that lasts as long as it does.
    """
    started: Future[Popen[str]] = Future()

    def hold() -> None:
        try:
            process = Popen(
                _command.tethered(command),
                # Importing mpi4py adds variables behind Python's back, by which the command would take
                # itself for a task of `mpirun`.
                env=os.environ,
                stdin=DEVNULL,
                stdout=PIPE,
                stderr=PIPE,
                text=True,
                errors="replace",
                start_new_session=background,
            )
        except Exception as error:
            started.set_exception(error)
        else:
            started.set_result(process)
            process.wait()

    try:
        threading.Thread(target=hold, daemon=True).start()
        return started.result()
    except KeyboardInterrupt:
        # Nobody would know of the process.
        started.add_done_callback(lambda it: None if it.exception() else it.result().kill())
        raise
