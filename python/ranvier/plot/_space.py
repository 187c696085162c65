"""Activity and connections where the neurons lie. Three dimensions are seen from above."""

from __future__ import annotations

from itertools import pairwise
from typing import TYPE_CHECKING, Literal

import numpy as np
from numpy.typing import NDArray

from ranvier._arguments import expect, expect_count
from ranvier.errors import UsageError
from ranvier.model import Model
from ranvier.plot._style import BLUE, GREY, HEAT, RED, axes, expect_run, legend, ramp, say_empty
from ranvier.population import Population, Selection, locate
from ranvier.reading import Run

if TYPE_CHECKING:
    from matplotlib.axes import Axes

# A bin of the default map has about this many neurons, unless that would make more than so many along a side.
NEURONS_A_BIN = 16
MOST_BINS = 120
MOST_COLUMNS = 6


def sheet(
    run: Run,
    populations: Selection = None,
    start: float | None = None,
    stop: float | None = None,
    *,
    frames: int = 6,
    bins: int | None = None,
    ax: Axes | None = None,
) -> Axes:
    """Draw maps of the rate, one for each of some equal stretches of time.

    Args:
        run: Whose.
        populations: Which are taken together. The default is all that have positions and were recorded.
        start: From when, in ms.
        stop: Until when. The default is all that is committed.
        frames: How many maps.
        bins: How many squares each has along its longer side.
        ax: Where. The maps are laid out inside it.
    """
    expect_run(run)
    expect_count("frames", frames)
    expect_count("bins", 0 if bins is None else bins)
    recorded = run._with_all_spikes(populations, *run._span(start, stop))
    chosen = [it for it in recorded if populations is not None or it._has_positions()]
    if not chosen or frames < 1:
        raise UsageError(
            "there is nothing to map; choose at least one frame, and a population with positions"
        )
    points = np.concatenate([it.positions[:, :2] for it in chosen])
    edges = _edges(points, bins or int(np.clip(np.sqrt(len(points) / NEURONS_A_BIN), 4, MOST_BINS)))
    columns, rows = min(frames, MOST_COLUMNS), -(-frames // MOST_COLUMNS)
    side = min(4, 11 / columns)
    ax = axes(ax, side * columns + 1, (side * np.clip(len(edges[1]) / len(edges[0]), 0.2, 2) + 0.5) * rows)
    after, through = run._span(start, stop)
    if through - after < frames:
        return say_empty(ax, "too little is committed in this span of time")

    times = run._clock.all_ms(np.linspace(after, through, frames + 1).round().astype(np.int64))
    neurons = np.ma.masked_equal(np.histogramdd(points, edges)[0], 0)
    counts = [
        np.histogramdd(run.spikes(chosen, *span).positions[:, :2], edges)[0] for span in pairwise(times)
    ]
    maps = [count / neurons / (length / 1e3) for count, length in zip(counts, np.diff(times), strict=True)]
    # One bin with a single busy neuron should not darken the scale for all.
    top = max(np.quantile(it.compressed(), 0.995) for it in maps) or max(it.max() for it in maps) or 1
    ax.set_axis_off()
    for index, (rates, span) in enumerate(zip(maps, pairwise(times), strict=True)):
        row, column = divmod(index, columns)
        frame = ax.inset_axes(((column + 0.03) / columns, 1 - (row + 1) / rows, 0.94 / columns, 0.86 / rows))
        image = frame.pcolormesh(*edges, rates.T, cmap=ramp(HEAT), vmin=0, vmax=top, rasterized=True)
        frame.set_title("{:g} to {:g} ms".format(*span), fontsize="small")
        frame.set_aspect("equal")
        frame.tick_params(labelsize="x-small", labelleft=column == 0, labelbottom=row == rows - 1)
    ax.figure.colorbar(image, ax=ax, label="rate (Hz)", pad=0.01, shrink=0.8)
    return ax


def connections(
    model: Model | Run,
    neuron: Population,
    direction: Literal["inputs", "outputs"] = "inputs",
    *,
    seed: int | None = None,
    ax: Axes | None = None,
) -> Axes:
    """Draw where one neuron's partners lie: blue if a synapse's weight is positive, and red if negative.

    Args:
        model: Whose.
        neuron: Which, as in `E[17]`.
        direction: Whether its sources are drawn, or its targets.
        seed: That of the synapses, as for `Model.synapses`, unless `model` is a run.
        ax: Where.
    """
    expect("model", model, Model | Run, "a Model or a Run")
    if not isinstance(neuron, Population) or len(neuron) != 1 or direction not in ("inputs", "outputs"):
        raise UsageError('choose one neuron, as in E[17], and either "inputs" or "outputs"')
    model, seed = (model.model, model.seed) if isinstance(model, Run) else (model, seed)
    [own], populations = model._members(neuron), list(model.populations.values())
    if direction == "inputs":
        partners, _, weights, _ = model.synapses(own, seed=seed)
    else:
        _, partners, weights, _ = model.synapses(source=own.neurons[0], seed=seed)
    points, owners = np.full((len(partners), 2), np.nan), locate(populations, partners)
    for owner in np.unique(owners):
        if (population := populations[owner])._has_positions():
            points[owners == owner] = population.positions[partners[owners == owner] - population.first, :2]

    ax = axes(ax, 6.4, 4.8)
    for colour, sign, shown in (BLUE, "positive", weights >= 0), (RED, "negative", weights < 0):
        if (count := np.count_nonzero(shown & ~np.isnan(points[:, 0]))) > 0:
            x, y = points[shown].T
            ax.scatter(x, y, s=7, color=colour, linewidths=0, label=f"{count:,} {sign}")
    x, y = own.positions[0, :2]
    ax.scatter(x, y, s=110, marker="+", color="black", label=f"{own.name}[{own.indices[0]}]")
    ax.set(xlabel="x", ylabel="y", aspect="equal")
    ax.set_title(direction, color=GREY)
    legend(ax)
    return ax


def _edges(points: NDArray[np.float64], bins: int) -> list[NDArray[np.float64]]:
    """Return the edges of square bins along x and y that hold all points."""
    low, high = points.min(axis=0), points.max(axis=0)
    side = (high - low).max() / bins or 1.0
    counts = np.maximum(np.round((high - low) / side), 1).astype(int)
    margin = side * 1e-6
    return [
        np.linspace(a - margin, max(b, a + side) + margin, n + 1)
        for a, b, n in zip(low, high, counts, strict=True)
    ]
