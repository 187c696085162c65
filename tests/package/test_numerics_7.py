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


def test_a_run_with_a_long_list_keeps_its_sums_and_so_do_its_forks() -> None:
    def assert_weight(run: rv.Run, weight: float) -> None:
        assert run.model.synapses().weight.min() == weight
        rise = weight * np.exp(-np.arange(run.committed - 1) / 10).sum()
        assert run.voltages().values[-1] + 70 == pytest.approx(rise, rel=1e-7, abs=0)

    def fork(run: rv.Run, at: float) -> rv.Run:
        return rv.run(run.model, None, 35, start_from=run.at(at), **QUIET)

    coarse = round(1.2345678e-6 * 2**35) / 2**35
    assert_weight(old("light_weight"), coarse)
    run = scripts.light_weight("old", 30)
    for it in run, fork(run, 30), fork(fork(run, 7), 12):
        assert_weight(it, coarse)
    assert_weight(scripts.light_weight("new", 30), round(1.2345678e-6 * 2**42) / 2**42)


def test_a_fork_goes_on_after_its_parent_was_made_again() -> None:
    old("fork_of_sound")
    scripts.sound("sound")
    assert_same(scripts.fork_of_sound("old", 60), scripts.fork_of_sound("new", 60))


def test_but_not_if_a_fix_touches_that_parent() -> None:
    old("fork_of_lesion")
    scripts.lesion("lesion")
    with pytest.raises(rv.DifferentRunError, match="before this release mended"):
        scripts.fork_of_lesion("old", 60)


def test_the_release_that_made_a_run_shares_its_note() -> None:
    def note(text: str) -> None:
        subprocess.run([sys.executable, "-m", "ranvier", "note", "old", text], check=True)

    old("sound")
    note("figure 2")
    [file] = Path("old/provenance").glob("*-note")
    assert file.read_text() == "figure 2\n\n"
    note("")
    assert (rv.open("old").note, file.exists()) == (None, False)
    file.write_text("figure 3\n\n")
    assert rv.open("old").note == "figure 3"
