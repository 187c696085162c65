"""No known difference from NEST is silent, and what the refusal advises gives NEST's answer."""

import re
import subprocess
import sys
import warnings
from collections.abc import Callable
from itertools import product
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from .comparing import Both, assert_same, recorded, synapses
from .test_each_key import NEURONS, other_values

MANUAL = Path(__file__).parents[2] / "docs/from-nest.md"

Case = Callable[[Any, bool], Any]
"""A script that meets a difference if it is told so, and otherwise comes as near to it as it may."""

CASES: list[Any] = []


def case(difference: str) -> Callable[[Case], Case]:
    def register(script: Case) -> Case:
        CASES.append(pytest.param(difference, script, id=script.__name__))
        return script

    return register


def fan(nest: Any, size: int) -> Any:
    sources, targets = nest.Create("iaf_psc_exp", 2), nest.Create("iaf_psc_exp", size)
    nest.Connect(sources, targets)
    return nest.GetConnections(sources, targets)


@case("ORDER")
def a_list_of_weights(nest: Any, differs: bool) -> Any:
    found = fan(nest, 30)
    found.weight = np.arange(60.0) if differs else np.multiply(found.source, found.target, dtype=float)
    return synapses(found)


@case("ORDER")
def a_list_for_few_synapses(nest: Any, differs: bool) -> Any:
    cell, targets = nest.Create("iaf_psc_exp"), nest.Create("iaf_psc_exp", size := 30 if differs else 23)
    nest.Connect(cell, targets)
    nest.GetConnections().set([{"weight": float(it)} for it in range(size)])
    return synapses(nest.GetConnections())


@case("ORDER")
def a_list_with_one_value_for_each_source(nest: Any, differs: bool) -> Any:
    (found := fan(nest, 30)).delay = np.repeat([1.0, 2.0], [20, 40] if differs else 30)
    return synapses(found)


@case("ORDER")
def a_slice(nest: Any, differs: bool) -> Any:
    (found := fan(nest, 30))[: 20 if differs else 30].weight = 0.0
    return synapses(found)


@case("ORDER")
def a_loop(nest: Any, differs: bool) -> Any:
    for at, one in enumerate(found := fan(nest, 30)):
        one.weight = float(at if differs else one.target)
    return synapses(found)


@case("ORDER")
def a_loop_that_treats_a_sources_synapses_alike(nest: Any, differs: bool) -> Any:
    for at, one in enumerate(found := fan(nest, 30)):
        if one.source == 2 and not (differs and at == 40):
            one.set(weight=0.0, delay=2.0)
    nest.Simulate(1.0)
    return synapses(found)


@case("ORDER")
def a_loop_that_ends_early(nest: Any, differs: bool) -> Any:
    for one in (found := fan(nest, 30))[: 20 if differs else 30]:
        one.weight = 0.0
    nest.Simulate(1.0)
    return synapses(found)


@case("ORDER")
def a_list_after_equal_weights_were_read(nest: Any, differs: bool) -> Any:
    found = fan(nest, 30)
    found.weight = np.multiply(found.weight, np.arange(60.0) if differs else 2.0)
    return synapses(found)


@case("ORDER")
def a_list_after_the_collection_was_printed(nest: Any, differs: bool) -> Any:
    (found := fan(nest, 30)).print_full = True
    assert str(found)
    found.weight = np.arange(60.0) if differs else np.array(found.target, float)
    return synapses(found)


@case("ORDER")
def a_list_after_one_source_of_a_rule_was_read(nest: Any, differs: bool) -> Any:
    nest.Connect(
        more := nest.Create("iaf_psc_exp", 50),
        more,
        {"rule": "fixed_indegree", "indegree": 50, "allow_multapses": False},
    )
    found = nest.GetConnections(more)
    assert (nest.GetConnections(more[0]) if differs else found).target
    found.weight = np.arange(2500.0) if differs else np.array(found.target, float)
    return synapses(found)


@case("ORDER")
def weights_by_source_on_threads(nest: Any, differs: bool) -> Any:
    nest.local_num_threads = 2
    found = fan(nest, 30)
    found.weight = np.repeat([1.0, 2.0], 30) if differs else np.array(found.source, float)
    return synapses(found)


