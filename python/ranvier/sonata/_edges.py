"""SONATA's edges as connection lists, one for each pair of populations and each receptor."""

from __future__ import annotations

import math
from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import cache
from itertools import groupby
from typing import TYPE_CHECKING, Any, NoReturn, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ranvier._fronts.spelling import delay_steps, nearest_steps
from ranvier.activity import _optional
from ranvier.errors import ModelError
from ranvier.model import Model
from ranvier.population import locate
from ranvier.rules import FromArrays
from ranvier.sonata import _types
from ranvier.sonata._config import Config, Entry
from ranvier.sonata._csv import as_numbers, first_that_is_no_id
from ranvier.sonata._hdf5 import OWN_PARAMETER
from ranvier.sonata._nodes import Nodes
from ranvier.sonata._places import warn, warn_of_pointnet, within
from ranvier.sonata._types import Rows

if TYPE_CHECKING:
    from pandas import DataFrame

WeightFunction: TypeAlias = Callable[["DataFrame", "DataFrame", "DataFrame"], ArrayLike]
"""Gives weights from three tables with a row for each edge: the edges, their sources and their targets."""

_STATIC = {"static_synapse", "static_synapse_hpc"}
# BMTK's names for its default, `syn_weight` times `nsyns`.
_PRODUCTS = {"default_weight_fnc", "set_syn_weight", "wmax"}
_PARAMETERS = {"delay", "receptor_type"}
_NEST_DEFAULT_DELAY_MS = 1.0


def connect(
    model: Model,
    config: Config,
    nodes: Nodes,
    functions: Mapping[str, WeightFunction],
) -> None:
    """Add all edges to a model that has a neuron for each of `nodes`."""
    populations = list(model.populations.values())
    for entry in config["networks"]["edges"].items():
        by_type = _types.read(entry, "edge") if entry.is_enabled() else ()
        for _, of_population in groupby(by_type, lambda it: it.population):
            tables: list[DataFrame] = []
            places = []
            for edges in of_population:
                table, place = _Edges(edges, config, nodes).synapses(model.dt, functions)
                tables.append(table.assign(type=np.int32(len(tables))))
                places.append(place)
            table = _optional("pandas").concat(tables, ignore_index=True)
            tables.clear()
            ends = [locate(populations, table[end].to_numpy()) for end in ("source", "target")]
            for (source, target, receptor), rows in table.groupby([*ends, "receptor"]):
                source, target = populations[source], populations[target]
                listed = FromArrays(
                    rows.source - source.first, rows.target - target.first, rows.weight, rows.delay
                )
                place = ", or ".join(places[it] for it in rows.type.unique())
                with within(f"{place}, with receptor_type {receptor:g}" if receptor else place):
                    model.connect(source, target, listed, receptor=int(receptor) or None)


def _as_in_nest(delays: NDArray[np.float64], dt: float) -> NDArray[np.float64]:
    """Put those delays on the grid that NEST rounds down from a half step. The model would round them up."""
    steps = delay_steps(delays, dt)
    return np.where(steps == nearest_steps(delays, dt), delays, steps * dt)


@cache
def _has_ports(neuron_model: str) -> bool:
    """Whether a model's receptors go by number, and not by the sign of a weight."""
    probe = Model()
    try:
        neuron = probe.add_population("probe", 1, neuron_model)
        probe.connect(neuron, neuron, FromArrays([0], [0], [1.0], [1.0]), receptor=1)
    except ModelError:
        return False
    return True


