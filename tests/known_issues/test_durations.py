"""A run whose launches ask for different ends."""

from .expecting import fails_with, require
from .lab import PATIENCE_S, RANVIER, Lab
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
