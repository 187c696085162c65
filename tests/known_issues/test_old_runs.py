"""Runs of earlier releases, which the command's tests keep."""

import shutil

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
