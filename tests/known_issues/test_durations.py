"""A run whose launches ask for different ends."""

import json

from .expecting import fails_with, require
from .lab import PATIENCE_S, RANVIER, Lab, ranvier
from .models import pair


@fails_with("has_a_shorter_one", True, control=False)
def test_a_follower_waits_for_a_launch_that_is_down(lab: Lab, has_a_shorter_one: bool) -> None:
    """After a shorter launch, the store is just as if the user had ended the longer one for good."""
    longer = lab.launch(pair(20), "--window", 100)
    lab.wait_for(lab.committed)
    longer.kill()
    follower = lab.start(RANVIER, "spikes", lab.store, "--follow")
    if has_a_shorter_one:
        lab.run(pair(20), duration_ms=lab.committed() / 10 + 10)
    # In the control no wait would see it end.
    require(follower.exit_code(PATIENCE_S if has_a_shorter_one else 3) is None, "the follower has ended")


@fails_with("is_killed", True, control=False)
def test_a_shorter_launch_that_is_repeated_leaves_its_run(lab: Lab, is_killed: bool) -> None:
    """`is_asked_end` goes only by a commit that ends just there, although an epoch names that end."""
    if is_killed:
        shorter = lab.launch(pair(20), "--machines", 2, "--min-machines", 2, duration_ms=50)
        lab.wait_for(lambda: lab.records("epoch"))
        shorter.kill()
    else:
        lab.run(pair(20), duration_ms=50)
    lab.run(pair(20), "--window", 100, duration_ms=100)
    lab.run(pair(20), "--overwrite", duration_ms=50)
    require(json.loads(ranvier("status", lab.store, "--json"))["committed_ms"] == 100, "the run was retired")
