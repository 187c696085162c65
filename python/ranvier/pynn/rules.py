"""PyNN's connectors that are rules of Ranvier's, by which each rank draws its own synapses."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any

import numpy as np
from pyNN import connectors

from ranvier._tree import Tree
from ranvier.pynn.ends import CellSet


@dataclass(frozen=True)
class Rule:
    """Who connects to whom.

    Attributes:
        keys: Those of a projection in a model file that say so.
        description: All that decides which pairs PyNN would connect, but for the generator.
        count: The number of synapses, or what to expect of it.
        is_count_exact: Which of the two.
    """

    keys: Tree
    description: object
    count: float
    is_count_exact: bool = True

    @classmethod
    def of(cls, connector: Any, pre: CellSet, post: CellSet) -> Rule | None:
        """Return the rule that a connector stands for. A subclass could connect in any way, and has none."""
        allows_self = getattr(connector, "allow_self_connections", True)
        if allows_self == "NoMutual" or not isinstance(getattr(connector, "n", 0), int):
            return None
        _, *autapses = np.intersect1d(pre.ids, () if allows_self else post.ids, return_indices=True)
        banned = len(autapses[0])
        pairs, ends = len(pre) * len(post) - banned, {"source": pre.native_end(), "target": post.native_end()}

        def made(count: float, *, is_count_exact: bool = True, **keys: object) -> Rule:
            return cls(ends | keys, (len(pre), len(post), keys, autapses), count, is_count_exact)

        def fixed(name: str, count: int, choices: int) -> Rule | None:
            # Without replacement, PyNN connects everything once and starts again if the choices run out.
            if not connector.with_replacement and connector.n > choices:
                return None
            multapses = bool(connector.with_replacement)
            return made(count, rule={name: connector.n}, allow_autapses=not banned, allow_multapses=multapses)

        match type(connector):
            case connectors.AllToAllConnector:
                return made(pairs, rule="all_to_all", allow_autapses=not banned)
            case connectors.OneToOneConnector if (
                len(pre) == len(post) and pre.is_ascending and post.is_ascending
            ):
                return made(len(pre), rule="one_to_one")
            case connectors.FixedProbabilityConnector:
                p = float(min(connector.p_connect, 1.0))
                return made(
                    p * pairs, is_count_exact=False, rule={"pairwise_bernoulli": p}, allow_autapses=not banned
                )
            case connectors.FixedNumberPreConnector:
                return fixed("fixed_indegree", connector.n * len(post), len(pre) - (banned > 0))
            case connectors.FixedNumberPostConnector:
                return fixed("fixed_outdegree", connector.n * len(pre), len(post) - (banned > 0))
            case connectors.FixedTotalNumberConnector:
                return fixed("fixed_total_number", connector.n, pairs)
        return None
