"""Each number of each model is set to another value, before a run and between two. None is ignored."""

from typing import Any

import numpy as np
import pytest

from ranvier import _native
from ranvier._tree import parse

from .comparing import WITHOUT_SPIKES, Both, assert_same

SYNAPSES = sorted(
    {*parse(_native.synapse_models()), "stdp_synapse_hom", "tsodyks_synapse_hom"}
    - {"bernoulli_synapse", *WITHOUT_SPIKES}
)
NEURONS = sorted(
    parse(_native.neuron_models()).keys() - {"parrot_neuron", "ignore_and_fire", *WITHOUT_SPIKES}
)
# The first makes spikes random, and NEST only shows the others.
LEFT_OUT = {
    "lambda_0",
    "E_sfa",
    "I_stc",
    "I_AMPA",
    "I_GABA",
    "I_NMDA",
    "threshold_spike",
    "threshold_voltage",
}


def other_values(nest: Any, model: str) -> dict[str, Any]:
    """Return one for each number, and for each list of numbers."""
    numbers = {key: it for key, it in nest.GetDefaults(model).items() if isinstance(it, float | np.ndarray)}
    return {
        key: np.where(it < 0, np.maximum(it - 1.5, -99), np.where(it, it * 0.9, 0.05)).tolist()
        for key, it in numbers.items()
        if np.size(it)
    }


def set_unless_refused(values: dict[str, Any], setter: Any) -> None:
    """Ranvier comes first, so NEST gets only what that has taken."""
    for key in list(values):
        try:
            setter({key: values[key]})
        except NotImplementedError:
            del values[key]


@pytest.mark.parametrize("time", [0.0, 20.5])
@pytest.mark.parametrize("model", NEURONS)
def test_neurons(nest: Any, both: Both, model: str, time: float) -> None:
    values, port = other_values(nest, model), int(any(it in model for it in ("multisynapse", "glif", "bw")))
    known = both(lambda it: it.GetDefaults(model))[1].keys() - LEFT_OUT
    values = {key: it for key, it in values.items() if key in known}

    def script(nest: Any) -> Any:
        cell = nest.Create(model, params={"lambda_0": 0.0} if model.startswith("gif") else None)
        nest.Connect(
            nest.Create("dc_generator", 1, {"amplitude": 12.0 if model == "izhikevich" else 900.0}), cell
        )
        cue = nest.Create("spike_generator", params={"spike_times": [2.0, 19.5, 33.0]})
        for weight in 3.0, 1.0 if port else -2.0:
            nest.Connect(cue, cell, syn_spec={"weight": weight, "receptor_type": port})
        nest.Connect(meter := nest.Create("voltmeter"), cell)
        if time:
            nest.Simulate(time)
        set_unless_refused(values, cell.set)
        nest.Simulate(30.0)
        return meter.events

    assert_same(*both(script), within=1e-3)
    assert len(values) > 5


@pytest.mark.parametrize("model", SYNAPSES)
def test_synapses(nest: Any, both: Both, model: str) -> None:
    values = other_values(nest, model)

    def script(nest: Any) -> Any:
        source = nest.Create(
            "spike_train_injector", params={"spike_times": [2.0, 11.0, 11.0, 29.2, 39.0, 48.0]}
        )
        cell = nest.Create(
            "aeif_psc_delta_clopath" if "clopath" in model else "iaf_psc_exp", 1, {"I_e": 1500.0}
        )
        if "dopamine" in model:
            nest.Connect(source, volume := nest.Create("volume_transmitter", 1, {"deliver_interval": 10_000}))
            nest.SetDefaults(model, {"volume_transmitter": volume})
        nest.CopyModel(model, "copy", values)
        nest.Connect(source, cell, syn_spec="copy")
        nest.Connect(meter := nest.Create("voltmeter"), cell, syn_spec={"delay": 4.0})
        nest.Simulate(60.0)
        return meter.events

    assert_same(*both(script), within=1e-5 if "clopath" in model else 1e-9)
