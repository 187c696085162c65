"""SONATA's HDF5 files of nodes, edges and spikes, as arrays whose types and lengths are checked."""

from __future__ import annotations

import contextlib
import os
import re
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, NoReturn

import numpy as np
from numpy.typing import NDArray

from ranvier._tree import Tree
from ranvier.activity import _optional
from ranvier.errors import ModelError
from ranvier.sonata._csv import first_that_is_no_id
from ranvier.sonata._places import warn, warn_of_pointnet

if TYPE_CHECKING:
    from pandas import DataFrame

Kind = Literal["node", "edge"]

# The columns that decide what is simulated. All others are only attributes.
READ_COLUMNS = {
    "node": ["model_type", "model_template", "model_processing", "dynamics_params"],
    "edge": [
        "model_template",
        "dynamics_params",
        "syn_weight",
        "nsyns",
        "delay",
        "weight_function",
        "receptor_type",
    ],
}
# The columns of a group's own `dynamics_params` have names that begin so.
OWN_PARAMETER = "dynamics_params/"
_NEEDS_NUMBERS = re.compile(r"/(syn_weight|nsyns|delay|dynamics_params/[^/]+)$")


@contextlib.contextmanager
def opened(path: Path, root: str) -> Iterator[Any]:
    """Give the group `root` of a file. Do nothing but read meanwhile, since other errors count as damage."""
    h5py = _optional("h5py")
    try:
        with h5py.File(path, "r") as file:
            if elsewhere := _kept_elsewhere("/", file) or file.visititems(_kept_elsewhere):
                raise ModelError(
                    f"{path} takes {elsewhere} from another file, which is not supported; store it here"
                )
            if not isinstance(file.get(root), h5py.Group):
                raise ModelError(f"{path} has no group /{root}; give a SONATA file of {root}")
            yield file[root]
    except ModelError:
        raise
    # These are all that h5py makes of the errors of HDF5.
    except (OSError, KeyError, RuntimeError, TypeError, ValueError) as error:
        cause = os.strerror(code) if (code := getattr(error, "errno", None)) else error
        raise ModelError(f"cannot read {path} as HDF5: {cause}") from None


def groups(parent: Any) -> dict[str, Any]:
    """Return the groups in a group."""
    return {name: it for name, it in _members(parent).items() if isinstance(it, _optional("h5py").Group)}


def refuse(item: Any, problem: str) -> NoReturn:
    """Raise an error about a group or a dataset."""
    raise ModelError(f"{item.file.filename}: {item.name} {problem}")


def numbers(group: Any, name: str, count: int | None = None) -> NDArray[Any]:
    """Return a dataset that is a list of numbers, and has `count` of them if that is given."""
    if not isinstance(dataset := _members(group).get(name), _optional("h5py").Dataset):
        refuse(group, f'has no dataset "{name}"; add it')
    if dataset.dtype.kind not in "iuf" or dataset.ndim != 1:
        kind = "text" if _optional("h5py").check_string_dtype(dataset.dtype) else dataset.dtype
        refuse(dataset, f"holds {kind} of the shape {dataset.shape}; give a flat list of numbers")
    if count not in (None, len(dataset)):
        refuse(dataset, f"has {len(dataset)} values for {count} rows; give one for each")
    return _values(dataset)


def ids(group: Any, name: str, count: int | None = None) -> NDArray[Any]:
    """Return such a dataset that has only whole numbers from 0."""
    values = numbers(group, name, count)
    if (wrong := first_that_is_no_id(values)) is not None:
        refuse(group[name], f"has {values[wrong]} in row {wrong}; give a whole number from 0")
    return values.astype(np.int64) if values.dtype.kind == "f" else values


def attribute(item: Any, name: str, default: str | None = None) -> str:
    """Return an attribute that is a text."""
    values = np.ravel(item.attrs.get(name, default)).tolist()
    if len(values) != 1 or not isinstance(values[0], str | bytes):
        refuse(item, f'has no attribute "{name}" that is one text; add it')
    return values[0].decode(errors="replace") if isinstance(values[0], bytes) else str(values[0])


