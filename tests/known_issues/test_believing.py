"""Commands that believe what they find, where it may not be what the user means."""

import numpy as np
import quantities as pq

import ranvier as rv

from .expecting import fails, require


@fails
def test_a_lone_late_time_in_single_precision_falls_on_its_step_although_a_unit_has_widened_it() -> None:
    """It is a multiple of 1/128 ms, as the samples of a recording are."""
    model = rv.Model()
    model.add_spike_source("source", [np.array([70_000.1], np.float32) * pq.ms])
    times = rv.run(model, 70_001, threads=1, progress=False).spikes().times
    require(times.tolist() == [70_000.1], f"it came at {times}")
