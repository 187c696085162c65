"""NEST's `NodeCollection`."""

from __future__ import annotations

import json
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from ranvier.nest import _properties
from ranvier.nest._arrays import Floats, Ints
from ranvier.nest._errors import NESTErrors
from ranvier.nest._geometry import Layer
from ranvier.nest._kernel import kernel
from ranvier.nest._nodes import Nodes, Part


class NodeCollection:
    """Nodes in the ascending order of their ids. Their properties can be read and set as attributes."""

    _all_ids: Ints
    _nodes: Nodes
    _known_parts: list[Part] | None

    def __init__(self, data: Any = None) -> None:
        ids = np.array([] if data is None else list(data) if isinstance(data, Iterator) else data)
        if ids.ndim != 1 or (ids.size and ids.dtype.kind not in "iu"):
            raise TypeError("a NodeCollection is made from a list of node ids")
        kernel.network.nodes.check(ids)
        self._take(_ascending(ids.astype(np.int64)))

    @classmethod
    def _of(cls, ids: Ints) -> NodeCollection:
        return object.__new__(cls)._take(ids)

    def _take(self, ids: Ints) -> NodeCollection:
        vars(self).update(_all_ids=ids, _nodes=kernel.network.nodes, _known_parts=None)
        return self

    @property
    def _ids(self) -> Ints:
        if self._nodes is not kernel.network.nodes and len(self):
            raise NESTErrors.KernelException("these nodes were created before the last ResetKernel")
        return self._all_ids

    @property
    def _parts(self) -> list[Part]:
        ids = self._ids
        vars(self)["_known_parts"] = parts = self._known_parts or self._nodes.parts(ids)
        return parts

    def _geometry(self) -> tuple[Layer, Floats]:
        """Return their layer and their positions."""
        if len(self._parts) != 1 or not (layer := self._parts[0].block.layer):
            raise NESTErrors.LayerExpected("these nodes need positions, from one call of Create")
        return layer, layer.positions[self._parts[0].indices]

    @property
    def spatial(self) -> dict[str, Any] | None:
        """What describes their layer, if they lie in one."""
        layer = self._parts[0].block.layer if len(self._parts) == 1 else None
        return layer.description(self._parts[0].indices) if layer else None

    def get(self, *params: Any, output: str = "") -> Any:
        """Return all properties, one, or a list of them. Further arguments choose within a dictionary.

        For a single node that is its value, and otherwise a tuple. `output` may be "pandas" or "json".
        """
        if not self:
            raise ValueError("an empty NodeCollection has no properties")
        if params:
            *path, last = params
            columns = {it: self._column([*path, it]) for it in ([last] if isinstance(last, str) else last)}
        else:
            columns = self._all_columns()
        if output == "pandas":
            import pandas

            return pandas.DataFrame(columns, index=self.tolist())
        values = {name: it[0] if len(self) == 1 else tuple(it) for name, it in columns.items()}
        result = values[params[-1]] if params and isinstance(params[-1], str) else values
        return to_json(result) if output == "json" else result

    def set(self, params: Any = None, **kwargs: Any) -> None:
        """Set properties by keywords, by a dictionary, or by a list with a dictionary for each node."""
        if kwargs and params:
            raise TypeError("give either a dictionary or keywords")
        if params is None or isinstance(params, Mapping):
            return _properties.assign([(self._parts, len(self), kwargs or params or {})])
        if len(params) not in (1, len(self)):
            raise TypeError(f"there are {len(params)} dictionaries for {len(self)} nodes; give one for each")
        each = zip([self] if len(params) == 1 else self, params, strict=True)
        return _properties.assign([(nodes._parts, len(nodes), own) for nodes, own in each])

    def tolist(self) -> list[int]:
        """Return the ids."""
        return self._ids.tolist()  # type: ignore[no-any-return]

    def index(self, node_id: int) -> int:
        """Return the place of a node."""
        if node_id not in self:
            raise ValueError(f"{node_id} is not in this NodeCollection")
        return int(self._ids.searchsorted(node_id))

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_") or not self:
            raise AttributeError(name)
        return self.get(name)

    def __setattr__(self, name: str, value: Any) -> None:
        self.set({name: value})

    def __len__(self) -> int:
        return len(self._all_ids)

    def __iter__(self) -> Iterator[NodeCollection]:
        return (self._of(self._ids[at : at + 1]) for at in range(len(self)))

    def __getitem__(self, key: Any) -> NodeCollection:
        if isinstance(key, slice):
            if (key.step or 1) < 1 or any(abs(it or 0) > len(self) for it in (key.start, key.stop)):
                raise IndexError(f"a slice of these {len(self)} nodes must lie within them, and go upwards")
            return self._of(self._ids[key])
        if isinstance(key, int | np.integer):
            return self._of(self._ids[key, None])
        return self._of(_ascending(self._ids[np.asarray(key)]) if len(key) else self._ids[:0])

    def __add__(self, other: Any) -> NodeCollection:
        # `sum` begins with 0.
        if isinstance(other, int) and other == 0:
            return self
        if not isinstance(other, NodeCollection):
            raise TypeError(f"a {type(other).__name__} cannot be added to a NodeCollection")
        return self._of(_ascending(np.sort(np.append(self._ids, other._ids), kind="stable")))

    __radd__ = __add__

    def __contains__(self, node_id: Any) -> bool:
        at = self._ids.searchsorted(node_id := np.asarray(node_id).item())
        return bool(at < len(self) and self._ids[at] == node_id)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, NodeCollection) and np.array_equal(self._all_ids, other._all_ids)

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Any:
        return np.array(self._ids, dtype)

    def __deepcopy__(self, memo: object) -> NodeCollection:
        return self

    def __repr__(self) -> str:
        pieces = [
            f"model={it.model.name}, size={len(at)}, first={it.first + at[0]}"
            + f", last={it.first + at[-1]}" * (len(at) > 1)
            for it, at, _ in self._nodes.parts(self._all_ids)
        ]
        return f"NodeCollection(metadata=None, {'; '.join(pieces)})" if self else "NodeCollection(<empty>)"

    def _column(self, path: list[str]) -> list[Any]:
        values = _properties.get(self._parts, path[0])
        for key in path[1:]:
            values = [it[key] for it in values]
        return values

    def _all_columns(self) -> dict[str, list[Any]]:
        """A node that lacks one of the others' properties has `None` for it."""
        columns: dict[str, list[Any]] = {}
        for part in self._parts:
            for name in _properties.names_of(part.block):
                columns.setdefault(name, [None] * len(self))[part.span] = _properties.get([part], name)
        return columns


def to_json(data: Any, **options: Any) -> str:
    """Spell what `get` or `GetDefaults` returns."""
    return json.dumps(data, default=lambda it: it.tolist() if hasattr(it, "tolist") else it.get(), **options)


def _ascending(ids: Ints) -> Ints:
    if (ids[1:] <= ids[:-1]).any():
        raise NESTErrors.BadProperty("the ids of a NodeCollection must be unique, and in ascending order")
    return ids
