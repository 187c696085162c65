"""Launches that fail only after they have removed the run that they replace."""

import contextlib
from pathlib import Path
from typing import Any

import pytest

import ranvier as rv

from .expecting import fails, require

QUIET: dict[str, Any] = {"threads": 1, "progress": False}


@pytest.mark.parametrize(
    "removed", [pytest.param("nothing", id="control"), pytest.param("warm", marks=fails)]
)
def test_a_parent_that_is_removed_while_the_launcher_queues_leaves_a_run(removed: str) -> None:
    """The old run is removed between two uses of the launcher, and only the second copies the parent's state."""
    model = rv.Model()
    model.add_population("cell", 1)
    for store in "warm", "store":
        rv.run(model, store, 5, **QUIET)
    launcher = ["sh", "-c", f'[ -e store/headers ] || rm -rf {removed}; exec "$@"', "sh"]
    with contextlib.suppress(rv.RanvierError):
        rv.run(model, "store", 10, start_from="warm", overwrite=True, launcher=launcher, **QUIET)
    require(Path("store/headers").exists(), "neither run is left")
