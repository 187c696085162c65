"""Layers, masks and spatial parameters are NEST's."""

import warnings
from typing import Any

import numpy as np
import pytest

from .comparing import Both, Script, assert_same, assert_same_law, synapses, watch

BOX = {"lower_left": [-0.11, -0.23], "upper_right": [0.32, 0.14]}
SOLID = {"azimuth_angle": 25.0, "polar_angle": 40.0}
MASKS: list[dict[str, Any]] = [
    {"circular": {"radius": 0.33}, "anchor": [0.11, -0.06]},
    {"doughnut": {"inner_radius": 0.13, "outer_radius": 0.41}},
    {"rectangular": BOX},
    # Nodes lie on the edges of these two.
    {"rectangular": {"lower_left": [-3 / 14, -2 / 13], "upper_right": [2 / 14, 4 / 13]}},
    {"circular": {"radius": 4 / 14}},
    {"rectangular": {**BOX, "azimuth_angle": 30.0}},
    {"elliptical": {"major_axis": 0.83, "minor_axis": 0.37, "azimuth_angle": 60.0}},
    {"grid": {"shape": [5, 4]}, "anchor": [1, 1]},
    {"spherical": {"radius": 0.43}},
    {"box": {"lower_left": [-0.11, -0.23, -0.3], "upper_right": [0.32, 0.14, 0.3], **SOLID}},
    {"ellipsoidal": {"major_axis": 0.93, "minor_axis": 0.47, "polar_axis": 0.61, **SOLID}},
]


@pytest.mark.parametrize("mask", MASKS, ids=lambda it: next(iter(it)))
@pytest.mark.parametrize(("wraps", "on_source"), [(False, False), (True, False), (True, True)])
@pytest.mark.parametrize("is_listed", [False, True], ids=["by the ranks", "by the script"])
def test_masks(both: Both, mask: dict[str, Any], wraps: bool, on_source: bool, is_listed: bool) -> None:
    def script(nest: Any) -> Any:
        shape = [7, 6, 5] if mask.keys() & {"spherical", "box", "ellipsoidal"} else [14, 13]
        grid = nest.spatial.grid(shape, center=[0.3, -2.0, 1.0][: len(shape)], edge_wrap=wraps)
        pre, post = (nest.Create("iaf_psc_exp", positions=grid) for _ in range(2))
        rule = {"rule": "pairwise_bernoulli", "p": 1.0, "mask": mask, "use_on_source": on_source}
        nest.Connect(
            pre,
            post,
            rule,
            {"weight": nest.spatial.source_pos.x - nest.spatial.target_pos.y if is_listed else 2.0},
        )
        return synapses(nest.GetConnections())

    assert_same(*both(script))


PROFILES: dict[str, Script] = {
    "exponential": lambda nest: nest.spatial_distributions.exponential(nest.spatial.distance, beta=0.2),
    "gaussian": lambda nest: 0.7 * nest.spatial_distributions.gaussian(nest.spatial.distance, 0.1, 0.15),
    "gaussian2D": lambda nest: nest.spatial_distributions.gaussian2D(
        nest.spatial.distance.x, nest.spatial.distance.y, std_x=0.1, std_y=0.3, rho=0.4
    ),
    "gamma, above 1": lambda nest: nest.spatial_distributions.gamma(nest.spatial.distance, 2.0, 0.05),
    "gabor": lambda nest: nest.spatial_distributions.gabor(
        nest.spatial.distance.x, nest.spatial.distance.y, theta=30.0, gamma=0.7, std=0.3, lam=0.4, psi=20.0
    ),
    "linear": lambda nest: nest.math.max(1 - 3 * nest.spatial.distance, 0),
}


@pytest.mark.parametrize("name", PROFILES)
@pytest.mark.parametrize(
    "rule", [{"rule": "pairwise_bernoulli"}, {"rule": "fixed_indegree", "indegree": 12}], ids=str
)
def test_profiles(both: Both, name: str, rule: dict[str, Any]) -> None:
    def script(nest: Any) -> Any:
        points = np.random.default_rng(1).uniform(0, 1, (250, 2)).tolist()
        layer = nest.Create(
            "iaf_psc_exp", positions=nest.spatial.free(points, extent=[1.0, 1.0], edge_wrap=True)
        )
        values = {
            "weight": nest.random.normal(5, 1) * (1 - nest.spatial.distance),
            "delay": 0.3 + 4 * nest.spatial.distance.x,
        }
        nest.Connect(layer, layer, {**rule, "p": (p := PROFILES[name](nest))}, values)
        found = nest.GetConnections()
        return p.apply(layer[3], points), [
            found.distance,
            found.weight,
            found.delay,
            np.bincount(found.source)[1:],
        ]

    ours, theirs = both(script)
    assert_same(np.array(ours[0]), np.array(theirs[0]))
    assert_same_law(ours[1], theirs[1])