@case("ORDER")
def a_list_for_a_generator_on_threads(nest: Any, differs: bool) -> Any:
    nest.local_num_threads = 2 if differs else 1
    nest.Connect(nest.Create("poisson_generator"), nest.Create("iaf_psc_exp", 60))
    (found := nest.GetConnections()).weight = np.arange(60.0)
    return synapses(found)


@case("PREPARED")
def a_set_between_runs(nest: Any, differs: bool) -> Any:
    cell = nest.Create("iaf_psc_exp", params={"I_e": 300.0})
    with nest.RunManager():
        nest.Run(5.0)
        cell.set(I_e=200.0, tau_m=20.0 if differs else 10.0)
        nest.Run(5.0)
    return cell.V_m


@case("PREPARED")
def a_connect_between_runs(nest: Any, differs: bool) -> Any:
    cells, recorder = nest.Create("iaf_psc_exp", 2, {"I_e": [900.0, 0.0]}), nest.Create("spike_recorder")
    with nest.RunManager():
        nest.Run(5.0)
        nest.Connect(cells[0], cells[1] if differs else recorder, syn_spec={"delay": 0.1})
        nest.Run(20.0)
    return cells.V_m, recorder.n_events


@case("LATE_CONNECT")
def a_connect_after_simulate(nest: Any, differs: bool) -> Any:
    """The one spike is fired at 5.4 ms."""
    cells = nest.Create("iaf_psc_exp", 4, {"I_e": [0.0, 900.0, 0.0, 0.0]})
    nest.Connect(cells[1], cells[2], syn_spec={"weight": 100.0})
    nest.Simulate(6.0)
    if not differs:
        nest.Simulate(1.0)
    nest.Connect(cells[0], cells[3], syn_spec={"weight": 100.0})
    nest.Simulate(4.0)
    return cells.V_m


def a_connect_after_a_spike(*, is_recorded: bool, stops: list[float]) -> Case:
    """The one spike is fired at 5.4 ms, and NEST delivers it when it goes on from 6 ms."""

    def script(nest: Any, differs: bool) -> Any:
        cells = nest.Create("iaf_psc_exp", 4, {"I_e": [0.0, 900.0, 0.0, 0.0]})
        nest.Connect(cells[1], cells[2], syn_spec={"weight": 100.0})
        if is_recorded:
            nest.Connect(cells, nest.Create("spike_recorder"))
        for stop in *stops, 6.0 if differs else 6.1:
            nest.Simulate(round(stop - nest.biological_time, 1))
        nest.Connect(cells[0], cells[3], syn_spec={"weight": 100.0})
        nest.Simulate(4.0)
        return cells.V_m

    script.__name__ = f"a spike, {is_recorded=}, {stops=}"
    return script


for _is_recorded, _stops in product([False, True], [[], [2.0, 5.7]]):
    case("LATE_CONNECT")(a_connect_after_a_spike(is_recorded=_is_recorded, stops=_stops))


def after_a_silence(model: str, change: dict[str, float], rate: float = 0.01) -> Case:
    def script(nest: Any, differs: bool) -> Any:
        times = [[10.0, 5050.0], [10.0, 2500.0, 4400.0, 5050.0]]
        cues = nest.Create("spike_train_injector", params={"spike_times": times[not differs]})
        cell = nest.Create("iaf_psc_exp", params={"I_e": 500.0})
        nest.Connect(cues, cell, syn_spec={"synapse_model": model, "weight": 50.0, "lambda": rate})
        nest.Simulate(5000.3)
        nest.GetConnections(cues).set(change)
        nest.Simulate(100.0)
        return nest.GetConnections(cues).weight

    script.__name__ = f"{model} {change}"
    return script


for _model in "stdp_nn_symm_synapse", "stdp_nn_restr_synapse", "stdp_nn_pre_centered_synapse":
    case("NEAREST_NEIGHBOUR")(after_a_silence(_model, {"weight": 10.0}))
    case("NEAREST_NEIGHBOUR")(after_a_silence(_model, {"lambda": 0.05}, rate=0.0))
