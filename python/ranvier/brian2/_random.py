"""Where the device gets its random numbers.

In Brian's default mode they come from NumPy's global generator, which the script shares. A script for the
C++ mode expects a generator apart from NumPy's, which begins anew for each program. In both, a worker gets
noise of its own unless it sets a seed itself.
"""

from __future__ import annotations

import contextlib
import os
import secrets
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.random.mtrand import get_bit_generator, set_bit_generator

from ranvier._fronts.spelling import mixed
from ranvier.brian2._workers import is_starting, worker_id

# ruff: noqa: NPY002


class RandomNumbers:
    """The generators of one process.

    Attributes:
        seedings: How often a seed has been set.
        is_apart: Whether the device leaves NumPy's numbers alone, as the C++ mode does.
    """

    def __init__(self) -> None:
        self.is_apart, self.seedings = False, 0
        self._seed, self._programs = secrets.randbits(128), 0
        # Whether the present program of this process has set the seed, and has not only inherited it.
        self._is_seeded_here = False
        self._state_apart: Any = None
        # Whether it runs a task with a key, and how many keys for tasks it has given out.
        self._is_in_task, self._keys_given = False, 0
        self._numpys_mark: object = object()

    def seed(self, seed: int | None) -> None:
        """Do what Brian's `seed` does."""
        self._seed, self._state_apart = secrets.randbits(128) if seed is None else int(seed), None
        self._is_seeded_here, self.seedings = True, self.seedings + 1
        if not self.is_apart:
            np.random.seed(seed)
        if is_starting():
            self.inherit()

    def seed_all_processes(self, seed: int) -> None:
        """Take a seed that each worker of the script gets too."""
        self.seed(seed)
        self.inherit()

    def inherit(self) -> None:
        """Take note that other processes have the same generators."""
        self._is_seeded_here, self._state_apart, self._is_in_task = False, None, False
        # A generator forgets its `seed_seq` when it is seeded. So this also notices `numpy.random.seed`.
        state, generator = np.random.get_state(legacy=False), type(get_bit_generator())()
        set_bit_generator(generator)
        np.random.set_state(state)
        self._numpys_mark = generator.seed_seq

    def key_for_tasks(self) -> list[int]:
        """Return one for the next tasks that a pool is given. It takes none of the script's numbers."""
        self._keys_given += 1
        place = self._programs, self._keys_given, [] if self._is_in_task else worker_id()
        return [mixed(word, self._seed, place) for word in range(4)]

    def begin_task(self, key: list[int]) -> None:
        """Turn to the numbers of a task, which owe nothing to this worker or to its earlier tasks."""
        np.random.seed(key)
        self._seed, self._programs, self._keys_given = int.from_bytes(np.array(key, ">u4").tobytes()), 0, 0
        self._is_seeded_here, self._state_apart, self._is_in_task = False, None, True
        self.seedings += 1

    def begin_program(self) -> None:
        """Turn to other numbers, as the next program of the C++ mode would."""
        self._is_seeded_here, self._state_apart, self._programs = False, None, self._programs + 1

    @contextlib.contextmanager
    def in_numpy(self) -> Iterator[None]:
        """Have NumPy's global generator give the device's numbers, since Brian's code draws from that."""
        if not self.is_apart:
            yield
            return
        if self._state_apart is None:
            place = () if self._is_seeded_here else (self._programs, [] if self._is_in_task else worker_id())
            key = [mixed(word, self._seed, place) for word in range(4)]
            self._state_apart = np.random.RandomState(key).get_state()
        scripts = np.random.get_state()
        np.random.set_state(self._state_apart)
        self.is_apart = False
        try:
            yield
        finally:
            self.is_apart, self._state_apart = True, np.random.get_state()
            np.random.set_state(scripts)

    def stream(self) -> int:
        """Return a key for random numbers of the ranks, which follows Brian's `seed` and `restore`."""
        with self.in_numpy():
            return int(np.random.randint(2**32))

    def trial(self, given: int) -> int:
        """Return the key for the noise of a run, from the option of that name."""
        is_inherited = not self.is_apart and get_bit_generator().seed_seq is self._numpys_mark
        return mixed(self.stream(), given, *(worker_id() if is_inherited else ()))


NUMBERS = RandomNumbers()
os.register_at_fork(after_in_child=NUMBERS.inherit)
