"""NEST's connection rules, drawn in the script's process, for all that the ranks cannot draw."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from ranvier.nest._arrays import Floats, Ints
from ranvier.nest._errors import NESTErrors, refuse, unknown
from ranvier.nest._geometry import Layer, Mask
from ranvier.nest._parameters import Parameter, Sites, evaluate, generator

ARGUMENTS = {
    "all_to_all": None,
    "fixed_indegree": "indegree",
    "fixed_outdegree": "outdegree",
    "fixed_total_number": "N",
    "one_to_one": None,
    "pairwise_bernoulli": "p",
    "pairwise_poisson": "pairwise_avg_num_conns",
    "symmetric_pairwise_bernoulli": "p",
}
"""The key that each rule needs."""

# The partners of a few nodes tell about how many synapses a spatial rule has, and their delays.
_SAMPLED_NODES, _SAMPLED_PAIRS = 8, 20_000

_FLAGS = {
    "allow_autapses": True,
    "allow_multapses": True,
    "make_symmetric": False,
    "use_on_source": False,
    "allow_oversized_mask": False,
}


class End(NamedTuple):
    """The nodes at one end of a rule. For a spatial rule they have a layer, and a row of positions each."""

    ids: Ints
    layer: Layer | None = None
    positions: Floats = np.empty((0, 0))


@dataclass
class ConnSpec:
    """A `conn_spec`. The `argument` is that of its rule, and `p` the weighting of a fixed degree in space."""

    rule: str
    argument: Any
    p: Any
    mask: Any
    allow_autapses: bool
    allow_multapses: bool
    make_symmetric: bool
    use_on_source: bool
    allow_oversized_mask: bool
    is_oversized: bool = False

    @classmethod
    def of(cls, given: str | Mapping[str, Any] | None) -> ConnSpec:
        """Read what a script gave."""
        keys = dict(given) if isinstance(given, Mapping) else {"rule": given or "all_to_all"}
        rule = keys.pop("rule", None)
        if rule == "conngen":
            refuse("connection generators", "give Connect arrays of sources and targets")
        if rule not in ARGUMENTS:
            raise NESTErrors.BadProperty(unknown("rule of a conn_spec", rule, ARGUMENTS))
        if (name := ARGUMENTS[rule]) and name not in keys and not (name == "p" and "mask" in keys):
            raise NESTErrors.BadProperty(f'the rule {rule} needs "{name}"')
        argument: Any = keys.pop(name, 1.0) if name else None
        is_count = rule.startswith("fixed")
        p = keys.pop("p", None) if is_count else None
        spec = cls(rule, argument, p, keys.pop("mask", None), *(bool(keys.pop(*it)) for it in _FLAGS.items()))
        for key in keys:
            raise NESTErrors.DictError(unknown(f"key of {rule}", key, [*_FLAGS, name or "rule", "mask"]))
        if name and not isinstance(argument, Parameter):
            if not argument >= 0 or (is_count and argument % 1) or (name == "p" and argument > 1):
                raise NESTErrors.BadProperty(f"{name} of {rule} cannot be {argument}")
            spec.argument = int(argument) if is_count else float(argument)
        if rule.startswith("symmetric") and (spec.allow_autapses or not spec.make_symmetric):
            raise NESTErrors.BadProperty(f"{rule} needs make_symmetric, and allow_autapses set to false")
        return spec

    @property
    def is_around_target(self) -> bool:
        """Whether each target chooses its sources, and has the mask around it."""
        return self.rule == "fixed_indegree" or self.use_on_source


def sites(spec: ConnSpec, pre: End, post: End, sources: Ints, targets: Ints) -> Sites:
    """Return what parameters need to know of the pairs at these places of the two ends."""
    if not (pool := pre.layer if spec.is_around_target else post.layer):
        return Sites(len(sources))
    start, end = pre.positions[sources], post.positions[targets]
    return Sites(len(sources), {"source_pos": start, "target_pos": end, "offset": pool.shortest(end - start)})


def draw(spec: ConnSpec, pre: End, post: End) -> tuple[Ints, Ints]:
    """Return the places of each synapse's source and target, in the order of the arrays of a `syn_spec`.

    `one_to_one` and `all_to_all` keep forbidden autapses here, since those arrays have entries for them.
    """
    sources, targets = np.arange(len(pre.ids)), np.arange(len(post.ids))
    if spec.rule == "one_to_one":
        if len(sources) != len(targets):
            raise NESTErrors.DimensionMismatch(
                f"one_to_one cannot join {len(sources)} nodes to {len(targets)}"
            )
        return sources, targets
    if spec.rule == "all_to_all":
        return np.tile(sources, len(targets)), targets.repeat(len(sources))
    if spec.rule == "fixed_total_number":
        return _fixed_total(spec, pre.ids, post.ids)
    choosers = targets if spec.is_around_target else sources
    chosen = [_partners(spec, pre, post, it) for it in choosers.tolist()]
    own, partners = choosers.repeat(list(map(len, chosen))), np.concatenate(chosen)
    return (partners, own) if spec.is_around_target else (own, partners)


def some_choosers(spec: ConnSpec, pre: End, post: End) -> list[int]:
    """Return the places of a few of the nodes that choose their partners."""
    choosers, pool = (len(it.ids) for it in ((post, pre) if spec.is_around_target else (pre, post)))
    count = min(choosers, _SAMPLED_NODES, 1 + _SAMPLED_PAIRS // pool)
    return list(np.linspace(0, choosers - 1, count, dtype=int).tolist())


def masked_offsets(spec: ConnSpec, pre: End, post: End, chooser: int) -> Floats:
    """Return the offsets from one node to all at the other end, as often as the rule's mask may see them."""
    mask: Mask = spec.mask
    if spec.is_around_target:
        ends, layer = (post.positions[chooser], pre.positions), pre.layer
    else:
        ends, layer = (post.positions, pre.positions[chooser]), post.layer
    assert layer
    return mask.offsets(*ends, layer, is_mirrored=not spec.is_around_target, repeats=spec.is_oversized)


