"""A store of numerics 7 resumes from its unchanged script."""

import tarfile
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
from old_script import script, sim

import ranvier as rv


@pytest.fixture
def old(tmp_path: Path) -> Iterator[Path]:
    with tarfile.open(Path(__file__).with_name("old_script.tar.gz")) as archive:
        archive.extractall(tmp_path, filter="data")
    yield tmp_path / "old"
    sim.setup()


def test_its_script_gets_its_results_and_goes_on(old: Path) -> None:
    stored = rv.open(old / "segment000").samples("V_m").values
    for _ in range(2):
        assert np.array_equal(script(old)[1:].ravel(), stored)
        sim.run(5)
        sim.reset()
        sim.run(5)
    assert rv.open(old / "segment000").committed == 20


def test_its_script_computes_and_draws_as_numpy_does(old: Path) -> None:
    sim.setup(store=old)
    drawn = sim.RandomDistribution("normal", (0, 1), rng=sim.NumpyRNG(1))
    cells = sim.Population(999, sim.IF_curr_exp(i_offset=drawn, cm=lambda i: np.exp(i / 70)))
    assert np.array_equal(cells.get("i_offset"), np.random.RandomState(1).normal(size=999))
    assert np.array_equal(cells.get("cm"), np.exp(np.arange(999) / 70))


def test_overwriting_it_gives_the_results_of_a_new_store(old: Path) -> None:
    assert np.array_equal(script(old, overwrite=True), script(old.with_name("new")))