class _Edges:
    """Those of one type, with the file of their `dynamics_params`."""

    def __init__(self, rows: Rows, config: Config, nodes: Nodes) -> None:
        self._rows, self._nodes = rows, nodes
        template = rows.word("model_template") or "static_synapse"
        if template.removeprefix("nest:") not in _STATIC:
            rows.refuse(
                "model_template", f'model_template "{template}" is not supported; give static_synapse'
            )
        self._file = rows.parameters(config)
        self._of_file: dict[str, Entry] = self._file.members() if self._file else {}
        own = [it for it in rows.table.columns if it.startswith(OWN_PARAMETER)]
        places = {name: str(it.file) for name, it in self._of_file.items()}
        for name, place in (places | {it.removeprefix(OWN_PARAMETER): rows.file for it in own}).items():
            if name == "weight":
                warn(f'{place}: "weight" in dynamics_params has no effect, as in PointNet; give syn_weight')
            elif name not in _PARAMETERS:
                problem = f'"{name}" in dynamics_params is not supported; only delay and receptor_type are'
                raise ModelError(f"{place}: {rows.label}: {problem}")
        if any(it.removeprefix(OWN_PARAMETER) in _PARAMETERS for it in own):
            warn_of_pointnet(rows.file, "the dynamics_params of single edges count", "ignores them")

    def synapses(self, dt: float, functions: Mapping[str, WeightFunction]) -> tuple[DataFrame, str]:
        """Return the model-wide `source` and `target`, `weight`, `delay` and `receptor`, and their files."""
        rows = self._rows
        ends = {end: self._neurons(end) for end in ("source", "target")}
        delay, receptor = self._delays(dt), self._receptors(ends["target"])
        weight = self._weights(ends, delay, functions)
        table = _optional("pandas").DataFrame(
            {**ends, "weight": weight, "delay": _as_in_nest(delay, dt), "receptor": receptor}
        )
        # NEST's parrot does not repeat what arrives at its port 1, so such a synapse does nothing.
        is_parrot = (self._nodes.models == "parrot_neuron").to_numpy()
        is_idle = (receptor == 1) & is_parrot[ends["target"]]
        files = dict.fromkeys(map(str, filter(None, [rows.file, rows.line, self._file])))
        return table[~is_idle] if is_idle.any() else table, f"{' and '.join(files)}: {rows.label}"

    def _neurons(self, end: str) -> NDArray[np.int64]:
        column, population, known = f"{end}_node_id", self._rows.ends[end], self._nodes.populations
        if population not in known:
            problem = f'the node_population of {column} is "{population}"'
            self._rows.refuse(column, f"{problem}; choose from {', '.join(known)}")
        neurons = self._nodes.neurons(population, self._rows.table[column])
        if neurons[at := int(neurons.argmin())] < 0:
            node = self._rows.table[column].iloc[at]
            self._rows.refuse(column, f'{column} is {node}, but "{population}" has no such node', at)
        return neurons

    def _weights(
        self,
        ends: Mapping[str, NDArray[np.int64]],
        delays: NDArray[np.float64],
        functions: Mapping[str, WeightFunction],
    ) -> NDArray[np.float64]:
        rows, name = self._rows, self._rows.word("weight_function")
        if name is None or (name in _PRODUCTS and name not in functions):
            return rows.numbers("syn_weight") * rows.numbers("nsyns", 1)
        if name not in functions:
            fix = f'give it as weight_functions={{"{name}": ...}}'
            rows.refuse(
                "weight_function", f'weight_function "{name}" is code that the circuit does not hold; {fix}'
            )
        edges = rows.table.assign(nsyns=rows.numbers("nsyns", 1), delay=delays)
        if "syn_weight" in edges:
            edges["syn_weight"] = rows.numbers("syn_weight")
        nodes = (self._nodes.table.loc[it].set_index("node_id") for it in ends.values())
        result = np.asarray(functions[name](edges, *nodes))
        weights, wrong = as_numbers(_optional("pandas").Series(np.ravel(result)))
        if len(weights) not in (1, len(edges)) or wrong is not None:
            gave = (
                f"{len(weights)} weights for {len(edges)} edges" if wrong is None else np.ravel(result)[wrong]
            )
            rows.refuse(
                "weight_function", f'weight_function "{name}" gave {gave}; return a number for each edge'
            )
        return np.broadcast_to(weights, len(edges))

    def _delays(self, dt: float) -> NDArray[np.float64]:
        # NEST rounds its default up, and a delay that is given to the nearest step.
        default = round(math.ceil(_NEST_DEFAULT_DELAY_MS / dt - 1e-9) * dt, 9)
        of_file = self._of_file["delay"].number() if "delay" in self._of_file else default
        delays = self._own("delay", self._rows.numbers("delay", of_file))
        if (is_too_short := (delays != 0) & (delay_steps(delays, dt) < 1)).any():
            at = int(is_too_short.argmax())
            steps = "is negative" if delays[at] < 0 else f"rounds to 0 steps of {dt:g} ms"
            problem = f"the delay of {delays[at]:g} ms {steps}; give at least {dt:g} ms, or exactly 0"
            self._refuse("delay", at, problem)
        return delays

    def _receptors(self, targets: NDArray[np.int64]) -> NDArray[Any]:
        """PointNet knows only those of `dynamics_params`. A column counts where it could not do without."""
        rows = self._rows
        ports = np.zeros(len(rows.table))
        if "receptor_type" in self._of_file:
            ports += self._of_file["receptor_type"].number(least=0)
        elif "receptor_type" in rows.table:
            has_ports = self._nodes.models.map(_has_ports).to_numpy(bool)[targets]
            if has_ports.any():
                ports[has_ports] = replace(rows, table=rows.table[has_ports]).numbers("receptor_type", 0)
        ports = self._own("receptor_type", ports)
        if (at := first_that_is_no_id(ports)) is not None:
            self._refuse("receptor_type", at, f"receptor_type is {ports[at]:g}; give a whole number from 0")
        return ports.astype(np.min_scalar_type(int(ports.max())))

    def _own(self, name: str, values: NDArray[np.float64]) -> NDArray[np.float64]:
        """Let the `dynamics_params` of single edges override some `values`."""
        if (column := OWN_PARAMETER + name) not in self._rows.table:
            return values
        return np.where(self._rows.table[column].isna(), values, self._rows.numbers(column, 0))

    def _refuse(self, name: str, at: int, problem: str) -> NoReturn:
        """Raise an error about a parameter of one edge, at the place that its value comes from."""
        rows, is_in_file = self._rows, name in self._of_file
        for column in [OWN_PARAMETER + name] + [name] * (name == "delay" or not is_in_file):
            if column in rows.table and rows.table[column].notna().iloc[at]:
                rows.refuse(column, problem, at)
        raise ModelError(f"{self._file if is_in_file else rows.line}: {rows.label}: {problem}")
