"""Who connects to whom."""

from __future__ import annotations

from typing import TYPE_CHECKING

import numpy as np

from ranvier._arguments import expect
from ranvier.model import Model
from ranvier.plot._style import EXCITATORY, INHIBITORY, axes, bands, label, log_key, ramp, say_empty
from ranvier.reading import Run

if TYPE_CHECKING:
    from matplotlib.axes import Axes

MOST_WITH_NUMBERS = 12
DECADES = 4


def wiring(model: Model | Run, *, ax: Axes | None = None) -> Axes:
    """Draw how many synapses a neuron of each population (row) has from each population (column)."""
    from matplotlib.colors import LogNorm

    expect("model", model, Model | Run, "a Model or a Run")
    model = model.model if isinstance(model, Run) else model
    populations = list(model.populations.values())
    count = len(populations)
    ax = axes(ax, *((6, 4.8) if count <= MOST_WITH_NUMBERS else (8, 6.8)))
    synapses, excitation = np.zeros((2, count, count))
    for source, target, expected, _, signed_weight in model._projections():
        synapses[target, source] += expected
        excitation[target, source] += expected * signed_weight
    indegrees = synapses / np.array([[it.size] for it in populations])
    if not indegrees.any():
        return say_empty(ax, "there are no synapses")

    most, least = indegrees.max(), indegrees[indegrees > 0].min()
    floor = np.clip(least, most / 10**DECADES, most / 10)
    scale, extent = LogNorm(floor, most), (0, count, count, 0)
    for shades, cells in (INHIBITORY, excitation < 0), (EXCITATORY, excitation >= 0):
        shown = np.ma.masked_equal(indegrees * cells, 0)
        image = ax.imshow(shown, ramp(shades), scale, interpolation="nearest", extent=extent)
    cut = "min" if least < floor else "neither"
    log_key(ax, image, "inputs a neuron (red: inhibitory)", extend=cut, shrink=0.8)
    if count <= MOST_WITH_NUMBERS:
        for row, column in np.argwhere(indegrees):
            indegree = indegrees[row, column]
            text = f"{indegree:.0f}" if indegree >= 10 else f"{indegree:.2g}"
            colour = "white" if indegree > np.sqrt(floor * most) else "black"
            ax.text(column + 0.5, row + 0.5, text, ha="center", va="center", color=colour, fontsize=8)
    for axis in ax.xaxis, ax.yaxis:
        label(axis, bands(populations, [1] * count))
    ax.tick_params("x", labelrotation=90 if count > 4 else 0)
    ax.spines[:].set(visible=True, color="0.8")
    ax.set(xlabel="source", ylabel="target")
    return ax
