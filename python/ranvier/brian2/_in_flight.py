"""The spikes that are on their way when a run ends.

Each run is a simulation of its own. It begins with some steps in which nothing happens but that the neurons
fire those spikes again, so that they arrive when they would have.
"""

from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ranvier.brian2._errors import refusal
from ranvier.brian2._tasks import firing_group
from ranvier.brian2._wiring import Wiring

_LET_THEM_ARRIVE = (
    "make this change before the first run, or when the sources have been silent for the longest delay"
)


class Queue:
    """Stands in for the spike queue of a pathway. Brian's `store` and `restore` save it with the network.

    Attributes:
        spikes: A row for each spike, with its age in steps and its neuron, in ascending order.
        fingerprint: That of the pathway's wiring when they were fired.
    """

    def __init__(self, start: int, stop: int) -> None:
        # Brian keys its caches by this.
        self._state_tuple = start, stop
        self.spikes: NDArray[np.int64] = np.empty((0, 2), np.int64)
        self.fingerprint: object = None

    def among(self, spikes: NDArray[np.int64], longest_delay: int) -> NDArray[np.int64]:
        """Return those spikes of the whole source group that this pathway has yet to deliver."""
        start, stop = self._state_tuple
        ages, neurons = spikes.T
        return np.unique(spikes[(ages <= longest_delay) & (neurons >= start) & (neurons < stop)], axis=0)

    def _full_state(self) -> dict[str, Any]:
        return {"spikes": self.spikes, "fingerprint": self.fingerprint}

    def _restore_from_full_state(self, state: Any) -> None:
        if isinstance(state, dict):
            self.spikes, self.fingerprint = state["spikes"], state["fingerprint"]
        elif state is None or not any(len(it) for it in state[1]):
            self.spikes = self.spikes[:0]
        else:
            problem = "another device has stored this state, while spikes were on their way"
            raise refusal(None, problem, "store it with this device")


def spikes_to_repeat(
    pathways: list[tuple[Any, Wiring]],
) -> tuple[dict[str, NDArray[np.int64]], dict[str, int]]:
    """Return the spikes that each group has to fire again, and the steps for which each pathway is deaf.

    A pathway that was not active when the spikes were fired must not deliver them.
    """
    of_group: dict[str, list[NDArray[np.int64]]] = {}
    for pathway, wiring in pathways:
        if len(pathway.queue.spikes):
            if pathway.queue.fingerprint != wiring.fingerprint(pathway):
                problem = "the synapses, their delays or dt have changed while spikes were on their way"
                raise refusal(wiring.synapses, problem, _LET_THEM_ARRIVE)
            of_group.setdefault(firing_group(pathway).name, []).append(pathway.queue.spikes)
    repeated, deaf = {name: np.unique(np.concatenate(it), axis=0) for name, it in of_group.items()}, {}
    for pathway, wiring in pathways:
        if (spikes := repeated.get(firing_group(pathway).name)) is None:
            continue
        queue = pathway.queue
        if np.array_equal(queue.among(spikes, wiring.longest_delay(pathway)), queue.spikes):
            continue
        if len(queue.spikes) or np.ndim(delays := wiring.delays(pathway)):
            problem = (
                "these synapses were added or switched on while spikes of their sources were on their way"
            )
            raise refusal(wiring.synapses, problem, f"{_LET_THEM_ARRIVE}, or give them one delay")
        deaf[pathway.name] = delays
    return repeated, deaf
