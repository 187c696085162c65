"""Scripts for NEST that give something else than NEST 3.10, on which each of these tests passes."""

import warnings
from collections.abc import Iterator
from importlib import import_module
from typing import Any

import numpy as np
import pytest

from .expecting import fails_with, require, require_no


@pytest.fixture
def nest() -> Iterator[Any]:
    with warnings.catch_warnings(action="ignore"):
        nest = import_module("ranvier.nest")
    nest.setup(threads=1)
    nest.ResetKernel()
    yield nest
    nest.ResetKernel()


@fails_with("synapse", "stdp_synapse", control="static_synapse")
def test_a_parrot_that_is_a_target_repeats_two_poisson_spikes_in_their_step(nest: Any, synapse: str) -> None:
    """Such a parrot is a neuron of the engine, which fires at most once in a step."""
    other, parrot = nest.Create("parrot_neuron", 2)
    nest.Connect(nest.Create("poisson_generator", params={"rate": 900.0}), parrot)
    nest.Connect(other, parrot, syn_spec={"synapse_model": synapse, "receptor_type": 1})
    nest.Connect(parrot, recorder := nest.Create("spike_recorder"))
    nest.Simulate(1000)
    require(len(set(recorder.events["times"])) < recorder.n_events, "no step has two spikes")


@fails_with("rate", 900.0, control=20.0)
def test_a_weight_recorder_has_the_weight_of_each_random_spike_of_a_step(nest: Any, rate: float) -> None:
    """The engine tells weights only between steps."""
    parrot, cell = nest.Create("parrot_neuron"), nest.Create("iaf_psc_exp", params={"I_e": 900.0})
    nest.SetDefaults("stdp_synapse", {"weight_recorder": (recorder := nest.Create("weight_recorder"))})
    nest.Connect(nest.Create("poisson_generator", params={"rate": rate, "start": 20.0}), parrot)
    nest.Connect(parrot, cell, syn_spec="stdp_synapse")
    nest.Simulate(300)
    assert recorder.n_events > 1
    require(np.diff(recorder.events["weights"]).all(), "two spikes have the same weight")


@fails_with("weight", 0.0, control=1.0)
def test_the_sample_of_a_current_has_the_new_weight(nest: Any, weight: float) -> None:
    cue, cell = nest.Create("spike_generator", params={"spike_times": [5.1]}), nest.Create("iaf_psc_exp")
    meter = nest.Create("multimeter", params={"record_from": ["I_syn_ex"], "interval": 0.1})
    nest.Connect(cue + meter, cell)
    nest.Simulate(5)
    nest.GetConnections(cue).weight = weight
    nest.Simulate(5)
    require(max(meter.events["I_syn_ex"]) == pytest.approx(weight), "a sample has the old weight")


@fails_with("other_seed", 2, control=1)
def test_a_seed_before_simulate_decides_the_noise(nest: Any, other_seed: int) -> None:
    """The later seed becomes a trial, and noise is keyed by the seed of the wiring too."""

    def voltages(seed: int) -> Any:
        nest.ResetKernel()
        nest.rng_seed = seed
        cells = nest.Create("iaf_psc_exp", 100)
        nest.Connect(cells, cells, {"rule": "fixed_indegree", "indegree": 30})
        nest.Connect(nest.Create("poisson_generator", params={"rate": 900.0}), cells)
        nest.rng_seed = 9
        nest.Simulate(20)
        return cells.V_m

    require(voltages(1) == voltages(other_seed), "silent networks have different noise")


@fails_with("side", 15, control=5)
def test_the_same_seed_gives_two_spatial_rules_the_same_pairs(nest: Any, side: int) -> None:
    def sources_of(targets: Any) -> Any:
        nest.rng_seed = 5
        rule = {"rule": "pairwise_bernoulli", "p": 0.5, "mask": {"circular": {"radius": 0.31}}}
        nest.Connect(sources, targets, rule)
        return nest.GetConnections(sources, targets).source

    sources, left, right = (
        nest.Create("iaf_psc_exp", positions=nest.spatial.grid([side] * 2)) for _ in "slr"
    )
    require(sources_of(left) == sources_of(right), "the twins differ")


@fails_with("is_late", True, control=False)
def test_the_spikes_of_a_late_injector_are_counted(nest: Any, is_late: bool) -> None:
    nest.Connect(cell := nest.Create("iaf_psc_exp"), cell)
    if is_late:
        nest.Simulate(5)
    nest.Connect(nest.Create("spike_train_injector", params={"spike_times": [7.0]}), cell)
    nest.Simulate(10)
    require(nest.local_spike_counter == 1, nest.local_spike_counter)


@fails_with("weight", 5.0, control=0.5)
def test_a_power_law_synapse_takes_any_weight(nest: Any, weight: float) -> None:
    cell = nest.Create("iaf_psc_exp")
    nest.Connect(cell, cell, syn_spec={"synapse_model": "stdp_pl_synapse_hom", "weight": 0.001})
    nest.Simulate(5)
    with require_no("cannot have the weight"):
        nest.GetConnections().weight = weight
        nest.Simulate(5)
    assert nest.GetConnections().weight == pytest.approx(weight)


@fails_with("std", 4.0, control=2.0)
def test_wide_lognormal_weights_run(nest: Any, std: float) -> None:
    cells = nest.Create("iaf_psc_exp", 60)
    nest.Connect(cells, cells, syn_spec={"weight": nest.random.lognormal(0.0, std)})
    with require_no("lies beyond 4.8 deviations"):
        nest.Simulate(5)
    assert nest.num_connections == 3600


@fails_with("mask", ("grid", {"shape": [3, 3]}), control=("circular", {"radius": 0.3}))
def test_a_grid_mask_can_be_created(nest: Any, mask: tuple[str, dict[str, object]]) -> None:
    with require_no("grid"):
        assert nest.CreateMask(*mask) is not None
