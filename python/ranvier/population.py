"""Populations, and how calls choose among them."""

from __future__ import annotations

import re
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Mapping, Sequence
from copy import deepcopy
from dataclasses import dataclass, field
from functools import cached_property
from itertools import accumulate, groupby
from typing import Protocol, Self, TypeAlias

import numpy as np
from numpy.typing import NDArray

from ranvier import _native
from ranvier._arguments import expect, refuse
from ranvier._indices import Indices, Places, as_array, as_index, ascends, chosen, follows_size, taken
from ranvier._recording import Recordable, Recording, SignalTerms
from ranvier._tree import Tree, to_json
from ranvier.errors import UnknownNameError, UsageError
from ranvier.spatial.masks import Mask
from ranvier.values import NeuronValue


class _Owner(Protocol):
    """What a population needs of the `Model` that it belongs to."""

    _entries: dict[str, Tree]
    _populations: dict[str, Population]
    _numbers: dict[str, range]
    _revision: int

    def _get(self, part: Population, name: str) -> NDArray[np.float64]: ...
    def _set(self, neurons: Neurons, values: Mapping[str, object]) -> None: ...
    def _record(
        self, neurons: Neurons, variables: Recording, interval: float | None, terms: SignalTerms | None = None
    ) -> None: ...


@dataclass
class _Known:
    """What a population or a part consists of at one `revision` of its model. A loop asks at each step."""

    revision: int
    everyone: range
    # The indices of a part.
    own: Places | None

    @cached_property
    def places(self) -> Places:
        return range(len(self.everyone)) if self.own is None else self.own

    @cached_property
    def holds_all(self) -> bool:
        return len(self.places) == len(self.everyone) and ascends(self.places)

    @cached_property
    def for_ranks(self) -> NDArray[np.uint32] | None:
        return None if self.holds_all else as_array(self.places).astype(np.uint32)


