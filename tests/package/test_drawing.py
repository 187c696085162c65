"""Parameters that are drawn: reading them, drawing them again, and setting a part of them."""

from collections.abc import Callable

import numpy as np
import pytest
from numpy.typing import NDArray

import ranvier as rv

CURRENT = rv.Normal(200, 50)


def meters(neuron_model: str = "iaf_psc_exp") -> tuple[rv.Model, rv.Population]:
    """Neurons that never fire, and whose voltage soon shows their current."""
    model, params = rv.Model(), {"V_th": 1e6, "tau_m": 1, "C_m": 1, "E_L": 0, "I_e": CURRENT}
    model.add_population("before", 3)
    return model, model.add_population("cells", 100, neuron_model, params, record_V_m=True)  # type: ignore[arg-type]


def currents(run: rv.Run) -> NDArray[np.float64]:
    return run.voltages(start=run.committed - 0.1).values


@pytest.mark.parametrize("neuron_model", ["iaf_psc_exp", "iaf_psc_exp_multisynapse"])
def test_get_gives_the_numbers_that_a_run_draws(neuron_model: str) -> None:
    model, cells = meters(neuron_model)
    np.testing.assert_allclose(cells.get("I_e"), currents(rv.run(model, 40, progress=False)))
    simulation = rv.Simulation(model, seed=7, progress=False)
    drawn = cells[[5, 2]].get("I_e")
    np.testing.assert_allclose(drawn, currents(simulation.run(40))[[5, 2]])
    assert simulation.results.model.populations["cells"][[5, 2]].get("I_e").tolist() == drawn.tolist()


WAYS: dict[str, Callable[[rv.Model, rv.Population], object]] = {
    "population": lambda _, cells: cells.set(I_e=CURRENT),
    "through a number": lambda _, cells: cells.set(I_e=0).set(I_e=CURRENT),
    "parts": lambda _, cells: (cells[:50] + cells[50:]).set(I_e=CURRENT),
    "path": lambda model, _: model.set("populations.c*.params.I_e", CURRENT),
}


@pytest.mark.parametrize("way", WAYS)
def test_a_parameter_that_is_set_to_a_distribution_again_is_drawn_again(way: str) -> None:
    model, cells = meters()
    simulation = rv.Simulation(model, progress=False)
    drawn = [currents(simulation.run(40))]
    for _ in range(3):
        WAYS[way](model, cells)
        drawn.append(currents(simulation.run(40)))
        np.testing.assert_allclose(cells.get("I_e"), drawn[-1])
    assert abs(np.corrcoef(drawn) - np.eye(4)).max() < 0.35
    assert np.mean(drawn) == pytest.approx(200, abs=8)
    # A stage or a fork without a change keeps them.
    np.testing.assert_allclose(currents(rv.run(model, 200, start_from=simulation.results)), drawn[-1])
    np.testing.assert_allclose(currents(simulation.run(40)), drawn[-1])


def test_initial_values_and_the_model_of_a_run_are_drawn_again_too() -> None:
    model, cells = meters()
    first, second = (cells.set(V_m=rv.Uniform(0, 1)).get("V_m") for _ in range(2))
    again = rv.run(model, 1, progress=False).model.populations["cells"]
    assert again.get("V_m").tolist() == second.tolist()
    assert not set(again.set(V_m=rv.Uniform(0, 1)).get("V_m")) & {*first, *second}
    assert not set(first) & set(second)


def test_a_part_of_a_drawn_parameter_is_set_and_the_rest_follows_the_seed() -> None:
    model, cells = meters()
    expected = currents(rv.run(model, 40, seed=3, progress=False))
    cells[[7, 2]].set(I_e=["0.5*nA", "-1*pA"])
    model.save("model.toml")
    for each in model, rv.Model.load("model.toml"):
        each.populations["cells"][90:].set(I_e=rv.Uniform(1000, 1001))
        each.populations["cells"][99].set(I_e=5)
        found = currents(rv.run(each, 40, seed=3, progress=False))
        expected[[7, 2, 99]] = 500, -1, 5
        np.testing.assert_allclose(found[[*range(90), 99]], expected[[*range(90), 99]])
        assert len(set(found[90:99])) == np.count_nonzero(abs(found - 1000.5) < 0.5) == 9
    with pytest.raises(rv.ModelError, match="stay with its old neurons"):
        model.set("populations.cells.size", 200)
