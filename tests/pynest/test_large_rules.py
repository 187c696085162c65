"""`GetConnections` in rules of over 4 million synapses, which the script's process lists piece by piece."""

from collections import Counter
from typing import Any

import numpy as np
import pytest

from .comparing import Both, assert_same, counters, synapses


def test_some_sources_have_all_their_synapses(nest: Any) -> None:
    sources, targets = nest.Create("iaf_psc_alpha", 2100), nest.Create("iaf_psc_alpha", 2000)
    nest.Connect(sources, targets)
    assert Counter(nest.GetConnections(sources[:17]).sources()) == dict.fromkeys(range(1, 18), 2000)


def test_a_lesion_silences_just_its_sources(nest: Any) -> None:
    sources, targets = nest.Create("iaf_psc_delta", 2100), counters(nest, 2000)
    sources[:23].V_m = 0.0
    nest.Connect(sources, targets)
    nest.GetConnections(sources[:20]).weight = 0.0
    nest.Simulate(3.0)
    assert targets.V_m == pytest.approx([3.0] * 2000, abs=1e-5)


@pytest.mark.parametrize(
    ("mask", "degree"),
    [
        ({"rectangular": {"lower_left": [-7.5, -7.5], "upper_right": [7.5, 7.5]}}, 225),
        ({"circular": {"radius": 8.4}}, 221),
    ],
    ids=["square", "circle"],
)
def test_some_nodes_of_a_torus_have_all_within_their_mask(nest: Any, mask: Any, degree: int) -> None:
    grid = nest.spatial.grid([150, 150], extent=[150.0, 150.0], edge_wrap=True)
    sheet = nest.Create("iaf_psc_alpha", positions=grid)
    nest.Connect(sheet, sheet, {"rule": "pairwise_bernoulli", "p": 1.0, "mask": mask})
    found = nest.GetConnections(sheet[:40])
    assert Counter(found.sources()) == dict.fromkeys(range(1, 41), degree)
    assert max(found.distance) < 10
    assert list(map(len, nest.GetTargetNodes(sheet[:20], sheet))) == [degree] * 20


def test_a_group_has_the_synapses_and_the_learnt_weights_of_its_targets(nest: Any) -> None:
    cells = nest.Create("iaf_psc_alpha", 5000)
    cells[:200].I_e = np.linspace(1000, 4000, 200)
    rule = {"rule": "fixed_indegree", "indegree": 900}
    nest.Connect(cells, cells, rule, {"synapse_model": "stdp_synapse", "weight": 3.0})
    nest.Simulate(20.0)
    group, onto_group = (synapses(nest.GetConnections(it, cells[:300])) for it in (cells[:300], None))
    np.testing.assert_array_equal(group, onto_group[onto_group[:, 0] <= 300])
    assert len(group) == pytest.approx(300 * 900 * 300 / 5000, rel=0.05)
    assert len(np.unique(group[:, 3])) > 100


def test_every_hundredth_source_has_its_outdegree(nest: Any) -> None:
    cells = nest.Create("iaf_psc_alpha", 6000)
    nest.Connect(cells, cells, {"rule": "fixed_outdegree", "outdegree": 750})
    assert Counter(nest.GetConnections(cells[::100]).sources()) == dict.fromkeys(range(1, 6001, 100), 750)


@pytest.mark.parametrize(
    "rule",
    [
        {"rule": "all_to_all"},
        {"rule": "fixed_indegree", "indegree": 60},
        {"rule": "fixed_outdegree", "outdegree": 60},
        {"rule": "fixed_total_number", "N": 20_000},
        {"rule": "pairwise_bernoulli", "p": 0.2},
        {"rule": "pairwise_bernoulli", "p": 0.8, "mask": {"circular": {"radius": 0.27}}},
    ],
    ids=str,
)
def test_any_choice_is_the_same_from_pieces(nest: Any, monkeypatch: pytest.MonkeyPatch, rule: Any) -> None:
    """The pieces are made small here, so that a small rule has many."""
    cells = nest.Create("iaf_psc_alpha", positions=nest.spatial.grid([20, 20]))
    drawn = {"weight": nest.random.uniform(1.0, 2.0), "delay": nest.random.uniform(1.0, 2.0)}
    nest.Connect(cells, cells, rule, drawn)
    whole, random = synapses(nest.GetConnections()), np.random.default_rng(1)
    monkeypatch.setattr("ranvier.nest._synapses._LISTED_AT_ONCE", 3000)
    for counts in (16, 400), (17, 400), (399, 400), (400, 30), (150, 150), (3, 200):
        sources, targets = (np.sort(random.choice(400, it, replace=False)) + 1 for it in counts)
        found = nest.GetConnections(nest.NodeCollection(sources), nest.NodeCollection(targets))
        expected = whole[np.isin(whole[:, 0], sources) & np.isin(whole[:, 1], targets)]
        np.testing.assert_array_equal(synapses(found), expected)


@pytest.mark.parametrize("by_formula", [False, True])
def test_weights_by_distance_are_exact_where_few_nodes_have_partners(both: Both, by_formula: bool) -> None:
    """None of the nodes by which the size of this rule is estimated lies near the small layer."""

    def script(nest: Any) -> Any:
        small = nest.Create("iaf_psc_exp", positions=nest.spatial.grid([10, 10], [0.9, -0.9], [0.3, 0.3]))
        large = nest.Create("iaf_psc_exp", positions=nest.spatial.grid([40, 40], extent=[4.0, 4.0]))
        rule = {"rule": "pairwise_bernoulli", "p": 1.0, "mask": {"circular": {"radius": 0.1234}}}
        if by_formula:
            rule["p"] = nest.logic.conditional(nest.spatial.distance < 0.1111, 1.0, 0.0)
        nest.Connect(large, small, rule, {"weight": 1 - 7 * nest.spatial.distance})
        return synapses(nest.GetConnections())

    assert_same(*both(script))
