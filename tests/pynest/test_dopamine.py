"""What `stdp_dopamine_synapse` learns with a `deliver_interval` that is shorter than the run."""

from typing import Any

import numpy as np
import pytest

from .comparing import Both, assert_same, synapses


@pytest.mark.parametrize("interval", [1, 3])
@pytest.mark.parametrize("size", [5, 50], ids=["listed", "a rule"])
def test_it_learns_nests_weights(both: Both, interval: int, size: int) -> None:
    def script(nest: Any) -> Any:
        random = np.random.default_rng(1)

        def trains(count: int) -> Any:
            times = [np.unique(random.integers(1, 900, 30)) / 10 for _ in range(count)]
            return nest.Create(
                "spike_train_injector", count, [{"spike_times": [*it, *it + 100]} for it in times]
            )

        volume = nest.Create("volume_transmitter", params={"deliver_interval": interval})
        nest.Connect(trains(2), volume)
        # Their spikes do not depend on the weights.
        cells = nest.Create("ignore_and_fire", size, {"rate": np.linspace(50, 400, size)})
        nest.CopyModel("stdp_dopamine_synapse", "own", {"volume_transmitter": volume, "b": 0.1})
        nest.Connect(trains(size), cells, syn_spec={"synapse_model": "own", "weight": 100.0, "delay": 1.5})
        for rate in 1e-3, 2e-3:
            nest.SetDefaults("own", {"A_plus": 1e-3, "A_minus": rate})
            nest.Simulate(99.0)
        # Ranvier's reading lags by one min_delay.
        nest.Simulate(float(nest.__name__ != "nest"))
        return synapses(nest.GetConnections(target=cells))

    assert_same(*both(script))


def test_its_interval_cannot_change_later(nest: Any) -> None:
    nest.Connect(nest.Create("iaf_psc_exp"), volume := nest.Create("volume_transmitter"))
    nest.Simulate(1.0)
    volume.deliver_interval = 1
    with pytest.raises(NotImplementedError, match="deliver_interval"):
        volume.deliver_interval = 2


def test_its_bounds_can_be_set_one_by_one(both: Both) -> None:
    def script(nest: Any) -> Any:
        cells, volume = nest.Create("iaf_psc_exp", 2), nest.Create("volume_transmitter")
        nest.CopyModel("stdp_dopamine_synapse", "own", {"volume_transmitter": volume, "weight": 400.0})
        nest.Connect(cells, cells, syn_spec="own")
        for values in {"Wmin": 300.0}, {"b": 0.1}, {"Wmax": 900.0}:
            nest.SetDefaults("own", values)
        nest.Simulate(5.0)
        return synapses(nest.GetConnections())

    assert_same(*both(script))
