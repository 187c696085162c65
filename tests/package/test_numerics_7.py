"""Runs of numerics 7 go on in this release, unless a fix may have changed what they computed."""

import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import ranvier as rv

from .numerics_7 import scripts
from .numerics_7.scripts import QUIET

MENDED = {"lesion": "only some synapses", "read_parameter": "its synapses read", "initial_trace": "Kplus"}


def old(name: str) -> rv.Run:
    shutil.copytree(Path(scripts.__file__).with_name(name), "old")
    return rv.open("old")


def assert_same(run: rv.Run, expected: rv.Run) -> None:
    assert (run.committed, run.digest) == (expected.committed, expected.digest)
    np.testing.assert_array_equal(run.weights().weight, expected.weights().weight)


@pytest.mark.filterwarnings("error")
def test_a_run_that_no_fix_touches_is_replayed_repaired_forked_and_extended() -> None:
    run, new = old("sound"), scripts.sound("new")
    np.testing.assert_array_equal(run.at(30).weights().weight, new.at(30).weights().weight)
    shutil.rmtree("old/state")
    subprocess.run([sys.executable, "-m", "ranvier", "verify", "old", "--repair"], check=True)
    assert_same(rv.open("old"), new)
    assert_same(*(rv.run(it.model, None, 60, start_from=it.at(40), **QUIET) for it in (rv.open("old"), new)))

    # What this release adds may be of any kind, and the run can still be computed afterwards.
    longer = scripts.sound("new", goes_on=True)
    assert_same(scripts.sound("old", goes_on=True), longer)
    np.testing.assert_array_equal(rv.open("old").at(50).weights().weight, longer.at(50).weights().weight)


@pytest.mark.parametrize("name", MENDED)
def test_any_other_is_only_read_until_it_is_computed_anew(name: str) -> None:
    run = old(name)
    assert len(run.spikes()) > 0
    assert len(run.weights().weight) == 8
    reason = f"numerics version 7.* has mended .*{MENDED[name]}"
    with pytest.raises(rv.RanvierError, match=reason):
        rv.run(run.model, None, 60, start_from=run.at(40), **QUIET)
    with pytest.raises(rv.RanvierError, match=reason):
        rv.run("old", "old", 60, **QUIET)
    with pytest.raises(rv.RanvierError, match=reason):
        run.at(35).weights()
    script = getattr(scripts, name)
    assert_same(script("old", overwrite=True), script("new"))
    assert len(rv.open("old").status()["retired"]) == 1
