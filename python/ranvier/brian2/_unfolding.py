"""Choosing the `Synapses` that are *unfolded*: simulated as a population with a neuron for each synapse.

A synapse model of the engine has one delay, adds to its target at a spike of its source, and is read by
nobody else. Brian allows more, such as synapses onto synapses. An unfolded synapse is told of a spike by a
static projection, reads its neurons' variables as a linked variable does, and fires to add to them.
That honours all of Brian's orders, but each synapse then costs as much as a neuron in every step.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from brian2 import Synapses

from ranvier.brian2._code import ALL, OWN, SOURCE, TARGET, group_at
from ranvier.brian2._tasks import OF_SYNAPSE_MODELS, Kind, Task


def reasons_to_unfold(
    tasks: list[Task], written: set[Any], delays: Callable[[Any], Any]
) -> Iterator[tuple[Any, str]]:
    """Yield each `Synapses` object that no synapse model can express, with the reason.

    Args:
        tasks: As they would be with a synapse model for each.
        written: The arrays that change in the course of the run.
        delays: Gives those of a pathway.
    """
    of_synapses: dict[str, list[Task]] = {}
    for task in (it for it in tasks if it.kind is not Kind.SCRIPTED):
        is_of_model = task.kind in (*OF_SYNAPSE_MODELS, Kind.TRACE)
        if task.kind in OF_SYNAPSE_MODELS:
            of_synapses.setdefault(task.host.name, []).append(task)
        if task.kind in (Kind.STATIC, *OF_SYNAPSE_MODELS):
            synapses = task.synapses if task.kind is Kind.STATIC else task.host
            for end in (it for it in (synapses.source, synapses.target) if isinstance(it, Synapses)):
                yield end, f"{synapses.name} begins or ends at its synapses"
        for array in task.codeobj.used & written:
            is_own = task.host.name == array.owner.name and (is_of_model or task.kind is not Kind.STATIC)
            if isinstance(array.owner, Synapses) and not is_own:
                yield array.owner, f"{task.name} reads its variable {array.name}"
    for own in of_synapses.values():
        for reason in _beyond_a_model(own, written, delays):
            yield own[0].host, reason


def _beyond_a_model(tasks: list[Task], written: set[Any], delays: Callable[[Any], Any]) -> Iterator[str]:
    synapses = tasks[0].host
    events = [it for it in tasks if it.kind is Kind.LEARNING]
    before = [it for it in events if it.prepost == "pre"]
    if any(it.event != "spike" for it in events):
        yield "it learns from other events than spikes"
    if any(np.any(delays(it)) for it in events if it not in before):
        yield "on_post has a delay"
    if any(not np.array_equal(delays(it), delays(before[0])) for it in before[1:]):
        yield "pathways with different delays use its variables"
    additions = sum(its.var in _at_neurons(it.codeobj) for it in before for its in it.codeobj.statements)
    for task in tasks:
        code = task.codeobj
        if task.kind is Kind.SUM and task.end == SOURCE:
            yield "it sums onto its sources"
        if code.draws and (task in events or additions > 1):
            yield "it draws random numbers at a spike, or passes on two values"
        for name in _at_neurons(code):
            if task not in before or code.indices[name] == SOURCE:
                yield f"what it learns changes {name} other than by on_pre onto the target"
        for name in (it for it in code.read if code.variables[it] in written):
            if (end := end_of(task, name)) is None:
                yield f"it reads the linked variable {name}"
            elif end == SOURCE and task in events and (task not in before or np.any(delays(task))):
                yield f"it reads {name} later than at the spike of {synapses.source.name}"


def end_of(task: Task, name: str) -> str | None:
    """Return whose variable a name in the code of synapses is, or `None` for that of a third group."""
    code, synapses = task.codeobj, task.host
    for end in OWN, TARGET, SOURCE:
        group = synapses if end == OWN else group_at(synapses, end)
        if code.indices[name] in (end, ALL) and not code.is_linked(name, group, end):
            return end
    return None


def _at_neurons(code: Any) -> list[str]:
    return [it for it in code.written if code.indices[it] != OWN]
