"""NEST's plots of layers and of their connections."""

from __future__ import annotations

from typing import Any

import numpy as np

from ranvier.nest._geometry import mask_of
from ranvier.nest._layers import GetSourcePositions, GetTargetPositions
from ranvier.nest._node_collection import NodeCollection
from ranvier.nest._parameters import Parameter

__all__ = ["PlotLayer", "PlotProbabilityParameter", "PlotSources", "PlotTargets"]


def PlotLayer(layer: NodeCollection, fig: Any = None, nodecolor: Any = "b", nodesize: float = 20) -> Any:
    """Draw the nodes of a layer, and return the figure."""
    axes = _axes(layer, fig)
    axes.scatter(*layer._geometry()[1].T, s=nodesize, facecolor=nodecolor)
    return axes.figure


def PlotTargets(
    src_nrn: NodeCollection,
    tgt_layer: NodeCollection,
    syn_type: str | None = None,
    fig: Any = None,
    mask: Any = None,
    probability_parameter: Parameter | None = None,
    src_color: Any = "red",
    src_size: float = 50,
    tgt_color: Any = "blue",
    tgt_size: float = 20,
    mask_color: Any = "yellow",
    probability_cmap: Any = "Greens",
) -> Any:
    """Draw one node and its targets, perhaps with a mask and a probability, and return the figure."""
    [partners], axes = GetTargetPositions(src_nrn, tgt_layer, syn_type), _axes(tgt_layer, fig)
    _draw_pairs(axes, src_nrn, partners, (src_color, src_size), (tgt_color, tgt_size))
    if axes.name != "3d":
        PlotProbabilityParameter(
            src_nrn, probability_parameter, mask, axes.axis(), (200, 200), axes, probability_cmap, mask_color
        )
    return axes.figure


def PlotSources(
    src_layer: NodeCollection,
    tgt_nrn: NodeCollection,
    syn_type: str | None = None,
    fig: Any = None,
    mask: Any = None,
    probability_parameter: Parameter | None = None,
    tgt_color: Any = "red",
    tgt_size: float = 50,
    src_color: Any = "blue",
    src_size: float = 20,
    mask_color: Any = "yellow",
    probability_cmap: Any = "Greens",
) -> Any:
    """Draw one node and its sources in the same way."""
    [partners], axes = GetSourcePositions(src_layer, tgt_nrn, syn_type), _axes(src_layer, fig)
    _draw_pairs(axes, tgt_nrn, partners, (tgt_color, tgt_size), (src_color, src_size))
    if axes.name != "3d":
        PlotProbabilityParameter(
            tgt_nrn, probability_parameter, mask, axes.axis(), (200, 200), axes, probability_cmap, mask_color
        )
    return axes.figure


def PlotProbabilityParameter(
    source: NodeCollection,
    parameter: Parameter | None = None,
    mask: Any = None,
    edges: Any = (-0.5, 0.5, -0.5, 0.5),
    shape: Any = (100, 100),
    ax: Any = None,
    prob_cmap: Any = "Greens",
    mask_color: Any = "yellow",
) -> None:
    """Draw a probability and a mask around one node, within the left, right, lower and upper `edges`."""
    import matplotlib.pyplot as plt

    ax, (layer, position) = ax or plt.subplots()[1], source._geometry()
    x, y = np.meshgrid(np.linspace(edges[0], edges[1], shape[0]), np.linspace(edges[2], edges[3], shape[1]))
    points = np.column_stack([x.ravel(), y.ravel()])
    if parameter is not None:
        values = np.reshape(parameter.apply(source, points), x.shape)
        image = ax.imshow(values, prob_cmap, extent=edges, origin="lower", alpha=0.5, vmin=0, vmax=1)
        ax.figure.colorbar(image, ax=ax)
    if mask is not None:
        mask = mask_of(mask, layer)
        is_inside = mask.inside(mask.offsets(position, points, layer)).reshape(x.shape)
        ax.contourf(x, y, is_inside, [0.5, 1.5], colors=[mask_color], alpha=0.3, zorder=-1)


def _axes(layer: NodeCollection, figure: Any) -> Any:
    import matplotlib.pyplot as plt

    geometry, figure = layer._geometry()[0], figure or plt.figure()
    axes = (
        figure.gca()
        if figure.axes
        else figure.add_subplot(projection="3d" if len(geometry.extent) == 3 else None)
    )
    if axes.name != "3d":
        low, high = geometry.center - geometry.extent / 2, geometry.center + geometry.extent / 2
        axes.set(xlim=(low[0], high[0]), ylim=(low[1], high[1]), aspect="equal")
    return axes


def _draw_pairs(axes: Any, node: NodeCollection, partners: Any, *styles: tuple[Any, float]) -> None:
    own = node._geometry()[1]
    for points, (color, size), height in zip(
        (own, np.reshape(partners, (-1, own.shape[1]))), styles, (3, 2), strict=True
    ):
        axes.scatter(*points.T, s=size, facecolor=color, zorder=height)
