"""The store of a `Simulation` that is still open."""

import os
import shutil
import signal
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest

import ranvier as rv

from .expecting import fails_with, refusal, require
from .faults import on_host
from .lab import PATIENCE_S, QUIET, RANVIER, Lab, children_of, output, python


@fails_with("is_elsewhere", True, control=False)
def test_a_follower_ends_with_the_last_stage_of_a_dead_script(lab: Lab, is_elsewhere: bool) -> None:
    """Nothing tells whether a script on another host lives, so there no wait is long enough."""
    script = """
        import os, ranvier as rv
        (model := rv.Model()).add_population("E", 1)
        (simulation := rv.Simulation(model, "store", threads=1)).run(5)
        os._exit(0)
    """
    output(*on_host("elsewhere") * is_elsewhere, *python(script))
    code = lab.start(RANVIER, "spikes", "store", "--follow").exit_code(3 if is_elsewhere else PATIENCE_S)
    require(code is not None, "it still waits")
    assert code == 0


@fails_with("is_deleted", True, control=False)
def test_a_launcher_starts_a_machine_again_without_the_first_store(is_deleted: bool) -> None:
    """The machine gets its first arguments again, and those name an invitation in that store's folder."""
    launcher = ["sh", "-c", '"$@" & echo $! >> machine; wait $! || "$@" || touch failed', "launcher"]
    (model := rv.Model()).add_population("E", 1)
    with rv.Simulation(model, "first", launcher=launcher, address="127.0.0.1", **QUIET) as simulation:
        simulation.run(1)
        simulation.reset("second")
        simulation.run(1)
        if is_deleted:
            shutil.rmtree("first")
        os.kill(int(Path("machine").read_text()), signal.SIGKILL)
        simulation.advance(1)
        require(not Path("failed").exists(), "the machine has not started again")


@fails_with("hides_codes", True, control=False)
def test_a_signal_to_a_starting_machine_is_a_stop_under_any_launcher(hides_codes: bool) -> None:
    """The machine has no handler yet, so only its exit code tells of the signal."""
    launcher = ["sh", "-c", "sh -c 'kill -TERM $$'; exit 1" if hides_codes else "kill -TERM $$"]
    (model := rv.Model()).add_population("E", 1)
    with pytest.raises((rv.StoppedError, rv.RunError)) as caught:
        rv.run(model, "store", 1, launcher=launcher, address="127.0.0.1", **QUIET)
    require(caught.type is rv.StoppedError, caught.value)


@fails_with("call", "advance", control="run")
def test_a_signal_to_the_own_machine_stops_a_script_that_has_a_guest(lab: Lab, call: str) -> None:
    """The guest takes the steps of a loop alone, and only a new launch misses the other machine."""
    (model := rv.Model()).add_population("E", 200)
    lab.start(RANVIER, "join", "store", "--address=127.0.0.1")
    others = children_of(os.getpid())
    both: dict[str, Any] = {"machines": 2, "address": "127.0.0.1", "placement": "interleaved", "timeout": 60}
    with suppress(rv.StoppedError), rv.Simulation(model, "store", **both, **QUIET) as simulation:
        simulation.advance(1)
        [own] = set(children_of(os.getpid())) - set(others)
        os.kill(own, signal.SIGTERM)
        lab.wait_for(lambda: own not in [it["pid"] for it in simulation.results.status()["machines"]])
        said = refusal(lambda: getattr(simulation, call)(1))
    require("stopped by a signal" in said, "the script goes on")
