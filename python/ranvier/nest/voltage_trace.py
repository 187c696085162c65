"""`nest.voltage_trace`: membrane potentials over time."""

from __future__ import annotations

import os
from typing import Any

import numpy as np

from ranvier.nest._errors import NESTError
from ranvier.nest._node_collection import NodeCollection
from ranvier.nest._recorded import rows_in, rows_of
from ranvier.nest.raster_plot import show

__all__ = ["from_device", "from_file", "show"]


def from_device(
    detec: NodeCollection,
    neurons: Any = None,
    title: str | None = None,
    grayscale: bool = False,
    timeunit: str = "ms",
) -> list[Any]:
    """Plot the `V_m` of a voltmeter or a multimeter in the current axes, and return the lines."""
    if "V_m" not in detec.record_from:
        raise NESTError("this multimeter does not record V_m")
    rows = rows_of(detec)[:, [0, 1, 2 + detec.record_from.index("V_m")]]
    return _plot(rows / [1, 1000 if timeunit == "s" else 1, 1], neurons, title, grayscale, timeunit)


def from_file(fname: Any, title: str | None = None, grayscale: bool = False) -> list[Any]:
    """Plot the first recorded variable of one text file, or of several."""
    return _plot(
        rows_in([fname] if isinstance(fname, str | os.PathLike) else fname), None, title, grayscale, "ms"
    )


def _plot(rows: Any, neurons: Any, title: str | None, grayscale: bool, unit: str) -> list[Any]:
    import matplotlib.pyplot as plt

    if not len(rows):
        raise NESTError("there are no events to plot")
    lines = [
        plt.plot(*rows[rows[:, 0] == it, 1:3].T, "k" if grayscale else "", label=f"Neuron {it:.0f}")
        for it in (np.unique(rows[:, 0]) if neurons is None else np.asarray(neurons))
    ]
    plt.gca().set(
        title=title or "Membrane potential", xlabel=f"Time ({unit})", ylabel="Membrane potential (mV)"
    )
    plt.legend(loc="upper right")
    return lines
