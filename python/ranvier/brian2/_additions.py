"""How a spike reaches unfolded synapses, and what they then add to their neurons.

Such a synapse fires in the step in which it has worked out an amount, and that spike carries the amount to an
ordered receptor.
"""

from __future__ import annotations

from typing import Any

import numpy as np

from ranvier.brian2._populations import Population
from ranvier.brian2._receptors import WEIGHT, Receptors
from ranvier.brian2._schedule import Timeline
from ranvier.brian2._tasks import Task
from ranvier.brian2._terms import Term, both, choice, form, number
from ranvier.brian2._wiring import Wiring, sender_of
from ranvier.equations import SynapseModel
from ranvier.model import Model
from ranvier.rules import FromArrays


class Arrivals:
    """Tells unfolded synapses of the spikes that reach them. A helper of theirs gets the spike's turn.

    Args:
        deaf: For so many of Brian's steps it delivers nothing.
        senders: The population whose spikes it delivers.
    """

    def __init__(
        self,
        pathway: Task,
        wiring: Wiring,
        receptors: Receptors,
        timeline: Timeline,
        deaf: int,
        senders: Population,
    ) -> None:
        self._pathway, self._wiring, self._stride = pathway, wiring, timeline.schedule.stride
        self._synapses = synapses = receptors.population
        self._source, self._turn = senders.name, senders.ordered_by()
        counts = choice(synapses.gate(pathway, deaf), number(1), number(0))
        statement = f"{synapses.helper(pathway).text} += weight * {counts.text}"
        self._receptor = synapses.add_receptor(statement, is_ordered=bool(self._turn))

    def add_to(self, model: Model) -> None:
        """Add its projection."""
        wiring, target = self._wiring, self._synapses.name
        delays = (self._stride * wiring.delays(self._pathway) + 1) * model.dt
        keys: dict[str, Any] = {"weight": 1, "delay": delays, "receptor": self._receptor}
        if self._turn:
            keys["synapse_model"] = _passing_on(f"{target}_{self._receptor}", self._turn)
        pairs = FromArrays(wiring.neurons(sender_of(self._pathway)), np.arange(self._synapses.size))
        model.connect(self._source, target, pairs, **keys)


class Additions:
    """The projection for one statement that adds, in a pathway from `senders` to unfolded `synapses`."""

    def __init__(
        self, task: Task, wiring: Wiring, senders: Population, synapses: Population, receptors: Receptors
    ) -> None:
        assert task.follows
        self._synapses, self._target, self._neurons = synapses, receptors.population, wiring.neurons(task.end)
        self._sent = synapses.helper((task.follows, task.statement))
        self._steps = task.phase - task.follows.phase
        target, array = self._target, task.codeobj.variables[task.variable]
        target.receiving.add(array)
        gate, condition = target.gate(task), task.codeobj.condition_of(task.variable)
        allows = both(gate, None if condition is None else target.present(condition, task)) or gate
        self._receptor = receptors.adding(target.present(array, task), array.dtype, WEIGHT, allows)
        place = _place_in_queue(task, wiring, senders, synapses)
        self._ordered_by = place and f"{synapses.show((task, 'place'), place).text}_pre"

    def add_to(self, model: Model) -> None:
        """Add its projection."""
        source, sent = self._synapses.name, self._sent.text
        definition = _passing_on(f"{source}_{sent}", f"{sent}_pre", self._ordered_by)
        keys: dict[str, Any] = {"weight": 1, "delay": self._steps * model.dt, "receptor": self._receptor}
        pairs = FromArrays(np.arange(self._synapses.size), self._neurons)
        model.connect(source, self._target.name, pairs, synapse_model=definition, **keys)


def _passing_on(name: str, value: str, ordered_by: str | None = None) -> SynapseModel:
    return SynapseModel(name, "w : 1", on_pre=f"weight = {value}", has_weight=False, ordered_by=ordered_by)


def _place_in_queue(task: Task, wiring: Wiring, senders: Population, synapses: Population) -> Term | None:
    """Return a number that orders the synapses as Brian's queue does, or `None` if their own numbers do.

    That has them by falling delay, by the turn of their spike, by its sender, and only then by their numbers.
    """
    assert task.follows
    receivers, given = wiring.neurons(task.end), senders.given_spikes
    ranks = np.unique(-np.broadcast_to(wiring.delays(task), len(receivers)), return_inverse=True)[1]
    places = ranks * given.turns.max(initial=1) * senders.size + wiring.neurons(sender_of(task))
    if given.are_mixed:
        turn = synapses.helper(task.follows.follows)
        return form("{} + {} * {}", synapses.parameter(places), turn, senders.size)
    is_in_order = np.array_equal(np.lexsort((places, receivers)), np.argsort(receivers, kind="stable"))
    return None if is_in_order else synapses.parameter(places)
