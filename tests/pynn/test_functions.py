"""A script's functions of the index or of the distance run untouched, and what they return is input."""

import math
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import ranvier as rv
import ranvier.pynn

sim: Any = ranvier.pynn

X = np.arange(400.0)

FUNCTIONS: dict[str, Callable[[Any], Any]] = {
    "exp": lambda x: np.exp(-x / 70),
    "power": lambda x: (x + 1) ** -0.7,
    "math": lambda x: np.vectorize(math.exp)(-x / 70),
    "by type": lambda x: np.exp(-x / 70) if type(x) is np.ndarray or isinstance(x, np.number) else 0.0,
    "a new axis": lambda x: np.exp(-np.asanyarray(x)[..., None] / [70, 70]).mean(axis=-1),
    "a large integer": lambda x: (x + 1) / math.log(10**400),
}


@pytest.fixture(autouse=True)
def _set_up() -> None:
    sim.setup()


@pytest.mark.parametrize("name", FUNCTIONS)
def test_a_function_gives_what_it_gives_in_plain_python(name: str) -> None:
    function = FUNCTIONS[name]
    one = sim.Population(1, sim.IF_curr_exp())
    cells = sim.Population(len(X), sim.IF_curr_exp(i_offset=function), initial_values={"v": function})
    cells.set(tau_refrac=function)
    found = [*cells.get(["i_offset", "tau_refrac"]), cells.initial_values["v"].evaluate()]
    for ends in (cells, one), (one, cells):
        for connector in sim.AllToAllConnector(), sim.DistanceDependentProbabilityConnector("d >= 0"):
            given = sim.Projection(*ends, connector, sim.StaticSynapse(weight=function))
            (later := sim.Projection(*ends, connector)).set(weight=function)
            found += [it.get("weight", "array").ravel() for it in (given, later)]
    for values in found:
        # NumPy may round a single number otherwise than an array.
        np.testing.assert_allclose(values, function(X), rtol=1e-15)


def test_a_function_gets_numpys_own_values_and_modules() -> None:
    """A compiler such as Numba, and any test of a type, would notice a substitute."""
    seen = set[tuple[type, int, int]]()

    def weight(distance: Any) -> Any:
        seen.add((type(distance), id(np), id(math)))
        return np.exp(-distance[..., None]).mean(axis=-1)

    first, second = (sim.Population(2, sim.IF_curr_exp(), structure=sim.space.Line(x0=it)) for it in (0, 2))
    for connector in sim.OneToOneConnector(), sim.AllToAllConnector():
        projection = sim.Projection(first, second, connector, sim.StaticSynapse(weight=weight))
        assert projection.get("weight", "array")[0, 0] == np.exp(-2.0)
    assert seen == {(it, id(np), id(math)) for it in (np.float64, np.ndarray)}


@pytest.mark.filterwarnings("ignore::PendingDeprecationWarning")
def test_a_vector_times_a_matrix_is_their_product() -> None:
    matrix = np.matrix([[0.1, 0.2, 0.0], [0.0, 0.3, 0.0], [0.2, 0.0, 0.3]])
    cell = sim.IF_curr_exp(i_offset=lambda i: np.ravel(np.array([1.0, 2.0, 3.0]) * matrix)[i])
    assert sim.Population(3, cell).get("i_offset") == pytest.approx([0.7, 0.8, 0.9])


@pytest.mark.parametrize("changed", ["currents", "weights", "later currents"])
def test_a_store_refuses_other_last_bits_and_says_what_to_do(changed: str, tmp_path: Path) -> None:
    def script(other: str | None) -> None:
        def decay(name: str) -> Callable[[Any], Any]:
            return lambda x: np.exp(-x / 9) * (1 + 2**-50 * (name == other))

        sim.setup(store=tmp_path, threads=1)
        cells = sim.Population(50, sim.IF_curr_exp(i_offset=decay("currents")))
        sim.Projection(cells, cells, sim.AllToAllConnector(), sim.StaticSynapse(weight=decay("weights")))
        sim.run(5)
        cells.set(i_offset=decay("later currents"), cm=2.0)
        sim.run(5)
        sim.end()

    script(None)
    with pytest.raises(rv.DifferentRunError, match="save them to a file once"):
        script(changed)
    script(None)
