"""The synapses of a projection, one by one."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray
from pyNN import errors


def check_indices(sources: NDArray[Any], targets: NDArray[Any], shape: tuple[int, int]) -> None:
    """Refuse the ends of synapses that name no cell. NumPy would take -1 for the last, and 0.5 for 0."""
    for end, indices, size in zip(("source", "target"), (sources, targets), shape, strict=True):
        is_valid = (indices >= 0) & (indices < size) & (indices % 1 == 0)
        if not is_valid.all():
            raise errors.ConnectionError(
                f"{end} index out of range: {indices[~is_valid][0]:g} is no whole number below {size}"
            )


class Table:
    """A row for each synapse, by source and then by target.

    Attributes:
        sources: PyNN's index of each synapse's source.
        targets: The same for its target.
        columns: Each parameter, in PyNN's unit.
    """

    def __init__(self, sources: ArrayLike, targets: ArrayLike, values: Mapping[str, ArrayLike]) -> None:
        ends = np.array([targets, sources], np.int64)
        order = np.lexsort(ends)
        self.targets, self.sources = ends[:, order]
        self.columns = {
            name: np.broadcast_to(np.asarray(it, float), order.shape)[order] for name, it in values.items()
        }

    @classmethod
    def from_list(cls, connector: Any, shape: tuple[int, int], names: list[str]) -> Table:
        """Take the rows of a `FromListConnector`. It has only some of the parameters with these `names`."""
        sources, targets, *columns = connector.conn_list.T
        for name in set(connector.column_names).difference(names):
            raise ValueError(f"{name} is not a parameter of these synapses, which have {', '.join(names)}")
        check_indices(sources, targets, shape)
        return cls(sources, targets, dict(zip(connector.column_names, columns, strict=True)))

    @classmethod
    def from_pieces(
        cls,
        pieces: list[tuple[NDArray[np.int64], int, dict[str, Any]]],
        shape: tuple[int, int],
        names: list[str],
    ) -> Table:
        """Join what a connector gave: for each target its sources, its index, and the parameters."""

        def joined(values: list[Any]) -> NDArray[np.float64]:
            each = (
                np.broadcast_to(np.ravel(it), len(piece[0])) for it, piece in zip(values, pieces, strict=True)
            )
            return np.concatenate([np.empty(0), *each])

        sources, targets = (joined([piece[at] for piece in pieces]) for at in (0, 1))
        check_indices(sources, targets, shape)
        given = [name for name in names if all(name in piece[2] for piece in pieces)]
        return cls(sources, targets, {name: joined([piece[2][name] for piece in pieces]) for name in given})

    def __len__(self) -> int:
        return len(self.sources)

    def column(self, name: str) -> NDArray[Any]:
        """Return a parameter, or the indices of one end, by PyNN's name."""
        ends = {"presynaptic_index": self.sources, "postsynaptic_index": self.targets}
        return ends[name] if name in ends else self.columns[name]

    def evaluate(self, lazy_array: Any) -> NDArray[np.float64]:
        """Return the value for each synapse of a `LazyArray` with an entry for each pair of cells."""
        values = np.empty(len(self))
        if lazy_array.is_homogeneous:
            values[:] = lazy_array.evaluate(simplify=True)
        else:
            # PyNN's connectors draw target by target too, so a generator gives the same values here.
            by_target = np.argsort(self.targets, kind="stable")
            targets, firsts = np.unique(self.targets[by_target], return_index=True)
            for target, rows in zip(targets, np.split(by_target, firsts)[1:], strict=True):
                values[rows] = np.ravel(lazy_array[self.sources[rows], target])
        return values

    def matrix(
        self, values: NDArray[np.float64], shape: tuple[int, int], multiple_synapses: str
    ) -> NDArray[np.float64]:
        """Arrange a value for each row by source and target. It is NaN where there is no synapse."""
        pairs, firsts, counts = np.unique(
            self.sources * shape[1] + self.targets, return_index=True, return_counts=True
        )
        matrix = np.full(shape, np.nan)
        if multiple_synapses in ("first", "last"):
            matrix.flat[pairs] = values[firsts if multiple_synapses == "first" else firsts + counts - 1]
        else:
            combine = {"sum": np.add, "min": np.minimum, "max": np.maximum}[multiple_synapses]
            matrix.flat[pairs] = combine.reduceat(values, firsts)
        return matrix