case("NEAREST_NEIGHBOUR")(after_a_silence("stdp_nn_symm_synapse", {"mu_plus": 0.5}))


def modulated(nest: Any, interval: int = 1, room: float = 100.0) -> Any:
    """Connect dopamine synapses, with a `min_delay` of 2 ms."""
    random = np.random.default_rng(1)
    trains = [{"spike_times": np.unique(random.integers(1, 1500, 40)) / 10} for _ in range(7)]
    cues, volume = nest.Create("spike_train_injector", 7, trains), nest.Create("volume_transmitter")
    volume.deliver_interval = interval
    nest.Connect(cues[:2], volume, syn_spec={"delay": 2.0})
    cells = nest.Create("iaf_psc_exp", 5, {"I_e": np.linspace(500, 9000, 5), "t_ref": 0.5})
    shared = {"volume_transmitter": volume, "b": 0.1, "Wmin": 100 - room, "Wmax": 100 + room}
    nest.SetDefaults("stdp_dopamine_synapse", shared | {"A_plus": 0.01, "A_minus": 0.015})
    nest.Connect(
        cues[2:], cells, syn_spec={"synapse_model": "stdp_dopamine_synapse", "weight": 100.0, "delay": 3.0}
    )
    return nest.GetConnections(target=cells)


@case("DOPAMINE_CHANGE")
def a_new_a_plus(nest: Any, differs: bool) -> Any:
    found = modulated(nest)
    nest.Simulate(25.5 if differs else 26.0)
    nest.SetDefaults("stdp_dopamine_synapse", {"A_plus": 0.02})
    nest.Simulate(41.3)
    nest.SetDefaults("stdp_dopamine_synapse", {"A_minus": 0.02})
    nest.Simulate(40.0)
    return synapses(found)


@case("DOPAMINE_CHANGE")
def a_new_weight_at_a_bound(nest: Any, differs: bool) -> Any:
    found = modulated(nest, room=0.02)
    nest.Simulate(101.5 if differs else 102.0)
    found.weight = 100.0
    nest.Simulate(2.5)
    return synapses(found)


@case("DELIVER_INTERVAL")
def a_long_interval(nest: Any, differs: bool) -> Any:
    found = modulated(nest, 3 if differs else 76)
    nest.Simulate(150.0)
    return synapses(found)


@case("BESIDE_DOPAMINE")
def another_rule_onto_the_same_neurons(nest: Any, differs: bool) -> Any:
    cells = nest.Create("iaf_psc_exp", 5, {"I_e": [2775.0, 421.0, 598.0, 390.0, 2050.0]})
    volume = nest.Create("volume_transmitter", params={"deliver_interval": 1 if differs else 1000})
    nest.SetDefaults("stdp_dopamine_synapse", {"volume_transmitter": volume})
    for model in "stdp_dopamine_synapse", "stdp_synapse":
        nest.Connect(cells, cells, syn_spec={"synapse_model": model, "weight": 20.0, "delay": 2.0})
    nest.Simulate(300.0)
    return synapses(nest.GetConnections(synapse_model="stdp_synapse"))


@case("CLOPATH")
def a_short_max_delay(nest: Any, differs: bool) -> Any:
    nest.set(min_delay=1.0, max_delay=1.8 if differs else 1.9)
    cue = nest.Create("spike_train_injector", params={"spike_times": np.arange(200, 4000, 101) / 10})
    cell = nest.Create("aeif_psc_delta_clopath", params={"I_e": 500.0})
    nest.Connect(cue, cell, syn_spec={"synapse_model": "clopath_synapse", "weight": 0.5})
    nest.Simulate(400.0)
    return round(nest.GetConnections().weight, 5)


@case("NMDA_OFFSETS")
def spikes_with_a_jump(nest: Any, differs: bool) -> Any:
    cell, recorder = nest.Create("iaf_bw_2001"), nest.Create("spike_recorder")
    nest.Connect(nest.Create("dc_generator", params={"amplitude": 900.0}), cell)
    nest.Connect(cell, recorder)
    recorder.time_in_steps = not differs
    nest.Simulate(100.0)
    assert recorder.n_events
    assert differs or ("offsets" in recorder.events) == (nest.__name__ == "nest")
    return recorder.events["times"]


