"""Tables of types and of spikes, as BMTK, a person or a spreadsheet writes them."""

from __future__ import annotations

import csv
import io
import re
from collections import Counter
from collections.abc import Collection
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING, Any, NoReturn

import numpy as np
from numpy.typing import NDArray

from ranvier.activity import _optional
from ranvier.errors import ModelError
from ranvier.sonata._places import read_text, warn

if TYPE_CHECKING:
    from pandas import DataFrame

_ANY_SPACE = r"\s+"
_SEPARATORS = _ANY_SPACE, ",", ";", "|"
# A spreadsheet writes an empty row as its separators.
_EMPTY_LINE = re.compile(r'^[ \t,;|"]+$', re.MULTILINE)
_NO_VALUE = ["NULL", "NONE", "None", "none"]


class Table:
    """A table whose header has the `required` columns. Its separator is the one that sets those apart.

    Args:
        path: The file.
        required: The columns that it must have.
        optional: The others that are read, and whose names should therefore be spelt right.
        may_lack_header: Whether a table may consist of the numbers in the `required` columns alone.

    Attributes:
        rows: They are numbered from 0.
    """

    def __init__(
        self, path: Path, required: list[str], optional: Collection[str], *, may_lack_header: bool = False
    ) -> None:
        self.path = path
        self._text = text = _EMPTY_LINE.sub("", read_text(path))
        self._first_row = 1
        if "\0" in text:
            line = text.count("\n", 0, text.index("\0")) + 1
            raise ModelError(f"{path}, line {line}: it has zero bytes; copy it again, or save it as UTF-8")
        if may_lack_header and re.match(r"\s*[\d.]", text):
            self._first_row, text = 0, f"{' '.join(required)}\n{text}"
        try:
            self.rows = self._parsed(text, self._separator(text, required))
        except (csv.Error, _optional("pandas").errors.ParserError) as error:
            cause = str(error).rpartition("C error: ")[2].strip()
            raise ModelError(
                f"cannot read {path} as a table: {cause}; check its separators and quotes"
            ) from None
        for name in self.rows.columns.difference([*required, *optional]):
            if not set(re.split(r"[,;|]", name)).isdisjoint(optional):
                self.refuse(-1, f'the header mixes separators, in "{name}"; use one kind throughout')
            if (meant := re.sub(r"[\s-]", "_", name.strip().lower())) in optional and meant not in self.rows:
                warn(
                    f'{path}: the column "{name}" has no effect, as in PointNet; write "{meant}" if it should'
                )

    def place(self, row: int) -> str:
        """Return the file and the line of a row, or with -1 those of the header."""
        lines = re.finditer(r"^.", self._text, re.MULTILINE)
        start = next((it.start() for it in islice(lines, max(row + self._first_row, 0), None)), 0)
        line = self._text.count("\n", 0, start) + 1
        return f"{self.path}, line {line}"

    def refuse(self, row: int, problem: str) -> NoReturn:
        """Raise an error about a row."""
        raise ModelError(f"{self.place(row)}: {problem}")

    def numbers(self, column: str) -> NDArray[np.float64]:
        """Return a column that has a number in each row."""
        values, wrong = as_numbers(self.rows[column])
        if wrong is not None:
            self.refuse(wrong, not_a_number(column, self.rows[column].iloc[wrong]))
        return values

    def ids(self, column: str) -> NDArray[np.int64]:
        """Return a column that has an id in each row."""
        values = self.numbers(column)
        if (wrong := first_that_is_no_id(values)) is not None:
            self.refuse(wrong, f"{column} is {values[wrong]:g}; give a whole number from 0")
        return values.astype(np.int64)

    def _separator(self, text: str, required: list[str]) -> str:
        if not (header := re.search(r"\S.*", text)):
            raise ModelError(f"{self.path} is empty; begin it with a header that has {_listed(required)}")
        names = {it: _fields(header[0], it) for it in _SEPARATORS}
        fitting = [it for it in _SEPARATORS if set(required) <= set(names[it])]
        if not fitting:
            lacking = min(([name for name in required if name not in it] for it in names.values()), key=len)
            self.refuse(
                -1,
                f"the header {header[0][:100]!r} lacks {_listed(lacking)}; the first line must name the "
                "columns in lower case, with spaces, tabs, commas or semicolons between them",
            )
        # Spaces may also follow another separator, as in "a, b".
        separator = next((it for it in fitting if it in ",;|" and it in header[0]), None)
        return separator or self._among_spaces(text, "\t" if "\t" in header[0] else " ")

    def _among_spaces(self, text: str, single: str) -> str:
        """Tell two kinds of table apart: people align columns, and programs leave fields empty."""
        if single == " " and not re.search(r"  |\t|^ | $", text, re.MULTILINE):
            return single
        lines = [it for it in text.split("\n") if it]
        counts = [len(_fields(it, _ANY_SPACE)) for it in lines]
        if len(set(counts)) == 1:
            return _ANY_SPACE
        header, *rows = csv.reader(lines, delimiter=single)
        is_regular = all(header[1:-1]) and all(len(it) <= len(header) for it in rows)
        if not is_regular or any(("\t" in it) != (single == "\t") for it in lines):
            row = next(at for at, it in enumerate(counts[1:]) if it != counts[0])
            self.refuse(
                row,
                f"the number of fields is {counts[row + 1]}, and in the header {counts[0]}; "
                "write NULL where one is empty, and quotes around one that has spaces",
            )
        return single

    def _parsed(self, text: str, separator: str) -> DataFrame:
        lines = (it[0] for it in re.finditer(r".+", text))
        header, first = (_fields(next(lines, ""), separator) for _ in range(2))
        for name in (name for name, count in Counter(header).items() if name and count > 1):
            self.refuse(-1, f'the header has "{name}" twice; remove one of these columns')
        # Pandas refuses any later row that is too long, but it would take the first one's start for an index.
        if len(first) > len(header):
            self.refuse(
                0,
                f"the number of fields is {len(first)}, and in the header {len(header)}; "
                "write numbers with a decimal point, and quotes around a field that holds the separator",
            )
        last = text.rpartition("\n")[2]
        # An odd quote may end a field of several lines.
        if last and not last.count('"') % 2 and (count := len(_fields(last, separator))) < len(header):
            raise ModelError(
                f"{self.path} ends after {count} of a row's {len(header)} fields, as if cut short; "
                "copy it again, or end its last line"
            )
        options = {"sep": separator, "na_values": _NO_VALUE, "skipinitialspace": separator != " "}
        rows: DataFrame = _optional("pandas").read_csv(io.BytesIO(text.encode()), low_memory=False, **options)
        for label, column in rows.select_dtypes(exclude=["number", "bool"]).items():
            padded = [it for it in column.unique() if isinstance(it, str) and it != it.strip()]
            if padded:
                rows[label] = column.replace({it: it.strip() for it in padded})
        return rows.rename(columns=str.strip)


