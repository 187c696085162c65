"""Grouping and joining rows of arrays."""

from __future__ import annotations

from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

Ints: TypeAlias = NDArray[np.int64]
Floats: TypeAlias = NDArray[np.float64]
Flags: TypeAlias = NDArray[np.bool_]


def groups(first: NDArray[Any], *others: NDArray[Any]) -> list[Ints]:
    """Return the ascending places of each set of rows that agree in all keys. Objects count by identity."""
    keys = [np.fromiter(map(id, it), np.int64) if it.dtype == object else it for it in (first, *others)]
    varying = [it for it in keys if (it != it[:1]).any()]
    if not varying:
        return [np.arange(len(first))] if len(first) else []
    order = np.lexsort(varying[::-1])
    is_last = np.logical_or.reduce([(it := key[order])[1:] != it[:-1] for key in varying])
    return np.split(order, np.flatnonzero(is_last) + 1)


def spans(starts: Ints, counts: Ints) -> tuple[Ints, Ints]:
    """Return all numbers of some ranges, and before them the place of the range that each belongs to."""
    owners = np.repeat(np.arange(len(counts)), counts)
    return owners, np.arange(len(owners)) + (starts + counts - np.cumsum(counts))[owners]


def join(keys: Ints, ascending: Ints) -> tuple[Ints, Ints]:
    """Return the places in both arrays of each pair of equal entries."""
    starts = np.searchsorted(ascending, keys)
    return spans(starts, np.searchsorted(ascending, keys, "right") - starts)


def repeats_before(ascending: Ints) -> Ints:
    """Return for each entry how many equal ones come before it."""
    places = np.arange(len(ascending))
    is_first = np.diff(ascending, prepend=ascending[:1] - 1) != 0
    return places - np.maximum.accumulate(np.where(is_first, places, 0))


def among(values: Ints, ascending: Ints) -> Flags:
    """Return whether each value is one of some distinct, ascending numbers."""
    if len(ascending) and ascending[-1] - ascending[0] < len(ascending):
        return np.asarray((values >= ascending[0]) & (values <= ascending[-1]))
    return np.isin(values, ascending)


def distinct(values: Ints) -> tuple[Ints, Ints]:
    """Return the different values in ascending order, and the place of each entry among those."""
    if (values[1:] > values[:-1]).all():
        return values, np.arange(len(values))
    return np.unique(values, return_inverse=True)


def ranges(numbers: Ints) -> list[tuple[int, int]]:
    """Return the first of each unbroken stretch of distinct numbers, and the one after its last."""
    numbers = np.sort(numbers[numbers >= 0])
    is_first, is_last = np.diff(numbers, prepend=-2) > 1, np.diff(numbers, append=2**62) > 1
    return list(zip(numbers[is_first].tolist(), (numbers[is_last] + 1).tolist(), strict=True))
