"""Layers and masks."""

from __future__ import annotations

import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import cached_property, partial
from itertools import product
from typing import Any

import numpy as np

from ranvier._fronts import portable
from ranvier._tree import Tree, as_tree, checked
from ranvier.errors import ModelError
from ranvier.nest import spatial
from ranvier.nest._arrays import Flags, Floats, Ints
from ranvier.nest._errors import NESTErrors
from ranvier.nest._parameters import Parameter, Sites, evaluate
from ranvier.spatial import curve_order

_SOLIDS = "box", "spherical", "ellipsoidal"


@dataclass(eq=False)
class Layer:
    """The positions of the nodes of one `Create`, in the order of their ids. A grid has a `shape`."""

    positions: Floats
    center: Floats
    extent: Floats
    wraps: bool
    shape: Ints | None = None
    is_drawn: bool = False

    @classmethod
    def of(cls, given: object, size: int) -> Layer:
        """Place the nodes. Their number is `size` only if their positions are drawn."""
        if isinstance(given, spatial.grid):
            if size != 1:
                raise ValueError("a grid decides the number of nodes; leave that out")
            return _grid(given)
        if isinstance(given, spatial.free):
            return _free(given, size)
        raise TypeError("positions must be a nest.spatial.free or a nest.spatial.grid")

    def shortest(self, offsets: Floats) -> Floats:
        """Return offsets the short way round, if the edges wrap."""
        return offsets - self.extent * np.floor(offsets / self.extent + 0.5) if self.wraps else offsets

    @cached_property
    def order(self) -> Ints:
        """The nodes as the model numbers them. Neighbours get close numbers, which makes a sheet fast."""
        return curve_order(self._points()).astype(np.int64)

    @cached_property
    def places(self) -> Ints:
        """The place of each node in that order."""
        return np.argsort(self.order)

    def native(self, places: slice | Ints = slice(None)) -> Tree:
        """Spell the positions at these places of that order."""
        points = {"points": self._points()[self.order[places]]}
        return {**points, "extent": self.extent, "wrap": True} if self.wraps else points

    def outline(self) -> Tree:
        """Spell positions anywhere within its extent."""
        return {
            "extent": np.maximum(self.extent, 1e-6),
            **({"wrap": True} if self.wraps else {"center": self.center}),
        }

    def description(self, indices: Ints) -> dict[str, Any]:
        """Return what NEST tells as the `spatial` of these nodes."""
        own = {"positions": self.positions[indices]} if self.shape is None else {"shape": self.shape.copy()}
        frame = {"center": self.center.copy(), "edge_wrap": self.wraps, "extent": self.extent.copy()}
        return {**frame, "network_size": len(indices), **own}

    def _points(self) -> Floats:
        """On a torus only offsets count, so all layers of one extent can be centered on the origin."""
        return self.shortest(self.positions)


def _grid(given: spatial.grid) -> Layer:
    shape = np.array(given.shape, np.int64)
    if shape.shape not in ((2,), (3,)) or (shape < 1).any():
        raise NESTErrors.BadProperty(f"a grid cannot have the shape {given.shape}; give two or three counts")
    extent = np.ones(len(shape)) if given.extent is None else np.array(given.extent, float)
    center = np.zeros(len(shape)) if given.center is None else np.array(given.center, float)
    # Rows count downwards. The order of the operations is NEST's, which decides about nodes on a mask's edge.
    is_y = np.arange(len(shape)) == 1
    corner, cell = center - extent / 2 + extent * is_y, np.where(is_y, -extent, extent) / shape
    cells = np.indices(shape.tolist()).reshape(len(shape), -1).T
    return Layer(corner + cell * cells + cell * 0.5, center, extent, bool(given.edge_wrap), shape)


def _free(given: spatial.free, size: int) -> Layer:
    axes = given.pos
    if isinstance(axes, Parameter):
        if not (count := given.num_dimensions if given.extent is None else len(given.extent)):
            raise TypeError("the number of dimensions is not clear; give num_dimensions or extent")
        axes = [axes] * count
    is_drawn = len(axes) and isinstance(axes[0], Parameter)
    points = (
        np.column_stack([evaluate(it, Sites(size)) for it in axes]) if is_drawn else np.array(axes, float)
    )
    if points.ndim != 2 or points.shape[1] not in (2, 3):
        raise NESTErrors.BadProperty("each position must have two or three coordinates")
    low, high = points.min(axis=0), points.max(axis=0)
    if given.extent is None and len(points) == 1:
        raise NESTErrors.BadProperty("a layer of one node needs an extent")
    extent = np.ceil(high - low) if given.extent is None else np.array(given.extent, float)
    if (high - low > extent).any():
        raise NESTErrors.BadProperty(f"the nodes spread over {high - low}, which is more than the extent")
    return Layer(points, (low + high) / 2, extent, bool(given.edge_wrap), is_drawn=bool(is_drawn))


