"""For which simulations a script has set variables.

A parameter stays in a model, and so reaches all its simulations. A variable is set only by the next one to
run. Nothing tells whether it was meant for another too, so that other must not go on without a word.
"""

from __future__ import annotations

from dataclasses import dataclass, replace
from typing import NamedTuple


class Standing(NamedTuple):
    """Where a simulation is, in ms, and whether it has come there by running."""

    time: float
    has_run: bool


@dataclass(frozen=True)
class Addressees:
    """What a model knows of its simulations.

    Attributes:
        any_has_run: Until then, a variable can only be meant as an initial value.
        is_after_run: Whether the last thing that happened was a run, and not the making of a simulation.
        waiting: Those for which variables have been set since the last run.
        passed: The same for each earlier run that set any.
    """

    any_has_run: bool = False
    is_after_run: bool = False
    waiting: frozenset[Standing] = frozenset()
    passed: tuple[frozenset[Standing], ...] = ()

    def after_setting(self, now: float) -> Addressees:
        """What is set for a new fork is not meant for the trunk that stands at the same time."""
        return replace(self, waiting=self.waiting | {Standing(now, False), Standing(now, self.is_after_run)})

    def after_making(self) -> Addressees:
        """A simulation has been made."""
        return replace(self, is_after_run=False)

    def after_taking_over(self) -> Addressees:
        """A simulation that has run goes on with this model."""
        return replace(self, any_has_run=True, is_after_run=True)

    def after_running(self) -> Addressees:
        """A simulation has run, and has set what waited."""
        return Addressees(True, True, passed=(*self.passed, self.waiting) if self.waiting else self.passed)

    def have_passed_over(self, standing: Standing, known: int) -> bool:
        """Whether a simulation has missed a variable since `passed` had the `known` length."""
        return standing.time > 0 and any(standing in it for it in self.passed[known:])
