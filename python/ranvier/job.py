"""A `ranvier run` command that is under way, here or behind a launcher."""

from __future__ import annotations

import atexit
import contextlib
import os
import queue
import signal
import threading
import time
from collections.abc import Iterable, Iterator
from typing import Any, Self

from ranvier import _command, _process, _progress
from ranvier._output import Output
from ranvier._stopping import passing_on_stops
from ranvier._temporary import TemporaryStore
from ranvier.activity import Spikes
from ranvier.errors import StoreError
from ranvier.population import Selection
from ranvier.reading import POLL_S, Run

# A launcher may only report on the first signal, as srun does.
ESCALATION = (signal.SIGINT, 0.5), (signal.SIGINT, 5), (signal.SIGTERM, 10), (signal.SIGKILL, None)


class Job:
    """A run that goes on while your script does. `start` makes one.

    As a context manager it waits for the run at the end of the block, or aborts it after an exception.
    If Python ends first, the run commits and stops, or in a temporary store just stops.
    A Ctrl-C that interrupts other work leaves it running.

    Attributes:
        store: Where it commits.
        pid: Of the command, or of its launcher.
    """

    def __init__(
        self,
        command: list[str],
        store: str,
        duration: float,
        inputs: contextlib.ExitStack,
        *,
        background: bool,
        temporary: TemporaryStore | None,
    ) -> None:
        self.store = store
        self._duration, self._temporary = duration, temporary
        self._results: Run | None = None
        # A terminal or a notebook sends Ctrl-C to Python's whole process group. So a job in the background
        # has a session, and with it a group, of its own. One in the foreground stays where Ctrl-Z pauses it.
        self._background = background
        self._news: queue.SimpleQueue[dict[str, Any]] = queue.SimpleQueue()
        self._output = Output()
        # The command names its run with each epoch, and in its summary.
        self._run_id: str | None = None
        self._over = threading.Event()
        self._ended_by_us = False
        self._process = _process.start(command, background=background)
        self._owner_pid = os.getpid()
        if temporary:
            atexit.register(self._end_before_its_store)
        threading.Thread(target=self._attend, args=[inputs.pop_all()], daemon=True).start()
        self.pid = self._process.pid

    @property
    def running(self) -> bool:
        """Whether the command is still there."""
        return not self._over.is_set()

    def wait(self, *, progress: bool = True) -> Run:
        """Wait for the end, and return the results. Ctrl-C aborts the run."""
        with passing_on_stops(self._process.send_signal):
            self._watch(_progress.display(progress))
            self._raise_failure()
        run = self._run()
        run._log.refresh()
        run.summary = self._output.summary | run._totals() if run._is_passed() else self._output.summary
        return run

    def _watch(self, display: _progress.Display) -> None:
        try:
            over = False
            while not over:
                over = self._over.wait(POLL_S)
                while not self._news.empty():
                    display.show(self._news.get())
                display.stand(self._output.progress)
        except BaseException:
            self.abort()
            raise
        finally:
            display.close()

    def follow(self, populations: Selection = None, start: float | None = None) -> Iterator[Spikes]:
        """Yield the spikes of each window as it is committed. If the run fails, so does this."""
        # Before an epoch the store may be empty, or hold some other run that is about to be refused.
        while self.running and not self._run_id:
            time.sleep(POLL_S)
        if self._run_id or self._output.summary.get("finished"):
            yield from self._run().follow(populations, start, until=self._over.is_set)
        self._raise_failure()

    def stop(self) -> None:
        """Commit the window that is under way, and end. The same call resumes the run."""
        self._ended_by_us = True
        self._process.send_signal(signal.SIGTERM)
        self._over.wait()

    def abort(self) -> None:
        """End at once. Only what was not yet committed is lost."""
        self._ended_by_us = True
        for number, grace_s in ESCALATION:
            if not self._background:
                self._process.send_signal(number)
            elif self._process.returncode is None:
                # To the whole group, as a terminal would, since a launcher may not pass the signal on.
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(self.pid, number)
            if self._over.wait(grace_s):
                return

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if kind:
            self.abort()
        elif not self._ended_by_us:
            self.wait(progress=self.running)

    def _attend(self, inputs: contextlib.ExitStack) -> None:
        """Keep the command's pipes empty, so that it never waits for Python."""
        try:
            with inputs, self._process as process:
                printed = threading.Thread(target=self._read, args=[process.stdout], daemon=True)
                printed.start()
                self._read(process.stderr)
                printed.join()
            # By the time that the script asks for the results, another run may be in the store.
            if self._output.summary.get("finished"):
                with contextlib.suppress(StoreError):
                    self._run()
        finally:
            self._over.set()
            atexit.unregister(self._end_before_its_store)

    def _run(self) -> Run:
        """Return its results. They end with its duration, however far the store has come or goes."""
        if self._results is None:
            run = Run(self.store, self._output.summary.get("run_id", self._run_id))
            self._results = run._ending_at(run._clock.end_of(float(_command.in_ms(self._duration))))
        return self._results

    def _end_before_its_store(self) -> None:
        """A temporary store is removed when Python ends, and the run would wait in vain to commit there."""
        if os.getpid() == self._owner_pid:
            self.abort()

    def _read(self, lines: Iterable[str] | None) -> None:
        for event in filter(None, map(self._output.take, lines or ())):
            self._run_id = event.get("run_id", self._run_id)
            self._news.put(event)

    def _raise_failure(self) -> None:
        # A run outlives a machine, although its launcher then reports a failure.
        if not self._output.summary.get("finished"):
            raise self._output.failure(self._process.returncode)