class Mask:
    """A shape, or a union (`|`), an intersection (`&`) or a difference (`-`) of shapes.

    Attributes:
        inside: Tells for rows of offsets whether they lie inside.
        corners: The lower left and the upper right one of a box around it, before any turn.
        tree: A single shape, as a model file spells it.
    """

    def __init__(self, inside: Callable[[Floats], Flags], corners: Floats, shapes: list[Tree]) -> None:
        self.inside, self.corners, self._shapes = inside, corners, shapes
        self.tree = shapes[0] if len(shapes) == 1 else None

    def __or__(self, other: Mask) -> Mask:
        corners = np.sort([*self.corners, *other.corners], axis=0)[[0, -1]]
        return Mask(lambda it: self.inside(it) | other.inside(it), corners, self._shapes + other._shapes)

    def __and__(self, other: Mask) -> Mask:
        return Mask(lambda it: self.inside(it) & other.inside(it), self.corners, self._shapes + other._shapes)

    def __sub__(self, other: Mask) -> Mask:
        return Mask(
            lambda it: self.inside(it) & ~other.inside(it), self.corners, self._shapes + other._shapes
        )

    def Inside(self, point: Any) -> bool:
        """Tell whether the point lies inside."""
        return bool(self.inside(np.array([point], float))[0])

    def offsets(
        self,
        anchors: Floats,
        nodes: Floats,
        layer: Layer,
        *,
        is_mirrored: bool = False,
        repeats: bool = False,
    ) -> Floats:
        """Return the offsets from anchors to nodes, or if it `is_mirrored` back, that lie nearest to it.

        If it `repeats`, they come once for each image of a torus that NEST tries: two along each axis.
        The order of the operations is NEST's, since rounding decides about nodes that lie on an edge.
        """
        if nodes.shape[-1] != self.corners.shape[1]:
            raise NESTErrors.BadProperty(f"this mask does not fit a layer of {nodes.shape[-1]} dimensions")
        low, high = -self.corners[::-1] if is_mirrored else self.corners
        if layer.wraps:
            corner = layer.center - layer.extent / 2
            nodes = corner + (nodes - corner) % layer.extent
            anchors = (anchors + low - corner) % layer.extent - low + corner
            if repeats:
                shifts = np.array(list(product([0, 1], repeat=len(low))))[:, None] * layer.extent
                return np.reshape((nodes - (anchors - shifts)) * (-1 if is_mirrored else 1), (-1, len(low)))
            anchors = anchors + layer.extent * np.rint((nodes - anchors - (low + high) / 2) / layer.extent)
        return anchors - nodes if is_mirrored else nodes - anchors

    @property
    def has_turned_box(self) -> bool:
        """Whether any of its shapes is a rectangle or a box with an angle."""
        boxes = (it.get("rectangular") or it.get("box") or {} for it in self._shapes)
        return any(it.get("azimuth_angle") or it.get("polar_angle") for it in boxes)

    @property
    def small_shift(self) -> Floats:
        """An offset beyond any rounding. It is slanted, so that it runs along no edge that a script gives."""
        return np.asarray(
            1e-10 * np.abs(self.corners).max() * np.sqrt([0.2, 0.3, 0.7])[: self.corners.shape[1]]
        )

    def has_on_its_edge(self, offsets: Floats) -> bool:
        """Tell whether rounding could move any of these offsets in or out."""
        shift = self.small_shift
        return bool((self.inside(offsets + shift) != self.inside(offsets - shift)).any())

    def is_exact_between(self, *layers: Layer) -> bool:
        """Tell whether NEST takes each node on its edge once: nothing is rounded, and no two edges meet."""
        if any(it.wraps and (np.ptp(self.corners, axis=0) == it.extent).any() for it in layers):
            return False
        keys = [key for shape in (self.tree or {}).values() for key, it in shape.items() if np.any(it)]
        numbers = [self.corners, *(each for it in layers for each in (it.positions, it.center, it.extent))]
        is_plain = bool(keys) and not any(it.endswith(("_angle", "_axis")) for it in keys)
        # Sums and squares of such short binary fractions fit double precision.
        return is_plain and all(((it % 2**-10 == 0) & (np.abs(it) < 2**14)).all() for it in numbers)

    def loses_by_rounding(self, offsets: Floats) -> bool:
        """Tell whether any of these offsets lies on its edge, and has been rounded to the outside."""
        nearer = offsets + 1e-10 * (self.corners.mean(axis=0) - offsets)
        return bool((self.inside(nearer) != self.inside(offsets)).any())


