"""A script edits neurons whose variables other ranks read. Each way to compute that has the same bits."""

from typing import Any

import numpy as np
import pytest

import ranvier as rv

SIZE = 48
# Each expression depends on another thing that an edit can change, or that a state has to hold.
SOURCE = rv.NeuronModel(
    "source",
    """
    dv/dt = (-v + drive + I_stim/(100*pA) + back/50)/(5*ms) : 1 (unless refractory)
    back : 1
    fed = share*I_stim/pA : 1
    by_parameters = gain*v + offset : 1
    by_sum = back + v : 1
    by_time = sin(t/ms)*v : 1
    """,
    params={"drive": 1.5, "gain": 1, "offset": 0, "share": 0},
    initial="v = rand()",
    threshold="v > 1",
    reset="v = 0",
    refractory="0.4*ms",
    receptors={"spikes": "v += weight"},
)
READ = ["v", "by_parameters", "by_sum", "by_time"]
TARGET = rv.NeuronModel("target", "\n".join(f"seen_{name} : 1" for name in READ) + "\ntotal : 1")


def network(delay: Any) -> rv.Model:
    model = rv.Model()
    sources = model.add_population("A", SIZE, SOURCE, record=["v"])
    targets = model.add_population("B", SIZE, TARGET, record=[f"seen_{name}" for name in READ])
    for name in READ:
        link = rv.SynapseModel(name, f"w : 1\nseen_{name}_post = w*{name}_pre : 1 (summed)")
        model.connect(sources, targets, rv.FixedIndegree(2), synapse_model=link, weight=1, delay=delay)
    back = rv.SynapseModel("back", "w : 1\nback_post = w*sin(seen_by_time_pre) : 1 (summed)")
    model.connect(targets, sources, rv.FixedIndegree(3), synapse_model=back, weight=1, delay=delay)
    current = rv.SynapseModel("current", "w : pA\nI_stim_post = w*v_pre : pA (summed)")
    model.connect(sources, sources, rv.FixedIndegree(3), synapse_model=current, weight=3, delay=delay)
    at_spikes = rv.SynapseModel(
        "at_spikes", "w : 1", on_pre="weight = w*cos(by_parameters_pre + by_sum_pre)**2"
    )
    model.connect(sources, sources, rv.FixedIndegree(3), synapse_model=at_spikes, weight=0.05, delay=0.6)
    return model


def steer(store: str, seed: int, delay: Any, call: str, **options: Any) -> tuple[rv.Run, list[bytes]]:
    """Return the run of a random script, and all that it has read."""
    model, draw, answers = network(delay), np.random.default_rng(seed), []
    sources, targets = model.populations["A"], model.populations["B"]
    light = model.stimulate(sources, rv.Current(10))
    with rv.Simulation(model, store, threads=1, progress=False, **options) as simulation:
        for _ in range(14):
            for _ in range(draw.integers(3)):
                part, number = sources[int(draw.integers(SIZE - 1)) :: 2], float(draw.integers(4)) / 4
                match draw.integers(7):
                    case 0:
                        simulation.set(part, v=number)
                    case 1:
                        simulation.set(sources, gain=number)
                    case 2:
                        simulation.set(part, offset=number)
                    case 3:
                        light.set(amplitude=40 * number)
                    case 4:
                        simulation.scale_weights(0.5 + number, source=targets)
                    case 5:
                        # Only with a share of 0 can `fed` be recorded, which renumbers the others.
                        simulation.set(sources, share=float(number > 0.3))
                    case _:
                        answers.append(simulation.get(targets, "seen_by_sum").tobytes())
            getattr(simulation, call)(float(draw.choice([1, 2, 7, 41])) / 10)
        simulation.run(1)
        return simulation.results, answers


def seen(run: rv.Run, start: float = 0) -> dict[str, bytes]:
    return {name: run.samples(f"seen_{name}", start=start).values.tobytes() for name in READ}


@pytest.mark.parametrize("delay", [0, 0.5, rv.Uniform(0, 4)], ids=["0", "0.5", "mixed"])
@pytest.mark.parametrize("seed", range(3))
def test_edits_give_the_same_bits_on_any_ranks_by_either_call_and_when_computed_again(
    seed: int, delay: Any
) -> None:
    plain, answers = steer("plain", seed, delay, "advance")
    assert len(plain.spikes()) > SIZE
    spread: dict[str, Any] = {"ranks": 3, "placement": "interleaved"}
    for store, call in ("spread", "advance"), ("launches", "run"), ("spread", "advance"):
        run, its_answers = steer(store, seed, delay, call, **spread)
        assert [name for name in READ if seen(run)[name] != seen(plain)[name]] == [], store
        assert its_answers == answers, store

    again = run.replay(run.populations["B"], "seen_by_sum")
    assert again.values.tobytes() == seen(plain)["by_sum"]
