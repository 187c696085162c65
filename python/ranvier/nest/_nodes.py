"""The nodes that a script has created, and their properties."""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ranvier.nest._arrays import Flags, Ints, groups
from ranvier.nest._catalog import Model, Role
from ranvier.nest._errors import NESTErrors
from ranvier.nest._geometry import Layer

# Smaller calls of `Create` join the block before them, or a loop would make a population of each neuron.
_FEWEST_APART = 32


@dataclass(eq=False)
class Block:
    """Nodes of one model with consecutive ids. An index counts from the first of them.

    Attributes:
        values: For each property that is not in `each`, the value that all nodes have.
        each: Arrays by node. Those of properties that are no numbers hold objects.
        layers_before: How many earlier blocks are sheets.
        is_open: Whether further nodes may join it.
    """

    model: Model
    first: int
    size: int
    layer: Layer | None
    values: dict[str, Any]
    is_open: bool
    layers_before: int
    each: dict[str, NDArray[Any]] = field(default_factory=dict)

    @property
    def is_sheet(self) -> bool:
        """Whether it is a layer that a model has as a population."""
        return bool(self.layer) and (self.model.role <= Role.PARROT or "spike_times" in self.values)

    def value(self, name: str, index: int) -> Any:
        """Return a property of one node."""
        return self.each[name].item(index) if name in self.each else self.values[name]

    def column(self, name: str, indices: Ints) -> NDArray[Any]:
        """Return a property of each of these nodes."""
        return self.each[name][indices] if name in self.each else filled(len(indices), self.values[name])

    def status(self, index: int) -> dict[str, Any]:
        """Return all properties of one node."""
        return self.values | {name: it.item(index) for name, it in self.each.items()}

    def put(self, name: str, indices: Ints, value: Any) -> None:
        """Give these nodes one value."""
        if len(indices) == self.size:
            self.values[name] = value
            self.each.pop(name, None)
        else:
            self.put_each(name, indices, filled(1, value))

    def put_each(self, name: str, indices: Ints, values: NDArray[Any]) -> None:
        """Give them a value each."""
        if name not in self.each:
            self.each[name] = filled(self.size, self.values[name])
        self.each[name][indices] = values

    def some(self, indices: Ints) -> Block:
        """Return a block with copies of these nodes, on which changes can be tried."""
        each = {name: it[indices] for name, it in self.each.items()}
        return replace(self, size=len(indices), values=dict(self.values), each=each)

    def differs(self, name: str, indices: Ints, copies: Block) -> Flags:
        """Tell for each of these nodes whether its copy has another value."""
        old, new = self.column(name, indices), copies.column(name, np.arange(copies.size))
        return (
            ~np.fromiter(map(np.array_equal, old, new), bool)
            if old.dtype == object
            else np.asarray(old != new)
        )

    def take(self, name: str, indices: Ints, copies: Block) -> None:
        """Give these nodes the values of their copies. A list that is equal stays the same object."""
        at = np.arange(copies.size)
        if isinstance(self.values[name], np.ndarray) and self.model.role > Role.PARROT:
            at = at[self.differs(name, indices, copies)]
        if name in copies.each:
            self.put_each(name, indices[at], copies.each[name][at])
        elif len(at):
            self.put(name, indices[at], copies.values[name])

    def alike(self, indices: Ints, but_for: Iterable[str] = ()) -> Iterator[tuple[Ints, dict[str, Any]]]:
        """Yield the places in `indices` of each set of nodes with the same properties, and those."""
        keys = [it[indices] for name, it in self.each.items() if name not in but_for and name != "label"]
        # Objects are grouped by their addresses, whose order differs each time that a script is run.
        for places in sorted(groups(np.zeros(len(indices), bool), *keys), key=lambda it: it[0]):
            yield places, self.status(indices[places[0]])

    def places(self, indices: Ints) -> Ints:
        """Return where the model puts these nodes among those of the block."""
        return self.layer.places[indices] if self.layer else indices

    def indices(self, places: Ints) -> Ints:
        """Return the nodes that the model puts at these places."""
        return self.layer.order[places] if self.layer else places


class Part(NamedTuple):
    """A collection's nodes in one block: their `indices` there, and their `span` in the collection."""

    block: Block
    indices: Ints
    span: slice


class Nodes:
    """All nodes. Their ids count from 1, through neurons and devices alike."""

    def __init__(self) -> None:
        self.blocks: list[Block] = []
        self.count = 0
        # The first id and the role of each block.
        self._firsts, self._roles = np.empty(0, np.int64), np.empty(0, np.int8)

    def add(self, model: Model, size: int, layer: Layer | None) -> Ints:
        """Add nodes with the defaults of their model, and return their ids."""
        ids = np.arange(self.count + 1, self.count + size + 1)
        is_open = size < _FEWEST_APART and not (layer or model.is_collective)
        last = self.blocks[-1] if self.blocks else None
        if is_open and last and last.is_open and last.model is model:
            last.size += size
            last.each = {name: np.resize(it, last.size) for name, it in last.each.items()}
            for name, value in model.defaults.items():
                if name in last.each or value is not last.values[name]:
                    last.put(name, ids - last.first, value)
        else:
            layers = last.layers_before + last.is_sheet if last else 0
            self.blocks.append(
                Block(model, self.count + 1, size, layer, dict(model.defaults), is_open, layers)
            )
            self._firsts = np.append(self._firsts, self.count + 1)
            self._roles = np.append(self._roles, np.int8(model.role))
        self.count += size
        return ids

    def block_of(self, node: int) -> Block:
        """Return the block of one node."""
        return self.blocks[self._firsts.searchsorted(node, "right") - 1]

    def block_numbers(self, ids: Ints) -> Ints:
        """Return the place of each node's block in `blocks`."""
        return np.searchsorted(self._firsts, ids, "right") - 1

    def roles(self, ids: Ints) -> NDArray[np.int8]:
        """Return the `Role` of each node."""
        return self._roles[self.block_numbers(ids)]

    def are_devices(self, ids: Ints) -> Flags:
        """Return whether the model of each node `is_device`."""
        return np.array([it.model.is_device for it in self.blocks], bool)[self.block_numbers(ids)]

    def parts(self, ids: Ints) -> list[Part]:
        """Cut ascending ids at the ends of blocks."""
        parts, start = [], 0
        while start < len(ids):
            block = self.block_of(ids.item(start))
            stop = int(ids.searchsorted(block.first + block.size))
            parts.append(Part(block, ids[start:stop] - block.first, slice(start, stop)))
            start = stop
        return parts

    def check(self, ids: Ints) -> None:
        """Refuse an id that no node has."""
        if len(wrong := ids[(ids < 1) | (ids > self.count)]):
            raise NESTErrors.UnknownNode(f"there is no node {wrong[0]}; the ids go from 1 to {self.count}")


def filled(size: int, value: Any) -> NDArray[Any]:
    """Return an array that has one value so many times. If that is a list or a text, it holds objects."""
    array = np.empty(size, type(value) if isinstance(value, int | float) else object)
    array.fill(value)
    return array
