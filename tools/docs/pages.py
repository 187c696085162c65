"""Put the figures of docs/measurements.toml into the README and the docs, as tables and plots.

That file says how a table is written, and how a page asks for it.
"""

import os
import re
import tomllib
from pathlib import Path
from statistics import median
from typing import Any, TypeAlias

from matplotlib.figure import Figure

ROOT = Path(__file__).resolve().parents[2]
PLOTS = ROOT / "docs/images/measured"
BLOCK = re.compile(r"^(<!-- measured: (\w+) -->\n).*?^(<!-- end -->)$", re.MULTILINE | re.DOTALL)
COLOURS = ["#2b62a8", "#a0a8b4", "#c2452b", "#3d9c7c", "#e9a83a"]

Table: TypeAlias = dict[str, Any]
Cell: TypeAlias = str | float | list[float]


def read_tables() -> dict[str, Table]:
    return tomllib.loads((ROOT / "docs/measurements.toml").read_text())


def pages() -> list[Path]:
    return [ROOT / "README.md", *sorted((ROOT / "docs").glob("*.md"))]


def text_of(cell: Cell) -> str:
    if isinstance(cell, list):
        return f"{text_of(min(cell))} to {text_of(max(cell))}"
    return cell if isinstance(cell, str) else f"{cell:,g}"


def markdown(name: str, table: Table, page: Path) -> str:
    """The caption, the plot, the table, the commit and the command. The README gets no plot."""
    columns = list(zip(*table["rows"], strict=True))
    rule = ["---" if all(isinstance(cell, str) for cell in column) else "--:" for column in columns]
    rows = [table["columns"], rule, *([text_of(cell) for cell in row] for row in table["rows"])]
    parts = [table["caption"], "\n".join(f"| {' | '.join(row)} |" for row in rows)]
    if "plot" in table and page.name != "README.md":
        picture = os.path.relpath(PLOTS / f"{name}.png", page.parent)
        parts.insert(1, f"![Bars of the {table['plot']['axis']}, as in the table below]({picture})")
    again = f" To measure it again: `{table['command']}`" if "command" in table else ""
    parts.append(f"Measured at {table['commit']}.{again}")
    return "\n" + "\n\n".join(parts) + "\n\n"


def filled_in(page: Path, tables: dict[str, Table]) -> str:
    """The text of a page, with the present figures in its blocks."""
    return BLOCK.sub(lambda it: it[1] + markdown(it[2], tables[it[2]], page) + it[3], page.read_text())


def draw(table: Table) -> Figure:
    plot, rows = table["plot"], table["rows"]
    labels = plot.get("labels", [table["columns"][column] for column in plot["columns"]])
    thickness = 0.8 / len(labels)
    figure = Figure(figsize=(8, 1.1 + 0.27 * len(rows) * len(labels)), layout="constrained")
    axes = figure.subplots()
    for series, (column, label) in enumerate(zip(plot["columns"], labels, strict=True)):
        cells = {place: row[column] for place, row in enumerate(rows) if not isinstance(row[column], str)}
        runs = [cell if isinstance(cell, list) else [cell] for cell in cells.values()]
        heights = [place - 0.4 + (series + 0.5) * thickness for place in cells]
        axes.barh(heights, list(map(median, runs)), 0.9 * thickness, color=COLOURS[series], label=label)
        axes.hlines(heights, list(map(min, runs)), list(map(max, runs)), color="black", linewidth=1)
        for height, each in zip(heights, runs, strict=True):
            beside = {"xytext": (4, 0), "textcoords": "offset points", "va": "center", "fontsize": 9}
            axes.annotate(f"{median(each):.3g}", (max(each), height), **beside)  # type: ignore[arg-type]
    axes.set_yticks(range(len(rows)), [text_of(row[0]) for row in rows])
    axes.set(xlabel=plot["axis"], xscale="log" if plot.get("log") else "linear", ylim=(len(rows) - 0.5, -0.5))
    if all(text_of(row[0]).replace(",", "").isdigit() for row in rows):
        axes.set_ylabel(table["columns"][0])
    axes.xaxis.set_major_formatter("{x:g}")
    axes.margins(x=0.1)
    axes.tick_params(axis="y", length=0)
    axes.spines[["top", "right"]].set_visible(False)
    figure.legend(loc="outside upper right", ncols=len(labels), frameon=False)
    return figure


def main() -> None:
    tables = read_tables()
    for page in pages():
        page.write_text(filled_in(page, tables))
    PLOTS.mkdir(exist_ok=True)
    for old in PLOTS.glob("*.png"):
        old.unlink()
    for name, table in tables.items():
        if "plot" in table:
            draw(table).savefig(PLOTS / f"{name}.png", dpi=110)


if __name__ == "__main__":
    main()