def test_a_sheet_gives_the_same_spikes(both: Both) -> None:
    def script(nest: Any) -> Any:
        params = {"I_e": 500 + 200 * nest.spatial.pos.x + 31 * nest.spatial.pos.y}
        layer = nest.Create(
            "iaf_psc_exp", params=params, positions=nest.spatial.grid([15, 12], edge_wrap=True)
        )
        rule = {"rule": "pairwise_bernoulli", "p": 1.0, "mask": {"rectangular": BOX}}
        nest.Connect(layer, layer, rule, {"weight": 9.0, "delay": 0.513 + 3 * nest.spatial.distance})
        nest.Connect(nest.Create("dc_generator", params={"amplitude": 99.0}), layer[5:70:3])
        read = watch(nest, layer[::2], interval=1.0)
        nest.Simulate(40.0)
        layer[3:9].set(V_m=np.linspace(-70, -60, 6), I_e=np.linspace(0, 900, 6))
        nest.Simulate(40.0)
        return read(), layer.V_m, nest.min_delay, nest.max_delay

    assert_same(*both(script))


@pytest.mark.parametrize("has_mask", [True, False])
def test_weights_by_distance_between_fixed_pairs_are_exact(both: Both, has_mask: bool) -> None:
    def script(nest: Any) -> Any:
        layer, distance = (
            nest.Create("iaf_psc_exp", positions=nest.spatial.grid([15, 12])),
            nest.spatial.distance,
        )
        pairs = {"p": 1.0, "mask": {"circular": {"radius": 0.31}}} if has_mask else {"p": distance < 0.31}
        nest.Connect(layer, layer, {"rule": "pairwise_bernoulli", **pairs}, {"weight": 3 - distance})
        return synapses(nest.GetConnections())

    assert_same(*both(script))


def test_questions_about_layers(both: Both) -> None:
    def script(nest: Any) -> Any:
        layer = nest.Create(
            "iaf_psc_exp", positions=nest.spatial.grid([5, 3], extent=[2.0, 1.0], edge_wrap=True)
        )
        disc, bar = nest.CreateMask("circular", {"radius": 0.45}), nest.CreateMask("rectangular", BOX)
        nest.Connect(
            layer, layer, {"rule": "pairwise_bernoulli", "p": 1.0, "mask": {"circular": {"radius": 0.45}}}
        )
        nest.DumpLayerNodes(layer, "nodes")
        nest.DumpLayerConnections(layer, layer, "static_synapse", "connections")
        answers = [
            nest.GetPosition(layer),
            nest.GetPosition(layer[4]),
            nest.Displacement(layer[0], layer),
            nest.Distance([[0.9, 0.1]], layer),
            nest.FindCenterElement(layer),
            nest.FindNearestElement(layer, [0.5, 0.3]),
            nest.SelectNodesByMask(layer, [0.8, 0.0], disc),
            nest.GetTargetNodes(layer[:2], layer),
            nest.GetSourceNodes(layer, layer[7]),
            sorted(map(tuple, nest.GetTargetPositions(layer[2], layer)[0])),
            [it.Inside([0.3, 0.1]) for it in (disc | bar, disc & bar, disc - bar)],
            np.loadtxt("nodes"),
            np.unique(np.loadtxt("connections"), axis=0),
        ]
        return [np.array(it, float) for it in answers], layer.spatial

    assert_same(*both(script))


@pytest.mark.parametrize("anchor", [None, [1, 2]])
def test_a_grid_mask_can_be_created(both: Both, anchor: list[int] | None) -> None:
    def script(nest: Any) -> Any:
        layer = nest.Create("iaf_psc_exp", positions=nest.spatial.grid([5, 6]))
        mask = nest.CreateMask("grid", {"shape": [2, 3]}, anchor)
        if nest.__name__ == "nest":
            # NEST 3.10 makes such objects, but its Connect fails on them.
            mask = {"grid": {"shape": [2, 3]}, "anchor": anchor or [0, 0]}
        nest.Connect(layer, layer, {"rule": "pairwise_bernoulli", "p": 1.0, "mask": mask})
        return synapses(nest.GetConnections())

    assert_same(*both(script))


