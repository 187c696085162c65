"""Populations, and how calls choose among them."""

from __future__ import annotations

import re
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import accumulate, groupby
from typing import Protocol, Self, TypeAlias

import numpy as np
from numpy.typing import NDArray

from ranvier import _native
from ranvier._entry import NeuronValues, Recording
from ranvier._indices import Indices, chosen, lasting, lasting_of_all
from ranvier._tree import Tree, to_json
from ranvier.errors import UnknownNameError, UsageError
from ranvier.spatial.masks import Mask
from ranvier.values import NeuronValue


class _Owner(Protocol):
    """What a population needs of the `Model` that it belongs to."""

    _entries: dict[str, Tree]
    _populations: dict[str, Population]

    def _values(self, name: str) -> NeuronValues: ...
    def _set_values(self, neurons: Neurons, values: Mapping[str, object]) -> None: ...
    def _record(self, neurons: Neurons, variables: Recording, interval: float | None) -> None: ...


@dataclass(repr=False, eq=False)
class Population:
    """Neurons of one kind, or some of them.

    Index it as you would an array, to connect, stimulate, set or read only a part: `E[:50]`, `E[::10]`,
    `E[[17, 3]]` or `E[mask]`. A shape chooses a region: `E[rv.spatial.Circular(0.5)]`. Add populations and
    parts to get an `Assembly`: `E + I`. A region of a whole population follows a change of its size
    or positions, and so does a slice without an end or a negative number. Any other part keeps its indices.

    Attributes:
        name: Unique in the model.
    """

    name: str
    # The numbers of its neurons, and for a part those of the whole, as they were when it was chosen.
    _neurons: range | tuple[int, ...]
    _chosen_from: range | None = None
    _model: _Owner | None = None
    # For a population of a run: its name, size and positions as JSON, if it has any.
    _layout: str | None = None
    # The region or slice that chose this part from the whole.
    _choice: Mask | slice | range | None = None
    # The size and positions of the whole when it was last asked, and what the choice then meant, if new.
    _latest: tuple[object, Population | None] = (None, None)

    def __getitem__(self, indices: Indices) -> Population:
        places = self._is_inside(indices) if isinstance(indices, Mask) else indices
        part = self._with(chosen(self.neurons, places, f'"{self.name}"'))
        if self._whole or self._choice:
            return part
        if part._whole:
            return replace(part, _choice=lasting(indices, self.size), _latest=(self._shape(), None))
        # It holds all neurons now, but may not after a change of the model.
        if self._model is None or not (choice := lasting_of_all(indices, self.size)):
            return part
        whole, latest = range(self.first, self.first + self.size), (self._shape(), None)
        return replace(part, _neurons=whole, _chosen_from=whole, _choice=choice, _latest=latest)

    def __len__(self) -> int:
        return self.size

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, Population):
            return NotImplemented
        return (self.name, self.neurons, self._whole) == (other.name, other.neurons, other._whole)

    def __hash__(self) -> int:
        # It goes by what was first chosen, so that a key stays one when its neurons follow the model.
        whole = self._chosen_from if self._chosen_from != self._neurons else None
        return hash((self.name, whole and (len(self._neurons), self._neurons[0] - whole[0])))

    def __setattr__(self, name: str, value: object) -> None:
        # It is frozen by hand, to tell those who come from NEST and Brian what to write instead.
        if name not in self.__dataclass_fields__ or name in vars(self):
            raise AttributeError(
                f"cannot assign to {name}; for a parameter or a variable, call set({name}=...)"
            )
        super().__setattr__(name, value)

    def __add__(self, other: Population | Assembly) -> Assembly:
        return Assembly((self,)) + other

    def __repr__(self) -> str:
        size = f"{self.size:,}" + (f" of {len(self._whole):,}" if self._whole else "")
        return f"<Population {self.name!r}: {size} neurons>"

    @property
    def neurons(self) -> range | tuple[int, ...]:
        """Their numbers, in the order in which they were chosen.

        They count from 0 through all of the model's populations, and follow it if a size is changed.
        """
        if anew := self._chosen_anew():
            return anew.neurons
        whole = self._population
        if whole is None or whole == self._chosen_from:
            return self._neurons
        indices = self.indices
        if isinstance(indices, range):
            return chosen(whole, range(indices[0], indices[-1] + 1, indices.step), f'"{self.name}"')
        return chosen(whole, indices, f'"{self.name}"')

    @property
    def first(self) -> int:
        """The number of the neuron whose index is 0, also where this is a part."""
        return (self._whole or self.neurons)[0]

    @property
    def size(self) -> int:
        """How many neurons there are."""
        return len((self._chosen_anew() or self)._neurons)

    @property
    def area(self) -> str:
        """The name up to its last `/`, or all of it."""
        return self.name.rpartition("/")[0] or self.name

    @property
    def indices(self) -> Sequence[int]:
        """The neurons' indices within the whole population."""
        own = self._chosen_anew() or self
        neurons, first = own._neurons, (own._chosen_from or own._neurons)[0]
        if isinstance(neurons, range):
            return range(neurons[0] - first, neurons[-1] + 1 - first, neurons.step)
        return [neuron - first for neuron in neurons]

    @property
    def positions(self) -> NDArray[np.float64]:
        """A row for each neuron with its x and y, and in three dimensions its z."""
        of_all = _native.positions(self._own_layout())
        return of_all[self.indices] if self._whole else of_all

    def set(self, values: Mapping[str, NeuronValue] | None = None, /, **named: NeuronValue) -> Self:
        """Change parameters or initial values in the model, as in `E.set(I_e=400, V_m=-65)`.

        Each is a number, an array with one for each neuron, or for a whole population a distribution.
        Between the runs of a `Simulation`, a variable such as `V_m` is set at the time that has been reached.
        """
        self._own_model()._set_values([self], {**(values or {}), **named})
        return self

    def get(self, name: str) -> NDArray[np.float64]:
        """Return a parameter or an initial value for each neuron, be it given or the default."""
        return np.take(self._own_model()._values(self.name).of_each_neuron(name), self.indices)

    def record(self, variables: str | Iterable[str], *, interval: float | None = None) -> Self:
        """Record variables of these neurons, as in `E[:5].record("V_m")`, in the place of any chosen before.

        Args:
            variables: One name or several.
            interval: The time between samples, in ms. The default is `dt`.
        """
        self._own_model()._record([self], variables, interval)
        return self

    @property
    def _whole(self) -> range | None:
        """For a part that leaves some out, the numbers that the neurons of the whole have now."""
        whole = self._population
        return None if whole and self._choice and len(whole) == self.size else whole

    @property
    def _population(self) -> range | None:
        """The same even if it holds them all."""
        if self._chosen_from and self._model and (whole := self._model._populations.get(self.name)):
            return range(whole.first, whole.first + whole.size)
        return self._chosen_from

    @property
    def _spelt(self) -> Indices | None:
        """The neurons of a part, in the way that best outlasts a change of the model."""
        return self._choice or (self.indices if self._whole else None)

    @property
    def _follows(self) -> str | None:
        """What its neurons depend on, as a key of a model's `worked_out_from`."""
        if isinstance(self._choice, Mask):
            return "positions"
        return "size" if isinstance(self._choice, slice) else None

    def _shape(self) -> object:
        entry = self._model._entries.get(self.name) if self._model else None
        return entry and (entry["size"], entry.get("positions"))

    def _chosen_anew(self) -> Population | None:
        """Return what its choice means now, if that may have changed."""
        if not isinstance(self._choice, Mask | slice) or (shape := self._shape()) is None:
            return None
        known, anew = self._latest
        if shape != known:
            anew = self._own_model()._populations[self.name][self._choice]
        # Next time the very same positions are compared, which takes no look at each.
        object.__setattr__(self, "_latest", (shape, anew))
        return anew

    def _own_model(self) -> _Owner:
        if self._model is None:
            fix = f'take `model = run.model`, and use `model.populations["{self.name}"]`'
            raise UsageError(f'this "{self.name}" belongs to a run, and not to a model; {fix}')
        return self._model

    def _has_positions(self) -> bool:
        return "positions" in self._model._entries[self.name] if self._model else self._layout is not None

    def _own_layout(self) -> str:
        if not self._has_positions():
            raise UsageError(f'"{self.name}" has no positions; give it some when it is added to the model')
        entry = self._model._entries[self.name] if self._model else {}
        return self._layout or to_json({key: entry[key] for key in ("name", "size", "positions")})

    def _is_inside(self, region: Mask) -> NDArray[np.bool_]:
        is_inside = np.zeros(len(self._whole or self.neurons), bool)
        is_inside[_native.region(self._own_layout(), to_json(region))] = True
        return is_inside[self.indices] if self._whole else is_inside

    def _with(self, neurons: range | tuple[int, ...]) -> Population:
        """Return other neurons of the same whole population."""
        whole = self._whole or range(self.first, self.first + self.size)
        if len(neurons) == len(whole) and (neurons == whole or neurons == tuple(whole)):
            # A copy would not follow its model when a size is changed.
            if self._model and self._whole:
                return self._model._populations.get(self.name, self)
            return replace(self, _neurons=whole, _chosen_from=None, _choice=None) if self._whole else self
        return replace(self, _neurons=neurons, _chosen_from=whole, _choice=None)

    def _ascending(self) -> Population:
        """Return the same neurons in the order of the model. A `range` of neurons always is."""
        is_ascending = self._choice or isinstance(self.neurons, range)
        return self if is_ascending else self._with(tuple(sorted(self.neurons)))


