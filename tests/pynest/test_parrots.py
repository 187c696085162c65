"""What a parrot repeats depends on its own input, and not on the parrots beside it."""

from typing import Any

import numpy as np
import pytest

from ranvier.errors import RanvierError

from .comparing import Both, assert_same, assert_same_law, counters, recorded, synapses, watch
from .random_scripts import PLASTIC


def test_neighbours_with_different_inputs(both: Both) -> None:
    def script(nest: Any) -> Any:
        cue = nest.Create("spike_generator", params={"spike_times": [2.0, 2.0, 9.5, 9.5, 9.5]})
        cell, parrots = nest.Create("iaf_psc_exp", params={"I_e": 900.0}), nest.Create("parrot_neuron", 5)
        nest.Connect(cue, parrots[0])
        nest.Connect(cell, parrots[1])
        nest.Connect(parrots[0], parrots[2::2], syn_spec="tsodyks_synapse")
        nest.Connect(parrots[2], parrots[4])
        nest.Connect(parrots[0], parrots[1], syn_spec={"synapse_model": "stdp_synapse", "receptor_type": 1})
        read = recorded(nest, parrots)
        nest.Simulate(10.0)
        nest.Simulate(20.0)
        return read(), nest.GetConnections(synapse_model="stdp_synapse").weight

    assert_same(*both(script))


def test_a_rule_from_parrots_with_different_inputs_has_the_synapses_that_it_shows(nest: Any) -> None:
    parrots, cells = nest.Create("parrot_neuron", 100), counters(nest, 100)
    nest.Connect(nest.Create("spike_generator", params={"spike_times": [1.0]}), parrots[::2])
    nest.Connect(nest.Create("iaf_psc_exp"), parrots[1::2])
    nest.Connect(parrots, cells, {"rule": "fixed_indegree", "indegree": 30})
    targets = np.array(nest.GetConnections(parrots[::2], cells).target)
    nest.Simulate(5.0)
    assert_same(np.array(cells.V_m), np.bincount(targets)[101:], within=1e-6)


@pytest.mark.parametrize("size", [40, 150])
@pytest.mark.parametrize("way", ["steady", "a schedule", "a sine", "a chain"])
def test_poisson_spikes_of_one_step_are_repeated_in_one_step(both: Both, size: int, way: str) -> None:
    def script(nest: Any) -> Any:
        nest.resolution = 1.0
        model, params = {
            "a schedule": (
                "inhomogeneous_poisson",
                {"rate_times": [1.0, 400.0], "rate_values": [50.0, 95.0]},
            ),
            "a sine": ("sinusoidal_poisson", {"rate": 70.0, "amplitude": 25.0, "frequency": 3.0}),
        }.get(way, ("poisson", {"rate": 90.0}))
        nest.Connect(
            nest.Create(f"{model}_generator", params=params), last := nest.Create("parrot_neuron", size)
        )
        if way == "a chain":
            nest.Connect(last, last := nest.Create("parrot_neuron", size), "one_to_one")
        read = recorded(nest, last)
        nest.Simulate(1000.0)
        events = read()
        is_second = (np.diff(events["times"]) == 0) & (np.diff(events["senders"]) == 0)
        return [
            np.bincount(it.astype(int), minlength=1001)
            for it in (events["times"], events["times"][1:][is_second])
        ]

    assert_same_law(*both(script))


def test_many_parrots_follow_their_generators_step_by_step(both: Both) -> None:
    def script(nest: Any) -> Any:
        nest.resolution = 1.0
        generators = nest.Create(
            "poisson_generator", 2, {"rate": [0.0, 90.0], "start": [0.0, 4.0], "stop": 30.0}
        )
        schedule = {"rate_times": [3.0, 8.0, 45.0, 46.0], "rate_values": [90.0, 0.0, 90.0, 0.0]}
        generators += nest.Create("inhomogeneous_poisson_generator", params=schedule)
        parrots = nest.Create("parrot_neuron", 900)
        for at, generator in enumerate(generators):
            nest.Connect(generator, parrots[at::3], syn_spec={"delay": 3.0 - at})
        read = recorded(nest, parrots)
        for change in {"rate": 500.0}, {"rate": 0.0}, {"rate": 120.0, "origin": 36.0}, {"stop": 9.0}, {}:
            nest.Simulate(10.0)
            generators[0].set(change)
        events = read()
        return np.unique([events["senders"] % 3, events["times"]], axis=1)

    assert_same(*both(script))


