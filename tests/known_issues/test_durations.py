"""A run whose launches ask for different ends."""

import json
import signal

import ranvier as rv

from .expecting import fails_with, require
from .lab import PATIENCE_S, QUIET, RANVIER, Lab, ranvier
from .models import pair


@fails_with("names_the_time", False, control=True)
def test_a_fork_is_made_anew_after_its_warm_up_was_lengthened(lab: Lab, names_the_time: bool) -> None:
    """`Parent::recognise` takes any end that was once asked for."""

    def script(folder: str, warm_up_ms: float) -> str:
        lab.store = lab.folder / folder / "warm"
        lab.run(pair(20), "--overwrite", duration_ms=warm_up_ms)
        parent = f"{lab.store}@{warm_up_ms}" if names_the_time else lab.store
        lab.store = lab.folder / folder / "fork"
        return str(lab.run(pair(20), "--from", parent, "--overwrite", duration_ms=300)["spike_digest"])

    script("again", 100)
    require(script("again", 200) == script("fresh", 200), "the old fork was returned")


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


@fails_with("step", "run", control="advance")
def test_a_follower_waits_for_a_script_that_thinks(lab: Lab, step: str) -> None:
    """Each stage counts as a finished run."""
    with rv.Simulation(rv.Model.from_dict(pair(20)), lab.store, **QUIET) as simulation:
        getattr(simulation, step)(50)
        follower = lab.start(RANVIER, "spikes", lab.store, "--follow", "--to", 150)
        require(follower.exit_code(PATIENCE_S if step == "run" else 3) is None, "the follower has ended")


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


@fails_with("is_paused", True, control=False)
def test_a_shorter_launch_warns_that_it_sums_up_a_later_time(lab: Lab, is_paused: bool) -> None:
    """Only a launch that finds the run past its end when it begins gets the warning."""
    if is_paused:
        shorter = lab.launch(pair(20), "--machines", 2, "--min-machines", 2, duration_ms=50)
        lab.wait_for(lambda: lab.records("epoch"))
        shorter.send(signal.SIGSTOP)
    lab.run(pair(20), "--window", 100, "--timeout", 2, duration_ms=100)
    if not is_paused:
        shorter = lab.launch(pair(20), duration_ms=50)
    shorter.send(signal.SIGCONT)
    assert shorter.wait() == 0
    require(shorter.says("already holds"), shorter.last_words())
