"""What the pictures share: colours, axes, and labels that stay apart however many there are."""

from __future__ import annotations

from collections.abc import Sequence
from itertools import accumulate, groupby
from typing import TYPE_CHECKING, Any, NamedTuple

from ranvier._arguments import expect
from ranvier.population import Population
from ranvier.reading import Run

if TYPE_CHECKING:
    from matplotlib.axes import Axes
    from matplotlib.axis import Axis
    from matplotlib.cm import ScalarMappable
    from matplotlib.colors import Colormap

# The report's colours.
BLUE, RED, GREY = "#2b62a8", "#c2452b", "#5d6878"
HEAT = ["#fffcf0", "#fbd680", "#ee823e", "#b8324c", "#5c1862", "#140c30"]
EXCITATORY = ["#dee9f6", "#70a0d4", "#103270"]
INHIBITORY = ["#fbe4db", "#e88464", "#861810"]

SERIES = [BLUE, RED, "#3d9c7c", "#e9a83a", "#8a5aa8", "#6fb7e0", "#1d2430", "#a0a8b4"]

MOST_NAMED_POPULATIONS = 24


class Band(NamedTuple):
    """A stretch of an axis that has one label."""

    name: str
    start: float
    stop: float


def axes(ax: Axes | None, width: float = 9, height: float = 4) -> Axes:
    """Return the axes to draw on."""
    if ax is None:
        # Importing pyplot takes a moment and picks a backend, which scripts that draw nothing are spared.
        import matplotlib.pyplot as plt

        ax = plt.subplots(figsize=(width, height), layout="constrained")[1]
    ax.spines[["top", "right"]].set_visible(False)
    return ax


def bands(populations: Sequence[Population], extents: Sequence[float]) -> list[Band]:
    """Lay populations end to end. Where there are many, neighbours in one area share a band."""
    few = len(populations) <= MOST_NAMED_POPULATIONS
    edges = [0, *accumulate(extents)]
    each = [Band(it.name if few else it.area, edges[i], edges[i + 1]) for i, it in enumerate(populations)]
    runs = (list(run) for _, run in groupby(each, lambda band: band.name))
    return [Band(run[0].name, run[0].start, run[-1].stop) for run in runs]


def label(axis: Axis, named: Sequence[Band]) -> None:
    """Name as many bands as the axis has room for."""
    box = axis.axes.get_window_extent()
    length_pt = (box.height if axis is axis.axes.yaxis else box.width) / axis.axes.figure.dpi * 72
    size_pt = 10 if len(named) * 14 < length_pt else 7
    least_gap = named[-1].stop * size_pt / length_pt
    shown: dict[float, str] = {}
    for band in named:
        middle = (band.start + band.stop) / 2
        if not shown or middle - next(reversed(shown)) >= least_gap:
            shown[middle] = band.name
    axis.set_ticks(list(shown), list(shown.values()), fontsize=size_pt, parse_math=False)
    axis.set_tick_params(length=0)


def ramp(colours: list[str]) -> Colormap:
    """Return a scale that passes through the colours."""
    from matplotlib.colors import LinearSegmentedColormap

    return LinearSegmentedColormap.from_list("ranvier", colours)


def log_key(ax: Axes, shaded: ScalarMappable, text: str, **style: Any) -> None:
    """Explain a logarithmic scale of colours, in plain numbers."""
    from matplotlib.ticker import LogLocator

    low, high = shaded.get_clim()
    ticks = LogLocator(subs=[1] if high > 300 * low else [1, 2, 5])
    ax.figure.colorbar(
        shaded, ax=ax, label=text, ticks=ticks, format="%g", pad=0.02, **style
    ).minorticks_off()


def legend(ax: Axes, **style: Any) -> None:
    """Put the key beside the data, never on it."""
    ax.legend(loc="upper left", bbox_to_anchor=(1, 1), frameon=False, fontsize="small", **style)


def say_empty(ax: Axes, why: str) -> Axes:
    """Explain why there is nothing to see."""
    ax.text(0.5, 0.5, why, ha="center", va="center", color=GREY, transform=ax.transAxes)
    ax.set_axis_off()
    return ax


def expect_run(run: object) -> None:
    """Refuse anything else, such as the spikes that were read from one."""
    expect("run", run, Run, "the Run itself, from which this reads what it draws")
