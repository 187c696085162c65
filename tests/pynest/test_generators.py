"""A generator has one process, which goes on through `Simulate`, `set` and `Connect` as NEST's does."""

from typing import Any

import numpy as np
import pytest

from .comparing import Both, assert_same, assert_same_law, counters, in_order, recorded, watch

NOISE_EDITS = {
    "nothing new": "noise[0].std = 2.0",
    "a mean": "noise[0].mean = 1.0",
    "an interval": "noise[0].dt = 0.3",
    "a pause": "noise[0].start = now + 0.4",
    "a long pause": "noise[0].start = now + 1.3",
    "an end": "noise[0].stop = now + 0.6",
    "a weight": "nest.GetConnections(noise[0]).weight = now",
    "a target": "nest.Connect(noise[0], cells[2])",
}


@pytest.mark.parametrize("edit", NOISE_EDITS)
def test_the_very_steps_in_which_noise_is_drawn(both: Both, edit: str) -> None:
    def script(nest: Any) -> Any:
        noise, cells = nest.Create("noise_generator", 2, {"std": 2.0, "dt": 1.1}), counters(nest, 3)
        nest.Connect(noise, cells[:2], "one_to_one")
        read = watch(nest, cells)
        for _ in range(6):
            nest.Simulate(2.6)
            exec(
                NOISE_EDITS[edit], {"nest": nest, "noise": noise, "cells": cells, "now": nest.biological_time}
            )
        voltages = in_order(read()[1])["V_m"].reshape(-1, 3)
        return np.argwhere(abs(np.diff(voltages, 2, axis=0)) > 1e-6)

    ours, theirs = both(script)
    assert len(theirs) > 15
    assert_same(ours, theirs)


def test_all_targets_of_a_mip_generator_share_its_process(nest: Any) -> None:
    mip = nest.Create("mip_generator", params={"rate": 80.0})
    targets = [nest.Create("parrot_neuron"), nest.Create("iaf_psc_delta", params={"t_ref": 0.0})]
    targets.append(nest.Create("parrot_neuron"))
    reads = [recorded(nest, it, start=50.0) for it in targets]
    for target in targets:
        nest.Connect(mip, target, syn_spec={"weight": 99.0})
        nest.Simulate(10.0)
    sent = recorded(nest, mip, start=49.0, stop=499.0)
    nest.Simulate(470.0)
    assert len(sent()["times"]) > 20
    assert_same([np.unique(it()["times"]) for it in reads], [np.unique(sent()["times"]) + 1] * 3)


@pytest.mark.parametrize(
    ("model", "params"),
    [
        ("sinusoidal_poisson_generator", {"rate": 4e5}),
        ("mip_generator", {"rate": 4e5}),
        ("sinusoidal_gamma_generator", {"rate": 4e4}),
        ("gamma_sup_generator", {"rate": 9e3, "n_proc": 20}),
        ("ppd_sup_generator", {"rate": 9e3, "n_proc": 20}),
        ("pulsepacket_generator", {"pulse_times": np.arange(400) / 10, "activity": 1}),
    ],
)
@pytest.mark.filterwarnings("ignore:NEST would send spikes of the pulse")
def test_when_a_generator_starts_and_stops(nest: Any, both: Both, model: str, params: dict[str, Any]) -> None:
    # After a pause NEST sends packets whose time has passed. The later recorders begin too late for those.
    nest.setup(strict=model != "pulsepacket_generator", ranks=2, threads=1)

    def script(nest: Any) -> Any:
        generators = nest.Create(model, 3, [params] * 3)
        generators.set(start=[0.0, 5.0, 5.1], stop=[7.3, 15.0, 15.2])
        reads = [recorded(nest, it) for it in generators]
        nest.Simulate(20.0)
        seen, generators.origin = [it() for it in reads], 19.5
        reads = [recorded(nest, it, start=20.0) for it in generators]
        nest.Simulate(20.0)
        return [np.unique(it["times"]) for it in seen + [it() for it in reads]]

    assert_same(*both(script))


@pytest.mark.parametrize("edit", [{"pulse_times": [900.0]}, {"activity": 5}, {"sdev": 1.0}, {}], ids=str)
@pytest.mark.parametrize("before", [40.0, 60.0])
def test_a_coming_pulse_packet(both: Both, edit: dict[str, Any], before: float) -> None:
    def script(nest: Any) -> Any:
        packet = {"pulse_times": [150.0], "activity": 50, "sdev": 10.0}
        generators = nest.Create("pulsepacket_generator", 3, [packet] * 3)
        reads = [recorded(nest, it) for it in generators[:2]]
        nest.Simulate(before)
        generators[0].set(edit)
        reads.append(recorded(nest, generators[2]))
        nest.Simulate(300.0)
        return [len(it()["times"]) for it in reads]

    assert_same(*both(script))


@pytest.mark.parametrize("model", ["spike_generator", "spike_train_injector"])
def test_a_spike_time_is_moved_only_when_it_is_set(both: Both, model: str) -> None:
    def script(nest: Any) -> Any:
        params = {"shift_now_spikes": True, "allow_offgrid_times": True, "spike_times": [0.0, 4.93, 10.0]}
        read = recorded(nest, generators := nest.Create(model, 3, [params] * 3))
        nest.Simulate(10.0)
        generators[1].spike_times, generators[2].stop = [10.0, 15.0], 50.0
        nest.Simulate(10.0)
        return read(), [np.array(it) for it in generators.spike_times]

    assert_same(*both(script))


