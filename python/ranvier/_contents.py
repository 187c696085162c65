"""What a `Model` holds, and how a piece of it is checked without the rest."""

from __future__ import annotations

import copy
import weakref
from collections import defaultdict
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple, Self, cast

from ranvier._assignments import Assignment
from ranvier._feed import Feed
from ranvier._lists import Lists
from ranvier._stand_ins import stand_in
from ranvier._tree import DEFAULT_DT, Tree, checked, given, to_json
from ranvier.errors import ModelError
from ranvier.population import Neurons, Population, name_of, same_part, terms, unknown

if TYPE_CHECKING:
    from ranvier.population import _Owner


class Names(NamedTuple):
    """What each neuron of a population has a number for.

    Attributes:
        params: Its parameters. An item of a list by receptor has a name like `tau_syn.0`.
        initial: The variables that a model file can give an initial value.
        variables: All that can be set.
    """

    params: frozenset[str]
    initial: frozenset[str]
    variables: frozenset[str]


class Contents:
    """The tree of a model file, with what finds its parts quickly.

    A change costs time in proportion to what it touches. So it is checked in a small model of its own, and
    what only the whole can show is left to the check that precedes each run.
    """

    # Set if this is the model of a run whose synapses this release cannot make again.
    _other_wiring: str | None = None
    _numerics: tuple[int, bool] | None = None
    # The tree with which a run was made. It had its synapses, even if they would now be refused.
    _tree_of_run: Tree | None = None
    # That of its run, if it has one.
    _seed = 1
    # The seed and the trial of its latest simulation, which outlast that.
    _simulated_seeds: tuple[int, int]
    # What passes changes on to its simulation, while that is alive.
    _feed: weakref.ref[Feed] | None = None

    def __init__(self, tree: Tree) -> None:
        # Whether a `Simulation` of it has a past, so that variables are no longer set as initial values.
        self._is_under_way = False
        # The variables that were set since its last step.
        self._waiting: list[Assignment] = []
        # Those with which its earlier runs have ended, by their stores. Each fork from there gets them.
        self._left: dict[str, list[Assignment]] = {}
        # The next `draw` of each parameter and each value of a stimulus, by population and name.
        self._draws: dict[tuple[str, str], int] = {}
        # Whether a simulation of it has ever taken a step, and the values of stimuli set since the last.
        self._was_simulated, self._new_patterns = False, set[tuple[str, str]]()
        self._lists = Lists()
        # The model of a run reads its lists from that run's store, which must stay even if it is temporary.
        self._lists_store: object = None
        # It rises whenever sizes or positions may have changed, and populations then look at them again.
        self._revision = 0
        self._populations: dict[str, Population] = {}
        self._adopt(tree)

    @property
    def dt(self) -> float:
        """The length of a step, in ms."""
        return float(self._tree.get("dt", DEFAULT_DT))

    def _adopt(self, tree: Tree) -> Self:
        """Take a new tree as a whole."""
        self._tree, self._lists, self._revision = tree, self._lists.of(tree), self._revision + 1
        # A script keeps the populations that it was given.
        kept = {name: it for name, it in self._populations.items() if it._model is cast("_Owner", self)}
        self._populations = {}
        self._entries: dict[str, Tree] = {}
        self._numbers: dict[str, range] = {}
        self._places: dict[str, int] = {}
        self._names: dict[str, Names] = {}
        # The numbers of the projections, by their names in paths.
        self._projection_numbers: dict[str, list[int]] = defaultdict(list)
        for entry in tree["populations"]:
            self._enrol(entry, kept.get(entry["name"]))
        for number, projection in enumerate(tree.get("projections", [])):
            self._projection_numbers[_name_of_projection(projection)].append(number)
        self._note_change()
        return self

    def _live_feed(self) -> Feed | None:
        feed = self._feed() if self._feed else None
        return None if not feed or feed.is_inherited else feed

    def _note_change(self) -> None:
        """Note a change that its simulation has not been told of."""
        if feed := self._live_feed():
            feed.backlog.is_current = False

    def _is_as_in_its_run(self) -> bool:
        """Return whether this is the model of a run, or a copy of one, under whatever name and limit."""
        aside = {"name": None, "rate_limit": None}
        return self._tree_of_run is not None and self._tree | aside == self._tree_of_run | aside

    def _copy(self) -> Self:
        other = copy.copy(self)
        other._waiting, other._draws = list(self._waiting), dict(self._draws)
        other._new_patterns, other._left = set(self._new_patterns), dict(self._left)
        return other._adopt(copy.deepcopy(self._tree))

    def _add_entry(self, entry: Tree) -> Population:
        self._note_change()
        self._tree["populations"].append(entry)
        return self._enrol(entry)

    def _add_projection(self, projection: Tree) -> int:
        projections = self._tree.setdefault("projections", [])
        self._projection_numbers[_name_of_projection(projection)].append(len(projections))
        self._note_change()
        projections.append(projection)
        return len(projections) - 1

    def _counts(self) -> tuple[int, int]:
        """Return the numbers of populations and projections."""
        return len(self._populations), len(self._tree.get("projections", []))

    def _refuse_additions(self, counts: tuple[int, int]) -> None:
        """Take back and refuse the populations and projections beyond these numbers, which its run has."""
        tree, (populations, projections) = self._tree, counts
        added = [f'the population "{it["name"]}"' for it in tree["populations"][populations:]]
        added += [
            f"the projection {_name_of_projection(it)}" for it in tree.get("projections", [])[projections:]
        ]
        if added:
            kept = {"populations": tree["populations"][:populations]}
            self._adopt(tree | kept | {"projections": tree.get("projections", [])[:projections]})
            self._waiting = [it for it in self._waiting if it.population in self._entries]
            raise ModelError(
                f"this model cannot continue the run, since it has gained {' and '.join(added)}. That has "
                "been taken out again, so the simulation can go on; to keep an addition, make it again and "
                "call `reset`, which begins a new run"
            )

    def _enrol(self, entry: Tree, kept: Population | None = None) -> Population:
        name, first = entry["name"], self._size()
        self._entries[name], self._numbers[name] = entry, range(first, first + int(entry["size"]))
        self._places[name] = len(self._places)
        self._populations[name] = kept or Population(name, self._numbers[name], _model=cast("_Owner", self))
        return self._populations[name]

    def _size(self) -> int:
        return next((last.stop for last in reversed(self._numbers.values())), 0)

    def _members(self, neurons: Neurons) -> list[Population]:
        """Return the populations and parts of this model that are meant, in the order given."""
        if not self._populations:
            raise ModelError("there are no populations yet; add them first")
        wanted = terms(neurons)
        for name in map(name_of, wanted):
            if name not in self._populations:
                raise unknown(str(name), self._populations)
        return [same_part(self._populations[name_of(it)], it) for it in wanted]

    def _alone(self, populations: list[Tree], own: Mapping[str, Any] | None = None, **rest: object) -> Tree:
        """Return a model of these populations, with the neuron models that they use and any `own` ones."""
        known, used = self._tree.get("neuron_models", {}), (it.get("model") for it in populations)
        neuron_models = {
            **{it: known[it] for it in used if isinstance(it, str) and it in known},
            **(own or {}),
        }
        if "projections" in rest:
            rest.setdefault("synapse_models", self._tree.get("synapse_models"))
        return given(dt=self.dt, neuron_models=neuron_models or None, populations=populations, **rest)

    def _checked_alone(self, populations: list[Tree], **rest: Any) -> Tree:
        return checked(self._alone(populations, **rest))

    def _stand_ins(self, names: Iterable[str], *, with_positions: bool) -> list[Tree]:
        """Return what the check of a projection needs of these populations, in the model's order."""
        ordered = sorted(set(names), key=lambda name: self._numbers[name].start)
        return [stand_in(self._entries[name], with_positions=with_positions) for name in ordered]

    def _to_json(self, folder: Path) -> str:
        """Spell out the model, with lists that can be read for as long as the temporary `folder` lasts."""
        return to_json(self._lists.as_files(self._tree, folder))


def names_at(end: Any) -> list[str]:
    """Return the populations of a projection's source or target."""
    members = end if isinstance(end, list) else [end]
    return [it if isinstance(it, str) else it["population"] for it in members]


def _name_of_projection(projection: Tree) -> str:
    return "->".join("+".join(names_at(projection[end])) for end in ("source", "target"))
