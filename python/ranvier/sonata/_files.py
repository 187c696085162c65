"""SONATA's files as tables: nodes, edges and spikes."""

from __future__ import annotations

import contextlib
import csv
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

import numpy as np

from ranvier._tree import Tree
from ranvier.activity import _optional
from ranvier.errors import ModelError
from ranvier.sonata._config import required

if TYPE_CHECKING:
    from pandas import DataFrame

Kind = Literal["node", "edge"]

# The columns of a group's own `dynamics_params` have names that begin so.
OWN_PARAMETER = "dynamics_params/"
_ANY_SPACE = r"\s+"


def populations(entry: Tree, kind: Kind) -> Iterator[tuple[str, Any]]:
    """Yield the name and the HDF5 group of each population in one entry of the configuration's `networks`."""
    with _open(required(entry, f"{kind}s_file"), f"{kind}s") as file:
        yield from file[f"{kind}s"].items()


def by_type(entry: Tree, population: Any, kind: Kind) -> Iterator[tuple[int, DataFrame]]:
    """Yield a table for each type of node or edge. What a row has of its own overrides what its type has."""
    types_file = entry.get(f"{kind}_types_file")
    name = Path(population.name).name
    known = _types(types_file, name, kind) if types_file else {}
    for type_id, rows in _rows(population, kind).groupby(f"{kind}_type_id"):
        if types_file and type_id not in known:
            raise ModelError(f'{kind} type {type_id!s} of "{name}" is missing from {types_file}; add it')
        shared = {key: it for key, it in known.get(type_id, {}).items() if not _optional("pandas").isna(it)}
        filled = {str(key): rows[key].fillna(it) if key in rows else it for key, it in shared.items()}
        yield int(str(type_id)), rows.assign(**filled).dropna(axis="columns", how="all")


def node_population(edges: Any, end: str) -> str:
    """Return the name of the nodes at the `source` or the `target` end of a population of edges."""
    name = edges[f"{end}_node_id"].attrs.get("node_population")
    if name is None:
        raise ModelError(f'{end}_node_id has no attribute "node_population"; add it')
    return _text(name)


def read_spikes(path: str, module: str) -> dict[str | None, DataFrame]:
    """Return the `node_ids` and `timestamps` in ms of each population, even a silent one."""
    if module == "csv":
        table = _read_csv(path, _ANY_SPACE)
        if not {"timestamps", "node_ids"} <= set(table.columns):
            raise ModelError(f'{path} lacks a header; begin it with "timestamps population node_ids"')
        is_named = "population" in table and table["population"].notna().any()
        needed = ["timestamps", "node_ids", "population"] if is_named else ["timestamps", "node_ids"]
        if table[needed].isna().any(axis=None):
            raise ModelError(f"a row of {path} lacks a field; give each a time, a population and a node")
        return {str(name): it for name, it in table.groupby("population")} if is_named else {None: table}
    with _open(path, "spikes") as file:
        groups = {None: file["spikes"]} if "gids" in file["spikes"] else dict(file["spikes"])
        return {name: _optional("pandas").DataFrame(_spike_columns(it)) for name, it in groups.items()}


def _types(path: str, population: str, kind: Kind) -> dict[Any, dict[Any, Any]]:
    types = {}
    for row in _read_csv(path, _separator(path)).to_dict("records"):
        if row.get("population", population) == population:
            if (type_id := row[f"{kind}_type_id"]) in types:
                raise ModelError(f"{path} has two {kind} types with the id {type_id}; give each its own")
            types[type_id] = row
    return types


def _spike_columns(group: Any) -> Tree:
    unit = _text(group["timestamps"].attrs.get("units", "ms"))
    if unit != "ms":
        raise ModelError(f'the timestamps in {group.file.filename} are in "{unit}"; give them in "ms"')
    return {
        "node_ids": group["gids" if "gids" in group else "node_ids"][()],
        "timestamps": _values(group["timestamps"]),
    }


