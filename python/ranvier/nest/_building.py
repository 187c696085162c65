"""NEST's functions for models, nodes and connections."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from copy import deepcopy
from itertools import groupby
from typing import Any

import numpy as np

from ranvier.equations import NeuronModel, SynapseModel
from ranvier.nest import _connecting, _difference_checks, _pairings, _properties, _synapse_collection
from ranvier.nest._catalog import Role, learns
from ranvier.nest._errors import NESTErrors, refuse, unknown
from ranvier.nest._geometry import Layer
from ranvier.nest._initial_values import of_new_nodes
from ranvier.nest._kernel import kernel
from ranvier.nest._limits import check_params, check_synapses
from ranvier.nest._node_collection import NodeCollection, to_json
from ranvier.nest._pairs import ConnSpec
from ranvier.nest._syn_spec import syn_specs
from ranvier.nest._synapse_collection import SynapseCollection

__all__ = [
    "Connect",
    "ConnectionRules",
    "CopyModel",
    "Create",
    "GetConnections",
    "GetDefaults",
    "GetLocalNodeCollection",
    "GetNodes",
    "GetStatus",
    "Install",
    "Models",
    "PrintNodes",
    "SetDefaults",
    "SetStatus",
]


def Create(model: str, n: Any = 1, params: Any = None, positions: Any = None) -> NodeCollection:
    """Create `n` nodes. `params` are as for `NodeCollection.set`, and may stand in the place of `n`."""
    with kernel.timing("time_construction_create"):
        if isinstance(n, Mapping) and params is None:
            n, params = 1, n
        if int(n) != n or n < 1:
            raise NESTErrors.BadProperty(f"Create cannot make {n} nodes; give a whole number above 0")
        if (found := kernel.network.catalog[model]).role == Role.SYNAPSE:
            raise NESTErrors.UnknownModelName(f"{model} is a model of synapses; give it to Connect")
        _difference_checks.check_create()
        layer = None if positions is None else Layer.of(positions, int(n))
        size = len(layer.positions) if layer else int(n)
        starts = of_new_nodes(found, size, layer, kernel.network.dt)
        nodes = NodeCollection._of(kernel.network.nodes.add(found, size, layer))
        for name, values in starts.items():
            nodes._parts[0].block.put_each(name, np.arange(size), values)
        nodes.set(params)
        return nodes


def Connect(
    pre: Any, post: Any, conn_spec: Any = None, syn_spec: Any = None, return_synapsecollection: bool = False
) -> SynapseCollection | None:
    """Connect two collections by a rule, or with "one_to_one" two arrays of ids entry by entry."""
    with kernel.timing("time_construction_connect"), kernel.network.connecting():
        network = kernel.network
        spec, synapses = ConnSpec.of(conn_spec), syn_specs(network, syn_spec)
        if not isinstance(post, NodeCollection) or any(
            it.block.model.role != Role.SPIKE_RECORDER for it in post._parts
        ):
            network.note_values()
        if spec.rule == "one_to_one" and not (
            isinstance(pre, NodeCollection) and isinstance(post, NodeCollection)
        ):
            sources, targets = np.asarray(pre), np.asarray(post)
            if sources.shape != targets.shape or sources.ndim != 1 or return_synapsecollection:
                raise ValueError("arrays of ids must be flat and equally long, and give no SynapseCollection")
            if sources.size and not {sources.dtype.kind, targets.dtype.kind} <= set("iu"):
                raise TypeError("the ids of nodes are whole numbers")
            _connecting.connect_arrays(
                network, sources.astype(np.int64), targets.astype(np.int64), spec, synapses
            )
            return None
        pre, post = (it if isinstance(it, NodeCollection) else NodeCollection(it) for it in (pre, post))
        if not (pre and post):
            raise NESTErrors.IllegalConnection("an end of this connection has no nodes")
        _connecting.connect(network, pre._parts, post._parts, spec, synapses)
    return GetConnections(pre, post) if return_synapsecollection else None


def GetConnections(
    source: NodeCollection | None = None,
    target: NodeCollection | None = None,
    synapse_model: str | None = None,
    synapse_label: int | None = None,
) -> SynapseCollection:
    """Return the connections that fit all that is given. Only those take memory."""
    if not all(isinstance(it, NodeCollection | None) for it in (source, target)):
        raise TypeError("source and target must be NodeCollections")
    model = synapse_model and kernel.network.catalog[synapse_model].name
    sources, targets = (None if it is None else it._ids for it in (source, target))
    return _synapse_collection.find(sources, targets, model, synapse_label)


def GetStatus(nodes: NodeCollection | SynapseCollection, keys: Any = None, output: str = "") -> Any:
    """Return a tuple with an entry for each node or connection: a value, a tuple of them, or a dictionary."""
    names = [keys] if isinstance(keys, str) else keys
    columns = (nodes.get(names) if names else nodes.get()) if nodes else {}
    rows = [tuple(columns.values())] if len(nodes) == 1 else zip(*columns.values(), strict=True)
    result = tuple(
        it[0] if isinstance(keys, str) else it if keys else dict(zip(columns, it, strict=True)) for it in rows
    )
    return to_json(result) if output == "json" else result


def SetStatus(nodes: NodeCollection | SynapseCollection, params: Any, val: Any = None) -> None:
    """Set properties of nodes or connections, or with `val` the one that `params` names."""
    nodes.set(params if val is None else {params: val})


def GetDefaults(model: str, keys: str | Sequence[str] | None = None, output: str = "") -> Any:
    """Return all defaults of a model, one, or a list of some."""
    found = kernel.network.catalog[model]
    defaults = deepcopy(found.fixed | found.defaults) | {
        "synapse_model" if found.role == Role.SYNAPSE else "model": model
    }
    if found.role == Role.SYNAPSE:
        defaults["delay"] = kernel.network.ms(kernel.network.nearest_steps(defaults["delay"]))
        defaults["synapse_modelid"] = kernel.get("synapse_models").index(model)
    if found.role == Role.SYNAPSE and (keys is None or "num_connections" in keys):
        defaults["num_connections"] = kernel.count_connections(model)
    result = (
        defaults
        if keys is None
        else defaults[keys]
        if isinstance(keys, str)
        else [defaults[it] for it in keys]
    )
    return to_json(result) if output == "json" else result


def SetDefaults(model: str, params: Any, val: Any = None) -> None:
    """Set defaults of a model. What the synapses of a `_hom` model share changes for all of them."""
    network = kernel.network
    found = network.catalog[model]
    values = _properties.converted_defaults(found, params if val is None else {params: val})
    shared = {
        name: it
        for name, it in values.items()
        if name in found.shared and not np.array_equal(it, found.defaults[name])
    }
    for kind in network.kinds_of(model) if shared else ():
        _pairings.check_weight_recorder(found, shared.get("weight_recorder", ()))
        for name in shared if network.has_run else ():
            if name in ("weight_recorder", "volume_transmitter"):
                refuse(f"a new {name} after Simulate", "set it before")
            check_synapses(kind, name)
            _difference_checks.check_synapses(kind, name)
        if learns(kind.base):
            # Bounds may be set one by one, and only have to fit each other at the first `Simulate`.
            check_params(kind.with_values(shared | {"Wmin": 0.0, "Wmax": 1.0}), network.dt)
    found.set_defaults(values, network.dt)
    network.note_values()
    if "weight" in shared:
        GetConnections(synapse_model=model).set(weight=shared.pop("weight"))
    if shared:
        network.change_kinds(lambda it: it.with_values(shared) if it.model == model else it)


def CopyModel(existing: str, new: str, params: Mapping[str, Any] | None = None) -> None:
    """Add a model that has the defaults of another, but for these."""
    catalog = kernel.network.catalog
    values = _properties.converted_defaults(catalog[existing], params or {})
    catalog.copy(existing, new).set_defaults(values, kernel.network.dt)
    kernel.network.note_values()


def Install(*models: NeuronModel | SynapseModel) -> None:
    """Add models of your own, which the script can then name like NEST's. They outlast `ResetKernel`."""
    network = kernel.network
    for model in models:
        if not isinstance(model, NeuronModel | SynapseModel):
            refuse(
                f"NEST's compiled modules, such as {model!r}",
                "write the equations as a ranvier.NeuronModel or SynapseModel, and give that to Install",
            )
        network.catalog.install(model, is_empty=not network.nodes.count)


