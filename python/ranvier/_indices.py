"""Python's ways of choosing some neurons of a population, and how a model file spells them."""

from copy import deepcopy
from typing import TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ranvier.errors import UsageError
from ranvier.spatial.masks import Mask

Indices: TypeAlias = slice | range | ArrayLike | Mask


def chosen(
    neurons: range | tuple[int, ...], indices: slice | range | ArrayLike, whose: str
) -> range | tuple[int, ...]:
    """Return those of `neurons` that a slice, an index, indices or a mask chooses, in that order."""
    if (
        isinstance(indices, range)
        and indices.step > 0
        and indices.start >= 0
        and indices.stop <= len(neurons)
    ):
        indices = slice(indices.start, max(indices.stop, 0), indices.step)
    if isinstance(indices, slice):
        some = neurons[indices] if (indices.step or 1) > 0 else tuple(neurons[indices])
    else:
        array, size = np.atleast_1d(indices), len(neurons)
        if array.dtype == bool and array.shape == (size,):
            array = np.flatnonzero(array)
        if array.size and not (
            array.dtype.kind in "iu" and -size <= int(array.min()) and int(array.max()) < size
        ):
            fix = f"give a slice, a mask, or whole numbers below {size}"
            raise UsageError(f"these are not indices of the neurons of {whose}; {fix}")
        some = tuple(neurons[place] for place in array.ravel().tolist())
        if len(set(some)) < len(some):
            raise UsageError(f"this chooses a neuron of {whose} twice; give each index once")
    if not some:
        raise UsageError(f"this chooses none of the {len(neurons)} neurons of {whose}; choose at least one")
    return some


def lasting(indices: Indices, size: int) -> Mask | slice | range | None:
    """Return a choice among `size` neurons if a model file can spell it other than by a list.

    Only a slice without an end stays a slice, since one with an end must not be cut short by a smaller size.
    """
    if isinstance(indices, Mask):
        # A script may go on to move the array that is its anchor.
        return deepcopy(indices)
    if not isinstance(indices, slice | range):
        return None
    start, step = int(indices.start or 0), int(indices.step or 1)
    if start < 0 or step < 0:
        return None
    if indices.stop is None:
        return slice(start, None, step)
    return range(start, int(indices.stop), step) if 0 <= indices.stop <= size else None


def lasting_of_all(indices: Indices, size: int) -> Mask | range | None:
    """The same for a choice of all `size` neurons. `None` if it means all, however many they are."""
    if isinstance(indices, slice) and max(abs(indices.start or 0), indices.stop or 0) > size:
        # It says "at most so many", which a model cannot spell.
        return None
    choice = lasting(indices, size)
    return None if isinstance(choice, slice) else choice or range(size)


def indices_tree(indices: Indices) -> object:
    """Spell a slice, a mask or indices. What is wrong with them is left to the model's checks."""
    if isinstance(indices, Mask):
        return indices
    if isinstance(indices, slice | range):
        keys = {"start": indices.start, "stop": indices.stop, "step": indices.step}
        return {key: value for key, value in keys.items() if value is not None}
    return np.asarray(indices).tolist()


def ascending_tree(indices: Indices) -> object:
    """Spell the same neurons as a model file wants them, which is with indices in ascending order."""
    order = sorting_order(indices)
    return indices_tree(indices if order is None else np.asarray(indices)[order])


def sorting_order(indices: Indices) -> NDArray[np.intp] | None:
    """Return the places of the indices from the lowest to the highest, or `None` if they need no sorting."""
    array = np.asarray([] if isinstance(indices, slice | range | Mask) else indices)
    is_unsorted = array.ndim == 1 and array.dtype.kind in "iu" and np.any(array[1:] < array[:-1])
    return np.argsort(array) if is_unsorted else None
