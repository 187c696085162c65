"""NEST's functions for nodes in space."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

import numpy as np

from ranvier._saving import own_links_only
from ranvier.nest import _difference_checks, random, spatial, spatial_distributions
from ranvier.nest._arrays import Floats
from ranvier.nest._building import GetConnections
from ranvier.nest._differences import Difference
from ranvier.nest._errors import NESTErrors, unknown
from ranvier.nest._geometry import Layer, Mask, mask_of
from ranvier.nest._node_collection import NodeCollection
from ranvier.nest._parameters import Parameter

__all__ = [
    "CreateMask",
    "CreateParameter",
    "Displacement",
    "Distance",
    "DumpLayerConnections",
    "DumpLayerNodes",
    "FindCenterElement",
    "FindNearestElement",
    "GetPosition",
    "GetSourceNodes",
    "GetSourcePositions",
    "GetTargetNodes",
    "GetTargetPositions",
    "SelectNodesByMask",
]

_PARAMETERS: dict[str, Any] = {
    **{it.lower(): getattr(spatial_distributions, it) for it in spatial_distributions.__all__},
    **{it: getattr(random, it) for it in random.__all__},
    "exp_distribution": spatial_distributions.exponential,
    "constant": lambda value: Parameter("positive", value),
    "distance": lambda dimension=0: spatial.distance.n(dimension),
}


def CreateParameter(parametertype: str, specs: Mapping[str, Any]) -> Parameter:
    """Make a parameter by its name and its arguments."""
    if parametertype not in _PARAMETERS:
        raise NESTErrors.BadProperty(unknown("type of parameter", parametertype, _PARAMETERS))
    return _PARAMETERS[parametertype](**specs)  # type: ignore[no-any-return]


def CreateMask(masktype: str, specs: Mapping[str, Any], anchor: Any = None) -> Mask | dict[str, Any]:
    """Make a mask by the name and the keys of its shape. A "grid" has no size until `Connect` takes it."""
    keys = {masktype: dict(specs), "anchor": anchor}
    return keys if masktype == "grid" else mask_of(keys)


def GetPosition(nodes: NodeCollection) -> Any:
    """Return the position of one node, or a tuple of those of several."""
    positions = _tuples(np.concatenate([nodes[it.span]._geometry()[1] for it in nodes._parts]))
    return positions[0] if len(nodes) == 1 else positions


def Displacement(from_arg: Any, to_arg: NodeCollection) -> tuple[tuple[float, ...], ...]:
    """Return the shortest offsets from nodes or positions to nodes: pair by pair, or between one and many."""
    layer, ends = to_arg._geometry()
    if isinstance(from_arg, NodeCollection):
        # Between two nodes, NEST gives the offset from the second to the first, in the layer of the first.
        layer, starts = from_arg._geometry()
        return _shortest(layer, starts - ends)
    return _shortest(layer, ends - np.atleast_2d(from_arg))


def Distance(from_arg: Any, to_arg: NodeCollection) -> tuple[float, ...]:
    """Return the lengths of those offsets."""
    return tuple(np.linalg.norm(Displacement(from_arg, to_arg), axis=1).tolist())


def FindNearestElement(layer: NodeCollection, locations: Any, find_all: bool = False) -> Any:
    """Return the nearest node to a position, or to each. With `find_all` that is a list of all such."""
    found = []
    for location in np.atleast_2d(locations):
        distances = np.array(Distance(location, layer))
        nearest = [layer[it] for it in np.flatnonzero(distances <= distances.min() * (1 + 1e-14))]
        found.append(nearest if find_all else layer[distances.argmin()])
    return found if len(found) > 1 else found[0]


def FindCenterElement(layer: NodeCollection) -> Any:
    """Return the node that is nearest to the center."""
    return FindNearestElement(layer, layer._geometry()[0].center)


def SelectNodesByMask(layer: NodeCollection, anchor: Any, mask_obj: Mask) -> NodeCollection:
    """Return the nodes within a mask that lies around `anchor`."""
    (geometry, positions), mask_obj = layer._geometry(), mask_of(mask_obj)
    _difference_checks.check_look_up(geometry, layer._ids)
    offsets = mask_obj.offsets(np.asarray(anchor), positions, geometry)
    if mask_obj.has_turned_box:
        Difference.TURNED_BOX.report()
    if mask_obj.has_on_its_edge(offsets) and not mask_obj.is_exact_between(geometry):
        Difference.MASK_EDGE.report()
    return layer[mask_obj.inside(offsets)]


def GetTargetNodes(sources: NodeCollection, tgt_layer: NodeCollection, syn_model: str | None = None) -> Any:
    """Return the targets of each source in a layer."""
    return tuple(
        NodeCollection._of(np.unique(it)) for it in _partners(sources, tgt_layer, syn_model, "target")
    )


def GetSourceNodes(src_layer: NodeCollection, targets: NodeCollection, syn_model: str | None = None) -> Any:
    """Return the sources of each target in a layer."""
    return tuple(
        NodeCollection._of(np.unique(it)) for it in _partners(src_layer, targets, syn_model, "source")
    )


def GetTargetPositions(
    sources: NodeCollection, tgt_layer: NodeCollection, syn_model: str | None = None
) -> Any:
    """Return for each source a list with the position of each of its connections' targets."""
    return [
        list(_tuples(_positions(tgt_layer, it))) for it in _partners(sources, tgt_layer, syn_model, "target")
    ]


