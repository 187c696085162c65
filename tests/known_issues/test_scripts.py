"""Scripts and notebooks that get another run, or another account of it, than they asked for."""

import contextlib
import json
import subprocess
from typing import Any

import pytest

import ranvier as rv

from .expecting import fails, require
from .lab import ranvier

QUIET: dict[str, Any] = {"threads": 1, "progress": False}


def cell() -> rv.Model:
    model = rv.Model()
    model.add_population("cell", 1, params={"I_e": 400})
    return model


@pytest.mark.parametrize("by_path", [pytest.param(False, id="control"), pytest.param(True, marks=fails)])
@pytest.mark.parametrize("edited", [1, 4])
def test_a_notebook_does_not_get_the_fork_of_its_old_warm_up(by_path: bool, edited: float) -> None:
    """`time_meant` cannot tell a cell that is run again from a script that takes its fork further."""

    def start_after(warm_up: float) -> float:
        warm = rv.run(cell(), "warm", warm_up, **QUIET)
        return rv.run(cell(), "fork", 10, start_from="warm" if by_path else warm, **QUIET).start

    assert start_after(2) == 2
    with contextlib.suppress(rv.DifferentRunError, rv.UsageError):
        require(start_after(edited) == edited, "it resumed the old fork")


@pytest.mark.parametrize("window", [pytest.param(20, id="control"), pytest.param(100, marks=fails)])
def test_the_windows_of_shorter_results_count_only_their_spikes(window: float) -> None:
    """The log has only the counts of whole windows."""
    assert len(rv.run(cell(), "run", 100, window=window, **QUIET).spikes().times) > 1
    shorter = rv.run(cell(), "run", 40, **QUIET)
    counted = sum(it.counts.sum() for it in shorter.windows())
    require(counted == len(shorter.spikes().times), f"they count {counted} spikes")


@pytest.mark.parametrize(
    "index", [pytest.param("--no-split-index", id="control"), pytest.param("--split-index", marks=fails)]
)
def test_a_clean_repository_is_recorded_as_clean(index: str) -> None:
    """libgit2 cannot read such an index."""
    cell().save("model.json")
    git = ["git", "-c", "user.name=A", "-c", "user.email=a@example.org"]
    for words in ["init"], ["add", "model.json"], ["commit", "-m", "Begin"], ["update-index", index]:
        subprocess.run([*git, *words], check=True)
    ranvier("run", "model.json", "--out", "run", "--duration", 1, "--threads", 1)
    [launch] = json.loads(ranvier("status", "run", "--json"))["launches"]
    require(not launch["git"]["modified"], "it counts as modified")
