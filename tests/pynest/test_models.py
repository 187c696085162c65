"""Every model that scripts can name has NEST's defaults, and every neuron gives NEST's recordings."""

from typing import Any

import numpy as np
import pytest

from ranvier import _native
from ranvier._tree import parse

from .comparing import WITHOUT_SPIKES, Both, assert_same

NEURONS = sorted(parse(_native.neuron_models()).keys() - {"parrot_neuron", *WITHOUT_SPIKES})
GLIF = dict.fromkeys(["spike_dependent_threshold", "after_spike_currents", "adapting_threshold"], True)
GIF = {"Delta_V": 1e-9, "q_stc": [30.0], "tau_stc": [8.0], "q_sfa": [6.0, 2.0], "tau_sfa": [10.0, 60.0]}
PARAMS: dict[str, Any] = {"glif": GLIF, "gif": GIF, "ignore": {"rate": 73.0, "phase": 0.37}}
LACKING = {"t_ref_remaining"}


def test_defaults(simulators: tuple[Any, Any], nest: Any) -> None:
    simulators[1].ResetKernel()
    for model in nest.node_models + nest.synapse_models:
        ours, theirs = (it.GetDefaults(model) for it in simulators)
        for name in ours.keys() & theirs.keys() - {"recordables", "synapse_modelid", "V_min"}:
            assert_same(ours[name], theirs[name], f"{model}.{name}")


@pytest.mark.parametrize("model", NEURONS)
def test_recordings(both: Both, simulators: tuple[Any, Any], model: str) -> None:
    recordables = sorted(set(simulators[1].GetDefaults(model)["recordables"]) - LACKING)

    def script(nest: Any) -> Any:
        cell, scale = (
            nest.Create(model, params=PARAMS.get(model.partition("_")[0])),
            0.02 if model == "izhikevich" else 1.0,
        )
        has_ports = model.endswith(("multisynapse", "2001")) or "glif" in model
        spikes = nest.Create("spike_generator", params={"spike_times": np.arange(3.0, 300, 7)})
        nest.Connect(spikes, cell, syn_spec={"weight": 3.0, "receptor_type": int(has_ports)})
        current = nest.Create("ac_generator", params={"offset": 800.0, "amplitude": 700.0, "frequency": 13.0})
        nest.Connect(current, cell, syn_spec={"weight": scale})
        meter, recorder = (
            nest.Create("multimeter", params={"record_from": recordables} if recordables else {}),
            nest.Create("spike_recorder", params={"time_in_steps": True}),
        )
        nest.Connect(meter, cell)
        nest.Connect(cell, recorder)
        nest.Simulate(300.0)
        return recorder.events["times"], meter.events

    ours, theirs = both(script)
    assert len(theirs[0]) > 3
    assert_same(ours, theirs, within=1e-5)
