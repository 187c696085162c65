"""No variable of a synapse is NaN, `w` is finite, and what is passed on lies in its range."""

from typing import Any

import pytest

import ranvier as rv

from .test_drifting_synapses import QUIET, one_synapse
from .test_exact_synapses import final_weights, pair

BOUNDS = {"min": 0, "max": 5}


def own(equations: str, **keys: Any) -> rv.SynapseModel:
    return rv.SynapseModel("own", equations, **keys)


@pytest.mark.parametrize(
    ("on_post", "found"),
    [
        ("w = sqrt(w - 5)", "w .* became NaN"),
        ("w /= 0", "w .* became inf"),
        ("x = x/x", "x .* became NaN"),
        ("x = log(t/ms - 25)", "x .* became NaN"),
    ],
)
@pytest.mark.parametrize(("window", "pre"), [(5, [10]), (100, [10]), (100, [10, 50])])
def test_an_event_without_a_valid_result_ends_the_run_before_it_is_committed(
    on_post: str, found: str, window: int, pre: list[int]
) -> None:
    model = pair([[], pre], [20, 30], 2, synapse_model=own("w : 1; x : 1", on_post=on_post))
    with pytest.raises(rv.RanvierError, match=f'neuron 0 of "cell" .* at 22 ms: {found}') as error:
        rv.run(model, "store", 100, window=window, **QUIET)
    assert "from neuron 3 " in str(error.value)
    assert rv.open("store").committed < 22


@pytest.mark.parametrize(
    ("equations", "keys", "found", "from_ms"),
    [
        ("dw/dt = w/(0.05*ms) : 1", {"on_pre": "w = 1"}, "w .* became inf", 36),
        ("dw/dt = sqrt(x - 1)/ms : 1; x : 1", {"on_pre": "x = 2", "weights": BOUNDS}, "w .* became NaN", 1.1),
        ("w : 1; dx/dt = (x - 1)/(0.05*ms) : 1", {"on_pre": "x = 1", "initial": "x = 2"}, "x .* NaN", 36),
        ("w : 1; x : 1", {"initial": "x = log(-w)", "on_pre": "x = 0"}, "x .* became NaN", 0.1),
        ("w : 1", {"post_update": "a_post = sqrt(abs(t/ms - 25) - 3)"}, "a_post .* became NaN", 22.1),
        ("w : 1", {"post_event": "log(V_m_post/mV) > 1", "on_post": "w = 0"}, "post_event .* NaN", 0.1),
    ],
)
@pytest.mark.parametrize(("window", "pre"), [(5, []), (100, []), (5, [60]), (100, [60])])
def test_a_value_that_arises_between_events_ends_the_run_for_any_windows(
    equations: str, keys: dict[str, Any], found: str, from_ms: float, window: int, pre: list[int]
) -> None:
    """The spike at 60 ms would replace it."""
    with pytest.raises(rv.RanvierError, match=found):
        rv.run(pair([pre], synapse_model=own(equations, **keys)), "store", 80, window=window, **QUIET)
    assert rv.open("store").committed < from_ms


@pytest.mark.parametrize(("window", "pre"), [(5, []), (1000, []), (1000, [900])])
@pytest.mark.parametrize(
    ("drive", "safe", "huge"),
    [
        ("(x + y - w)/ms", 1e300, 1e308),
        ("(1e5*x*y*z - w)/ms; dz/dt = (1 - z)/(50*ms)", 1e150, 1e153),
        ("(z - w)/(20*ms); dz/dt = (1e100*x - z)/(10*ms)", 1e200, 4e208),
    ],
)
def test_a_weight_that_overflows_for_a_while_ends_the_run_for_any_windows(
    drive: str, safe: float, huge: float, window: int, pre: list[int]
) -> None:
    """It would be finite again at the spike, and at the run's end."""
    lines = f"dx/dt = -x/(100*ms); dy/dt = -y/(90*ms); dw/dt = {drive}".split("; ")

    def run(start: float) -> rv.Run:
        rule = own(
            "; ".join(f"{it} : 1" for it in lines), initial=f"x = {start:g}; y = x", on_pre="weight = 0*w"
        )
        return rv.run(pair([pre], synapse_model=rule), None, 1000, window=window, **QUIET)

    assert 1e280 < run(safe).weights().weight[0] < 1e308
    with pytest.raises(rv.RanvierError, match=r"w .* became (inf|NaN)"):
        run(huge)


