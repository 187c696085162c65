"""Closed loops that are refused although nothing is wrong with them."""

from collections.abc import Callable

import ranvier as rv

from .expecting import fails, require


def goes_on_after(pass_the_spike: Callable[[rv.Simulation], object]) -> bool:
    model = rv.Model()
    cue = model.add_spike_source("cue", [[3.0]])
    with rv.Simulation(model, progress=False, threads=1) as simulation:
        simulation.advance(5)
        simulation.fire(cue, 15.0)
        simulation.advance(4)
        pass_the_spike(simulation)
        try:
            simulation.advance(2)
        except rv.RanvierError as error:
            if "that step is done" not in str(error):
                raise
            return False
        return True


@fails
def test_a_loop_goes_on_after_a_run_that_has_passed_a_spike_fired_in_an_earlier_step() -> None:
    """The run's model has it as an ordinary spike, while the store forgets it as a fired one."""
    assert goes_on_after(lambda simulation: (simulation.advance(10), simulation.results))
    require(goes_on_after(lambda simulation: simulation.run(10)), "the loop was refused")