def rows(population: Any, kind: Kind) -> DataFrame:
    """Return a row for each node or edge, with the columns of its group."""
    pd, type_ids = _optional("pandas"), ids(population, f"{kind}_type_id")
    count = len(type_ids)

    def column(name: str, default: NDArray[np.int64]) -> NDArray[Any]:
        return ids(population, name, count) if name in population else default

    own = {f"{kind}_type_id": type_ids}
    if kind == "node":
        own["node_id"] = column("node_id", np.arange(count))
    else:
        own |= {name: ids(population, name, count) for name in ("source_node_id", "target_node_id")}
    group_ids = column(f"{kind}_group_id", np.zeros(count, int))
    places = column(f"{kind}_group_index", np.arange(count))
    known = {*own, f"{kind}_group_id", f"{kind}_group_index"}
    others = {name: it for name, it in _datasets(population).items() if name not in known}
    own |= {name: _values(it) for name, it in others.items() if it.shape == (count,)}
    if kind == "edge" and "delay" in own:
        warn_of_pointnet(population.file.filename, "the delay beside the groups counts", "ignores it")

    parts, by_id = [], {name: it for name, it in groups(population).items() if name.isdigit()}
    has_groups = any(it.isdigit() for it in population)
    if kind == "edge" and count and not has_groups and "edge_group_id" in population:
        warn(f"{population.file.filename}: {population.name} has no groups, so no edge has values of its own")
    for group_id in np.unique(group_ids) if has_groups else ():
        if str(group_id) not in by_id:
            refuse(population, f'has no group "{group_id}", which its {kind}_group_id names; add it')
        chosen = np.flatnonzero(group_ids == group_id)
        columns = _group_columns(by_id[str(group_id)], places[chosen], kind)
        if kind == "edge" and columns and (places[chosen] != np.arange(len(chosen))).any():
            ours = "edge_group_index says which values an edge has"
            warn_of_pointnet(population.file.filename, ours, "may take them in their order")
        parts.append(
            pd.DataFrame({name: _cells(it) for name, it in columns.items() if name not in own}, chosen)
        )
    table: DataFrame = pd.DataFrame({name: _cells(it) for name, it in own.items()})
    return table.join(pd.concat(parts)) if parts else table


def _group_columns(group: Any, places: NDArray[Any], kind: Kind) -> Tree:
    def taken(dataset: Any) -> NDArray[Any]:
        if not dataset.shape:
            refuse(dataset, f"is no list; give a value for each {kind} of the group")
        if len(dataset) <= places.max():
            refuse(
                dataset,
                f"has {len(dataset)} values, but {kind}_group_index goes up to {places.max()}; add more",
            )
        values = np.asarray(_values(dataset)[places])
        # In a table, NaN would stand for a value that is left to the type.
        if _NEEDS_NUMBERS.search(dataset.name) and values.dtype.kind == "f" and np.isnan(values).any():
            refuse(dataset, f"has NaN in row {places[np.argwhere(np.isnan(values))[0, 0]]}; give a number")
        return values

    def decoded(name: str, words: Any) -> NDArray[Any]:
        codes = ids(group, name)[places]
        if not words.shape or len(words) <= codes.max():
            refuse(words, f"has no entry {codes.max()}, which {group[name].name} names; add it")
        return np.asarray(_values(words)[codes])

    inner, columns = groups(group), {}
    library = _datasets(inner.get("@library", {}))
    for name, dataset in _datasets(group).items():
        try:
            columns[name] = taken(dataset)
            if name in library:
                columns[name] = decoded(name, library[name])
        except ModelError as error:
            if name in READ_COLUMNS[kind]:
                raise
            columns.pop(name, None)
            warn(f'{error.message}. The attribute "{name}" is left out')
    # As a dataset, `dynamics_params` is a column that names a file for each row.
    parameters = _datasets(inner.get("dynamics_params", {}))
    return columns | {OWN_PARAMETER + name: taken(it) for name, it in parameters.items()}


def _members(group: Any) -> dict[str, Any]:
    members = dict(group.items())
    for name, member in members.items():
        if member is None:
            refuse(group, f'has a link "{name}" that leads nowhere; store the data there')
        if not isinstance(name, str):
            refuse(group, f"has a member {name!r} whose name is not in UTF-8; rename it")
    return members


def _datasets(group: Any) -> dict[str, Any]:
    return {name: it for name, it in _members(group).items() if isinstance(it, _optional("h5py").Dataset)}


def _values(dataset: Any) -> NDArray[Any]:
    """Widen single precision by its bits, as NEST gets it. Else a type's value would be rounded to it."""
    if _optional("h5py").check_string_dtype(dataset.dtype):
        return np.asarray(dataset.asstr("utf-8", errors="replace")[()])
    kind = np.float64 if dataset.dtype.kind == "f" else dataset.dtype.newbyteorder("=")
    return np.asarray(dataset[()], kind)


def _cells(values: NDArray[Any]) -> Any:
    """A cell may hold an array, such as a position or a time constant for each receptor."""
    if values.dtype.kind == "V":
        return values.tolist()
    return values if values.ndim == 1 else list(values)


def _kept_elsewhere(name: str, item: Any) -> str | None:
    """Name what HDF5 would read from another file. A private one could so end up in a shared store."""
    h5py = _optional("h5py")
    if isinstance(item, h5py.Dataset):
        return name if item.external or item.is_virtual else None
    members = item if isinstance(item, h5py.Group) else ()
    links = (it for it in members if isinstance(item.get(it, getlink=True), h5py.ExternalLink))
    return next((f"{name}/{it}".lstrip("/") for it in links), None)
