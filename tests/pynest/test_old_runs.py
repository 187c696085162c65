"""A store of numerics 7 resumes from its unchanged script."""

import tarfile
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import ranvier as rv

from .old_script import poisson_parrots, script


@pytest.fixture(autouse=True)
def old(tmp_path: Path) -> None:
    for name in "old_script.tar.gz", "old_parrots.tar.gz":
        with tarfile.open(Path(__file__).with_name(name)) as archive:
            archive.extractall(tmp_path, filter="data")


def test_its_script_gets_its_results_and_goes_on(nest: Any) -> None:
    stored = rv.open("old/segment000-from-10ms").samples("V_m").values
    for _ in range(2):
        assert np.array_equal(script(nest, "old"), stored[:-1])
        nest.Simulate(5.0)
    assert nest.get_run().committed == 25


def computes_as_numpy(nest: Any) -> bool:
    layer = nest.Create("iaf_psc_exp", positions=nest.spatial.grid([999, 1]))
    values = nest.math.exp(nest.spatial.pos.x).apply(layer)
    return np.array_equal(values, np.exp(np.array(nest.GetPosition(layer))[:, 0]))


def test_its_script_computes_as_numpy_does(nest: Any) -> None:
    nest.setup("old")
    assert computes_as_numpy(nest)


def test_overwrite_keeps_it_too(nest: Any) -> None:
    stored = rv.open("old/segment000-from-10ms").samples("V_m").values
    assert np.array_equal(script(nest, "old", overwrite=True), stored[:-1])
    assert nest.get_run()._numerics == 7


def test_another_script_overwrites_it_with_the_results_of_a_new_store(nest: Any) -> None:
    assert np.array_equal(script(nest, "old", seed=10, overwrite=True), script(nest, "new", seed=10))


def test_it_is_known_after_a_network_without_a_store(nest: Any) -> None:
    Path("old/segment000").rename("old/segment001")
    nest.setup("old")
    nest.Simulate(1.0)
    nest.ResetKernel()
    assert computes_as_numpy(nest)


def test_its_poisson_parrots_go_on_unless_they_are_overwritten(nest: Any) -> None:
    stored = rv.open("parrots/segment000").spikes().times
    with pytest.warns(UserWarning, match="second Poisson spike"):
        assert np.array_equal(poisson_parrots(nest, "parrots"), stored)
    nest.Simulate(5.0)
    assert nest.get_run().committed == 25
    assert np.array_equal(poisson_parrots(nest, "parrots", overwrite=True), poisson_parrots(nest, "new"))