@dataclass(frozen=True)
class Assembly:
    """A union of populations and parts, such as `E + I[:10]`. A rule takes it as it would one population.

    Attributes:
        members: In the order in which they were added.
    """

    members: tuple[Population, ...]
    # The names of those that were left out because no neuron of theirs was in a region, and that as JSON.
    _passed_over: frozenset[tuple[str, str]] = field(default=frozenset(), repr=False, compare=False)

    def __add__(self, other: Population | Assembly) -> Assembly:
        if not isinstance(other, Population | Assembly):
            return NotImplemented
        other = Assembly((other,)) if isinstance(other, Population) else other
        return Assembly(self.members + other.members, self._passed_over | other._passed_over)

    def __getitem__(self, indices: Indices) -> Assembly:
        if isinstance(indices, Mask):
            if inside := [it[indices] for it in self.members if it._is_inside(indices).any()]:
                outside = {it.name for it in self.members if not it._whole} - {it.name for it in inside}
                return Assembly(tuple(inside), self._passed_over | {(it, to_json(indices)) for it in outside})
            indices = []
        positions, members = chosen(range(self.size), indices, "the assembly"), []
        starts = list(accumulate((member.size for member in self.members), initial=0))
        if isinstance(positions, range):
            for member, start in zip(self.members, starts, strict=False):
                if own := positions[
                    bisect_left(positions, start) : bisect_left(positions, start + member.size)
                ]:
                    part = slice(own[0] - start, own[-1] + 1 - start, own.step)
                    is_endless = isinstance(indices, slice) and indices.stop is None
                    members.append(member if is_endless and len(own) == member.size else member[part])
        else:
            for place, stretch in groupby(positions, lambda position: bisect_right(starts, position) - 1):
                members.append(self.members[place][[position - starts[place] for position in stretch]])
        return Assembly(tuple(members))

    def __iter__(self) -> Iterator[Population]:
        return iter(self.members)

    @property
    def size(self) -> int:
        """How many neurons its members have together."""
        return sum(member.size for member in self.members)

    @property
    def positions(self) -> NDArray[np.float64]:
        """Those of each member in turn."""
        return np.concatenate([member.positions for member in self.members])

    def set(self, values: Mapping[str, NeuronValue] | None = None, /, **named: NeuronValue) -> Self:
        """Change all members as `Population.set` changes one. An array runs through them in their order."""
        self._own_model()._set_values(self, {**(values or {}), **named})
        return self

    def get(self, name: str) -> NDArray[np.float64]:
        """Return a parameter or an initial value for each neuron of each member."""
        return np.concatenate([member.get(name) for member in self.members])

    def record(self, variables: str | Iterable[str], *, interval: float | None = None) -> Self:
        """Record variables of all members, as `Population.record` does of one."""
        self._own_model()._record(self, variables, interval)
        return self

    def _own_model(self) -> _Owner:
        first, *others = (member._own_model() for member in self.members)
        if any(other is not first for other in others):
            raise UsageError("these populations belong to different models; change one model at a time")
        return first