@pytest.mark.parametrize("way", ["plain", "spike_weights", "late", "injector", "pulses"])
def test_a_generators_spike_keeps_the_weight_that_it_was_sent_with(both: Both, way: str) -> None:
    def script(nest: Any) -> Any:
        times, read = np.arange(9.5, 60, 5), watch(nest, cell := counters(nest))
        model, params = {
            "spike_weights": ("spike_generator", {"spike_times": times, "spike_weights": times % 3}),
            "injector": ("spike_train_injector", {"spike_times": times}),
            "pulses": ("pulsepacket_generator", {"pulse_times": times, "activity": 2}),
        }.get(way, ("spike_generator", {"spike_times": times}))
        generator = nest.Create(model, params=params)
        if way == "late":
            nest.Simulate(5.0)
        nest.Connect(generator, cell)
        for trial in range(6):
            nest.GetConnections(generator, cell).weight = 100.0 * (trial % 2)
            nest.Simulate(10.0)
        return read()

    assert_same(*both(script), within=1e-7)


@pytest.mark.parametrize(
    ("model", "params"),
    [("gamma_sup_generator", {"gamma_shape": 6}), ("sinusoidal_gamma_generator", {"order": 3.0})],
)
def test_a_gamma_process_goes_in_whole_steps(both: Both, model: str, params: dict[str, Any]) -> None:
    def script(nest: Any) -> Any:
        nest.resolution = 1.0
        read = recorded(nest, nest.Create(model, params={"rate": 150.0, **params}))
        for _ in range(40):
            nest.Simulate(7777.0)
        return [np.diff(read()["times"])]

    assert_same_law(*both(script))


@pytest.mark.parametrize("edit", [{"rate": 100.0}, {"phase": 0.1}, {"rate": 50.0}], ids=str)
def test_ignore_and_fire_counts_from_a_set(both: Both, edit: dict[str, float]) -> None:
    def script(nest: Any) -> Any:
        read = recorded(nest, cells := nest.Create("ignore_and_fire", 2, {"rate": 50.0, "phase": 0.5}))
        nest.Simulate(37.0)
        cells[0].set(edit)
        nest.Simulate(50.0)
        return read()

    assert_same(*both(script))


@pytest.mark.parametrize(
    ("model", "params"),
    [
        ("noise_generator", {"std": -1.0}),
        ("noise_generator", {"dt": 0.25}),
        ("mip_generator", {"p_copy": 1.5}),
        ("poisson_generator", {"rate": -1.0}),
        ("sinusoidal_gamma_generator", {"rate": 5.0, "amplitude": 6.0}),
        ("ppd_sup_generator", {"relative_amplitude": 2.0}),
        ("voltmeter", {"interval": 0.25}),
    ],
)
def test_a_bad_value_is_refused_and_changes_nothing(both: Both, model: str, params: dict[str, Any]) -> None:
    def script(nest: Any) -> Any:
        device = nest.Create(model)
        with pytest.raises(nest.NESTError):
            device.set(params | {"start": 5.0})
        return device.get([*params, "start"])

    assert_same(*both(script))


def test_a_negative_value_in_a_schedule_of_rates_sends_nothing(both: Both) -> None:
    def script(nest: Any) -> Any:
        rates = {"rate_times": [1.0, 2.0, 3.0], "rate_values": [4e5, -3e5, 4e5]}
        read = recorded(nest, nest.Create("inhomogeneous_poisson_generator", params=rates))
        nest.Simulate(5.0)
        return np.unique(read()["times"])

    assert_same(*both(script))


def test_a_generator_that_is_connected_late_leaves_each_bit_of_the_past(nest: Any) -> None:
    cells = nest.Create("izhikevich", 60, {"I_e": np.linspace(5, 15, 60)})
    nest.Connect(cells, cells, syn_spec={"weight": -0.0123})
    nest.Connect(meters := nest.Create("voltmeter", 2, {"stop": 40.0}), cells)
    nest.Simulate(50.0)
    before = meters[0].events
    nest.Connect(nest.Create("spike_generator"), cells)
    nest.Simulate(10.0)
    assert_same(meters[1].events, before, within=0)


@pytest.mark.parametrize("targets", [0, 2])
def test_the_spikes_of_a_late_injector_are_counted_once(both: Both, targets: int) -> None:
    def script(nest: Any) -> Any:
        nest.Connect(cells := nest.Create("iaf_psc_exp", 2), cells)
        nest.Simulate(5.0)
        injector = nest.Create("spike_train_injector", params={"spike_times": [7.0, 9.0, 30.0]})
        for cell in list(cells)[:targets]:
            nest.Connect(injector, cell)
        nest.Simulate(10.0)
        return nest.local_spike_counter

    assert both(script) == (2, 2)


def test_a_parrot_s_spike_is_counted_in_the_run_in_which_it_is_fired(both: Both) -> None:
    def script(nest: Any) -> Any:
        nest.Connect(
            nest.Create("spike_generator", params={"spike_times": [4.5]}), nest.Create("parrot_neuron")
        )
        return [nest.Simulate(5.0) or nest.local_spike_counter for _ in range(2)]

    assert both(script) == ([0, 1], [0, 1])
