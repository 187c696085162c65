"""The pairs of a connector with a seed, which must not depend on what else is drawn for its synapses."""

from __future__ import annotations

import json
from collections.abc import Iterable
from itertools import accumulate

from ranvier.pynn.native_projections import mixed

# Each takes about 100 bytes in the script, which a large network cannot afford.
_MOST_LISTED_SYNAPSES = 5_000_000


class SeededPairs:
    """Those of one projection, or of several that are drawn alike.

    A rule has one stream for its pairs and its values. So where the values follow generators of their own,
    the pairs stay only if the script draws them apart, and gives the ranks a list.

    Args:
        origin: All that decides which pairs PyNN would connect.

    Attributes:
        stream: Depends on nothing else.
    """

    def __init__(self, origin: object) -> None:
        self.stream = mixed(0, json.dumps(origin, default=str))
        self._are_held: bool | None = None

    def are_held(self, counts: Iterable[float]) -> bool:
        """Whether there is room for lists of so many synapses. The first answer stands, as its pairs do."""
        if self._are_held is None:
            self._are_held = all(it <= _MOST_LISTED_SYNAPSES for it in accumulate(counts))
        return self._are_held
