"""What a script's functions compute depends neither on the CPU nor on NumPy's version."""

import cProfile
import math
import os
import pickle
import subprocess
import sys
from collections.abc import Callable
from copy import deepcopy
from itertools import product
from math import exp
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import quantities as pq

import ranvier.pynn
from ranvier._fronts import portable, portable_names

sim: Any = ranvier.pynn

X = np.arange(400.0)


def in_place(x: Any) -> Any:
    x = x / 1
    x /= -70
    return np.exp(x, out=x) if np.ndim(x) else np.exp(x)


def decay(x: float) -> float:
    return exp(-x / 70)


# The engine's functions round otherwise than any of NumPy's for some of `X`.
FUNCTIONS: dict[str, tuple[Callable[[Any], Any], Any]] = {
    "exp": (lambda x: np.exp(-x / 70), portable.exp(-X / 70)),
    "in place": (in_place, portable.exp(-X / 70)),
    "power": (lambda x: (x + 1) ** -0.7, portable.power(X + 1, -0.7)),
    "exponent": (lambda x: math.e ** (-x / 70), portable.power(math.e, -X / 70)),
    "choice": (lambda x: np.tanh(np.where(x < 0, 0, x / 300)), portable.apply("tanh", X / 300)),
    "one by one": (lambda x: np.array([np.exp(-it / 70) for it in np.ravel(x)]), portable.exp(-X / 70)),
    "math": (lambda x: np.vectorize(math.exp)(-x / 70), portable.exp(-X / 70)),
    "by a helper": (np.vectorize(lambda x: decay(float(x))), portable.exp(-X / 70)),
    "of a copy": (lambda x: np.array(x + 1) ** -0.7, portable.power(X + 1, -0.7)),
    "of a table": (lambda x: np.exp(-X[np.int64(x)] / 70), portable.exp(-X / 70)),
}


@pytest.mark.parametrize("name", FUNCTIONS)
def test_functions_of_the_index_and_of_the_distance(name: str) -> None:
    function, expected = FUNCTIONS[name]
    sim.setup()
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
        assert type(values) is np.ndarray
        assert np.array_equal(values, expected)


def test_an_expression_of_the_distance() -> None:
    sim.setup()
    cells = sim.Population(len(X), sim.IF_curr_exp())
    synapse = sim.StaticSynapse(weight="np.exp(-d / 70)")
    weights = sim.Projection(cells, cells[:1], sim.AllToAllConnector(), synapse).get("weight", "array")
    assert np.array_equal(weights.ravel(), FUNCTIONS["exp"][1])


@pytest.mark.parametrize(
    "function",
    [
        lambda i: i**2 // 3,
        lambda i: (i / 7) ** 2,
        lambda i: [([1.0] * it, (it + 1) * (2.0,), ~(it > 2), it == "all") for it in np.atleast_1d(i)],
        lambda i: (7 - i) / (9 % (i + 10)) + abs(-i),
        lambda i: np.arange(9)[i],
        lambda i: [{3: 1, 4: 2}.get(it, 0) for it in np.atleast_1d(i)],
        lambda i: np.exp(0 * i) * pq.mV,
        lambda i: pq.mV * np.exp(0 * i),
        lambda i: (i * pq.mV) ** 2,
        lambda i: np.exp(1j * i),
        lambda i: np.full_like(i, 3) + np.ones(np.shape(i)),
        lambda i: np.vectorize(math.sqrt)(i),
        lambda i: (
            str(math.log(8, 2) + math.pow(2, 3)),
            np.power(2, 3),
            np.power.outer(2, i),
            np.exp([0, 0]),
        ),
        lambda i: (np.atleast_1d(i) @ np.atleast_1d(i), np.dot(i, 0.5), np.inner(np.ones((2, 3)), [1, 2, 3])),
        lambda i: (np.arange(6.0).reshape(2, 3).dot(np.eye(3, 4)), isinstance(np.array(i), np.ndarray)),
        lambda i: np.random.RandomState(1).normal(i),
        lambda i: np.linalg.norm(np.stack([i, i]), axis=0),
        lambda i: np.piecewise(i / 1, [i < 2], [1, lambda x: x]),
        lambda i: (hasattr(i, "__len__"), np.isscalar(i), f"{np.max(i):d}"),
    ],
)
@pytest.mark.parametrize("argument", [np.arange(5), np.int64(3)])
def test_all_else_is_computed_as_by_numpy(function: Callable[[Any], Any], argument: Any) -> None:
    assert repr(portable_names.call(function, argument)) == repr(function(argument))


def test_a_function_that_fails_gets_its_names_back() -> None:
    with pytest.raises(OverflowError):
        portable_names.call(lambda x: decay(-np.exp(x) * math.e), 20.0)
    assert (np, math, exp) == (sys.modules["numpy"], sys.modules["math"], math.exp)


