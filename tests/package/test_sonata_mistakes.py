"""SONATA's files as people and other programs write them: each is read, or its fault is named."""

import json
import warnings
from collections.abc import Callable, Iterator
from functools import reduce
from operator import getitem
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pytest

import ranvier as rv

from .sonata_circuit import (
    AS_BUILT,
    CIRCUIT,
    INPUT,
    SIMULATION,
    configure,
    simulated,
    write_circuit,
    write_json,
    write_spikes,
)

pytestmark = pytest.mark.filterwarnings("error::UserWarning")

Change = Callable[[], object]

CLAMP = {
    "input_type": "current_clamp",
    "module": "IClamp",
    "node_set": "v1",
    "amp": 1,
    "delay": 5,
    "duration": 5,
}
REPORT = {"module": "membrane_report", "cells": "v1", "variable_name": "V_m"}
CSV_INPUT = INPUT | {"module": "csv", "input_file": "spikes.csv"}
SPIKES = "timestamps population node_ids\n10.0 lgn 0\n20.0 lgn 1\n"
EDGES = "edges/lgn_to_v1"


@pytest.fixture(autouse=True)
def _circuit(_own_folder: None) -> None:
    write_circuit()


def text(name: str, contents: str, encoding: str = "utf-8") -> Change:
    return lambda: Path(name).write_bytes(contents.encode(encoding))


def spikes(contents: str, **keys: object) -> Change:
    def change() -> None:
        Path("spikes.csv").write_text(contents)
        configure(inputs={"lgn": CSV_INPUT | keys})

    return change


def config(**sections: object) -> Change:
    return lambda: configure(**sections)


def clamp(**keys: object) -> Change:
    return config(inputs={"lgn": INPUT, "clamp": CLAMP | keys})


def dataset(file: str, name: str, values: object) -> Change:
    """Replace a member of an HDF5 file: with `None` by nothing, and with `{}` by an empty group."""

    def change() -> None:
        with h5py.File(file, "r+") as contents:
            attributes = dict(contents[name].attrs) if name in contents else {}
            contents.pop(name, None)
            if isinstance(values, dict):
                contents.create_group(name)
            elif values is not None:
                contents[name] = values
                if not isinstance(values, h5py.SoftLink):
                    contents[name].attrs.update(attributes)

    return change


@pytest.mark.parametrize("separator", [",", ";", "\t", ", "])
@pytest.mark.parametrize(
    "saved",
    [
        lambda rows, separator: "\n".join(separator.join(it) for it in rows),
        lambda rows, separator: "\ufeff" + "".join(f"{separator.join(it)}\r\n" for it in rows),
        lambda rows, separator: "\n".join(separator.join(f'"{word}"' for word in it) for it in rows),
        lambda rows, separator: "\n".join(
            separator.join([*it, "", ""]) for it in [*rows, [""] * len(rows[0])]
        ),
    ],
    ids=["plain", "from Windows", "quoted", "empty rows and columns"],
)
def test_tables_from_a_spreadsheet_are_read(separator: str, saved: Callable[[Any, str], str]) -> None:
    spikes(SPIKES)()
    for file in Path().glob("*.csv"):
        text(file.name, saved([it.split() for it in file.read_text().splitlines()], separator))()
    assert simulated() == AS_BUILT


HARMLESS: dict[str, Change] = {
    "an empty field among tabs": text("edges.csv", "edge_type_id\tnote\tmore\tdelay\n1\t\ttwo words\t2\n"),
    "a word as receptor": text("edges.csv", "edge_type_id delay receptor_type\n1 2 excitatory\n"),
    "a port of a model without any": text("edges.csv", "edge_type_id delay receptor_type\n1 2 1\n"),
    "population as an attribute": text("lgn.csv", "node_type_id model_type population\n1 virtual exc\n"),
    "types by population": text("lgn.csv", "node_type_id model_type population\n1 x v1\n1 virtual lgn\n"),
    "UTF-8 of fixed length": dataset("v1.h5", "nodes/v1/0/label", np.array(["10 µm".encode(), b"\xb5"])),
    "node_id in the group": dataset("v1.h5", "nodes/v1/0/node_id", [0, 1]),
    "a compound attribute": dataset("v1.h5", "nodes/v1/0/pair", np.zeros(2, "i4,f4")),
    "a number beside the nodes": dataset("v1.h5", "nodes/v1/version", 3),
    "big-endian ids": dataset("edges.h5", f"{EDGES}/target_node_id", np.array([0, 1], ">u8")),
    "ids as floats": dataset("spikes.h5", "spikes/lgn/node_ids", [0.0, 1.0]),
    "another, empty population": dataset("spikes.h5", "spikes/other", {}),
    "spikes without a header": spikes("10.0 0\n20.0 1\n", default_population="lgn"),
    "one file in a list": config(inputs={"lgn": INPUT | {"input_file": ["spikes.h5"]}}),
    "a report with the date": config(reports={"v": REPORT | {"file_name": "${date}/$UNKNOWN/v.h5"}}),
    "a report of spikes": config(reports={"all": {"module": "spikes_report"}}),
    "an input that is off": clamp(amp="wrong", enabled=None),
}


