"""Values that a script sets, and that do not act as they should."""

import numpy as np
import pytest

import ranvier as rv

from .expecting import fails_with, require
from .lab import QUIET


@fails_with("count", 1, control=3)
def test_initial_statements_see_a_part_that_passes_to_another_run(count: int) -> None:
    """A model has no initial value that leaves some neurons to a statement."""
    cell, model = rv.NeuronModel("cell", "v : 1; h : 1", initial="v = rand(); h = 2*v"), rv.Model()
    cells = model.add_population("cells", 3, cell, record=["h"])
    with rv.Simulation(model, **QUIET) as simulation:
        simulation.run(1)
        cells[:count].set(v=-40)
    require(rv.run(model, 1, **QUIET).samples("h").values[0] == -80, "h has not followed v")


@fails_with("earlier", [0], control=[])
def test_a_trial_draws_its_initial_values_whatever_trials_came_before(earlier: list[int]) -> None:
    """The model numbers its draws through all of its runs."""

    def last_of(trials: list[int]) -> object:
        cells = (model := rv.Model()).add_population("E", 3)
        with rv.Simulation(model, **QUIET) as simulation:
            for trial in trials:
                simulation.reset(trial=trial)
                cells.set(V_m=rv.Uniform(-70, -60))
                simulation.advance(1)
            return cells.get("V_m").tolist()

    require(last_of([*earlier, 1]) == last_of([1]), "the trial has other values in a loop")


@fails_with("is_listed", False, control=True)
def test_a_light_weight_that_is_set_keeps_its_digits_in_a_long_list(is_listed: bool) -> None:
    """`fixed_point_scale` heeds the lightest row, but no assignment."""
    model, rows, light = rv.Model(), np.arange(1_000_000), 1.2345678e-6
    source = model.add_spike_source("S", [[2.0]] + [[]] * 99)
    params = {"E_L": 0, "V_reset": 0, "V_th": 1e9}
    cells = model.add_population(
        "E", 10_000, "iaf_psc_delta", params=params, V_m=0, record_V_m=1, record_interval=3
    )
    weights = np.where((rows < 100) & is_listed, light, 100)
    model.connect(source, cells, rv.FromArrays(rows % 100, rows // 100, weights), delay=1)
    with rv.Simulation(model, **QUIET) as simulation:
        simulation.run(1)
        simulation.set_weights(light, target=cells[:1])
        rise = simulation.run(2).voltages().values.item()
    require(rise == pytest.approx(light, rel=1e-6, abs=0), rise)


@fails_with("population", "0", control="E")
def test_a_distribution_draws_anew_by_any_path(population: str) -> None:
    """Only a path down to the field, with the population's name, is known for a new draw."""
    cells, seen = (model := rv.Model()).add_population("E", 4), []
    model.stimulate(cells, rv.Current(0))
    with rv.Simulation(model, **QUIET) as simulation:
        for _ in range(2):
            model.set(f"populations.{population}.currents.0.amplitude", rv.Normal(100, 30))
            simulation.advance(300)
            seen.append(simulation.get(cells, "V_m"))
    require(not np.allclose(seen[0], seen[1]), "both stages have one pattern")


@fails_with("is_by_path", True, control=False)
def test_all_trials_get_a_variable_that_was_set_at_the_end_of_their_warm_up(is_by_path: bool) -> None:
    """The first trial's first step empties `Model._waiting`."""
    cell, seen = (model := rv.Model()).add_population("E", 1), set()
    with rv.Simulation(model, "warm", **QUIET) as simulation:
        simulation.run(1)
        cell.set(V_m=-75)
        parent = "warm" if is_by_path else simulation.results
        for trial in 1, 2:
            simulation.reset(f"trial{trial}", start_from=parent, trial=trial)
            seen.add(simulation.get(cell, "V_m").item())
            simulation.advance(1)
    require(len(seen) == 1, f"they begin at {seen}")
