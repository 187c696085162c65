"""What readers call a recorded variable or a parameter, and in which unit they give it."""

import json
import subprocess

import h5py
import pytest
from pyarrow import parquet

import ranvier as rv

from .support import printed, report_data


def leaky(*names: str) -> rv.NeuronModel:
    """The first variable is the one that has a threshold."""
    equations = "\n".join(f"d{name}/dt = (-60*mV - {name})/(10*ms) : volt" for name in names)
    return rv.NeuronModel("_".join(names), equations, threshold=f"{names[0]} > 50*mV")


def test_only_the_membrane_potential_is_given_as_the_voltage() -> None:
    model = rv.Model()
    model.add_population("held", 1, "iaf_psc_delta", record=["V_held"])
    model.add_population("threshold", 1, leaky("v", "vt"), record=["vt"])
    model.add_population("dendrite", 1, leaky("v_soma", "v_dend"), record=["v_dend"])
    run = rv.run(model, "store", 1, progress=False)
    assert run.traced == printed("voltages", "store")[1].tolist() == []
    with pytest.raises(rv.UsageError, match="no voltage"):
        run.voltages()


def test_voltages_are_those_of_all_populations_whatever_each_calls_them() -> None:
    model = rv.Model()
    model.add_population("own", 1, leaky("v"), record=["v"])
    model.add_population("library", 1, record=["V_m"])
    model.add_population("soma", 1, leaky("v_soma", "v_dend"), record=["v_soma", "v_dend"])
    model.add_population("namesake", 1, leaky("V_m", "v"), record=["v"])
    run = rv.run(model, "store", 0.2, progress=False)
    voltages = run.voltages()
    assert (run.traced, voltages.neurons.tolist()) == ([0, 1, 2], [0, 1, 2, 0, 1, 2])
    assert voltages.values[voltages.neurons == 0].tolist() == run.samples("v", "own").values.tolist()
    assert printed("voltages", "store", "--population=soma")[1].tolist() == [2, 2]
    with pytest.raises(subprocess.CalledProcessError):
        printed("voltages", "store")


def test_the_report_names_a_unit_that_is_not_the_usual_one() -> None:
    params = {"drive": "40*Hz", "tau": "0.01*second"}
    model = rv.Model()
    model.add_population("E", 1, rv.NeuronModel("own", "dv/dt = drive*mV - v/tau : volt", params=params))
    [table] = report_data(rv.run(model, 1, progress=False))["model"]["neuron_models"]["first"]
    assert table["columns"]["first"][0]["values"][:2] == [["drive", "0.04 kHz"], ["tau", "10"]]


def test_the_report_holds_only_those_facts_of_a_launch_that_it_shows(finished: rv.Run) -> None:
    assert set(report_data(finished)["provenance"]["launch"]) == {"user", "unix_ms", "git"}


def test_exports_describe_the_unit_and_the_population_of_any_variable() -> None:
    model = rv.Model()
    model.add_population("hidden", 3, record_spikes=False)
    model.add_population("E", 2, "iaf_psc_alpha", record_spikes=False, record=["dI_syn_ex"])
    run = rv.run(model, 1, progress=False)
    run.export("run.nwb")
    run.export("samples.parquet", variable="dI_syn_ex")
    described = [{"name": "E", "first_neuron": 3, "size": 2, "spikes_recorded": False}]
    assert (
        json.loads(parquet.read_metadata("samples.parquet").metadata[b"ranvier"])["populations"] == described
    )
    with h5py.File("run.nwb") as file:
        attributes = file["acquisition/dI_syn_ex.E/data"].attrs
        assert (attributes["conversion"], attributes["unit"]) == (1e-9, "A*s**-1")
        assert json.loads(file["general/notes"][()])["populations"] == described
