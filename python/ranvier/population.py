"""Populations, and how calls choose among them."""

import re
from bisect import bisect_left
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from ranvier import _native
from ranvier.errors import UnknownNameError, UsageError


@dataclass(frozen=True)
class Population:
    """Consecutive neurons of one kind. To read only some, slice it: `run.spikes(population[:50])`.

    Attributes:
        name: Unique in the model.
        neurons: Their numbers, which count from 0 through all of the model's populations.
    """

    name: str
    neurons: range
    _part: range | None = field(default=None, repr=False)

    def __getitem__(self, indices: slice) -> "Population":
        if not isinstance(indices, slice) or indices.step not in (None, 1) or not self.neurons[indices]:
            raise UsageError(
                f'give a slice with some of the {self.size} neurons of "{self.name}", such as [:1]'
            )
        return Population(self.name, self.neurons[indices], (self._part or range(self.size))[indices])

    @property
    def first(self) -> int:
        """The number of the neuron whose index is 0, also where this is a slice."""
        return self.neurons.start - (self._part.start if self._part else 0)

    @property
    def size(self) -> int:
        """How many neurons there are."""
        return len(self.neurons)

    @property
    def area(self) -> str:
        """The name up to its last `/`, or all of it."""
        return self.name.rpartition("/")[0] or self.name


Selection: TypeAlias = str | Population | Iterable[str | Population] | None
"""A population, its name, an area's name, a pattern such as `"*/E"`, or several of these. `None` is all."""


def select(populations: Mapping[str, Population], selection: Selection) -> list[Population]:
    """Return the chosen populations, in the model's order."""
    if selection is None:
        return list(populations.values())
    chosen: dict[str, Population] = {}
    for wanted in terms(selection):
        for name in _matches(populations, name_of(wanted)):
            part = wanted._part if isinstance(wanted, Population) else None
            found = populations[name] if part is None else populations[name][part.start : part.stop]
            if chosen.setdefault(name, found) != found:
                raise UsageError(f'"{name}" is chosen twice, with different neurons; read them one at a time')
    return [chosen[name] for name in populations if name in chosen]


def terms(selection: str | Population | Iterable[str | Population]) -> list[str | Population]:
    """Return the populations, names and patterns that a selection consists of."""
    return [selection] if isinstance(selection, str | Population) else list(selection)


def hold_any(populations: Iterable[Population], neurons: Sequence[int]) -> bool:
    """Return whether any of the neurons, which are in ascending order, is in one of the populations."""
    return any(bisect_left(neurons, first) < bisect_left(neurons, end) for first, end in bounds(populations))


def name_of(population: str | Population) -> str:
    """Return the name of a population that may be given by its name."""
    return population.name if isinstance(population, Population) else population


def unknown(name: str, populations: Iterable[str]) -> UnknownNameError:
    """Return an error that suggests the nearest name."""
    return UnknownNameError(_native.suggest("population", name, list(populations)))


def bounds(populations: Iterable[Population]) -> list[tuple[int, int]]:
    """Return each population's first neuron, and the one after its last."""
    return [(it.neurons.start, it.neurons.stop) for it in populations]


def locate(populations: Sequence[Population], neurons: NDArray[np.uint32]) -> NDArray[np.intp]:
    """Return the place in `populations` of the one that holds each neuron."""
    return np.searchsorted([it.neurons.stop for it in populations], neurons, side="right")


def _matches(populations: Mapping[str, Population], text: str) -> list[str]:
    if text in populations:
        return [text]
    pattern = re.compile(re.escape(text).replace(r"\*", ".*").replace(r"\?", "."))
    names = [name for name, it in populations.items() if it.area == text or pattern.fullmatch(name)]
    if not names:
        raise unknown(text, populations)
    return names
