"""Random scripts of a closed loop. However their changes reach the ranks, the results must be the same."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import ranvier as rv

SIZE = 80


def network() -> rv.Model:
    model, drive = rv.Model(), rv.Poisson(8000, 24)
    model.add_population("iaf", SIZE, params={"V_th": rv.Uniform(-56, -54)}, poisson=drive)
    model.add_population("adex", SIZE, "aeif_cond_exp", {"I_e": 700}, positions=rv.spatial.Random((2, 2)))
    model.add_poisson_source("noise", SIZE, 30)
    model.add_spike_source("cue", [[]] * SIZE)
    model.connect("noise", "iaf", rv.FixedIndegree(5), weight=30, delay=1, synapse_model="stdp_synapse")
    edges = np.random.default_rng(1).integers(0, SIZE, (2, 400))
    model.connect("cue", "adex", rv.FromArrays(edges[0], edges[1], np.linspace(1, 9, 400)), delay=0.5)
    model.connect("adex", "iaf", rv.FixedIndegree(5), weight=20, delay=2)
    return model


def changes(simulation: rv.Simulation, random: np.random.Generator) -> list[Callable[[], object]]:
    """What a script may do between two steps."""
    model, stimuli = simulation.model, []

    def part(*names: str) -> rv.Population:
        whole = model.populations[random.choice(names or ("iaf", "adex"))]
        ways: list[Any] = [
            slice(None),
            slice(3, None, 7),
            [],
            random.permutation(SIZE)[: random.integers(1, 9)],
        ]
        ways += [rv.spatial.Circular(0.5)] * (whole.name == "adex")
        return whole[ways[random.integers(len(ways))]]

    def value(size: int, least: float, most: float) -> Any:
        ways = [random.uniform(least, most), random.uniform(least, most, size), rv.Uniform(least, most)]
        return ways[random.integers(len(ways))]

    def give(neurons: rv.Population | rv.Assembly, name: str, least: float, most: float) -> None:
        neurons.set({name: value(neurons.size, least, most)})

    def stimulate() -> None:
        neurons = part()
        stimuli.append((model.stimulate(neurons, rv.Current(value(neurons.size, -50, 50))), neurons.size))

    def change_stimulus() -> None:
        for stimulation, size in stimuli[-1:]:
            stimulation.set(amplitude=value(size, -90, 90))

    def shuffle_weights() -> None:
        targets = part()
        simulation.set_weights(
            random.permutation(simulation.weights(target=targets).weight),
            None,
            targets,
            projection=int(targets.name == "adex"),
        )

    return [
        lambda: give(part(), "I_e", 0, 900),
        lambda: give(part("iaf") + part("adex"), "V_m", -70, -56),
        lambda: give(part("iaf"), "V_th", -57, -53),
        lambda: give(part("adex"), "b", 10, 90),
        lambda: give(part("noise"), "rate", 0, 200),
        lambda: simulation.fire(part("cue"), simulation.time + random.integers(1, 60) / 10),
        lambda: simulation.scale_weights(random.uniform(0.5, 1.5), source=part("noise", "cue")),
        lambda: simulation.set_weights(random.uniform(0, 9), source=part("noise", "cue")),
        lambda: model.set("projections.2.weight", random.uniform(10, 30)),
        lambda: part().record("V_m"),
        stimulate,
        change_stimulus,
        shuffle_weights,
    ]


def script(seed: int, out: str, *, by_whole_models: bool = False, **options: Any) -> list[object]:
    """Return all that it has seen, and at last what a fork with the script's model makes of it."""
    random, model, seen = np.random.default_rng(seed), network(), []
    with rv.Simulation(model, out, seed=seed, threads=1, progress=False, **options) as simulation:
        possible = changes(simulation, random)
        simulation.advance(2)
        for _ in range(12):
            for choice in random.integers(0, len(possible), 4):
                if by_whole_models:
                    model.set("name", "model")
                possible[choice]()
            seen += [simulation.get(["iaf", "adex"], name).tolist() for name in ("V_m", "I_e")]
            seen.append(simulation.advance(3).neurons.tolist())
        simulation.advance(6)
        forks = [
            rv.run(it, simulation.time + 20, start_from=simulation.results, threads=1, progress=False)
            for it in (model, simulation.results.model)
        ]
        further = simulation.advance(20)
    assert [it.spikes().neurons.tolist() for it in forks] == [further.neurons.tolist()] * 2
    return [*seen, simulation.results.digest]


@pytest.mark.parametrize("seed", range(4))
def test_edits_whole_models_and_a_repeated_script_agree(seed: int) -> None:
    edited = script(seed, "edited")
    assert script(seed, "whole", by_whole_models=True, ranks=2) == edited
    assert script(seed, "edited", ranks=3) == edited


TWO_MACHINES: dict[str, Any] = {
    "launcher": ["sh", "-c", 'for machine in a b; do "$@" & done; wait', "launcher"],
    "machines": 2,
    "min_machines": 2,
    "address": "127.0.0.1",
    "placement": "interleaved",
}


def test_so_do_several_machines() -> None:
    assert script(4, "machines", **TWO_MACHINES) == script(4, "here")


@pytest.mark.parametrize("seed", range(4))
def test_a_loop_that_ends_with_changes_is_extended_by_its_store_as_if_it_had_gone_on(seed: int) -> None:
    for store in "longer", "ended":
        random = np.random.default_rng(seed)
        with rv.Simulation(network(), store, threads=1, progress=False) as simulation:
            possible = changes(simulation, random)
            for _ in range(3):
                simulation.advance(3)
                for choice in random.integers(0, len(possible), 5):
                    possible[choice]()
            if store == "longer":
                simulation.advance(20)
    runs = rv.run("ended", "ended", 29, threads=1, progress=False), rv.open("longer")
    assert len({(it.digest, it.weights().weight.tobytes()) for it in runs}) == 1


def trials(place: str, **options: Any) -> list[list[int]]:
    """Return the spikes of three trials with other lesions, each in a store of its own below this place."""
    model, fired = network(), []
    with rv.Simulation(model, f"{place}/0", threads=1, progress=False, **options) as simulation:
        for trial in range(3):
            simulation.reset(f"{place}/{trial}", trial=trial)
            simulation.set_weights(0, source=model.populations["cue"][trial::3])
            simulation.fire("cue", 5)
            fired.append(simulation.advance(30).neurons.tolist())
    assert [rv.open(f"{place}/{trial}").spikes().neurons.tolist() for trial in range(3)] == fired
    return fired


def test_trials_on_several_machines_leave_only_their_stores() -> None:
    assert trials("machines", **TWO_MACHINES) == trials("here")
    assert not list(Path().rglob(".ranvier-*"))


def test_a_script_that_is_corrected_after_an_invalid_step_goes_on_with_several_machines() -> None:
    def loop(k: float) -> float:
        model = rv.Model()
        cells = model.add_population(
            "E", 8, rv.NeuronModel("root", "dv/dt = sqrt(k + v*v)/ms : 1", params={"k": 0})
        )
        with rv.Simulation(model, "store", threads=1, progress=False, **TWO_MACHINES) as simulation:
            simulation.run(1)
            cells[:4].set(k=k)
            return simulation.advance(1).stop

    with pytest.raises(rv.RunError, match="NaN"):
        loop(-1)
    assert loop(1) == 2
