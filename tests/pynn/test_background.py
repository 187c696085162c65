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