@pytest.mark.parametrize("name", HARMLESS)
def test_what_changes_nothing_in_pointnet_changes_nothing(name: str) -> None:
    HARMLESS[name]()
    assert simulated() == AS_BUILT


DOUBTFUL: list[tuple[Change, str]] = [
    (spikes(SPIKES + "30.0 v1 0\n"), r'1 spikes of "v1" in \S*spikes.csv are left out'),
    (spikes(SPIKES + "30.0 lgn 7\n"), r"the node 7, in \S*spikes.csv, line 4"),
    (dataset("spikes.h5", "spikes/other/timestamps", [1.0]), "/spikes/other lacks timestamps or node_ids"),
    (text("edges.csv", "edge_type_id delay NSyns\n1 2 3\n"), '"NSyns" has no effect'),
    (dataset("v1.h5", "nodes/v1/0/x", [0.5]), '/nodes/v1/0/x has 1 values.*"x" is left out'),
    (clamp(node_set={"node_id": []}, amp=1e4), 'input "clamp": node_set: this node set is empty'),
    (clamp(node_set={"model_type": ["point_neuron", "Point"]}), "no node has the model_type 'Point'"),
    (config(reports={"v": REPORT | {"dt": 0.25}}), "0.25 ms is no whole number of steps"),
    (config(reports={"v": REPORT | {"dt": 0.4}, "w": REPORT | {"dt": 0.6}}), "recorded every 0.2 ms"),
    (dataset("v1.h5", "nodes/v1/0/dynamics_params/C_m", [250.0] * 2), "single nodes count, where PointNet"),
    (
        dataset("edges.h5", f"{EDGES}/0/dynamics_params/delay", [2.0] * 2),
        "single edges count, where PointNet",
    ),
    (dataset("edges.h5", f"{EDGES}/delay", [2.0] * 2), "beside the groups counts, where PointNet"),
    (dataset("edges.h5", f"{EDGES}/edge_group_index", [1, 0]), "values an edge has, where PointNet"),
    (clamp(node_set={"population": "v1", "node_type_id": 1}), "selects a type, where PointNet"),
]


@pytest.mark.parametrize(("change", "message"), DOUBTFUL, ids=[it for _, it in DOUBTFUL])
def test_what_is_left_out_is_pointed_out(change: Change, message: str) -> None:
    change()
    with pytest.warns(UserWarning, match=message) as caught:
        assert simulated() == AS_BUILT
    assert Path(caught[0].filename).name == "sonata_circuit.py"


def test_two_inputs_may_share_a_file_and_one_may_be_a_trial_of_several() -> None:
    write_spikes("spikes.h5", lgn=[10.0, 20.0], second_trial=[30.0, 40.0])
    configure(inputs={"first": INPUT, "second": INPUT | {"population": "second_trial"}})
    with pytest.warns(UserWarning, match="adds to an earlier input.*where PointNet"):
        assert simulated() == [*AS_BUILT, (32, 0), (42, 1)]