def as_numbers(values: Any) -> tuple[NDArray[np.float64], int | None]:
    """Convert a series, and say where it first has something other than a finite number."""
    if values.dtype.kind not in "iufb":
        values = _optional("pandas").to_numeric(values.astype(str), errors="coerce")
    numbers = values.to_numpy(np.float64)
    return numbers, _first(~np.isfinite(numbers))


def not_a_number(name: str, value: object) -> str:
    """Say what is wrong with a value that should be a finite number."""
    if isinstance(value, float) and np.isnan(value):
        return f'"{name}" has no value; give a number'
    fix = (
        "a decimal point in place of the comma"
        if re.fullmatch(r"-?\d+,\d+", str(value))
        else "one finite number"
    )
    shown = ascii(value) if isinstance(value, str) else value
    return f"{name} is {shown}, which is not a number that can be used; write {fix}"


def first_that_is_no_id(values: NDArray[Any]) -> int | None:
    """Return where numbers first have one that is negative, too large or not whole."""
    is_whole = np.floor(values) == values if values.dtype.kind == "f" else True
    return _first(~((values >= 0) & (values < 2.0**63) & is_whole))


def _first(holds: NDArray[np.bool_]) -> int | None:
    return int(holds.argmax()) if holds.any() else None


def _fields(line: str, separator: str) -> list[str]:
    if separator == _ANY_SPACE:
        return next(csv.reader([line.replace("\t", " ").strip(" ")], delimiter=" ", skipinitialspace=True))
    fields = next(csv.reader([line], delimiter=separator, skipinitialspace=separator != " "))
    return [it.strip() for it in fields]


def _listed(names: list[str]) -> str:
    return " and ".join(f'"{it}"' for it in names)
