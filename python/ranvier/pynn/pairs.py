"""The pairs of a connector with a seed, which must not depend on what else is drawn for its synapses."""

from __future__ import annotations

from collections.abc import Iterable
from typing import NamedTuple

# Each takes about 100 bytes in the script, which a large network cannot afford.
_MOST_LISTED_SYNAPSES = 5_000_000
# Equal connectors that come later need lists too, room or not, so that they connect the same pairs.
_MOST_IN_ONE_LIST = 500_000


class HeldPairs(NamedTuple):
    """Those of one projection, or of several that are drawn alike.

    A rule has one stream for its pairs and its values. So where the values follow generators of their own,
    the pairs stay only if the script draws them apart, and gives the ranks a list.
    """

    stream: int
    """Depends only on what decides which pairs PyNN would connect."""
    expected: float
    """About how many there are."""

    def have_room(self, earlier: Iterable[HeldPairs]) -> bool:
        """Whether they may become a list besides those of the `earlier` projections.

        A script can read a projection as soon as it is made, so nothing that comes later may count.
        Earlier ones count even if their values are numbers, since drawn ones can still be set.
        """
        total = self.expected + sum(it.expected for it in earlier)
        return self.expected <= _MOST_IN_ONE_LIST and total <= _MOST_LISTED_SYNAPSES
