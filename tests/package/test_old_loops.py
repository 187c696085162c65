"""A store of format 4 with stages and edits, some of which that release could not read again."""

import tarfile
from pathlib import Path

import pytest

import ranvier as rv

from .old_loops import script
from .test_edits import QUIET


@pytest.fixture
def old() -> rv.Run:
    with tarfile.open(Path(__file__).with_name("old_loops.tar.gz")) as archive:
        archive.extractall(filter="data")
    return rv.open("old")


def test_its_script_gets_the_same_answers_and_goes_on(old: rv.Run) -> None:
    seen = script("old", 8)
    assert seen == script("new", 8)
    assert [37, 47] in seen
    assert old.committed == 80


def test_it_is_repaired_forked_and_extended(old: rv.Run) -> None:
    script("new", 4)
    expected = rv.run("new", "new", 90, **QUIET)
    for part in [*Path("old").glob("spikes/*/*.part"), *Path("old").glob("state/*/*.part")]:
        part.unlink()
    old.verify(repair=True)
    fork = rv.run(old.model, 90, start_from="old@40", **QUIET)
    assert fork.spikes().steps.tolist() == expected.spikes(start=40).steps.tolist()
    # That release has stored the times that were set as spikes to fire.
    replaced = rv.Model.load("new.json").set("populations.cue.params.times", [[], [45]])
    assert rv.run(replaced, 90, start_from="old@40", **QUIET).spikes("cue").times.tolist() == [45]
    assert rv.run("old", "old", 90, **QUIET).digest == expected.digest
