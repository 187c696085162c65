"""A store of numerics 7 resumes from its unchanged script."""

import tarfile
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import old_draws
import pytest
from old_script import script, sim

import ranvier as rv


@pytest.fixture
def old(tmp_path: Path) -> Iterator[Path]:
    for name in "old_script.tar.gz", "old_draws.tar.gz", "old_noise.tar.gz":
        with tarfile.open(Path(__file__).with_name(name)) as archive:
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


def test_overwrite_keeps_one_without_new_weights(old: Path) -> None:
    store = old.with_name("noisy")
    stored = rv.open(store / "segment000").samples("V_m").values
    assert old_draws.noisy(store, overwrite=True) == stored.tolist()
    assert rv.open(store / "segment000")._numerics == 7
    assert old_draws.noisy(store, 2, overwrite=True) == old_draws.noisy(old.with_name("new"), 2)


def test_overwriting_it_gives_the_results_of_a_new_store(old: Path) -> None:
    assert np.array_equal(script(old, overwrite=True), script(old.with_name("new")))


@pytest.mark.parametrize("overwrite", [False, True])
def test_draws_before_setup_stand_for_the_stored_ones(old: Path, overwrite: bool) -> None:
    store = old.with_name("drawn")
    stored = [rv.open(it).samples("V_m").values for it in sorted(store.iterdir())]
    for voltages, expected in zip(old_draws.script(store, overwrite=overwrite), stored, strict=True):
        assert np.array_equal(np.ravel(voltages)[1:], expected)
    assert [rv.open(it)._numerics for it in store.iterdir()] == [7, 7]


def test_other_draws_do_not(old: Path) -> None:
    store, mean = old.with_name("drawn"), 1.5 + 1e-13
    with pytest.raises(rv.DifferentRunError):
        old_draws.script(store, mean)
    assert old_draws.script(store, mean, overwrite=True) == old_draws.script(old.with_name("new"), mean)


def test_it_is_known_by_its_second_segment_if_its_script_begins_with_reset(old: Path) -> None:
    (old / "segment000").rename(old / "segment001")
    test_its_script_computes_and_draws_as_numpy_does(old)
