"""Scripts for NEST that give something else than NEST 3.10."""

import json
import warnings
from collections.abc import Iterator
from importlib import import_module
from typing import Any

import pytest

from .expecting import fails_with, require, require_no
from .lab import output, python


@pytest.fixture
def nest() -> Iterator[Any]:
    """NEST is imported first, since the front would take its name from other tests."""
    import_module("nest")
    with warnings.catch_warnings(action="ignore"):
        nest = import_module("ranvier.nest")
    nest.ResetKernel()
    nest.setup(threads=1)
    yield nest
    nest.ResetKernel()


@fails_with("interval", 1, control=10_000)
def test_dopamine_gives_nest_s_voltage(interval: int) -> None:
    """NEST goes past spikes that it has yet to deliver, and the engine takes all events in order."""

    def voltages(module: str) -> Any:
        script = f"""
            import {module} as nest
            nest.local_num_threads = 1
            times = [round(1.7 * it, 1) for it in range(1, 30)]
            source = nest.Create("spike_train_injector", params=dict(spike_times=times))
            cell = nest.Create("iaf_psc_exp", params=dict(I_e=1500.0))
            volume = nest.Create("volume_transmitter", params=dict(deliver_interval={interval}))
            nest.Connect(source, volume)
            nest.SetDefaults("stdp_dopamine_synapse", dict(volume_transmitter=volume))
            nest.Connect(source, cell, syn_spec="stdp_dopamine_synapse")
            nest.Connect(meter := nest.Create("voltmeter"), cell)
            nest.Simulate(60.0)
            print(list(map(float, meter.events["V_m"])))
        """
        return json.loads(output(*python(script)).splitlines()[-1])

    require(voltages("ranvier.nest") == pytest.approx(voltages("nest"), abs=1e-8, rel=0), "they differ")


@fails_with("weight", 1e-6, control=1.0)
def test_a_power_law_synapse_learns_any_weight(nest: Any, weight: float) -> None:
    """The engine needs a bound, and gets it from the initial weights."""
    cells = nest.Create("iaf_psc_exp", 2, {"I_e": [700.0, 900.0]})
    nest.Connect(cells, cells, syn_spec={"synapse_model": "stdp_pl_synapse_hom", "weight": weight})
    with require_no("the weight of its synapse"):
        nest.Simulate(500.0)


@fails_with("weight", 120.0, control=100.0)
def test_a_weight_may_begin_above_wmax(nest: Any, weight: float) -> None:
    """NEST clips it at its first potentiation."""
    cell = nest.Create("iaf_psc_exp")
    with require_no("Wmax"):
        nest.Connect(cell, cell, syn_spec={"synapse_model": "stdp_synapse", "weight": weight})
        nest.Simulate(5.0)
    assert nest.GetConnections().weight == weight
