"""Scripts whose calls now turn into other inputs than those in their stores of numerics 7."""

import tarfile
from pathlib import Path

import pytest

import ranvier as rv

from .old_scripts import SCRIPTS, WHOLE_SCRIPTS, play


@pytest.fixture(autouse=True)
def _stores(tmp_path: Path) -> None:
    with tarfile.open(Path(__file__).with_name("old_scripts.tar.gz")) as archive:
        archive.extractall(tmp_path, filter="data")


@pytest.mark.parametrize("overwrite", [False, True])
@pytest.mark.parametrize("name", ["stage", "loop", "unread"])
def test_a_script_that_reads_before_it_sets_a_variable_goes_on(name: str, overwrite: bool) -> None:
    retired = rv.open(name).status()["retired"]
    old, new = (play(f"s.weights(); {SCRIPTS[name]}", it, 30, overwrite=overwrite) for it in (name, "new"))
    assert (old.digest, old.status()["retired"]) == (new.digest, retired)


def test_it_is_told_of_the_fix_if_the_read_had_changed_its_results() -> None:
    with pytest.raises(
        rv.DifferentRunError, match=r"numerics 7.* has mended setting a variable after a read"
    ):
        play(SCRIPTS["wrong"], "wrong", 30)
    assert play(SCRIPTS["wrong"], "wrong", 20, overwrite=True).digest == rv.open("unread").digest


def test_a_stimulus_keeps_its_one_pattern_in_an_old_run_and_not_in_a_new_fork_of_that() -> None:
    script = SCRIPTS["patterns"]
    old = play(script, "patterns", 30)
    assert old.digest == play(script.replace("range(3)", "range(1)"), "new", 30).digest
    for _ in range(2):
        fork = play(script, "fork", 50, start_from=old)
        assert fork.model.to_dict()["populations"][0]["currents"][0]["amplitude"]["uniform"]["draw"] == 2


def test_stages_that_end_between_two_steps_are_rounded_as_they_were() -> None:
    assert list(play(SCRIPTS["rounded"], "rounded", 30).models()) == [0, 1.2, 2.3, 5.4]


@pytest.mark.parametrize("name", WHOLE_SCRIPTS)
def test_a_script_goes_on_whose_earlier_run_had_a_temporary_store(name: str) -> None:
    assert WHOLE_SCRIPTS[name](name, 30).committed == 30
