"""Reading a run that has recorded other things at other times."""

from typing import Any

import numpy as np
import pytest

import ranvier as rv

QUIET: dict[str, Any] = {"threads": 1, "progress": False}


def model(*, records: bool) -> rv.Model:
    made = rv.Model()
    made.add_population("E", 5, params={"I_e": 600}, record_spikes=records, record_V_m=2 if records else None)
    made.add_population("I", 5, params={"I_e": 500})
    return made


def staged(*stages: bool) -> rv.Run:
    """Return a run of 50 ms a stage, which records `E` in those that are true."""
    for number, records in enumerate(stages):
        change: dict[str, Any] = {"change_at": 50 * number} if number else {}
        run = rv.run(model(records=records), "staged", 50 * (number + 1), **change, **QUIET)
    return run


@pytest.fixture
def whole() -> rv.Run:
    return rv.run(model(records=True), "whole", 150, **QUIET)


def test_spikes_and_voltages_are_those_of_the_time_in_which_they_were_recorded(whole: rv.Run) -> None:
    early = staged(False)
    following = rv.open("staged")
    assert following.recorded == ["I"]
    run = staged(False, True, False)
    for reader in run, following:
        spikes, expected = reader.spikes("E"), whole.spikes("E", 50, 100)
        assert (spikes.start, spikes.stop, spikes.rate) == (50, 100, expected.rate)
        assert np.array_equal(spikes.times, expected.times)
        assert np.array_equal(reader.voltages().V_m, whole.voltages(start=50, stop=100).V_m)
        assert (reader.recorded, reader.traced) == (["E", "I"], [0, 1])
    assert (early.recorded, early.traced) == (["I"], [])
    assert run.spikes("I").rate == whole.spikes("I").rate


def test_no_rate_takes_a_time_without_recording_for_silence(whole: rv.Run) -> None:
    run = staged(True, False, True)
    assert len(run.spikes("E")) == len(whole.spikes("E")) - len(whole.spikes("E", 50, 100))
    for count in lambda: run.spikes("E").rate, lambda: run.rates(bin=10), run.statistics:
        with pytest.raises(rv.UsageError, match="recorded"):
            count()
    assert np.array_equal(run.rates("E", start=100, bin=10).hz, whole.rates("E", start=100, bin=10).hz)
    assert np.array_equal(run.rates("I", bin=10).hz, whole.rates("I", bin=10).hz)
    assert run.digest == whole.digest
