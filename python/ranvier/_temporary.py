"""Folders that must not outlast the script, such as the store of a run that was given none."""

from __future__ import annotations

import contextlib
import multiprocessing
import os
import shutil
import tempfile
import weakref
from collections.abc import Iterator
from pathlib import Path
from subprocess import DEVNULL, PIPE, Popen
from typing import ClassVar

from ranvier.errors import StoreError

_PREFIX = "ranvier-run-"


class TemporaryStore:
    """A directory that is removed once nothing refers to this object, or when Python ends."""

    _all: ClassVar[weakref.WeakValueDictionary[Path, TemporaryStore]] = weakref.WeakValueDictionary()

    def __init__(self) -> None:
        try:
            self.path = tempfile.mkdtemp(prefix=_PREFIX)
        except OSError as error:
            raise StoreError(f"cannot make a temporary store: {error}; name a place as `out`") from None
        self._guard = contextlib.ExitStack()
        if is_worker():
            self._guard.enter_context(removed_if_killed(self.path))
        self._removal = weakref.finalize(self, _remove, self.path, os.getpid(), self._guard)
        self._all[Path(self.path).resolve()] = self

    @classmethod
    def holding(cls, store: str) -> TemporaryStore | None:
        """Return the one that a store is, or lies in. Whoever uses that store has to keep it."""
        if not cls._all or "://" in store:
            return None
        path = Path(os.path.realpath(store))
        return next(filter(None, map(cls._all.get, (path, *path.parents))), None)

    @staticmethod
    def is_gone(store: str) -> bool:
        """Return whether a store was such a one, and has been removed."""
        return _PREFIX in store and not Path(store).exists()

    def __reduce__(self) -> tuple[type[str], tuple[str]]:
        """Keep the directory: a pickled run may outlive this process, as when a worker returns it."""
        if (removal := self._removal.detach()) and removal[2][1] == os.getpid():
            self._guard.close()
        return str, (self.path,)

    def __deepcopy__(self, _: object) -> TemporaryStore:
        return self


def _remove(path: str, owner_pid: int, guard: contextlib.ExitStack) -> None:
    # A forked process has a copy of the object, but the directory is still its parent's.
    if os.getpid() == owner_pid:
        shutil.rmtree(path, ignore_errors=True)
        guard.close()


def is_worker() -> bool:
    """Tell whether `multiprocessing` has started this process. It then ends without running finalizers."""
    return multiprocessing.parent_process() is not None


@contextlib.contextmanager
def removed_if_killed(folder: str) -> Iterator[None]:
    """Remove a folder if the script dies meanwhile, as at a job's time limit or a notebook's restart.

    A shell waits for the end of a pipe from the script, and outlasts the signals that end a whole job.
    """
    command = ["/bin/sh", "-c", 'trap "" HUP INT TERM USR1; read -r _; exec rm -rf -- "$0"', folder]
    with Popen(command, stdin=PIPE, stdout=DEVNULL, stderr=DEVNULL, start_new_session=True) as shell:
        try:
            yield
        finally:
            # A forked process may hold the pipe open, so closing it would not end the shell.
            shell.kill()
