"""A delay of 0, through the package and on several processes."""

from typing import Any

import numpy as np
import pytest

import ranvier as rv

QUIET: dict[str, Any] = {"threads": 1, "progress": False}


def recurrent() -> rv.Model:
    model = rv.Model()
    cell = rv.NeuronModel(
        "cell",
        "dv/dt = (1.3 - v + g)/(10*ms) : 1 (unless refractory)\ndg/dt = -g/(3*ms) : 1",
        threshold="v > 1",
        reset="v = 0",
        refractory="2*ms",
        initial="v = rand()",
        receptors={"g": "g += weight"},
    )
    own = model.add_population("own", 900, cell)
    built_in = model.add_population(
        "built-in", 700, "iaf_psc_exp", {"I_e": 450}, initial={"V_m": rv.Uniform(-70, -55)}
    )
    model.connect(own, own, rv.FixedIndegree(20), weight=-0.1, delay=0)
    model.connect(own, built_in, rv.FixedIndegree(20), weight=30, delay=rv.Uniform(0, 0.4))
    pairs = np.arange(5000)
    listed = rv.FromArrays(pairs % 700, pairs % 899, delay=pairs % 3 * 0.1)
    model.connect(built_in, own, listed, weight=0.05)
    built_in[:5].record("I_syn_ex")
    return model


def test_a_jump_comes_after_the_sample_of_its_time_and_decays_for_a_whole_step() -> None:
    model = rv.Model()
    source = model.add_spike_source("source", [[0.3]])
    targets = model.add_population("targets", 2, "iaf_psc_delta", {"E_L": 0, "V_th": 9}, initial={"V_m": 0})
    model.connect(source, targets[:1], rv.AllToAll(), weight=1, delay=0)
    model.connect(source, targets[1:], rv.AllToAll(), weight=1, delay=0.1)
    targets.record("V_m")
    voltages = rv.run(model, duration=0.4, **QUIET).samples("V_m").values
    np.testing.assert_allclose(voltages[-4:], [0, 0, np.exp(-0.01), 1], rtol=1e-12)


def test_any_processes_and_a_resumed_run_give_the_same_spikes() -> None:
    whole = rv.run(recurrent(), "whole", 60, **QUIET)
    assert len(whole.spikes().times) > 2000
    rv.run(recurrent(), "parts", 23.7, ranks=3, window=7.9, **QUIET)
    assert rv.run(recurrent(), "parts", 60, ranks=2, **QUIET).digest == whole.digest


def test_a_delay_that_only_rounds_to_0_is_refused() -> None:
    model = rv.Model()
    cells = model.add_population("cells", 2, "iaf_psc_exp")
    with pytest.raises(rv.ModelError, match=r"give exactly 0 or at least 0\.05 ms"):
        model.connect(cells, cells, rv.AllToAll(), weight=1, delay=0.002)


def test_a_pair_of_spikes_in_one_step_potentiates_as_in_brian() -> None:
    rule = rv.SynapseModel(
        "pair",
        "w : 1\nda/dt = -a/(20*ms) : 1 (event-driven)\ndb/dt = -b/(20*ms) : 1 (event-driven)",
        on_pre="a += 0.1; w += b",
        on_post="b -= 0.1; w += a",
    )
    clock = rv.NeuronModel("clock", "x : 1", threshold="t == 5*ms", receptors={"x": "x += weight"})
    model = rv.Model()
    cells = model.add_population("cells", 2, clock)
    model.connect(cells[:1], cells[1:], rv.AllToAll(), weight=1, delay=0, synapse_model=rule)
    assert rv.run(model, duration=20, **QUIET).weights().weight == pytest.approx([1.1])
