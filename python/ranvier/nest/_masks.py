"""Finding out whether NEST would take other nodes than those within a mask."""

from __future__ import annotations

from collections.abc import Iterable, Iterator

import numpy as np

from ranvier._tree import Tree
from ranvier.errors import ModelError
from ranvier.nest import _pairs
from ranvier.nest._arrays import Floats, Ints
from ranvier.nest._differences import Difference
from ranvier.nest._geometry import Mask
from ranvier.nest._nodes import Part
from ranvier.nest._pairs import ConnSpec, End
from ranvier.nest._synapses import Kind, Rule, ends_of, pair_keys

# To get NEST's very synapses, up to so many pairs are held against a mask one by one.
MOST_PAIRS_TRIED = 100_000_000
# The offsets of about so many pairs are searched first for one on the edge of a mask.
_PAIRS_SEARCHED = 1_000_000
_STATIC = Kind("static_synapse", "static_synapse", ())


def check_mask(
    spec: ConnSpec, parts: tuple[list[Part], list[Part]], pre: End, post: End, exact: float | None
) -> None:
    """Warn if NEST's quadtree may give other pairs. It errs for a turned box, and for nodes on an edge.

    If a rule leaves no pair to chance, `exact` is about how many it has, and all of them are searched. Among
    random pairs, only an edge that many nodes share can change a statistic, and a sample shows that.
    """
    assert pre.layer
    assert post.layer
    mask: Mask = spec.mask
    if mask.has_turned_box:
        Difference.TURNED_BOX.report()
    if mask.is_exact_between(pre.layer, post.layer):
        return
    is_found = any(map(mask.has_on_its_edge, _sampled_offsets(spec, pre, post, _PAIRS_SEARCHED)))
    if not is_found and exact is not None and len(pre.ids) * len(post.ids) > _PAIRS_SEARCHED:
        near = _offsets(spec, pre, post, _choosers_near_the_edge(spec, parts, pre, post, exact))
        is_found = exact > MOST_PAIRS_TRIED or any(map(mask.has_on_its_edge, near))
    if is_found:
        Difference.MASK_EDGE.report()


def native_mask(spec: ConnSpec, pre: End, post: End) -> Tree:
    """Spell a rule's mask for the ranks, or raise a `ModelError` if they would take other nodes than NEST."""
    if not spec.mask.tree:
        raise ModelError("the mask is made of several shapes")
    if spec.is_oversized:
        raise ModelError("the mask is wider than the layer")
    # The ranks take all nodes on a mask's edge, and NEST only those that rounding leaves inside.
    are_few = len(pre.ids) * len(post.ids) <= MOST_PAIRS_TRIED
    if are_few and any(map(spec.mask.loses_by_rounding, _sampled_offsets(spec, pre, post))):
        raise ModelError("nodes lie on the edge of the mask")
    return _mirrored(spec.mask.tree) if spec.use_on_source else dict(spec.mask.tree)


def wrap_alike(pre: End, post: End) -> bool:
    """Tell whether both ends lie on one torus or on none, as the ranks need."""
    return len({tuple(it.layer.extent) if it.layer and it.layer.wraps else () for it in (pre, post)}) == 1


def _choosers_near_the_edge(
    spec: ConnSpec, parts: tuple[list[Part], list[Part]], pre: End, post: End, count: float
) -> Iterator[int]:
    """Yield at least those that have a node near it. The wiring finds them without trying the far pairs."""
    mask, choosers = spec.mask, (post if spec.is_around_target else pre).ids
    if not mask.tree or spec.is_oversized or not wrap_alike(pre, post):
        yield from range(len(choosers))
        return
    [(name, keys)] = (_mirrored(mask.tree) if spec.is_around_target else mask.tree).items()

    def pairs(shift: Floats) -> Iterator[Ints]:
        moved = {name: keys | {"anchor": (shift + keys.get("anchor", 0.0)).tolist()}}
        rule = {"rule": {"pairwise_bernoulli": 1.0}, "mask": moved, "weight": 1.0, "delay": 1.0}
        pieces = Rule(*parts, rule, _STATIC, count, None, True, 1.0, 1).pieces(None, None)
        return (pair_keys(it.source, it.target) for it in pieces)

    # The wiring has a margin of its own, of one part in a billion.
    shift = 1e4 * mask.small_shift
    for both in zip(pairs(shift), pairs(-shift), strict=True):
        ends = ends_of(np.setxor1d(*both, assume_unique=True))
        yield from choosers.searchsorted(np.unique(ends[spec.is_around_target])).tolist()


def _sampled_offsets(spec: ConnSpec, pre: End, post: End, least_pairs: int = 0) -> Iterator[Floats]:
    """Yield for some of the nodes that have the mask around them their offsets to all at the other end."""
    choosers, pool = (len(it.ids) for it in ((post, pre) if spec.is_around_target else (pre, post)))
    are_grids = all(it.layer and it.layer.shape is not None for it in (pre, post))
    count = max(37 if are_grids else 3, least_pairs // pool)
    return _offsets(spec, pre, post, np.linspace(0, choosers - 1, min(count, choosers), dtype=int))


def _offsets(spec: ConnSpec, pre: End, post: End, choosers: Iterable[int]) -> Iterator[Floats]:
    return (_pairs.masked_offsets(spec, pre, post, it) for it in choosers)


def _mirrored(shape: Tree) -> Tree:
    """Return the mask around a source that joins the same pairs as this one around a target."""
    [(name, keys)] = shape.items()
    opposites = {"anchor": "anchor", "lower_left": "upper_right", "upper_right": "lower_left"}
    return {name: keys | {key: np.negative(keys[it]).tolist() for key, it in opposites.items() if it in keys}}
