"""A spike that is on its way passes its synapse as that was when it was fired."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
from test_background import driven, voltages

import ranvier.pynn

sim: Any = ranvier.pynn

DRAWN = sim.RandomDistribution("uniform", (1, 2), rng=sim.NumpyRNG(1))
# From each of these times on. Some come before the last has reached all synapses.
WEIGHTS = {2.0: 0.0, 2.5: 100.0, 2.6: 1.0, 6.0: 1e4}


@pytest.mark.parametrize("delay", [1.5, DRAWN, "1 + d / 2"], ids=["one", "drawn", "list"])
def test_it_keeps_its_weight(delay: Any, tmp_path: Path) -> None:
    # The second time it resumes.
    for _ in range(2):
        sim.setup(threads=1, store=tmp_path)
        background, meters = driven(0.0)
        sources = sim.Population(2, sim.SpikeSourceArray(spike_times=np.arange(1, 80) / 10))
        synapse = sim.StaticSynapse(weight=1, delay=delay)
        projection = sim.Projection(sources, meters[2:] + meters[:2], sim.AllToAllConnector(), synapse)
        sent, expected = np.ones(79), np.zeros((101, 3))
        for time, weight in WEIGHTS.items():
            sim.run_until(time)
            projection.set(weight=weight)
            sent[round(10 * time) :] = weight
        # The time so far is simulated again, and then the run is forked.
        sim.run(0.6)
        background.record("spikes")
        sim.run(0.6)
        sim.end()
        sim.run_until(10)
        for _, target, ms in projection.get("delay", "list"):
            expected[1 + round(10 * ms) :, target - 1][:79] += sent
        assert np.diff(voltages(meters), axis=0) == pytest.approx(expected[1:], abs=1e-3)


def test_so_does_each_synapse_between_assemblies_with_a_weight_of_its_own() -> None:
    sim.setup(threads=1)
    _, meters = driven(0.0)
    times, random = np.arange(1, 60) / 10, np.random.default_rng(3)
    first, second = (sim.Population(it, sim.SpikeSourceArray(spike_times=times)) for it in (4, 3))
    ends = zip(*random.integers(0, [5, 3], (40, 2)).T.tolist(), strict=True)
    listed = [(*it, random.uniform(1, 2), random.integers(1, 25) / 10) for it in ends]
    projection = sim.Projection(second + first[::2], meters, sim.FromListConnector(listed))
    expected = np.zeros((101, 3))
    for start, stop in (0, 20), (20, 27), (27, 100):
        for _, target, weight, ms in projection.get(["weight", "delay"], "list"):
            expected[round(10 * ms) :, target][start + 1 : min(stop, 59) + 1] += weight
        sim.run_until(stop / 10)
        projection.set(weight=random.uniform(1, 9, (5, 3)))
    assert np.diff(voltages(meters), axis=0) == pytest.approx(expected[1:], abs=1e-3)


@pytest.mark.parametrize("cell", ["IF_curr_exp", "IF_cond_exp"])
def test_so_does_background_input(cell: str) -> None:
    def script(silenced: str) -> Any:
        sim.setup(threads=1)
        sources, cells = (
            sim.Population(3, it) for it in (sim.SpikeSourcePoisson(rate=5e4), getattr(sim, cell)())
        )
        projection = sim.Projection(
            sources, cells, sim.OneToOneConnector(), sim.StaticSynapse(weight=1e-4, delay=2)
        )
        cells.record("v")
        sim.run(5)
        sources.set(rate=0) if silenced == "sources" else projection.set(weight=0)
        sim.run(5)
        return voltages(cells)

    assert script("synapses") == pytest.approx(script("sources"), abs=1e-12)


@pytest.mark.parametrize("cell", ["IF_curr_exp", "IF_cond_exp"])
def test_it_keeps_its_probability(cell: str) -> None:
    def script(**silence: float) -> Any:
        sim.setup(threads=1)
        source = sim.Population(1, sim.SpikeSourceArray(spike_times=[4, 5] + [5.1] * len(silence)))
        cells, synapse = (
            sim.Population(1, getattr(sim, cell)()),
            sim.SimpleStochasticSynapse(weight=0.01, delay=2, p=1),
        )
        projection = sim.Projection(source, cells, sim.AllToAllConnector(), synapse)
        cells.record("v")
        sim.run(5)
        projection.set(**silence)
        sim.run(5)
        return voltages(cells)

    assert script(p=0) == pytest.approx(script(), abs=1e-12)


def learning(delay: Any) -> Any:
    sim.setup(threads=1)
    source = sim.Population(1, sim.SpikeSourceArray(spike_times=[19, 21]))
    cells = sim.Population(2, sim.IF_curr_exp(i_offset=3))
    synapse = sim.STDPMechanism(
        sim.SpikePairRule(A_minus=0), sim.AdditiveWeightDependence(), weight=0.1, delay=delay
    )
    return sim.Projection(source, cells, sim.AllToAllConnector(), synapse)


@pytest.mark.parametrize("delay", [5, "5 + d"])
def test_it_keeps_its_rate_of_learning(delay: Any) -> None:
    projection = learning(delay)
    projection.set(A_minus=0.02)
    sim.run(20)
    learnt = projection.get("weight", "array")
    assert np.all(learnt != 0.1)
    projection.set(A_plus=0, A_minus=0)
    for ms in 2, 20:
        sim.run(ms)
        assert projection.get("weight", "array") == pytest.approx(learnt, abs=1e-12)


@pytest.mark.parametrize("name", ["w_min", "delay"])
def test_a_set_is_refused_whole(name: str) -> None:
    projection = learning(1)
    sim.run(5)
    with pytest.raises(NotImplementedError, match=name):
        projection.set(A_plus=0.5, **{name: 2})
    sim.run(5)
    assert projection.get("A_plus", "list", with_address=False) == [0.01, 0.01]


@pytest.mark.parametrize("delay", [1, "1 + d"])
@pytest.mark.parametrize(("name", "old"), [("tau_plus", 20), ("tau_minus", 20), ("w_max", 1)])
def test_what_a_run_cannot_take_is_set_back_or_waits_for_a_reset(name: str, old: float, delay: Any) -> None:
    projection = learning(delay)
    sim.run(5)
    for mend in lambda: projection.set(**{name: old}), sim.reset:
        projection.set(**{name: 2})
        with pytest.raises(NotImplementedError, match=f"{name} after run.*Set it back"):
            sim.run(5)
        mend()
        sim.run(5)
    assert projection.get(name, "list", with_address=False) == [2, 2]


def test_too_many_weights_with_different_delays_are_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("ranvier.pynn.transit.MOST_LISTED", 80)
    sim.setup(threads=1)
    cells = sim.Population(9, sim.IF_curr_exp())
    projection = sim.Projection(
        cells, cells, sim.AllToAllConnector(), sim.StaticSynapse(weight=1, delay=DRAWN)
    )
    sim.run(1)
    projection.set(weight=1)
    sim.run(1)
    projection.set(weight=2)
    with pytest.raises(NotImplementedError, match="81 synapses with different delays"):
        sim.run(1)


@pytest.mark.parametrize("source", ["SpikeSourcePoisson", "IF_curr_exp"])
def test_a_weight_that_the_model_refuses_can_be_set_back(source: str) -> None:
    sim.setup(threads=1)
    ends = [sim.Population(2, getattr(sim, it)()) for it in (source, "IF_curr_exp")]
    projection = sim.Projection(*ends, sim.OneToOneConnector(), sim.StaticSynapse(weight=1, delay=2))
    sim.run(5)
    projection.set(weight=1e20)
    with pytest.raises(ranvier.ModelError, match="weight"):
        sim.run(5)
    projection.set(weight=2)
    assert sim.run(5) == 10


@pytest.mark.parametrize("is_stored", [False, True])
def test_learnt_weights_are_read_without_room_for_a_copy(
    is_stored: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def script(mib: int, store: Path | None) -> Any:
        sim.setup(threads=1, store=store)
        cells, seen = sim.Population(1500, sim.IF_curr_exp()), []
        learning = sim.STDPMechanism(sim.SpikePairRule(), sim.AdditiveWeightDependence(), weight=0.1, delay=5)
        sim.Projection(cells, cells, sim.AllToAllConnector(), learning)
        few = sim.Projection(cells[:1], cells[:2], sim.AllToAllConnector(), learning)
        sim.run(1)
        with monkeypatch.context() as smaller:
            smaller.setenv("SLURM_CPUS_ON_NODE", "1")
            smaller.setenv("SLURM_MEM_PER_NODE", str(mib))
            for current in 5, 9:
                cells[:2].set(i_offset=[current, 7])
                sim.run(15)
                few.set(A_plus=current / 100)
                sim.run(3)
                seen.append(few.get("weight", "list"))
        assert seen[0] != seen[1]
        return seen, [it.digest for it in sim.get_runs()]

    expected = script(2000, None)
    assert script(20, tmp_path if is_stored else None) == expected
    assert [Path(it["store"]).name for it in ranvier.list_runs(tmp_path)] == ["segment000"] * is_stored
