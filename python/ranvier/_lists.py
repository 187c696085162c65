"""Connection lists that were given as arrays. Ranks read files, so each becomes one."""

import shutil
import uuid
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ranvier import _native
from ranvier._tree import Tree
from ranvier.errors import ModelError
from ranvier.rules import FromArrays


class Lists:
    """Files that last as long as some model uses them."""

    def __init__(self) -> None:
        self._folder: TemporaryDirectory[str] | None = None

    def write(self, arrays: FromArrays) -> Path:
        """Write a list, sorted by target."""
        self._folder = self._folder or TemporaryDirectory(prefix="ranvier-lists-")
        path = Path(self._folder.name, f"{uuid.uuid4()}.parquet")
        source, target = _neurons("source", arrays.source), _neurons("target", arrays.target)
        _native.write_list(
            path, source, target, _reals("weight", arrays.weight), _reals("delay", arrays.delay)
        )
        return path

    def copy_out(self, tree: Tree, folder: Path, home: Path) -> Tree:
        """Copy our lists to `folder`, and return the model as a file in the folder `home` should hold it."""
        if "projections" not in tree:
            return tree
        return {**tree, "projections": [self._copy_out(it, folder, home) for it in tree["projections"]]}

    def _copy_out(self, projection: Tree, folder: Path, home: Path) -> Tree:
        if not isinstance(rule := projection["rule"], dict) or "list" not in rule:
            return projection
        path = Path(rule["list"]["file"])
        if self._folder and path.is_relative_to(self._folder.name):
            # Named by its rows and never rewritten, since a live run may be reading it.
            kept = folder / f"synapses-{rule['list']['digest']}.parquet"
            if not kept.exists():
                folder.mkdir(parents=True, exist_ok=True)
                Path(shutil.copyfile(path, folder / f".{path.name}")).rename(kept)
            path = kept
        name = path.relative_to(home) if path.is_relative_to(home) else path
        return {**projection, "rule": {"list": str(name)}}


def _neurons(name: str, values: ArrayLike) -> NDArray[np.uint32]:
    column = _column(name, values)
    with np.errstate(invalid="ignore"):
        neurons = np.ascontiguousarray(column, np.uint32)
    if (wrong := np.flatnonzero(neurons != column)).size:
        problem = f"{name}[{wrong[0]}] is {column[wrong[0]]}"
        raise ModelError(f"{problem}; give whole numbers that count from 0 within the population")
    return neurons


def _reals(name: str, values: ArrayLike | None) -> NDArray[np.float64] | None:
    return None if values is None else np.ascontiguousarray(_column(name, values), np.float64)


def _column(name: str, values: ArrayLike) -> NDArray[np.generic]:
    column = np.asarray(values)
    if column.ndim != 1 or column.dtype.kind not in "iuf":
        raise ModelError(f"{name} is not a flat array of numbers; give one number for each synapse")
    return column
