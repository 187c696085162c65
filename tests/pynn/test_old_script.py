"""A script that is run again on a store of an earlier release."""

import tarfile
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
from old_script import script, sim
from stored import says, stored_files

import ranvier as rv


@pytest.fixture
def stores(tmp_path: Path) -> Iterator[Path]:
    for name in "old_script.tar.gz", "old_script_8.tar.gz":
        with tarfile.open(Path(__file__).with_name(name)) as archive:
            archive.extractall(tmp_path, filter="data")
    yield tmp_path
    sim.setup()


def test_it_gets_its_results_and_is_refused_a_further_step(stores: Path) -> None:
    before = stored_files(folder := stores / "recent")
    stored = np.concatenate([rv.open(it).samples("V_m").values for it in sorted(folder.iterdir())])
    with says("returned as it is"):
        assert np.array_equal(script(folder)[1:].ravel(), stored)
    with pytest.raises(rv.DifferentRunError, match="only a release of numerics version 8"):
        sim.run(5)
    sim.setup()
    assert stored_files(folder) == before


def test_it_is_refused_if_that_release_translated_it_otherwise(stores: Path) -> None:
    before = stored_files(stores / "old")
    with pytest.raises(rv.DifferentRunError, match="numerics version 7"):
        script(stores / "old")
    sim.setup()
    assert stored_files(stores / "old") == before


@pytest.mark.parametrize("store", ["old", "recent"])
def test_with_overwrite_it_gets_the_results_of_a_new_store_and_is_told(stores: Path, store: str) -> None:
    with says("retires the run"):
        anew = script(stores / store, overwrite=True)
    assert np.array_equal(anew, script(stores / "new"))


def test_other_seeds_are_refused_for_a_store_that_does_not_tell_what_its_script_drew(stores: Path) -> None:
    table = rv.sweep(stores / "old/segment000", stores / "scan", 5, seeds=[1, 2], progress=False)
    own, other = table.column("error")
    assert (bool(own), "run the script with each seed" in other) == (False, True)