WRONG: list[tuple[Change, str]] = [
    (spikes(SPIKES + "30.0 LGN 0\n"), 'spikes.csv, line 4: 1 spikes are of "LGN"'),
    (spikes(SPIKES + "30.0 LGN 0\n", population="lgn"), '1 spikes are of "LGN"'),
    (lambda: write_spikes("spikes.h5", lgn=[10.0, 20.0], lng=[5.0, 6.0]), '2 spikes are of "lng"'),
    (text("edges.csv", "Edge_Type_ID delay\n1 2\n"), 'edges.csv, line 1: the header .* lacks "edge_type_id"'),
    (text("edges.csv", "My types\nedge_type_id delay\n1 2\n"), "edges.csv, line 1: the header 'My types'"),
    (text("edges.csv", "edge_type_id:delay\n1:2\n"), "edges.csv, line 1: .* commas or semicolons between"),
    (text("edges.csv", "edge_type_id;delay\n\n1;2,5\n"), "edges.csv, line 3: .*'2,5'.* decimal point"),
    (text("edges.csv", "edge_type_id,delay\n1,2,5\n"), "edges.csv, line 2: the number of fields is 3"),
    (text("edges.csv", "edge_type_id,delay\n2,1\n1,2,5\n"), "edges.csv.* 2 fields in line 3, saw 3"),
    (text("edges.csv", "edge_type_id delay delay\n1 2 3\n"), 'edges.csv, line 1: .*"delay" twice'),
    (text("edges.csv", "edge_type_id delay\n1 2\n", "utf-16"), "edges.csv, line 1: .*not UTF-8"),
    (text("edges.csv", "edge_type_id delay\n2 2\n"), "type 1: no row of .*edges.csv has this edge_type_id"),
    (text("edges.csv", "edge_type_id delay\n1 0.01\n"), "edges.csv, line 2: .* rounds to 0 steps"),
    (text("edges.csv", "edge_type_id delay,\n1 2.0,\n"), "edges.csv, line 1: the header mixes separators"),
    (text("edges.csv", "edge_type_id delay;note\n1 2.0;a\n"), 'mixes separators, in "delay;note"'),
    (text("edges.csv", ""), "edges.csv is empty"),
    (text("lgn.csv", "node_type_id kind\n1 virtual\n"), 'lgn.csv, line 2: .* no "model_type"'),
    (
        text("v1.csv", "node_type_id model_type model_template\n1 point_neuron nest:lif\n"),
        "v1.csv, line 2.*lif",
    ),
    (text("cell.json", "[1]"), r"cell.json holds \[1\]"),
    (text("cell.json", '{"tau_m": -1}'), 'cell.json: nodes "v1": type 1: .*tau_m'),
    (spikes(SPIKES.replace("20.0", "20,0")), "spikes.csv, line 3: timestamps is '20,0'.* decimal point"),
    (spikes(SPIKES.replace("20.0", "0")), "spikes.csv, line 3: .* above 0"),
    (spikes(SPIKES.replace("lgn 1", "lgn 0.5")), "spikes.csv, line 3: node_ids is 0.5"),
    (spikes(SPIKES, input_file="spikes.h5"), "spikes.h5 is an HDF5 file"),
    (spikes(SPIKES, module="sonata"), "cannot read .*spikes.csv as HDF5"),
    (spikes(SPIKES, input_file="absent.csv"), 'config.json: input "lgn": input_file: there is no file'),
    (dataset("spikes.h5", "spikes/lgn/node_ids", [0]), "spikes.h5: /spikes/lgn/node_ids has 1 values for 2"),
    (
        dataset("spikes.h5", "spikes/lgn/timestamps", None),
        'spikes.h5: /spikes/lgn has no dataset "timestamps"',
    ),
    (dataset("v1.h5", "nodes/v1/node_id", [4, 4]), "v1.h5: .* two nodes with the node_id 4"),
    (dataset("edges.h5", f"{EDGES}/target_node_id", [0, 9]), "edges.h5, row 1: .*target_node_id is 9"),
    (dataset("edges.h5", f"{EDGES}/edge_group_index", [0, -1]), "edge_group_index has -1 in row 1"),
    (dataset("edges.h5", f"{EDGES}/edge_group_id", [0, 1]), 'edges.h5: .* has no group "1"'),
    (dataset("edges.h5", f"{EDGES}/0/syn_weight", [1.0]), "edges.h5: .*/0/syn_weight has 1 values"),
    (dataset("edges.h5", f"{EDGES}/0/delay", [1.0, np.nan]), "edges.h5: .*/0/delay has NaN in row 1"),
    (dataset("edges.h5", f"{EDGES}/0/delay", [1.0, -2.0]), "edges.h5, row 1: .* -2 ms is negative"),
    (lambda: Path("v1.h5").write_bytes(Path("v1.h5").read_bytes()[:3000]), "v1.h5 as HDF5: .*truncated"),
    (config(run={"dt": "0.1"}), 'config.json: run.dt: "0.1" is not allowed; give a number'),
    (config(manifest={"$A": "$B", "$B": "$A"}, node_sets_file="$A"), 'node_sets_file: .*"\\$A" by itself'),
    (config(node_sets={"lgn": ["more"], "more": "lgn"}), 'config.json: node set "more": .* by itself'),
    (clamp(node_set={"population": "V1"}), 'node_set.population: there is no population "V1"'),
    (clamp(amp=[1, "2 nA"]), r'config.json: input "clamp": amp\[1\]: "2 nA" is not allowed'),
    (config(reports={"v": REPORT | {"variable_name": "v"}}), 'config.json: report "v": variable_name: .*V_m'),
]


