"""Circuits that BMTK's builder writes, run in NEST by its PointNet and loaded by us."""

import json
import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pandas as pd
import pytest
from bmtk.builder import NetworkBuilder
from bmtk.utils.reports.spike_trains import SpikeTrains

import ranvier as rv
from tools.simulators import bmtk_run

FUNCTIONS = {"by_distance": bmtk_run.by_distance}

COMPONENTS = {
    "pyramid.json": {"C_m": 180.0, "tau_m": 15.0, "E_L": -66.0, "V_m": -60.0, "I_e": 90.0},
    "basket.json": {"tau_m": 8.0, "V_th": -57.0, "t_ref": 1.0, "tau_syn_ex": 4.0},
    "glif.json": {"tau_syn": [2.0, 6.0], "after_spike_currents": True, "V_m": -70.0},
    "plain.json": {},
    "first.json": {"receptor_type": 1},
    "second.json": {"receptor_type": 2},
}

CONFIG: dict[str, Any] = {
    "manifest": {"$BASE": "${configdir}", "$NETWORK": "$BASE/network"},
    "run": {"tstop": 400.0, "dt": 0.1},
    "components": {"point_neuron_models_dir": "$BASE/components", "synaptic_models_dir": "$BASE/components"},
    "networks": {
        "nodes": [
            {"nodes_file": f"$NETWORK/{it}_nodes.h5", "node_types_file": f"$NETWORK/{it}_node_types.csv"}
            for it in ("cortex", "lgn", "cue")
        ],
        "edges": [
            {"edges_file": f"$NETWORK/{it}_edges.h5", "edge_types_file": f"$NETWORK/{it}_edge_types.csv"}
            for it in ("cortex_cortex", "lgn_cortex", "cue_cortex")
        ],
    },
    "node_sets": {"some": {"population": "cortex", "node_id": [3, 50, 52]}},
    "inputs": {
        "lgn": {"input_type": "spikes", "module": "sonata", "input_file": "$BASE/lgn.h5", "node_set": "lgn"},
        "cue": {"input_type": "spikes", "module": "csv", "input_file": "$BASE/cue.csv", "node_set": "cue"},
        "clamp": {
            "input_type": "current_clamp",
            "module": "IClamp",
            "node_set": {"population": "cortex", "pop_name": "pyramid"},
            "amp": [150.0, -80.0],
            "delay": [100.0, 250.3],
            "duration": [50.0, 30.0],
        },
    },
    "reports": {"voltage": {"module": "membrane_report", "cells": "some", "variable_name": "V_m"}},
    "output": {"output_dir": "$BASE/output", "spikes_file": "spikes.h5", "log_file": "log.txt"},
}


def build(folder: Path) -> None:
    """Three neuron models, weights by type, by edge and by function, and input off the grid."""
    random = np.random.default_rng(5)
    cortex, lgn, cue = map(NetworkBuilder, ["cortex", "lgn", "cue"])
    kinds = (
        ("pyramid", "iaf_psc_alpha", 40, "e"),
        ("basket", "iaf_psc_exp", 10, "i"),
        ("glif", "glif_psc", 10, "e"),
    )
    for name, model, size, ei in kinds:
        template = {"model_type": "point_neuron", "model_template": f"nest:{model}"}
        cortex.add_nodes(
            size, pop_name=name, ei=ei, x=random.random(size), dynamics_params=f"{name}.json", **template
        )
    lgn.add_nodes(30, model_type="virtual")
    cue.add_nodes(3, model_type="virtual")

    def connect(owner: Any, source: Any, target: str, params: str = "plain", **columns: object) -> Any:
        return owner.add_edges(
            source=source,
            target=cortex.nodes(pop_name=target),
            connection_rule=lambda *_: int(random.choice([0, 0, 1, 3])),
            model_template="static_synapse",
            dynamics_params=f"{params}.json",
            **columns,
        )

    connect(cortex, {"ei": "e"}, "pyramid", syn_weight=9.0, delay=1.5, weight_function="by_distance")
    connect(cortex, {"ei": "i"}, "pyramid", syn_weight=-22.5, delay=0.8)
    connect(cortex, {"ei": "e"}, "glif", "first", syn_weight=3.0, delay=2.0)
    connect(cortex, {"ei": "i"}, "glif", "second", syn_weight=-2.0, delay=1.0)
    connect(cortex, {"ei": "e"}, "basket").add_properties(
        ["syn_weight", "delay"], rule=lambda *_: random.uniform([5, 0.5], [40, 3]), dtypes=[float, float]
    )
    for target, params, weight in (
        ("pyramid", "plain", 25.0),
        ("basket", "plain", 50.0),
        ("glif", "second", 14.0),
    ):
        connect(lgn, lgn.nodes(), target, params, syn_weight=weight, delay=1.2)
    connect(cue, cue.nodes(), "basket", syn_weight=400.0)
    for network in cortex, lgn, cue:
        network.build()
        network.save(output_dir=str(folder / "network"))

    for name, nodes, spikes in ("lgn", 29, 14), ("cue", 3, 2):
        trains = SpikeTrains(default_population=name)
        for node in range(nodes):
            trains.add_spikes(node, np.sort(random.uniform(1, 400, spikes)))
        trains.to_csv(str(folder / "cue.csv")) if name == "cue" else trains.to_sonata(str(folder / "lgn.h5"))
    (folder / "components").mkdir()
    for name, contents in COMPONENTS.items():
        (folder / "components" / name).write_text(json.dumps(contents))
    (folder / "config.json").write_text(json.dumps(CONFIG))


