"""`nest.raster_plot`: spikes over time, with their rate below."""

from __future__ import annotations

import os
from typing import Any

import numpy as np

from ranvier.nest._errors import NESTError
from ranvier.nest._node_collection import NodeCollection
from ranvier.nest._recorded import rows_in, rows_of

__all__ = [
    "extract_events",
    "from_data",
    "from_device",
    "from_file",
    "from_file_numpy",
    "from_file_pandas",
    "show",
]


def extract_events(data: Any, time: Any = None, sel: Any = None) -> Any:
    """Return the rows of sender and time that lie before a time, or between two, and are of these senders."""
    data = np.asarray(data)
    start, stop = (-np.inf, np.inf) if time is None else (0, *time)[-2:]
    is_kept = (start <= data[:, 1]) & (data[:, 1] < stop)
    return data[is_kept if sel is None else is_kept & np.isin(data[:, 0], sel)]


def from_device(detec: NodeCollection, **options: Any) -> Any:
    """Plot the events of a spike recorder."""
    return from_data(rows_of(detec), **options)


def from_file(fname: Any, **options: Any) -> Any:
    """Plot the events in one text file, or in several."""
    return from_data(rows_in([fname] if isinstance(fname, str | os.PathLike) else fname), **options)


from_file_numpy = from_file_pandas = from_file


def from_data(
    data: Any,
    sel: Any = None,
    hist: bool = True,
    hist_binwidth: float = 5.0,
    grayscale: bool = False,
    title: str | None = None,
    xlabel: str | None = None,
) -> Any:
    """Plot rows of sender and time in a new figure, and return the line of dots."""
    import matplotlib.pyplot as plt

    if not len(data):
        raise NESTError("there are no events to plot")
    senders, times = extract_events(data, sel=sel)[:, :2].T
    axes = plt.figure().subplots(1 + hist, sharex=True, squeeze=False, height_ratios=[3, 1][: 1 + hist])[:, 0]
    dots = axes[0].plot(times, senders, ".", color="black" if grayscale else None)
    axes[0].set(ylabel="Neuron ID", title="Raster plot" if title is None else title)
    axes[-1].set_xlabel(xlabel or "Time (ms)")
    if hist:
        edges = np.arange(times.min(), times.max() + 2 * hist_binwidth, hist_binwidth)
        hz = np.full(len(times), 1000 / hist_binwidth / len(np.unique(senders)))
        axes[1].stairs(np.histogram(times, edges, weights=hz)[0], edges, fill=True, color=dots[0].get_color())
        axes[1].set_ylabel("Rate (Hz)")
    plt.sca(axes[0])
    return dots


def show() -> None:
    """Show all figures."""
    import matplotlib.pyplot as plt

    plt.show()
