"""A run whose launches ask for different ends."""

import signal
from pathlib import Path

from .expecting import fails_with, require, require_success
from .lab import PATIENCE_S, RANVIER, Lab, call, ranvier
from .models import pair


@fails_with("has_a_shorter_one", True, control=False)
def test_a_follower_waits_for_a_launch_that_is_down(lab: Lab, has_a_shorter_one: bool) -> None:
    """After a shorter launch, the store is just as if the user had ended the longer one for good."""
    longer = lab.launch(pair(20), "--window", 100)
    lab.wait_for(lab.committed)
    longer.kill()
    follower = lab.start("sh", "-c", f"exec {RANVIER} spikes store --follow > followed")
    if has_a_shorter_one:
        lab.run(pair(20), duration_ms=lab.committed() / 10 + 10)
    # In the control no wait would see it end.
    require(follower.exit_code(PATIENCE_S if has_a_shorter_one else 3) is None, "the follower has ended")
    # It must have waited, and not hung.
    before, longer = ranvier("spikes", "store"), lab.launch(pair(20), "--window", 100)
    lab.wait_for(lambda: Path("followed").exists() and Path("followed").stat().st_size > len(before))
    longer.send(signal.SIGTERM)
    longer.wait()
    spikes = ranvier("spikes", "store")
    lab.wait_for(lambda: Path("followed").stat().st_size >= len(spikes))
    assert Path("followed").read_text() == spikes


@fails_with("first_line", 1, control=0)
def test_a_script_can_begin_again_at_the_fork_of_a_warm_up_that_it_extends(lab: Lab, first_line: int) -> None:
    """The stores are just as if the user had lengthened the warm-up, and now wanted a later fork."""
    launch = ["run", lab.file_of(pair(20)), "--threads=1"]
    script = [
        ["--out=warm", "--duration=50"],
        ["--out=fork", "--duration=60", "--from=warm"],
        ["--out=warm", "--duration=100"],
    ]
    for line in script:
        ranvier(*launch, *line)
    spikes = ranvier("spikes", "fork")
    for line in script[first_line:]:
        require_success(call(*launch, *line), "several ends")
    assert ranvier("spikes", "fork") == spikes
