"""Input spikes: from SONATA and CSV files to a train for each virtual node."""

from __future__ import annotations

from collections.abc import Callable, Collection
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ranvier.errors import ModelError
from ranvier.sonata import _hdf5
from ranvier.sonata._config import Entry
from ranvier.sonata._csv import Table
from ranvier.sonata._node_sets import NodeSets
from ranvier.sonata._nodes import Nodes
from ranvier.sonata._places import warn, warn_of_pointnet

MODULES = "sonata", "h5", "hdf5", "csv"
_MILLISECONDS = "ms", "msec", "millisecond", "milliseconds"


class _Spikes(NamedTuple):
    """Those of one population of a file. `place` says where each is written."""

    node_ids: NDArray[Any]
    times: NDArray[Any]
    place: Callable[[int], str]


class Trains:
    """The times at which each neuron of the model is made to fire, by all inputs together.

    Attributes:
        by_neuron: In ms.
        files: Those that they come from.
    """

    def __init__(self, nodes: Nodes, node_sets: NodeSets) -> None:
        self._nodes, self._node_sets = nodes, node_sets
        self.by_neuron: list[list[float]] = [[] for _ in range(len(nodes.table))]
        self.files: dict[str, None] = {}
        # The populations that have an input.
        self._fed: set[str] = set()
        # By file and population: the spikes that an input has passed over, and which some input has played.
        self._passed_over: dict[tuple[Path, str], _Spikes] = {}
        self._played: set[tuple[Path, str]] = set()

    def add(self, entry: Entry) -> None:
        """Add the spikes of one input."""
        if not (chosen := self._node_sets.virtual(entry["node_set"])).any():
            return
        if len(files := entry["input_file"].one_or_more()) != 1:
            entry["input_file"].refuse("a file for each of several runs is not supported; give one file")
        if entry["use_parrot_neurons"].flag():
            entry["use_parrot_neurons"].refuse(
                "this is not supported; remove it, and add one step to the delays"
            )
        path, populations = files[0].existing_file(), list(self._nodes.table["population"][chosen].unique())
        self.files[str(path)] = None
        if self._fed.intersection(populations):
            warn_of_pointnet(entry, "this adds to an earlier input of its population", "plays that one twice")
        self._fed.update(populations)
        for population, spikes in self._spikes_of(populations, path, entry).items():
            neurons = self._nodes.neurons(population, spikes.node_ids)
            is_kept = (neurons >= 0) & chosen[neurons]
            if not is_kept.all():
                first = int(is_kept.argmin())
                warn(
                    f"{(~is_kept).sum()} spikes are of nodes outside the node set of {entry.keys}, and are "
                    f"left out; the first is of the node {spikes.node_ids[first]}, in {spikes.place(first)}"
                )
            for at in np.flatnonzero(is_kept & ~((spikes.times > 0) & np.isfinite(spikes.times))).tolist():
                problem = f"timestamps has {spikes.times[at]}, and no step ends then; give a time above 0"
                raise ModelError(f"{spikes.place(at)}: {problem}")
            for neuron, time in zip(neurons[is_kept].tolist(), spikes.times[is_kept].tolist(), strict=True):
                self.by_neuron[neuron].append(time)

    def check_unplayed(self) -> None:
        """Point out the populations in the files that no input has played, and refuse a misspelt one."""
        for (path, name), spikes in self._passed_over.items():
            if (count := len(spikes.times)) and (path, name) not in self._played:
                if name not in (known := self._nodes.populations):
                    raise ModelError(
                        f'{spikes.place(0)}: {count} spikes are of "{name}", and the circuit has no such '
                        f"population; choose from {', '.join(known)}, or remove them. "
                        'The input of an HDF5 file can also choose its own by "population"'
                    )
                warn(f'{count} spikes of "{name}" in {path} are left out, since no input is for such nodes')

    def _spikes_of(self, populations: list[str], path: Path, entry: Entry) -> dict[str, _Spikes]:
        """Return the spikes that an input has for some populations of nodes."""
        key = entry["default_population"] or entry["population"] or entry["populations"]
        named = [it.text() for it in key.one_or_more()] if key.value else []
        is_csv = entry["module"].text() == "csv"
        if is_csv:
            found = _read_csv(path, may_lack_header=bool(entry["default_population"]))
        else:
            found = _read_hdf5(path, named or populations)
        # PointNet plays all rows of a CSV file, also if its input chooses a population.
        if is_csv or not named:
            self._passed_over |= {(path, name): it for name, it in found.items()}
        if named and found.keys() - {""}:
            if missing := set(named) - found.keys():
                key.refuse(f'{path} has no population "{min(missing)}"; choose from {", ".join(found)}')
            found = {name: found[name] for name in named}
        # BMTK gives the trains of a file's only population to the node set, whatever the file calls them.
        if len(populations) == len(found) == 1:
            self._played |= {(path, name) for name in found}
            return dict(zip(populations, found.values(), strict=True))
        if found.keys().isdisjoint(populations) and any(len(it.times) for it in found.values()):
            names = " and ".join(f'"{it}"' if it else "no named population" for it in found)
            entry.refuse(
                f"{path} has spikes of {names}, but none of {' or '.join(populations)}; check the names"
            )
        self._played |= {(path, name) for name in populations}
        return {name: found[name] for name in populations if name in found}


def _read_csv(path: Path, *, may_lack_header: bool) -> dict[str, _Spikes]:
    """Return the spikes of each population. If the file names none, their name is empty."""
    table = Table(path, ["timestamps", "node_ids"], ["population"], may_lack_header=may_lack_header)
    times, node_ids = table.numbers("timestamps"), table.ids("node_ids")
    names = table.rows.get("population")
    if names is None or names.isna().all():
        return {"": _Spikes(node_ids, times, table.place)}
    if names.hasnans:
        table.refuse(int(names.isna().argmax()), '"population" has no value; give one in each row')

    def spikes(rows: Any) -> _Spikes:
        return _Spikes(node_ids[rows], times[rows], lambda at: table.place(rows[at]))

    by_name = table.rows.groupby(names.astype(str).str.strip()).indices
    return {str(name): spikes(rows) for name, rows in by_name.items()}


def _read_hdf5(path: Path, wanted: Collection[str]) -> dict[str, _Spikes]:
    """Return the spikes of each population, even a silent one. In the oldest files their name is empty."""
    with _hdf5.opened(path, "spikes") as root:
        groups = _hdf5.groups(root) or ({"": root} if len(root) else {})
        whole = [name for name, it in groups.items() if "timestamps" in it and _ids_name(it) in it]
        found = {}
        for name, group in groups.items():
            # Like PointNet, an input passes over what is wrong with the groups of other populations.
            if name in whole or name in wanted or not whole:
                found[name] = _of_group(path, group)
            elif len(group):
                warn(f"{path}: {group.name} lacks timestamps or node_ids, and is left out")
        return found


def _ids_name(group: Any) -> str:
    return "gids" if "gids" in group else "node_ids"


def _of_group(path: Path, group: Any) -> _Spikes:
    place = f"{path}: {group.name}, row "
    if not len(group):
        return _Spikes(np.empty(0, np.int64), np.empty(0), lambda at: f"{place}{at}")
    times = _hdf5.numbers(group, "timestamps")
    if (unit := _hdf5.attribute(group["timestamps"], "units", "ms")).lower() not in _MILLISECONDS:
        _hdf5.refuse(group["timestamps"], f'has the units "{unit}"; give the times in "ms"')
    return _Spikes(_hdf5.ids(group, _ids_name(group), len(times)), times, lambda at: f"{place}{at}")