def Models(mtype: str = "all", sel: str | None = None) -> tuple[str, ...]:
    """Return the names of "all" models, or of those of "nodes" or "synapses", that contain `sel`."""
    kinds = {"all": [False, True], "nodes": [False], "synapses": [True]}
    if mtype not in kinds:
        raise ValueError(unknown("type of models", mtype, kinds))
    names = (name for it in kinds[mtype] for name in kernel.network.catalog.names(of_synapses=it))
    return tuple(sorted(it for it in names if (sel or "") in it))


def ConnectionRules() -> tuple[str, ...]:
    """Return their names."""
    return tuple(kernel.get("connection_rules"))


def GetNodes(properties: Mapping[str, Any] | None = None, local_only: bool = False) -> NodeCollection:
    """Return the nodes that have these values."""
    nodes = kernel.network.nodes
    ids, fits = np.arange(1, nodes.count + 1), np.ones(nodes.count, bool)
    for part in nodes.parts(ids):
        for name, wanted in (properties or {}).items():
            has_it = name in _properties.names_of(part.block)
            fits[part.span] &= has_it and np.array([it == wanted for it in _properties.get([part], name)])
    return NodeCollection._of(ids[fits])


def GetLocalNodeCollection(nc: NodeCollection) -> NodeCollection:
    """Return the same nodes. The script is one process, so all are local."""
    return nc


def PrintNodes() -> None:
    """Print the model of each stretch of ids."""
    for name, same in groupby(kernel.network.nodes.blocks, lambda it: it.model.name):
        blocks, width = list(same), len(str(kernel.network.nodes.count))
        first, last = blocks[0].first, blocks[-1].first + blocks[-1].size - 1
        print(f"{first:{width}} {f'.. {last:{width}}' if last > first else '':{width + 3}} {name}")
