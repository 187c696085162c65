"""The last bits of a run of numerics 7, whose script took `log`, `exp` and their kin from NumPy.

A script has the engine's as long as it does not know that it goes on with such a run: before its `setup`,
with `overwrite`, and in `sonata.load`. Its values then stand for stored ones that differ only by rounding.
"""

from __future__ import annotations

from typing import Any

import numpy as np

from ranvier._fronts.segments import has_numerics_7
from ranvier._lists import point_to_store
from ranvier._tree import Tree
from ranvier.errors import DifferentRunError
from ranvier.model import Model
from ranvier.reading import Run
from ranvier.simulation import Simulation

# Some units in the last place, since `exp` enlarges the error of its argument.
_ROUNDING = 2e-15


class OldBits:
    """Those of the run in this store."""

    def __init__(self, store: str) -> None:
        run = Run(store)
        self._store, self._models = run.store, run.models()
        # The last model that had other bits. A store does not list those within a closed loop.
        self._lender: Model | None = None

    @property
    def has_new_synapses(self) -> bool:
        """Whether any projection of that run changes on its way."""
        first, *later = (it._tree.get("projections") for it in self._models.values())
        return any(it != first for it in later)

    def given_to(self, model: Model, time: float = 0) -> Model:
        """Return a copy of a script's model for this time that has them, or itself if it needs none."""
        if not (stored := self._models.get(time, self._lender)):
            return model
        tree, theirs = _rounded(model._tree, stored._tree), point_to_store(stored._tree, self._store)
        pairs = zip(tree.get("projections", []), theirs.get("projections", []), strict=False)
        for number, (own, other) in enumerate(pairs):
            if _are_lists_alike(model, stored, number):
                own["rule"] = other["rule"]
        if tree == model._tree:
            return model
        self._lender = stored
        return model.copy()._adopt(tree)


def with_old_bits(model: Model, store: str) -> Model:
    """Return a model with those of a store's first, if that has numerics 7."""
    return OldBits(store).given_to(model, Run(store).start) if has_numerics_7(store) else model


def is_in_its_store(simulation: Simulation) -> bool:
    """Say whether the store of a new simulation without `overwrite` has its first step. That closes it."""
    with simulation:
        try:
            simulation.advance(simulation.model.dt)
        except DifferentRunError:
            return False
    return True


def _rounded(ours: Any, theirs: Any) -> Any:
    """Return a part of a model with the numbers of another, where they are near."""
    match ours, theirs:
        case {"list": _}, _:
            return ours
        case dict(), dict():
            return {key: _rounded(it, theirs.get(key)) for key, it in ours.items()}
        case (float(), float()) | ([float(), *_], [float(), *_]):
            return theirs if _are_near(ours, theirs) else ours
        case list(), list():
            return [*map(_rounded, ours, theirs), *ours[len(theirs) :]]
    return ours


def _are_near(ours: Any, theirs: Any, quantum: float = 0) -> bool:
    # A value near 0 may be the difference of two of the usual size.
    sizes = np.abs(theirs)
    return np.shape(ours) == sizes.shape and np.allclose(
        ours, theirs, _ROUNDING, _ROUNDING * np.median(sizes) + quantum
    )


def _quantum(weights: Any) -> float:
    """Return the power of two to which the ranks have rounded these, unless they are round anyway."""
    steps = np.spacing(np.abs(weights).max(initial=1e-200)) * 2.0 ** np.arange(25)
    finest = next((it / 2 for it in steps if (weights % it).any()), 0)
    return float(finest)


def _are_lists_alike(model: Model, stored: Model, number: int) -> bool:
    """Say whether a projection has two different lists that have the same synapses, with near weights."""
    entries: list[Tree] = [it._tree["projections"][number] for it in (model, stored)]
    own, other = (isinstance(it["rule"], dict) and it["rule"].get("list") for it in entries)
    if not (own and other and own["rows"] == other["rows"] and own["digest"] != other["digest"]):
        return False
    ours, theirs = (
        it.copy()._adopt(it._tree | {"projections": [entry]}).synapses(seed=1)
        for it, entry in zip((model, stored), entries, strict=True)
    )
    return _are_near(ours.weight, theirs.weight, _quantum(theirs.weight)) and all(
        np.array_equal(getattr(ours, it), getattr(theirs, it)) for it in ("source", "target", "delay")
    )