@pytest.fixture(scope="module")
def built(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("circuit")
    with pytest.MonkeyPatch.context() as patch:
        patch.chdir(folder)
        build(folder)
    return folder


@pytest.fixture
def folder(built: Path, tmp_path: Path) -> Path:
    return Path(shutil.copytree(built, tmp_path / "circuit"))


def load(folder: Path, **options: Any) -> rv.sonata.Circuit:
    return rv.sonata.load(folder / "config.json", weight_functions=FUNCTIONS, **options)


def mix_the_types(folder: Path) -> None:
    """The builder numbers the nodes type by type, but nothing says that a file must."""
    with h5py.File(folder / "network/cortex_nodes.h5", "r+") as file:
        types = file["nodes/cortex/node_type_id"]
        types[:50] = np.random.default_rng(1).permutation(types[:50])


@pytest.mark.parametrize("change", [lambda _: None, mix_the_types], ids=["as built", "mixed types"])
def test_every_spike_and_voltage_is_pointnets(folder: Path, change: Callable[[Path], None]) -> None:
    change(folder)
    subprocess.run([sys.executable, bmtk_run.__file__, "config.json"], cwd=folder, check=True)
    circuit = load(folder)
    assert circuit.duration == 400
    run = rv.run(circuit.model, folder / "store", 400, threads=1, progress=False)

    theirs = SpikeTrains.load(str(folder / "output/spikes.h5")).to_dataframe()
    ours = circuit.to_dataframe(run.spikes("cortex"))
    assert min(it["rate_hz"] for it in run.statistics("cortex").means) > 2
    spikes = [sorted(zip(it.timestamps.round(6), it.node_ids, strict=True)) for it in (ours, theirs)]
    assert spikes[0] == spikes[1]

    voltages = circuit.to_dataframe(run.voltages()).pivot(
        index="timestamps", columns="node_ids", values="V_m"
    )
    with h5py.File(folder / "output/voltage.h5") as file:
        report = file["report/cortex"]
        samples, nodes = report["data"][()], report["mapping/node_ids"][()]
    assert len(samples) > 3900
    np.testing.assert_allclose(voltages[nodes][: len(samples)], samples, atol=1e-3)


def test_what_a_node_has_of_its_own_overrides_its_type(folder: Path) -> None:
    with h5py.File(folder / "network/cortex_nodes.h5", "r+") as file:
        group = file["nodes/cortex/0"]
        group["dynamics_params/C_m"] = 100.0 + np.arange(60)
        group["@library/layer"], group["layer"] = ["L4", "L5"], np.arange(60) % 2
    circuit = load(folder)
    pyramids = circuit.model.to_dict()["populations"][0]
    assert (pyramids["name"], pyramids["params"]["tau_m"]) == ("cortex/pyramid", 15)
    assert pyramids["params"]["C_m"] == list(range(100, 140))
    assert circuit.nodes["layer"][:3].tolist() == ["L4", "L5", "L4"]


def in_config(**sections: object) -> Callable[[Path], object]:
    return lambda folder: (folder / "config.json").write_text(json.dumps(CONFIG | sections))


def in_component(name: str, **params: object) -> Callable[[Path], object]:
    return lambda folder: (folder / "components" / name).write_text(json.dumps(params))


def in_types(file: str, **columns: object) -> Callable[[Path], object]:
    def change(folder: Path) -> None:
        path = folder / "network" / f"cortex_{file}_types.csv"
        pd.read_csv(path, sep=" ").assign(**columns).to_csv(path, sep=" ", index=False, na_rep="NULL")  # type: ignore[arg-type]

    return change


@pytest.mark.parametrize(
    ("change", "named"),
    [
        (in_types("node", model_type="biophysical"), 'type 100: model_type "biophysical"'),
        (in_types("node", model_template="nrn:IntFire1"), '"nrn:IntFire1"'),
        (in_types("node", model_template="nest:ht_neuron"), "ht_neuron"),
        (in_types("node", model_processing="jitter"), '"jitter"'),
        (
            in_types("cortex_edge", model_template="stdp_synapse"),
            '"cortex_to_cortex": type 100.*"stdp_synapse"',
        ),
        (in_types("cortex_edge", weight_function="gaussianLL"), '"gaussianLL"'),
        (in_types("cortex_edge", syn_weight=None, weight_function=None), '"syn_weight"'),
        (in_types("cortex_edge", delay=0.01), "rounds to 0 steps"),
        (in_component("basket.json", tau_Ca=20), "type 101.*tau_Ca"),
        (in_component("glif.json", type="GLIF"), "Allen Cell Types"),
        (in_component("plain.json", U=0.5), '"U"'),
        (in_config(inputs={"field": {"input_type": "lfp", "module": "xstim"}}), 'input "field".*"xstim"'),
        (in_config(inputs={"lgn": CONFIG["inputs"]["lgn"] | {"node_set": "cortex"}}), "no virtual node"),
        (in_config(reports={"weights": {"module": "weight_recorder"}}), '"weight_recorder"'),
        (in_config(networks=CONFIG["networks"] | {"gap_juncs": [{}]}), "gap_juncs"),
        (in_config(manifest={}), r'"\$BASE"'),
    ],
)
def test_what_cannot_be_honoured_is_refused_by_name(
    folder: Path, change: Callable[[Path], object], named: str
) -> None:
    change(folder)
    with pytest.raises(rv.ModelError, match=named):
        load(folder)


def test_node_sets_choose_by_attribute_and_can_be_joined(folder: Path) -> None:
    node_sets = {
        "fast": {"ei": "i"},
        "two": {"population": "cortex", "node_id": [1, 7]},
        "some": ["fast", "two"],
    }
    in_config(node_sets=node_sets)(folder)
    run = rv.run(load(folder).model, folder / "store", 1, threads=1, progress=False)
    assert run.traced == [1, 7, *range(40, 50)]


def test_a_report_can_be_ignored_and_an_idle_setting_is_pointed_out(folder: Path) -> None:
    in_config(reports={"weights": {"module": "weight_recorder"}}, conditions={"v_init": -80})(folder)
    with pytest.warns(UserWarning, match="v_init"):
        load(folder, ignore=["weights"])


def test_spikes_of_nodes_outside_the_node_set_are_left_out_with_a_warning(folder: Path) -> None:
    node_set = {"population": "lgn", "node_id": [2, 5]}
    in_config(inputs={"lgn": CONFIG["inputs"]["lgn"] | {"node_set": node_set}})(folder)
    with pytest.warns(UserWarning, match=f"{27 * 14} spikes"):
        trains = load(folder).model.to_dict()["populations"][3]["params"]["times"]
    assert [node for node, train in enumerate(trains) if train] == [2, 5]


def test_a_pulse_that_pointnet_would_skip_is_pointed_out(folder: Path) -> None:
    in_config(inputs={"clamp": CONFIG["inputs"]["clamp"] | {"delay": [0.0, 250.0]}})(folder)
    with pytest.warns(UserWarning, match="not in PointNet"):
        load(folder)
