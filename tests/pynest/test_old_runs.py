"""A script that is run again on a store of an earlier release."""

import tarfile
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from stored import says, stored_files

import ranvier as rv

from .old_script import script


@pytest.fixture(autouse=True)
def old(tmp_path: Path) -> None:
    for name in "old_script.tar.gz", "old_script_8.tar.gz":
        with tarfile.open(Path(__file__).with_name(name)) as archive:
            archive.extractall(tmp_path, filter="data")


def test_it_gets_its_results_and_is_refused_a_further_step(nest: Any) -> None:
    before, stored = stored_files("recent"), rv.open("recent/segment000-from-10ms").samples("V_m").values
    with says("returned as it is"):
        assert np.array_equal(script(nest, "recent"), stored[:-1])
    with pytest.raises(rv.DifferentRunError, match="only a release of numerics version 8"):
        nest.Simulate(5.0)
    nest.ResetKernel()
    assert stored_files("recent") == before


def test_it_is_refused_if_that_release_translated_it_otherwise(nest: Any) -> None:
    before = stored_files("old")
    with pytest.raises(rv.DifferentRunError, match="numerics version 7"):
        script(nest, "old")
    nest.ResetKernel()
    assert stored_files("old") == before


@pytest.mark.parametrize("store", ["old", "recent"])
def test_with_overwrite_it_gets_the_results_of_a_new_store_and_is_told(nest: Any, store: str) -> None:
    with says("retires the run"):
        anew = script(nest, store, overwrite=True)
    assert np.array_equal(anew, script(nest, "new"))


def test_other_seeds_are_refused_for_a_store_that_does_not_tell_what_its_script_drew(tmp_path: Path) -> None:
    store = tmp_path / "old/segment000"
    own, other = rv.sweep(store, tmp_path / "scan", 5, seeds=[rv.open(store).seed, 2], progress=False).column(
        "error"
    )
    assert (bool(own), "run the script with each seed" in other) == (False, True)
    with pytest.raises(rv.RanvierError, match="run the script with each seed"):
        rv.run(rv.open(store).model, None, 5, seed=2, progress=False)
