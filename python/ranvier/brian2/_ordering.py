"""An order of a network's objects that gives Brian's results, and is the same in each launch of a script."""

from __future__ import annotations

from collections.abc import Mapping
from itertools import groupby
from typing import Any

from ranvier.brian2._schedule import changed_by
from ranvier.brian2._tasks import has_code, is_scripted


def in_lasting_order(objects: list[Any], lasting_names: Mapping[str, str]) -> list[Any]:
    """Sort objects that Brian has sorted by their names by their lasting ones, wherever that does no harm."""
    ordered = []
    for _, slot in groupby(objects, key=lambda it: (it.when, it.order)):
        brians = list(slot)
        waiting = sorted(brians, key=lambda it: lasting_names[it.name])
        while waiting:
            chosen = next(
                it for it in waiting if all(_commute(it, its) for its in brians[: brians.index(it)])
            )
            waiting.remove(chosen)
            brians.remove(chosen)
            ordered.append(chosen)
    return ordered


def _commute(one: Any, other: Any) -> bool:
    """Tell whether two objects give the same in either order, but for the rounding of sums."""
    if not all(it.active and (has_code(it) or is_scripted(it)) for it in (one, other)):
        return True
    if not (has_code(one) and has_code(other)):
        return False
    changed = [_changed_by(it) for it in (one, other)]
    shared = (changed[0] & _used_by(other)) | (changed[1] & _used_by(one))
    return all(one.codeobj.only_adds_to(it) and other.codeobj.only_adds_to(it) for it in shared)


def _changed_by(it: Any) -> set[Any]:
    changed = set(changed_by(it))
    if it.codeobj.template in ("spikegenerator", "spikemonitor", "statemonitor", "ratemonitor"):
        changed |= {own for own in it.variables.values() if getattr(own, "owner", None) == it}
    return changed


def _used_by(it: Any) -> set[Any]:
    events = {array for name, array in it.codeobj.variables.items() if name.endswith("space")}
    return _changed_by(it) | events | set(it.codeobj.used)
