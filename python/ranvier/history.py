"""How a run came about: who computed it, when, and where the time went."""

from __future__ import annotations

from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ranvier._counting import count_windows
from ranvier._opened import OpenedRun
from ranvier.errors import UsageError


@dataclass(frozen=True)
class Epoch:
    """A stretch of a run under one plan. Each launch, recovery and rebalancing begins one.

    Attributes:
        number: Counted from 1.
        start: The committed time that it began from, in ms.
        stop: How far it came.
        ranks: How many processes it had. There are none while a machine takes over the lead.
        hosts: The machines that they ran on.
        reason: Why it was needed.
        began: By its leader's clock.
        working_machines: How many of the machines computed.
        working_ranks: The processes of those.
        standing_by: The hosts of the others, which would not have made the run faster.
    """

    number: int
    start: float
    stop: float
    ranks: int
    hosts: list[str]
    reason: str
    began: datetime
    working_machines: int
    working_ranks: int
    standing_by: list[str]


@dataclass(frozen=True, eq=False)
class Window:
    """A stretch of simulated time that was committed as one.

    Attributes:
        start: It covers the times later than this, in ms.
        stop: And no later than this.
        epoch: The number of the epoch that computed it.
        committed: When, by the leader's clock.
        counts: The spikes of each population, recorded or not.
    """

    start: float
    stop: float
    epoch: int
    committed: datetime
    counts: NDArray[np.int64]


@dataclass(frozen=True, eq=False)
class Timing:
    """The seconds that each rank of one epoch spent on the windows that were committed.

    Attributes:
        epoch: Which one.
        ranks: The number of each rank. Those of machines that stood by are left out, here and below.
        build: Making neurons and synapses.
        update: Advancing neurons.
        deliver: Bringing spikes to synapses.
        exchange: Encoding, sending and receiving spikes.
        wait: Waiting for other ranks.
        commit: Handing over windows, and waiting for the store.
    """

    epoch: Epoch
    ranks: NDArray[np.int64]
    build: NDArray[np.float64]
    update: NDArray[np.float64]
    deliver: NDArray[np.float64]
    exchange: NDArray[np.float64]
    wait: NDArray[np.float64]
    commit: NDArray[np.float64]


def epochs_of(run: OpenedRun) -> list[Epoch]:
    """Return those that began before the end of these results."""
    last, ms = run._last_step(), run._clock.ms
    records = [it for it in run._log.epochs() if it["start"] < run._step_limit]
    ends = [*(it["start"] for it in records), last][1:]
    return [
        Epoch(
            number=it["number"],
            start=ms(it["start"]),
            stop=ms(end),
            ranks=it["ranks"],
            hosts=it["hosts"],
            reason=it["reason"],
            began=_when(it),
            working_machines=it["working_machines"],
            working_ranks=it["working_ranks"],
            standing_by=it["standing_by"],
        )
        for it, end in zip(records, ends, strict=True)
    ]


def windows_of(run: OpenedRun) -> list[Window]:
    """Return those that were committed, with the last cut to the end of these results."""
    last, ms = run._last_step(), run._clock.ms
    records = run._log.windows(0, last)
    if records and (cut := records[-1])["end"] > last:
        if not all(map(run._recording.spikes_in(cut["start"], last).has_all_of, run.populations)):
            raise UsageError(
                f"these results end within a window, at {ms(last):g} ms, and not all of its spikes were "
                "recorded; use `ranvier.open` for the whole windows of the store"
            )
        counts = count_windows(run, list(run.populations.values()), cut["start"], last)[1][:, 0]
        records[-1] = {**cut, "end": last, "counts": counts}
    return [
        Window(ms(it["start"]), ms(it["end"]), it["epoch"], _when(it), np.array(it["counts"], np.int64))
        for it in records
    ]


def _when(record: dict[str, Any]) -> datetime:
    return datetime.fromtimestamp(record["unix_ms"] / 1e3, UTC)
