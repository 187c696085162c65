"""Telling a script's workers, such as those of a `multiprocessing.Pool`, from its main process."""

from __future__ import annotations

import multiprocessing
import os

# How many children each ancestor had forked before the next in the line. The last item is this process's.
_forks = [0]


def _count_fork() -> None:
    _forks[-1] += 1


os.register_at_fork(before=_count_fork, after_in_child=lambda: _forks.append(0))


def is_starting() -> bool:
    """Tell whether this is a spawned worker that imports the script, before it has an identity or a task."""
    return getattr(multiprocessing.current_process(), "_inheriting", False)


def worker_id() -> list[int | str]:
    """Return what tells this worker from all others, the same in each launch. The main process has `[]`."""
    process = multiprocessing.current_process()
    return [*_forks[:-1], *([process.name] if is_starting() else process._identity)]
