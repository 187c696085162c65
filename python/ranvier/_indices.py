"""Python's ways of choosing some neurons of a population, and how a model file spells them."""

from typing import TypeAlias

import numpy as np
from numpy.typing import ArrayLike

Indices: TypeAlias = slice | range | ArrayLike


def indices_tree(indices: Indices) -> object:
    """Spell a slice, a mask or indices. What is wrong with them is left to the model's checks."""
    if isinstance(indices, slice | range):
        keys = {"start": indices.start, "stop": indices.stop, "step": indices.step}
        return {key: value for key, value in keys.items() if value is not None}
    array = np.asarray(indices)
    return (np.flatnonzero(array) if array.dtype == bool else array).tolist()