@pytest.mark.parametrize("model", ["inhomogeneous", "sinusoidal"])
def test_the_ranks_follow_a_changing_rate_by_themselves(nest: Any, model: str) -> None:
    times = np.arange(1.0, 500.0)
    schedule, sine = {"rate_times": times, "rate_values": times}, {"amplitude": 50.0, "frequency": 9.0}
    generator = nest.Create(f"{model}_poisson_generator", params=sine if model == "sinusoidal" else schedule)
    nest.Connect(generator, nest.Create("parrot_neuron", 200))
    nest.Simulate(500.0)
    assert nest.local_spike_counter > 1000
    assert len(nest._the_kernel.runner.ranks._history) < 10
    assert nest.get_run().model.to_dict()["populations"][0]["model"] != "spike_source"


@pytest.mark.parametrize("port", [0, 1])
@pytest.mark.parametrize(
    "model", [*PLASTIC, "stdp_nn_symm_synapse", "stdp_nn_pre_centered_synapse", "tsodyks2_synapse"]
)
def test_a_parrot_that_is_a_target_repeats_all_spikes_of_a_step(both: Both, model: str, port: int) -> None:
    def script(nest: Any) -> Any:
        alike, cell = (
            nest.Create("iaf_psc_exp", 3, {"I_e": 900.0}),
            nest.Create("iaf_psc_exp", 1, {"I_e": 700.0}),
        )
        first, second = parrots = nest.Create("parrot_neuron", 2)
        nest.Connect(alike, first)
        nest.Connect(first, second)
        nest.Connect(
            cell + parrots,
            parrots if port else nest.Create("parrot_neuron"),
            syn_spec={"synapse_model": model, "receptor_type": port},
        )
        nest.Connect(second, cell, syn_spec=model)
        reads = recorded(nest, nest.GetNodes({"model": "parrot_neuron"})), watch(nest, cell)
        nest.Simulate(60.0)
        return [it() for it in reads], synapses(nest.GetConnections(synapse_model=model))

    assert_same(*both(script))


def test_a_parrot_that_is_a_target_repeats_two_poisson_spikes_in_their_step(both: Both) -> None:
    def script(nest: Any) -> Any:
        other, parrot = nest.Create("parrot_neuron", 2)
        nest.Connect(nest.Create("poisson_generator", params={"rate": 9000.0}), parrot)
        nest.Connect(other, parrot, syn_spec={"synapse_model": "stdp_synapse", "receptor_type": 1})
        read = recorded(nest, parrot, time_in_steps=True)
        nest.Simulate(300.0)
        return [np.bincount(read()["times"].astype(int))]

    assert_same_law(*both(script))


def test_more_than_64_spikes_of_a_parrot_in_a_step_are_an_error(nest: Any) -> None:
    nest.Connect(nest.Create("iaf_psc_exp", 65, {"I_e": 900.0}), nest.Create("parrot_neuron"))
    with pytest.raises(RanvierError, match="from 1 to 64"):
        nest.Simulate(20.0)


def test_many_poisson_parrots_take_any_later_input(both: Both) -> None:
    def script(nest: Any) -> Any:
        nest.Connect(
            poisson := nest.Create("poisson_generator", 1, {"rate": 20.0}),
            parrots := nest.Create("parrot_neuron", 150),
        )
        read = recorded(nest, parrots)
        nest.Simulate(5.0)
        poisson.rate = 20_000.0
        nest.Connect(nest.Create("poisson_generator", 1, {"rate": 20_000.0}), parrots)
        nest.Connect(nest.Create("spike_generator", 1, {"spike_times": [7.0] * 30}), parrots)
        nest.Simulate(5.0)
        return [np.unique(read()["senders"], return_counts=True)[1]]

    assert_same_law(*both(script))