def test_delays_halfway_between_two_steps_in_a_large_rule(both: Both) -> None:
    def script(nest: Any) -> Any:
        layer = nest.Create("iaf_psc_exp", positions=nest.spatial.grid([10, 10]))
        nest.Connect(
            layer,
            layer,
            {"rule": "pairwise_bernoulli", "p": 1.0},
            {"delay": 0.1 + 0.5 * nest.spatial.distance},
        )
        return synapses(nest.GetConnections())

    assert_same(*both(script))


def scattered(nest: Any, size: int) -> Any:
    points = np.random.default_rng(1).uniform(-0.5, 0.5, (size, 2))
    return nest.Create("iaf_psc_exp", positions=nest.spatial.free(points.tolist(), extent=[1.0, 1.0]))


def test_the_delay_of_a_rule_without_synapses_does_not_count(both: Both) -> None:
    def script(nest: Any) -> Any:
        far = nest.Create("iaf_psc_exp", positions=nest.spatial.grid([10, 10], center=[5.0, 0.0]))
        rule = {"rule": "pairwise_bernoulli", "p": 1.0, "mask": {"circular": {"radius": 0.1}}}
        nest.Connect(near := scattered(nest, 150), far, rule, {"delay": 0.2})
        meter = nest.Create("voltmeter", params={"interval": 0.5})
        nest.Connect(meter, near[0], syn_spec={"delay": 2.0})
        nest.Simulate(10.0)
        return nest.min_delay, nest.num_connections, meter.events

    assert_same(*both(script))


@pytest.mark.parametrize("end", ["in", "out"])
def test_a_degree_that_takes_all_nodes_has_exact_weights(both: Both, end: str) -> None:
    def script(nest: Any) -> Any:
        rule = {"rule": f"fixed_{end}degree", f"{end}degree": 120, "allow_multapses": False}
        nest.Connect(layer := scattered(nest, 120), layer, rule, {"weight": 1 + nest.spatial.distance})
        return synapses(nest.GetConnections())

    assert_same(*both(script))


def test_a_probability_far_above_1_is_1(both: Both) -> None:
    def script(nest: Any) -> Any:
        rule = {"rule": "pairwise_bernoulli", "p": 1e7 + nest.spatial.distance}
        nest.Connect(layer := scattered(nest, 400), layer, rule, {"weight": 1 + nest.spatial.distance})
        return nest.num_connections, synapses(nest.GetConnections(layer[7]))

    assert_same(*both(script))


def with_one_pair(nest: Any, distance: float) -> Any:
    """Create 2,000 nodes, of which two that no sample has are this far apart."""
    points = np.random.default_rng(1).uniform(-0.5, 0.5, (2000, 2))
    points[1:3] = [0, 0], [distance, 0]
    return nest.Create("iaf_psc_exp", positions=nest.spatial.free(points.tolist(), extent=[1.0, 1.0]))


@pytest.mark.parametrize("is_union", [False, True])
def test_a_single_pair_on_an_edge_is_found_in_a_large_layer(nest: Any, is_union: bool) -> None:
    def connect(radius: float) -> None:
        mask = nest.CreateMask("circular", {"radius": radius})
        nest.Connect(
            layer, layer, {"rule": "pairwise_bernoulli", "p": 1.0, "mask": mask | mask if is_union else mask}
        )

    layer = with_one_pair(nest, 0.03)
    with pytest.warns(nest.DifferenceWarning, match="edge"):
        connect(0.03)
    with warnings.catch_warnings(action="error"):
        connect(0.031)


def test_a_single_delay_at_a_half_step_is_found_in_a_large_rule(
    nest: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("ranvier.nest._rules._MOST_MEASURED", 0)
    rule = {"rule": "pairwise_bernoulli", "p": 1.0, "mask": {"circular": {"radius": 0.06}}}
    # NEST rounds 0.145 ms down.
    nest.resolution = 0.01
    layer = with_one_pair(nest, 0.145 - 0.125)
    with pytest.warns(nest.DifferenceWarning, match="halfway"):
        nest.Connect(layer, layer, rule, {"delay": 0.125 + nest.spatial.distance})
    with warnings.catch_warnings(action="error"):
        nest.Connect(layer, layer, rule, {"delay": 0.126 + nest.spatial.distance})
