"""SONATA's nodes: which become one population, and what its parameters are."""

from __future__ import annotations

import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import count
from typing import TYPE_CHECKING, Any, NamedTuple, NoReturn

import numpy as np
from numpy.typing import NDArray

from ranvier._tree import Tree
from ranvier.activity import _optional
from ranvier.errors import ModelError
from ranvier.sonata import _types
from ranvier.sonata._config import Config
from ranvier.sonata._hdf5 import OWN_PARAMETER
from ranvier.sonata._places import warn_of_pointnet
from ranvier.sonata._types import Rows

if TYPE_CHECKING:
    from pandas import DataFrame

# NEST takes the initial values of these variables among the parameters.
_VARIABLES = {"V_m", "U_m", "w", "g_ex", "g_in", "I_syn_ex", "I_syn_in", "Act_m", "Act_n", "Inact_h"}

# Nodes of one type that differ in any of these cannot be one population.
_SHARED = ["model_type", "model_template", "dynamics_params"]


class Parameters(NamedTuple):
    """Those of a population, its initial values, and the files that they come from."""

    params: Tree
    initial: Tree
    place: str


@dataclass
class NodeType:
    """Nodes that become one population of the model, which is called `name`."""

    name: str
    rows: Rows
    model: str | None
    """The name of the neuron model. Virtual nodes have none, and only replay the spikes of an input."""

    @property
    def size(self) -> int:
        """The number of nodes."""
        return len(self.rows.table)

    def parameters(self, config: Config) -> Parameters:
        """Return those of the type's file, and those that the nodes have of their own."""
        file = self.rows.parameters(config)
        values, files = (dict(file.raw), [str(file)]) if file else ({}, [])
        if file and values.get("type") == "GLIF":
            file.refuse(
                "the format of the Allen Cell Types Database is not supported; "
                "give the parameters of nest:glif_psc"
            )
        if own := [it for it in self.rows.table.columns if it.startswith(OWN_PARAMETER)]:
            files.append(self.rows.file)
            warn_of_pointnet(self.rows.file, "the dynamics_params of single nodes count", "ignores them")
        for key in (it.removeprefix(OWN_PARAMETER) for it in own):
            values[key] = self._by_neuron(OWN_PARAMETER + key, values.get(key))
        initial = {key: values.pop(key) for key in list(values) if key in _VARIABLES}
        return Parameters(values, initial, f"{' and '.join(files) or self.rows.line}: {self.rows.label}")

    def _by_neuron(self, column: str, of_type: object) -> Any:
        given = self.rows.table[column]
        lacking, first = given.isna().to_numpy(), int(given.notna().argmax())
        if of_type is None and lacking.any():
            problem = f"only some of the nodes have {column}; give their type a value for the others"
            self.rows.refuse(column, problem, first)
        try:
            rows = np.array([of_type if lacks else it for it, lacks in zip(given, lacking, strict=True)])
        except ValueError:
            self.rows.refuse(
                column, f"the values of {column} differ in length; give all nodes as many", first
            )
        # A parameter with a value for each receptor is by neuron in the file, and by receptor in the model.
        return rows[:1].tolist()[0] if (rows == rows[0]).all() else rows.T.tolist()


def read_node_types(config: Config) -> list[NodeType]:
    """Read all nodes of a circuit. Those of a type are in the order of their ids."""
    found: list[NodeType] = []
    for entry in config["networks"]["nodes"].items():
        earlier = {it.rows.population: it.rows.file for it in found}
        for rows in _types.read(entry, "node"):
            if other := earlier.get(rows.population):
                entry.refuse(
                    f'{other} and {rows.file} both have a population "{rows.population}"; rename one'
                )
            found += [NodeType(f"{it.population}/{_label(it)}", it, _neuron_model(it)) for it in _alike(rows)]
    if not found:
        config["networks"]["nodes"].refuse("there are no nodes; give the file that names the circuit")
    uses = Counter(it.name for it in found)
    for it in [it for it in found if uses[it.name] > 1]:
        it.name = next(name for number in count(1) if (name := f"{it.name}-{number}") not in uses)
        uses[it.name] = 1
    return found


def _alike(rows: Rows) -> Iterator[Rows]:
    differing = [rows.words(it) for it in _SHARED if it in rows.own]
    for _, table in rows.table.groupby([rows.table["node_type_id"], *differing]):
        yield replace(rows, table=table.sort_values("node_id"))


def _neuron_model(rows: Rows) -> str | None:
    def required(column: str, example: str) -> str:
        return rows.word(column) or rows.refuse(column, f'there is no "{column}"; give {example}')

    def refuse(column: str, word: str, fix: str) -> NoReturn:
        rows.refuse(column, f'{column} "{word}" is not supported; {fix}')

    if (model_type := required("model_type", "point_neuron or virtual")) == "virtual":
        return None
    if model_type not in ("point_neuron", "point_process"):
        refuse("model_type", model_type, "give point_neuron or virtual")
    template = required("model_template", "one such as nest:iaf_psc_alpha")
    if not template.startswith("nest:"):
        refuse("model_template", template, "give one such as nest:iaf_psc_alpha")
    if "model_processing" in rows.table and (function := rows.words("model_processing").max()):
        refuse("model_processing", function, "put its results in dynamics_params")
    return template.removeprefix("nest:")


def _label(rows: Rows) -> str:
    first = replace(rows, table=rows.table.iloc[:1])
    words = (first.word(it) for it in ("pop_name", "model_name", "node_type_id"))
    return re.sub(r"[/\x00-\x1f\x7f-\x9f]", "_", next(filter(None, words)))


class Nodes:
    """All nodes of a circuit, in the order of the model's neurons.

    Attributes:
        table: A row for each, with its SONATA `population`.
        populations: The names of those.
        models: The name of each one's neuron model, which is empty for a virtual node.
    """

    def __init__(self, types: list[NodeType]) -> None:
        pd, sizes = _optional("pandas"), [it.size for it in types]
        tables = [it.rows.table.assign(population=it.rows.population) for it in types]
        self.table: DataFrame = pd.concat(tables, ignore_index=True).rename_axis("neuron")
        self.models = pd.Series([it.model or "" for it in types], dtype="category").repeat(sizes)
        self._by_id = {
            str(name): (pd.Index(ids.to_numpy(np.int64)), np.append(ids.index.to_numpy(np.int64), -1))
            for name, ids in self.table["node_id"].groupby(self.table["population"], sort=False)
        }
        self.populations = list(self._by_id)
        for rows in (it.rows for it in types):
            if (ids := self._by_id[rows.population][0]).has_duplicates:
                problem = f'"{rows.population}" has two nodes with the node_id {ids[ids.duplicated()][0]}'
                raise ModelError(f"{rows.file}: {problem}; give each its own")

    def neurons(self, population: str, node_ids: Any) -> NDArray[np.int64]:
        """Return the model-wide numbers of some nodes of one population, and -1 for those that it lacks."""
        ids, neurons = self._by_id[population]
        return np.asarray(neurons[ids.get_indexer(np.asarray(node_ids, np.int64))])
