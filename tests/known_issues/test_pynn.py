"""What the PyNN backend refuses, though docs/pynn.md allows it."""

from typing import Any

import pytest

import ranvier.pynn

from .expecting import BrokenPromiseError, fails

sim: Any = ranvier.pynn


@pytest.mark.parametrize(
    "is_recorded_at_first", [pytest.param(True, id="control"), pytest.param(False, id="later", marks=fails)]
)
def test_background_sources_can_be_recorded_from_a_later_run_on(is_recorded_at_first: bool) -> None:
    """Poisson sources with one `OneToOneConnector` become a drive of their targets, without spikes."""
    sim.setup(threads=1)
    sources = sim.Population(2, sim.SpikeSourcePoisson(rate=500.0))
    # These neither leak nor fire, so a voltage is the sum of all input so far.
    meters = sim.Population(2, sim.IF_curr_delta(tau_m=1e12, v_rest=0, v_thresh=1e9), initial_values={"v": 0})
    meters.record("v")
    sim.Projection(sources, meters, sim.OneToOneConnector(), sim.StaticSynapse(weight=1.0, delay=1.0))
    if is_recorded_at_first:
        sources.record("spikes")
    sim.run(50)
    sources.record("spikes")
    try:
        sim.run(50)
    except NotImplementedError as refusal:
        raise BrokenPromiseError(refusal) from refusal
    # The recorded spikes are those that arrive, 1 ms later.
    fired = sum(60.05 < time < 90.05 for time in sources.get_data().segments[-1].spiketrains[0].magnitude)
    voltages = meters.get_data().segments[-1].analogsignals[0].magnitude
    assert fired > 0
    assert voltages[910, 0] - voltages[610, 0] == pytest.approx(fired)
