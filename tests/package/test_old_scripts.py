"""Scripts whose calls now turn into other inputs than those in their stores of numerics 7."""

import tarfile
from pathlib import Path
from typing import Any

import pytest
from stored import says, stored_files

import ranvier as rv

from .old_scripts import SCRIPTS, WHOLE_SCRIPTS, play

# The others now give their runs other inputs.
RETURNED = {"unread"}


@pytest.fixture(autouse=True)
def _stores(tmp_path: Path) -> None:
    with tarfile.open(Path(__file__).with_name("old_scripts.tar.gz")) as archive:
        archive.extractall(tmp_path, filter="data")


def run_again(name: str, store: str, **options: Any) -> rv.Run:
    return play(SCRIPTS[name], store, 20, **options) if name in SCRIPTS else WHOLE_SCRIPTS[name](store, 20)


@pytest.mark.parametrize("name", [*SCRIPTS, *WHOLE_SCRIPTS])
def test_a_script_gets_its_stored_results_or_is_refused(name: str) -> None:
    before, digest = stored_files(name), rv.open(name).digest
    if name in RETURNED:
        with says("returned as it is"):
            assert run_again(name, name).digest == digest
    else:
        with pytest.raises(rv.DifferentRunError, match="numerics version 7"):
            run_again(name, name)
    assert stored_files(name) == before


@pytest.mark.parametrize("name", SCRIPTS)
def test_with_overwrite_it_gets_the_results_of_a_new_store_and_is_told(name: str) -> None:
    old = rv.open(name)._identity().partition("@")[0]
    with says("retires the run .* numerics version 7"):
        anew = run_again(name, name, overwrite=True)
    assert anew.digest == run_again(name, "new").digest
    assert old in [it["run"] for it in anew.status()["retired"]]
