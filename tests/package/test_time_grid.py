"""All calls put a time between two steps on the grid in the same way."""

import pytest

import ranvier as rv

from .test_parents import QUIET, cell


@pytest.mark.parametrize(("time_ms", "end_ms"), [(10.00005, 10.1), (10.25, 10.3), (0.1 + 0.2, 0.3)])
def test_an_end_time_is_rounded_up(time_ms: float, end_ms: float) -> None:
    assert rv.run(cell(), time_ms, **QUIET).committed == end_ms
    with rv.Simulation(cell(), **QUIET) as simulation:
        assert simulation.run_until(time_ms).committed == end_ms
        assert simulation.run(1).at(time_ms).spikes().stop == end_ms


def test_a_stage_and_a_change_take_the_same_times_for_whole_steps() -> None:
    with rv.Simulation(cell(), "store", **QUIET) as simulation:
        with pytest.raises(rv.UsageError, match=r"10\.00005 ms is not a whole number of steps"):
            simulation.run(10.00005)
        simulation.run(10.00000001)
    with pytest.raises(rv.RanvierError, match=r"10\.00005 ms is not a whole number of steps"):
        rv.run(cell(1), "store", 20, change_at=10.00005, **QUIET)
    assert list(rv.run(cell(1), "store", 20, change_at=10.00000001, **QUIET).models()) == [0, 10]


@pytest.mark.parametrize(("bin_ms", "rounded_ms"), [(0.25, 0.3), (0.35, 0.4), (0.15, 0.2), (0.24, 0.2)])
def test_rates_and_statistics_round_a_bin_alike(finished: rv.Run, bin_ms: float, rounded_ms: float) -> None:
    assert finished.statistics(spectrum_bin=bin_ms).binning["spectrum_bin_ms"] == rounded_ms
    assert finished.rates("V1/E", bin=bin_ms).edges[1] == rounded_ms
