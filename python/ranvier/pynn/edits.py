"""What has changed between two translations of a network, where a living simulation can take just that."""

from __future__ import annotations

from typing import Any, NamedTuple

from ranvier._tree import Tree
from ranvier.model import Model
from ranvier.stimulation import put_stimuli

_STIMULI = "poisson", "currents"


class Edits(NamedTuple):
    """New `params` by population, and new `stimuli`, each with its population, its list and its place."""

    params: dict[str, Tree]
    stimuli: list[tuple[str, str, int, Tree]]

    def make(self, model: Model) -> None:
        """Change a model, and with it its simulation."""
        for name, params in self.params.items():
            model._populations[name].set(params)
        put_stimuli(model, self.stimuli)


def edits_between(old: Tree, new: Tree) -> Edits | None:
    """Return what makes one model of the other, or `None` if they differ in more than that can hold."""
    if _without(old, "populations") != _without(new, "populations"):
        return None
    edits, pairs = Edits({}, []), zip(old["populations"], new["populations"], strict=True)
    for was, now in (pair for pair in pairs if pair[0] != pair[1]):
        before, after = was.get("params", {}), now.get("params", {})
        if (
            _without(was, "params", *_STIMULI) != _without(now, "params", *_STIMULI)
            or before.keys() != after.keys()
        ):
            return None
        edits.params[now["name"]] = {name: it for name, it in after.items() if it != before[name]}
        for key in _STIMULI:
            earlier, later = was.get(key, []), now.get(key, [])
            if len(later) < len(earlier):
                return None
            changed = ((at, it) for at, it in enumerate(later) if [it] != earlier[at : at + 1])
            edits.stimuli.extend((now["name"], key, at, it) for at, it in changed)
    return edits


def _without(table: Tree, *keys: str) -> dict[str, Any]:
    return {key: value for key, value in table.items() if key not in keys}