Neurons: TypeAlias = str | Population | Iterable[str | Population]
"""A population, its name, a part of it, an `Assembly`, or a list of populations, names and parts."""

Selection: TypeAlias = Neurons | None
"""The same, where a name may also be that of an area or a pattern such as `"*/E"`. `None` is all."""


def select(populations: Mapping[str, Population], selection: Selection) -> list[Population]:
    """Return the chosen populations, in the model's order. Parts of one are joined."""
    if selection is None:
        return list(populations.values())
    found: dict[str, Population] = {}
    for wanted in terms(selection):
        for name in _matches(populations, name_of(wanted)):
            part = same_part(populations[name], wanted)
            if part._spelt is None:
                found[name] = part
            elif found.setdefault(name, part) != part:
                found[name] = part._with(tuple(sorted({*found[name].neurons, *part.neurons})))
    return [found[name] for name in populations if name in found]


def same_part(population: Population, wanted: str | Population) -> Population:
    """Return as much of a `population` as `wanted` has of its own, which may be that of another model."""
    if not isinstance(wanted, Population) or (spelt := wanted._spelt) is None:
        return population
    is_own = wanted._choice and wanted._model is not None and wanted._model is population._model
    is_as_chosen = is_own and not wanted._chosen_anew() and wanted._population == wanted._chosen_from
    return wanted if is_as_chosen else population[spelt]


def terms(selection: Neurons) -> list[str | Population]:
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
    """Return the first neuron of each unbroken stretch of the populations, and the one after its last."""
    stretches = []
    for it in map(Population._ascending, populations):
        if it.neurons[-1] - it.neurons[0] < it.size:
            stretches.append((it.neurons[0], it.neurons[-1] + 1))
        else:
            neurons = np.asarray(it.neurons)
            gaps = np.flatnonzero(np.diff(neurons) > 1)
            stretches += zip(
                neurons[[0, *gaps + 1]].tolist(), (neurons[[*gaps, -1]] + 1).tolist(), strict=True
            )
    return stretches


def locate(populations: Sequence[Population], neurons: NDArray[np.uint32]) -> NDArray[np.intp]:
    """Return the place in `populations` of the one that holds each neuron."""
    return np.searchsorted([it.first for it in populations], neurons, "right") - 1


def _matches(populations: Mapping[str, Population], text: str) -> list[str]:
    if text in populations:
        return [text]
    pattern = re.compile(re.escape(text).replace(r"\*", ".*").replace(r"\?", "."))
    names = [name for name, it in populations.items() if it.area == text or pattern.fullmatch(name)]
    if not names:
        raise unknown(text, populations)
    return names
