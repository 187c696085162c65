"""Equal connectors connect the same pairs, but a rule's depend on how far its targets are scattered."""

from __future__ import annotations

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from ranvier.pynn.ends import CellSet
from ranvier.pynn.table import Table
from ranvier.pynn.unsupported import refuse
from ranvier.pynn.wiring import MOST_LISTED, Wiring

# Two rules whose first so many pairs are the same draw alike.
_COMPARED_PAIRS = 10_000


def give_same_pairs(first: Wiring, later: Wiring) -> None:
    """Make a list of a `later` rule with the stream of the `first`, if it would draw other pairs."""
    if _spread(first.targets) == _spread(later.targets):
        return
    twin = replace(later, sources=first.sources, targets=first.targets, rule=first.rule, listed=None)
    if np.array_equal(_first_pairs(twin), _first_pairs(later)):
        return
    if first.rule and first.rule.count > MOST_LISTED:
        refuse("equal connectors of this size onto views that are scattered differently", "Give each a seed.")
    table = twin.table
    sources, targets = _positions(twin, table.sources, table.targets)
    later.listed = Table(later.sources.order[sources], later.targets.order[targets], table.columns)
    later.become_list()


def _spread(cells: CellSet) -> int:
    return sum(int(np.ptp(indices)) + 1 for _, indices in cells.parts())


def _first_pairs(wiring: Wiring) -> NDArray[np.int64]:
    pairs = np.empty((2, 0), np.int64)
    for found in wiring.drawn():
        pairs = np.hstack([pairs, _positions(wiring, found.source, found.target)])
        if pairs.shape[1] >= _COMPARED_PAIRS:
            break
    return pairs[:, np.lexsort(pairs)[:_COMPARED_PAIRS]]


def _positions(wiring: Wiring, *indices: NDArray[np.integer]) -> list[NDArray[np.int64]]:
    return [
        it.positions(it.ids[at]) for it, at in zip((wiring.sources, wiring.targets), indices, strict=True)
    ]