class Population(Recordable):
    """Neurons of one kind, or some of them.

    Index it as you would an array, to connect, stimulate, set or read only a part: `E[:50]`, `E[::10]`,
    `E[[17, 3]]` or `E[mask]`. A shape chooses a region: `E[rv.spatial.Circular(0.5)]`. A part may be empty.
    Add populations and parts to get an `Assembly`: `E + I`. A region of a whole population follows a change
    of its size or positions, and so does a slice that runs to its end. Any other part keeps its indices.

    Attributes:
        name: Unique in the model.
    """

    name: str
    _model: _Owner | None
    # For a population of a run: its name, size and positions as JSON, if it has any.
    _layout: str | None
    # The region or the slice that chose this part from the whole, if it follows changes of the model.
    _choice: Mask | slice | None = None
    _known: _Known

    def __init__(
        self, name: str, neurons: range, *, _model: _Owner | None = None, _layout: str | None = None
    ) -> None:
        known = _Known(_model._revision if _model else 0, neurons, None)
        vars(self).update(name=name, _model=_model, _layout=_layout, _known=known)

    def __getitem__(self, indices: Indices) -> Population:
        places = self._is_inside(indices) if isinstance(indices, Mask) else indices
        places, own = chosen(self.size, places, f'"{self.name}"'), self._present().own
        if isinstance(indices, slice) and (indices.start or 0, indices.stop, indices.step or 1) == (
            0,
            None,
            1,
        ):
            return self
        if own is not None:
            return self._with(taken(own, places))
        is_following = isinstance(indices, Mask) or follows_size(indices, self.size)
        # A script may go on to move the array that is a region's anchor.
        return self._with(places, deepcopy(indices) if is_following else None)  # type: ignore[arg-type]

    def __len__(self) -> int:
        return self.size

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, Population):
            return NotImplemented
        if (self.name, self._everyone) != (other.name, other._everyone):
            return False
        ours, theirs = self._places, other._places
        if isinstance(ours, range) and isinstance(theirs, range):
            return ours == theirs
        return len(ours) == len(theirs) and as_array(ours).tobytes() == as_array(theirs).tobytes()

    def __hash__(self) -> int:
        # The neurons of a part may follow its model, so only the name is the same for all that are equal.
        return hash(self.name)

    def __setattr__(self, name: str, value: object) -> None:
        # It is frozen by hand, to tell those who come from NEST and Brian what to write instead.
        raise AttributeError(f"cannot assign to {name}; for a parameter or a variable, call set({name}=...)")

    def __add__(self, other: Population | Assembly) -> Assembly:
        return Assembly((self,)) + other

    def __repr__(self) -> str:
        size = f"{self.size:,}" + ("" if self._holds_all else f" of {len(self._everyone):,}")
        return f"<Population {self.name!r}: {size} neurons>"

    @property
    def neurons(self) -> range | tuple[int, ...]:
        """Their numbers, in the order in which they were chosen.

        They count from 0 through all of the model's populations, and follow it if a size is changed.
        """
        numbers = taken(self._everyone, self._places)
        return numbers if isinstance(numbers, range) else tuple(numbers.tolist())

    @property
    def first(self) -> int:
        """The number of the neuron whose index is 0, also where this is a part."""
        return self._everyone.start

    @property
    def size(self) -> int:
        """How many neurons there are."""
        return len(self._present().places)

    @property
    def area(self) -> str:
        """The name up to its last `/`, or all of it."""
        return self.name.rpartition("/")[0] or self.name

    @property
    def indices(self) -> Sequence[int]:
        """The neurons' indices within the whole population."""
        return places if isinstance(places := self._places, range) else places.tolist()

    @property
    def positions(self) -> NDArray[np.float64]:
        """A row for each neuron with its x and y, and in three dimensions its z."""
        return _native.positions(self._own_layout())[as_index(self._places)]

    def set(self, values: Mapping[str, NeuronValue] | None = None, /, **named: NeuronValue) -> Self:
        """Change parameters or initial values in the model, as in `E.set(I_e=400, V_m=-65)`.

        Each is a number, an array with one for each neuron, or a distribution, which each call draws anew.
        Once a `Simulation` is under way, a variable such as `V_m` is set at the time that it has reached.
        """
        self._own_model()._set(self, by_name(values, named))
        return self

    def get(self, name: str) -> NDArray[np.float64]:
        """Return a parameter or a variable for each neuron, be it given, drawn or the default.

        If the model has a `Simulation`, these are its present values. Otherwise they are those with which a
        run begins, and drawn ones are those of its last simulation, or else of the seed of `Model.synapses`.
        """
        return self._own_model()._get(self, name)

    @property
    def _everyone(self) -> range:
        """The numbers of the neurons of the whole population."""
        return self._present().everyone

    @property
    def _places(self) -> Places:
        """The same as `indices`, without making a list."""
        return self._present().places

    @property
    def _for_ranks(self) -> NDArray[np.uint32] | None:
        """The indices as a living simulation takes them. `None` is all."""
        return self._present().for_ranks

    @property
    def _is_part(self) -> bool:
        """Whether it was chosen from a population. It may still happen to hold all neurons."""
        return self._known.own is not None

    @property
    def _holds_all(self) -> bool:
        """Whether it has all neurons of its population, in their order."""
        return self._present().holds_all

    @property
    def _spelt(self) -> Indices | None:
        """The neurons of a part for a model file, in the way that best outlasts a change of the model."""
        if not self._is_part:
            return None
        if not len(places := self._places):
            return []
        if isinstance(self._choice, slice):
            return slice(int(places[0]), None, int(self._choice.step or 1))
        return self._choice or (range(self.size) if self._holds_all else places)

    def _present(self) -> _Known:
        """Return what is `_known`, once that has followed any change of the model."""
        known, model = self._known, self._model
        if model is None or known.revision == model._revision or self.name not in model._numbers:
            return known
        own = None if known.own is None else model._populations[self.name][self._choice or known.own]._places
        vars(self)["_known"] = _Known(model._revision, model._numbers[self.name], own)
        return self._known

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
        is_inside = np.zeros(len(self._everyone), bool)
        is_inside[_native.region(self._own_layout(), to_json(region))] = True
        return is_inside[as_index(self._places)]

    def _with(self, places: Places | None, choice: Mask | slice | None = None) -> Population:
        """Return other neurons of the same population, or with `None` all of them."""
        part = object.__new__(Population)
        known = self._present()
        vars(part).update(vars(self), _known=_Known(known.revision, known.everyone, places), _choice=choice)
        return part

    def _ascending(self) -> Population:
        """Return the same neurons in the order of the model."""
        return self if ascends(self._places) else self._with(np.sort(self._places))


