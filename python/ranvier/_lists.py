"""The connection lists of a model that have no file of the user's behind them.

A list from arrays is held in memory, as the bytes of a Parquet file, so it goes wherever its model is copied
or pickled to. A list of a run is left in that run's store. Either becomes a file only while one is needed.
"""

import base64
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ranvier import _native
from ranvier._tree import Tree, parse, to_json
from ranvier._units import holds_unit
from ranvier.errors import ModelError
from ranvier.rules import FromArrays

# The keys that `Model.to_dict` adds to a list's summary, so that `Model.from_dict` finds the synapses.
CONTENTS, STORE = "parquet_base64", "store"


class Lists:
    """A model's tree has a summary of each list. This has the synapses, or knows the store that does."""

    def __init__(self) -> None:
        self._sources: dict[tuple[str, str], bytes | str] = {}

    def __len__(self) -> int:
        return len(self._sources)

    def add(self, arrays: FromArrays) -> Tree:
        """Hold a list, sorted by target, and return its rule."""
        neurons = neuron_column("source", arrays.source), neuron_column("target", arrays.target)
        own = {"weight": arrays.weight, "delay": arrays.delay}
        weight, delay = (None if it is None else _reals(name, it) for name, it in own.items())
        values = [(name, _reals(name, it)) for name, it in sorted((arrays.values or {}).items())]
        if taken := [name for name, _ in values if name in ("source", "target", "repeat", *own)]:
            raise ModelError(f"a list has its own use for the name {taken[0]}; call these values otherwise")
        with TemporaryDirectory(prefix="ranvier-") as folder:
            path = Path(folder, "synapses.parquet")
            summary = parse(_native.write_list(path, *neurons, weight, delay, values))
            self._sources[_identity(summary)] = path.read_bytes()
        return {"list": {**summary, "file": _file_name(summary)}}

    def update(self, other: "Lists") -> None:
        """Hold those of another too."""
        self._sources = other._sources | self._sources

    def of(self, tree: Tree) -> "Lists":
        """Return those that `tree` uses, and take out of it what `embed` or `point_to_store` put in."""
        used = Lists()
        for summary in _summaries(tree):
            source = summary.pop(STORE, None)
            if CONTENTS in summary:
                source = base64.b64decode(summary.pop(CONTENTS))
            if source := source or self._sources.get(_identity(summary)):
                used._sources[_identity(summary)] = source
        return used

    def embed(self, tree: Tree) -> Tree:
        """Add to `tree` all that it takes to get the lists back, as plain text, and return it."""
        for summary in _summaries(tree):
            match self._sources.get(_identity(summary)):
                case bytes(contents):
                    summary[CONTENTS] = base64.b64encode(contents).decode()
                case str(store):
                    summary[STORE] = store
        return tree

    def as_files(self, tree: Tree, folder: Path) -> Tree:
        """Return the model with lists that can be read for as long as the temporary `folder` lasts."""
        return _with_lists(tree, lambda summary: {**summary, "file": str(self._file(summary, folder))})

    def copy_out(self, tree: Tree, folder: Path, home: Path) -> Tree:
        """Copy our lists to `folder`, and return the model as a file in the folder `home` should hold it."""

        def name(summary: Tree) -> object:
            path = self._kept_or_own(summary, folder)
            file = str(path.relative_to(home) if path.is_relative_to(home) else path)
            return {"file": file, "renumbered": True} if summary.get("renumbered") else file

        return _with_lists(tree, name)

    def for_later(self, tree: Tree, folder: Path) -> Tree:
        """The same, but with the digest of each list, so that a file which changes meanwhile is refused."""

        def pinned(summary: Tree) -> Tree:
            return {**summary, "file": str(self._kept_or_own(summary, folder))}

        return _with_lists(tree, pinned)

    def _kept_or_own(self, summary: Tree, folder: Path) -> Path:
        return self._keep(summary, folder) if _identity(summary) in self._sources else _own_file(summary)

    def _keep(self, summary: Tree, folder: Path) -> Path:
        # Named by its rows and never rewritten, since a live run may be reading it.
        kept = folder / _file_name(summary)
        if not kept.exists():
            folder.mkdir(parents=True, exist_ok=True)
            with TemporaryDirectory(prefix=".ranvier-", dir=folder) as drafts:
                Path(shutil.copyfile(self._file(summary, Path(drafts)), Path(drafts, kept.name))).rename(kept)
        return kept

    def _file(self, summary: Tree, folder: Path) -> Path:
        match self._sources.get(_identity(summary)):
            case bytes(contents):
                # A simulation spells its model out many times, and always into the same folder.
                if not (path := folder / f"{'-'.join(_identity(summary))}.parquet").exists():
                    (draft := path.with_suffix(".draft")).write_bytes(contents)
                    draft.rename(path)
                return path
            case str(store):
                return _native.fetch_list(store, to_json(summary), folder)
        return _own_file(summary)


def _own_file(summary: Tree) -> Path:
    """Return the user's file of a list, unless another list has been written to it since."""
    _native.check_list(to_json(summary))
    return Path(summary["file"])


def point_to_store(tree: Tree, store: str) -> Tree:
    """Return a run's model with a note at each list that its synapses are in `store`."""
    return _with_lists(tree, lambda summary: {**summary, STORE: store})


def _summaries(tree: Tree) -> Iterator[Tree]:
    return (it["rule"]["list"] for it in tree.get("projections", []) if _is_listed(it))


def _with_lists(tree: Tree, change: Callable[[Tree], object]) -> Tree:
    if "projections" not in tree:
        return tree
    projections = [
        {**it, "rule": {"list": change(it["rule"]["list"])}} if _is_listed(it) else it
        for it in tree["projections"]
    ]
    return {**tree, "projections": projections}


def _is_listed(projection: Tree) -> bool:
    return isinstance(projection["rule"], dict) and "list" in projection["rule"]


def _identity(summary: Tree) -> tuple[str, str]:
    return summary["digest"], summary["layout"]


def _file_name(summary: Tree) -> str:
    return f"synapses-{summary['digest']}.parquet"


def neuron_column(name: str, values: ArrayLike) -> NDArray[np.uint32]:
    """Return the sources or the targets of a list, as the whole numbers that they must be."""
    column = _column(name, values)
    with np.errstate(invalid="ignore"):
        neurons = np.ascontiguousarray(column, np.uint32)
    if (wrong := np.flatnonzero(neurons != column)).size:
        problem = f"{name}[{wrong[0]}] is {column[wrong[0]]}"
        raise ModelError(f"{problem}; give whole numbers that count from 0 within the population")
    return neurons


def check_unmasked(values: ArrayLike) -> None:
    """Refuse masked entries. As a plain array, they would be the numbers below the mask."""
    if np.ma.is_masked(values):
        raise ModelError("this array has masked entries; say what they stand for, as with `.filled(0)`")


def _reals(name: str, values: ArrayLike) -> NDArray[np.float64]:
    return np.ascontiguousarray(_column(name, values), np.float64)


def _column(name: str, values: ArrayLike) -> NDArray[np.generic]:
    if holds_unit(values):
        raise ModelError(f"{name} has a unit; give plain numbers in ms, mV, pA or nS")
    check_unmasked(values)
    column = np.asarray(values)
    if column.ndim != 1 or column.dtype.kind not in "iuf":
        raise ModelError(f"{name} is not a flat array of numbers; give one number for each synapse")
    return column
