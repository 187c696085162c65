"""A drive or a current that has been given to neurons, and can be changed."""

from __future__ import annotations

from collections.abc import Callable, Collection
from copy import deepcopy
from dataclasses import fields, replace
from typing import Any, Self

from ranvier import _native
from ranvier._by_neuron import distributions_in
from ranvier._contents import Contents
from ranvier._feed import complete
from ranvier._indices import from_tree
from ranvier._patterns import Pattern, draw_pattern, note_patterns
from ranvier._tree import Tree, as_tree, to_json
from ranvier._worked_out import note_apart, note_joined, note_limits
from ranvier.errors import ModelError, UnknownNameError
from ranvier.population import Neurons, select
from ranvier.spatial.masks import Mask
from ranvier.stimulus import Current, Poisson, share_of


class Stimulation:
    """What `Model.stimulate` returns. Keep it to change the stimulus later, like a generator in NEST.

    Attributes:
        stimulus: The `Poisson` or the `Current`, as it is now.
    """

    stimulus: Poisson | Current
    _entries: list[Tree]

    def __init__(self, model: Contents, target: Neurons, stimulus: Poisson | Current) -> None:
        if not isinstance(stimulus, Poisson | Current):
            raise ModelError(f"a {type(stimulus).__name__} is no stimulus; give one Current or one Poisson")
        self._model, self._key = model, "poisson" if isinstance(stimulus, Poisson) else "currents"
        named, self._entries = model._members(target), []
        # The neurons of a union count once each.
        joined = select(model._populations, named) if len(named) > 1 else named
        self._has_repeats = sum(map(len, joined)) < sum(map(len, named))
        self._members = joined if self._has_repeats else named
        # The place of each member's entry in the list of its population.
        self._places = [
            len(model._entries[it.name].get(self._key, []))
            + sum(other.name == it.name for other in self._members[:at])
            for at, it in enumerate(self._members)
        ]
        self._give(stimulus, [it.name for it in fields(stimulus)])
        if self._has_repeats:
            note_joined(model._entries, named, [self._key])
        else:
            note_apart(model._entries, named, self._key)
        note_limits(model._entries, target, named)

    def set(self, **changes: Any) -> Self:
        """Change it in the model, as in `drive.set(rate=2000)` or `pulse.set(amplitude=0)`.

        The names are those of its `Poisson` or `Current`. A distribution draws anew if the last was used.
        """
        names = [it.name for it in fields(self.stimulus)]
        for name in changes.keys() - names:
            raise UnknownNameError(_native.suggest("key", name, names))
        lists = [self._model._entries.get(it.name, {}).get(self._key, []) for it in self._members]
        for entries, place, entry in zip(lists, self._places, self._entries, strict=True):
            if entries[place : place + 1] != [entry]:
                raise ModelError("`Model.set` has replaced this stimulus; go on changing it in that way")
        self._give(replace(self.stimulus, **changes), changes)
        return self

    def __repr__(self) -> str:
        return f"<Stimulation: a {type(self.stimulus).__name__} for {sum(map(len, self._members)):,} neurons>"

    def _give(self, stimulus: Poisson | Current, changed: Collection[str]) -> None:
        # A later `set` spells it again, when the caller may have filled its arrays with other numbers.
        stimulus = deepcopy(stimulus)
        entries, draws = self._shares(stimulus), list[Pattern]()
        for entry, earlier in zip(entries, self._entries, strict=False):
            entry |= {
                name: it for name, it in earlier.items() if name not in changed and distributions_in(it)
            }
        placed = list(zip(self._members, self._places, entries, strict=True))
        for member, place, entry in placed:
            for name in changed:
                draws += draw_pattern(
                    self._model, [(member.name, f"{self._key}.{place}.{name}")], entry.get(name)
                )

        def keep() -> None:
            self._entries, self.stimulus = entries, stimulus
            note_patterns(self._model, draws)

        put_stimuli(self._model, [(it.name, self._key, place, entry) for it, place, entry in placed], keep)

    def _shares(self, stimulus: Poisson | Current) -> list[Tree]:
        """Return the entry of each member."""
        if stimulus.neurons is not None:
            raise ModelError(
                "the neurons are chosen twice; leave out `neurons`, and index the target instead"
            )
        size, before, entries = sum(map(len, self._members)), 0, []
        # Only arrays are cut.
        if self._has_repeats and len({to_json(share_of(stimulus, slice(it), size)) for it in (0, None)}) > 1:
            raise ModelError("an array has no clear order for a union with repeats; name each neuron once")
        for member in self._members:
            share = share_of(stimulus, slice(before, before := before + member.size), size)
            entries.append(as_tree(replace(share, neurons=member._spelt), self._model.dt))
        return entries


def put_stimuli(
    model: Contents, stimuli: list[tuple[str, str, int, Tree]], then: Callable[[], None] = lambda: None
) -> None:
    """Put entries into a model and its living simulation, each at a place in a list of a population.

    If one is refused, nothing changes. `then` is a part of the change.
    """

    def note() -> None:
        for name, key, place, entry in stimuli:
            model._entries[name].setdefault(key, [])[place : place + 1] = [entry]
        then()

    if (feed := model._live_feed()) and feed.backlog.is_current:
        edit = _native.Edit.stimulus
        edits = [
            edit(model._places[name], key == "poisson", at, to_json(it)) for name, key, at, it in stimuli
        ]
        return feed.edit(edits, note)
    for name, key, _, entry in stimuli:
        [alone] = model._stand_ins([name], with_positions=isinstance(from_tree(entry.get("neurons")), Mask))
        model._checked_alone([{**alone, key: [entry]}])
    return complete(note)
