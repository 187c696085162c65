"""What SONATA's files mean."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pandas as pd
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
    write_edges_by_place,
    write_json,
    write_spikes,
)


@pytest.fixture(autouse=True)
def _circuit(_own_folder: None) -> None:
    write_circuit()


@pytest.mark.parametrize(
    "table",
    [
        "edge_type_id syn_weight delay\n1  5.0\n",
        "edge_type_id syn_weight delay note\r\n1  5.0 \r\n2 1 1 some\r\n",
        'edge_type_id note syn_weight delay\n1 "two words"  5.0\n',
        " edge_type_id syn_weight delay\n0 1  5.0\n1 2 1 1\n",
        "edge_type_id  syn_weight  delay\n1             NULL        5.0\n",
        "edge_type_id\tsyn_weight\tdelay\n1\tNULL\t5.0\n",
    ],
)
def test_a_table_of_types_may_have_empty_fields_or_aligned_columns(table: str) -> None:
    Path("edges.csv").write_text(table)
    assert simulated() == [(15, 0), (25, 1)]


@pytest.mark.parametrize(
    ("table", "named"),
    [
        ("edge_type_id  syn_weight  delay\n1                         5.0\n", "number of fields"),
        ("edge_type_id delay\n1 2.0\n1 4.0\n", "two edge types with the id 1"),
        ("edge_type_id nsyns delay\n1 2", "edges.csv ends after 2 of a row's 3 fields"),
        ("edge_type_id,nsyns,delay\n1,2,\0\0\0\0", "edges.csv, line 2: it has zero bytes"),
    ],
)
def test_a_table_of_types_that_has_two_meanings_is_refused(table: str, named: str) -> None:
    Path("edges.csv").write_text(table)
    with pytest.raises(rv.ModelError, match=named):
        rv.sonata.load("config.json")


def test_the_simulations_file_overrides_the_networks_and_both_the_one_that_includes_them() -> None:
    Path("deaf").mkdir()
    write_json("deaf/cell.json", {"V_th": 100.0})
    write_json("network.json", CIRCUIT | {"components": {"point_neuron_models_dir": "deaf"}})
    write_json("simulation.json", SIMULATION | {"components": CIRCUIT["components"]})
    write_json("config.json", {"simulation": "simulation.json", "network": "network.json", "inputs": {}})
    assert simulated() == AS_BUILT


def test_a_linked_configuration_reads_the_files_beside_the_link() -> None:
    shared = [it for it in Path.cwd().iterdir() if it.name != "spikes.h5"]
    Path("experiment").mkdir()
    for file in shared:
        Path("experiment", file.name).symlink_to(file)
    write_spikes("experiment/spikes.h5", lgn=[30.0, 40.0])
    assert simulated("experiment/config.json") == [(32, 0), (42, 1)]


@pytest.mark.parametrize("key", ["population", "populations", "default_population"])
def test_an_input_plays_the_population_that_it_names(key: str) -> None:
    write_spikes("spikes.h5", lgn=[10.0, 20.0], second_trial=[30.0, 40.0])
    configure(inputs={"lgn": INPUT | {key: "second_trial"}})
    assert simulated() == [(32, 0), (42, 1)]
    configure(inputs={"lgn": INPUT | {key: "third_trial"}})
    with pytest.raises(rv.ModelError, match='no population "third_trial"'):
        simulated()


def test_a_silent_population_does_not_play_the_spikes_of_another() -> None:
    write_spikes("spikes.h5", lgn=np.empty(0), v1=[30.0, 40.0])
    with pytest.warns(UserWarning, match='2 spikes of "v1"'):
        assert simulated() == []


@pytest.mark.parametrize(("dt", "delay"), [(0.2, 1.0), (0.3, 1.2), (0.75, 1.5), (3.0, 3.0)])
def test_the_default_delay_is_rounded_up(dt: float, delay: float) -> None:
    write_spikes("spikes.h5", lgn=[6.0])
    configure(run={"tstop": 60.0, "dt": dt})
    Path("edges.csv").write_text("edge_type_id model_template\n1 static_synapse\n")
    assert simulated() == [(6 + delay, 0)]


def test_ignoring_one_name_leaves_the_names_that_it_contains() -> None:
    configure(reports={"lgn_weights": {"module": "weight_recorder"}})
    assert simulated(ignore="lgn_weights") == AS_BUILT


@pytest.mark.parametrize(("is_precise", "arrival"), [(True, 12.2), (False, 12.1)])
def test_a_time_in_single_precision_is_rounded_as_precise_times_says(
    is_precise: bool, arrival: float
) -> None:
    write_spikes("spikes.h5", lgn=np.array([10.1, 20.0], np.float32))
    configure(run=SIMULATION["run"] | {"precise_times": is_precise})
    assert simulated() == [(arrival, 0), (22, 1)]


def test_a_delay_of_0_acts_before_the_next_step() -> None:
    write_spikes("spikes.h5", lgn=[6.0])
    Path("edges.csv").write_text("edge_type_id delay\n1 0\n")
    assert set(rv.sonata.load("config.json").model.synapses().delay) == {0}
    assert simulated() == [(6.1, 0)]


def test_the_delay_of_a_type_does_not_take_the_precision_of_another_group() -> None:
    Path("edges.csv").write_text("edge_type_id syn_weight delay\n1 100 0.35\n")
    with h5py.File("edges.h5", "r+") as file:
        edges = file["edges/lgn_to_v1"]
        edges["edge_group_id"][:], edges["edge_group_index"][:] = [1, 0], [0, 0]
        edges["1/delay"] = np.array([0.35], np.float32)
    assert simulated() == [(10.3, 0), (20.4, 1)]


def test_each_node_may_name_its_own_file_of_parameters() -> None:
    write_json("deaf.json", {"V_th": 100.0})
    with h5py.File("v1.h5", "r+") as file:
        file["nodes/v1/0/dynamics_params"] = ["cell.json", "deaf.json"]
    assert simulated() == [(12, 0)]


def test_a_parrot_repeats_only_what_arrives_at_its_port_0() -> None:
    Path("v1.csv").write_text("node_type_id model_type model_template\n1 point_neuron nest:parrot_neuron\n")
    with h5py.File("edges.h5", "r+") as file:
        file["edges/lgn_to_v1/0/syn_weight"][:] = 1
        file["edges/lgn_to_v1/0/dynamics_params/receptor_type"] = [1, 0]
    assert simulated() == [(22, 1)]


def stored_outside(group: Any) -> None:
    group.create_dataset("nsyns", (2,), "u1", external=[("cell.json", 0, 2)])


def linked(group: Any) -> None:
    group["nsyns"] = h5py.ExternalLink("spikes.h5", "spikes/lgn/timestamps")


def linked_by_a_detour(group: Any) -> None:
    group.file["outside"] = h5py.ExternalLink("spikes.h5", "/")
    group["nsyns"] = h5py.SoftLink("/outside/spikes/lgn/timestamps")


def virtual(group: Any) -> None:
    layout = h5py.VirtualLayout((2,), "f8")
    layout[:] = h5py.VirtualSource("spikes.h5", "spikes/lgn/timestamps", (2,))
    group.create_virtual_dataset("nsyns", layout)


@pytest.mark.parametrize("add", [stored_outside, linked, linked_by_a_detour, virtual])
def test_an_hdf5_file_cannot_take_data_from_another_file(add: Callable[[Any], None]) -> None:
    with h5py.File("edges.h5", "r+") as file:
        add(file["edges/lgn_to_v1/0"])
    with pytest.raises(rv.ModelError, match=r"(nsyns|outside) from another file"):
        rv.sonata.load("config.json")


def test_a_weight_function_gets_plain_frames_and_its_result_is_taken_as_it_is() -> None:
    x, found = np.linspace(0.1, 3, 200), []
    write_edges_by_place(x)

    def weights(*frames: Any) -> Any:
        assert {type(it) for it in frames} == {pd.DataFrame}
        found.append((frames[1][["x"]] ** pd.Series({"x": -0.7})).x)
        return found[0]

    model = rv.sonata.load("config.json", weight_functions={"decay": weights}).model
    np.testing.assert_allclose(found[0], x**-0.7, rtol=1e-15)
    np.testing.assert_allclose(np.sort(model.synapses().weight), np.sort(found[0]), rtol=1e-9)


@pytest.mark.parametrize(("t_ref", "interval"), [(float(np.float32(2.2)), 2.3), (2.2004, 2.3), (2.2006, 2.4)])
def test_a_refractory_period_counts_in_microseconds(t_ref: float, interval: float) -> None:
    write_json("cell.json", {"t_ref": t_ref, "I_e": 1e6})
    assert simulated()[2][0] == pytest.approx(0.1 + interval)


def test_spaces_around_a_value_do_not_keep_a_node_out_of_a_set() -> None:
    Path("lgn.csv").write_text("node_type_id , pop_name , model_type\n1 , on , virtual\n")
    configure(inputs={"lgn": INPUT | {"node_set": {"pop_name": "on"}}})
    assert simulated() == AS_BUILT


@pytest.mark.parametrize(("delay", "arrival"), [(1.005, 11), (1.015, 11.01), (1.025, 11.02), (0.155, 10.16)])
def test_a_delay_halfway_between_two_steps_is_rounded_as_in_nest(delay: float, arrival: float) -> None:
    Path("edges.csv").write_text(f"edge_type_id delay\n1 {delay}\n")
    configure(run={"tstop": 50.0, "dt": 0.01})
    assert simulated()[0] == (arrival, 0)
