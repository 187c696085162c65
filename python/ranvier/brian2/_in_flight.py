"""The spikes that are on their way when a run ends.

Each run is a simulation of its own. It begins with some steps in which nothing happens but that the neurons
fire those spikes again, so that they arrive when they would have.
"""

from __future__ import annotations

import zlib
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ranvier.brian2._distributions import Distribution
from ranvier.brian2._errors import refusal
from ranvier.brian2._rules import Rule, checksum_of_pairs
from ranvier.brian2._tasks import firing_group
from ranvier.brian2._wiring import Wiring

_LET_THEM_ARRIVE = (
    "make this change before the first run, or when the sources have been silent for the longest delay"
)


class Queue:
    """Stands in for the spike queue of a pathway. Brian's `store` and `restore` save it with the network.

    Attributes:
        spikes: A row for each spike, with its age in steps and its neuron, in ascending order.
        order: Such rows for all spikes of those steps in Brian's order, if that is not by their neurons.
        fingerprint: That of the pathway's wiring when they were fired.
    """

    def __init__(self, start: int, stop: int) -> None:
        # Brian keys its caches by this.
        self._state_tuple = start, stop
        self.spikes: NDArray[np.int64] = np.empty((0, 2), np.int64)
        self.order: Any = self.spikes
        self.fingerprint: Any = None

    def among(self, spikes: NDArray[np.int64], longest_delay: int) -> NDArray[np.int64]:
        """Return those spikes of the whole source group that this pathway has yet to deliver."""
        start, stop = self._state_tuple
        ages, neurons = spikes.T
        return np.unique(spikes[(ages <= longest_delay) & (neurons >= start) & (neurons < stop)], axis=0)

    def _full_state(self) -> dict[str, Any]:
        return {"spikes": self.spikes, "order": self.order, "fingerprint": self.fingerprint}

    def _restore_from_full_state(self, state: Any) -> None:
        if isinstance(state, dict):
            self.spikes, self.fingerprint = state["spikes"], state["fingerprint"]
            self.order = state.get("order", self.spikes)
        elif state is None or not any(len(it) for it in state[1]):
            self.spikes = self.spikes[:0]
        else:
            problem = "another device has stored this state, while spikes were on their way"
            raise refusal(None, problem, "store it with this device")


def fingerprint(pathway: Any, rule: Rule | None, step_s: float) -> tuple[float, object, object]:
    """Return what has to stay the same for a spike on its way to arrive as it would have.

    It lists no rule. Once a rule is listed, it is the same as for those synapses in any other script.
    """
    array, dt = pathway.variables["delay"], float(pathway.clock.dt_)
    if rule and not rule.is_listed:
        pairs, delays = None, array.get_value() if array.scalar else rule.values.get(array, 0)
    else:
        pairs, delays = checksum_of_pairs(pathway.synapses), array.get_value()
    if isinstance(delays, Distribution):
        return step_s, pairs, (delays, dt)
    steps = np.atleast_1d(np.floor(delays / dt + 0.5)).astype(np.int64) * round(dt / step_s)
    return step_s, pairs, zlib.crc32((steps if (steps != steps[:1]).any() else steps[:1]).data)


def fill(rule: Rule) -> None:
    """List the synapses of a rule, which the spikes on their way must not take for a change.

    After an exception, such as Ctrl-C, the rule still has all its values, and the next use lists it anew.
    """
    waiting = (it for it in rule.pathways if it.queue and it.queue.fingerprint)
    prints = ((it, it.queue.fingerprint) for it in waiting)
    unchanged = [(it, before) for it, before in prints if before == fingerprint(it, rule, before[0])]
    try:
        rule.fill()
        for pathway, before in unchanged:
            pathway.queue.fingerprint = fingerprint(pathway, rule, before[0])
    except BaseException:
        rule.is_listed = False
        for pathway, before in unchanged:
            pathway.queue.fingerprint = before
        raise
    rule.learnt.clear()


def spikes_to_repeat(
    pathways: list[tuple[Any, Wiring]], step_s: float
) -> tuple[dict[str, NDArray[np.int64]], dict[str, int]]:
    """Return the spikes that each group has to fire again, and the steps for which each pathway is deaf.

    A pathway that was not active when some of the spikes were fired must not deliver those.
    """
    of_group: dict[str, list[NDArray[np.int64]]] = {}
    for pathway, wiring in pathways:
        if len(pathway.queue.spikes):
            if pathway.queue.fingerprint != fingerprint(pathway, wiring.rule, step_s):
                problem = "the synapses, their delays or dt have changed while spikes were on their way"
                raise refusal(wiring.synapses, problem, _LET_THEM_ARRIVE)
            of_group.setdefault(firing_group(pathway).name, []).append(pathway.queue.spikes)
    repeated, deaf = {name: np.unique(np.concatenate(it), axis=0) for name, it in of_group.items()}, {}
    for pathway, wiring in pathways:
        if (spikes := repeated.get(firing_group(pathway).name)) is None:
            continue
        queue, longest = pathway.queue, wiring.longest_delay(pathway)
        heard, own = queue.among(spikes, longest), queue.among(queue.spikes, longest)
        if len(heard) == len(own):
            continue
        # With one delay, it can be deaf until the youngest spike that is not its own has passed.
        youngest = int(heard[len(own), 0])
        is_apart = np.array_equal(heard[: len(own)], own) and (own[:, 0] < youngest).all()
        if not is_apart or np.ndim(delays := wiring.delays(pathway)):
            problem = (
                "these synapses were added or switched on while spikes of their sources were on their way"
            )
            raise refusal(wiring.synapses, problem, f"{_LET_THEM_ARRIVE}, or give them one delay")
        deaf[pathway.name] = delays - youngest + 1
    return repeated, deaf
