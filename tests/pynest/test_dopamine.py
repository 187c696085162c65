"""`stdp_dopamine_synapse` with its `volume_transmitter`."""

from typing import Any

import numpy as np
import pytest

from .comparing import Both, assert_same, synapses


@pytest.mark.parametrize("interval", [1, 3, 10_000])
@pytest.mark.parametrize("size", [5, 50], ids=["listed", "a rule"])
@pytest.mark.parametrize("room", [100.0, 0.02], ids=["free", "clipped"])
@pytest.mark.filterwarnings("ignore:NEST (forgets some|would apply the new weight)")
def test_it_learns_and_passes_on_nests_weights(
    nest: Any, both: Both, interval: int, size: int, room: float
) -> None:
    nest.setup(strict=False, ranks=2, threads=1)

    def script(nest: Any) -> Any:
        random, seen = np.random.default_rng(1), []

        def trains(count: int) -> Any:
            times = [np.sort(random.integers(1, 900, 30)) / 10 for _ in range(count)]
            cues = nest.Create("spike_generator", count, [{"spike_times": it} for it in times])
            nest.Connect(cues, parrots := nest.Create("parrot_neuron", count), "one_to_one")
            return parrots

        volume = nest.Create("volume_transmitter", params={"deliver_interval": interval})
        nest.Connect(trains(2), volume)
        cells = nest.Create("iaf_psc_exp", size, {"I_e": np.linspace(500, 4000, size)})
        shared = {"volume_transmitter": volume, "b": 0.1, "Wmin": 100 - room, "Wmax": 100 + room}
        recorder = nest.Create("weight_recorder")
        nest.CopyModel(
            "stdp_dopamine_synapse", "own", shared | ({"weight_recorder": recorder} if size < 50 else {})
        )
        nest.Connect(trains(size), cells, syn_spec={"synapse_model": "own", "weight": 100.0, "delay": 1.5})
        for duration in 30.0, 20.4, 0.3, 9.3, 40.0:
            nest.SetDefaults("own", {"A_plus": 1e-2, "A_minus": duration / 2000})
            nest.Simulate(duration)
            seen += [synapses(connections := nest.GetConnections(target=cells)), cells.V_m]
            if room > 1 and size < 50:
                nest.GetConnections(target=cells[0]).weight = 90 + duration
                seen.append(synapses(connections))
        return seen, np.sort(recorder.events["weights"])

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


def test_many_spikes_may_come_just_before_the_end_of_an_interval(nest: Any, both: Both) -> None:
    """Their synapses fill several batches, which the ranks go through three times."""
    nest.setup(ranks=1, threads=1)

    def script(nest: Any) -> Any:
        nest.resolution = 0.5
        cells = nest.Create("iaf_psc_alpha", 60, {"I_e": np.linspace(300, 2900, 60)})
        nest.CopyModel(
            "stdp_dopamine_synapse", "own", {"volume_transmitter": nest.Create("volume_transmitter")}
        )
        for seed in range(2):
            delays = 1 + 0.5 * np.random.default_rng(seed).integers(0, 5, (60, 60))
            nest.Connect(cells, cells, syn_spec={"synapse_model": "own", "delay": delays})
        nest.Simulate(6.0)
        return cells.V_m

    assert_same(*both(script))


@pytest.mark.parametrize("seed", range(6))
def test_a_new_weight_meets_the_bounds_anew(both: Both, seed: int) -> None:
    """NEST takes it through all events since its source's last spike."""

    def script(nest: Any) -> Any:
        random, seen = np.random.default_rng(seed), []

        def trains(size: int, spikes: int) -> Any:
            times = [{"spike_times": np.unique(random.integers(1, 1500, spikes)) / 10} for _ in range(size)]
            nest.Connect(
                nest.Create("spike_generator", size, times),
                cells := nest.Create("parrot_neuron", size),
                "one_to_one",
            )
            return cells

        volume = nest.Create("volume_transmitter", params={"deliver_interval": 10_000})
        nest.Connect(trains(1, 12), volume)
        shared = {"volume_transmitter": volume, "Wmin": 0.2, "Wmax": 2.0, "b": 0.03, "A_plus": 2.0}
        nest.CopyModel("stdp_dopamine_synapse", "own", shared | {"receptor_type": 1})
        heaviest = 3.0 if seed % 2 else 2.0
        first = {"weight": random.uniform(0.2, heaviest, (3, 4)), "c": random.normal(0, 3, (3, 4))}
        nest.Connect(sources := trains(4, 4), trains(3, 15), syn_spec={"synapse_model": "own", **first})
        for duration in 25.0, 10.4, 30.6, 40.0, 50.0:
            nest.Simulate(duration)
            seen.append(synapses(nest.GetConnections(synapse_model="own")))
            for source in sources[:3]:
                nest.GetConnections(source).weight = random.uniform(0.2, heaviest)
        return seen

    assert_same(*both(script))
