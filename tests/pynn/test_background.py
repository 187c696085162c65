"""Poisson sources that are connected one to one, and so become a drive until they are recorded."""

from itertools import count
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import ranvier.pynn
from ranvier import Simulation

sim: Any = ranvier.pynn


def driven(weight: Any) -> tuple[Any, Any]:
    """Return sources, and neurons that neither leak nor fire. Their voltage is the sum of all input."""
    sources = sim.Population(3, sim.SpikeSourcePoisson(rate=900.0))
    meters = sim.Population(3, sim.IF_curr_delta(tau_m=1e12, v_rest=0, v_thresh=1e9), initial_values={"v": 0})
    meters.record("v")
    sim.Projection(sources, meters, sim.OneToOneConnector(), sim.StaticSynapse(weight=weight, delay=3.0))
    return sources, meters


def voltages(cells: Any) -> Any:
    return cells.get_data().segments[-1].analogsignals[0].magnitude


@pytest.mark.parametrize("weight", [1.0, np.diag([1.0, 2.0, 3.0])], ids=["rule", "list"])
def test_they_can_be_recorded_from_a_later_run_on(weight: Any, tmp_path: Path) -> None:
    def script(recorded_from: list[int]) -> tuple[list[Any], list[Any]]:
        sim.setup(threads=1, store=tmp_path / str(len(recorded_from)))
        pairs = [driven(weight), driven(weight)]
        for stage in range(4):
            for (sources, _), first in zip(pairs, recorded_from, strict=False):
                if first == stage:
                    sources.record("spikes")
            sim.run(20)
        trains = [sources.get_data().segments[-1].spiketrains for sources, _ in pairs[: len(recorded_from)]]
        return [voltages(meters) for _, meters in pairs], trains

    unrecorded, _ = script([])
    # The second time it resumes.
    for signals, trains in script([2, 1]), script([2, 1]):
        for ours, theirs, own_trains, start in zip(signals, unrecorded, trains, [40, 20], strict=True):
            # What was on its way still arrives, and from then on the recorded spikes do.
            last = 10 * (start + 3)
            assert np.array_equal(ours[: last + 1], theirs[: last + 1])
            for cell, train in enumerate(own_trains):
                arrivals = np.bincount(np.round(10 * train.magnitude).astype(int) + 30, minlength=900)[:801]
                assert not arrivals[: last + 1].any()
                assert arrivals.sum() > 10
                size = weight if isinstance(weight, float) else weight[cell, cell]
                assert np.diff(ours[last:, cell]) == pytest.approx(size * arrivals[last + 1 :], abs=1e-6)


def test_learnt_weights_are_kept_when_they_come_to_be_recorded(tmp_path: Path) -> None:
    def script(records: bool) -> list[Any]:
        sim.setup(threads=1, store=tmp_path / str(records))
        sources, cells = (
            sim.Population(4, sim.SpikeSourcePoisson(rate=900.0)),
            sim.Population(4, sim.IF_cond_exp()),
        )
        sim.Projection(sources, cells, sim.OneToOneConnector(), sim.StaticSynapse(weight=0.02, delay=3.0))
        learning = sim.STDPMechanism(
            sim.SpikePairRule(), sim.AdditiveWeightDependence(w_max=0.01), weight=0.005
        )
        plastic = sim.Projection(cells, cells, sim.AllToAllConnector(), learning)
        sim.run(100)
        if records:
            sources.record("spikes")
        sim.run(2)
        weights: list[Any] = plastic.get("weight", "list")
        sim.run(10)
        return weights

    expected = script(False)
    assert len({weight for *_, weight in expected}) > 1
    assert script(True) == script(True) == expected


