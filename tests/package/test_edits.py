"""An edit means what the edited model means, however that is spelt and whoever reads the edit."""

import zlib
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import ranvier as rv

from .test_living import living

QUIET: dict[str, Any] = {"threads": 1, "progress": False}


def clopath() -> tuple[rv.Model, rv.Population]:
    model = rv.Model()
    source = model.add_spike_source("S", [np.arange(5.0, 400, 10)])
    cells = model.add_population("E", 2, "aeif_psc_delta_clopath", {"I_e": 1000})
    model.connect(source, cells, rv.AllToAll(), weight=1, delay=1, synapse_model="clopath_synapse")
    return model, cells


def one_listed_synapse() -> rv.Model:
    model = rv.Model()
    model.add_spike_source("S", [[]])
    model.add_population("E", 1, "iaf_psc_delta")
    model.connect("S", "E", rv.FromArrays([0], [0]), weight=30, delay=1)
    return model


def test_synapses_see_a_new_parameter_of_their_target() -> None:
    model, cells = clopath()
    with living(model) as simulation:
        simulation.advance(100)
        with pytest.raises(rv.ModelError, match="differs between their targets"):
            cells[:1].set(A_LTP=0)
        cells.set(A_LTP=0, A_LTD=0)
        simulation.advance(100)
        learnt = simulation.weights().weight.tolist()
        simulation.advance(100)
        assert simulation.weights().weight.tolist() == learnt != [1, 1]


@pytest.mark.parametrize(("weight", "expected"), [(30.0, 0), ("0.03*volt", 0), (31, 31)])
def test_a_lesion_lasts_until_the_list_has_another_weight(weight: object, expected: float) -> None:
    with living(model := one_listed_synapse()) as simulation:
        simulation.set_weights(0)
        lesioned = simulation.run(1)
        model.set("projections.0.weight", weight)
        with living(model.copy(), start_from=lesioned) as fork:
            assert [it.weights().weight.item() for it in (simulation, fork)] == [expected] * 2


@pytest.mark.parametrize("part", [slice(None), slice(3)])
def test_a_run_goes_on_after_a_schedule_has_become_the_same_number(part: slice) -> None:
    model = rv.Model()
    source = model.add_poisson_source("S", 10, rv.Schedule([0], [500]))
    with living(model, "store") as simulation:
        for neurons, hz in (source, 500), (source[part], 2000):
            simulation.advance(10)
            neurons.set(rate=hz)
        simulation.advance(10)
    fork = rv.run(model, 40, start_from="store", **QUIET)
    assert (
        rv.run("store", "store", 40, **QUIET).spikes(start=30).steps.tolist() == fork.spikes().steps.tolist()
    )


@pytest.mark.parametrize("first", [{"requires": "C > 200"}, {"params": {"C": "0.25*nF"}}])
def test_a_run_goes_on_after_its_script_was_respelt(first: dict[str, Any]) -> None:
    for keys in first, {}:
        texts: dict[str, Any] = {"params": {"C": 250}, "threshold": "v > 5*mV", "reset": "v = 0*mV"} | keys
        model = rv.Model()
        cell = model.add_population("E", 1, rv.NeuronModel("ramp", "dv/dt = 500*pA/C : mV", **texts))
        with living(model, "store") as simulation:
            simulation.advance(10)
            if not keys:
                cell.set(C=100)
                simulation.advance(10)
    assert rv.run("store", "store", 30, **QUIET).model.populations["E"].get("C").tolist() == [100]


def test_a_fork_is_refused_if_its_parent_gets_to_its_time_only_meanwhile() -> None:
    rv.run(one_listed_synapse(), "parent", 1, **QUIET)
    # That it lacks the memory is found only after the model has been given the parent's inputs.
    with pytest.raises(rv.UsageError, match="and not 2 ms"):
        rv.run(one_listed_synapse(), 3, start_from="parent@2", memory="1KiB", **QUIET)


@pytest.mark.parametrize("time", [1, 50, 60])
def test_a_state_that_is_computed_again_is_held_to_whole_windows(time: float) -> None:
    def driven(current: int) -> rv.Model:
        model = rv.Model()
        model.add_population("E", 1, currents=rv.Current(current, start=5, stop=40))
        return model

    rv.run(driven(1111), "store", 100, window=50, **QUIET)
    # The header now has another model than the one that has fired.
    for file in Path("store").rglob("*.json"):
        if b'"amplitude":1111' in (sealed := file.read_bytes()):
            body = sealed.partition(b'"body":')[2][:-2].replace(b'"amplitude":1111', b'"amplitude":2222')
            file.write_bytes(b'{"crc32":"%08x","body":%s}\n' % (zlib.crc32(body), body))
    with pytest.raises(rv.RanvierError, match="not what was committed"):
        rv.run(driven(2222), 200, start_from=f"store@{time}", **QUIET)
    with living(driven(2222), "store") as again:
        again.advance(time)
        with pytest.raises(rv.RanvierError, match="not what was committed"):
            again.get("E", "V_m")


