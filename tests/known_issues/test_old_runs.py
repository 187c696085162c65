"""Runs of earlier releases, which the command's tests keep."""

import shutil

import ranvier as rv

from .expecting import fails_with, require, require_no
from .lab import QUIET, ROOT


def old_run(store_format: int) -> rv.Run:
    shutil.copytree(ROOT / f"crates/cli/tests/old_stores/format-{store_format}/parent", "old")
    return rv.open("old")


@fails_with("is_old", True, control=False)
def test_a_copy_of_a_run_s_model_keeps_its_synapses(is_old: bool) -> None:
    """`Model.synapses` takes the run's numerics only while the model is untouched."""
    run = old_run(3) if is_old else rv.run(old_run(3).model, 1, **QUIET)
    of_copy, own = (model.synapses().target.tolist() for model in (run.model.copy(), run.model))
    require(of_copy == own, "the copy lists another network")


@fails_with("store_format", 1, control=2)
def test_the_synapses_of_an_old_run_are_listed(store_format: int) -> None:
    """The wiring of numerics before 5 is not kept."""
    with require_no("numerics"):
        assert len(old_run(store_format).model.synapses().target)