@dataclass(frozen=True)
class Assembly(Recordable):
    """A union of populations and parts, such as `E + I[:10]`. A rule takes it as it would one population.

    Attributes:
        members: In the order in which they were added.
    """

    members: tuple[Population, ...]
    # The empty parts of those that were left out because no neuron of theirs was in a region.
    _passed_over: tuple[Population, ...] = field(default=(), repr=False, compare=False)

    def __add__(self, other: Population | Assembly) -> Assembly:
        if not isinstance(other, Population | Assembly):
            return NotImplemented
        other = Assembly((other,)) if isinstance(other, Population) else other
        return Assembly(self.members + other.members, self._passed_over + other._passed_over)

    def __getitem__(self, indices: Indices) -> Assembly:
        if isinstance(indices, Mask):
            parts = tuple(it[indices] for it in self.members)
            inside, outside = (tuple(it for it in parts if bool(it.size) == kept) for kept in (True, False))
            return Assembly(inside or outside, self._passed_over + outside)
        positions, members = chosen(self.size, indices, "the assembly"), []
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
            for place, stretch in groupby(positions.tolist(), lambda at: bisect_right(starts, at) - 1):
                members.append(self.members[place][[position - starts[place] for position in stretch]])
        return Assembly(tuple(members) or (self.members[0][[]],))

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
        self._own_model()._set(self, by_name(values, named))
        return self

    def get(self, name: str) -> NDArray[np.float64]:
        """Return what `Population.get` does, for each member in turn."""
        return np.concatenate([member.get(name) for member in self.members])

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
            if not part._is_part:
                found[name] = part
            elif (earlier := found.setdefault(name, part)) != part and earlier._is_part:
                places = np.union1d(as_array(earlier._places), as_array(part._places))
                found[name] = (
                    populations[name] if len(places) == populations[name].size else part._with(places)
                )
    return sorted(found.values(), key=lambda it: it.first)


def same_part(population: Population, wanted: str | Population) -> Population:
    """Return as much of a `population` as `wanted` has of its own, which may be that of another model."""
    if not isinstance(wanted, Population) or not wanted._is_part:
        return population
    if wanted._model is not None and wanted._model is population._model:
        return wanted
    return population[wanted._choice or wanted._places]


def terms(selection: Neurons) -> list[str | Population]:
    """Return the populations, names and patterns that a selection consists of."""
    if isinstance(selection, str | Population):
        return [selection]
    found = list(selection) if np.iterable(selection) else [selection]
    for wrong in (it for it in found if not isinstance(it, str | Population)):
        refuse(
            "a population", wrong, "a population or its name, or a part by its indices, as in E[[0, 1, 2]]"
        )
    return found


def hold_any(populations: Iterable[Population], neurons: Sequence[int]) -> bool:
    """Return whether any of the neurons, which are in ascending order, is in one of the populations."""
    return any(bisect_left(neurons, first) < bisect_left(neurons, end) for first, end in bounds(populations))


def by_name(
    values: Mapping[str, NeuronValue] | None, named: Mapping[str, NeuronValue]
) -> dict[str, NeuronValue]:
    """Join the dictionary and the keywords of a `set`."""
    expect("the values", values, Mapping | None, "them by their names, as in set(I_e=100)")
    return {**(values or {}), **named}


def name_of(population: str | Population) -> str:
    """Return the name of a population that may be given by its name."""
    return population.name if isinstance(population, Population) else population


def unknown(name: str, populations: Iterable[str]) -> UnknownNameError:
    """Return an error that suggests the nearest name."""
    return UnknownNameError(_native.suggest("population", name, list(populations)))


def bounds(populations: Iterable[Population]) -> list[tuple[int, int]]:
    """Return the first neuron of each unbroken stretch of the populations, and the one after its last."""
    stretches = []
    for it in populations:
        neurons = taken(it._everyone, it._ascending()._places)
        if not len(neurons):
            continue
        if neurons[-1] - neurons[0] < len(neurons):
            stretches.append((int(neurons[0]), int(neurons[-1]) + 1))
        else:
            neurons = as_array(neurons)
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