@case("PULSE_PACKET")
def a_simulate_within_a_packet(nest: Any, differs: bool) -> Any:
    packet = nest.Create("pulsepacket_generator", params={"pulse_times": [10.2], "activity": 5})
    nest.Connect(packet, cell := nest.Create("iaf_psc_exp"))
    nest.Simulate(10.5 if differs else 11.5)
    nest.Simulate(5.0)
    return cell.V_m


@case("PULSE_PACKET")
def a_pause_within_a_packet(nest: Any, differs: bool) -> Any:
    pulse = {"pulse_times": [10.0], "activity": 200, "sdev": 0.5, "stop": 10.0}
    nest.Connect(
        packet := nest.Create("pulsepacket_generator", params=pulse),
        recorder := nest.Create("spike_recorder"),
    )
    nest.Simulate(20.0)
    before = recorder.n_events
    packet.set({"stop": 40.0} | ({} if differs else {"pulse_times": [10.0]}))
    nest.Simulate(10.0)
    return recorder.n_events - before


@case("PULSE_PACKET")
def a_pause_just_before_a_packet_without_spread(nest: Any, differs: bool) -> Any:
    pulse = {"pulse_times": [9.0 if differs else 10.0], "activity": 3, "origin": 2.0, "stop": 7.0}
    read = recorded(nest, packet := nest.Create("pulsepacket_generator", params=pulse))
    nest.Simulate(20.0)
    packet.stop = 40.0
    nest.Simulate(10.0)
    return read()


@case("PULSE_PACKET")
def a_pause_that_takes_two_calls(nest: Any, differs: bool) -> Any:
    pulse = {"pulse_times": [24.8], "activity": 3}
    read = recorded(nest, packet := nest.Create("pulsepacket_generator", params=pulse))
    nest.Simulate(24.8 if differs else 26.0)
    packet.stop = 18.0
    packet.origin = nest.biological_time
    nest.Simulate(6.0)
    return read()


def sheet_with_delays(nest: Any, p: float, model: str = "static_synapse") -> None:
    """Only two neighbours of many have the shortest delay."""
    points = [[float(it), 0.0] for it in range(100)]
    points[3][0] = 2.1
    cells = nest.Create("iaf_psc_exp", positions=nest.spatial.free(points, extent=[100.0, 1.0]))
    synapse = {"synapse_model": model, "delay": 0.51 + nest.spatial.distance}
    nest.Connect(cells, cells, {"rule": "pairwise_bernoulli", "p": p, "allow_autapses": False}, synapse)


@case("ESTIMATED_DELAYS")
def delays_of_random_pairs(nest: Any, differs: bool) -> Any:
    sheet_with_delays(nest, 0.999 if differs else 1.0)
    return nest.min_delay, nest.max_delay


@case("ESTIMATED_DELAYS")
def delays_of_plastic_synapses(nest: Any, differs: bool) -> Any:
    if not differs:
        nest.set(min_delay=0.5, max_delay=100.0)
    sheet_with_delays(nest, 1.0, "stdp_synapse")
    return nest.min_delay, nest.max_delay


@case("PART_OF_A_LAYER")
def two_parts_of_a_layer(nest: Any, differs: bool) -> Any:
    layer = nest.Create("iaf_psc_exp", positions=nest.spatial.grid([4, 4]))
    rule = {"rule": "pairwise_bernoulli", "p": 1.0, "mask": {"circular": {"radius": 0.6}}}
    for sources in layer[:12], layer[12:]:
        nest.Connect(sources, layer, rule | {"use_on_source": differs})
    return synapses(nest.GetConnections())


@case("ROUNDED_WEIGHTS")
def weights_by_distance(nest: Any, differs: bool) -> Any:
    cells = nest.Create("iaf_psc_exp", positions=nest.spatial.grid([9, 9]))
    for targets in [cells] if differs else [cells[it : it + 9] for it in range(0, 81, 9)]:
        nest.Connect(
            cells, targets, {"rule": "pairwise_bernoulli", "p": 1.0}, {"weight": 3 - nest.spatial.distance}
        )
    return synapses(nest.GetConnections())


