"""The streams of random numbers that the tasks draw from.

Noise follows the order in which objects were made, and Brian's own step. So each draw names its stream and
the ticks of its clock. The engine's steps, and the order in which it runs the tasks, then do not matter.
"""

from __future__ import annotations

from collections import defaultdict
from itertools import count

from brian2 import Subgroup

from ranvier.brian2._names import age_of
from ranvier.brian2._tasks import Kind, Task

# A task has so many streams for its neurons or synapses, and as many for what they share.
_STREAMS_OF_A_TASK = 2**15


def assign_streams(tasks: list[Task]) -> None:
    """Set the `streams` of those that draw. They count by age, and only within their host.

    The engine draws from a stream for all neurons, so subgroups that do not overlap use the same.
    """
    earlier: dict[str, list[tuple[int, range | None]]] = defaultdict(list)
    drawing = (it for it in tasks if it.kind is not Kind.SCRIPTED and it.codeobj.draws)
    for task in sorted(drawing, key=lambda it: age_of(it.runner)):
        is_part = task.kind is Kind.STATEMENTS and isinstance(task.group, Subgroup)
        neurons, others = (
            range(task.group.start, task.group.stop) if is_part else None,
            earlier[task.host.name],
        )
        taken = {place for place, its in others if _overlap(neurons, its)}
        place = next(it for it in count() if it not in taken)
        task.streams = _streams_at(2 * place), _streams_at(2 * len(others) + 1)
        others.append((place, neurons))


def _streams_at(place: int) -> range:
    return range(place * _STREAMS_OF_A_TASK, (place + 1) * _STREAMS_OF_A_TASK)


def _overlap(one: range | None, other: range | None) -> bool:
    """`None` stands for all neurons."""
    return one is None or other is None or (one.start < other.stop and other.start < one.stop)