def test_weights_are_set_where_they_are_listed_beside_static_synapses() -> None:
    model = one_listed_synapse()
    model.connect("S", "E", rv.AllToAll(), weight=1, delay=1)
    with living(model) as simulation:
        simulation.scale_weights([0.5], target="E")
        assert simulation.weights(target="E").weight.tolist() == [15]
        with pytest.raises(rv.ModelError, match="no weights of their own"):
            simulation.set_weights(0, projection=1)


@pytest.mark.parametrize("call", ["set_weights", "scale_weights"])
@pytest.mark.parametrize("keys", [{"rule": rv.FromArrays([0], [0])}, {"synapse_model": "stdp_synapse"}])
def test_a_lesion_that_would_pass_over_a_static_rule_is_refused(call: str, keys: dict[str, Any]) -> None:
    model = rv.Model()
    source = model.add_spike_source("S", [[5]])
    settable, fixed = (model.add_population(it, 1, "iaf_psc_delta") for it in "AB")
    model.connect(source, settable, weight=2, delay=1, **{"rule": rv.AllToAll(), **keys})
    model.connect(source, fixed, rv.AllToAll(), weight=2, delay=1)
    with living(model) as simulation:
        simulation.run(1)
        lesion = getattr(simulation, call)
        with pytest.raises(rv.ModelError, match=r"projections.1 \(S->B\), which have no weights of their"):
            lesion(0, source=source)
        assert simulation.weights().weight.tolist() == [2]
        lesion(1.5, source=source, target=settable)
        lesion(0, source=source, projection=0)
        simulation.run(5)
        assert simulation.get(settable + fixed, "V_m").tolist() == [-70, -68]


def test_a_new_initial_value_of_synapses_is_refused_in_a_stage() -> None:
    model = one_listed_synapse()
    model.connect(
        "S", "E", rv.AllToAll(), weight=1, delay=1, synapse_model="stdp_dopamine_synapse", modulator="S"
    )
    with living(model) as simulation:
        simulation.run(1)
        model.set("projections.1.params.c_initial", 5)
        with pytest.raises(rv.DifferentRunError, match="c_initial is 5"):
            simulation.run(1)


def test_a_parameter_that_synapses_read_is_no_mere_initial_value() -> None:
    texts: dict[str, Any] = {
        "threshold": "v > 5",
        "reset": "v = 0",
        "receptors": {"input": "v += weight/1000"},
    }
    neuron = rv.NeuronModel("ramp", "dv/dt = 1/ms : 1", params={"gain": 1}, initial="v = gain", **texts)
    synapse = rv.SynapseModel("growing", "w : 1", on_pre="w += gain_post", weights={"min": 0, "max": 1000})
    model = rv.Model()
    source, cell = model.add_spike_source("S", [[1, 11]]), model.add_population("E", 1, neuron)
    model.connect(source, cell, rv.AllToAll(), weight=0, delay=1, synapse_model=synapse)
    with living(model) as simulation:
        simulation.advance(10)
        cell.set(gain=20)
        assert simulation.run(10).weights().weight.tolist() == [21]


def test_a_parameter_that_synapses_read_cannot_be_overridden_by_neuron() -> None:
    with pytest.raises(rv.ModelError, match="differs between their targets"):
        clopath()[0].set("populations.E.params.A_LTP", [0, 1])


def test_an_initial_value_cannot_be_overridden_where_an_assignment_overrules_it() -> None:
    assignments = "populations.E.assignments"
    model = one_listed_synapse().set(assignments, [{"time": 0, "variable": "V_m", "value": -65}])
    with pytest.raises(rv.ModelError, match="assignment at time 0"):
        model.set("populations.E.initial.V_m", -56)
    assert model.set({"populations.E.initial.V_m": -56, assignments: None}).populations["E"].get("V_m") == -56


def test_each_call_in_one_step_draws_a_variable_anew() -> None:
    model, cells = clopath()
    with living(model) as simulation:
        simulation.advance(1)
        assert len({cells.set(V_m=rv.Uniform(-70, -60)).get("V_m")[0] for _ in range(3)}) == 3


@pytest.mark.parametrize(("first", "second"), [(0, 1), (1, 0)])
def test_a_replay_goes_by_the_model_of_its_time(first: float, second: float) -> None:
    equations = "dv/dt = (u - v)/(10*ms) + I_stim/pF : mV; u = 20*mV + k*I_stim/nS : mV"
    model = rv.Model()
    cell = model.add_population("E", 1, rv.NeuronModel("driven", equations, params={"k": first}))
    with living(model) as simulation:
        simulation.run(2)
        cell.set(k=second)
        run = simulation.run(2)
    assert run.replay("E", "u", 2 * first, 2 * first + 2).values.tolist() == [20] * 20
    with pytest.raises(rv.UsageError, match='no variable "u"'):
        run.replay("E", "u")


