"""Values at the edges of what NEST takes, and calls that it refuses."""

from typing import Any

import numpy as np
import pytest

from .comparing import Both, assert_same, synapses


@pytest.mark.parametrize("model", ["stdp_synapse", "stdp_triplet_synapse", "vogels_sprekeler_synapse"])
@pytest.mark.parametrize(("size", "sign"), [(3, 1), (3, -1), (50, 1)])
def test_a_weight_may_lie_beyond_wmax(both: Both, model: str, size: int, sign: int) -> None:
    def script(nest: Any) -> Any:
        cells, seen = nest.Create("iaf_psc_exp", size, {"I_e": np.linspace(0, 1500, size)}), []
        nest.Connect(
            cells, cells, syn_spec={"synapse_model": model, "weight": 3.0 * sign, "Wmax": 2.0 * sign}
        )
        for weight in 9.0 if "vogels" in model else 5.0, 1.0:
            nest.Simulate(20.0)
            seen += [synapses(nest.GetConnections()), cells.V_m]
            nest.GetConnections(cells[-1]).weight = weight * sign
        return seen

    assert_same(*both(script))


@pytest.mark.parametrize(
    "model",
    ["stdp_synapse", "stdp_triplet_synapse", "stdp_dopamine_synapse", "clopath_synapse"]
    + [f"stdp_nn_{it}_synapse" for it in ("symm", "restr", "pre_centered")],
)
@pytest.mark.parametrize(("size", "first"), [(3, 3.0), (3, 1.0), (50, 3.0)])
def test_a_weight_of_any_rule_may_begin_or_be_set_above_wmax(
    both: Both, model: str, size: int, first: float
) -> None:
    def script(nest: Any) -> Any:
        nest.set(min_delay=1.0, max_delay=3.0)
        is_clopath = model == "clopath_synapse"
        sources = nest.Create("iaf_psc_exp", size, {"I_e": np.linspace(0, 1500, size)})
        kind = "aeif_psc_delta_clopath" if is_clopath else "iaf_psc_exp"
        targets = nest.Create(kind, size, {"I_e": np.linspace(0, 1300, size)})
        nest.SetDefaults(model, {"Wmax": 2.0 / size})
        if "dopamine" in model:
            nest.Connect(sources[-1], volume := nest.Create("volume_transmitter"))
            nest.SetDefaults(model, {"volume_transmitter": volume})
        nest.Connect(sources, targets, syn_spec={"synapse_model": model, "weight": first / size})
        seen = []
        for weight in 5.0, 20.0, 1.0:
            nest.Simulate(30.0)
            seen += [synapses(nest.GetConnections(sources, targets)), targets.V_m]
            nest.GetConnections(sources[-1], targets).weight = weight / size
        return seen

    assert_same(*both(script), within=1e-6)


def test_a_delay_of_0_is_refused_as_in_nest_and_the_error_says_where_there_is_one(nest: Any) -> None:
    with pytest.raises(nest.NESTErrors.BadDelay, match=r"ranvier\.Model"):
        nest.Connect(cell := nest.Create("iaf_psc_exp"), cell, syn_spec={"delay": 0.0})


def test_a_rule_may_be_far_lighter_than_its_neighbours(both: Both) -> None:
    def script(nest: Any) -> Any:
        groups = [nest.Create("iaf_psc_alpha", 50, {"I_e": 900.0 + it}) for it in range(3)]
        for angle, sources in enumerate(groups):
            nest.Connect(sources, groups[0], syn_spec={"weight": 5 * np.cos(angle * np.pi / 2)})
        nest.Simulate(20.0)
        nest.GetConnections(groups[1][0]).weight = 7.0
        nest.Simulate(20.0)
        return groups[0].V_m, synapses(nest.GetConnections())

    assert_same(*both(script))


def test_so_may_one_between_distant_layers(both: Both) -> None:
    def script(nest: Any) -> Any:
        grids = (nest.spatial.grid([10, 10], center=[x, 0.0]) for x in (0.0, 2.5))
        near, far = (nest.Create("iaf_psc_exp", params={"I_e": 900.0}, positions=it) for it in grids)
        weight = nest.spatial_distributions.gaussian(nest.spatial.distance, std=0.2)
        for sources in near, far:
            nest.Connect(sources, near, {"rule": "pairwise_bernoulli", "p": 1.0}, {"weight": weight})
        nest.Simulate(20.0)
        return near.V_m

    np.testing.assert_allclose(*both(script), atol=1e-5)


def test_recorded_times_have_nests_last_bits(both: Both) -> None:
    def script(nest: Any) -> Any:
        nest.Connect(meter := nest.Create("voltmeter", params={"interval": 0.1}), nest.Create("iaf_psc_exp"))
        nest.Simulate(9.0)
        return meter.events["times"]

    assert np.array_equal(*both(script))


@pytest.mark.parametrize("model", ["dc_generator", "noise_generator", "poisson_generator"])
def test_a_generator_may_start_after_any_run(nest: Any, model: str) -> None:
    name = {"dc_generator": "amplitude", "noise_generator": "std", "poisson_generator": "rate"}[model]
    nest.Connect(nest.Create(model, params={"start": 1e9, name: 1e4}), cell := nest.Create("iaf_psc_exp"))
    nest.Simulate(5.0)
    assert cell.V_m == -70


@pytest.mark.parametrize(
    "call",
    [
        'cells.set([{"I_e": 5.0}, {"I_ee": 1.0}])',
        'cells.set([{"I_e": 5.0}, {"C_m": -1.0}])',
        "cells.set(I_e=5.0, tau_m=0.0)",
        'nest.SetDefaults("iaf_psc_exp", {"C_m": -1.0})',
        "nest.GetConnections().set(weight=5.0, delay=0.01)",
        "nest.set(overwrite_files=True, rng_seed=5, grng_seed=1)",
        'nest.Create("spike_generator", params={"spike_times": [2.0, 1.0]})',
        'nest.Create("spike_generator", params={"spike_times": [1.05]})',
        'nest.Create("dc_generator", params={"start": 2.0, "stop": 1.0})',
        'nest.Create("step_current_generator", params={"amplitude_times": [1.0]})',
    ],
)
def test_a_call_is_refused_at_once_and_changes_nothing(nest: Any, call: str) -> None:
    nest.Connect(cells := nest.Create("iaf_psc_exp", 2), cells)
    with pytest.raises((nest.NESTError, KeyError)):
        eval(call)
    assert (cells.I_e, nest.GetConnections().weight) == ((0, 0), [1] * 4)
    assert (nest.overwrite_files, nest.rng_seed == 5) == (False, False)
    nest.Simulate(1.0)


def test_so_is_a_resolution_beside_an_unknown_key(nest: Any) -> None:
    with pytest.raises(KeyError):
        nest.set(resolution=0.4, grng_seed=1)
    assert (nest.resolution, nest.GetDefaults("static_synapse", "delay")) == (0.1, 1)


def test_so_is_a_rate_whose_time_has_come(nest: Any) -> None:
    generator = nest.Create("inhomogeneous_poisson_generator")
    nest.Simulate(10.0)
    with pytest.raises(nest.NESTError, match="after 10 ms"):
        generator.set(rate_times=[10.0], rate_values=[1000.0])