def test_a_file_gives_the_synapses_of_its_list(tmp_path: Path) -> None:
    """PyNN would sort it by an unstable sort, which NumPy chooses by the CPU."""
    sim.setup()
    cells, rows = sim.Population(30, sim.IF_curr_exp()), np.random.RandomState(1).randint(1, 30, (500, 3))
    np.savetxt(tmp_path / "list", rows, header='columns = ["i", "j", "delay"]')
    synapse = sim.StaticSynapse(weight=sim.RandomDistribution("uniform", (0, 1), rng=sim.NumpyRNG(1)))
    filed, listed = (
        sim.Projection(cells, cells, it, synapse).get(["weight", "delay"], "list")
        for it in (sim.FromFileConnector(str(tmp_path / "list")), sim.FromListConnector(rows, ["delay"]))
    )
    assert filed == listed


LAWS = [
    ("normal", (1, 2)),
    ("normal_clipped", (0, 1, -1, 2)),
    ("normal_clipped_to_boundary", (0, 1, -1, 2)),
    ("lognormal", (0.5, 1)),
    ("exponential", (3,)),
    ("uniform", (1, 3)),
    *(("gamma", (it, 2)) for it in (0, 0.3, 1, 4.5)),
    *(("vonmises", (2, it)) for it in (0, 1e-6, 3)),
]


def test_a_generator_draws_numpys_numbers(monkeypatch: pytest.MonkeyPatch) -> None:
    def script() -> Any:
        generator, seen = sim.NumpyRNG(3), []
        for law, count in product(LAWS, [None, 2, 301]):
            seen += [sim.RandomDistribution(*law, rng=generator).next(count), generator.randn()]
            seen += [deepcopy(generator).normal([1, 2, 3]), generator.gamma(2, [[1], [2]], (2, 3)).ravel()]
            generator.set_state(generator.get_state())
        generator.rng.seed(4)
        return np.hstack([*seen, pickle.loads(pickle.dumps(generator)).normal()])

    sim.setup()
    ours = script()
    monkeypatch.setattr("ranvier.pynn.generators.PortableState.of", lambda state: state)
    np.testing.assert_allclose(ours, script(), rtol=1e-11, atol=1e-11)


def test_draws_and_functions_are_the_same_on_a_cpu_without_fma() -> None:
    """On one that lacks it anyway, this compares the CPU with itself."""
    script = f"""if True:
        import hashlib, math, numpy as np, ranvier.pynn as sim
        mix = np.random.RandomState(1).uniform(size=(9000, 7))
        for function in lambda i: np.vectorize(math.exp)(-i / 900), lambda i: mix[i] @ (i / 7).dot(mix[i]):
            cells = sim.Population(9000, sim.IF_curr_exp(i_offset=function))
            print(hashlib.sha256(cells.get("i_offset").tobytes()).hexdigest())
        for law in {LAWS}:
            drawn = sim.RandomDistribution(*law, rng=sim.NumpyRNG(1))
            print(law, hashlib.sha256(drawn.next(20_000).tobytes()).hexdigest())
    """
    first, second = (
        subprocess.check_output([sys.executable, "-c", script], env=os.environ | it, text=True)
        for it in ({}, {"GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-AVX2", "OPENBLAS_CORETYPE": "Nehalem"})
    )
    assert first == second


def test_numpys_other_distributions_share_the_spare_normal_draw() -> None:
    def draw(state: Any) -> list[float]:
        return [*state.normal(size=3), *state.beta(2, 3, 5), state.chisquare(5), *state.normal(size=4)]

    assert draw(sim.NumpyRNG(3)) == pytest.approx(draw(np.random.RandomState(3)))


def test_so_does_the_state_that_a_generator_was_given() -> None:
    def draw(generator: Any, state: Any) -> list[float]:
        first = [*generator.normal(size=3), *state.normal(size=2), *generator.normal(size=2)]
        state.seed(5)
        return [*first, *generator.normal(size=3), *deepcopy(generator).normal(size=2)]

    generator, numpys = sim.NumpyRNG(1), np.random.RandomState(5)
    generator.rng = state = np.random.RandomState(5)
    assert draw(generator, state) == pytest.approx(draw(numpys, numpys))


@pytest.mark.parametrize("law", [it for it in LAWS[6:] if all(it[1])], ids=str)
def test_many_values_are_drawn_at_once_and_are_those_of_single_draws(law: Any) -> None:
    one, many = (sim.RandomDistribution(*law, rng=sim.NumpyRNG(1)) for _ in range(2))
    for count in 50, 51, 10_000:
        with cProfile.Profile() as profile:
            values = many.next(count)
        assert np.array_equal(
            values, np.hstack([one.next(len(it)) for it in np.array_split(values, count // 10)])
        )
        assert one.rng.normal() == many.rng.normal()
    assert sum(it.callcount for it in profile.getstats()) < count
