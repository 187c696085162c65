"""An order of a network's objects that gives Brian's results, and that a later launch can find again.

Brian sorts objects by their names, and automatic names can differ between launches. So those that commute
are sorted by their lasting names. Two that add to one variable commute but for the last bit. They keep
Brian's order, unless the run has been begun in another: its store lists the objects that this has *moved*.
"""

from __future__ import annotations

from collections.abc import Mapping
from itertools import groupby
from typing import Any, NamedTuple

from ranvier.brian2._schedule import changed_by
from ranvier.brian2._tasks import has_code, is_scripted


class Order(NamedTuple):
    """The `objects`, and the lasting names of those that are `moved` for the sake of the last bit."""

    objects: list[Any]
    moved: list[str]


def order_of(objects: list[Any], lasting_names: Mapping[str, str], moved: list[str] | None) -> Order:
    """Sort objects that Brian has sorted. `moved` is that of an earlier launch, if one has to be repeated."""
    plain = _sorted(objects, lasting_names, is_exact=False)
    names = [lasting_names[it.name] for it in plain]
    if moved is None or not set(moved) <= set(names):
        ordered = _sorted(objects, lasting_names, is_exact=True)
    else:
        in_turn = iter(moved)
        places = {next(in_turn) if it in moved else it: place for place, it in enumerate(names)}
        ordered = _sorted(objects, {name: places[it] for name, it in lasting_names.items()}, is_exact=False)
    pairs = zip(ordered, plain, strict=True)
    return Order(ordered, [lasting_names[it.name] for it, its in pairs if it is not its])


def _sorted(objects: list[Any], keys: Mapping[str, Any], *, is_exact: bool) -> list[Any]:
    """Sort objects by the keys for their names, as far as they commute."""
    ordered = []
    for _, slot in groupby(objects, key=lambda it: (it.when, it.order)):
        brians = list(slot)
        waiting = sorted(brians, key=lambda it: keys[it.name])
        while waiting:
            chosen = next(
                it
                for it in waiting
                if all(_commute(it, its, is_exact=is_exact) for its in brians[: brians.index(it)])
            )
            waiting.remove(chosen)
            brians.remove(chosen)
            ordered.append(chosen)
    return ordered


def _commute(one: Any, other: Any, *, is_exact: bool) -> bool:
    """Tell whether two objects give the same in either order. Unless it `is_exact`, sums may round apart."""
    if not all(it.active and (has_code(it) or is_scripted(it)) for it in (one, other)):
        return True
    if not (has_code(one) and has_code(other)):
        return False
    changed = [_changed_by(it) for it in (one, other)]
    shared = (changed[0] & _used_by(other)) | (changed[1] & _used_by(one))
    if is_exact:
        return not shared
    return all(one.codeobj.only_adds_to(it) and other.codeobj.only_adds_to(it) for it in shared)


def _changed_by(it: Any) -> set[Any]:
    changed = set(changed_by(it))
    if it.codeobj.template in ("spikegenerator", "spikemonitor", "statemonitor", "ratemonitor"):
        changed |= {own for own in it.variables.values() if getattr(own, "owner", None) == it}
    return changed


def _used_by(it: Any) -> set[Any]:
    events = {array for name, array in it.codeobj.variables.items() if name.endswith("space")}
    return _changed_by(it) | events | set(it.codeobj.used)
