"""A SONATA circuit in the working directory, written by hand.

Two virtual nodes fire at 10 and 20 ms, and each makes one neuron fire when its spike arrives.
"""

import json
from pathlib import Path
from typing import Any

import h5py
import numpy as np

import ranvier as rv

CIRCUIT: dict[str, Any] = {
    "components": {"point_neuron_models_dir": ".", "synaptic_models_dir": "."},
    "networks": {
        "nodes": [{"nodes_file": f"{it}.h5", "node_types_file": f"{it}.csv"} for it in ("v1", "lgn")],
        "edges": [{"edges_file": "edges.h5", "edge_types_file": "edges.csv"}],
    },
}
INPUT = {"input_type": "spikes", "module": "sonata", "input_file": "spikes.h5", "node_set": "lgn"}
SIMULATION: dict[str, Any] = {"run": {"tstop": 50.0, "dt": 0.1}, "inputs": {"lgn": INPUT}}
AS_BUILT = [(12, 0), (22, 1)]


def write_json(name: str, tree: object) -> None:
    Path(name).write_text(json.dumps(tree))


def configure(**sections: object) -> None:
    write_json("config.json", CIRCUIT | SIMULATION | sections)


def write_spikes(name: str, **times_by_population: Any) -> None:
    with h5py.File(name, "w") as file:
        for population, times in times_by_population.items():
            file[f"spikes/{population}/node_ids"] = np.arange(len(times), dtype=np.uint64)
            file[f"spikes/{population}/timestamps"] = np.asarray(times)


def add_rows(group: Any, kind: str) -> None:
    group[f"{kind}_type_id"], group[f"{kind}_group_id"], group[f"{kind}_group_index"] = [1, 1], [0, 0], [0, 1]
    group.create_group("0")


def write_circuit() -> None:
    for name in "v1", "lgn":
        with h5py.File(f"{name}.h5", "w") as file:
            add_rows(file.create_group(f"nodes/{name}"), "node")
    with h5py.File("edges.h5", "w") as file:
        edges = file.create_group("edges/lgn_to_v1")
        add_rows(edges, "edge")
        for end, population in ("source", "lgn"), ("target", "v1"):
            edges[f"{end}_node_id"] = [0, 1]
            edges[f"{end}_node_id"].attrs["node_population"] = population
        edges["0/syn_weight"] = [100.0, 100.0]
    Path("v1.csv").write_text(
        "node_type_id model_type model_template dynamics_params\n"
        "1 point_neuron nest:iaf_psc_delta cell.json\n"
    )
    Path("lgn.csv").write_text("node_type_id model_type\n1 virtual\n")
    Path("edges.csv").write_text("edge_type_id delay\n1 2.0\n")
    write_json("cell.json", {})
    write_spikes("spikes.h5", lgn=[10.0, 20.0])
    configure()


def simulated(config: str = "config.json", **options: Any) -> list[tuple[float, int]]:
    circuit = rv.sonata.load(config, **options)
    spikes = circuit.to_dataframe(rv.run(circuit.model, 50, threads=1, progress=False).spikes("v1"))
    return sorted(zip(spikes.timestamps.round(6).tolist(), spikes.node_ids.tolist(), strict=True))


def write_edges_by_place(x: Any) -> None:
    """Give each of these places a source, whose edge has the weight function `decay`."""
    with h5py.File("lgn.h5", "w") as file:
        file["nodes/lgn/node_type_id"], file["nodes/lgn/0/x"] = np.ones(len(x), int), x
    with h5py.File("edges.h5", "w") as file:
        file["edges/in/edge_type_id"] = np.ones(len(x), int)
        for end, population, ids in ("source", "lgn", np.arange(len(x))), ("target", "v1", 0 * x):
            file[f"edges/in/{end}_node_id"] = ids
            file[f"edges/in/{end}_node_id"].attrs["node_population"] = population
    Path("edges.csv").write_text("edge_type_id weight_function\n1 decay\n")
