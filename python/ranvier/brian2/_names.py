"""Names for Brian's objects that are the same in each launch of a script.

Brian numbers an object without a name, as in `neurongroup_1`, and gives a number out again once Python has
collected its owner. When that happens differs between launches. An object's *lasting* name is the one that it
would have if only the objects that are still in use had ever been made.
"""

from __future__ import annotations

import gc
from functools import lru_cache
from itertools import count
from typing import Any, NamedTuple
from uuid import UUID

from brian2 import BrianObject
from brian2.core.names import Nameable, find_name

from ranvier.brian2._code import whole_group
from ranvier.brian2._workers import worker_id


class _Origin(NamedTuple):
    """How many objects were made before one, and the name that it asked for. A final * asks for a number."""

    age: int
    name: str


_ages, _brians_init = count(), Nameable.__init__


def _init_and_note_origin(self: Any, name: str | None) -> None:
    _brians_init(self, name)
    if name is not None:
        self._origin = _Origin(next(_ages), name)


# Brian keeps neither the order in which objects were made, nor whether a name is the script's.
Nameable.__init__ = _init_and_note_origin


def age_of(it: Any) -> int:
    """Return a number that is larger for an object that was made later."""
    return _origin_of(it).age


def name_in_model(it: Any) -> str:
    """Return the name of a group or a monitor in the model of the present run."""
    return str(it._name_in_model)


def name_objects(objects: list[Any], *, is_kept: bool) -> dict[str, str]:
    """Give a network's objects their names in the model, and return their lasting names by Brian's.

    A store that `is_kept` has to fit the next launch, and gets the lasting names. Any other gets Brian's.
    A worker may hold objects of whichever tasks it has had, so there only the network's own count.
    """
    ids = frozenset(it.id for it in objects)
    lasting = _lasting_names(ids)
    stored = _lasting_names(ids, is_alone=True) if is_kept and worker_id() else lasting
    for it in objects:
        it._name_in_model = stored[it.id] if is_kept and _is_numbered(it) else it.name
    return {it.name: lasting[it.id] for it in objects}


@lru_cache(maxsize=8)
def _lasting_names(ids: frozenset[UUID], *, is_alone: bool = False) -> dict[UUID, str]:
    """Return those of some objects. A network that runs again keeps them, which spares a collection.

    If it `is_alone`, they are numbered as if there were no others but their subgroups.
    """
    gc.collect()
    # An object whose arguments were refused has no name.
    in_use = sorted(
        (it for weak in BrianObject.__instances__() if hasattr(it := weak(), "_name")), key=age_of
    )
    if is_alone:
        in_use = [it for it in in_use if it.id in ids or whole_group(it).id in ids]
    taken = {it.name for it in in_use if not _is_numbered(it)}
    numbered: dict[str, str] = {}
    lasting = {}
    for it in in_use:
        # The name of a part, such as a state updater, begins with that of its owner.
        owner = name = _origin_of(it).name
        while owner and (owner := owner.rpartition("_")[0]) not in numbered:
            pass
        lasting[it.id] = find_name(numbered.get(owner, "") + name.removeprefix(owner), taken)
        if _is_numbered(it):
            taken.add(numbered.setdefault(it.name, lasting[it.id]))
    return {it: lasting[it] for it in ids}


def _origin_of(it: Any) -> _Origin:
    """An object that was made before the device was imported counts as one with a name."""
    return getattr(it, "_origin", None) or _Origin(-1, it.name)


def _is_numbered(it: Any) -> bool:
    return _origin_of(it).name.endswith("*")
