"""Defaults, the rounding of times, and the order of answers are NEST's at any resolution."""

from itertools import product
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from .comparing import Both, assert_same, in_order, synapses, watch


@pytest.mark.parametrize("resolutions", [[0.01], [0.03], [0.25], [0.3], [0.8], [2.5], [0.3, 0.1]], ids=str)
def test_defaults_follow_the_resolution(both: Both, resolutions: list[float]) -> None:
    def script(nest: Any) -> Any:
        for resolution in resolutions:
            nest.resolution = resolution
        cell, meter = nest.Create("iaf_psc_exp"), nest.Create("voltmeter")
        nest.Connect(cell, cell, syn_spec="stdp_synapse")
        if resolution <= meter.interval:
            nest.Connect(meter, cell)
        nest.Simulate(300 * resolution)
        return nest.GetConnections().delay, nest.Create("noise_generator").dt, meter.events

    assert_same(*both(script))


@pytest.mark.parametrize("resolution", [0.1, 0.01, 0.3])
def test_the_rounding_of_delays_and_their_limits(both: Both, resolution: float) -> None:
    def script(nest: Any) -> Any:
        seen = []
        for delay in (np.arange(4, 240, 3) * resolution / 2).round(4).tolist():
            nest.ResetKernel()
            nest.resolution = resolution
            nest.set(min_delay=delay, max_delay=delay)
            cells = nest.Create("iaf_psc_exp", 46)
            nest.Connect(cells[0], cells[0], syn_spec={"delay": delay})
            nest.Connect(cells[1:], cells, syn_spec={"delay": delay})
            seen.append([nest.min_delay, nest.max_delay, *nest.GetConnections(cells[:2], cells[0]).delay])
        return seen

    assert_same(*both(script))


def test_a_refractory_period_is_rounded_to_tics_first(both: Both) -> None:
    def script(nest: Any) -> Any:
        params = {"I_e": 900.0, "t_ref": [2.0004, 2.0006, 1.9996]}
        cells = nest.Create("iaf_psc_exp", 3, params) + nest.Create("iaf_cond_exp", 3, params)
        nest.Connect(cells, recorder := nest.Create("spike_recorder"))
        nest.Simulate(40.0)
        cells.t_ref = 1.1003
        nest.Simulate(40.0)
        return in_order(recorder.events)

    assert_same(*both(script))


def test_a_meter_with_an_offset_leaves_out_its_first_step(both: Both) -> None:
    def script(nest: Any) -> Any:
        cell, meters = nest.Create("iaf_psc_exp"), nest.Create("voltmeter", 3, {"offset": [0.1, 0.1, 0.25]})
        for meter in meters:
            nest.Connect(meter, cell)
            nest.Simulate(5.0)
        return meters.events

    assert_same(*both(script))


@pytest.mark.parametrize("model", ["tsodyks_synapse_hom", "static_synapse_hom_w"])
def test_a_shared_weight_changes_for_the_synapses_that_exist(both: Both, model: str) -> None:
    def script(nest: Any) -> Any:
        cells = nest.Create("iaf_psc_exp", 2, {"I_e": [900.0, 0.0]})
        nest.Connect(cells[0], cells[1], syn_spec=model)
        read = watch(nest, cells)
        for weight in 250.0, -90.0:
            nest.SetDefaults(model, {"weight": weight})
            nest.Simulate(20.0)
        return read()

    assert_same(*both(script))


def test_the_order_of_connections_follows_the_question(both: Both) -> None:
    def script(nest: Any) -> Any:
        recorders, currents = nest.Create("spike_recorder", 2), nest.Create("dc_generator", 2)
        cells, generators = nest.Create("iaf_psc_exp", 3), nest.Create("poisson_generator", 2)
        injector, meter = nest.Create("spike_train_injector"), nest.Create("voltmeter")
        for sources, targets in [
            (cells + generators + injector, recorders + cells),
            (currents + meter, cells),
            (cells, nest.Create("volume_transmitter")),
        ]:
            for source, target in list(product(sources, targets))[::-1]:
                nest.Connect(source, target)
        ends = None, nest.GetNodes(), recorders[1] + cells[1:] + generators
        return [nest.GetConnections(*it).get(["source", "target"]) for it in product(ends, ends)]

    assert_same(*both(script))