def masked(nest: Any, extent: float, radius: float) -> Any:
    layer = nest.Create("iaf_psc_exp", positions=nest.spatial.grid([21, 21], extent=[extent, extent]))
    mask = {"circular": {"radius": radius}}
    nest.Connect(layer, layer, {"rule": "pairwise_bernoulli", "p": 1.0, "mask": mask})
    return nest.num_connections


@case("MASK_EDGE")
def an_edge_through_nodes(nest: Any, differs: bool) -> Any:
    return masked(nest, 2.1, 0.3 if differs else 0.301)


@case("MASK_EDGE")
def an_edge_with_exact_numbers(nest: Any, differs: bool) -> Any:
    return masked(nest, 2.1, 0.3) if differs else masked(nest, 21.0, 3.0)


@case("MASK_EDGE")
def edges_that_meet_on_a_torus(nest: Any, differs: bool) -> Any:
    layer = nest.Create("iaf_psc_exp", positions=nest.spatial.grid([8, 8], extent=[8.0, 8.0], edge_wrap=True))
    mask = {"circular": {"radius": 4.0 if differs else 3.0}}
    nest.Connect(layer, layer, {"rule": "pairwise_bernoulli", "p": 1.0, "mask": mask})
    return nest.num_connections


@case("HALF_STEPS")
def delays_at_half_steps(nest: Any, differs: bool) -> Any:
    cells = nest.Create("iaf_psc_exp", positions=nest.spatial.grid([60, 1], extent=[60.0, 1.0]))
    delay = (0.15 if differs else 0.151) + 0.7 * nest.spatial.distance
    nest.Connect(cells, cells, {"rule": "pairwise_bernoulli", "p": 1.0}, {"delay": delay})
    return synapses(nest.GetConnections())


def scattered(nest: Any, size: int, dimensions: int = 2) -> Any:
    points = np.random.default_rng(1).uniform(-0.5, 0.5, (size, dimensions))
    return nest.Create("iaf_psc_exp", positions=nest.spatial.free(points.tolist(), extent=[1.0] * dimensions))


BAR = {"lower_left": [-0.3, -0.05], "upper_right": [0.3, 0.05]}


@case("TURNED_BOX")
def a_turned_bar(nest: Any, differs: bool) -> Any:
    mask = {"rectangular": BAR | {"azimuth_angle": 45.0 if differs else 0.0}}
    nest.Connect(
        layer := scattered(nest, 1000), layer, {"rule": "pairwise_bernoulli", "p": 1.0, "mask": mask}
    )
    return nest.num_connections


@case("TURNED_BOX")
def a_selection_by_a_turned_bar(nest: Any, differs: bool) -> Any:
    layer, mask = (
        scattered(nest, 1000),
        nest.CreateMask("rectangular", BAR | {"azimuth_angle": 45.0 * differs}),
    )
    return [len(nest.SelectNodesByMask(layer, [it, it], mask)) for it in np.linspace(-0.2, 0.2, 9).tolist()]


def arrays(nest: Any, targets: list[int], **flags: bool) -> Any:
    nest.Create("iaf_psc_exp", 4)
    rule = {"rule": "one_to_one", **flags}
    nest.Connect(np.array([1, 2, 3]), np.array(targets), rule, {"weight": np.array([3.0, 4.0, 5.0])})
    return synapses(nest.GetConnections())


@case("FLAGS_OF_ARRAYS")
def arrays_without_autapses(nest: Any, differs: bool) -> Any:
    return arrays(nest, [1 if differs else 2, 3, 4], allow_autapses=False)


@case("FLAGS_OF_ARRAYS")
def symmetric_arrays(nest: Any, differs: bool) -> Any:
    return arrays(nest, [2, 3, 4], make_symmetric=differs)


@case("SKIPPED_VALUE")
def an_autapse_that_is_left_out(nest: Any, differs: bool) -> Any:
    cells, rule = nest.Create("iaf_psc_exp", 5), {"rule": "one_to_one", "allow_autapses": False}
    sources, targets = ([0, 1, 2], [0, 3, 4]) if differs else ([0, 1, 4], [2, 3, 4])
    nest.Connect(cells[sources], cells[targets], rule, {"weight": np.array([1.0, 2.0, 3.0])})
    return synapses(nest.GetConnections())


