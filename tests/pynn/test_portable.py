"""What the backend draws and sorts depends neither on the CPU nor on NumPy's version."""

import cProfile
import os
import pickle
import subprocess
import sys
from copy import deepcopy
from itertools import product
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import ranvier.pynn

sim: Any = ranvier.pynn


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


def test_draws_are_the_same_on_a_cpu_without_fma() -> None:
    """On one that lacks it anyway, this compares the CPU with itself."""
    script = f"""if True:
        import hashlib, ranvier.pynn as sim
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