def test_a_run_that_begins_to_record_them_can_be_interrupted(monkeypatch: pytest.MonkeyPatch) -> None:
    def script(interrupted_launch: int | None) -> Any:
        sim.setup(threads=1)
        sources, meters = driven(1.0)
        sim.run(20)
        sources.record("spikes")
        if interrupted_launch is not None:
            launches, run_until = count(), Simulation.run_until

            def interrupted(simulation: Simulation, time: float) -> Any:
                if next(launches) == interrupted_launch:
                    raise KeyboardInterrupt
                return run_until(simulation, time)

            monkeypatch.setattr(Simulation, "run_until", interrupted)
            with pytest.raises(KeyboardInterrupt):
                sim.run(20)
            monkeypatch.undo()
        sim.run(20)
        return voltages(meters)

    calm = script(None)
    assert np.array_equal(script(0), calm)
    assert np.array_equal(script(1), calm)


def test_changes_in_a_loop_give_what_whole_models_do_also_when_they_are_simulated_again(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def script() -> tuple[Any, int]:
        sim.setup(threads=1)
        sources, meters = driven(1.0)
        cue, current = sim.Population(2, sim.SpikeSourceArray(spike_times=[1.0])), sim.DCSource(amplitude=0.0)
        sim.Projection(cue, meters, sim.AllToAllConnector(), sim.StaticSynapse(weight=0.5, delay=1.0))
        meters.inject(current)
        for stage in range(8):
            if stage == 6:
                sources.record("spikes")
            sim.run(5)
            meters[:1].set(i_offset=stage / 10)
            sources.set(rate=100.0 * stage)
            cue.set(spike_times=[5.0 * stage + 7])
            current.amplitude = stage % 2
        return voltages(meters), len(sim.get_runs()[0].epochs())

    edited, launches = script()
    monkeypatch.setattr("ranvier.pynn.segment.edits_between", lambda *_: None)
    whole, more_launches = script()
    assert np.array_equal(edited, whole)
    assert launches < more_launches


@pytest.mark.parametrize("edited", ["cell", "background"])
def test_one_does_not_depend_on_its_neighbours(edited: str) -> None:
    def script(*, edits: bool) -> Any:
        sim.setup(threads=1)
        cells = sim.Population(4, sim.IF_curr_exp())
        other, own = (sim.Population(2, sim.SpikeSourcePoisson(rate=500)) for _ in range(2))
        for ends in (other, cells[:2]), (own, cells[2:]):
            sim.Projection(*ends, sim.OneToOneConnector(), sim.StaticSynapse(weight=0.5, delay=2.0))
        cells[2:].record("v")
        sim.run(10)
        own.set(rate=600 if edited == "cell" else 500)
        sim.run(10)
        if edits:
            cells[:1].set(i_offset=0.1) if edited == "cell" else other.set(rate=100)
        sim.run(30)
        return voltages(cells)

    assert np.array_equal(script(edits=True), script(edits=False))


def test_one_that_has_stopped_takes_a_new_weight_for_when_it_goes_on() -> None:
    sim.setup(threads=1)
    sources, meters = sim.Population(3, sim.SpikeSourcePoisson(rate=900, duration=5)), driven(0.0)[1]
    projection = sim.Projection(sources, meters, sim.OneToOneConnector(), sim.StaticSynapse(weight=1))
    sim.run(10)
    projection.set(weight=1000)
    sim.run(10)
    sources.set(duration=100)
    sim.run(10)
    stopped, waited, last = voltages(meters)[[100, 200, 300]].round()
    assert np.array_equal(stopped, waited)
    assert np.all((last > waited) & ((last - waited) % 1000 == 0))


def test_a_recorded_one_that_is_on_takes_another_start_in_the_past() -> None:
    def script(start: float) -> Any:
        sim.setup(threads=1)
        sources, meters = driven(1.0)
        sources.record("spikes")
        for cells, it in (sources, 10), (sources[1:], start):
            cells.set(start=it)
            sim.run(20)
        return voltages(meters)

    for start in 5, 15:
        assert np.array_equal(script(start), script(10))
