"""Who connects to whom, in the terms of Senk et al. (2022) and of NEST."""

from __future__ import annotations

import os
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, Protocol, TypeAlias

from numpy.typing import ArrayLike

from ranvier._command import location
from ranvier.spatial.formulas import Formula
from ranvier.values import Part


class SparseMatrix(Protocol):
    """Any of SciPy's sparse matrices and arrays."""

    def tocsr(self) -> Any:
        """Return it in compressed rows."""


Matrix: TypeAlias = ArrayLike | SparseMatrix
"""Numbers by `[target, source]`, dense or sparse."""


class Rule(Part):
    """The base of the connection rules."""

    def to_tree(self) -> Any:
        """Return the rule as it stands in a model file."""
        return next(({self.key: number} for number in vars(self).values()), self.key)


@dataclass(frozen=True)
class FixedTotalNumber(Rule):
    """Exactly `total` synapses, each between a random source and a random target."""

    key = "fixed_total_number"
    total: int


@dataclass(frozen=True)
class FixedIndegree(Rule):
    """Exactly `indegree` synapses onto each target, from random sources."""

    key = "fixed_indegree"
    indegree: int


@dataclass(frozen=True)
class FixedOutdegree(Rule):
    """Exactly `outdegree` synapses from each source, onto random targets."""

    key = "fixed_outdegree"
    outdegree: int


@dataclass(frozen=True)
class PairwiseBernoulli(Rule):
    """A synapse for each pair, with probability `p`: a number, or a formula of distance."""

    key = "pairwise_bernoulli"
    p: float | Formula | str

    # The `==` of two formulas is another formula, so their texts are compared.
    def __eq__(self, other: object) -> bool:
        return isinstance(other, PairwiseBernoulli) and self._spelt_p() == other._spelt_p()

    def __hash__(self) -> int:
        return hash(self._spelt_p())

    def _spelt_p(self) -> object:
        return (self.p.formula, self.p.draw) if isinstance(self.p, Formula) else self.p


@dataclass(frozen=True)
class OneToOne(Rule):
    """A synapse from the i-th source to the i-th target."""

    key = "one_to_one"


@dataclass(frozen=True)
class AllToAll(Rule):
    """A synapse for each pair."""

    key = "all_to_all"


@dataclass(frozen=True)
class FromParquet(Rule):
    """The synapses in a file with the columns `source`, `target`, and optionally `weight` and `delay`.

    Further columns give each synapse its own value of the parameter or the variable of their name.
    Every machine must be able to read it. Sort it by `target`, and each rank reads only its own part.
    """

    path: str | os.PathLike[str]

    def to_tree(self) -> Any:
        """Return the rule as it stands in a model file."""
        return {"list": location(self.path)}


@dataclass(frozen=True)
class FromArrays(Rule):
    """A synapse for each entry. Neurons count from 0 within the connected populations, parts or unions.

    Without a `weight` or a `delay` here, the projection's own holds, which may be a distribution. Giving both
    is an error. `values` has further arrays, each under the name of a parameter or a variable of the synapse
    model.
    """

    source: ArrayLike
    target: ArrayLike
    weight: ArrayLike | None = None
    delay: ArrayLike | None = None
    values: Mapping[str, ArrayLike] | None = None
