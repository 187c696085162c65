"""Weights that are set, recorded or drawn in ways that the ranks do not have by themselves."""

from typing import Any

import numpy as np
import pytest

from .comparing import Both, assert_same, assert_same_law, in_order, recorded, synapses, watch


def recorded_weights(nest: Any, sources: Any, model: str = "stdp_synapse") -> Any:
    nest.SetDefaults(model, {"weight_recorder": (recorder := nest.Create("weight_recorder"))})
    nest.Connect(sources, nest.Create("iaf_psc_exp", params={"I_e": 900.0}), syn_spec=model)
    return lambda: in_order(recorder.events)


def test_a_recorder_follows_chosen_neurons_of_several_populations(both: Both) -> None:
    def script(nest: Any) -> Any:
        cells = nest.Create("izhikevich", 30, {"I_e": np.linspace(20, 90, 30)})
        cells += nest.Create("iaf_psc_delta", 30, {"I_e": np.linspace(500, 900, 30)})
        recorder = nest.Create("weight_recorder", params={"senders": cells[20:45], "targets": cells[25::4]})
        nest.CopyModel("stdp_synapse", "own", {"weight_recorder": recorder, "weight": 0.1, "Wmax": 0.2})
        for delay in (0.5, 0.5, 1.5):
            nest.Connect(cells, cells, syn_spec={"synapse_model": "own", "delay": delay})
        for length in (20.2, 0.1, 30.0):
            nest.Simulate(length)
        assert len(set(recorder.events["senders"])) == 25
        return in_order(recorder.events)

    assert_same(*both(script))


@pytest.mark.parametrize("size", [2, 150])
def test_a_recorder_has_the_weight_of_each_random_spike_of_a_step(both: Both, size: int) -> None:
    times = list[float]()

    def script(nest: Any) -> Any:
        parrots = nest.Create("parrot_neuron", size)
        # NEST comes second, and is given the spikes that Ranvier has drawn.
        listed, drawn = {"spike_times": np.subtract(times, 1)}, {"rate": 900.0, "start": 20.0}
        nest.Connect(
            nest.Create(*(("spike_generator", listed) if times else ("poisson_generator", drawn))), parrots
        )
        spikes, weights = recorded(nest, parrots[0]), recorded_weights(nest, parrots[0])
        nest.Simulate(150.0)
        times[:] = spikes()["times"]
        return weights()

    assert_same(*both(script))
    assert len(set(times)) < len(times)


def test_a_recorder_follows_poisson_parrots_that_learn_from_each_other(both: Both) -> None:
    trains = list[Any]()

    def script(nest: Any) -> Any:
        parrots = nest.Create("parrot_neuron", 2)
        # NEST comes second, and is given the spikes that Ranvier has drawn.
        listed = "spike_generator", 2, [{"spike_times": it - 1} for it in trains]
        drawn = "poisson_generator", 2, {"rate": 1200.0, "start": 5.0}
        nest.Connect(nest.Create(*(listed if trains else drawn)), parrots, "one_to_one")
        nest.SetDefaults("stdp_synapse", {"weight_recorder": (recorder := nest.Create("weight_recorder"))})
        nest.Connect(parrots, parrots, syn_spec={"synapse_model": "stdp_synapse", "receptor_type": 1})
        spikes = [recorded(nest, it) for it in parrots]
        nest.Simulate(60.0)
        trains[:] = [it()["times"] for it in spikes]
        return in_order(recorder.events)

    assert_same(*both(script))
    assert all(len(set(it)) < len(it) for it in trains)


@pytest.mark.parametrize("time", [20.2, 20.7, 21.2])
def test_a_recorder_follows_bursts_of_a_parrot_behind_neurons_through_changes(
    both: Both, time: float
) -> None:
    def script(nest: Any) -> Any:
        cells, parrot = nest.Create("iaf_psc_exp", 3, {"I_e": 900.0}), nest.Create("parrot_neuron")
        cue = nest.Create("spike_generator", params={"spike_times": [19.5, 19.5, 19.6, 19.6]})
        nest.Connect(cells + cue, parrot)
        weights = recorded_weights(nest, parrot)
        nest.Simulate(time)
        early = weights()
        nest.GetConnections(parrot).weight, cells.I_e = 30.0, 1200.0
        nest.Simulate(10.0)
        nest.Create("iaf_psc_delta")
        nest.Simulate(10.0)
        return early, weights()

    assert_same(*both(script))


@pytest.mark.parametrize("time", [20.2, 20.7], ids=["before", "after"])
@pytest.mark.parametrize("change", [{"weight": 30.0}, {"alpha": 3.0}], ids=str)
def test_a_set_in_the_slice_of_a_burst_holds_for_all_its_spikes(both: Both, time: float, change: Any) -> None:
    def script(nest: Any) -> Any:
        source = nest.Create("spike_train_injector", params={"spike_times": [3.0, 20.5, 20.5, 20.5]})
        weights = recorded_weights(nest, source)
        nest.Simulate(time)
        nest.GetConnections(source).set(change)
        if "alpha" in change:
            nest.Create("iaf_psc_delta")
        nest.Simulate(5.0)
        return weights()

    assert_same(*both(script))


