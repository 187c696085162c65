"""Synapses that read their sources' variables. `tests/pynest` compares the library's with NEST."""

from typing import Any

import numpy as np
import pytest
from scipy.integrate import solve_ivp

import ranvier as rv
from examples import neural_masses

from .support import ROOT

CLOCK = rv.NeuronModel(
    "clock",
    "x : 1\nseen : 1",
    params={"gain": 3, "drawn": 0},
    initial="x = i + 0.1",
    update="x += 1",
    threshold="x < 0",
)
LINK = rv.SynapseModel("link", "w : 1\nseen_post = x_pre : 1 (summed)")


def linked(synapse: Any = LINK, **keys: Any) -> rv.Model:
    model = rv.Model()
    sources = model.add_population("A", 70, CLOCK, {"drawn": rv.Uniform(0, 1)}, record=["x"])
    targets = model.add_population("B", 70, CLOCK, record=["seen"])
    model.connect(sources, targets, rv.OneToOne(), synapse_model=synapse, **{"weight": 1, "delay": 0, **keys})
    return model


@pytest.mark.parametrize("steps", [0, 1, 45])
def test_a_linked_variable_has_the_very_bits_of_its_source(steps: int) -> None:
    run = rv.run(linked(delay=steps / 10), duration=10, ranks=2, threads=1)
    x = np.vstack([np.tile(np.arange(70) + 0.1, (steps + 1, 1)), run.samples("x").values.reshape(-1, 70)])
    assert (run.samples("seen").values == x[:100].ravel()).all()
    assert (run.model.synapses().delay == steps / 10).all()


@pytest.mark.parametrize("call", ["run", "advance"])
def test_a_value_that_is_set_is_seen_a_delay_later(call: str) -> None:
    model = linked(delay=0.3)
    with rv.Simulation(model, ranks=2, threads=1) as simulation:
        getattr(simulation, call)(1)
        model.populations["A"][5].set(x=500)
        getattr(simulation, call)(1)
        seen = simulation.results.samples("seen").values[5::70]
    np.testing.assert_allclose(seen[11:16], [13.1, 14.1, 500, 501, 502])


def test_a_fork_has_the_values_that_were_in_flight() -> None:
    whole = rv.run(linked(delay=rv.Uniform(0, 6)), "whole", duration=10)
    parent = rv.run(linked(delay=rv.Uniform(0, 6)), "parent", duration=4, ranks=3, threads=1)
    fork = rv.run(linked(delay=rv.Uniform(0, 6)), "fork", duration=10, start_from=parent, ranks=2, threads=1)
    assert (fork.samples("seen").values[-60 * 70 :] == whole.samples("seen").values[40 * 70 :]).all()
    with pytest.raises(rv.RanvierError, match="value_delay is 2, not left out"):
        rv.run(linked(delay=rv.Uniform(0, 6), value_delay=2), "other", duration=10, start_from=parent)


def test_a_parameter_of_the_source_and_a_periodic_read() -> None:
    periodic: Any = [{"every": 1, "statements": "w = gain_pre*x_pre"}]
    synapse = rv.SynapseModel("own", "w : 1\nseen_post = w : 1 (summed)", periodic=periodic)
    run = rv.run(linked(synapse, delay=0.2), duration=2.5)
    # The pass at the end of step 20 sees what that step itself does.
    np.testing.assert_allclose(run.weights().weight, 3 * (np.arange(70) + 0.1 + 17))


@pytest.mark.parametrize(
    ("texts", "keys", "words"),
    [
        ({"on_post": "w += x_pre"}, {}, "on_post cannot read a variable of the source"),
        ({"initial": "y = x_pre"}, {}, "initial cannot read a variable of the source"),
        ({"update": "y = z_pre"}, {}, "their source has no z.*this one has x, seen"),
        ({"update": "y = drawn_pre"}, {}, "drawn differs between their sources"),
        ({"update": "y = 1"}, {"value_delay": 1}, "read no variable of their sources"),
        ({"update": "y = x_pre"}, {"value_delay": 0.15}, "value_delay"),
        ({"update": "y = x_pre"}, {"delay": 1, "axonal_delay": 1}, "take no spikes"),
        ({"on_pre": "y = x_pre"}, {"symmetric": True}, "take spikes cannot be symmetric"),
        ({"on_pre": "y = x_pre"}, {"delay": rv.Uniform(1, 2)}, "cannot have different delays"),
    ],
)
def test_refusals(texts: dict[str, Any], keys: dict[str, Any], words: str) -> None:
    with pytest.raises(rv.ModelError, match=words):
        linked(rv.SynapseModel("own", "w : 1\ny : 1\nseen_post = y : 1 (summed)", **texts), **keys)