@pytest.mark.parametrize("wraps", [(False, True), (True, False)])
def test_a_distance_wraps_as_the_first_layer_does(both: Both, wraps: tuple[bool, bool]) -> None:
    def script(nest: Any) -> Any:
        a, b = (nest.Create("iaf_psc_exp", positions=nest.spatial.grid([5, 1], edge_wrap=it)) for it in wraps)
        return list(nest.Distance(a[0], b)), np.array(nest.Displacement(a[0], b))

    assert_same(*both(script))


@pytest.mark.parametrize("on_source", [False, True])
@pytest.mark.parametrize("side", [5, 11])
@pytest.mark.parametrize(
    "mask",
    [
        {"circular": {"radius": 0.75}},
        {"circular": {"radius": 1.77}, "anchor": [0.13, 0.0]},
        {"rectangular": {"lower_left": [-0.93, -0.15], "upper_right": [0.52, 0.33]}},
    ],
    ids=["wide", "huge", "oblong"],
)
def test_an_oversized_mask_finds_nodes_again(both: Both, mask: Any, side: int, on_source: bool) -> None:
    def script(nest: Any) -> Any:
        layer = nest.Create("iaf_psc_exp", positions=nest.spatial.grid([side, side], edge_wrap=True))
        rule = {"rule": "pairwise_bernoulli", "p": 1.0, "mask": mask, "allow_oversized_mask": True}
        nest.Connect(layer, layer, rule | {"use_on_source": on_source}, {"weight": nest.spatial.distance})
        return synapses(nest.GetConnections())

    assert_same(*both(script))


def test_half_a_degree_is_rounded_up(both: Both) -> None:
    def script(nest: Any) -> Any:
        cells, degree = nest.Create("iaf_psc_exp", 5), nest.CreateParameter("constant", {"value": 2.5})
        nest.Connect(cells, cells, {"rule": "fixed_indegree", "indegree": degree})
        return nest.num_connections

    assert_same(*both(script))


@pytest.mark.parametrize("model", ["hh_cond_exp_traub", "ignore_and_fire"])
def test_a_neuron_that_fires_by_default_can_be_created_late(both: Both, model: str) -> None:
    def script(nest: Any) -> Any:
        nest.Connect(nest.Create("iaf_psc_exp"), recorder := nest.Create("spike_recorder"))
        nest.Simulate(150.0)
        nest.Connect(nest.Create(model), recorder)
        nest.Simulate(150.0)
        assert recorder.n_events
        return recorder.events

    assert_same(*both(script))


def test_the_environment_says_where_files_go(nest: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("NEST_DATA_PATH", "out")
    monkeypatch.setenv("NEST_DATA_PREFIX", "job-")
    Path("out").mkdir()
    nest.ResetKernel()
    nest.Create("spike_recorder", params={"record_to": "ascii"})
    nest.Simulate(1.0)
    assert Path("out/job-spike_recorder-1-0.dat").exists()


def test_a_rule_that_connects_nothing_leaves_min_delay_alone(both: Both) -> None:
    def script(nest: Any) -> Any:
        nest.SetDefaults("static_synapse", {"delay": 1.26})
        nest.Connect(cells := nest.Create("iaf_psc_exp", 2), cells)
        nest.Connect(cells, cells, {"rule": "pairwise_bernoulli", "p": 0.0}, {"delay": 0.2})
        return nest.min_delay, nest.GetDefaults("static_synapse", "delay")

    assert_same(*both(script))


def test_which_of_equally_near_nodes_is_the_center(both: Both) -> None:
    def script(nest: Any) -> Any:
        cases = product([[4, 4], [6, 2], [10, 10]], [[1.0, 1.0], [1.3, 0.7]], [False, True])
        grids = (nest.spatial.grid(shape, extent=extent, edge_wrap=wraps) for shape, extent, wraps in cases)
        return [nest.FindCenterElement(nest.Create("iaf_psc_exp", positions=it)).global_id for it in grids]

    assert_same(*both(script))


def test_asc_init_has_no_effect_as_in_nest(both: Both) -> None:
    def script(nest: Any) -> Any:
        cell = nest.Create("glif_psc", params={"after_spike_currents": True, "asc_init": [50.0, 20.0]})
        nest.Simulate(5.0)
        cell.asc_init = [10.0, 0.0]
        nest.Simulate(5.0)
        return cell.V_m

    assert_same(*both(script))
