"""Stores of numerics 7 that this release reads, and then misjudges or cannot take further."""

import json
import shutil
from pathlib import Path

from .expecting import fails_with, require, require_success
from .lab import call, ranvier
from .last_release import scripts


def unpack(name: str) -> None:
    shutil.copytree(Path(scripts.__file__).with_name(name), "store")


@fails_with("name", "clipped_later", control="clipped_at_once")
def test_an_old_run_goes_on_whose_weight_is_clipped_only_at_a_spike_of_its_source(name: str) -> None:
    """`w` is now checked at every event, although this one never passes a negative weight on."""
    unpack(name)
    require_success(
        call("run", "store", "--out", "store", "--duration=40", "--threads=1"), "its synapse from"
    )


@fails_with("seed", 1, control=2)
def test_a_trimmed_run_is_restored_although_its_results_were_wrong(seed: int) -> None:
    """Its spikes are deleted, and no release computes the same ones again."""
    unpack("trimmed")
    (run,) = (it for it in json.loads(ranvier("status", "store", "--json"))["retired"] if it["seed"] == seed)
    assert not run["whole"]
    require_success(call("restore", "store", run["run"]), "its synapses read")
    ranvier("verify", "store")


@fails_with("time", 30, control=40)
def test_an_old_fork_is_not_taken_for_one_of_a_warm_up_with_other_spikes(time: int) -> None:
    """The parents' digests are compared only at the end of a window."""
    unpack(f"fork_at_{time}")
    scripts.fork("new", time)
    assert ranvier("spikes", "store") != ranvier("spikes", "new")
    scripts.fork("store", time)
    require(ranvier("spikes", "store") == ranvier("spikes", "new"), "`overwrite` has kept the old fork")
