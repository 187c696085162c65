"""Followers that end before their run does."""

import subprocess

from .expecting import mostly_fails, require
from .lab import RANVIER, Lab, within
from .models import pair


@mostly_fails
def test_a_follower_waits_for_a_longer_launch_that_comes_back_after_a_shorter_one(lab: Lab) -> None:
    """The store is just as if the user had ended the longer launch for good."""
    longer = lab.launch(pair(20), "--window", 1)
    with subprocess.Popen([RANVIER, "spikes", lab.store, "--follow"], stdout=subprocess.DEVNULL) as follower:
        try:
            lab.wait_for(lab.committed)
            longer.kill()
            longer.wait()
            assert lab.launch(pair(20), duration_ms=lab.committed() // 10 + 10).wait() == 0
            require(not within(10, lambda: follower.poll() is not None), "the follower has ended")
        finally:
            follower.kill()
