"""What unfolded synapses add to their neurons at a spike.

Such a synapse fires in the step in which it has worked out an amount, and that spike carries the amount to an
ordered receptor.
"""

from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ranvier.brian2._populations import Population
from ranvier.brian2._receptors import WEIGHT, Receptors
from ranvier.brian2._rules import descents_within
from ranvier.brian2._tasks import Task
from ranvier.brian2._terms import both
from ranvier.brian2._wiring import Wiring, sender_of
from ranvier.equations import SynapseModel
from ranvier.model import Model
from ranvier.rules import FromArrays


class Additions:
    """The projections for one variable that a pathway of unfolded `synapses` adds to."""

    def __init__(self, task: Task, wiring: Wiring, synapses: Population, receptors: Receptors) -> None:
        assert task.follows
        self._synapses, self._target, self._neurons = synapses, receptors.population, wiring.neurons(task.end)
        self._sent = synapses.helper((task.follows, task.variable))
        self._steps = task.phase - task.follows.phase
        target, array = self._target, task.codeobj.variables[task.variable]
        target.receiving.add(array)
        gate, condition = target.gate(task), task.codeobj.condition_of(task.variable)
        allows = both(gate, None if condition is None else target.present(condition, task)) or gate
        variable, layers = target.present(array, task), _layers(task, wiring)
        self._receptors = [(receptors.adding(variable, array.dtype, WEIGHT, allows), it) for it in layers]

    def add_to(self, model: Model) -> None:
        """Add its projections."""
        source, sent = self._synapses.name, self._sent.text
        definition = SynapseModel(
            f"{source}_{sent}", "w : 1", on_pre=f"weight = {sent}_pre", has_weight=False
        )
        for receptor, rows in self._receptors:
            keys: dict[str, Any] = {"weight": 1, "delay": self._steps * model.dt, "receptor": receptor}
            pairs = FromArrays(rows, self._neurons[rows])
            model.connect(source, self._target.name, pairs, synapse_model=definition, **keys)


def _layers(task: Task, wiring: Wiring) -> list[NDArray[np.int64]]:
    """Part the synapses among receptors, so that each neuron takes them in the order of Brian's queue.

    One receptor takes them by their numbers. That is mostly Brian's order, if they have one delay.
    """
    receivers = wiring.neurons(task.end)
    delays = np.broadcast_to(wiring.delays(task), len(receivers))
    rows = np.lexsort((wiring.neurons(sender_of(task)), -delays, receivers))
    layers = descents_within(receivers[rows], rows)
    return [rows[layers == it] for it in range(layers.max() + 1)]
