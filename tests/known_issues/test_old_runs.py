"""Runs of earlier releases, which the command's tests keep."""

import shutil

from package.old_readings import LOOPS
from package.test_old_readings import is_returned

import ranvier as rv

from .expecting import fails_with, require_no
from .lab import ROOT


def old_run(store_format: int) -> rv.Run:
    shutil.copytree(ROOT / f"crates/cli/tests/old_stores/format-{store_format}/parent", "old")
    return rv.open("old")


@fails_with("store_format", 1, control=2)
def test_the_synapses_of_an_old_run_are_listed(store_format: int) -> None:
    """The wiring of numerics before 5 is not kept."""
    with require_no("numerics"):
        assert len(old_run(store_format).model.synapses().target)


@fails_with("name", LOOPS[2], control=LOOPS[1])
def test_a_loop_of_numerics_8_gets_a_reading_that_was_not_saved(name: str) -> None:
    """That release dropped a step's answers at each new scale of its sums. This one finds other scales."""
    with require_no("does not reproduce it"):
        assert is_returned(name)
