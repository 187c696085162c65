"""Synapses are read and changed as NEST's are, also in the middle of one of its slices of min_delay."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest

from .comparing import Both, assert_same, assert_same_law, in_order, recorded, synapses, watch


@pytest.mark.parametrize("model", ["stdp_synapse", "stdp_nn_symm_synapse"])
@pytest.mark.parametrize("size", [8, 50], ids=["listed", "a rule"])
def test_learning_between_two_multiples_of_min_delay(both: Both, model: str, size: int) -> None:
    def script(nest: Any) -> Any:
        cells, seen = (
            nest.Create("iaf_psc_exp", size, {"I_e": np.linspace(900, 9000, size), "t_ref": 0.2}),
            [],
        )
        nest.SetDefaults(model, {"weight_recorder": (recorder := nest.Create("weight_recorder"))})
        nest.Connect(cells, cells, syn_spec={"synapse_model": model, "weight": 5.0, "delay": 1.5})
        connections = nest.GetConnections()
        for length, change in (
            (10.0, {}),
            (2.1, {"weight": 9.0}),
            (0.3, {}),
            (4.3, {"lambda": 0.1}),
            (8.0, {}),
        ):
            nest.Simulate(length)
            connections.set(change)
            seen += [synapses(connections), in_order(recorder.events)]
        return seen, cells.V_m

    assert_same(*both(script))


def test_learning_with_delays_by_distance(both: Both) -> None:
    def script(nest: Any) -> Any:
        cells = nest.Create("iaf_psc_delta", positions=nest.spatial.grid([10, 10]))
        cells.I_e = np.linspace(500, 900, 100)
        synapse = {"synapse_model": "stdp_synapse", "weight": 0.01, "delay": 0.5 + 2 * nest.spatial.distance}
        nest.Connect(cells, cells, {"rule": "pairwise_bernoulli", "p": 1.0, "allow_autapses": False}, synapse)
        nest.Simulate(40.0)
        return synapses(nest.GetConnections()), nest.min_delay, nest.max_delay

    assert_same(*both(script))


@pytest.mark.parametrize("size", [60, 2100], ids=["measured", "too many to measure"])
def test_learning_with_drawn_delays(nest: Any, size: int) -> None:
    cells = nest.Create("iaf_psc_exp", size, {"I_e": 900.0})
    synapse = {"synapse_model": "stdp_synapse", "weight": 0.01, "delay": nest.random.lognormal(1.5, 0.2)}
    nest.Connect(cells, cells, syn_spec=synapse)
    nest.Simulate(15 * nest.min_delay)
    some = nest.GetConnections(cells[:60], cells[:60])
    assert np.median(some.weight) > 0.01
    assert min(some.delay) == nest.min_delay if size == 60 else min(some.delay) >= nest.min_delay


@pytest.mark.parametrize("target", ["spike_recorder", "parrot_neuron", "iaf_psc_delta", "iaf_psc_exp"])
def test_failures_are_switched_on_and_off(both: Both, target: str) -> None:
    def script(nest: Any) -> Any:
        cell, end = nest.Create("ignore_and_fire", params={"rate": 10_000.0}), nest.Create(target)
        nest.Connect(cell, end, syn_spec={"synapse_model": "bernoulli_synapse", "delay": 2.0})
        follow = recorded if target == "parrot_neuron" else watch
        read: Any = (lambda: end.events) if target == "spike_recorder" else follow(nest, end)
        for p in 0.0, 1.0, 0.0, 1.0:
            nest.GetConnections(cell).p_transmit = p
            nest.Simulate(7.5)
        return read()

    assert_same(*both(script))


def test_a_bernoulli_synapse_thins_what_a_recorder_gets(both: Both) -> None:
    def script(nest: Any) -> Any:
        cells, recorder = nest.Create("iaf_psc_delta", 300, {"I_e": 900.0}), nest.Create("spike_recorder")
        nest.Connect(cells, recorder, syn_spec={"synapse_model": "bernoulli_synapse", "p_transmit": 0.2})
        nest.Simulate(300.0)
        return [np.bincount(recorder.events["senders"], minlength=301)[1:]]

    assert_same_law(*both(script))


@pytest.mark.parametrize("is_connected", [False, True])
def test_a_volume_transmitter_that_gets_no_spike(both: Both, is_connected: bool) -> None:
    def script(nest: Any) -> Any:
        cells, volume = (
            nest.Create("iaf_psc_delta", 2, {"I_e": [500.0, 450.0]}),
            nest.Create("volume_transmitter"),
        )
        nest.CopyModel("stdp_dopamine_synapse", "own", {"volume_transmitter": volume})
        if is_connected:
            nest.Connect(cells, volume, syn_spec={"synapse_model": "bernoulli_synapse", "p_transmit": 0.0})
        nest.Connect(cells[0], cells[1], syn_spec="own")
        nest.Simulate(100.0)
        return nest.GetConnections(synapse_model="own").weight, cells.V_m

    assert_same(*both(script))


@pytest.mark.filterwarnings("ignore:NEST loses some depression")
def test_a_clopath_synapse_keeps_the_depression_that_nest_keeps_only_with_room(nest: Any, both: Both) -> None:
    nest.setup(strict=False, ranks=2, threads=1)

    def weight(nest: Any, max_delay: float) -> Any:
        nest.set(min_delay=1.0, max_delay=max_delay)
        spikes = nest.Create("spike_generator", params={"spike_times": np.arange(20, 400, 10) + 0.5})
        parrot, cell = (
            nest.Create("parrot_neuron"),
            nest.Create("aeif_psc_delta_clopath", params={"I_e": 500.0}),
        )
        nest.Connect(spikes, parrot)
        nest.Connect(parrot, cell, syn_spec={"synapse_model": "clopath_synapse", "weight": 0.5})
        nest.Simulate(400.0)
        return nest.GetConnections(parrot, cell).weight

    (ours, forgetful), (also_ours, whole) = both(lambda it: weight(it, 1.0)), both(lambda it: weight(it, 3.0))
    assert_same([ours, also_ours], [whole, whole], within=1e-6)
    assert whole < 0.45 < forgetful


@pytest.mark.parametrize("model", ["stdp_synapse", "stdp_triplet_synapse", "stdp_nn_symm_synapse"])
def test_a_weight_recorder_has_the_weight_of_each_listed_spike_of_a_step(both: Both, model: str) -> None:
    def script(nest: Any) -> Any:
        times = [5.0, 18.6, 18.6, 30.0, 30.0, 30.0, 30.2], [19.5, 19.5, 30.0, 30.0]
        cues = nest.Create("spike_generator", 2, [{"spike_times": it} for it in times])
        parrots, cells = (
            nest.Create("parrot_neuron", 2),
            nest.Create("iaf_psc_exp", 2, {"I_e": [700.0, 900.0]}),
        )
        nest.SetDefaults(model, {"weight_recorder": (recorder := nest.Create("weight_recorder"))})
        nest.Connect(cues, parrots, "one_to_one", {"delay": 1.5})
        nest.Connect(parrots + cells, cells, syn_spec={"synapse_model": model, "weight": 10.0, "delay": 1.5})
        seen = []
        for _ in range(2):
            nest.Simulate(20.0)
            seen += [synapses(nest.GetConnections(parrots)), in_order(recorder.events)]
        return seen

    assert_same(*both(script))


def test_a_script_that_reads_in_the_middle_of_slices_resumes(nest: Any) -> None:
    results = []
    for store, runs in ("whole", 4), ("resumed", 2), ("resumed", 4):
        nest.ResetKernel()
        nest.setup(store, threads=1)
        cells, seen = nest.Create("iaf_psc_exp", 3, {"I_e": [900.0, 4000.0, 9000.0], "t_ref": 0.2}), []
        nest.Connect(cells, cells, syn_spec={"synapse_model": "stdp_synapse", "delay": 1.5})
        for _ in range(runs):
            nest.Simulate(10.0)
            seen.append(nest.GetConnections().weight)
            nest.GetConnections(cells[2]).weight = 3.0
        results.append(seen)
    assert results[0] == results[2]


@pytest.mark.parametrize("threads", [1, 3])
@pytest.mark.parametrize("record_to", ["memory", "ascii"])
def test_recorders_have_their_events_in_nests_order(both: Both, threads: int, record_to: str) -> None:
    def script(nest: Any) -> Any:
        nest.local_num_threads = threads
        cells = nest.Create("iaf_psc_alpha", 4, {"I_e": [9e3, 12e3, 15e3, 20e3], "t_ref": 0.1})
        times = {"spike_times": [0.3, 0.5, 2.2, 130.0]}
        others = nest.Create("spike_generator", 2, times) + nest.Create("spike_train_injector", 1, times)
        recorder = nest.Create("spike_recorder", params={"record_to": record_to})
        meter = nest.Create("voltmeter", params={"interval": 0.5, "record_to": record_to})
        nest.Connect(cells + others, recorder, syn_spec={"delay": 1.3})
        for some in cells[[0, 1, 3]], cells[2]:
            nest.Connect(meter, some, syn_spec={"delay": 1.3})
        with nest.RunManager():
            for ms in 1.5, 0.4, 250.0, 2.0:
                nest.Run(ms)
        if record_to == "memory":
            return recorder.events, meter.events
        return {it.name: it.read_text().splitlines()[2:] for it in Path().glob("*.dat")}

    assert_same(*both(script))