def test_bursts_in_the_first_step_and_from_two_runs(both: Both) -> None:
    def script(nest: Any) -> Any:
        early = nest.Create("spike_train_injector", params={"spike_times": [0.1, 0.1]})
        parrot = nest.Create("parrot_neuron")
        for time in 19.0, 21.0:
            cue = nest.Create("spike_generator", params={"spike_times": [time]})
            nest.Connect(cue, parrot, syn_spec={"delay": 23 - time})
        weights = recorded_weights(nest, early + parrot, "vogels_sprekeler_synapse")
        nest.Simulate(20.0)
        nest.Simulate(10.0)
        return weights()

    assert_same(*both(script))


@pytest.mark.parametrize("change", ["a set", "a new connection"])
def test_the_sample_of_a_current_has_the_new_weight(both: Both, change: str) -> None:
    def script(nest: Any) -> Any:
        cue = nest.Create("spike_generator", params={"spike_times": [5.0, 5.1, 5.2]})
        meter = nest.Create("multimeter", params={"record_from": ["I_syn_ex", "I_syn_in"], "interval": 0.1})
        nest.Connect(cue + meter, cells := nest.Create("iaf_psc_exp", 2))
        nest.Simulate(5.0)
        if change == "a set":
            nest.GetConnections(cue).weight = [-3.0, 7.0]
        else:
            nest.Connect(cue, cells[1], syn_spec={"weight": 5.0})
        nest.Simulate(1.1)
        seen = meter.events
        nest.Simulate(5.0)
        return seen, meter.events

    assert_same(*both(script))


def test_a_power_law_synapse_takes_any_weight(both: Both, nest: Any) -> None:
    def script(nest: Any) -> Any:
        cells = nest.Create("iaf_psc_exp", 2, {"I_e": [700.0, 900.0]})
        nest.Connect(cells, cells, syn_spec={"synapse_model": "stdp_pl_synapse_hom", "weight": 0.001})
        read, seen = watch(nest, cells), []
        for weight in 0.5, 5.0, 0.7:
            nest.Simulate(20.5)
            nest.GetConnections(cells[0], cells).weight = weight
            seen.append(cells.V_m)
            nest.SetDefaults("stdp_pl_synapse_hom", {"lambda": weight / 10})
        nest.Simulate(20.5)
        return read(), seen, nest.GetConnections(cells, cells).weight

    nest.setup("results", threads=1)
    ours, theirs = both(script)
    assert_same(ours, theirs)
    nest.ResetKernel()
    nest.setup("results", threads=1)
    assert_same(both(script)[0], ours, within=0)


def test_wide_lognormal_weights(both: Both) -> None:
    def script(nest: Any) -> Any:
        cells = nest.Create("iaf_psc_exp", 60)
        nest.Connect(cells, cells, syn_spec={"weight": nest.random.lognormal(0.0, 4.0)})
        nest.Simulate(5.0)
        return [np.log(nest.GetConnections().weight)]

    assert_same_law(*both(script))


def test_a_recorder_misses_no_spike_of_any_model_that_fires_as_fast_as_it_can(nest: Any) -> None:
    """The run stops only once in a refractory period. It is compared with one that stops in each step."""

    def events(model: str, steps_a_call: int) -> Any:
        nest.ResetKernel()
        nest.set(min_delay=0.1, max_delay=1.0)
        source = nest.Create(model)
        source.set({name: it for name, it in {"t_ref": 0.7, "t_clamp": 0.1}.items() if name in source.get()})
        nest.Connect(
            nest.Create("dc_generator", params={"amplitude": 50_000.0}), source, syn_spec={"delay": 0.1}
        )
        weights = recorded_weights(nest, source)
        for _ in range(120 // steps_a_call):
            nest.Simulate(steps_a_call / 10)
            weights()
        return weights()

    models = [it for it in nest.node_models if "t_ref" in nest.GetDefaults(it)]
    counts = []
    for model in models:
        assert_same(found := events(model, 120), events(model, 1), model)
        counts.append(len(found["times"]))
    assert np.median(counts) > 8


@pytest.mark.parametrize("change", [{"V_m": 0.0}, {"t_ref": 0.1}, {"t_ref": 6.0}])
def test_a_recorder_follows_a_change_within_a_refractory_period(both: Both, change: Any) -> None:
    def script(nest: Any) -> Any:
        source = nest.Create("iaf_psc_alpha", params={"I_e": 50_000.0, "t_ref": 3.0})
        weights = recorded_weights(nest, source)
        nest.Simulate(13.0)
        source.set(change)
        nest.Simulate(15.0)
        return weights()

    assert_same(*both(script))


def test_long_calls_leave_learnt_weights_with_the_ranks(both: Both, monkeypatch: pytest.MonkeyPatch) -> None:
    """No call begins an epoch, which would load them, and the spikes of each can still be counted."""
    monkeypatch.setattr("ranvier.nest._ranks._MOST_WITHOUT_COMMIT", 1000)
    # This would simulate the network a second time.
    monkeypatch.setattr("ranvier.nest._ranks.Ranks._play", None)
    monkeypatch.setattr("ranvier.simulation.Simulation.run", None)

    def script(nest: Any) -> Any:
        cells = nest.Create("iaf_psc_exp", 20, {"I_e": np.linspace(400, 900, 20)})
        nest.Connect(cells, cells, syn_spec="stdp_synapse")
        spikes = recorded(nest, cells)
        for length in (249.0, 250.0, 1.0, 250.0):
            nest.Simulate(length)
        assert nest.local_spike_counter == np.count_nonzero(spikes()["times"] > 500)
        return spikes(), synapses(nest.GetConnections(cells, cells))

    assert_same(*both(script))
