"""The synapses of one `Synapses` object: who they join, their delays, and their fixed values."""

from __future__ import annotations

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ranvier.brian2._code import ALL, OWN, SOURCE, TARGET, group_at
from ranvier.brian2._distributions import Distribution
from ranvier.brian2._errors import refusal
from ranvier.brian2._rules import Rule
from ranvier.brian2._schedule import Schedule, as_ms


class Wiring:
    """Reads what a projection needs, without listing the synapses of a rule unless their values differ.

    Attributes:
        fixed: The arrays whose present values are built into the model.
    """

    def __init__(self, synapses: Any, rule: Rule | None, schedule: Schedule) -> None:
        self.synapses, self._schedule = synapses, schedule
        self.rule = rule if rule and rule.holds else None
        self.fixed: set[Any] = {it.variables["delay"] for it in synapses._pathways}

    @property
    def is_empty(self) -> bool:
        """Whether there are no synapses."""
        return not self.rule and not len(self.synapses)

    def group(self, end: str) -> Any:
        """Return the whole group at an end."""
        return group_at(self.synapses, end)

    def neurons(self, end: str) -> NDArray[np.int32]:
        """Return each synapse's neuron at an end, counted within the whole group."""
        return np.asarray(self.synapses.variables[end].get_value())

    def values(self, array: Any, index: str = OWN) -> Any:
        """Return what an array holds for the synapses: one number if that is the same for all."""
        rule = self.rule
        is_unlisted = rule and not rule.is_listed and array in self.synapses._registered_variables
        if rule and is_unlisted and not array.read_only and array not in rule.learnt:
            value = rule.values.get(array, 0)
            if not isinstance(value, Distribution):
                return np.dtype(array.dtype).type(value)
        values = array.get_value()
        if index not in (OWN, ALL) and (values != values[0]).any():
            values = values[self.neurons(index)]
        # A reference to the array itself would look like one that the script holds.
        return values.copy() if (values != values[0]).any() else values[0]

    def fixed_values(self, array: Any, index: str) -> Any:
        """The same, for an array that the engine does not change."""
        self.fixed.add(array)
        return self.values(array, index)

    def distribution_of(self, array: Any) -> Distribution | None:
        """Return the one from which the ranks can draw the values of an array."""
        return self.rule.distribution_of(array) if self.rule else None

    def drawn_weights(self, array: Any) -> Distribution | None:
        """The same, if they can draw them as the weights. Delays are drawn in another way."""
        return None if array.name == "delay" else self.distribution_of(array)

    def drawn_delays(self, pathway: Any) -> Distribution | None:
        """Return the distribution of the engine's delays in ms, if the ranks can draw them."""
        schedule, delays = self._schedule, self.distribution_of(pathway.variables["delay"])
        is_as_drawn = schedule.stride * schedule.period(pathway.clock) == 1 and not pathway.is_late
        if not (self.rule and delays and is_as_drawn):
            return None
        self.rule.delay_grid_s = self.rule.delay_grid_s or schedule.dt
        return delays.mapped(1e3, as_ms(schedule.dt)) if self.rule.delay_grid_s == schedule.dt else None

    def longest_delay(self, pathway: Any) -> int:
        """Return a bound on the delays, in Brian's steps."""
        if delays := self.distribution_of(pathway.variables["delay"]):
            return math.ceil(delays.extremes[1] / float(pathway.clock.dt_) + 1) * self._schedule.period(
                pathway.clock
            )
        return int(np.max(self.delays(pathway)))

    def delays(self, pathway: Any) -> Any:
        """Return the delays in Brian's steps, rounded as in Brian: one number if that is the same for all."""
        ticks = np.floor(self.values(pathway.variables["delay"]) / pathway.clock.dt_ + 0.5)
        if not (np.min(ticks) >= 0 and np.max(ticks) < 2**31):
            raise refusal(
                self.synapses, "a delay is negative or has no finite value", "give it one from 0 on"
            )
        steps = ticks.astype(np.int64) * self._schedule.period(pathway.clock)
        return steps if np.ptp(steps) else int(np.max(steps))


def fit_delays(pathway: Any) -> None:
    """Give a pathway a delay for each synapse that `restore` has brought. Brian stores none."""
    array, count = pathway.variables["delay"], len(pathway.synapses)
    if array.scalar or len(delays := array.get_value()) == count:
        return
    if count > len(delays) and (delays != delays[:1]).any():
        problem = "Brian does not store delays, and those that were set here are for other synapses"
        raise refusal(pathway.synapses, problem, "set the delays after restore")
    kept = np.resize(delays, count)
    array.resize(count)
    array.set_value(kept)


def sender_of(pathway: Any) -> str:
    """Return the end whose spikes a pathway delivers."""
    return SOURCE if pathway.prepost == "pre" else TARGET