@pytest.mark.parametrize(("change", "message"), WRONG, ids=[it for _, it in WRONG])
def test_an_error_names_the_file_the_place_and_the_cause(change: Change, message: str) -> None:
    change()
    with pytest.raises(rv.ModelError, match=message):
        rv.sonata.load("config.json")


def test_an_error_in_an_included_file_names_that_file() -> None:
    write_json("simulation.json", SIMULATION | {"run": {"tstop": "long"}})
    write_json("config.json", CIRCUIT | {"simulation": "simulation.json"})
    with pytest.raises(rv.ModelError, match=r"simulation\.json: run\.tstop"):
        rv.sonata.load("config.json")


def test_a_column_chooses_the_receptor_of_a_model_that_has_ports() -> None:
    text("v1.csv", Path("v1.csv").read_text().replace("iaf_psc_delta", "iaf_psc_exp_multisynapse"))()
    write_json("cell.json", {"tau_syn": [1.0, 2.0]})
    text("edges.csv", "edge_type_id delay receptor_type\n1 2 2\n")()
    assert [it["receptor"] for it in rv.sonata.load("config.json").model.to_dict()["projections"]] == [2]
    text("edges.csv", "edge_type_id delay receptor_type\n1 2 NMDA\n")()
    with pytest.raises(rv.ModelError, match=r"edges\.csv, line 2: .*receptor_type is 'NMDA'"):
        rv.sonata.load("config.json")


@pytest.mark.parametrize("first_ms", [2.2, 10.0], ids=["touching", "overlapping"])
def test_a_pulse_ends_when_the_next_begins(first_ms: float) -> None:
    write_json("cell.json", {"tau_m": 1e12, "C_m": 100.0})
    pulses = {"amp": [50.0, 20.0], "delay": [1.1, 3.3], "duration": [first_ms, 3.0]}
    configure(inputs={"clamp": CLAMP | pulses}, reports={"v": REPORT})
    run = rv.run(rv.sonata.load("config.json").model, 20, threads=1, progress=False)
    assert run.voltages().to_dataframe()["V_m"].iloc[-1] == pytest.approx(-70 + (50 * 2.2 + 20 * 3) / 100)


def places_in(tree: Any, way: tuple[Any, ...] = ()) -> Iterator[tuple[Any, ...]]:
    keys = tree if isinstance(tree, dict) else range(len(tree)) if isinstance(tree, list) else ()
    for key in keys:
        yield *way, key
        yield from places_in(tree[key], (*way, key))


def is_refused() -> bool:
    """Any error other than a `ModelError` that names a file of the circuit fails the test."""
    with warnings.catch_warnings(action="ignore"):
        try:
            rv.sonata.load("config.json")
        except rv.ModelError as error:
            message = error.message
        else:
            return False
    assert str(Path.cwd()) in message
    return True


@pytest.mark.parametrize("value", [None, True, "word", -1, 10**400, [[1], "a"], {"a": 1}], ids=type)
def test_no_value_in_the_configuration_gives_an_error_of_pythons_own(value: object) -> None:
    configure(inputs={"lgn": INPUT, "clamp": CLAMP | {"node_set": {"node_id": [0]}}}, reports={"v": REPORT})
    whole, refused = Path("config.json").read_text(), []
    for *way, key in places_in(json.loads(whole)):
        tree = json.loads(whole)
        reduce(getitem, way, tree)[key] = value
        write_json("config.json", tree)
        refused.append(is_refused())
    assert sum(refused) > len(refused) / 2


@pytest.mark.parametrize(
    "values",
    [None, {}, 3, [1], ["a", "b"], [0.5, -1], [[0, 1], [0, 1]], h5py.Empty("f"), h5py.SoftLink("/no")],
    ids=str,
)
def test_no_member_of_an_hdf5_file_gives_an_error_of_pythons_own(values: object) -> None:
    refused = []
    for file in "v1.h5", "edges.h5", "spikes.h5":
        whole, names = Path(file).read_bytes(), list[str]()
        with h5py.File(file) as contents:
            contents.visit(names.append)
        for name in names:
            dataset(file, name, values)()
            refused.append(is_refused())
            Path(file).write_bytes(whole)
    assert sum(refused) > len(refused) / 2
