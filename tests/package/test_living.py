"""A simulation that a script takes forward in short steps, and reads and changes in between."""

import gc
import subprocess
import sys
from collections.abc import Callable
from typing import Any

import matplotlib.pyplot as plt
import numpy as np
import pytest
import quantities as pq

import ranvier as rv
from examples import closed_loop, connectome


def living(model: rv.Model, out: str | None = None, **options: Any) -> rv.Simulation:
    return rv.Simulation(model, out, progress=False, **{"threads": 1, **options})


def counters(size: int = 3) -> tuple[rv.Model, rv.Population, rv.Population]:
    """Silent sources, and neurons whose voltage adds up their input. 1 pA adds 1 mV in each ms."""
    model, params = rv.Model(), {"tau_m": 1e15, "C_m": 1, "V_th": 1e6}
    cells = model.add_population("cells", size, "iaf_psc_delta", params, V_m=0)
    return model, model.add_spike_source("source", [[]] * 2), cells


def voltages(neurons: rv.Population | rv.Assembly) -> list[float]:
    return [round(it, 6) for it in neurons.get("V_m").tolist()]


@pytest.mark.parametrize("ranks", [1, 3])
def test_steps_without_input_give_the_spikes_of_one_run(
    model: rv.Model, finished: rv.Run, ranks: int
) -> None:
    with living(model, ranks=ranks) as simulation:
        stretches = [simulation.advance(ms) for ms in (0.1, 49.9, *[7.5] * 20)]
        probed = simulation.get(model.populations["V1/I"][[7, 1]], "V_m")
    whole = finished.spikes()
    assert np.concatenate([it.steps for it in stretches]).tolist() == whole.steps.tolist()
    assert np.concatenate([it.neurons for it in stretches]).tolist() == whole.neurons.tolist()
    assert (simulation.results.digest, list(simulation.results.models())) == (finished.digest, [0])
    assert probed.tolist() == finished.voltages("V1/I", start=199.9).values[::-1].tolist()
    part = finished.populations["V1/E"][[9, 3, 100]]
    ours, stored = stretches[1].of(part), finished.spikes(part, 0.1, 50)
    assert (ours.rate, ours.counts().tolist()) == (stored.rate, [len(it) for it in stored.trains()])
    with pytest.raises(rv.UsageError, match='not those of "noise"'):
        stretches[0].of(model.populations["noise"])


@pytest.mark.parametrize("size", [3, 300])
def test_values_are_set_for_parts_in_their_order_and_the_model_keeps_the_parameters(size: int) -> None:
    model, _, cells = counters(size)
    simulation = living(model, ranks=2)
    simulation.advance(1)
    simulation.set(cells[[2, 0]], I_e=[1, 2], V_m=np.array([10, 20], np.float32))
    cells[1].set(I_e=0.004 * pq.nA)
    assert (voltages(cells[:3]), cells[:3].get("I_e").tolist()) == ([20, 0, 10], [2, 4, 1])
    simulation.advance(2)
    assert voltages(cells[[1]] + cells[[2, 0]]) == [8, 12, 24]
    for each in model.copy(), simulation.results.model:
        assert each.populations["cells"][:3].get("I_e").tolist() == [2, 4, 1]
        assert voltages(each.populations["cells"][:3]) == [0, 0, 0]


MISTAKES: list[tuple[Callable[[rv.Simulation, rv.Population, rv.Population], object], str]] = [
    (lambda sim, source, cells: cells[0].set(I_e=5, tau_m=-1), "above 0"),
    (lambda sim, source, cells: cells[0].set(I_e=5, V_m=np.nan), "V_m|NaN"),
    (lambda sim, source, cells: (cells[0] + cells[1]).set(I_e=5, C_m=[1, 0]), "above 0"),
    (lambda sim, source, cells: cells.set(I_e=[1, 2]), "2 (numbers|values)"),
    (lambda sim, source, cells: cells.set(V_m=[1, 2]), "2 (numbers|values)"),
    (lambda sim, source, cells: cells.set(I_e=[1]), "1 (number|value)"),
    (lambda sim, source, cells: cells.get("Vm"), '"V_m"'),
    (lambda sim, source, cells: sim.model.stimulate(cells, rv.Current(5, stop=0.5)), "0.5 ms|past|over"),
    (lambda sim, source, cells: sim.fire(source, 1), "from 1.1"),
    (lambda sim, source, cells: sim.fire(source, [2, 3, 4]), "3 times"),
    (lambda sim, source, cells: sim.fire(source[0] + cells[0]), "spike_source"),
    (lambda sim, source, cells: sim.set_weights([1, 2, 3]), "3 weights for 2 synapses"),
    (lambda sim, source, cells: sim.scale_weights([1, 2], target=cells), "2 factors for 3 targets"),
    (lambda sim, source, cells: sim.set_weights(1 * pq.nA), "plain numbers"),
    (lambda sim, source, cells: sim.set_weights(1, projection=1), "no projection 1"),
    (lambda sim, source, cells: sim.advance(0), "at 1 ms already"),
]