def GetSourcePositions(
    src_layer: NodeCollection, targets: NodeCollection, syn_model: str | None = None
) -> Any:
    """Return for each target a list with the position of each of its connections' sources."""
    return [
        list(_tuples(_positions(src_layer, it))) for it in _partners(src_layer, targets, syn_model, "source")
    ]


def DumpLayerNodes(layer: NodeCollection, outname: str) -> None:
    """Write the id and the position of each node to a text file."""
    _dump(outname, [layer._ids], layer._geometry()[1])


def DumpLayerConnections(
    source_layer: NodeCollection, target_layer: NodeCollection, synapse_model: str, outname: str
) -> None:
    """Write the ends, the weight, the delay and the offset of each connection to a text file."""
    found = GetConnections(source_layer, target_layer, synapse_model)
    source, target, weight, delay = map(found._column, ("source", "target", "weight", "delay"))
    offsets = target_layer._geometry()[0].shortest(
        _positions(target_layer, target) - _positions(source_layer, source)
    )
    _dump(outname, [source, target], np.column_stack([weight, delay, offsets]))


def _shortest(layer: Layer, offsets: Floats) -> tuple[tuple[float, ...], ...]:
    """The order of the operations is NEST's, which decides between nodes that are equally near."""
    if layer.wraps:
        offsets = np.fmod(offsets + layer.extent / 2, layer.extent) - layer.extent / 2
        offsets += layer.extent * (offsets < -layer.extent / 2)
    return _tuples(offsets)


def _dump(name: str, ids: list[Any], numbers: Floats) -> None:
    with open(name, "w", opener=own_links_only) as file:
        np.savetxt(file, np.column_stack([*ids, numbers]), ["%d"] * len(ids) + ["%g"] * numbers.shape[1])


def _partners(sources: NodeCollection, targets: NodeCollection, model: str | None, end: str) -> list[Any]:
    """Return the ids at one `end` of the connections, for each node at the other."""
    found = GetConnections(sources, targets, model)
    nodes, own = (sources, found._column("source")) if end == "target" else (targets, found._column("target"))
    order = np.argsort(own, kind="stable")
    return np.split(found._column(end)[order], own[order].searchsorted(nodes._ids[1:]))


def _positions(layer: NodeCollection, ids: Any) -> Floats:
    return np.asarray(layer._geometry()[1][layer._ids.searchsorted(ids)])


def _tuples(rows: Floats) -> tuple[tuple[float, ...], ...]:
    return tuple(map(tuple, rows.tolist()))
