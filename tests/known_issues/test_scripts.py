"""Calls of the Python package that disagree with each other, or are refused for no good reason."""

from pathlib import Path

import numpy as np

import ranvier as rv

from .expecting import fails_with, require
from .lab import QUIET


@fails_with("step", "run", control="advance")
def test_stages_that_set_the_weights_of_a_list_take_room_in_proportion(step: str) -> None:
    """Each stage logs a model with all earlier assignments to the list."""

    def room(stages: int) -> int:
        model, places = rv.Model(), np.arange(1000)
        neurons = model.add_population("E", 100)
        model.connect(neurons, neurons, rv.FromArrays(places % 100, places // 10), weight=1, delay=1)
        with rv.Simulation(model, store := Path(f"store{stages}"), window=1000, **QUIET) as simulation:
            for stage in range(stages):
                simulation.set_weights(np.random.default_rng(stage).uniform(1, 2, 1000))
                getattr(simulation, step)(1)
        return sum(file.stat().st_size for file in store.rglob("*") if file.is_file())

    growth = room(20) / room(5)
    require(growth < 8, f"4 times the stages take {growth} times the room")