@pytest.mark.parametrize(("mistake", "message"), MISTAKES)
def test_a_refused_input_changes_nothing(mistake: Callable[..., object], message: str) -> None:
    model, source, cells = counters()
    model.connect(source, cells, rv.FromArrays([0, 1], [0, 1], [100, 200]), delay=1)
    simulation = living(model)
    simulation.advance(1)
    cells[2].set(V_m=7)
    written = model.to_dict()
    with pytest.raises(rv.RanvierError, match=message):
        mistake(simulation, source, cells)
    assert model.to_dict() == written
    assert (len(simulation.advance(5)), voltages(cells)) == (0, [0, 0, 7])


def test_stimuli_are_added_and_changed_between_steps() -> None:
    model, _, cells = counters()
    first, simulation = model.stimulate(cells[:2], rv.Current(1)), living(model)
    simulation.advance(1)
    first.set(amplitude=[0, 3])
    second = model.stimulate(cells[[2]] + cells[[0]], rv.Current([10, 20]))
    simulation.advance(1)
    second.set(stop=2.5)
    simulation.advance(1)
    assert voltages(cells) == [31, 7, 15]


def test_input_spikes_are_fired_at_their_times_and_stay_out_of_the_next_trial() -> None:
    model, source, _ = counters()
    simulation = living(model)
    simulation.fire(source[1])
    simulation.fire(source[[1, 0]], [3, 0.002 * pq.s])
    simulation.fire(source, [[8, 7.05], []])
    assert [it.tolist() for it in simulation.advance(5).of(source).trains()] == [[2], [0.1, 3]]
    simulation.fire(source, 9)
    # This takes a whole new model.
    model.set("populations.cells.params.I_e", 1)
    assert [it.tolist() for it in simulation.advance(5).of(source).trains()] == [[7.1, 8, 9], [9]]
    simulation.reset()
    assert len(simulation.advance(10)) == 0


@pytest.mark.parametrize("own_times", [[3.0], [3.0, 15.0]])
def test_a_loop_goes_on_after_a_run_that_has_passed_a_spike_fired_earlier(own_times: list[float]) -> None:
    for _ in ["computed", "resumed"]:
        model = rv.Model()
        cue = model.add_spike_source("cue", [own_times])
        with living(model, "store") as simulation:
            simulation.advance(5)
            simulation.fire(cue, 15.0)
            simulation.advance(4)
            simulation.run(10)
            simulation.fire(cue, 20.0)
            simulation.advance(2)
        assert simulation.results.spikes().times.tolist() == pytest.approx([*own_times, 15, 20])


def test_new_trains_replace_the_spikes_that_are_still_to_come() -> None:
    model, source, _ = counters()
    simulation = living(model)
    simulation.advance(1)
    source.set(times=[[2, 9], [3]])
    assert simulation.advance(4).times.tolist() == [2, 3]
    source[0].set(times=[[6]])
    source[1].set(times=[[7]])
    assert simulation.advance(5).times.tolist() == [6, 7]


@pytest.mark.parametrize("synapse", [{}, {"synapse_model": "stdp_synapse", "learning": False}])
def test_weights_are_read_and_set_and_last_through_changes_and_forks(synapse: dict[str, Any]) -> None:
    def response(simulation: rv.Simulation) -> list[float]:
        simulation.set("cells", V_m=0)
        simulation.fire("source")
        simulation.advance(2)
        return voltages(simulation.model.populations["cells"])

    model, source, cells = counters()
    model.connect(source, cells, weight=np.array([[1, 2], [3, 4], [5, 6]]), delay=1, **synapse)
    simulation = living(model, ranks=2)
    found = simulation.weights(target=cells[1:])
    assert (found.source.tolist(), found.target.tolist()) == ([3, 4, 3, 4], [1, 1, 2, 2])
    assert (found.weight.tolist(), response(simulation)) == ([3, 4, 5, 6], [3, 7, 11])

    simulation.set_weights(found.weight + 10, target=cells[1:])
    simulation.scale_weights([2, 0.5], target=cells[[2, 0]])
    simulation.set_weights(0, source[1], cells[1], projection=0)
    simulation.set_weights(99, source=source[[]])
    cells[0].record("V_m")
    assert response(simulation) == [1.5, 13, 62]
    model.set("populations.cells.params.t_ref", 1)
    assert response(simulation) == [1.5, 13, 62]

    fork = living(model.copy(), start_from=simulation.results)
    assert fork.weights().weight.tolist() == [0.5, 1, 13, 0, 30, 32]
    fork.scale_weights(0, source=source[0])
    assert (response(fork), response(simulation)) == ([1, 0, 32], [1.5, 13, 62])
    simulation.reset()
    assert response(simulation) == [3, 7, 11]


