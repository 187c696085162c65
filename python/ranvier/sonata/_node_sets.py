"""Which neurons an input or a report is for."""

from __future__ import annotations

import numpy as np
from numpy.typing import NDArray

from ranvier.sonata._config import Config, Entry, read_json
from ranvier.sonata._nodes import Nodes
from ranvier.sonata._places import warn, warn_of_pointnet

Mask = NDArray[np.bool_]


class NodeSets:
    """Those that a configuration names, besides `all` and one for each population."""

    def __init__(self, config: Config, nodes: Nodes) -> None:
        self._nodes, self._virtual = nodes.table, np.asarray(nodes.models == "")
        self._populations = nodes.populations
        file = config["node_sets_file"]
        self._named = read_json(file.existing_file()).members("node set") if file else {}
        self._named |= config["node_sets"].members("node set")

    def with_membrane(self, node_set: Entry) -> Mask:
        """Return the neurons of a set that are not virtual. Without a set that is all of them."""
        return self._among(node_set, ~self._virtual, "neuron with a membrane") if node_set else ~self._virtual

    def virtual(self, node_set: Entry) -> Mask:
        """Return the virtual nodes of a set."""
        return self._among(node_set, self._virtual, "virtual node")

    def _among(self, node_set: Entry, suitable: Mask, kind: str) -> Mask:
        chosen = self._mask(node_set)
        if not chosen.any():
            warn(f"{node_set}: this node set is empty")
        elif not (chosen & suitable).any():
            node_set.refuse(f"this node set holds no {kind}; choose another")
        return chosen & suitable

    def _mask(self, node_set: Entry, using: tuple[str, ...] = ()) -> Mask:
        """Return whether each neuron of the model is in a set, given by its name or its definition."""
        everyone = np.ones(len(self._nodes), bool)
        match node_set.value:
            case dict():
                conditions = node_set.members().items()
                return np.asarray(np.all([everyone, *(self._meets(*it) for it in conditions)], axis=0))
            case [str(), *_]:
                return np.asarray(np.any([self._mask(it, using) for it in node_set.items()], axis=0))
            case list():
                return self._meets("node_id", node_set)
        name = node_set.text()
        if name in using:
            node_set.refuse(f'the node set "{name}" is defined by itself; say which nodes it has')
        if name in self._named:
            return self._mask(self._named[name], (*using, name))
        if name in self._populations:
            return self._meets("population", node_set)
        if name != "all":
            known = dict.fromkeys(["all", *self._populations, *self._named])
            node_set.refuse(f'there is no node set "{name}"; choose from {", ".join(known)}')
        return everyone

    def _meets(self, attribute: str, wanted: Entry) -> Mask:
        attribute = {"populations": "population", "node_ids": "node_id"}.get(attribute, attribute)
        if attribute not in self._nodes:
            wanted.refuse(f'no node has the attribute "{attribute}"')
        if attribute == "node_type_id":
            warn_of_pointnet(wanted, "this selects a type", "ignores the condition")
        values = wanted.one_or_more()
        for it in values:
            if not isinstance(it.value, str | int | float):
                it.refuse(
                    f'this condition on "{attribute}" is not supported; give a value, or a list of values'
                )
            if attribute == "node_id":
                it.number()
            if attribute == "population" and it.value not in self._populations:
                it.refuse(f'there is no population "{it.value}"; choose from {", ".join(self._populations)}')
        meets = self._nodes[attribute].isin([it.value for it in values]).to_numpy()
        found = set(self._nodes[attribute][meets])
        if idle := [it.value for it in values if it.value not in found]:
            warn(f"{wanted}: no node has the {attribute} {idle[0]!r}, so that value has no effect")
        return meets
