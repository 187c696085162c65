"""Deterministic scripts give NEST's spikes, samples and weights."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest

from .comparing import Both, assert_same, in_order, synapses, watch

MODELS = ["iaf_psc_exp", "iaf_psc_alpha", "iaf_psc_delta", "iaf_cond_exp", "izhikevich"]
WEIGHTS = {"iaf_psc_exp": 200.0, "iaf_psc_alpha": 80.0}


def driven(nest: Any, size: int, model: str = "iaf_psc_exp") -> Any:
    currents = np.linspace(400, 900, size) / (60 if model == "izhikevich" else 1)
    return nest.Create(model, size, {"I_e": currents})


@pytest.mark.parametrize("model", MODELS)
@pytest.mark.parametrize("delay", [0.1, 1.7])
def test_currents_and_their_changes(both: Both, model: str, delay: float) -> None:
    def script(nest: Any) -> Any:
        cells, scale = nest.Create(model, 6), 0.02 if model == "izhikevich" else 1.0
        dc = nest.Create("dc_generator", 2, {"amplitude": [300.0, 500.0], "start": [0.0, 5.0], "stop": 70.0})
        sine = {"amplitude": 400.0, "offset": 300.0, "frequency": 37.0, "phase": 20.0, "start": 3.0}
        ac = nest.Create("ac_generator", params=sine)
        steps = {"amplitude_times": [0.1, 12.0, 33.0], "amplitude_values": [200.0, 700.0, -100.0]}
        stairs = nest.Create("step_current_generator", params=steps)
        mean = nest.Create("noise_generator", params={"mean": 450.0, "start": 2.0, "stop": 44.0})
        nest.Connect(dc, cells[:2], syn_spec={"delay": delay, "weight": scale * np.array([[1, 0.5], [0, 2]])})
        for generator, targets in (ac, cells[1:3]), (stairs, cells[3:5]), (mean, cells[5]):
            nest.Connect(generator, targets, syn_spec={"delay": delay, "weight": scale})
        meter = nest.Create("multimeter", params={"record_from": ["I"], "interval": 0.1})
        nest.Connect(meter, dc + ac + stairs)
        read = watch(nest, cells)
        nest.Simulate(30.0)
        ac.set(frequency=80.0, amplitude=600.0)
        stairs.set(amplitude_times=[40.0, 50.0], amplitude_values=[900.0, 0.0])
        for amplitude in 900.0, -200.0, 600.0:
            dc[0].amplitude = amplitude
            nest.Simulate(1.0)
        nest.GetConnections(ac, cells[2]).weight = -scale
        nest.Simulate(47.0)
        dc.origin = 80.0
        nest.Simulate(40.0)
        return read(), meter.events

    ours, theirs = both(script)
    assert len(theirs[0][0]["times"]) > 5
    assert_same(ours, theirs, within=1e-7)


@pytest.mark.parametrize("model", MODELS)
def test_spike_generators(both: Both, model: str) -> None:
    def script(nest: Any) -> Any:
        cells, weight = nest.Create(model, 3), WEIGHTS.get(model, 2.0)
        plain = nest.Create(
            "spike_generator", 2, [{"spike_times": it} for it in ([0.1, 5.0, 5.0, 29.9, 35.0], [7.0])]
        )
        many = {
            "spike_times": [3.03, 11.0, 60.0],
            "spike_multiplicities": [3, 90, 1],
            "allow_offgrid_times": True,
        }
        parrots, first = nest.Create("parrot_neuron", 2), nest.Create("spike_generator", params=many)
        recorder = nest.Create("spike_recorder", params={"start": 0.1, "stop": 50.0})
        heavy = nest.Create(
            "spike_generator", params={"spike_times": [2.0, 9.0], "spike_weights": [2.5, -4.0]}
        )
        nest.Connect(first, parrots, syn_spec={"weight": 7.0, "delay": 2.0})
        for source in plain, parrots, heavy:
            nest.Connect(source, cells, syn_spec={"weight": weight, "delay": 1.5})
            nest.Connect(source, recorder)
        read = watch(nest, cells)
        nest.Simulate(30.0)
        plain[0].spike_times = [30.1, 42.0]
        heavy.origin = 40.0
        nest.Simulate(40.0)
        return read(), in_order(recorder.events)

    assert_same(*both(script), within=1e-7)


@pytest.mark.parametrize("model", MODELS)
@pytest.mark.parametrize("size", [8, 60], ids=["listed", "a rule"])
def test_spikes_on_their_way_keep_their_weights(both: Both, model: str, size: int) -> None:
    def script(nest: Any) -> Any:
        cells, draw, weight = (
            driven(nest, size, model),
            np.random.default_rng(1),
            WEIGHTS.get(model, 1.0) / size,
        )
        nest.Connect(cells, cells, syn_spec={"weight": weight, "delay": 4.0})
        nest.Connect(
            cells[:4], cells[4:8], syn_spec={"delay": draw.integers(10, 60, (4, 4)) / 10, "weight": weight}
        )
        read, chosen = watch(nest, cells), nest.GetConnections(cells[::2], cells[1:])
        for _ in range(12):
            nest.Simulate(7.0)
            chosen.weight = weight * np.sin(
                draw.random() * np.multiply(chosen.source, chosen.target) + chosen.delay
            )
        return read(), synapses(nest.GetConnections(cells, cells))

    assert_same(*both(script), within=1e-7)


@pytest.mark.parametrize(
    ("model", "params"),
    [
        ("stdp_synapse", {"Wmax": 30.0, "lambda": 0.05}),
        ("stdp_synapse_hom_hpc", {"Wmax": 30.0, "lambda": 0.05}),
        ("stdp_pl_synapse_hom", {"lambda": 0.2}),
        ("stdp_triplet_synapse_lbl", {"Aminus": 0.1}),
        ("vogels_sprekeler_synapse", {"Wmax": 30.0, "eta": 0.1}),
        ("stdp_nn_symm_synapse", {"Wmax": 30.0}),
        ("tsodyks_synapse_hom", {"U": 0.2}),
        ("tsodyks2_synapse", {"tau_fac": 50.0}),
    ],
)
@pytest.mark.parametrize("size", [8, 50], ids=["listed", "a rule"])
def test_synapses_with_a_state(both: Both, model: str, params: dict[str, float], size: int) -> None:
    def script(nest: Any) -> Any:
        cells, seen = driven(nest, size), []
        cells[: size // 2].tau_minus = 35.0
        nest.CopyModel(model, "own", {**params, "weight": 5.0, "delay": 2.5})
        nest.Connect(cells, cells, {"rule": "all_to_all", "allow_autapses": False}, "own")
        read, connections = watch(nest, cells), nest.GetConnections(synapse_model="own")
        for stage in range(8):
            nest.Simulate(25.0)
            if "tsodyks" in model:
                continue
            seen.append(synapses(connections))
            if stage == 2:
                nest.GetConnections(cells[:3], cells[2:]).set(weight=9.0)
            if stage == 4 and "lambda" in params:
                nest.SetDefaults("own", {"lambda": 0.01}) if "hom" in model else connections.set(
                    {"lambda": 0.01}
                )
        return read(), seen

    assert_same(*both(script))


@pytest.mark.parametrize("size", [8, 50], ids=["listed", "a rule"])
def test_a_weight_recorder(both: Both, size: int) -> None:
    def script(nest: Any) -> Any:
        cells = driven(nest, size)
        cells[2].set(t_ref=0.1, I_e=9000.0)
        recorder = nest.Create("weight_recorder", params={"senders": cells[1:7], "targets": cells[::2]})
        nest.CopyModel("stdp_synapse", "own", {"weight_recorder": recorder})
        nest.Connect(cells, cells, syn_spec={"synapse_model": "own", "weight": 5.0, "delay": 2.0})
        nest.Simulate(100.0)
        return in_order(recorder.events)

    assert_same(*both(script))


@pytest.mark.parametrize("size", [8, 50], ids=["listed", "a rule"])
def test_dopamine(both: Both, size: int) -> None:
    def script(nest: Any) -> Any:
        cells, transmitter = (
            driven(nest, size),
            nest.Create("volume_transmitter", params={"deliver_interval": 1000}),
        )
        nest.Connect(cells[-3:], transmitter)
        nest.CopyModel(
            "stdp_dopamine_synapse", "own", {"volume_transmitter": transmitter, "A_plus": 0.1, "A_minus": 0.1}
        )
        nest.SetDefaults("own", {"weight_recorder": (recorder := nest.Create("weight_recorder"))})
        nest.Connect(cells, cells, syn_spec={"synapse_model": "own", "weight": 5.0})
        read = watch(nest, cells)
        nest.Simulate(200.0)
        return read(), in_order(recorder.events)["weights"]

    assert_same(*both(script), within=1e-7)


def test_synapses_of_one_pair_keep_their_own_weights(both: Both) -> None:
    def script(nest: Any) -> Any:
        cells, seen = driven(nest, 3), []
        for model, weights in (
            ("stdp_synapse", [7.0, 2.0, 9.0, 4.0]),
            ("static_synapse", [7.0, -2.0, -9.0, 4.0]),
        ):
            values = {"synapse_model": model, "weight": weights, "delay": np.array([2.0, 2.0, 2.0, 1.0])}
            nest.Connect(np.full(4, 3), np.full(4, 2), "one_to_one", values)
        read, connections = watch(nest, cells), nest.GetConnections(cells, cells)
        for at in range(8):
            nest.Simulate(20.0)
            connections[at].weight = 30.0 - 4 * at
            seen.append(connections.weight)
        return read(), seen

    assert_same(*both(script))


@pytest.mark.parametrize("port", [0, 1])
def test_pairing_two_parrots(both: Both, port: int) -> None:
    def script(nest: Any) -> Any:
        parrots = nest.Create("parrot_neuron", 2)
        times = (
            {"spike_times": np.arange(10.0, 200, 20)},
            {"spike_times": np.arange(13.45, 200, 19), "precise_times": True},
        )
        nest.Connect(nest.Create("spike_generator", 2, times), parrots, "one_to_one")
        nest.SetDefaults("stdp_synapse", {"weight_recorder": (recorder := nest.Create("weight_recorder"))})
        nest.Connect(
            parrots[0], parrots[1], syn_spec={"synapse_model": "stdp_synapse", "receptor_type": port}
        )
        nest.Simulate(220.0)
        return nest.GetConnections(parrots[0]).weight, in_order(recorder.events)

    ours, theirs = both(script)
    assert theirs[0] != 1
    assert_same(ours, theirs)


def test_setting_neurons_between_runs(both: Both) -> None:
    def script(nest: Any) -> Any:
        cells: Any = sum(nest.Create("iaf_psc_alpha", params={"I_e": 380.0 + 9 * it}) for it in range(5))
        adex, seen = nest.Create("aeif_cond_exp", 3, {"I_e": 800.0, "w": [0.0, 10.0, 50.0]}), []
        read = watch(nest, cells + adex)
        with nest.RunManager():
            for _ in range(3):
                nest.Run(20.0)
                seen.append([(cells + adex).V_m, adex.get(["w", "b"]), nest.local_spike_counter])
                cells[1:3].V_m = [-60.0, -75.0]
                seen.append(cells.V_m)
        cells[::2].set(V_th=-40.0, V_reset=-50.0, I_e=900.0)
        cells[1].E_L, adex[2].b = -65.0, 10.0
        nest.Simulate(20.0)
        nest.Simulate(40.0)
        return read(), seen, nest.biological_time, nest.local_spike_counter

    assert_same(*both(script), within=1e-6)


@pytest.mark.parametrize("model", ["iaf_psc_exp", "izhikevich"])
def test_adding_to_a_network_that_has_run(both: Both, model: str) -> None:
    def script(nest: Any) -> Any:
        cells, weight = driven(nest, 5, model), WEIGHTS.get(model, 2.0)
        for delay in 1.0, 3.0:
            nest.Connect(cells, cells, syn_spec={"weight": weight / 5, "delay": delay})
        nest.Simulate(30.0)
        reads = [watch(nest, cells)]
        nest.Connect(nest.Create("dc_generator", params={"amplitude": weight}), cells[:2])
        nest.Simulate(30.0)
        generator = nest.Create("spike_generator", params={"spike_times": [61.0, 95.0]})
        nest.Connect(generator, cells, syn_spec={"weight": weight})
        nest.Simulate(28.0)
        # NEST would send the spikes of the last slice over new synapses too, so there are to be none.
        cells.V_m = -80.0
        nest.Simulate(1.0)
        later = driven(nest, 2, model)
        nest.Connect(cells + later, cells + later, syn_spec={"weight": weight / 3, "delay": 3.0})
        reads.append(watch(nest, later))
        nest.Simulate(50.0)
        return [it() for it in reads]

    assert_same(*both(script), within=1e-7)


def test_meters_with_different_grids(both: Both) -> None:
    def script(nest: Any) -> Any:
        nest.resolution = 0.25
        cells = nest.Create("iaf_psc_exp_multisynapse", 4, {"tau_syn": [2.0, 7.0]})
        cells.I_e = [400.0, 500.0, 600.0, 700.0]
        ports = [{"receptor_type": 1, "weight": 30.0, "delay": 2.0}, {"receptor_type": 2, "weight": -9.0}]
        nest.Connect(cells, cells, syn_spec=nest.CollocatedSynapses(*ports))
        meters = nest.Create("multimeter", 3, {"record_from": ["V_m", "I_syn_2", "I_syn"]})
        meters.set([{"interval": 0.75}, {"interval": 2.0, "offset": 4.5}, {"start": 10.0, "stop": 31.0}])
        nest.Connect(meters[:2], cells[1:])
        nest.Connect(meters[2], cells[:2])
        nest.Simulate(20.0)
        first, meters[0].n_events = meters.events, 0
        nest.Simulate(20.5)
        return first, meters.events, meters.n_events

    assert_same(*both(script))


@pytest.mark.parametrize("in_steps", [False, True])
def test_text_files(both: Both, in_steps: bool) -> None:
    def script(nest: Any) -> Any:
        nest.set(local_num_threads=2, data_prefix="run-")
        cells, keys = driven(nest, 11), {"record_to": "ascii", "time_in_steps": in_steps}
        recorder, meter = nest.Create("spike_recorder", params=keys), nest.Create("voltmeter", params=keys)
        meter.set(label="volts", precision=5)
        nest.Connect(cells, recorder)
        nest.Connect(meter, cells[:3])
        nest.Simulate(30.0)
        files = {it: Path(it).read_text().splitlines() for it in map(str, Path().iterdir())}
        return (
            {name: it[1:3] + sorted(it[3:]) for name, it in files.items()},
            recorder.n_events,
            meter.n_events,
        )

    assert_same(*both(script))


def test_another_resolution_after_a_reset(both: Both) -> None:
    def script(nest: Any) -> Any:
        events = []
        for resolution in (0.1, 0.5, 0.125):
            nest.ResetKernel()
            nest.resolution = resolution
            cell, recorder = (
                nest.Create("iaf_psc_alpha", params={"I_e": 600.0}),
                nest.Create("spike_recorder"),
            )
            nest.Connect(cell, recorder)
            nest.Simulate(50.0)
            events.append(recorder.events)
        return events

    assert_same(*both(script))


@pytest.mark.parametrize("arrival", [4.9, 5.0, 5.1])
def test_a_spike_is_scaled_by_the_tau_syn_of_its_arrival(both: Both, arrival: float) -> None:
    def script(nest: Any) -> Any:
        cue, cells = (
            nest.Create("spike_generator", 1, {"spike_times": [2.0]}),
            nest.Create("iaf_psc_alpha", 3),
        )
        nest.Connect(cue, cells, syn_spec={"weight": [[100.0], [-50.0], [20.0]], "delay": arrival - 2})
        nest.Simulate(5.0)
        cells[:2].set(tau_syn_ex=4.0, tau_syn_in=1.0)
        nest.Simulate(5.0)
        return cells.V_m

    assert_same(*both(script))
