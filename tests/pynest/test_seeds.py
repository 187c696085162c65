"""A seed decides the same bits on any CPU and with any NumPy."""

from contextlib import nullcontext
from hashlib import sha256
from typing import Any

import numpy as np
import pytest

import ranvier as rv

from .comparing import Both, assert_same, recorded, synapses
from .test_laws import GENERATORS


def digest(*columns: Any) -> str:
    return sha256(np.concatenate(columns).astype("<f8").tobytes()).hexdigest()[:16]


def test_the_bits_of_parameters_are_pinned(nest: Any) -> None:
    x, y, profiles = nest.spatial.pos.x, nest.spatial.pos.y, nest.spatial_distributions
    values = [
        it(x) for it in (nest.math.exp, nest.math.sin, nest.math.cos, profiles.gaussian, profiles.exponential)
    ]
    values += [x**1.7, profiles.gamma(x, 2.5, 0.7), profiles.gaussian2D(x, y), profiles.gabor(x, y, 20.0)]
    values += [getattr(nest.random, it)() for it in ("normal", "lognormal", "exponential")]
    layer = nest.Create("iaf_psc_exp", 500, positions=nest.spatial.free([nest.random.uniform(0, 3)] * 2))
    assert digest(*(it.apply(layer) for it in values)) == "266b64246e481f82"


def test_the_pairs_and_the_trains_that_the_script_draws_are_pinned(nest: Any) -> None:
    cells = nest.Create("iaf_psc_exp", 20)
    nest.Connect(cells, cells, {"rule": "fixed_indegree", "indegree": 5, "allow_multapses": False})
    nest.Connect(cells, cells, {"rule": "fixed_total_number", "N": 50})
    nest.Connect(cells, cells, {"rule": "pairwise_poisson", "pairwise_avg_num_conns": 0.3})
    read = recorded(nest, sum(nest.Create(model, 5, params) for model, params in GENERATORS.items()))
    nest.Simulate(300.0)
    events = (np.round(it, 6) for it in read().values())
    assert digest(synapses(nest.GetConnections(cells)).ravel(), *events) == "7b5fd595b5a53cc8"


@pytest.mark.parametrize("size", [30, 150], ids=["listed", "a rule"])
def test_the_same_seed_before_two_equal_rules_gives_the_same_pairs(both: Both, size: int) -> None:
    def script(nest: Any) -> Any:
        inputs, seen = nest.Create("iaf_psc_exp", size), []
        for seed, draws_between in (5, False), (5, False), (None, False), (6, False), (5, True):
            if seed:
                nest.rng_seed = seed
            cells = nest.Create("iaf_psc_exp", size, {"I_e": nest.random.uniform() if draws_between else 0.0})
            nest.Connect(
                inputs, cells, {"rule": "fixed_indegree", "indegree": 20}, {"weight": nest.random.normal()}
            )
            seen.append(synapses(nest.GetConnections(inputs, cells))[:, [0, 3]])
        return [np.array_equal(it, seen[0]) for it in seen[1:]]

    ours, theirs = both(script)
    assert theirs == [True, False, False, False]
    assert_same(ours, theirs)


def test_the_same_seed_gives_two_spatial_rules_the_same_pairs(both: Both) -> None:
    def script(nest: Any) -> Any:
        grid, rule = nest.spatial.grid([15, 15]), {"p": 0.5, "mask": {"circular": {"radius": 0.31}}}
        sources, *twins = (nest.Create("iaf_psc_exp", positions=grid) for _ in range(3))
        sources.I_e = 900.0
        for targets in twins:
            nest.rng_seed = 5
            nest.Connect(sources, targets, {"rule": "pairwise_bernoulli", **rule})
        nest.Simulate(10.0)
        return [(nest.GetConnections(sources, it).source, it.V_m) for it in twins]

    for left, right in both(script):
        assert_same(left, right)


def test_the_seed_before_a_rule_alone_decides_its_synapses(both: Both) -> None:
    def parts(nest: Any, first_seed: int) -> Any:
        nest.ResetKernel()
        groups = [nest.Create("iaf_psc_exp", 100, {"I_e": np.linspace(800, 1200, 100)}) for _ in range(2)]
        for seed, cells in zip((first_seed, 77), groups, strict=True):
            nest.rng_seed = seed
            nest.Connect(cells, cells, {"rule": "fixed_indegree", "indegree": 50})
        nest.rng_seed = first_seed + 5
        nest.Simulate(10.0)
        return [it for cells in groups for it in (cells.V_m, nest.GetConnections(cells).target)]

    for same in both(lambda nest: [a == b for a, b in zip(parts(nest, 1), parts(nest, 2), strict=True)]):
        assert same == [False, False, True, True]


