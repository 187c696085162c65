"""What the neurons did."""

from __future__ import annotations

from itertools import cycle
from typing import TYPE_CHECKING, Literal

import numpy as np

from ranvier._arguments import expect, expect_count, expect_name
from ranvier.activity import Samples
from ranvier.plot._style import (
    BLUE,
    GREY,
    HEAT,
    RED,
    SERIES,
    Band,
    axes,
    bands,
    expect_run,
    label,
    legend,
    log_key,
    ramp,
    say_empty,
)
from ranvier.population import Population, Selection, hold_any, locate, select
from ranvier.reading import Run
from ranvier.signals import BinnedSignal

if TYPE_CHECKING:
    from matplotlib.axes import Axes

RASTER_MS = 1000
BINS = 250
MOST_SPIKES_TO_BIN = 5e7
_HOW_MANY = "how many to show, and choose which by `populations`, as in E[[0, 1]]"


def raster(
    run: Run,
    populations: Selection = None,
    start: float | None = None,
    stop: float | None = None,
    *,
    neurons: int = 1000,
    ax: Axes | None = None,
) -> Axes:
    """Draw a dot for each spike of a sample of neurons: blue if its population excites, red if it inhibits.

    A population that does both, or neither, is grey.

    Args:
        run: Whose.
        populations: Which. The default is all that were recorded.
        start: From when, in ms. The default is a second before `stop`.
        stop: Until when. The default is all that is committed.
        neurons: About how many to show. Each population gives its first, in proportion to its size.
        ax: Where.
    """
    expect_run(run)
    expect_count("neurons", neurons, _HOW_MANY)
    chosen = run._with_spikes(populations, 0, run._last_step())
    ax = axes(ax, height=5 if len(chosen) < 40 else 7)
    if start is None:
        start = min(run._end_time(), np.inf if stop is None else run._clock.time(stop)) - RASTER_MS
    share = min(neurons / max(sum(it.size for it in chosen), 1), 1)
    sample = [it._ascending()[: max(round(share * it.size), 1)] for it in chosen]
    spikes = run.spikes(sample, start, stop)
    if not any(sample) or spikes.start == spikes.stop:
        return say_empty(ax, "no spikes are committed in this range")

    sizes = [it.size for it in sample]
    place, named = locate(sample, spikes.neurons), bands(sample, sizes)
    rows = np.searchsorted([neuron for it in sample for neuron in it.neurons], spikes.neurons) + 0.5
    # The more dots there are, the smaller, so that they cover about the same share of the axes.
    size_pt = float(np.clip(np.sqrt(15_000 / max(len(spikes), 1)), 0.5, 3))
    signs = _signs(run)
    for sign, colour in (1, BLUE), (-1, RED), (0, GREY):
        own = np.array([signs[it.name] == sign for it in sample])[place]
        ax.plot(spikes.times[own], rows[own], "o", color=colour, ms=size_pt, mew=0, rasterized=True)
    if len(named) <= 64:
        ax.hlines([it.start for it in named[1:]], spikes.start, spikes.stop, colors="0.8", linewidths=0.4)
    label(ax.yaxis, named)
    shown = f"{sum(sizes):,}" + (
        f" of {sum(it.size for it in chosen):,} neurons" if share < 1 else " neurons"
    )
    ax.set(xlim=(spikes.start, spikes.stop), ylim=(sum(sizes), 0), xlabel="time (ms)", ylabel=shown)
    return ax


def rates(
    run: Run,
    populations: Selection = None,
    start: float | None = None,
    stop: float | None = None,
    *,
    bin: float | None = None,
    by: Literal["population", "area"] | None = None,
    ax: Axes | None = None,
) -> Axes:
    """Draw firing rates over time: lines for up to eight, and a heat map for more.

    Args:
        run: Whose.
        populations: Which.
        start: From when, in ms.
        stop: Until when.
        bin: In ms. The default gives about 250 bins, or the run's windows if that would take long to read.
        by: The default is by population if there are few, and else by area.
        ax: Where.
    """
    expect_run(run)
    chosen = select(run.populations, populations)
    by = by or ("area" if len(chosen) > len(SERIES) and len({it.area for it in chosen}) > 1 else "population")
    start, stop, bin = (None if it is None else run._clock.time(it) for it in (start, stop, bin))
    bin = bin or _bin_ms(run, chosen, start, stop)
    if bin is None:
        start, stop = _whole_windows(run, start, stop)
    found = run.rates(chosen, start, stop, bin=bin, by=by)
    ax = axes(ax, height=4 if len(found.names) < 24 else 5.5)
    if not found.hz.size:
        return say_empty(ax, "nothing is committed in this range")

    if len(found.names) <= len(SERIES):
        for name, hz, colour in zip(found.names, found.hz, SERIES, strict=False):
            ax.stairs(hz, found.edges, baseline=None, color=colour, label=name)
        ax.set(ylim=(0, None), ylabel="rate (Hz)")
        legend(ax)
    else:
        from matplotlib.colors import LogNorm

        # A log scale keeps quiet areas legible beside a busy one. One stray bin must not set its floor.
        firing = found.hz[found.hz > 0] if found.hz.any() else np.ones(1)
        high = firing.max()
        low = np.clip(np.quantile(firing, 0.01), high / 1000, high / 2)
        rows = np.arange(len(found.names) + 1)
        mesh = ax.pcolormesh(
            found.edges, rows, found.hz.clip(low), norm=LogNorm(low, high), cmap=ramp(HEAT), rasterized=True
        )
        log_key(ax, mesh, "rate (Hz)", extend="min")
        label(ax.yaxis, [Band(name, row, row + 1) for row, name in enumerate(found.names)])
        ax.set_ylim(len(found.names), 0)
    ax.set(xlim=found.edges[[0, -1]], xlabel="time (ms)")
    return ax