def test_refusals_of_the_librarys_synapses() -> None:
    model = rv.Model()
    cells, simple = model.add_population("cells", 9), model.add_population("simple", 9, "izhikevich")
    junction: Any = {"synapse_model": "gap_junction", "weight": 0.1, "delay": 0}
    cases: Any = [
        ((model.add_poisson_source("noise", 9, 5), cells), rv.OneToOne(), {}, "this one has no variables"),
        ((simple, simple), rv.AllToAll(), {}, "izhikevich has no C_m"),
        ((cells[:4], cells[4:]), rv.AllToAll(), {"symmetric": True}, "different parts of one population"),
        ((cells, cells), rv.FixedIndegree(2), {"symmetric": True, "allow_multapses": False}, "joined twice"),
        ((cells, cells), rv.AllToAll(), {"weight": -1}, "between 0 and"),
        ((cells, cells), rv.AllToAll(), {"synapse_model": "rate_connection"}, "their source has no rate"),
    ]
    for (source, target), rule, keys, words in cases:
        with pytest.raises(rv.ModelError, match=words):
            model.connect(source, target, rule, **junction | keys)
    keys = junction | {"synapse_model": "graded_synapse", "params": {"E_rev": np.array([0.0, -70])}}
    with pytest.raises(rv.ModelError, match=r"values for each synapse.* cannot be symmetric"):
        model.connect(cells, cells, rv.FromArrays([0, 1], [2, 3]), symmetric=True, **keys)
    model.connect(simple, simple, rv.AllToAll(), params={"C_m": 1}, **junction | {"weight": 2})
    with pytest.raises(rv.RanvierError, match=r"add up to 18\.0+ nS.* a dt of 0\.02 ms would do"):
        rv.run(model, "strong", duration=5)
    assert rv.open("strong").committed == 0


def test_junctions_between_two_populations_can_be_read_set_and_scaled() -> None:
    model = rv.Model()
    first, second = (model.add_population(it, 40, params={"I_e": rv.Uniform(300, 500)}) for it in "AB")
    synapse = rv.SynapseModel(
        "own",
        "w : nS\ny : 1\nI_stim_post = w*y*(V_m_pre - V_m_post) : pA (summed)",
        params={"drawn": 1},
        initial="y = drawn",
    )
    keys: dict[str, Any] = {"weight": rv.Uniform(1, 2), "delay": 0, "params": {"drawn": rv.Uniform(0, 1)}}
    model.connect(first, second, rv.FixedIndegree(3), synapse_model=synapse, symmetric=True, **keys)
    assert model.connectivity().synapses.tolist() == [[0, 120], [120, 0]]
    assert len(model.scaled(2).synapses().source) == 480

    def matrix(run: rv.Run, variable: str) -> Any:
        found, values = run.weights(variable=variable), np.zeros((80, 80))
        np.add.at(values, (found.target, found.source), found.weight)
        return values

    with rv.Simulation(model, ranks=2, threads=1) as simulation:
        simulation.run(5)
        weights, drawn = (matrix(simulation.results, it) for it in "wy")
        assert (weights == weights.T).all()
        assert (drawn == drawn.T).all()
        assert len(np.unique(drawn)) > 100
        simulation.scale_weights(0.5, source=second)
        simulation.run(5)
        halved = matrix(simulation.results, "w")
    assert (halved == weights * np.repeat([1, 0.5], 40)).all()


def test_a_graded_synapse_and_a_neural_mass_follow_their_equations() -> None:
    model, dt = rv.Model(dt=0.001), 0.001
    mass = model.add_population("mass", 1, "wilson_cowan", {"drive_ex": 1})
    first, second = (model.add_population(it, 1, params={"V_th": 1000}) for it in "AB")
    mass.record("rate", interval=1000 * dt)
    (first + second).record("V_m", interval=1000 * dt)
    model.connect(mass, first, rv.OneToOne(), synapse_model="rate_connection", weight=6000, delay=0)
    model.connect(first, second, rv.OneToOne(), synapse_model="graded_synapse", weight=30, delay=0)
    model.set("projections.1.params.E_rev", -20)
    run = rv.run(model, duration=80)

    def slopes(_: float, state: Any) -> list[float]:
        ex, inhibition, v, s, u = state
        drives = np.array([16 * ex - 12 * inhibition + 1, 15 * ex - 3 * inhibition])
        of_mass = ((1 - state[:2]) / (1 + np.exp(-1.5 * (drives - 3))) - state[:2]) / [2.5, 3.75]
        opening = (1 / (1 + np.exp((-35 - v) / 5)) - s) / 10
        return [*of_mass, (-70 - v) / 10 + 24 * ex, opening, (-70 - u) / 10 + 30 * s * (-20 - u) / 250]

    exact = solve_ivp(slopes, (0, 80), [0, 0, -70, 0, -70], t_eval=np.arange(1, 81), rtol=1e-10, atol=1e-12).y
    assert np.ptp(exact[0, 40:]) > 0.2
    assert np.ptp(exact[4]) > 5
    np.testing.assert_allclose(run.samples("rate").values, exact[0], atol=1e-5)
    np.testing.assert_allclose(run.voltages().values, exact[[2, 4]].T.ravel(), atol=0.02)


def test_gap_junctions_synchronise_the_interneurons_of_the_gallery() -> None:
    times = rv.run(ROOT / "examples/interneurons.toml", duration=1000).spikes().times
    counts = [np.histogram(times, 75, (start, start + 150))[0] for start in (650, 850)]
    before, after = (it.var() / it.mean() for it in counts)
    assert after > 10 * before


def test_the_spiking_area_of_the_gallery_drives_its_neural_masses() -> None:
    rates = neural_masses.main().samples("rate").values.reshape(-1, neural_masses.MASSES)
    stimulus = 10 * neural_masses.STIMULUS_MS
    assert rates[:stimulus].max() < 0.1
    # Each mass begins to oscillate later than its neighbour on the side of the spiking area.
    onsets = (rates > 0.2).argmax(axis=0)
    assert onsets[0] > stimulus
    assert (np.diff(onsets[:12]) > 0).all()
