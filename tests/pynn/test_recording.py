"""Reading, clearing and writing what was recorded loses none of it."""

from pathlib import Path
from typing import Any

import neo
import numpy as np
import pytest

import ranvier.pynn

sim: Any = ranvier.pynn


@pytest.fixture(autouse=True)
def _fresh(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    sim.setup(threads=1)


def recorded_cells(size: int = 3, to_file: object = None) -> Any:
    cells = sim.Population(size, sim.IF_cond_exp(i_offset=2.0 + np.arange(size)))
    cells.record(["spikes", "v"], to_file=to_file)
    return cells


def run_two_segments() -> None:
    sim.run(20)
    sim.reset()
    sim.run(20)


def contents(block: Any) -> list[tuple[int, list[int]]]:
    """For each segment: the number of spike trains, and the number of cells in each signal."""
    return [(len(it.spiketrains), [signal.shape[1] for signal in it.analogsignals]) for it in block.segments]


def in_file(name: str) -> Any:
    return neo.io.PickleIO(name).read_block()


def everything(segment: Any) -> list[Any]:
    trains = [(it.magnitude, it.annotations, it.t_start, it.t_stop) for it in segment.spiketrains]
    signals = [
        (it.name, it.magnitude, it.times, str(it.units), it.annotations, dict(it.array_annotations))
        for it in segment.analogsignals
    ]
    return [trains, signals, segment.spiketrains.multiplexed]


def assert_both_segments_are_equal(block: Any) -> None:
    earlier, present = block.segments
    np.testing.assert_equal(everything(earlier), everything(present))


def test_reading_and_editing_the_result_leave_earlier_segments_as_they_were() -> None:
    cells, others = recorded_cells(), recorded_cells(2)
    run_two_segments()
    assert contents(cells.get_data("spikes")) == [(3, [])] * 2
    assert contents(cells.get_data("v")) == [(0, [3])] * 2
    assert contents((others + cells).get_data()) == [(5, [5])] * 2
    edited = cells.get_data().segments[0]
    edited.analogsignals[0].magnitude[:] = edited.spiketrains.multiplexed[1].magnitude[:] = 0
    for each in cells, others:
        assert_both_segments_are_equal(each.get_data())


def test_a_view_gives_its_own_cells_in_all_segments() -> None:
    recorded_cells(2)
    cells = recorded_cells(4)
    run_two_segments()
    block = cells[[1, 3]].get_data()
    assert contents(block) == [(2, [2])] * 2
    assert_both_segments_are_equal(block)


def test_an_assembly_has_the_spikes_of_all_members_even_if_one_came_later() -> None:
    early = recorded_cells(2)
    sim.run(20)
    sim.reset()
    late = recorded_cells(3)
    sim.run(20)
    block = (late + early).get_data()
    assert contents(block) == [(2, [2]), (5, [5])]
    assert set(block.segments[1].spiketrains.multiplexed[0]) == set(range(5))
    assert block.segments[1].analogsignals[0].array_annotations["channel_index"].tolist() == list(range(5))


def test_an_assembly_of_views_is_cleared_after_all_are_read() -> None:
    cells = recorded_cells(4)
    sim.run(20)
    trains = (cells[:1] + cells[2:]).get_data(clear=True).segments[0].spiketrains
    assert [len(it) > 0 for it in trains] == [True] * 3
    assert cells.mean_spike_count() == 0


def test_nothing_is_cleared_if_the_file_cannot_be_written() -> None:
    cells = recorded_cells()
    run_two_segments()
    Path("taken.pkl").mkdir()
    for some in cells, cells[:1] + cells[1:]:
        with pytest.raises(IsADirectoryError):
            some.write_data("taken.pkl", clear=True)
    assert contents(cells.get_data()) == [(3, [3])] * 2


def test_each_file_that_end_writes_has_all_that_was_recorded_to_it() -> None:
    recorded_cells(to_file="cells.pkl")
    recorded_cells(to_file=Path("path.pkl"))
    first, second = (sim.Population(size, sim.IF_cond_exp(i_offset=2.0)) for size in (2, 3))
    (first + second).record("spikes", to_file="all.pkl")
    second[:2].record("v", to_file="all.pkl")
    second[1:].record("v", to_file="./all.pkl")
    run_two_segments()
    sim.end()
    assert contents(in_file("cells.pkl")) == contents(in_file("path.pkl")) == [(3, [3])] * 2
    assert contents(in_file("all.pkl")) == [(5, [3])] * 2


def test_a_stepped_current_that_is_held_is_recorded_and_ends_with_its_segment() -> None:
    cell, source = sim.Population(1, sim.IF_curr_exp()), sim.StepCurrentSource(times=[1.0], amplitudes=[0.5])
    source.inject_into(cell)
    source.record()
    cell.record("v")
    sim.run(2)
    source.times = [3.0, 3.5]
    source.amplitudes = [0.25, 0.0]
    sim.run(2)
    assert source.get_data().magnitude[[5, 15, 25, 32, 38], 0].tolist() == [0, 0.5, 0.5, 0.25, 0]
    sim.reset()
    sim.run(3)
    assert np.ptp(cell.get_data().segments[1].analogsignals[0].magnitude) == 0


def test_variables_that_can_be_iterated_only_once_are_recorded_and_written() -> None:
    first, second, alone = (sim.Population(1, sim.IF_cond_exp()) for _ in range(3))
    (first + second).record(iter(["v", "gsyn_exc"]))
    alone.record(iter(["v", "gsyn_exc"]), to_file="alone.pkl")
    sim.run(1)
    block = (first + second).get_data(iter(["v", "gsyn_exc"]))
    assert [it.shape[1] for it in block.segments[0].analogsignals] == [2, 2]
    sim.end()
    assert len(in_file("alone.pkl").segments[0].analogsignals) == 2
