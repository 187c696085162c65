"""Small circuits whose weights follow from arithmetic."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
import pytest
from scipy.linalg import expm

import ranvier as rv
from ranvier.spatial import Grid

QUIET: dict[str, Any] = {"threads": 1, "progress": False}


def pair(
    trains: Sequence[Sequence[float]], fires_at: Sequence[float] = (), cells: int = 1, **keys: Any
) -> rv.Model:
    """Sources with these `trains`, onto cells that fire at the given times and at no others."""
    model = rv.Model()
    kicks = [{"time": round(time - 0.1, 1), "variable": "V_m", "value": 1e5} for time in fires_at]
    cell = model.add_population("cell", cells, "iaf_psc_delta", params={"V_th": 1e4})
    model.set("populations.cell.assignments", kicks)
    model.add_spike_source("dopamine", [[20] * 10])
    model.connect(
        model.add_spike_source("pre", trains), cell, rv.AllToAll(), **{"weight": 1, "delay": 1, **keys}
    )
    return model


def final_weights(model: rv.Model, duration: float, **choice: Any) -> list[float]:
    return list(rv.run(model, duration=duration, **QUIET).weights(**choice).weight)


def jumps_after(assignments: list[dict[str, Any]], sources: int = 8) -> list[float]:
    """What the last source's synapses of 0.3 mV give to four targets after the assignments."""
    model = rv.Model()
    end = len(assignments) + 2
    pre = model.add_spike_source("pre", [*[[]] * (sources - 1), [end - 1]])
    cell = model.add_population("cell", 4, "iaf_psc_delta", record_V_m=4, record_interval=end)
    source, target = np.divmod(np.arange(4 * sources), 4)
    model.connect(pre, cell, rv.FromArrays(source, target, np.where(source == 0, 0.7, 0.3)), delay=1)
    model.set("projections.0.assignments", [{"time": time, **it} for time, it in enumerate(assignments)])
    return list(rv.run(model, duration=end, **QUIET).voltages().values.ravel() + 70)


def part(population: str, neurons: Any) -> dict[str, Any]:
    return {"population": population, "neurons": sorted(map(int, neurons))}


@pytest.mark.parametrize("factor", [2, 3.3])
@pytest.mark.parametrize("varies", [False, True])
def test_factors_that_are_taken_back_leave_a_list_its_digits(factor: float, varies: bool) -> None:
    random, assignments = np.random.default_rng(1), []
    for _ in range(100):
        sources, targets = (
            (random.choice(8, 3, False), random.choice(4, 2, False)) if varies else ([0, 1], [0])
        )
        # The factor is taken back in two steps.
        for some, by in (sources, factor), (sources[:1], 1 / factor), (sources[1:], 1 / factor):
            assignments.append({"sources": part("pre", some), "targets": part("cell", targets), "factor": by})
    assert jumps_after(assignments) == pytest.approx([0.3] * 4, rel=1e-7)


def test_assignments_that_would_round_the_other_weights_away_are_refused() -> None:
    with pytest.raises(rv.RanvierError, match="would be distorted"):
        jumps_after([{"sources": part("pre", [0]), "factor": 1e14}])


@pytest.mark.parametrize("places", [(0, 2), (2, 0)])
def test_a_modulator_reaches_all_synapses_of_a_union_at_once(places: tuple[int, int]) -> None:
    def at(x: float) -> Grid:
        return Grid((1, 1), extent=(0.2, 0.2), center=(x, 0))

    model = rv.Model()
    cell = model.add_population("cell", 1, "iaf_psc_delta", positions=at(0))
    a, b = (
        model.add_spike_source(name, [[10]], positions=at(x)) for name, x in zip("AB", places, strict=True)
    )
    clock = rv.SynapseModel("clock", "w : 1", on_pre="weight = 0*w", on_modulator="w = t/ms")
    keys: dict[str, Any] = {"synapse_model": clock, "modulator": model.add_spike_source("dopamine", [[100]])}
    model.connect(a + b, cell, rv.AllToAll(), weight=1, delay=1 + rv.spatial.distance / 0.1, **keys)
    assert final_weights(model, 200) == pytest.approx([101, 101])


