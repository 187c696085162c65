"""From a configuration to a model, with its inputs and reports."""

from __future__ import annotations

import os
import warnings
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from ranvier._tree import Tree
from ranvier.activity import Events, _optional
from ranvier.errors import ModelError
from ranvier.model import Model
from ranvier.sonata import _files
from ranvier.sonata._config import read_config, required, within
from ranvier.sonata._edges import WeightFunction, connect
from ranvier.sonata._nodes import NodeSets, neurons_of, node_table, read_node_types
from ranvier.stimulus import Current

if TYPE_CHECKING:
    from pandas import DataFrame

__all__ = ["Circuit", "WeightFunction", "load"]

Mask = NDArray[np.bool_]


@dataclass(frozen=True, eq=False)
class Circuit:
    """A SONATA circuit that is ready to run.

    Attributes:
        model: It has a population for each type of node, such as `v1/Rorb`.
        duration: The configuration's `tstop` in ms, if it has one.
        nodes: A row for each neuron of the model, with its SONATA `population`, `node_id` and attributes.
    """

    model: Model
    duration: float | None
    nodes: DataFrame

    def to_dataframe(self, events: Events) -> DataFrame:
        """Return spikes or samples with SONATA's `timestamps`, `population` and `node_ids`."""
        nodes = self.nodes[["population", "node_id"]].iloc[events.neurons].reset_index(drop=True)
        rest = events.to_dataframe().drop(columns=["time_ms", "neuron", "population", "index_in_population"])
        table: DataFrame = _optional("pandas").DataFrame(
            {
                "timestamps": events.times,
                "population": nodes["population"],
                "node_ids": nodes["node_id"],
                **rest,
            }
        )
        return table

    def __repr__(self) -> str:
        return f"<Circuit of {self.model!r}>"


def load(
    config: str | os.PathLike[str],
    *,
    weight_functions: Mapping[str, WeightFunction] | None = None,
    ignore: Collection[str] = (),
) -> Circuit:
    """Read a circuit with its input spikes, current clamps and membrane reports.

    What cannot be honoured raises a `ModelError` that names it.

    Args:
        config: The JSON file of a simulation, or of a circuit alone.
        weight_functions: For edges that name a `weight_function`. They are called as BMTK's PointNet does.
        ignore: The names of `inputs` and `reports` to leave out.
    """
    path, ignore = Path(config).absolute(), [ignore] if isinstance(ignore, str) else list(ignore)
    tree = read_config(path)
    _check_settings(tree)
    run, types = tree.get("run", {}), read_node_types(tree)
    model, nodes = Model(path.parent.name or "circuit", dt=run.get("dt", 0.1)), node_table(types)
    node_sets, virtual = (
        NodeSets(tree, nodes),
        np.repeat([it.is_virtual for it in types], [len(it.nodes) for it in types]),
    )

    trains: list[list[float]] = [[] for _ in range(len(nodes))]
    clamps: list[tuple[str, Mask, Current]] = []
    for name, entry in _enabled(tree, "inputs", ignore):
        with within(f'input "{name}"'):
            kind = entry.get("input_type"), entry.get("module")
            if kind[0] == "spikes" and kind[1] in ("sonata", "h5", "hdf5", "csv"):
                _add_spikes(trains, entry, nodes, node_sets.mask(required(entry, "node_set")), virtual)
            elif kind == ("current_clamp", "IClamp"):
                chosen = _real_neurons(node_sets.mask(entry.get("node_set", "all")), virtual)
                clamps += [(name, chosen, pulse) for pulse in _pulses(entry, model.dt)]
            else:
                raise _unsupported(name, 'input_type "{}" with module "{}"'.format(*kind))
    if not run.get("precise_times", True) or run.get("allow_offgrid_spikes"):
        # NEST then takes a time for the nearest microsecond.
        trains = [np.round(it, 3).tolist() for it in trains]
    traced, interval = _traces(tree, ignore, node_sets, virtual)

    first = 0
    for it in types:
        own = slice(first, first := first + len(it.nodes))
        with within(f'nodes "{it.node_population}" of type {it.nodes["node_type_id"].iloc[0]}'):
            if it.is_virtual:
                model.add_spike_source(it.name, trains[own])
                continue
            neuron_model, params, initial = it.neuron_model(tree)
            record = {variable: mask[own] for variable, mask in traced.items() if mask[own].any()}
            options = {"initial": initial, "record": record, "record_interval": interval if record else None}
            population = model.add_population(it.name, len(it.nodes), neuron_model, params, **options)  # type: ignore[arg-type]
        for name, chosen, pulse in clamps:
            if chosen[own].any():
                with within(f'input "{name}"'):
                    model.stimulate(population[chosen[own]], pulse)
    connect(model, tree, nodes, weight_functions or {})
    return Circuit(model, run.get("duration", run.get("tstop")), nodes)