def candidates(spec: ConnSpec, pre: End, post: End, chooser: int) -> tuple[Ints, Any]:
    """Return the places of one node's possible partners, and the rule's probability or mean for them."""
    own, pool = (post, pre) if spec.is_around_target else (pre, post)
    places = np.arange(len(pool.ids))
    if isinstance(spec.mask, Mask):
        places = np.flatnonzero(spec.mask.inside(masked_offsets(spec, pre, post, chooser))) % len(places)
    if not spec.allow_autapses:
        places = places[pool.ids[places] != own.ids[chooser]]
    p = spec.p if spec.rule.startswith("fixed") else spec.argument
    if isinstance(p, Parameter):
        ends = [np.full(len(places), chooser), places]
        p = evaluate(p, sites(spec, pre, post, *(ends[::-1] if spec.is_around_target else ends)))
    return places, p


def _partners(spec: ConnSpec, pre: End, post: End, chooser: int) -> Any:
    places, p = candidates(spec, pre, post, chooser)
    if spec.rule == "pairwise_poisson":
        return places.repeat(generator.poisson(p, len(places)))
    if not spec.rule.startswith("fixed"):
        return places[generator.random(len(places)) < p]
    if (degree := int(evaluate(spec.argument, Sites(1))[0] + 0.5)) < 1:
        return places[:0]
    shares = None if p is None else np.maximum(np.broadcast_to(p, places.shape), 0)
    available = len(places) if shares is None else np.count_nonzero(shares)
    if available < (1 if spec.allow_multapses else degree):
        raise NESTErrors.BadProperty(
            f"{spec.rule} needs {degree} partners for a node that can have {available}"
        )
    shares = None if shares is None else shares / shares.sum()
    return generator.choice(places, degree, spec.allow_multapses, shares)


def _fixed_total(spec: ConnSpec, pre: Ints, post: Ints) -> tuple[Ints, Ints]:
    _, in_pre, in_post = np.intersect1d(pre, post[: 0 if spec.allow_autapses else None], return_indices=True)
    forbidden = in_pre * len(post) + in_post
    available = len(pre) * len(post) - len(forbidden)
    if available < (min(spec.argument, 1) if spec.allow_multapses else spec.argument):
        raise NESTErrors.BadProperty(
            f"fixed_total_number needs {spec.argument} pairs, and there are {available}"
        )
    pairs = generator.choice(available, spec.argument, spec.allow_multapses)
    pairs += np.searchsorted(forbidden - np.arange(len(forbidden)), pairs, "right")
    return pairs // len(post), pairs % len(post)