@pytest.mark.parametrize("variable", ["w", "c"])
def test_setting_one_synapse_changes_no_bit_of_another(variable: str) -> None:
    params = {"b": 0.005, "Wmax": 2}
    model = pair(
        [[10, 1500]], [12], 2, synapse_model="stdp_dopamine_synapse", modulator="dopamine", params=params
    )
    first, second = final_weights(model, 1600)
    lesion = {"time": 300, "targets": part("cell", [0]), "variable": variable, "weight": 0}
    model.set("projections.0.assignments", [lesion])
    changed, other = final_weights(model, 1600)
    assert changed != first
    assert other == second


ADDITIVE = {"mu_plus": 0, "alpha": 0, "lambda": 0.01, "Wmax": 100}


def test_a_pairing_behind_a_long_axonal_delay_outlasts_the_silence_of_its_source() -> None:
    keys = {
        "synapse_model": "stdp_synapse",
        "params": {**ADDITIVE, "tau_plus": 1},
        "delay": 20,
        "axonal_delay": 20,
    }
    model = pair([[100, 3000]], [121, *range(1000, 2900, 20)], 1, **keys)
    assert final_weights(model, 3100) == pytest.approx([1 + math.exp(-1)], rel=1e-9)


@pytest.mark.parametrize("axonal_delay", [0, 8, 10])
@pytest.mark.parametrize("post", [1, 20, 50])
def test_kplus_is_the_trace_that_a_synapse_has_at_time_0(axonal_delay: int, post: int) -> None:
    keys = {"synapse_model": "stdp_synapse", "params": {**ADDITIVE, "Kplus": 1}, "axonal_delay": axonal_delay}
    seen, pre = post + 10 - axonal_delay, 35 + axonal_delay
    gain = math.exp(-seen / 20) + (math.exp((pre - seen) / 20) if seen > pre else 0)
    assert final_weights(pair([[35, 80]], [post], 1, delay=10, **keys), 100) == pytest.approx(
        [1 + gain], rel=1e-9
    )


def test_a_replay_of_lazy_weights_equals_their_recording() -> None:
    lazy = rv.SynapseModel("lazy", "w : 1", on_post="w += 1", lazy=True)
    model = pair([[10]], [100, 2100], synapse_model=lazy)
    model.set("projections.0.record.weights.interval", 1000)
    run = rv.run(model, duration=6000, **QUIET)
    recorded = run.weight_traces().weights
    np.testing.assert_array_equal(recorded, run.replay_weights("pre", "cell", interval=1000).weights)
    assert recorded.ravel()[-1] == run.weights().weight[0] == 3


@pytest.mark.parametrize("scale", [1e-3, 1e-10, 1e-40])
def test_a_drawn_parameter_has_its_distribution_however_small_it_is(scale: float) -> None:
    own = rv.SynapseModel("own", "w : 1; x : 1", initial="x = a", params={"a": 0})
    model = pair([[]] * 150, cells=150, synapse_model=own, params={"a": rv.Gamma(0.5, scale)})
    values = np.array(final_weights(model, 1, variable="x")) / scale
    assert (values.mean(), np.median(values)) == pytest.approx((0.5, 0.2275), rel=0.05)


def test_a_long_list_may_begin_at_zero() -> None:
    model = rv.Model()
    ends = (
        model.add_spike_source("pre", [[1]]),
        model.add_population("cell", 100_000, "iaf_psc_delta", record_V_m=1),
    )
    model.connect(*ends, rv.FromArrays(np.zeros(100_000, int), np.arange(100_000)), weight=0, delay=1)
    model.set("projections.0.assignments", [{"time": 0, "weight": -1000}])
    assert rv.run(model, duration=2, **QUIET).voltages().values.ravel()[-1] == pytest.approx(-1070)


def chain(taus: Sequence[float]) -> rv.SynapseModel:
    """Traces that follow each other. The weight is the integral of the last."""
    drives = ["0", *(f"x{k}" for k in range(len(taus)))]
    lines = [f"dx{k}/dt = ({drives[k]} - x{k})/({tau}*ms) : 1 (event-driven)" for k, tau in enumerate(taus)]
    lines.append(f"dw/dt = {drives[-1]}/ms : 1 (event-driven)")
    return rv.SynapseModel("own", "\n".join(lines), on_pre="x0 += 1; weight = w")


