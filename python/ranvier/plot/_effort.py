"""What the machines did."""

from __future__ import annotations

import textwrap
from typing import TYPE_CHECKING

import numpy as np

from ranvier.plot._style import BLUE, RED, axes, expect_run, legend, say_empty
from ranvier.reading import Run

if TYPE_CHECKING:
    from matplotlib.axes import Axes

PHASES = {
    "update": "#1c3f77",
    "deliver": "#4f8fd0",
    "exchange": "#e9a83a",
    "wait": "#d5d9e0",
    "commit": "#3d9c7c",
}
MOST_SEPARATE_BARS = 64
MOST_EXPLAINED_EPOCHS = 8


def timing(run: Run, epoch: int | None = None, *, ax: Axes | None = None) -> Axes:
    """Draw where each rank's time went, in the epoch of this number or in the one that came farthest.

    The rank with the least grey is the one that the others waited for.
    """
    expect_run(run)
    ax = axes(ax)
    if run.committed == run.start:
        return say_empty(ax, "nothing is committed yet")
    spent = run.timing(epoch)
    ranks, below = np.arange(len(spent.update)), np.zeros_like(spent.update)
    for phase, colour in PHASES.items():
        above = below + getattr(spent, phase)
        if len(ranks) <= MOST_SEPARATE_BARS:
            ax.bar(ranks, above - below, bottom=below, color=colour, label=phase)
        else:
            edges = np.arange(len(ranks) + 1) - 0.5
            ax.stairs(above, edges, baseline=below, fill=True, color=colour, lw=0, label=phase)
        below = above
    ax.locator_params("x", integer=True, min_n_ticks=1)
    # A machine that stood by has no bars, and leaves a gap in the numbers.
    ax.xaxis.set_major_formatter(lambda bar, _: str(spent.ranks[int(bar)]) if 0 <= bar < len(ranks) else "")
    ax.set(xlim=(-0.6, len(ranks) - 0.4), ylim=(0, None), xlabel="rank", ylabel="wall time (s)")
    title = f"epoch {spent.epoch.number}: {spent.epoch.start:g} to {spent.epoch.stop:g} ms"
    # Where ranks share cores they mostly wait, and their work would be too thin to see.
    if 0 < (most_work_s := (spent.update + spent.deliver + spent.exchange).max()) < below.max() / 10:
        ax.set_ylim(0, 1.5 * most_work_s)
        title += f"; the bars go on to {below.max():.3g} s"
    ax.set_title(title, fontsize="medium")
    legend(ax, reverse=True)
    return ax


def recoveries(run: Run, *, ax: Axes | None = None) -> Axes:
    """Draw committed time against the wall clock, with a mark where each epoch began, and why.

    A flat stretch is time that was lost, or the pause between two launches.
    """
    expect_run(run)
    ax = axes(ax)
    epochs, windows = run.epochs(), run.windows()
    if not epochs:
        return say_empty(ax, "the run has not begun")
    moments = [epochs[0].began, *(it.committed for it in windows), *(it.began for it in epochs)]
    seconds = np.array([(it - moments[0]).total_seconds() for it in moments])
    unit, length_s = next(
        it for it in [("h", 3600), ("min", 60), ("s", 1)] if seconds.max() > 5 * it[1] or it[1] == 1
    )
    commits, beginnings = np.split(seconds / length_s, [len(windows) + 1])
    reached = [run.start, *(it.stop for it in windows)]
    ax.step([*commits, seconds.max() / length_s], [*reached, reached[-1]], where="post", color=BLUE)

    explained = len(epochs) <= MOST_EXPLAINED_EPOCHS
    ax.plot(
        beginnings,
        [it.start for it in epochs],
        "o",
        color=RED,
        ms=5,
        clip_on=False,
        label=None if explained else f"{len(epochs)} epochs",
    )
    for epoch, began in zip(epochs if explained else [], beginnings, strict=False):
        ax.annotate(
            str(epoch.number), (began, epoch.start), (3, 6), textcoords="offset points", color=RED, ha="right"
        )
        ranks = f"{epoch.working_ranks:,} rank{'' if epoch.working_ranks == 1 else 's'}"
        why = textwrap.fill(
            f"{epoch.number}. {epoch.reason} ({ranks})", 40, max_lines=3, subsequent_indent="    "
        )
        ax.plot([], [], " ", label=why)
    ax.set(xlabel=f"wall time ({unit})", ylabel="committed (ms)")
    legend(ax, handlelength=0 if explained else 1)
    return ax
