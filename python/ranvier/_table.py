"""Rows of results that print well without pandas."""

from __future__ import annotations

import html
from typing import TYPE_CHECKING, Any

from ranvier._text import printable
from ranvier.activity import _optional

if TYPE_CHECKING:
    import pandas

_MOST_ROWS_SHOWN = 40


class Table(list[dict[str, Any]]):
    """A list with a dictionary for each row."""

    @property
    def columns(self) -> list[str]:
        """The keys of all rows."""
        return list({key: None for row in self for key in row})

    def column(self, name: str) -> list[Any]:
        """Return one value of each row, or `None` where a row lacks it."""
        if self and name not in self.columns:
            raise KeyError(f"there is no column {name!r}; choose from {', '.join(self.columns)}")
        return [row.get(name) for row in self]

    def to_dataframe(self) -> pandas.DataFrame:
        """Return the same rows for pandas."""
        table: pandas.DataFrame = _optional("pandas").DataFrame(list(self), columns=self.columns)
        return table

    def __repr__(self) -> str:
        cells = self._cells()
        widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
        lines = ("  ".join(map(str.ljust, row, widths)).rstrip() for row in cells)
        return "\n".join(lines) if self else "(no rows)"

    def _repr_html_(self) -> str:
        def line(tag: str, row: list[str]) -> str:
            return "<tr>" + "".join(f"<{tag}>{html.escape(cell)}</{tag}>" for cell in row) + "</tr>"

        header, *rows = self._cells()
        return f"<table>{line('th', header)}{''.join(line('td', row) for row in rows)}</table>"

    def _cells(self) -> list[list[str]]:
        """Return the header and the first rows as text. Columns that are empty are left out."""
        columns = [name for name in self.columns if any(row.get(name) is not None for row in self)]
        rows = [[_text(row.get(name)) for name in columns] for row in self[:_MOST_ROWS_SHOWN]]
        more = [f"and {len(self) - len(rows)} more", *[""] * (len(columns) - 1)]
        return [list(map(_text, columns)), *rows, *([more] if len(self) > len(rows) else [])]


def _text(value: object) -> str:
    text = "" if value is None else f"{value:.6g}" if isinstance(value, float) else str(value)
    return printable(text).replace("\n", "\\u000a")
