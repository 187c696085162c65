"""Gives each task of a pool of processes its own random numbers, whichever worker takes it.

A worker cannot tell which task it has got, and a pool has no hook for that. So the calls that hand tasks to
the standard library's two pools are wrapped, and each task takes a key along.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial, wraps
from multiprocessing.pool import Pool, ThreadPool
from typing import Any

from ranvier.brian2._random import NUMBERS


@cache
def seed_tasks() -> None:
    """From now on, the numbers of a task follow the seed and the order in which the tasks were handed in."""
    for name in "map", "map_async", "imap", "imap_unordered", "starmap", "starmap_async":
        setattr(Pool, name, _mapping(getattr(Pool, name), are_tuples=name.startswith("star")))
    apply: Callable[..., Any] = Pool.apply_async
    submit: Callable[..., Any] = ProcessPoolExecutor.submit
    map_in_chunks: Callable[..., Any] = ProcessPoolExecutor.map

    @wraps(apply)
    def apply_async(pool: Pool, func: Any, *arguments: Any, **named: Any) -> Any:
        task = func if isinstance(pool, ThreadPool) else partial(_run, NUMBERS.key_for_tasks(), func, 0)
        return apply(pool, task, *arguments, **named)

    @wraps(submit)
    def submit_seeded(pool: ProcessPoolExecutor, function: Any, /, *arguments: Any, **named: Any) -> Any:
        # `map` submits chunks of tasks that have their keys. The number of chunks must not shift later keys.
        if isinstance(function, partial) and any(
            getattr(it, "func", None) is _run_row for it in function.args
        ):
            return submit(pool, function, *arguments, **named)
        return submit(pool, _run, NUMBERS.key_for_tasks(), function, 0, *arguments, **named)

    @wraps(map_in_chunks)
    def map_seeded(pool: ProcessPoolExecutor, fn: Any, *iterables: Iterable[Any], **named: Any) -> Any:
        task = partial(_run_row, NUMBERS.key_for_tasks(), fn)
        return map_in_chunks(pool, task, enumerate(zip(*iterables, strict=False)), **named)

    Pool.apply_async, ProcessPoolExecutor.submit = apply_async, submit_seeded  # type: ignore[method-assign, assignment]
    ProcessPoolExecutor.map = map_seeded  # type: ignore[method-assign, assignment]


def _mapping(method: Callable[..., Any], *, are_tuples: bool) -> Callable[..., Any]:
    @wraps(method)
    def seeded(pool: Pool, func: Any, iterable: Iterable[Any], *arguments: Any, **named: Any) -> Any:
        if not isinstance(pool, ThreadPool):
            func = partial(_run if are_tuples else _run_item, NUMBERS.key_for_tasks(), func)
            iterable = ((nth, *it) if are_tuples else (nth, it) for nth, it in enumerate(iterable))
        return method(pool, func, iterable, *arguments, **named)

    return seeded


def _run(key: list[int], function: Any, nth: int, /, *arguments: Any, **named: Any) -> Any:
    NUMBERS.begin_task([*key, nth])
    return function(*arguments, **named)


def _run_item(key: list[int], function: Any, item: tuple[int, Any]) -> Any:
    return _run(key, function, *item)


def _run_row(key: list[int], function: Any, item: tuple[int, tuple[Any, ...]]) -> Any:
    nth, arguments = item
    return _run(key, function, nth, *arguments)