def _check_settings(config: Tree) -> None:
    networks, run = config.get("networks", {}), config.get("run", {})
    if not networks.get("nodes"):
        raise ModelError(
            'the configuration has no "networks" with "nodes"; give the file that names the circuit'
        )
    unsupported = {
        "networks.gap_juncs": networks.get("gap_juncs"),
        "components.nest_modules": config.get("components", {}).get("nest_modules"),
        "connection_overrides": config.get("connection_overrides"),
        "conditions.modifications": config.get("conditions", {}).get("modifications"),
        "run.tstart": run.get("tstart"),
        "run.n_runs": run.get("n_runs", 1) != 1,
    }
    for name in filter(unsupported.get, unsupported):
        raise ModelError(f"{name} is not supported; remove it from the configuration")
    if "v_init" in config.get("conditions", {}):
        warnings.warn(
            "conditions.v_init has no effect, as in PointNet; set V_m in dynamics_params", stacklevel=3
        )


def _enabled(config: Tree, section: str, ignore: Collection[str]) -> Iterator[tuple[str, Tree]]:
    return (
        (name, it)
        for name, it in config.get(section, {}).items()
        if name not in ignore and it.get("enabled", True)
    )


def _unsupported(name: str, what: str) -> ModelError:
    return ModelError(f'{what} is not supported; to do without it, give ignore=["{name}"]')


def _real_neurons(chosen: Mask, virtual: Mask) -> Mask:
    if not (chosen & ~virtual).any():
        raise ModelError("its node set holds no neuron with a membrane; choose another")
    return chosen & ~virtual


def _add_spikes(
    trains: list[list[float]], entry: Tree, nodes: DataFrame, chosen: Mask, virtual: Mask
) -> None:
    if not (chosen := chosen & virtual).any():
        raise ModelError("its node set holds no virtual node; choose another")
    path = required(entry, "input_file")
    if not isinstance(path, str):
        raise ModelError('a list as "input_file" is not supported; give one file')
    if entry.get("use_parrot_neurons"):
        raise ModelError('"use_parrot_neurons" is not supported; remove it, and add one step to the delays')
    wanted = list(nodes["population"][chosen].unique())
    for population, own in _spikes_of(wanted, path, entry).items():
        kept = own[own["node_ids"].isin(nodes["node_id"][chosen & (nodes["population"] == population)])]
        if left_out := len(own) - len(kept):
            message = f"{left_out} spikes in {path} are of nodes outside the node set, and are left out"
            warnings.warn(message, stacklevel=3)
        neurons = neurons_of(nodes, population, kept["node_ids"])
        for neuron, time in zip(neurons.tolist(), kept["timestamps"].tolist(), strict=True):
            trains[neuron].append(time)


def _spikes_of(populations: list[str], path: str, entry: Tree) -> dict[str, DataFrame]:
    """Return the spikes that an input has for some populations of nodes."""
    found = _files.read_spikes(path, entry["module"])
    key = next(filter(entry.get, ("default_population", "population", "populations")), None)
    if key and found.keys() - {None}:
        named = np.ravel(entry[key]).tolist()
        if missing := set(named) - found.keys():
            raise ModelError(f'{path} has no population "{min(missing)}"; check "{key}"')
        found = {name: found[name] for name in named}
    # BMTK gives the trains of a file's only population to the node set, whatever the file calls them.
    if len(populations) == len(found) == 1:
        return dict(zip(populations, found.values(), strict=True))
    if found.keys().isdisjoint(populations) and any(map(len, found.values())):
        raise ModelError(f"{path} has spikes, but none of {' or '.join(populations)}; check the names in it")
    return {name: found[name] for name in populations if name in found}


def _pulses(entry: Tree, dt: float) -> list[Current]:
    amplitudes, onsets, lengths = (
        np.ravel(required(entry, key)).tolist() for key in ("amp", "delay", "duration")
    )
    if not len(amplitudes) == len(onsets) == len(lengths):
        raise ModelError('"amp", "delay" and "duration" differ in length; give one of each for every pulse')
    if np.any(np.add(onsets, lengths)[:-1] > onsets[1:]):
        raise ModelError(
            "pulses that overlap or are out of order are not supported; give each an input of its own"
        )
    if any(onset <= dt for onset in onsets):
        warnings.warn("a pulse whose delay is one step or less is given, but not in PointNet", stacklevel=3)
    # In PointNet the current reaches the neuron through a connection, whose delay is one step.
    return [
        Current(it, onset + dt, onset + length + dt)
        for it, onset, length in zip(amplitudes, onsets, lengths, strict=True)
    ]


def _traces(
    config: Tree, ignore: Collection[str], node_sets: NodeSets, virtual: Mask
) -> tuple[dict[str, Mask], float | None]:
    """Return whose samples of each variable the reports ask for, and at the shortest of which intervals."""
    traced: dict[str, Mask] = {}
    intervals = []
    for name, entry in _enabled(config, "reports", ignore):
        with within(f'report "{name}"'):
            if entry.get("module") not in ("membrane_report", "multimeter_report"):
                raise _unsupported(name, f'module "{entry.get("module")}"')
            chosen = _real_neurons(node_sets.mask(entry.get("cells", "all")), virtual)
            for variable in np.ravel(required(entry, "variable_name")).tolist():
                traced[variable] = traced.get(variable, chosen) | chosen
            intervals.append(entry.get("dt", config.get("run", {}).get("dt", 0.1)))
    return traced, min(intervals, default=None)