def test_the_seed_before_simulate_decides_the_noise_and_no_synapse(both: Both) -> None:
    def voltages(nest: Any, wiring: int, noise: int) -> Any:
        nest.ResetKernel()
        nest.rng_seed = wiring
        sources, *targets = (nest.Create("iaf_psc_exp", 100) for _ in range(5))
        (noisy, wired, depressed, failing), sources.I_e = targets, 900.0
        nest.Connect(nest.Create("poisson_generator", params={"rate": 900.0}), noisy)
        nest.Connect(
            sources, wired, {"rule": "fixed_indegree", "indegree": 30}, {"weight": nest.random.uniform()}
        )
        nest.Connect(
            sources[0], depressed, syn_spec={"synapse_model": "tsodyks_synapse", "U": nest.random.uniform()}
        )
        if may_fail:
            nest.Connect(sources, failing, syn_spec={"synapse_model": "bernoulli_synapse", "p_transmit": 0.5})
        nest.rng_seed = noise
        nest.Simulate(10.0)
        return [it.V_m for it in targets]

    def agreements(nest: Any) -> Any:
        first, *others = (voltages(nest, *it) for it in ((1, 9), (2, 9), (1, 8), (9, 9)))
        return [[a == b for a, b in zip(first, it, strict=True)] for it in others]

    for may_fail in False, True:
        ours, theirs = both(agreements)
        assert ours[0][:3] == theirs[0][:3] == [True, False, False]
        assert ours[2][:3] == theirs[2][:3] == [True, False, False]
        assert ours[1] == theirs[1] == [False, True, True, not may_fail]


def test_a_stored_model_refuses_another_seed_if_its_script_has_drawn_values(nest: Any) -> None:
    nest.Create("iaf_psc_exp", 2, {"V_m": nest.random.uniform(-70, -60)})
    nest.Simulate(1.0)
    with pytest.raises(rv.RanvierError, match="seed"):
        rv.run(nest.get_run().model, duration=1, seed=2, threads=1, progress=False)


@pytest.mark.parametrize("time", [0.0, 1.0])
@pytest.mark.parametrize("rule", [{"rule": "fixed_indegree", "indegree": 50}, None], ids=["drawn", "full"])
def test_so_it_does_if_a_random_rule_has_become_a_list(nest: Any, time: float, rule: Any) -> None:
    nest.Connect(cells := nest.Create("iaf_psc_exp", 200), cells, rule)
    nest.Simulate(time)
    nest.GetConnections(cells[0]).weight = 2.0
    nest.Simulate(5.0)
    with pytest.raises(rv.RanvierError, match="seed") if rule else nullcontext():
        rv.run(nest.get_run().model, duration=1, seed=2, threads=1, progress=False)


@pytest.mark.parametrize("time", [0.0, 1.0])
@pytest.mark.parametrize("is_set", [True, False], ids=["set", "only read"])
def test_so_it_does_if_values_may_follow_from_a_random_rule(nest: Any, time: float, is_set: bool) -> None:
    nest.Connect(
        cells := nest.Create("iaf_psc_exp", 200), cells, {"rule": "fixed_outdegree", "outdegree": 50}
    )
    nest.Simulate(time)
    indegrees = np.bincount(nest.GetConnections().target)[1:]
    if is_set:
        cells.I_e = indegrees
    nest.Connect(cells, nest.Create("spike_recorder", params={"start": 1.0}))
    nest.Simulate(5.0)
    with pytest.raises(rv.RanvierError, match="seed") if is_set else nullcontext():
        rv.run(nest.get_run().model, duration=1, seed=2, threads=1, progress=False)


@pytest.mark.parametrize("read", ["n_events", "V_m", None])
def test_so_it_does_if_values_may_follow_from_results(nest: Any, read: str | None) -> None:
    cells, recorder = nest.Create("iaf_psc_exp", 2), nest.Create("spike_recorder")
    nest.Connect(nest.Create("poisson_generator", params={"rate": 9e4}), cells)
    nest.Connect(cells, recorder)
    nest.Simulate(5.0)
    cells.I_e = 1.0 + np.sum((recorder if read == "n_events" else cells).get(read) if read else 0)
    nest.Simulate(5.0)
    with pytest.raises(rv.RanvierError, match="seed 2 would repeat") if read else nullcontext():
        rv.run(nest.get_run().model, duration=1, seed=2, threads=1, progress=False)
