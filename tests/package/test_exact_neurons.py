"""Neurons of a few equations, whose results follow from arithmetic."""

import itertools
import math
from typing import Any

import numpy as np
import pytest

import ranvier as rv


def run(neuron: rv.NeuronModel, size: int, duration: float, variable: str | None = None) -> rv.Run:
    model = rv.Model()
    model.add_population("cell", size, neuron)
    if variable:
        model.set(f"populations.cell.record.{variable}", {"neurons": size, "interval": duration})
    return rv.run(model, duration=duration, threads=1, progress=False)


@pytest.mark.parametrize(
    "time", ["(t if t < 1*second else 1*second)", "(1*second if t > 1*second else t)", "sum(share[k]*t)"]
)
def test_a_time_stays_on_the_grid_through_a_condition_or_a_sum(time: str) -> None:
    update = f"beats += {time} % (0.3*ms) == 0"
    neuron = rv.NeuronModel("own", "beats : 1", update=update, params={"share[k]": [0.5, 0.5]})
    assert run(neuron, 1, 100, "beats").samples("beats").values.item() == 333


def test_a_refractory_period_that_reads_a_variable_still_draws_once_for_each_spike() -> None:
    keys: dict[str, Any] = {"initial": "x = 1", "threshold": "True"}
    changing, fixed = (
        run(rv.NeuronModel("own", "dx/dt = (1 - x)/(5*ms) : 1", refractory=period, **keys), 5, 2000).spikes()
        for period in ("20*ms*rand()*x", "20*ms*rand()")
    )
    np.testing.assert_array_equal(changing.steps, fixed.steps)
    assert 5 * 2000 / len(changing.steps) == pytest.approx(10.15, rel=0.06)


def test_a_shared_variable_is_the_same_whatever_substeps_each_neuron_takes() -> None:
    neuron = rv.NeuronModel(
        "own",
        "dx/dt = -x/(5*ms) : 1 (shared)\ntotal : 1 (shared)\ndv/dt = (i + exp(min(v, 5)))/ms : 1",
        initial="x = 1",
        update="total += x",
        threshold="v > 5",
        reset="v = -5",
        receptors={"input": "v += weight"},
        reset_within_step=True,
        input_within_step=True,
    )
    [total] = set(run(neuron, 3, 20, "total").samples("total").values.ravel())
    assert total == pytest.approx(sum(math.exp(-step / 50) for step in range(1, 201)), rel=1e-6)


@pytest.mark.parametrize(("delay", "steps"), [(4.34, 43), (4.35, 44), (0.15, 2)])
def test_half_a_step_of_a_synapse_s_delay_goes_up(delay: float, steps: int) -> None:
    model = rv.Model()
    clock = rv.NeuronModel(
        "clock", "count : 1; v : 1", update="count += 1", receptors={"input": "v += weight"}
    )
    reader = rv.SynapseModel(
        "reader", "w : 1", on_pre="w = count_post", post_delays=f"count_post = {delay}*ms"
    )
    ends = model.add_spike_source("pre", [[11]]), model.add_population("cell", 1, clock)
    model.connect(*ends, rv.AllToAll(), weight=1, delay=1, synapse_model=reader)
    assert rv.run(model, duration=20, threads=1, progress=False).weights().weight == [100 - steps]


def test_an_unrelated_shared_equation_delays_no_update() -> None:
    neuron = rv.NeuronModel(
        "own",
        "dv/dt = -v*v/ms : 1; dz/dt = -z/ms : 1 (shared); steps : 1 (shared); seen : 1",
        update="steps += 1; seen = steps",
        threshold="v > 5",
        reset_within_step=True,
        input_within_step=True,
    )
    assert run(neuron, 1, 1, "seen").samples("seen").values.item() == 10


def parrots(spikes: int) -> rv.Model:
    """Two parrots in a row, the second of which leads to a cell."""
    parrot = rv.NeuronModel(
        "parrot",
        "n : 1\narrived : 1",
        receptors={"input": "arrived += weight"},
        update="n = arrived; arrived = 0",
        threshold="n > 0",
        spike_count="n",
    )
    model = rv.Model()
    chain = [model.add_spike_source("source", [[1] * spikes + [2]])]
    chain += [model.add_population(name, 1, parrot) for name in ("first", "second")]
    chain += [model.add_population("cell", 1, "iaf_psc_delta", record_V_m=1, record_interval=4)]
    for source, target in itertools.pairwise(chain):
        model.connect(source, target, rv.OneToOne(), weight=1, delay=1)
    return model


@pytest.mark.parametrize("ranks", [1, 3])
def test_a_neuron_fires_as_many_spikes_in_a_step_as_its_spike_count_says(ranks: int) -> None:
    rv.run(parrots(3), "store", 3.5, progress=False)
    run = rv.run(parrots(3), "store", 4, ranks=ranks, threads=1, progress=False)
    assert run.spikes("second").times.tolist() == [3, 3, 3, 4]
    assert run.voltages().values.tolist() == [-67]


def test_more_spikes_in_a_step_than_the_sums_have_room_for_end_the_run() -> None:
    with pytest.raises(rv.RanvierError, match="at 2 ms: it would fire 65 spikes"):
        rv.run(parrots(65), None, 4, progress=False)