def test_one_of_several_spikes_of_a_modulator_cannot_hide_the_result_of_another() -> None:
    rule = own("w : 1; x : 1; n : 1", on_modulator="n += 1; x = sqrt(abs(n - 5) - 1)")
    with pytest.raises(rv.RanvierError, match=r"x .* became NaN"):
        final_weights(pair([[]], synapse_model=rule, modulator="dopamine"), 50)


@pytest.mark.parametrize("synapse_model", [own("w : 1"), "stdp_pl_synapse_hom"])
def test_an_assignment_cannot_make_a_weight_infinite(synapse_model: Any) -> None:
    model = pair([[]], synapse_model=synapse_model)
    model.set("projections.0.assignments", [*[{"time": 5, "factor": 1e15}] * 21, {"time": 5, "weight": 1}])
    with pytest.raises(rv.RanvierError, match=r"at 5.1 ms: w .* became inf"):
        final_weights(model, 10)


def test_post_update_may_be_nan_for_a_neuron_that_is_no_target() -> None:
    model = rv.Model()
    cells = model.add_population("E", 2, V_m=[-60, -80])
    rule = own("w : 1", post_update="a_post = sqrt(V_m_post/mV + 70)", on_pre="w += a_post")
    model.connect(
        model.add_spike_source("S", [[2]]), cells[:1], rv.AllToAll(), weight=1, delay=1, synapse_model=rule
    )
    assert final_weights(model, 5)[0] > 3


@pytest.mark.parametrize("window", [1, 50])
def test_other_variables_may_be_infinite(window: int) -> None:
    rule = own("dw/dt = x/ms : 1; x : 1; y : 1", on_pre="x = 1/y; y = -x", weights=BOUNDS)
    run = rv.run(pair([[5]], synapse_model=rule), duration=10, window=window, **QUIET)
    assert [run.weights(variable=name).weight[0] for name in "wxy"] == [5, float("inf"), -float("inf")]


@pytest.mark.parametrize("window", [5, 100])
@pytest.mark.parametrize(
    ("equations", "keys", "expected"),
    [
        ("w : 1", {"on_post": "w -= 5"}, -9),
        ("w : 1", {"on_post": "w *= 1e40"}, 1e80),
        ("dw/dt = -0.1/ms : 1", {}, -3.9),
        # A model in Brian's manner clips its own weight.
        ("dw/dt = -0.1/ms : 1", {"on_post": "w = clip(w, 0, 1)"}, -1.8),
    ],
)
def test_a_weight_that_is_not_passed_on_has_the_value_of_its_equations(
    equations: str, keys: dict[str, Any], expected: float, window: int
) -> None:
    rule = own(equations, **keys)
    run = rv.run(pair([[1]], [20, 30], synapse_model=rule), duration=50, window=window, **QUIET)
    assert run.weights().weight[0] == pytest.approx(expected, rel=1e-12)
    with pytest.raises(rv.RanvierError, match=r"at 41 ms: .* passes on .* not between 0 and 1000"):
        rv.run(pair([[1, 40]], [20, 30], synapse_model=rule), duration=50, window=window, **QUIET)


@pytest.mark.parametrize(
    ("synapse_model", "expected"),
    [
        (own("w : 1"), 20_000),
        (own("w : 1", weights={"min": 0}), 20_000),
        ("stdp_pl_synapse_hom", 20_000),
        (own("w : 1", weights={"max": 70}), 70),
        ("stdp_synapse", 100),
    ],
)
def test_only_a_stated_bound_clips_a_weight_that_is_scaled(synapse_model: Any, expected: float) -> None:
    with rv.Simulation(one_synapse(synapse_model, [5]), **QUIET) as simulation:
        simulation.run(1)
        simulation.scale_weights(2000)
        assert simulation.weights().weight == simulation.run(1).weights().weight == [expected]
        if expected > 10_000:
            with pytest.raises(rv.RanvierError, match=r"at 6.1 ms: .* 2.0000e4"):
                simulation.run(10)
        else:
            assert simulation.run(10).weights().weight == [expected]
