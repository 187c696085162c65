"""Rates and statistics of a run, from the counts in its log or from its spikes."""

from __future__ import annotations

import numpy as np
from numpy.typing import NDArray

from ranvier import _native
from ranvier._arguments import expect_name, number
from ranvier._opened import OpenedRun
from ranvier._table import Table
from ranvier._text import warn
from ranvier._units import plain
from ranvier.activity import Rates
from ranvier.errors import UsageError
from ranvier.population import Population, Selection, bounds, locate, select
from ranvier.statistics import Statistics

# Their correlations take 6.4 GB.
MOST_CORRELATED = 20_000


def rates_of(
    run: OpenedRun,
    populations: Selection,
    start: float | None,
    stop: float | None,
    bin: float | None,
    by: str,
) -> Rates:
    """Return what `Run.rates` does."""
    expect_name("by", by)
    if by not in ("population", "area"):
        raise UsageError(_native.suggest("grouping", by, ["population", "area"]))
    meant = counted = select(run.populations, populations)
    if bin is None or (populations is not None and _are_windows(run, counted, *run._span(start, stop), bin)):
        edges, counts = count_windows(run, counted, *run._span(start, stop))
    else:
        after, through = run._span(start, stop)
        recorded = run._recording.spikes_in(after, through).names
        if populations is None:
            # An area is taken whole or not at all.
            areas = {run.populations[name].area for name in recorded if by == "area"}
            meant = [it for it in meant if it.name in recorded or it.area in areas]
            if left_out := [it.name for it in counted if it.name not in recorded and it.area not in areas]:
                warn(
                    f"no binned rates of {', '.join(left_out)}, whose spikes were not recorded; "
                    "leave out `bin` to get them by window, or name the populations that you want",
                    stacklevel=2,
                )
        counted = run._with_all_spikes(meant, after, through)
        edges, counts = _count_spikes(run, counted, after, through, number("bin", plain(bin, "ms")))
    labels = [it.area if by == "area" else it.name for it in meant]
    names = list(dict.fromkeys(labels))
    members = np.equal.outer(names, labels).astype(np.float64)
    sizes, counted_sizes = (np.array([it.size for it in each], np.float64) for each in (meant, counted))
    spikes, edges_ms = (
        members * (sizes / np.maximum(counted_sizes, 1)) @ counts,
        run._clock.all_ms(edges),
    )
    # An empty part has no rate.
    with np.errstate(invalid="ignore"):
        return Rates(names, edges_ms, spikes / np.outer(members @ sizes, np.diff(edges_ms) / 1e3))


def statistics_of(
    run: OpenedRun,
    populations: Selection,
    start: float | None,
    stop: float | None,
    lengths: dict[str, float],
    correlation_sample: int,
) -> Statistics:
    """Return what `Run.statistics` does. `lengths` are those of its bins, by the names of its arguments."""
    after, through = run._span(start, stop)
    chosen = run._with_all_spikes(populations, after, through)
    if after == through:
        raise UsageError(f"nothing is committed in that span; the run has come to {run._end_time():g} ms")
    lengths = {name: number(name, plain(length, "ms")) for name, length in lengths.items()}
    for name, length in lengths.items():
        if not length > 0:
            raise UsageError(f"{name}={length} holds no time; give a length in ms above 0")
    if not 0 <= number("correlation_sample", correlation_sample) <= MOST_CORRELATED:
        raise UsageError(f"correlation_sample={correlation_sample}; give from 0 to {MOST_CORRELATED:,}")
    binning = {f"{name}_ms": float(length) for name, length in lengths.items()}
    binning["correlation_sample"] = int(correlation_sample)

    found = run._log.statistics(after, through, [bounds([it]) for it in chosen], binning)
    found["means"] = Table({"population": it.name, **found["means"][at]} for at, it in enumerate(chosen))
    found["correlations"] = found["correlations"].reshape([len(found["sampled"])] * 2)
    found["power"] = found["power"].reshape(len(chosen), len(found["frequencies"]))
    return Statistics(chosen, run._clock.ms(after), run._clock.ms(through), **found)


def count_windows(
    run: OpenedRun, chosen: list[Population], after: int, through: int
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return the steps at which the windows end, and the spikes of each population in each."""
    if run._has_slice(chosen):
        raise UsageError("windows count only whole populations; give a `bin` to count a part")
    windows = run._log.windows(after, through)
    edges = [windows[0]["start"] if windows else after, *(it["end"] for it in windows)]
    counts = np.array([it["counts"] for it in windows], np.int64).reshape(-1, len(run.populations))
    counts = counts.T[np.isin(list(run.populations), [it.name for it in chosen])]

    # The log counts only whole windows, so one that the range cuts is counted from its spikes.
    cut_edges = np.clip(edges, after, through)
    for cut in np.flatnonzero(np.diff(cut_edges) < np.diff(edges)):
        recorded = run._recording.spikes_in(cut_edges[cut], cut_edges[cut + 1])
        if lost := {it.name for it in chosen if not recorded.has_all_of(it.name)}:
            start, stop = run._clock.ms(edges[0]), run._clock.ms(edges[-1])
            raise UsageError(
                f'the spikes of "{min(lost)}" were not all recorded, so only whole windows count; '
                f"give start={start:.15g} and stop={stop:.15g}, or choose other populations"
            )
        _, neurons = run._log.spikes(cut_edges[cut], cut_edges[cut + 1], bounds(chosen))
        counts[:, cut] = np.bincount(locate(chosen, neurons), minlength=len(chosen))
    return cut_edges, counts


def _are_windows(run: OpenedRun, chosen: list[Population], after: int, through: int, bin: float) -> bool:
    """Tell whether these bins can only be had from the log's counts, and are just the windows of those."""
    recorded = run._recording.spikes_in(after, through).names
    if run._has_slice(chosen) or all(it.name in recorded for it in chosen) or after == through:
        return False
    width = max(run._clock.nearest_steps(number("bin", plain(bin, "ms"))), 1)
    windows = [(it["start"], it["end"]) for it in run._log.windows(after, through)]
    return all(
        it == (after + nth * width, min(after + (nth + 1) * width, through)) for nth, it in enumerate(windows)
    )


def _count_spikes(
    run: OpenedRun, chosen: list[Population], after: int, through: int, bin_ms: float
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    if not bin_ms > 0:
        raise UsageError(f"bin={bin_ms} holds no time; give a length in ms above 0")
    width = max(run._clock.nearest_steps(bin_ms), 1)
    edges = np.append(np.arange(after, through, width), through)
    counts = np.zeros((len(chosen), len(edges) - 1), np.int64)
    # A window at a time, so that memory does not grow with the run.
    for window in run._log.windows(after, through):
        span = max(window["start"], after), min(window["end"], through)
        steps, neurons = run._log.spikes(*span, bounds(chosen))
        np.add.at(counts.ravel(), locate(chosen, neurons) * counts.shape[1] + (steps - after - 1) // width, 1)
        if window["end"] >= through:
            break
    return edges, counts
