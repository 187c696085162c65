"""The nodes or the edges of one type, with what its row in the table of types adds to them."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, NoReturn

import numpy as np
from numpy.typing import NDArray

from ranvier.errors import ModelError
from ranvier.sonata import _hdf5
from ranvier.sonata._config import MODEL_FOLDERS, Config, Entry
from ranvier.sonata._csv import Table, as_numbers, not_a_number
from ranvier.sonata._hdf5 import READ_COLUMNS, Kind
from ranvier.sonata._places import within

if TYPE_CHECKING:
    from pandas import DataFrame


@dataclass(frozen=True)
class Rows:
    """Nodes or edges of one type. What a row has of its own overrides what its type has.

    Attributes:
        kind: Which of the two.
        table: Its index is the row in the HDF5 file.
        population: The name of their SONATA population.
        ends: For edges, the names of the populations at their `source` and their `target`.
        file: The HDF5 file.
        own: For each column of that file, which of its rows have a value there.
        line: The file and the line of their type, or else the HDF5 file.
        label: What messages call them.
    """

    kind: Kind
    table: DataFrame
    population: str
    ends: dict[str, str]
    file: str
    own: dict[str, NDArray[np.bool_]]
    line: str
    label: str

    def place(self, column: str, at: int = 0) -> str:
        """Say where the value of a column comes from, in the row `at` of the table."""
        row = self.table.index[at]
        is_own = column in self.own and self.own[column][row]
        return f"{self.file}, row {row}: {self.label}" if is_own else f"{self.line}: {self.label}"

    def refuse(self, column: str, problem: str, at: int = 0) -> NoReturn:
        """Raise an error about the value of a column."""
        raise ModelError(f"{self.place(column, at)}: {problem}")

    def words(self, column: str) -> Any:
        """Return a column as texts, in which a missing one is empty."""
        return self.table[column].map(str, na_action="ignore").fillna("").str.strip()

    def word(self, column: str) -> str | None:
        """Return the text that all rows have in a column, if they have one."""
        if column not in self.table:
            return None
        values = self.table[column]
        # The words of a type are the same in all its rows, which can be millions.
        first, *others = self.words(column).unique() if column in self.own else [str(values.iloc[0]).strip()]
        if others:
            self.refuse(
                column, f'"{column}" differs within this type, which is not supported; give each a type'
            )
        return first or None

    def numbers(self, column: str, default: float = np.nan) -> NDArray[np.float64]:
        """Return a column that has a number in each row, or else a `default`."""
        if column not in self.table:
            if np.isnan(default):
                self.refuse(column, f'there is no "{column}"; add it to the {self.kind}s or to their type')
            return np.full(len(self.table), default)
        given = filled(self.table[column], default)
        values, wrong = as_numbers(given)
        if wrong is not None:
            self.refuse(column, not_a_number(column, given.iloc[wrong]), wrong)
        return values

    def parameters(self, config: Config) -> Entry | None:
        """Read the file that `dynamics_params` names."""
        if (file := self.word("dynamics_params")) is None:
            return None
        with within(f"{self.place('dynamics_params')}: dynamics_params"):
            return config.parameters(MODEL_FOLDERS[self.kind], file)


def read(entry: Entry, kind: Kind) -> Iterator[Rows]:
    """Yield the rows of each type in each population of one entry of the configuration's `networks`."""
    path, types_file = entry[f"{kind}s_file"].existing_file(), entry[f"{kind}_types_file"]
    types = Table(types_file.existing_file(), [f"{kind}_type_id"], READ_COLUMNS[kind]) if types_file else None
    with _hdf5.opened(path, f"{kind}s") as root:
        names = list(_hdf5.groups(root))
        if len(root) and not names:
            _hdf5.refuse(root, "has no group for a population; move its datasets into one")
    for name in names:
        with _hdf5.opened(path, f"{kind}s") as root:
            if not len(root[name]):
                continue
            table = _hdf5.rows(root[name], kind)
            ends = ("source", "target") if kind == "edge" and len(table) else ()
            at_ends = {it: _hdf5.attribute(root[name][f"{it}_node_id"], "node_population") for it in ends}
        own = {str(key): it.notna().to_numpy() for key, it in table.items()}
        for type_id, rows in table.groupby(f"{kind}_type_id"):
            label, line, shared = f'{kind}s "{name}": type {type_id}', str(path), {}
            if types:
                with within(f"{path}: {label}"):
                    row = _row_of(types, kind, type_id, name)
                line, shared = (
                    types.place(row),
                    types.rows.iloc[[row]].dropna(axis="columns").to_dict("records")[0],
                )
            rows = rows.dropna(axis="columns", how="all")
            own_columns = {key: it for key, it in own.items() if key in rows}
            rows = rows.assign(
                **{str(key): filled(rows[key], it) if key in rows else it for key, it in shared.items()}
            )
            yield Rows(kind, rows, name, at_ends, str(path), own_columns, line, label)


def filled(values: Any, default: Any) -> Any:
    """Return a series with a `default` of any type where it has no value."""
    return values.astype(object).where(values.notna(), default).infer_objects() if values.hasnans else values


def _row_of(types: Table, kind: Kind, type_id: Any, population: str) -> int:
    """A column `population` chooses among types with one id. Otherwise it is an attribute like any other."""
    found = np.flatnonzero(types.ids(f"{kind}_type_id") == type_id)
    if not len(found):
        raise ModelError(f"no row of {types.path} has this {kind}_type_id; add one")
    if len(found) > 1 and "population" in types.rows:
        own = found[types.rows["population"].iloc[found].astype(str) == population]
        found = own if len(own) else found
    if len(found) > 1:
        types.refuse(found[1], f"there are two {kind} types with the id {type_id}; give each its own")
    return int(found[0])
