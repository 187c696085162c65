"""Taking Neo's objects apart and putting them together. Neo's own ways change what they are given."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Collection, Iterable
from copy import deepcopy
from functools import reduce
from typing import Any

import neo
import numpy as np
from neo.core.baseneo import merge_annotations
from neo.core.spiketrainlist import SpikeTrainList
from numpy.typing import NDArray


def selection(segment: Any, names: Collection[str] | None, population: Any, ids: NDArray[np.int64]) -> Any:
    """Copy from a population's segment the variables with these `names`, or all, of some cells."""
    copy = _like(segment, deepcopy(segment.annotations))
    trains = segment.spiketrains
    if len(trains) and (names is None or "spikes" in names):
        recorded, (whose, times) = np.intersect1d(trains.all_channel_ids, ids), trains.multiplexed
        is_wanted = np.isin(whose, recorded)
        copy.spiketrains = SpikeTrainList.from_spike_time_array(
            times[is_wanted],
            whose[is_wanted],
            recorded,
            t_start=trains.t_start.copy(),
            t_stop=trains.t_stop.copy(),
            source_population=population.label,
            source_index=recorded - int(population.first_id),
        )
        copy.spiketrains.segment = copy
    for signal in segment.analogsignals:
        recorded = signal.annotations["channel_ids"]
        is_wanted = np.isin(recorded, ids)
        if is_wanted.any() and (names is None or signal.name in names):
            copy.analogsignals.append(
                neo.AnalogSignal(
                    signal.magnitude[:, is_wanted],
                    units=signal.units,
                    t_start=signal.t_start.copy(),
                    sampling_period=signal.sampling_period,
                    name=signal.name,
                    array_annotations={"channel_index": signal.array_annotations["channel_index"][is_wanted]},
                    **signal.annotations | {"channel_ids": recorded[is_wanted]},
                )
            )
    return copy


def shifted(block: Any, offset: int) -> Any:
    """Number a block's channels as those of a member of an assembly, which has so many cells before it."""
    for segment in block.segments:
        for signal in segment.analogsignals:
            signal.array_annotations["channel_index"] += offset
    return block


def joined(blocks: list[Any]) -> Any:
    """Make one block of several, which are used up. A population that was made later has fewer segments."""
    if len(blocks) == 1:
        return blocks[0]
    by_name = defaultdict(list)
    for block in blocks:
        for segment in block.segments:
            by_name[segment.name].append(segment)
    whole = _like(blocks[0], merge_annotations(*(it.annotations for it in blocks)))
    for name in sorted(by_name, key=lambda it: (len(it), it)):
        whole.segments.append(_joined_segments(by_name[name]))
    return whole


def _joined_segments(segments: list[Any]) -> Any:
    whole = _like(segments[0], merge_annotations(*(it.annotations for it in segments)))
    trains = [train for it in segments for train in it.spiketrains]
    for train in trains:
        # Neo's `multiplexed` takes only a plain number for a cell's id.
        train.annotations["channel_id"] = int(train.annotations["channel_id"])
    whole.spiketrains.extend(trains)
    for signals in _sampled_alike(signal for it in segments for signal in it.analogsignals):
        for signal in signals:
            signal.segment = whole
        whole.analogsignals.append(reduce(neo.AnalogSignal.merge, signals))
    return whole


def _sampled_alike(signals: Iterable[Any]) -> Iterable[list[Any]]:
    groups = defaultdict(list)
    for it in signals:
        groups[it.name, float(it.t_start), float(it.sampling_period), len(it)].append(it)
    return groups.values()


def _like(container: Any, annotations: dict[str, Any]) -> Any:
    empty = type(container)(container.name, container.description, rec_datetime=container.rec_datetime)
    empty.annotations = annotations
    return empty