@pytest.mark.parametrize(
    "taus",
    [
        (10, 10, 10),
        (10, 10, 10, 10, 10),
        (10, 10, 4),
        (4, 10, 10, 10),
        (10, 10, 10, 3, 3),
        (20.004, 20, 20, 20, 20),
        (21, 21, 20, 20, 21, 21),
        (20, 20 + 1e-9, 0.3, 20.1, 7),
    ],
)
def test_a_chain_of_traces_may_have_any_time_constants(taus: tuple[float, ...]) -> None:
    slopes = np.diag([*(-1 / np.array(taus)), 0]) + np.diag([*(1 / np.array(taus[1:])), 1], -1)
    # Over a longer time, `expm` divides by the gaps between the rates, and so loses digits itself.
    gain = sum(np.linalg.matrix_power(expm(slopes / 20), 20 * (49 - time))[-1, 0] for time in (5, 15))
    assert final_weights(pair([[5, 15]], synapse_model=chain(taus)), 50) == [
        pytest.approx(1 + gain, rel=1e-11)
    ]


def end_of_slow_chain(drives: dict[str, str], initial: str, p: rv.Uniform) -> float:
    """`u` after 100 ms. Each variable integrates its drive, with a leak of 1,000 hours."""
    lines = [f"d{it}/dt = {drive}/(100*ms) - {it}/(3.6e9*ms) : 1" for it, drive in drives.items()]
    rule = rv.SynapseModel("own", "; ".join(["w : 1; g : 1", *lines]), initial=initial, params={"p": 0})
    return final_weights(pair([[]], synapse_model=rule, params={"p": p}), 101, variable="u")[0]


@pytest.mark.parametrize("baseline", ["0", "g", "p", "int(g < 0)"])
def test_a_faint_chain_of_slow_leaks_keeps_its_digits_beside_a_baseline(baseline: str) -> None:
    """Each baseline is next to nothing here, and may be far larger than the chain for other values."""
    drives = {"x": "1e-9", "y": "x", "u": f"(y + {baseline})"}
    assert end_of_slow_chain(drives, "g = 0*p", rv.Uniform(0, 1e-30)) == pytest.approx(
        1e-9 / 6, rel=1e-6, abs=0
    )


@pytest.mark.parametrize("gate", ["g/2", "int(g > 1)", "clip(g - 1, 0, 1)", "int(p < 5)"])
@pytest.mark.parametrize("gated", "xyu")
def test_a_chain_of_slow_leaks_keeps_its_digits_behind_a_gate(gate: str, gated: str) -> None:
    """Each gate is 1 here, and may be 0 for other values of `g` and `p`."""
    drives = {"x": "1", "y": "x", "u": "y"}
    drives[gated] += f"*{gate}"
    assert end_of_slow_chain(drives, "g = 2 + 0*p", rv.Uniform(1, 2)) == pytest.approx(1 / 6, rel=1e-7)


@pytest.mark.parametrize("rule", ["fixed_indegree", "fixed_outdegree"])
@pytest.mark.parametrize("distance", [0.45, 0.7])
def test_a_fixed_degree_finds_partners_in_a_far_population(rule: str, distance: float) -> None:
    def at(name: str, *points: list[float]) -> dict[str, Any]:
        return {
            "name": name,
            "size": 2,
            "model": "iaf_psc_exp",
            "positions": {"extent": [2, 2], "points": points},
        }

    populations = [at("S", [0, 0], [0, 0.01]), at("E", [distance, 0], [distance, 0.02])]
    inputs = {"source": "S", "target": "E", "rule": {rule: 1000}, "p": "gaussian(distance, 0, 0.1)"}
    model = rv.Model.from_dict(
        {"populations": populations, "projections": [inputs | {"weight": 1, "delay": 1}]}
    )
    assert len(model.synapses().weight) == 2000


def test_a_projection_with_a_seed_of_its_own_is_drawn_from_that() -> None:
    def weights(of_run: int, **own: int) -> list[float]:
        model = pair([[1]] * 4, weight=rv.Uniform(1, 2)).set("projections.0.stream", {"pairs": 3, **own})
        return list(model.synapses(seed=of_run).weight)

    assert weights(1, seed=5) == weights(5) != weights(1)


def test_a_drifting_weight_goes_on_from_where_a_pause_of_learning_has_left_it() -> None:
    model = pair([[1]], [5], weight=0, synapse_model="stdp_dopamine_synapse", modulator="dopamine")
    with rv.Simulation(model, **QUIET) as simulation:
        [before] = simulation.run(25).weights().weight
        model.set("projections.0.learning", False)
        assert simulation.run(30).weights().weight == [before]
        model.set("projections.0.learning", True)
        assert simulation.run(10).weights().weight[0] > before > 0