def mask_of(given: Mask | Mapping[str, Any], layer: Layer | None = None) -> Mask:
    """Take a mask as `Connect` does. It chooses among the nodes of the `layer`."""
    if isinstance(given, Mask):
        return given
    shapes = as_tree(given)
    anchor = shapes.pop("anchor", None)
    if len(shapes) != 1:
        raise NESTErrors.BadProperty(f"a mask has one shape, and this has {sorted(shapes)}")
    [(name, keys)] = shapes.items()
    if name == "grid":
        name, keys, anchor = *_cells(keys, anchor, layer), None
    if anchor is not None:
        keys["anchor"] = np.add(keys.get("anchor", 0.0), anchor).tolist()
    _check_shape({name: keys})
    reach = np.full(
        3 if name in _SOLIDS else 2,
        keys.get("radius", keys.get("outer_radius", keys.get("major_axis", 0) / 2)),
    )
    corners = np.array([keys.get("lower_left", -reach), keys.get("upper_right", reach)])
    return Mask(partial(_inside, name, keys), corners + keys.get("anchor", 0.0), [{name: keys}])


def is_oversized(mask: Mask, layer: Layer) -> bool:
    """Tell whether a mask is wider than the torus on which it lies."""
    return layer.wraps and bool((np.ptp(mask.corners, axis=0) > layer.extent * (1 + 1e-12)).any())


def _cells(keys: Tree, anchor: list[int] | None, layer: Layer | None) -> tuple[str, Tree]:
    """Return the box that a mask of grid cells covers."""
    if layer is None or layer.shape is None:
        raise NESTErrors.BadProperty("a grid mask needs a grid; give a rectangular mask")
    cell = layer.extent / layer.shape * np.where(np.arange(len(layer.shape)) == 1, -1, 1)
    first = -0.5 - np.array(anchor or 0)
    low, high = np.sort([cell * first, cell * (first + keys["shape"])], axis=0).tolist()
    return "rectangular" if len(cell) == 2 else "box", {"lower_left": low, "upper_right": high}


def _check_shape(shape: Tree) -> None:
    sheet = {"name": "layer", "size": 1, "model": "iaf_psc_delta", "positions": {"extent": [1, 1, 1]}}
    masked = {"source": "layer", "target": "layer", "rule": "all_to_all", "weight": 1, "delay": 1}
    try:
        checked({"populations": [sheet], "projections": [{**masked, "mask": shape}]})
    except ModelError as error:
        raise NESTErrors.BadProperty(f"this mask is not valid: {error.message}") from None


def _inside(name: str, keys: Tree, offsets: Floats) -> Any:
    low, high = np.array(keys.get("lower_left", 0.0)), np.array(keys.get("upper_right", 0.0))
    offsets, slack = offsets - keys.get("anchor", 0.0), 0.0
    for key, axis, sign in ("azimuth_angle", 1, 1), ("polar_angle", 2, -1):
        if angle := sign * math.radians(keys.get(key, 0)):
            offsets, slack = offsets - (low + high) / 2, 1e-12
            (x, y), cos, sin = offsets[:, [0, axis]].T, portable.cos(angle), portable.sin(angle)
            offsets[:, 0], offsets[:, axis] = x * cos + y * sin, y * cos - x * sin
            offsets += (low + high) / 2
    if name in ("rectangular", "box"):
        return ((low - slack <= offsets) & (offsets <= high + slack)).all(axis=1)
    if name in ("elliptical", "ellipsoidal"):
        axes = np.array([keys[it] for it in ("major_axis", "minor_axis", "polar_axis") if it in keys])
        return (offsets * offsets * (4 / (axes * axes))).sum(axis=1) <= 1
    distances = np.sqrt((offsets * offsets).sum(axis=1))
    return (distances <= keys.get("radius", keys.get("outer_radius"))) & (
        distances > keys.get("inner_radius", -1)
    )