def found_early(nest: Any, later_model: str) -> Any:
    a, b = nest.Create("iaf_psc_exp", 3), nest.Create("iaf_psc_exp", 3)
    nest.Connect(b, a, "one_to_one", {"weight": 2.0})
    found = nest.GetConnections(b, a)
    nest.Connect(a, b, "one_to_one", {"weight": 3.0, "synapse_model": later_model})
    nest.Connect(a, nest.Create("spike_recorder"))
    return found


@case("OLD_COLLECTION")
def setting_an_old_collection(nest: Any, differs: bool) -> Any:
    found = found_early(nest, "static_synapse" if differs else "stdp_synapse")
    nest.Simulate(10.0)
    found.weight = 7.0
    return synapses(nest.GetConnections())


@case("OLD_COLLECTION")
def reading_an_old_collection(nest: Any, differs: bool) -> Any:
    found = found_early(nest, "static_synapse")
    if differs:
        nest.GetConnections()
    return found.weight


@case("TRANSMITTER_COPIES")
def connections_to_a_transmitter(nest: Any, differs: bool) -> Any:
    nest.local_num_threads = 3
    nest.Connect(nest.Create("parrot_neuron", 2), nest.Create("volume_transmitter"))
    return len(nest.GetConnections()) if differs else nest.num_connections


@case("SHORT_CLAMP")
def a_short_clamp(nest: Any, differs: bool) -> Any:
    values = {"I_e": np.linspace(1000, 3000, 20), "t_clamp": 0.1 if differs else 0.5}
    spikes = recorded(nest, nest.Create("aeif_psc_delta_clopath", 20, values))
    nest.Simulate(300.0)
    return spikes()


@case("WAVEFORM_RELAXATION")
def gap_junctions(nest: Any, differs: bool) -> Any:
    nest.use_wfr = differs
    cells = nest.Create("hh_psc_alpha_gap", 2, {"I_e": [0.0, 50.0]})
    nest.Connect(cells, cells, syn_spec={"synapse_model": "gap_junction", "weight": 20.0})
    nest.Simulate(5.0)
    return cells.V_m


def rate_units(nest: Any, first_ms: float, then: Callable[[], Any]) -> Any:
    units = nest.Create("lin_rate_ipn", 2, {"sigma": 0.0, "rate": 1.0})
    nest.Connect(units, units, syn_spec={"synapse_model": "rate_connection_delayed", "delay": 2.0})
    nest.Simulate(first_ms)
    then()
    nest.Simulate(10.0)
    return units.rate


@case("LOST_VALUES")
def a_new_node_among_rate_units(nest: Any, differs: bool) -> Any:
    return rate_units(nest, 4.0, lambda: differs and nest.Create("multimeter"))


@case("LOST_VALUES")
def a_new_connection_among_rate_units(nest: Any, differs: bool) -> Any:
    ends = nest.Create("iaf_psc_exp"), nest.Create("spike_recorder")
    return rate_units(nest, 4.0, lambda: differs and nest.Connect(*ends, syn_spec={"delay": 2.0}))


@case("LOST_VALUES")
def a_pause_of_rate_units(nest: Any, differs: bool) -> Any:
    return rate_units(nest, 3.0 if differs else 4.0, lambda: None)


