"""SONATA's edges as connection lists, one for each pair of populations and each receptor."""

from __future__ import annotations

from collections.abc import Callable, Iterator, Mapping
from typing import TYPE_CHECKING, Any, TypeAlias

import numpy as np
from numpy.typing import ArrayLike

from ranvier._tree import Tree
from ranvier.activity import _optional
from ranvier.errors import ModelError
from ranvier.model import Model
from ranvier.population import locate
from ranvier.rules import FromArrays
from ranvier.sonata import _files
from ranvier.sonata._config import dynamics_params, within
from ranvier.sonata._nodes import neurons_of

if TYPE_CHECKING:
    from pandas import DataFrame

WeightFunction: TypeAlias = Callable[["DataFrame", "DataFrame", "DataFrame"], ArrayLike]
"""Gives weights from three tables with a row for each edge: the edges, their sources and their targets."""

_STATIC = {"static_synapse", "static_synapse_hpc"}
# BMTK's names for its default, `syn_weight` times `nsyns`.
_PRODUCTS = {"default_weight_fnc", "set_syn_weight", "wmax"}
_PARAMETERS = {"delay", "receptor_type"}
_NEST_DEFAULT_DELAY_MS = 1.0


def connect(model: Model, config: Tree, nodes: DataFrame, functions: Mapping[str, WeightFunction]) -> None:
    """Add all edges to a model that has a neuron for each row of `nodes`."""
    populations = list(model.populations.values())
    for entry in config["networks"].get("edges", []):
        for name, edges in _files.populations(entry, "edge") if entry.get("enabled", True) else ():
            with within(f'edges "{name}"'):
                if not (tables := list(_synapses(config, entry, edges, nodes, functions))):
                    continue
                table = _optional("pandas").concat(tables, ignore_index=True)
                ends = [locate(populations, table[end].to_numpy()) for end in ("source", "target")]
                for (source, target, receptor), rows in table.groupby([*ends, "receptor"]):
                    source, target = populations[source], populations[target]
                    listed = FromArrays(
                        rows.source - source.first, rows.target - target.first, rows.weight, rows.delay
                    )
                    model.connect(source, target, listed, receptor=int(receptor) or None)


def _synapses(
    config: Tree, entry: Tree, population: Any, nodes: DataFrame, functions: Mapping[str, WeightFunction]
) -> Iterator[DataFrame]:
    """For each type, yield the model-wide `source` and `target`, and `weight`, `delay` and `receptor`."""
    is_parrot = np.broadcast_to(nodes.get("model_template") == "nest:parrot_neuron", len(nodes))
    for type_id, edges in _files.by_type(entry, population, "edge"):
        with within(f"type {type_id}"):
            template = str(_shared(edges, "model_template") or "static_synapse")
            if template.removeprefix("nest:") not in _STATIC:
                raise ModelError(f'model_template "{template}" is not supported; give static_synapse')
            ends = {
                end: neurons_of(nodes, _files.node_population(population, end), edges[f"{end}_node_id"])
                for end in ("source", "target")
            }
            edges = _with_parameters(config, edges)
            function = _shared(edges, "weight_function")
            if function in functions:
                at_ends = (nodes.loc[it].set_index("node_id") for it in ends.values())
                weight = functions[function](edges.assign(nsyns=_column(edges, "nsyns", 1)), *at_ends)
            elif function is None or function in _PRODUCTS:
                weight = _column(edges, "syn_weight") * _column(edges, "nsyns", 1)
            else:
                fix = f'give it as weight_functions={{"{function}": ...}}'
                raise ModelError(
                    f'weight_function "{function}" is code that the circuit does not hold; {fix}'
                )
            delay, receptor = (
                _column(edges, "delay", _NEST_DEFAULT_DELAY_MS),
                _column(edges, "receptor_type", 0),
            )
            weight = np.broadcast_to(np.asarray(weight, np.float64), len(edges))
            table = _optional("pandas").DataFrame(
                {**ends, "weight": weight, "delay": delay, "receptor": receptor}
            )
            # NEST's parrot does not repeat what arrives at its port 1, so such a synapse does nothing.
            is_idle = (receptor == 1) & is_parrot[ends["target"]]
            yield table[~is_idle] if is_idle.any() else table


def _with_parameters(config: Tree, edges: DataFrame) -> DataFrame:
    """Fold `dynamics_params` into the columns. Those of single edges override them; a file's do not."""
    of_type = dynamics_params(config, "synaptic_models_dir", _shared(edges, "dynamics_params"))
    own = {
        it.removeprefix(_files.OWN_PARAMETER): edges[it]
        for it in edges.columns
        if it.startswith(_files.OWN_PARAMETER)
    }
    if unknown := {*of_type, *own} - _PARAMETERS:
        raise ModelError(
            f'"{min(unknown)}" in dynamics_params is not supported; only delay and receptor_type are'
        )
    edges = edges.assign(**{key: _column(edges, key, it) for key, it in of_type.items()})
    return edges.assign(**{key: it.fillna(edges[key]) if key in edges else it for key, it in own.items()})


def _column(edges: DataFrame, name: str, default: float = np.nan) -> Any:
    values = (
        edges[name].fillna(default).to_numpy(np.float64) if name in edges else np.full(len(edges), default)
    )
    if np.isnan(values).any():
        raise ModelError(f'an edge has no "{name}"; add it to the edges or to their type')
    return values


def _shared(edges: DataFrame, name: str) -> Any:
    values = edges[name].unique() if name in edges else [None]
    if len(values) > 1:
        raise ModelError(
            f'"{name}" differs between edges of one type, which is not supported; give each a type'
        )
    return values[0]
