"""A store of format 4 with stages and edits, some of which that release could not read again."""

import tarfile
from pathlib import Path

import pytest
from stored import says

import ranvier as rv

from .old_loops import script
from .test_edits import QUIET


@pytest.fixture
def old() -> rv.Run:
    with tarfile.open(Path(__file__).with_name("old_loops.tar.gz")) as archive:
        archive.extractall(filter="data")
    return rv.open("old")


def test_its_script_gets_the_same_answers(old: rv.Run) -> None:
    with says("returned as it is"):
        assert script("old", 4) == script("new", 4)


def test_its_longer_script_is_told_to_fork_it(old: rv.Run) -> None:
    with pytest.raises(rv.DifferentRunError, match=r"numerics version 7.*start_from=.\S+old@40"):
        script("old", 8)
    assert (old.committed, old.status()["retired"]) == (40, [])


def test_it_is_repaired_and_forked(old: rv.Run) -> None:
    script("new", 4)
    expected = rv.run("new", "new", 90, **QUIET)
    for part in Path("old").glob("spikes/*/*.part"):
        part.unlink()
    old.verify(repair=True)
    assert old.spikes().steps.tolist() == expected.spikes(stop=40).steps.tolist()
    fork = rv.run(old.model, 90, start_from="old@40", **QUIET)
    assert fork.spikes().steps.tolist() == expected.spikes(start=40).steps.tolist()
    # That release has stored the times that were set as spikes to fire.
    replaced = rv.Model.load("new.json").set("populations.cue.params.times", [[], [45]])
    assert rv.run(replaced, 90, start_from="old@40", **QUIET).spikes("cue").times.tolist() == [45]