@pytest.fixture(autouse=True)
def _all_rules_are_large(nest: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("ranvier.nest._rules._MOST_MEASURED", 0)


@pytest.fixture
def table(nest: Any) -> Any:
    return sys.modules["ranvier.nest._differences"].Difference


def test_the_manual_has_the_table_of_the_code(table: Any) -> None:
    section = MANUAL.read_text().split("\n### Other numbers\n")[1].split("\n#")[0]
    rows = [line.split(" | ") for line in section.splitlines() if line.startswith("| ")][1:]
    answers = [(f"| {it.call}", "a warning" if it.only_warns else "refused") for it in table]
    assert [(row[0], row[1]) for row in rows] == answers
    assert {it.values[0] for it in CASES} == {it.name for it in table}


@pytest.mark.parametrize(("difference", "script"), CASES)
def test_a_difference_is_loud(nest: Any, both: Both, table: Any, difference: str, script: Case) -> None:
    row = table[difference]
    words = max(re.split(r"\{.*?\}", row.problem), key=len)
    warning = pytest.warns(nest.DifferenceWarning, match=words)
    with warning if row.only_warns else pytest.raises(nest.Unsupported, match=words):
        script(nest, True)
    nest.ResetKernel()
    nest.setup(strict=False, threads=1)
    with pytest.warns(nest.DifferenceWarning, match=words) as caught:
        ours, theirs = both(lambda it: script(it, True))
    assert {it.filename for it in caught if it.category is nest.DifferenceWarning} == {__file__}
    with pytest.raises(AssertionError):
        assert_same(ours, theirs)


@pytest.mark.parametrize(("difference", "script"), CASES)
def test_the_nearest_script_gives_nests_answer(nest: Any, both: Both, difference: str, script: Case) -> None:
    with warnings.catch_warnings(action="error", category=nest.DifferenceWarning):
        assert_same(*both(lambda it: script(it, False)))


@pytest.mark.parametrize(
    "line",
    [
        "nest.GetConnections(cells, cells).set(weight=np.arange(36.0))",
        "nest.GetConnections(cells, cells)[3].weight = 900.0",
        "nest.Connect(cells, cells, syn_spec={'weight': 900.0})",
        "nest.SetDefaults('stdp_dopamine_synapse', {'A_minus': 1.0, 'A_plus': 1.0})",
        "found.weight = 150.0",
        "nest.Simulate(1000.0)",
        "with nest.RunManager(): cells.set(I_e=0.0, C_m=100.0)",
        "with nest.RunManager(): nest.Create('iaf_psc_exp')",
    ],
)
def test_a_refusal_changes_nothing(nest: Any, line: str) -> None:
    results = []
    for tries in False, True:
        nest.ResetKernel()
        found, cells = modulated(nest), nest.Create("iaf_psc_exp", 6, {"I_e": 900.0})
        nest.CopyModel(
            "stdp_dopamine_synapse",
            "slow",
            {"volume_transmitter": (volume := nest.Create("volume_transmitter"))},
        )
        volume.deliver_interval = 100
        nest.Connect(cells[0], nest.Create("iaf_psc_exp"), syn_spec={"synapse_model": "slow", "delay": 2.0})
        nest.Connect(cells, cells, syn_spec={"delay": 2.0})
        nest.Simulate(25.5)
        if tries:
            with pytest.raises(nest.Unsupported, match="strict=False"):
                exec(line, {"nest": nest, "np": np, "cells": cells, "found": found})
        nest.Simulate(30.0)
        results.append([synapses(nest.GetConnections()), cells.V_m, nest.network_size, nest.biological_time])
    assert_same(results[0], results[1], within=0)


def set_between_runs(nest: Any, both: Both, build: Callable[[Any], Any], values: dict[str, Any]) -> set[str]:
    """Compare a script that sets each value which is not refused, and return their names."""

    def script(nest: Any) -> Any:
        node, meter = build(nest)
        with nest.RunManager():
            nest.Run(20.0)
            for name in list(values):
                try:
                    node.set({name: values[name]})
                except NotImplementedError:
                    del values[name]
            nest.Run(40.0)
        return meter.events

    assert_same(*both(script), within=1e-3)
    return set(values)


@pytest.mark.parametrize("model", NEURONS)
def test_a_neurons_value_between_runs_acts_as_in_nest_or_is_refused(
    nest: Any, both: Both, model: str
) -> None:
    known = both(lambda it: it.GetDefaults(model))[1].keys() - {"lambda_0", "E_sfa", "I_stc"}
    values = {key: it for key, it in other_values(nest, model).items() if key in known}
    values = {key: it for key, it in values.items() if not re.match("I_(AMPA|GABA|NMDA)|threshold_", key)}
    port = int(any(it in model for it in ("multisynapse", "glif", "bw")))

    def build(nest: Any) -> Any:
        cell = nest.Create(model, params={"lambda_0": 0.0} if model.startswith("gif") else None)
        current = nest.Create("dc_generator", 1, {"amplitude": 12.0 if model == "izhikevich" else 1500.0})
        cue = nest.Create("spike_generator", params={"spike_times": [2.0, 25.0, 33.0]})
        nest.Connect(current, cell)
        for weight in 30.0, 10.0 if port else -20.0:
            nest.Connect(cue, cell, syn_spec={"weight": weight, "receptor_type": port})
        nest.Connect(meter := nest.Create("voltmeter"), cell)
        return cell, meter

    assert set_between_runs(nest, both, build, values) >= {"V_m", "I_e", "E_L", "V_reset"} & known


@pytest.mark.parametrize(
    ("model", "first", "taken", "refused"),
    [
        ("dc_generator", {}, {"amplitude": 50.0}, {"start": 30.0, "stop": 40.0, "origin": 25.0}),
        ("ac_generator", {"frequency": 20.0}, {"offset": 50.0}, {"amplitude": 9.0, "phase": 9.0}),
        ("noise_generator", {}, {"mean": 50.0}, {"dt": 2.0}),
        ("spike_generator", {}, {"spike_times": [30.0]}, {"stop": 25.0}),
        ("poisson_generator", {}, {}, {"rate": 900.0}),
        ("mip_generator", {}, {"p_copy": 0.5}, {"rate": 900.0}),
    ],
)
def test_so_does_a_generators(
    nest: Any, both: Both, model: str, first: Any, taken: Any, refused: Any
) -> None:
    def build(nest: Any) -> Any:
        generator, meter = nest.Create(model, params=first or None), nest.Create("voltmeter")
        nest.Connect(generator + meter, nest.Create("iaf_psc_exp"))
        return generator, meter

    assert set_between_runs(nest, both, build, taken | refused) == taken.keys()


def test_weights_that_were_read_can_be_set_through_another_collection(both: Both) -> None:
    def script(nest: Any) -> Any:
        cells = nest.Create("iaf_psc_exp", 50, {"I_e": np.linspace(500, 900, 50)})
        nest.Connect(cells, cells, syn_spec="stdp_synapse")
        nest.Simulate(50.0)
        doubled = 2 * np.array(nest.GetConnections().weight)
        nest.GetConnections().weight = doubled
        return synapses(nest.GetConnections())

    assert_same(*both(script))


def test_a_position_is_trusted_once_the_targets_were_read(nest: Any) -> None:
    """Nothing tells whether the script has worked the 3 out. The synapse that it has read there is set."""
    found = fan(nest, 30)
    source, target = found.source[3], found.target[3]
    found[3].weight = 0.0
    rows = synapses(nest.GetConnections())
    assert rows[rows[:, 3] == 0, :2].tolist() == [[source, target]]


def test_the_whole_status_leaves_out_estimated_delays(nest: Any) -> None:
    sheet_with_delays(nest, 0.9)
    assert {"resolution", "min_delay", "max_delay"} & nest.GetKernelStatus().keys() == {"resolution"}


def test_text_files_begin_anew_with_each_simulate_as_nests_do(both: Both) -> None:
    def script(nest: Any) -> Any:
        nest.overwrite_files = True
        recorder = nest.Create("spike_recorder", params={"record_to": "ascii"})
        nest.Connect(nest.Create("iaf_psc_exp", params={"I_e": 900.0}), recorder)
        nest.Simulate(20.0)
        with nest.RunManager():
            nest.Run(20.0)
            nest.Run(20.0)
        return np.loadtxt(recorder.filenames[0], skiprows=3), recorder.n_events

    with pytest.warns(UserWarning, match="begins a recorder's files anew"):
        assert_same(*both(script))


def test_the_command_takes_the_option(tmp_path: Path) -> None:
    (script := tmp_path / "script.py").write_text("import nest\nnest.Prepare()\nnest.Create('iaf_psc_exp')")
    for flags, code, said in ([], 1, "Unsupported"), (["--no-strict"], 0, "script.py:3: DifferenceWarning"):
        command = [sys.executable, "-m", "ranvier.nest", *flags, str(script)]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        assert (done.returncode, said in done.stderr) == (code, True)