@pytest.mark.parametrize("other", ["order", "neurons", "modulator"])
def test_a_reset_keeps_no_synapses_that_were_built_for_another_network(other: str) -> None:
    def network(*, is_first: bool) -> rv.Model:
        model, differs = rv.Model(), other if is_first else None
        equations = ["dV_m/dt = (-50*mV - V_m)/(10*ms) : mV", "dq/dt = 1/ms : 1"][
            :: -1 if differs == "order" else 1
        ]
        neuron = rv.NeuronModel("leaky", "\n".join(equations), receptors={"input": "V_m += weight"})
        reading = rv.SynapseModel(
            "reading", "w : 1", on_pre="w += 1e-4*V_m_post/mV", weights={"min": 0, "max": 9}
        )
        source, rule = model.add_poisson_source("S", 20, 100), rv.FixedIndegree(5)
        model.connect(
            source, model.add_population("A", 2, neuron), rule, weight=1, delay=1, synapse_model=reading
        )
        late = model.add_population(
            "B", 20, "iaf_psc_delta" if differs == "neurons" else "iaf_psc_exp", {"I_e": 500}
        )
        model.connect(source, late, rule, weight=20, delay=2, synapse_model="stdp_synapse")
        modulator = source[:3] if differs == "modulator" else source[3:]
        modulated = model.add_population("C", 2, params={"I_e": 900})
        model.connect(
            source,
            modulated,
            rule,
            weight=20,
            delay=2,
            synapse_model="stdp_dopamine_synapse",
            modulator=modulator,
        )
        return model.set("projections.1.latency", 0.1)

    warm = rv.run(model := network(is_first=False), 20, **QUIET)
    fresh = rv.run(model, 100, start_from=warm, **QUIET)
    with living(network(is_first=True)) as simulation:
        simulation.run(20)
        simulation.model = model
        simulation.reset(start_from=warm)
        second = simulation.run(80)
    assert (second.digest, second.weights().weight.tolist()) == (
        fresh.digest,
        fresh.weights().weight.tolist(),
    )


def test_the_weights_of_time_0_can_be_read() -> None:
    run = rv.run(clopath()[0], 100, **QUIET)
    assert run.at(0).weights().weight.tolist() == [1, 1] != run.weights().weight.tolist()


@pytest.mark.parametrize("values", [(0, 1), (1, 0)])
def test_a_term_of_a_refractory_period_can_be_switched_on_and_off(values: tuple[float, float]) -> None:
    def times(zero: float) -> list[float]:
        texts: dict[str, Any] = {"threshold": "v > 1", "reset": "v = 0; x += 1", "refractory": "(5 + k*x)*ms"}
        equations = "dv/dt = 1/ms : 1 (unless refractory); dx/dt = -x/(10*ms) : 1"
        model = rv.Model()
        cell = model.add_population("E", 1, rv.NeuronModel("tiring", equations, params={"k": 1}, **texts))
        with living(model) as simulation:
            for k in values:
                cell.set(k=k or zero)
                simulation.run(22)
        return list(simulation.results.spikes().times)

    assert times(0) == times(1e-30)


@pytest.mark.parametrize("by_path", [False, True])
def test_a_stimulus_draws_anew_when_it_is_set_to_a_distribution_again(by_path: bool) -> None:
    cell = rv.NeuronModel("cell", "dq/dt = I_stim/pA/ms : 1")
    cells = (model := rv.Model()).add_population("cells", 3, cell)
    light = model.stimulate(cells, rv.Current(drawn := rv.Uniform(0, 100)))

    def pattern(**changes: Any) -> tuple[float, ...]:
        if by_path:
            model.set({f"populations.c*.currents.0.{name}": it for name, it in changes.items()})
        else:
            light.set(**changes)
        cells.set(q=0)
        simulation.advance(1)
        return tuple(cells.get("q"))

    with living(model) as simulation:
        seen = [pattern(stop=99), *(pattern(amplitude=it) for it in (drawn, drawn, 0, drawn))]
        assert pattern(stop=90) == seen[-1]
        simulation.reset()
        assert len({*seen, pattern(amplitude=drawn)}) == 6


@pytest.mark.parametrize("resets", [False, True])
@pytest.mark.parametrize(
    ("path", "value"),
    [
        ("0.currents.0.amplitude", DRAWN := rv.Normal(100, 30)),
        ("E.currents.0", rv.Current(DRAWN)),
        ("*.currents", [rv.Current(DRAWN)]),
        ("E.params", {"I_e": DRAWN}),
        ("E.params.I_e", DRAWN),
    ],
)
def test_a_distribution_draws_anew_by_any_path(path: str, value: Any, resets: bool) -> None:
    cells, seen = (model := rv.Model()).add_population("E", 4), set()
    model.stimulate(cells, rv.Current(0))
    with living(model) as simulation:
        for _ in range(3):
            if resets:
                simulation.reset()
            model.set(f"populations.{path}", value)
            cells.set(V_m=-70)
            simulation.advance(300)
            seen.add(tuple(cells.get("V_m").round(6)))
    assert len(seen) == 3