def _rows(population: Any, kind: Kind) -> DataFrame:
    pd, h5py = _optional("pandas"), _optional("h5py")
    own = {name: _values(it) for name, it in population.items() if isinstance(it, h5py.Dataset)}
    count = len(own[f"{kind}_type_id"])
    group_ids, places = (
        own.pop(f"{kind}_group_id", np.zeros(count, int)),
        own.pop(f"{kind}_group_index", np.arange(count)),
    )
    if kind == "node":
        own.setdefault("node_id", np.arange(count))
    parts = []
    for group_id in np.unique(group_ids):
        rows = np.flatnonzero(group_ids == group_id)
        columns = _group_columns(population[str(group_id)]) if str(group_id) in population else {}
        taken = {name: it[places[rows]] for name, it in columns.items()}
        # A cell may hold an array, such as a position or a time constant for each receptor.
        parts.append(
            pd.DataFrame({name: it if it.ndim == 1 else list(it) for name, it in taken.items()}, rows)
        )
    table: DataFrame = pd.DataFrame(own)
    return table.join(pd.concat(parts)) if parts else table


def _group_columns(group: Any) -> Tree:
    h5py = _optional("h5py")
    columns = {name: _values(it) for name, it in group.items() if isinstance(it, h5py.Dataset)}
    for name, words in group.get("@library", {}).items():
        columns[name] = _values(words)[columns[name]]
    # As a column, `dynamics_params` names a file for each row.
    parameters = {} if "dynamics_params" in columns else group.get("dynamics_params", {})
    return columns | {OWN_PARAMETER + name: _values(it) for name, it in parameters.items()}


def _values(dataset: Any) -> Any:
    """Widen single precision by its bits, as NEST gets it. Else a type's value would be rounded to it."""
    if _optional("h5py").check_string_dtype(dataset.dtype):
        return dataset.asstr()[()]
    return np.asarray(dataset[()], np.float64) if dataset.dtype.kind == "f" else dataset[()]


@contextlib.contextmanager
def _open(path: str, root: str) -> Iterator[Any]:
    try:
        file = _optional("h5py").File(path, "r")
    except OSError as error:
        raise ModelError(f"cannot read {path} as HDF5: {error}") from None
    with file:
        if elsewhere := _kept_elsewhere("/", file) or file.visititems(_kept_elsewhere):
            raise ModelError(
                f"{path} takes {elsewhere} from another file, which is not supported; store the data in it"
            )
        if root not in file:
            raise ModelError(f"{path} has no group /{root}; give a SONATA file of {root}")
        yield file


def _kept_elsewhere(name: str, item: Any) -> str | None:
    """Name what HDF5 would read from another file. A private one could so end up in a shared store."""
    h5py = _optional("h5py")
    if isinstance(item, h5py.Dataset):
        return name if item.external or item.is_virtual else None
    members = item if isinstance(item, h5py.Group) else ()
    links = (it for it in members if isinstance(item.get(it, getlink=True), h5py.ExternalLink))
    return next((f"{name}/{it}".lstrip("/") for it in links), None)


def _separator(path: str) -> str:
    """Tell the two kinds of table apart: people align columns with spaces, and BMTK leaves fields empty."""
    try:
        lines = [it for it in Path(path).read_text(encoding="utf-8").splitlines() if it.strip()]
    except (OSError, ValueError) as error:
        raise ModelError(f"cannot read {path}: {error}") from None
    words = csv.reader((it.replace("\t", " ").strip() for it in lines), delimiter=" ", skipinitialspace=True)
    if len(set(map(len, words))) <= 1:
        return _ANY_SPACE
    header, *rows = csv.reader(lines, delimiter=" ")
    if all(header[1:-1]) and all(len(it) <= len(header) for it in rows) and "\t" not in "".join(lines):
        return " "
    raise ModelError(f"the rows of {path} differ in their number of fields; write NULL where one is empty")


def _read_csv(path: str, separator: str) -> DataFrame:
    options = {"sep": separator, "na_values": ["NULL", "NONE", "None", "none"]}
    try:
        table: DataFrame = _optional("pandas").read_csv(path, **options)
    except (OSError, ValueError) as error:
        raise ModelError(f"cannot read {path}: {error}") from None
    return table


def _text(value: object) -> str:
    return value.decode() if isinstance(value, bytes) else str(value)
