"""Python's ways of choosing some neurons of a population, and how a model file spells them."""

from dataclasses import dataclass
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ranvier.errors import UsageError
from ranvier.spatial.masks import Mask

Indices: TypeAlias = slice | range | ArrayLike | Mask

Places: TypeAlias = range | NDArray[np.intp]
"""Indices that have been checked, each once. A `range` ascends."""


def chosen(size: int, indices: slice | range | ArrayLike, whose: str) -> Places:
    """Return the places among `size` that a slice, an index, indices or a mask chooses, in that order."""
    if type(indices) is int and -size <= indices < size:
        return np.array([indices % size])
    if isinstance(indices, range) and indices.step > 0 and indices.start >= 0 and indices.stop <= size:
        indices = slice(indices.start, max(indices.stop, 0), indices.step)
    if isinstance(indices, slice):
        places = range(size)[indices]
        return places if places.step > 0 else as_array(places)
    array = np.atleast_1d(list(indices) if isinstance(indices, set | frozenset) else indices)
    if array.dtype == bool and array.shape == (size,):
        return np.flatnonzero(array)
    if array.size and not (
        array.dtype.kind in "iu" and -size <= int(array.min()) and int(array.max()) < size
    ):
        fix = f"give a slice, a mask, or whole numbers below {size}"
        raise UsageError(f"these are not indices of the neurons of {whose}; {fix}")
    array = array.astype(np.intp).ravel() % max(size, 1)
    if not ascends(array) and not ascends(np.sort(array)):
        raise UsageError(f"this chooses a neuron of {whose} twice; give each index once")
    return array


def taken(some: Places, places: Places) -> Places:
    """Return those of `some` that are at these places."""
    if not isinstance(some, range):
        return some[as_index(places)]
    if not isinstance(places, range):
        return some.start + some.step * places
    chosen = some[as_slice(places)]
    return range(chosen.start, max(chosen.start, min(chosen.stop, some.stop)), chosen.step)


def ascends(places: Places) -> bool:
    """Return whether each is higher than the one before."""
    return isinstance(places, range) or bool((places[1:] > places[:-1]).all())


def as_array(places: Places) -> NDArray[np.intp]:
    """List a range."""
    return np.arange(places.start, places.stop, places.step) if isinstance(places, range) else places


def as_slice(places: range) -> slice:
    """Return the slice that chooses the same."""
    return slice(places.start, places.stop, places.step)


def as_index(places: Places) -> slice | NDArray[np.intp]:
    """Return what indexes an array most quickly."""
    return as_slice(places) if isinstance(places, range) else places


def follows_size(indices: Indices, size: int) -> bool:
    """Return whether it is a slice that runs to the end of `size` neurons, and would take in more of them."""
    if not isinstance(indices, slice) or (indices.step or 1) < 0:
        return False
    is_from_the_front = not -size <= (indices.start or 0) < 0
    return is_from_the_front and (indices.stop is None or indices.stop > size)


def largest_size(choice: slice, size: int) -> int | None:
    """Return up to which size a slice that `follows_size` means what a model file spells for it now.

    A file has no slice that ends beyond its population, so it gets one without an end, or no neurons.
    """
    start, step = int(choice.start or 0), int(choice.step or 1)
    if start >= size:
        return start
    limits = [-start] if start < 0 else []
    if choice.stop is not None:
        wanted = range(max(start, 0), choice.stop, step)
        limits.append(wanted[-1] + step)
    return min(limits, default=None)


def is_empty(indices: object) -> bool:
    """Return whether these are indices, a mask or a slice that choose no neuron of any population."""
    if isinstance(indices, slice | range):
        return (
            indices.stop is not None and 0 <= indices.stop <= (indices.start or 0) and (indices.step or 1) > 0
        )
    array = np.asarray(0 if isinstance(indices, Mask) else indices)
    return array.ndim == 1 and (not array.size or (array.dtype == bool and not array.any()))


def indices_tree(indices: Indices) -> object:
    """Spell a slice, a mask or indices. What is wrong with them is left to the model's checks."""
    if isinstance(indices, Mask):
        return indices
    if isinstance(indices, slice | range):
        keys = {"start": indices.start, "stop": indices.stop, "step": indices.step}
        return {key: value for key, value in keys.items() if value is not None}
    return np.asarray(indices).tolist()


def from_tree(neurons: Any) -> Any:
    """Return the `Indices` that the `neurons` of a model file spell."""
    if not isinstance(neurons, dict):
        return neurons
    if neurons.keys() <= {"start", "stop", "step"}:
        return slice(*(neurons.get(key) and int(neurons[key]) for key in ("start", "stop", "step")))
    return _SpeltRegion(neurons)


@dataclass(frozen=True)
class _SpeltRegion(Mask):
    tree: Any

    def to_tree(self) -> Any:
        return self.tree


def ascending_tree(indices: Indices) -> object:
    """Spell the same neurons as a model file wants them, which is with indices in ascending order."""
    order = sorting_order(indices)
    return indices_tree(indices if order is None else np.asarray(indices)[order])


def sorting_order(indices: Indices) -> NDArray[np.intp] | None:
    """Return the places of the indices from the lowest to the highest, or `None` if they need no sorting."""
    array = np.asarray([] if isinstance(indices, slice | range | Mask) else indices)
    is_unsorted = array.ndim == 1 and array.dtype.kind in "iu" and np.any(array[1:] < array[:-1])
    return np.argsort(array) if is_unsorted else None