def test_what_is_recorded_changes_between_stages() -> None:
    model, source, cells = counters()
    cells.set(I_e=[1, 2, 3])[0].record("V_m", interval=1)
    simulation = living(model)
    simulation.run(2)
    cells[2].record("V_m", interval=1)
    model.set("populations.source.record.spikes", False)
    simulation.fire(source)
    assert len(simulation.advance(2)) == 0
    traces = simulation.results.voltages().traces()
    assert {neuron: values.round(6).tolist() for neuron, (_, values) in traces.items()} == {
        0: [1, 2],
        2: [9, 12],
    }


def steered(
    model: rv.Model, out: str, steps: int, gain: float = 5, **options: Any
) -> tuple[str, list[float]]:
    cells, seen = model.populations["V1/E"], []
    with living(model, out, **options) as simulation:
        for _ in range(steps):
            seen.append(simulation.advance(5).of(cells).rate + float(cells[:20].get("V_m").mean()))
            cells[::2].set(I_e=-gain * seen[-1])
            simulation.fire("cue")
    return simulation.results.digest, seen


def test_a_loop_gives_the_same_on_any_layout_and_when_its_script_is_run_again(model: rv.Model) -> None:
    whole = steered(model.copy(), "whole", 30)
    assert steered(model.copy(), "store", 12, ranks=3)[1] == whole[1][:12]
    assert steered(model.copy(), "store", 30, ranks=2, threads=2) == whole
    rv.open("store").verify()
    with pytest.raises(rv.DifferentRunError):
        steered(model.copy(), "store", 30, gain=6)


def test_trials_after_a_reset_are_those_of_new_runs(model: rv.Model) -> None:
    warm = rv.run(model, 20, threads=1, progress=False)
    with living(model) as simulation:
        ways: list[dict[str, Any]] = [{"trial": 2}, {"trial": 1, "seed": 5}, {"seed": 1, "start_from": warm}]
        for number, options in enumerate(ways):
            simulation.reset(f"trial-{number}", **options)
            simulation.advance(30)
    for number, options in enumerate(ways):
        stored = rv.open(f"trial-{number}")
        expected = rv.run(model, stored.start + 30, threads=1, progress=False, **{"trial": 1, **options})
        assert stored.digest == expected.digest


def test_a_model_can_grow_until_its_simulation_has_begun() -> None:
    model, source, cells = counters()
    simulation = living(model)
    assert voltages(cells) == [0, 0, 0]
    model.connect(source, cells, rv.AllToAll(), weight=1, delay=1)
    simulation.fire(source)
    simulation.advance(2)
    assert voltages(cells) == [2, 2, 2]


def test_variables_are_not_made_up_once_a_simulation_has_ended() -> None:
    model, _, cells = counters()
    with living(model) as simulation:
        simulation.advance(1)
    assert (simulation.results.committed, cells.get("C_m").tolist()) == (1, [1, 1, 1])
    with pytest.raises(rv.UsageError, match="ended at 1 ms, when it was closed"):
        cells.get("V_m")
    del simulation
    gc.collect()
    with pytest.raises(rv.UsageError, match="went with this model's simulation"):
        cells.get("V_m")


def test_the_eye_of_the_gallery_follows_its_target() -> None:
    eye, _ = closed_loop.follow(np.repeat([15.0, -10.0], 60))
    assert eye[[59, 119]] == pytest.approx([15, -10], abs=2)


def test_silencing_in_the_gallery_weakens_the_response(capsys: pytest.CaptureFixture[str]) -> None:
    connectome.main(neurons=5000, trials=2, duration=200)
    control, silenced = (int(it) for it in capsys.readouterr().out.split(": ")[1].split() if it.isdigit())
    assert control > silenced > 0
    assert plt.gca().has_data()


def test_when_python_ends_the_run_is_finished_before_its_temporary_store_goes() -> None:
    script = """
import os, ranvier as rv
from ranvier._session import _Machines
model = rv.Model()
model.add_population("cell", 1)
simulation = rv.Simulation(model, progress=False)
simulation.advance(1), simulation.reset(), simulation.advance(1)
finish, store = _Machines.finish_run, simulation.results.store
_Machines.finish_run = lambda machines, **how: print(os.path.exists(store)) or finish(machines, **how)
"""
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "True\n"