def voltages(
    run: Run,
    populations: Selection = None,
    start: float | None = None,
    stop: float | None = None,
    *,
    neurons: int = 4,
    ax: Axes | None = None,
) -> Axes:
    """Draw the membrane potential of a few recorded neurons, as `samples` draws any variable."""
    expect_run(run)
    chosen = _holding(run, populations, run.traced)
    return _draw_samples(run, "V_m", run.voltages(chosen, start, stop) if chosen else None, neurons, ax)


def samples(
    run: Run,
    variable: str,
    populations: Selection = None,
    start: float | None = None,
    stop: float | None = None,
    *,
    neurons: int = 4,
    ax: Axes | None = None,
) -> Axes:
    """Draw a variable of a few recorded neurons, with a tick above for each of their spikes.

    Args:
        run: Whose.
        variable: Its name, such as `"g_ex"`.
        populations: Which.
        start: From when, in ms.
        stop: Until when.
        neurons: How many to show, spread over those that were recorded.
        ax: Where.
    """
    expect_run(run)
    expect_name("variable", variable)
    chosen = _holding(run, populations, run.variables.get(variable, []))
    found = run.samples(variable, chosen, start, stop) if chosen else None
    return _draw_samples(run, variable, found, neurons, ax)


def signal(signal: BinnedSignal, *, ax: Axes | None = None) -> Axes:
    """Draw what `Run.signal`, `Run.lfp` or `BinnedSignal.bold` gives, with a line for each population."""
    expect("signal", signal, BinnedSignal, 'what a run has read, as in run.signal("rate")')
    ax = axes(ax, height=3.5)
    for name, values, colour in zip(signal.populations, signal.values, cycle(SERIES)):
        ax.plot(signal.times, values, color=colour, lw=0.9, label=name)
    ax.set(xlabel="time (ms)", ylabel=signal.name + (f" ({signal.unit})" if signal.unit else ""), xmargin=0)
    if len(signal.populations) <= len(SERIES):
        legend(ax)
    return ax


def _holding(run: Run, populations: Selection, neurons: list[int]) -> list[Population]:
    return [it for it in select(run.populations, populations) if hold_any([it], neurons)]


def _draw_samples(run: Run, variable: str, found: Samples | None, neurons: int, ax: Axes | None) -> Axes:
    expect_count("neurons", neurons, _HOW_MANY)
    ax = axes(ax, height=3.5)
    what, option = ("voltage", "record_V_m") if variable == "V_m" else (variable, "record")
    if found is None:
        others = f"; the run has {', '.join(run.variables)}" if run.variables else ""
        return say_empty(ax, f"no {what} was recorded here{others}; see {option}")
    traces = found.traces()
    if not traces:
        return say_empty(ax, f"no {what} sample is committed in this range")
    recorded = np.array(list(traces), np.uint32)
    shown = recorded[np.linspace(0, len(recorded) - 1, min(neurons, len(recorded))).round().astype(int)]
    top, height = max(traces[it][1].max() for it in shown), max(np.ptp(traces[it][1]) for it in shown) or 1
    owners = [found.populations[place] for place in locate(found.populations, shown)]
    for row, (neuron, owner, colour) in enumerate(zip(shown.tolist(), owners, cycle(SERIES))):
        ax.plot(*traces[neuron], color=colour, lw=0.9, label=f"{owner.name} [{neuron - owner.first}]")
        if (
            owner.name in run.recorded
            and neuron in run._recording.spikes.parts.get(owner.name, owner).neurons
        ):
            times = run.spikes(owner[owner.neurons.index(neuron)], found.start, found.stop).times
            ax.plot(
                times, np.full(len(times), top + 0.04 * height * (len(shown) - row)), "|", color=colour, ms=5
            )
    label = ("$V_m$" if found.variable == "V_m" else found.variable) + (
        f" ({found.unit})" if found.unit else ""
    )
    ax.set(xlim=(found.start, found.stop), xlabel="time (ms)", ylabel=label)
    legend(ax)
    return ax


def _signs(run: Run) -> dict[str, int]:
    """Return 1 for each population whose projections all excite, -1 if they all inhibit, and else 0."""
    projections = run.model._projections()
    excite = {source for source, *_, excitation in projections if excitation > 0}
    inhibit = {source for source, *_, excitation in projections if excitation < 0}
    return {name: (place in excite) - (place in inhibit) for place, name in enumerate(run.populations)}


def _whole_windows(run: Run, start: float | None, stop: float | None) -> tuple[float | None, float | None]:
    """Widen a range to the windows that it touches, whose rates are known without reading a spike."""
    for window in run.windows():
        if start is not None and window.start < start < window.stop:
            start = window.start
        if stop is not None and window.start < stop < window.stop:
            stop = window.stop
    return start, stop


def _bin_ms(run: Run, chosen: list[Population], start: float | None, stop: float | None) -> float | None:
    coarse = run.rates([it.name for it in chosen], *_whole_windows(run, start, stop))
    spikes = np.array([it.size for it in chosen]) @ coarse.hz @ np.diff(coarse.edges) / 1e3
    if spikes > MOST_SPIKES_TO_BIN or not all(map(run._recording.spikes.has_all_of, coarse.names)):
        return None
    if run._recording.changes(chosen, *run._span(start, stop)):
        return None
    first, last = coarse.edges[[0, -1]]
    length = min(last, last if stop is None else stop) - max(first, start or first)
    return max(float(np.ceil(length / BINS)), run.dt)
